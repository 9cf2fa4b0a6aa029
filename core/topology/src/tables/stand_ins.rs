//! The stand-ins. A slot's row shows such a seat as vacant, which it is to its home drive.

use paddock_types::{Digest, DriveId, Epoch, SlotId};
use serde::{Deserialize, Serialize};

use super::drive_map::DriveMap;
use super::share;
use super::slot_map::SlotMap;
use super::slot_set::SlotSet;
use crate::{Seat, Standing};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StandIns {
    by_slot: SlotMap<StandIn>,
    by_drive: DriveMap<OfDrive>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StandIn {
    drive: DriveId,
    standing: Standing,
    since: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OfDrive {
    slots: SlotSet,
    /// The drive got none of them before this epoch.
    since: Epoch,
}

impl StandIns {
    pub(super) fn len(&self) -> usize {
        self.by_slot.len()
    }

    pub(super) fn of(&self, slot: SlotId) -> Option<DriveId> {
        self.by_slot.get(slot).map(|it| it.drive)
    }

    /// Whether [`Self::insert`] has recorded just this.
    pub(super) fn has(&self, slot: SlotId, Seat { stand_in, standing, since, .. }: Seat) -> bool {
        self.by_slot.get(slot).copied() == stand_in.map(|drive| StandIn { drive, standing, since })
    }

    /// Each drive that stands in, and the epoch since which it has.
    pub(super) fn drives(&self) -> impl Iterator<Item = (DriveId, Epoch)> {
        self.by_drive.iter().map(|(drive, seats)| (drive, seats.since))
    }

    pub(super) fn slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.by_drive.get(drive).into_iter().flat_map(|seats| seats.slots.iter())
    }

    pub(super) fn changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        self.by_slot.changed_since(&earlier.by_slot, StandIn::eq)
    }

    /// A seat of the slot's row, as it really is. A row has one vacant seat at most.
    #[inline]
    pub(super) fn overlay(&self, slot: SlotId, seat: Seat) -> Seat {
        let found = (seat.standing == Standing::Vacant).then(|| self.by_slot.get(slot)).flatten();
        found.map_or(seat, |&StandIn { drive, standing, since }| Seat {
            stand_in: Some(drive),
            standing,
            since,
            ..seat
        })
    }

    /// Records the seat's stand-in, if it has one. Returns its share of the digest.
    pub(super) fn insert(&mut self, slot: SlotId, seat: Seat) -> Digest {
        let Some(drive) = seat.stand_in else { return Digest::EMPTY };
        let stand_in = StandIn { drive, standing: seat.standing, since: seat.since };
        assert!(self.by_slot.insert(slot, stand_in).is_none(), "slot {slot} has two stand-ins");
        let seats = self
            .by_drive
            .get_or_insert_with(drive, || OfDrive { slots: SlotSet::default(), since: seat.since });
        seats.slots.insert(slot);
        seats.since = seats.since.min(seat.since);
        share_of(slot, stand_in)
    }

    /// The reverse of [`Self::insert`].
    pub(super) fn remove(&mut self, slot: SlotId) -> Digest {
        let Some(stand_in @ StandIn { drive, .. }) = self.by_slot.remove(slot) else { return Digest::EMPTY };
        let slots = &mut self.by_drive[drive].slots;
        slots.remove(slot);
        if slots.is_empty() {
            self.by_drive.remove(drive);
        }
        share_of(slot, stand_in)
    }

    pub(super) fn check_invariants(&self, has_vacant_seat: impl Fn(SlotId) -> bool) {
        let indexed = self.drives().flat_map(|(drive, _)| self.slots(drive).map(move |slot| (slot, drive)));
        let listed = self.by_slot.iter().map(|(slot, it)| (slot, it.drive));
        assert!(listed.eq(std::collections::BTreeSet::from_iter(indexed)), "the index of stand-ins is wrong");
        assert!(self.by_slot.iter().all(|(slot, _)| has_vacant_seat(slot)), "a stand-in has no seat");
    }
}

/// What [`StandIns::insert`] returns for the seat.
#[inline]
pub(super) fn share_of_stand_in(slot: SlotId, Seat { stand_in, standing, since, .. }: Seat) -> Digest {
    stand_in.map_or(Digest::EMPTY, |drive| share_of(slot, StandIn { drive, standing, since }))
}

#[inline]
fn share_of(slot: SlotId, StandIn { drive, standing, since }: StandIn) -> Digest {
    share([slot.0.into(), drive.to_bits(), standing as u64, since.0])
}
