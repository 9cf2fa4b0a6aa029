//! Scans the slots for copies that are not at their target, a slice at a time.
//!
//! One scan serves until the targets change or a new slot starts away from its own, because moves lead only to
//! the target.

use paddock_membership::{PoolId, State};
use paddock_types::{DriveId, NodeId, SlotId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Scan {
    next: SlotId,
    urgent: Vec<NeededMove>,
    routine: Vec<NeededMove>,
}

/// A node of a slot's target that has the slot on no drive in service. The drive is chosen when the move opens.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NeededMove {
    pub(crate) slot: SlotId,
    pub(crate) to: NodeId,
    pub(crate) pool: PoolId,
    /// The slot had a [`failed_drive`] when it was scanned.
    pub(crate) has_failed_drive: bool,
    /// The slot is short of a copy.
    pub(crate) urgent: bool,
}

impl Scan {
    /// Scans the next slice. After the last one it returns all the needed moves, those of the slots with
    /// the fewest copies first.
    pub(crate) fn advance(&mut self, state: &State, slice: usize) -> Option<Vec<NeededMove>> {
        let mut slots = state.slots_from(self.next);
        for (slot, replicas) in slots.by_ref().take(slice) {
            let Some(target) = state.target(slot) else { return Some(Vec::new()) };
            for to in target.into_iter().filter(|drive| !replicas.contains(drive)).map(DriveId::host) {
                let urgent =
                    replicas.iter().any(|&drive| state.is_out(drive) || !state.is_holder(drive, slot));
                let has_failed_drive = urgent && failed_drive(state, slot).is_some();
                let needed_moves = if urgent { &mut self.urgent } else { &mut self.routine };
                needed_moves.push(NeededMove {
                    slot,
                    to,
                    pool: state.expect_member(to).pool,
                    has_failed_drive,
                    urgent,
                });
            }
        }
        if let Some((next, _)) = slots.next() {
            self.next = next;
            return None;
        }
        self.urgent.sort_by_cached_key(|needed| {
            state.slot(needed.slot).map(|slot| slot.holders().filter(|&drive| !state.is_out(drive)).count())
        });
        Some([&self.urgent[..], &self.routine].concat())
    }
}

/// A home drive of the slot that is out, although its node has others in service.
pub(crate) fn failed_drive(state: &State, slot: SlotId) -> Option<DriveId> {
    state
        .replicas_of(slot)?
        .into_iter()
        .find(|&drive| state.is_out(drive) && state.host_of(drive).is_target())
}
