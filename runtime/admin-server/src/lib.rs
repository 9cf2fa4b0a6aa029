//! All that a node serves to people and their programs.

use paddock_daemon::{AdminListener, Handle};

use crate::{server, web};

/// Serves the admin API and the web page, until it is dropped.
pub async fn serve(handle: Handle, listener: AdminListener) {
    let page = web::open(&handle);
    server::serve(handle, listener, page).await;
}
