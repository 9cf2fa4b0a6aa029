//! Which of this node's layers a request's target means.

use paddock_membership::{Disk, View};
use paddock_types::{Generation, LayerId, Position};
use paddock_wire::Target;
use smallvec::SmallVec;

use crate::fencing::{Blocked, check_generation};

/// The target's disk and its highest layer.
///
/// Sealing a layer makes no new epoch. Until this node has installed the seal, the disk's gateway can still change the
/// layer here, so it cannot be read as a sealed one yet (reconciliation rule).
pub(super) fn resolve(view: &View, target: Target, sender: Position) -> Result<(&Disk, LayerId), Blocked> {
    let is_behind = sender > view.position();
    match target {
        Target::Disk(token) => check_generation(view, token).map(|disk| (disk, disk.top)),
        Target::Sealed(layer) | Target::Base { layer, .. } | Target::OwnCopy(layer) => {
            let disk = view.disk_of_layer(layer).filter(|disk| disk.top != layer);
            disk.map(|disk| (disk, layer)).ok_or(if is_behind { Blocked::Behind } else { Blocked::Stale })
        }
    }
}

/// `top` and, if the target includes them, the layers below it. With `since` they end at a snapshot from before that generation.
pub(super) fn shown(
    view: &View,
    target: Target,
    (disk, top): (&Disk, LayerId),
    since: Option<Generation>,
) -> SmallVec<[LayerId; 2]> {
    let most = match target {
        Target::OwnCopy(_) => 1,
        Target::Disk(_) | Target::Sealed(_) | Target::Base { .. } => usize::MAX,
    };
    view.chain(top)
        .take(most)
        .take_while(|&layer| since.is_none_or(|since| !ends_before(disk, layer, since)))
        .collect()
}

/// Whether the layer and those below it have only stamps of generations before this one.
fn ends_before(disk: &Disk, layer: LayerId, generation: Generation) -> bool {
    disk.history.snapshots.iter().any(|snapshot| snapshot.layer == layer && snapshot.sealed <= generation)
}
