//! Lets a lost slot go on, once an operator has accepted the loss (no-silent-loss rule).

use paddock_types::SlotId;

use super::Change;
use crate::{Seat, SeatChange, Standing};

impl Change<'_> {
    /// The two holders make themselves equal, as in a levelling. A third drive that has merely gone back a little takes
    /// part, since it may have a write that one of them has lost unnoticed.
    pub fn go_on_with_two_holders(&mut self, slot: SlotId, must_run: bool) {
        self.state.slots.set_move(slot, None);
        let before = self.state.slot(slot).expect("the plan lists slots in use");
        self.scratch.changed_drives.extend(before.homes());
        for Seat { drive, .. } in before.seats {
            let is_earlier_state = before.standing_of(drive) == Some(Standing::Lost)
                && self.state.expect_drive(drive).is_earlier_state;
            let is_left =
                self.state.has_copy_in_reach(drive, slot) && (!must_run || self.state.is_present(drive));
            let change = if is_left {
                SeatChange::Doubted
            } else if is_earlier_state && self.state.is_present(drive) {
                SeatChange::Taken(drive, self.epoch)
            } else {
                SeatChange::Vacated(self.epoch)
            };
            self.change_seat_of(drive, slot, change);
        }
        self.open_home_fill(slot);
        self.state.slots.record_acceptance(slot, self.epoch, false);
        self.scratch.causes.count("slot", "taken without its third seat");
    }

    /// Only here is an old copy merged. A home drive that is `Away` gets its seat too and is waited for: if it was
    /// levelled away, it may have the only full copy.
    pub fn go_on_with_what_is_left(&mut self, slot: SlotId) {
        self.state.slots.set_move(slot, None);
        self.give_stand_in_a_seat(slot);
        let replacements = self.state.replacements(slot);
        for seat in self.state.slot(slot).expect("the plan lists slots in use").seats {
            let drive = seat.drive;
            self.scratch.changed_drives.insert(drive);
            let replacement = replacements.iter().find(|step| step.outgoing_replica == drive);
            let change = match replacement {
                Some(step) => SeatChange::Taken(step.incoming_replica, self.epoch),
                None if self.state.has_copy_in_reach(drive, slot) => SeatChange::Doubted,
                None if !self.state.is_out(drive) => SeatChange::Taken(seat.drive, self.epoch),
                None if seat.standing == Standing::Vacant => continue,
                // A copy that was given up must not return with its writes, under clients that have gone on without.
                None => SeatChange::Vacated(self.epoch),
            };
            self.change_seat_of(drive, slot, change);
        }
        self.state.slots.record_acceptance(slot, self.epoch, true);
        self.scratch.causes.count("slot", "accepted as lost");
    }

    /// A stand-in may have the last copy of the later writes, and its home drive that of the earlier ones. So each gets
    /// a seat.
    fn give_stand_in_a_seat(&mut self, id: SlotId) {
        let slot = self.state.slot(id).expect("the plan lists slots in use");
        let Some(stand_in) = slot.stand_in() else { return };
        let is_left = self.state.has_copy_in_reach(stand_in, id);
        let is_free = |seat: &Seat| self.state.is_out(seat.drive) || seat.standing == Standing::Lost;
        let free = slot.seats.into_iter().filter(is_free).max_by_key(|seat| self.state.is_out(seat.drive));
        self.change_seat_of(stand_in, id, SeatChange::Vacated(self.epoch));
        if let Some(free) = free.filter(|_| is_left) {
            self.change_seat_of(free.drive, id, SeatChange::Taken(stand_in, self.epoch));
            self.state.slots.record_detour(self.state.position);
            if self.state.has_zone_conflict(id) {
                self.state.zone_conflicts.insert(id);
            }
        }
    }
}
