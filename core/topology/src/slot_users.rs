//! Takes slots into use and out of it, as disks come, grow and go.

use std::cell::OnceCell;
use std::sync::Arc;

use paddock_types::{Epoch, Seats, SlotId};

use crate::{ReplicaSet, Topology, drive_for};

impl Topology {
    /// A slot that comes into use is empty, so it starts at its target with nothing to copy. If two of those
    /// nodes are away it would stall, and be lost with them before it was ever written. So it then starts on nodes
    /// that are running, and moves later.
    pub fn acquire_slots(&mut self, slots: &[SlotId], assignment: Epoch) {
        let placement = Arc::clone(self.placement());
        let members = &self.members;
        let is_present = |drive| members.drive(drive).is_some_and(|record| record.state.is_present());
        let detour = OnceCell::new();
        self.slots.acquire(slots, assignment, |slots, slot| {
            let drives_of = |nodes: Seats<_>| nodes.map(|node| drive_for(members, slots, node, slot));
            let target = drives_of(placement.target(slot).expect("zones were counted"));
            if ReplicaSet::new(target).has_enough_copies(is_present) {
                return target;
            }
            detour.get_or_init(|| members.placement_around_absences()).target(slot).map_or(target, drives_of)
        });
        if detour.get().is_some() {
            self.slots.record_detour(self.position);
        }
    }

    /// Counts a disk out of these slots. Those that no disk uses any more are forgotten.
    pub fn release_slots(&mut self, slots: &[SlotId]) {
        for slot in self.slots.release(slots) {
            self.zone_conflicts.remove(&slot);
        }
    }
}
