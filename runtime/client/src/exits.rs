//! Notices when a client's process ends while it has no connection.
//!
//! QEMU reconnects only at its guest's next request. So a VM can be shut down, long after a gateway's restart,
//! without ever having reconnected to an idle disk, and no socket then tells of the close.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::ClientIdentity;
use paddock_types::Position;

use super::crew::Crew;
use super::identity::has_exited;
use crate::Handle;

/// Shorter than the wait before an open is refused, so that a VM can be stopped here and started elsewhere at once.
const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Never returns.
pub(super) async fn watch(crew: &Crew, handle: &Handle) {
    let me = handle.attachment();
    let (mut listed, mut listed_at) = (BTreeMap::<ClientIdentity, Vec<(String, bool)>>::new(), Position(0));
    let mut seen_running = BTreeSet::new();
    loop {
        let view = handle.view();
        if view.position() != listed_at {
            (listed, listed_at) = (BTreeMap::new(), view.position());
            for absent in view.perhaps_absent_clients(me) {
                listed.entry(absent.client).or_default().push((absent.export, absent.protects_disk));
            }
            seen_running.retain(|client| listed.contains_key(client));
        }
        drop(view);
        for (&client, exports) in &listed {
            if !has_exited(client) {
                seen_running.insert(client);
                continue;
            }
            // A process that ended together with the last gateway may have been a proxy, whose VM lives on.
            let is_gone = |protects_disk: bool| !protects_disk || seen_running.contains(&client);
            for (export, _) in exports.iter().filter(|&&(_, protects_disk)| is_gone(protects_disk)) {
                crew.report_exit(export.clone(), client);
            }
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
