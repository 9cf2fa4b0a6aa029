//! Takes up a renewed credential while the process runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::{Credential, Fingerprint};
use paddock_net::Endpoint;
use tokio::time::sleep;
use tracing::{info, warn};

const CHECK_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn follow(path: PathBuf, authority: Fingerprint, endpoint: Arc<Endpoint>) {
    let mut seen = None;
    loop {
        let modified = path.metadata().and_then(|file| file.modified()).ok();
        if modified != seen {
            seen = modified;
            let old = endpoint.identity();
            match Credential::load(&path) {
                Ok(new) if new.authority() != authority || new.identity().holder() != old.holder() => {
                    warn!("keeping the old credential: the new one is not for {old} of this cluster");
                }
                Ok(new) => {
                    endpoint.renew(&new);
                    if *new.identity() != old {
                        info!("took up a renewed credential");
                    }
                }
                Err(error) => warn!("keeping the old credential: {error}"),
            }
        }
        sleep(CHECK_EVERY).await;
    }
}
