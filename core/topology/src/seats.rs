//! What the seats of a drive or a slot count for, and whether a slot can serve (rejoin and no-silent-loss rules).

use paddock_types::{DriveId, Epoch, SlotId};
use rustc_hash::FxHashSet;

use crate::{Seat, Slot, Standing, Suspicion, Topology};

impl Topology {
    /// Whether the drive holds a seat of the slot, verified or not.
    pub fn is_holder(&self, drive: DriveId, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| slot.is_holder(drive))
    }

    /// Whether the drive holds a seat and is running, so that others can resync from it.
    pub fn is_source(&self, drive: DriveId, slot: SlotId) -> bool {
        self.is_present(drive) && self.is_holder(drive, slot)
    }

    /// Whether the drive holds a seat that is verified.
    pub fn is_verified(&self, drive: DriveId, slot: SlotId) -> bool {
        self.slot(slot).and_then(|slot| slot.standing_of(drive)) == Some(Standing::Verified)
    }

    /// The epoch since which the drive's seat has been unverified. Only resyncs that began in it, or later, verify it.
    pub fn unverified_since(&self, drive: DriveId, id: SlotId) -> Option<Epoch> {
        let slot = self.slot(id)?;
        self.slots.unverified_since(id, slot.seats[slot.seat_of(drive)?])
    }

    /// In order. This visits every slot in use if the drive has yet to report on a doubt of its whole drive.
    pub fn unverified_slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.slots.unverified(drive)
    }

    /// When a seat of the drive last became unverified. `None` once it has reported all as verified.
    pub fn doubted_at(&self, drive: DriveId) -> Option<Epoch> {
        self.slots.doubted_at(drive)
    }

    /// False only if none of the drive's seats is unverified. It visits only the slots in which the drive stands in.
    pub fn may_be_unverified(&self, drive: DriveId) -> bool {
        let is_unverified =
            |slot| self.slot(slot).and_then(|it| it.standing_of(drive)) == Some(Standing::Unverified);
        self.doubted_at(drive).is_some() || self.stand_in_slots(drive).any(is_unverified)
    }

    /// Whether most of the running drives are catching up, as after a cold start.
    pub fn are_most_catching_up(&self) -> bool {
        self.members.are_most_catching_up()
    }

    /// How many drives have unverified seats.
    pub fn doubted_drives(&self) -> usize {
        self.slots.doubted_drives()
    }

    /// The slots in which this is the home drive of a seat that it does not hold, in order.
    pub fn unheld_slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.slots.unheld(drive)
    }

    /// Whether the drive has lost data, and has not regained all its seats since.
    pub fn has_lost_data_on(&self, drive: DriveId) -> bool {
        self.slots.has_lost_data(drive)
    }

    /// Whether any of the drive's seats has yet to be filled or verified. A drive that is merely away has none such, even
    /// once it has been levelled away.
    pub fn has_incomplete_copies(&self, drive: DriveId) -> bool {
        let is_being_filled =
            self.is_present(drive) && !self.needs_cover(drive) && self.unheld_slots(drive).next().is_some();
        is_being_filled || self.has_lost_data_on(drive) || self.doubted_at(drive).is_some()
    }

    /// False if [the seat awaits no fill](Self::awaits_home_fill). It asks only who the home drive is, and whether there
    /// is a stand-in.
    pub(crate) fn may_await_home_fill(&self, seat: Seat) -> bool {
        self.is_present(seat.drive) && (seat.stand_in.is_none() || !self.is_stopping(seat.drive))
    }

    /// Whether the seat's home drive runs without it, and is to get it back.
    pub(crate) fn awaits_home_fill(&self, slot: &Slot, seat: Seat) -> bool {
        let is_needed = || !slot.occupants().into_iter().all(|drive| self.is_heard(drive));
        let stays_covered = || match self.host_of(seat.drive).suspicion {
            Suspicion::Stopping => true,
            Suspicion::Unsteady if !is_needed() => true,
            _ => self.is_stopping(seat.drive),
        };
        !seat.is_at_home()
            && self.is_heard(seat.drive)
            && !self.is_cut_off(seat.drive)
            && (seat.stand_in.is_none() || !stays_covered())
    }

    /// Whether the slot's move is a home drive's fill, and another running drive waits for its own seat meanwhile.
    pub fn holds_up_a_fill(&self, slot: SlotId) -> bool {
        let waiting = |slot: Slot| slot.seats.iter().filter(|&&it| self.awaits_home_fill(&slot, it)).count();
        self.slot(slot).is_some_and(|it| it.is_home_fill() && waiting(it) > 1)
    }

    /// Whether too few holders are running for the slot to answer reads.
    pub fn is_stalled(&self, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| !can_serve(slot, |drive| self.is_present(drive)))
    }

    /// The slots with a seat that no running home drive holds. No other is stalled, or waits for a drive. This visits
    /// every slot in use, if there is such a seat.
    pub fn slots_missing_a_drive(&self) -> impl Iterator<Item = SlotId> {
        let absent =
            self.drives().filter(|&(drive, it)| !it.state.is_present() && self.slot_count(drive) > 0);
        let absent = FxHashSet::from_iter(absent.map(|(drive, _)| drive));
        let rows = (!absent.is_empty() || self.slots.has_unheld()).then(|| self.slots.held_by());
        let missing = rows.into_iter().flatten();
        missing
            .filter(move |(_, drives)| drives.is_none_or(|it| it.iter().any(|drive| absent.contains(drive))))
            .map(|(slot, _)| slot)
    }

    /// Whether the slot waits for an operator: even if every drive that is `Away` came back, it could neither serve nor
    /// fill a seat.
    pub fn is_lost(&self, slot: SlotId) -> bool {
        self.is_stuck(slot, |drive| !self.is_out(drive))
    }

    /// Whether the slot could neither serve nor fill a seat with only these drives.
    pub(crate) fn is_stuck(&self, slot: SlotId, may_run: impl Fn(DriveId) -> bool + Copy) -> bool {
        self.slot(slot)
            .is_some_and(|slot| !can_serve(slot, may_run) && !slot.replica_set().can_fill_from(may_run))
    }

    /// The slots that wait for an operator. See `State::plan_loss`.
    pub fn lost_slots(&self) -> Vec<SlotId> {
        self.slots().map(|(slot, _)| slot).filter(|&slot| self.is_lost(slot)).collect()
    }
}

/// Whether the slot could answer reads if these drives were running.
pub fn can_serve(slot: Slot, runs: impl Fn(DriveId) -> bool) -> bool {
    let replicas = slot.replica_set();
    replicas.has_enough_copies(|drive| runs(drive) && replicas.is_backed(drive, &runs))
}
