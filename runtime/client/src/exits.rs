//! Notices when a client's process ends while the client has no connection.
//!
//! After a gateway's restart, QEMU reconnects only at its guest's next request. So a VM can be shut down without
//! ever having reconnected to an idle disk. No socket then reports the close, and the host would keep the disk
//! for a client that will never come back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::Attachment;
use paddock_types::Position;

use crate::identity::has_exited;
use crate::{ClientIdentity, WorkerPool};

/// Shorter than another host waits before it refuses an open, so that a VM can be stopped here and started
/// there at once.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// An export that this host keeps for a client which may have no connection to it.
struct KeptExport {
    name: String,
    /// Giving the client up would let another host take the disk.
    protects_disk: bool,
}

/// Never returns.
pub(crate) async fn watch(pool: &WorkerPool, me: Attachment) {
    let mut kept = BTreeMap::<ClientIdentity, Vec<KeptExport>>::new();
    let mut kept_as_of = Position(0);
    let mut seen_running = BTreeSet::new();
    loop {
        let view = pool.view();
        if view.position() != kept_as_of {
            kept.clear();
            kept_as_of = view.position();
            for absent in view.perhaps_absent_clients(me) {
                let export = KeptExport { name: absent.export, protects_disk: absent.protects_disk };
                kept.entry(absent.client).or_default().push(export);
            }
            seen_running.retain(|client| kept.contains_key(client));
        }
        drop(view);
        for (&client, exports) in &kept {
            if !has_exited(client) {
                seen_running.insert(client);
                continue;
            }
            for export in exports {
                // A process that this gateway never saw running ended together with the previous gateway. It may
                // have been a proxy whose VM lives on, so its exit must not release the disk.
                if !export.protects_disk || seen_running.contains(&client) {
                    pool.report_exit(export.name.clone(), client);
                }
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
