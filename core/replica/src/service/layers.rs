//! Which of this node's layers a read or a listing looks at.

use paddock_membership::{Disk, View};
use paddock_types::{LayerId, NodeId, SlotId};
use paddock_wire::Target;
use smallvec::SmallVec;

/// `top` and, if the target includes them, the layers below it. Those that this node is left out of are missing
/// (reconciliation rule).
pub(super) fn shown(
    view: &View,
    me: NodeId,
    target: Target,
    (disk, top): (&Disk, LayerId),
    slot: SlotId,
) -> SmallVec<[LayerId; 2]> {
    let most = match target {
        Target::OwnCopy(_) => return SmallVec::from_slice(&[top]),
        Target::Layer(_) => 1,
        Target::Disk(_) | Target::Sealed(_) | Target::Base { .. } => usize::MAX,
    };
    let counts =
        |&layer: &LayerId| disk.history.left_out.is_empty() || view.left_out(layer, slot) != Some(me);
    view.chain(top).take(most).filter(counts).collect()
}
