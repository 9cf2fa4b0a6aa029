//! Scans the slots for copies that are not at their target, a slice at a time.
//!
//! One scan serves until the targets change or a new slot starts away from its own, because moves lead only to
//! the target.

use paddock_membership::State;
use paddock_types::{DriveId, SlotId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Scan {
    next: SlotId,
    urgent: Vec<NeededMove>,
    routine: Vec<NeededMove>,
}

/// A node of a slot's target that does not hold the slot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NeededMove {
    pub(crate) slot: SlotId,
    pub(crate) incoming_replica: DriveId,
    pub(crate) target: [DriveId; 3],
    /// The slot is short of a copy.
    pub(crate) urgent: bool,
}

impl Scan {
    /// Scans the next slice. After the last one it returns all the needed moves, the urgent ones first.
    pub(crate) fn advance(&mut self, state: &State, slice: usize) -> Option<Vec<NeededMove>> {
        let mut slots = state.slots_from(self.next);
        for (slot, replicas) in slots.by_ref().take(slice) {
            let Some(target) = state.target(slot) else { return Some(Vec::new()) };
            for incoming_replica in target.into_iter().filter(|drive| !replicas.contains(drive)) {
                let urgent =
                    replicas.iter().any(|&drive| state.is_out(drive) || !state.is_holder(drive, slot));
                let needed_moves = if urgent { &mut self.urgent } else { &mut self.routine };
                needed_moves.push(NeededMove { slot, incoming_replica, target, urgent });
            }
        }
        if let Some((next, _)) = slots.next() {
            self.next = next;
            return None;
        }
        Some([&self.urgent[..], &self.routine].concat())
    }
}
