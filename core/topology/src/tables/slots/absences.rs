//! How slots enter the table of [absent seats](crate::tables::absent_seats), change there, and leave it.

use std::array;

use paddock_types::{Digest, DriveId, Epoch, SlotId};

use super::{Slots, share_of, share_of_move};
use crate::slot::Handover;
use crate::tables::absent_seats::{AbsentSeat, Plan};
use crate::tables::open_move::OpenMove;
use crate::tables::rows::Row;
use crate::tables::short_epoch::ShortEpoch;
use crate::tables::stand_ins::share_of_stand_in;
use crate::{Move, Seat, SeatChange};

impl Slots {
    /// Opens levellings of [plain](crate::Levelling::is_plain) seats. They are in order of slot.
    pub(crate) fn begin_absences(&mut self, levellings: impl Iterator<Item = (SlotId, Move)>) {
        self.settle_absences();
        let begin = |(slot, levelling): (SlotId, Move)| {
            let row = self.rows.get(slot).expect("only slots in use move");
            self.digest += share_of_move(slot, levelling);
            Plan::new(slot, row, levelling)
        };
        let seats = Vec::from_iter(levellings.map(begin));
        if !seats.is_empty() {
            self.absent.extend(seats);
        }
    }

    /// Carries out in one pass the handovers that change nothing but this table, and tells `done` of each.
    pub(crate) fn hand_over_absences(&mut self, epoch: Epoch, mut done: impl FnMut(Handover)) {
        self.absent.update_each(|before| {
            let moving = before.moving().filter(|it| it.is_reported())?;
            let handover = moving.handover(epoch);
            let after = match handover {
                Handover::SecondPass(second) => before.with_move(Some(second))?,
                Handover::Seat(_) if self.doubts.latest(before.home()).is_some() => return None,
                Handover::Seat(change) => {
                    let after = before.with_move(None)?.with_seat(before.real().after(change)?, epoch)?;
                    self.digest += share_of_seat(after) - share_of_seat(before);
                    after
                }
            };
            self.digest += share_of_its_move(after) - share_of_its_move(before);
            done(handover);
            Some(after)
        });
    }

    /// The slots of this table that have no move, and a `wanted` seat which its home drive does not hold.
    pub(crate) fn idle_absences(
        &self,
        mut is_wanted: impl FnMut(Seat) -> bool,
    ) -> impl Iterator<Item = SlotId> {
        let seats = self.absent.has_unheld().then(|| self.absent.iter()).into_iter().flatten();
        let idle = seats.filter(|it| !it.is_held_by_home() && !it.is_moving());
        idle.filter(move |it| is_wanted(it.real())).map(AbsentSeat::slot)
    }

    /// How many moves this table has, and how many of those have all their reports.
    pub(crate) fn plain_move_counts(&self) -> (usize, usize) {
        self.absent.move_counts()
    }

    /// How many reports those moves still need.
    pub(crate) fn awaited_plain_reports(&self) -> usize {
        self.absent.awaited_reports()
    }

    /// Spares the first thread that asks for a drive's slots the making of an index.
    pub fn make_indexes(&self) {
        _ = self.absent.near(DriveId::default());
    }

    /// Makes the next steps of these slots faster.
    pub(crate) fn prefetch(&self, slots: impl Iterator<Item = SlotId>) {
        self.absent.prefetch(slots);
    }

    /// Whether the slot is in this table, where its steps cost little.
    pub(crate) fn is_plain(&self, slot: SlotId) -> bool {
        self.absent.get(slot).is_some()
    }

    /// How many of the drive's unheld seats are in this table.
    pub(crate) fn plain_unheld_count(&self, home: DriveId) -> usize {
        self.absent.unheld_count(home)
    }

