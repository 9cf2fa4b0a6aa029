//! What an excerpt takes from the table of slots, and how a gateway's table takes that in.

use paddock_types::{Digest, DriveId, Epoch, Seats, SlotId};
use serde::{Deserialize, Serialize};

use super::{Slots, share_of};
use crate::tables::rows::Row;
use crate::{Move, Seat};

/// What the table says of one slot's seats.
#[derive(Serialize, Deserialize)]
pub struct SlotRecord {
    pub id: SlotId,
    /// As the row has them, each with the epoch since which it has been unverified.
    seats: Seats<(Seat, Option<Epoch>)>,
    stand_in: Option<Seat>,
    moving: Option<Move>,
}

impl Slots {
    /// It leaves out the [doubts of whole drives](Self::whole_doubts), since one rejoin would otherwise change the
    /// records of all that drive's slots.
    pub fn record(&self, id: SlotId) -> Option<SlotRecord> {
        self.record_with(id, |seat| self.doubts.listed_since(seat.drive, id))
    }

    /// A record that has those doubts too. It can go once no cluster has format 4.
    pub fn record_with_all_doubts(&self, id: SlotId) -> Option<SlotRecord> {
        self.record_with(id, |seat| self.unverified_since(id, seat))
    }

    /// The slots whose [records](Self::record) may differ, in no order. One may come twice.
    pub fn records_changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        let mut slots = self.likely_changed_since(earlier);
        slots.extend(self.moves.changed_since(&earlier.moves, PartialEq::eq));
        slots.extend(self.doubts.listings_changed_since(&earlier.doubts));
        slots
    }

    /// Each drive of which all seats from before an epoch are unverified, with that epoch. In order of drive.
    pub fn whole_doubts(&self) -> impl Iterator<Item = (DriveId, Epoch)> {
        self.doubts.drives().filter_map(|drive| Some((drive, self.doubts.all_before(drive)?)))
    }

    /// The drives of which [that](Self::whole_doubts) says something else. One may come twice.
    pub fn whole_doubts_changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = DriveId> {
        let changed = self.doubts.changed_since(&earlier.doubts);
        changed.filter(|&drive| self.doubts.all_before(drive) != earlier.doubts.all_before(drive))
    }

    /// For a gateway's table.
    pub fn set_whole_doubt(&mut self, drive: DriveId, since: Option<Epoch>) {
        match since {
            Some(epoch) => self.doubts.doubt_all(drive, epoch, false),
            None => self.doubts.end_doubt_of_all(drive),
        }
    }

    /// For a gateway's table. Counts one more use of the slot, as [`Self::acquire`] does.
    pub fn put(&mut self, record: &SlotRecord) {
        match self.rows.get_mut(record.id) {
            Some(row) => row.users += 1,
            None => self.overwrite(record),
        }
    }

    /// For a gateway's table in which each slot has one use.
    pub fn overwrite(&mut self, &SlotRecord { id, seats, stand_in, moving }: &SlotRecord) {
        let (old, new) = (self.rows.get(id).map(Row::seats), seats.map(|(seat, _)| seat));
        self.drop_doubts(id, old);
        if old != Some(new) {
            for (nth, seat) in new.into_iter().enumerate() {
                self.replace_seat(id, old.map(|seats| seats[nth]), seat);
            }
            self.rows.insert(id, Row::new(1, new));
        }
        for (seat, unverified_since) in seats {
            if let Some(since) = unverified_since {
                self.doubts.list(seat.drive, id, since, false);
            }
        }
        if !stand_in.is_some_and(|seat| self.stand_ins.has(id, seat)) {
            self.digest -= self.stand_ins.remove(id);
            self.digest += stand_in.map_or(Digest::EMPTY, |seat| self.stand_ins.insert(id, seat));
        }
        self.set_move(id, moving);
    }

    /// The reverse of [`Self::overwrite`]. Unlike [`Self::release`], it leaves the doubts of whole drives as they are.
    pub fn forget(&mut self, slot: SlotId) {
        let seats = self.rows.get(slot).map(Row::seats);
        self.drop_doubts(slot, seats);
        self.digest -= self.stand_ins.remove(slot);
        self.set_move(slot, None);
        seats.into_iter().flatten().for_each(|seat| self.remove_seat(slot, seat));
        self.rows.remove(slot);
    }

    fn replace_seat(&mut self, slot: SlotId, old: Option<Seat>, new: Seat) {
        match old {
            Some(old) if old.drive == new.drive => self.digest += share_of(slot, new) - share_of(slot, old),
            _ => {
                old.into_iter().for_each(|old| self.remove_seat(slot, old));
                self.add_seat(slot, new);
            }
        }
    }

    fn drop_doubts(&mut self, slot: SlotId, seats: Option<Seats<Seat>>) {
        for seat in seats.into_iter().flatten() {
            if self.doubts.listed_since(seat.drive, slot).is_some() {
                self.doubts.unlist(seat.drive, slot);
            }
        }
    }

    fn record_with(&self, id: SlotId, doubt: impl Fn(Seat) -> Option<Epoch>) -> Option<SlotRecord> {
        let seats = self.bare_seats(id)?.map(|seat| (seat, doubt(seat)));
        let stand_in = self.stand_in_of(id).and_then(|_| self.stood_in(id));
        Some(SlotRecord { id, seats, stand_in, moving: self.moving(id) })
    }
}
