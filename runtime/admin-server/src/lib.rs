//! What a node serves to operators: the admin API, the web page, and the metrics of the whole cluster.
//!
//! The API is versioned HTTP and JSON on each node's port, for clients with an admin credential. Any node
//! answers, and only once it has applied every change that was made before the request. A request that
//! changes something may carry an `Idempotency-Key` and a `Paddock-Seen`: repeated with both, at the same node or
//! another, it takes effect once and has the same outcome.

mod api;
mod web;

use paddock_daemon::{AdminListener, Handle};

pub use api::{description, drive_problem, exception_codes};

/// Serves the admin API and the web page until the future is dropped.
pub async fn serve(handle: Handle, listener: AdminListener) {
    let page = web::open(&handle);
    api::serve(handle, listener, page).await;
}
