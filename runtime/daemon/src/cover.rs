//! Has stand-ins take a node's seats before it stops, so that a plain reboot leaves no slot without slack (stand-in rule).

use std::time::Duration;

use paddock_client::Environment;
use paddock_membership::{Event, Suspicion};
use paddock_types::NodeId;
use tokio::time::timeout;

use crate::Handle;

/// The stop goes ahead after this long, as when there is no quorum. Stand-ins then follow the goodbye.
const COVER_TIMEOUT: Duration = Duration::from_millis(1500);

/// The node serves as ever meanwhile.
pub(crate) async fn await_stand_ins(handle: &Handle) {
    let (view, node) = (handle.view(), NodeId::of(handle.name()));
    let Some(member) = view.member(node).filter(|_| view.gains_by_waiting_to_stop(node)) else { return };
    let event = Event::Suspect { node, rejoin_epoch: member.rejoin_epoch, suspicion: Suspicion::Stopping };
    let covered = async {
        handle.0.plane.order(event).await;
        handle.0.plane.views.until(|view| !view.gains_by_waiting_to_stop(node)).await;
    };
    _ = timeout(COVER_TIMEOUT, covered).await;
}
