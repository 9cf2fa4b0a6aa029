//! Watches the credential's file, and switches to a renewed credential without a restart.

use std::mem;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::Credential;
use paddock_net::Endpoint;
use tokio::time::sleep;
use tracing::{info, warn};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn watch(path: PathBuf, mut current: Arc<Credential>, endpoint: Arc<Endpoint>) {
    let mut seen = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        // Unlike the modification time, the change time also moves when an operator corrects the file's mode.
        let changed = path.metadata().map(|file| (file.ino(), file.ctime(), file.ctime_nsec())).ok();
        if changed == mem::replace(&mut seen, changed) {
            continue;
        }
        let old = current.identity();
        match Credential::load(&path) {
            Ok(new) if new == *current => {}
            Ok(new)
                if new.authority() != current.authority() || new.identity().subject() != old.subject() =>
            {
                warn!("keeping the old credential: the new one is not for {old} of this cluster");
            }
            Ok(new) => {
                endpoint.renew(&new);
                info!(serial = new.identity().serial.0, "took up a renewed credential");
                current = Arc::new(new);
            }
            Err(error) => warn!("keeping the old credential: {error}"),
        }
    }
}