    /// The moves that are not in this table, in order of slot.
    pub(crate) fn other_moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.moves.iter().map(|(slot, open)| (slot, open.moving()))
    }

    pub(crate) fn other_move_count(&self) -> usize {
        self.moves.len()
    }

    /// The moves that have all their reports, with those of this table last.
    pub(crate) fn reported_moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        let plain = (self.plain_move_counts().1 > 0).then(|| self.absent.moves()).into_iter().flatten();
        self.other_moves().chain(plain).filter(|(_, moving)| moving.is_reported())
    }

    /// Writes the seats whose absence is over into their rows. That changes no answer, and copies most rows after a wave.
    /// So it is left to an entry that makes no epoch, for which no request waits.
    pub fn settle_absences(&mut self) {
        if !self.absent.has_settled() {
            return;
        }
        let returned =
            || self.absent.iter().filter(|it| it.is_settled() && it.in_row() != it.original(it.nth()));
        let mut seats = returned();
        self.rows.change_each(&Vec::from_iter(returned().map(AbsentSeat::slot)), |row| {
            let seat = seats.next().expect("each of the slots has a row");
            row.assignments[seat.nth()] = ShortEpoch::new(seat.in_row().since);
            true
        });
        drop(seats);
        self.absent.remove_settled();
    }

    /// Keeps every slot in the ordinary tables from now on, until further levellings open. That changes no answer either.
    pub fn spill_all(&mut self) {
        for slot in Vec::from_iter(self.absent.iter().map(AbsentSeat::slot)) {
            self.spill(slot);
        }
    }

    pub(super) fn spill_seats_of(&mut self, home: DriveId) {
        for slot in
            Vec::from_iter(self.absent.near(home).filter(|it| it.home() == home).map(AbsentSeat::slot))
        {
            self.spill(slot);
        }
    }

    /// Moves the slot to the ordinary tables, unless it is there.
    pub(super) fn spill(&mut self, slot: SlotId) {
        let Some(seat) = self.absent.get(slot) else { return };
        let row = self.rows.get(slot).expect("only slots in use have absent seats");
        let mut seats = row.seats();
        if seats[seat.nth()] != seat.in_row() {
            seats[seat.nth()] = seat.in_row();
            self.rows.insert(slot, Row::new(row.users, seats));
        }
        if !seat.is_held_by_home() {
            self.unheld.insert(seat.home(), slot);
            self.stand_ins.insert(slot, seat.real());
        }
        if let Some(moving) = seat.moving() {
            self.moves.insert(slot, OpenMove::new(moving, seat.homes(), seat.stand_in()));
        }
        self.absent.remove(slot);
    }

    /// Does all of [`Self::change`] and returns true, or else spills the slot.
    #[inline]
    pub(super) fn change_absent(
        &mut self,
        slot: SlotId,
        nth: usize,
        change: SeatChange,
        epoch: Epoch,
    ) -> bool {
        let Some(home) = self.absent.get(slot).map(AbsentSeat::home) else { return false };
        let is_done = self.absent.update(slot, |before| {
            let after =
                before.with_seat(before.real().after(change).filter(|_| nth == before.nth())?, epoch)?;
            self.digest += share_of_seat(after) - share_of_seat(before);
            Some(after)
        });
        if is_done {
            self.drop_doubt(slot, home);
        } else {
            self.spill(slot);
        }
        is_done
    }

    /// The same for [`Self::set_move`].
    #[inline]
    pub(super) fn set_absent_move(&mut self, slot: SlotId, moving: Option<Move>) -> bool {
        let is_done = self.absent.update(slot, |before| {
            let after = before.with_move(moving)?;
            self.digest += share_of_its_move(after) - share_of_its_move(before);
            Some(after)
        });
        if !is_done {
            self.spill(slot);
        }
        is_done
    }

    /// The same for [`Self::report_move`]. Reports have no share of the digest.
    #[inline]
    pub(super) fn report_absent_move(&mut self, slot: SlotId, reported: Move) -> bool {
        self.absent
            .update(slot, |it| Some(it.with_move(Some(reported)).expect("a report makes no other move")))
    }

    pub(super) fn check_absences(&self) {
        self.absent.check_invariants();
        for seat in self.absent.iter() {
            assert!(self.fits_its_row(seat), "slot {} is in two tables", seat.slot());
        }
    }

    /// Whether the other tables say nothing of the slot but that these home drives hold it.
    pub(super) fn fits_its_row(&self, seat: AbsentSeat) -> bool {
        self.rows.get(seat.slot()).is_some_and(|row| row.seats() == array::from_fn(|nth| seat.original(nth)))
            && self.moves.get(seat.slot()).is_none()
            && !self.has_lost_data(seat.home())
    }
}

#[inline]
fn share_of_its_move(seat: AbsentSeat) -> Digest {
    seat.moving().map_or(Digest::EMPTY, |moving| share_of_move(seat.slot(), moving))
}

#[inline]
fn share_of_seat(seat: AbsentSeat) -> Digest {
    share_of(seat.slot(), seat.in_row()) + share_of_stand_in(seat.slot(), seat.real())
}
