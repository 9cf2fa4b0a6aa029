//! Watches the credential's file, and switches to a renewed credential without a restart. It also stops a node
//! whose credential the others refuse, because another host has taken its name, and reports a credential that
//! is about to expire.

use std::mem;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use paddock_consensus::Exit;
use paddock_credentials::{Credential, CredentialError};
use paddock_event_loop::is_out_of_descriptors;
use paddock_net::Endpoint;
use paddock_process::Stop;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::DaemonError;
use crate::drives::keep_key_that_is_dropped;
use crate::shared::Shared;
use crate::shutdown::Spawner;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A replaced host hears nothing of the log any more, so only the refusals can tell it. One interval of those is
/// not enough, since this very host may be about to take up the new credential.
pub(crate) async fn stop_if_replaced(endpoint: Arc<Endpoint>, spawner: Spawner) {
    let mut refused_intervals = 0;
    while refused_intervals < 3 {
        sleep(CHECK_INTERVAL).await;
        refused_intervals = if endpoint.take_called_replaced() { refused_intervals + 1 } else { 0 };
    }
    spawner.fail(DaemonError::Stopped(Stop::Exit(Exit::Replaced)));
}

pub(crate) async fn watch(path: PathBuf, mut current: Arc<Credential>, shared: Arc<Shared>) {
    let mut seen = None;
    loop {
        shared.plane.reports().set_credential_expires_soon(current.identity().expires_soon());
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
                keep_key_that_is_dropped(&current, &new, &path);
                shared.plane.endpoint.renew(&new);
                info!(serial = new.identity().serial.0, "took up a renewed credential");
                current = Arc::new(new);
            }
            Err(error) => {
                warn!("keeping the old credential: {error}");
                if matches!(&error, CredentialError::Read { source, .. } if is_out_of_descriptors(source)) {
                    seen = None;
                }
            }
        }
    }
}
