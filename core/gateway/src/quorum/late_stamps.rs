//! Keeps a snapshot from showing a write that came after it.
//!
//! Once a snapshot is removed, later writes replace its blocks in its layer. If a forced quorum then gives that removal
//! up, the snapshot is back without those blocks. Their stamps are too late for it, so they count as damaged.

use std::iter;
use std::ops::Range;

use paddock_membership::State;
use paddock_types::{Blocks, BlocksBuilder, Epoch, Generation, LayerId, Position, Version};
use smallvec::SmallVec;

/// What was `found` in the layer's chain, with a damaged version for each block that is too late. `None` if none is.
pub(super) fn hide(view: &State, layer: LayerId, found: &Blocks) -> Option<Blocks> {
    let gaps = gaps(view, layer)?;
    let is_late = |version: Version| gaps.iter().any(|gap| gap.contains(&version.stamp.generation));
    if !found.versions().any(is_late) {
        return None;
    }
    let mut shown = BlocksBuilder::new(found.start);
    for (_, version, data) in found.iter() {
        if is_late(version) {
            shown.push(version.damaged(), None);
        } else {
            shown.push(version, data);
        }
    }
    Some(shown.finish().with_checksum())
}

/// The generations between each snapshot of the chain that has lost data and the layer that lies on it.
fn gaps(view: &State, top: LayerId) -> Option<SmallVec<[Range<Generation>; 1]>> {
    if view.forced_at() == Epoch::default() {
        return None;
    }
    let disk = view.disk_of_layer(top).filter(|it| it.history.rewritten_at != Position::default())?;
    let history = &disk.history;
    // A clone's base may have no snapshot. It ends where its disk's next layer begins, if not before.
    let layers = history.sealed.iter().chain([&disk.top]).filter_map(|&layer| view.layer(layer));
    let end = layers.filter(|it| it.parent == Some(top)).map(|it| it.writable_since).min();
    // Both the chain and these go from the newest to the oldest.
    let mut snapshots = history.snapshots.iter().rev().filter(|it| it.has_lost_data);
    let above = iter::once(None).chain(view.chain(top).map(|layer| view.layer(layer)));
    let mut gaps = SmallVec::from_iter(end.map(|end| end..Generation(u64::MAX)));
    if snapshots.clone().next().is_none() {
        return Some(gaps);
    }
    for (layer, above) in iter::zip(view.chain(top), above) {
        let mut older = snapshots.clone();
        let Some(snapshot) = older.find(|it| it.layer == layer) else { continue };
        snapshots = older;
        match above {
            None => gaps.push(snapshot.sealed..Generation(u64::MAX)),
            // A layer that has been coalesced no longer shows when its oldest part began.
            Some(above)
                if above.coalesced_at == Position::default() && snapshot.sealed < above.writable_since =>
            {
                gaps.push(snapshot.sealed..above.writable_since);
            }
            Some(_) => {}
        }
    }
    Some(gaps)
}
