//! What must hold of members and slots after every entry.

use std::collections::BTreeMap;

use paddock_types::SlotId;

use crate::{Seat, Topology};

impl Topology {
    pub fn check_members(&self) {
        self.members.check_invariants(self.epoch());
        for (node, member) in self.members() {
            assert!(
                !self.has_left_for_good(node)
                    || self.drives_of(node).all(|(drive, _)| !self.damage.contains_key(&drive)),
                "{} is removed, but lists damage",
                member.name
            );
        }
        for (drive, _) in self.drives().filter(|(_, it)| !it.contents.are_wanted()) {
            assert!(self.is_leaving(drive), "{} is in service, and given up", self.drive_label(drive));
        }
    }

    /// `users` has the number of disks in each slot.
    pub fn check_slots(&self, users: &BTreeMap<SlotId, u32>) {
        self.slots.check_invariants(users);
        self.check_pools();

        let conflicts = users.keys().filter(|&&slot| self.has_zone_conflict(slot));
        assert!(conflicts.eq(&self.zone_conflicts), "the index of zone conflicts is wrong");

        for (id, slot) in self.slots().filter_map(|(id, _)| Some((id, self.slot(id)?))) {
            let is_back = |&seat: &Seat| self.awaits_home_fill(&slot, seat);
            assert!(
                slot.moving.is_some() || !slot.seats.iter().any(is_back),
                "no fill returns a seat of slot {id}"
            );
            let Some((moving, drive)) = slot.moving.zip(slot.incoming()) else { continue };
            assert!(
                !slot.is_holder(drive) && slot.seat_of(drive).is_none_or(|seat| seat == moving.seat),
                "the move of slot {id} would give a drive two seats"
            );
            // A fill counts only for the run of the store that made it (joint-quorum rule).
            let incoming = self.expect_drive(drive);
            assert!(
                incoming.state.is_present() && incoming.rejoin_epoch <= moving.epoch,
                "the move of slot {id} has outlasted its incoming replica's process"
            );
            assert!(
                self.host_of(drive).maintenance.is_none() || slot.is_home_fill(),
                "slot {id} moves to a node that is about to stop"
            );
        }
    }
}
