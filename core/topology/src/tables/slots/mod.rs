//! The seats of every slot in use, and the open moves.
//!
//! A row says which seats are held, vacant or lost. [`Doubts`] says which of the held ones are unverified, and
//! [`StandIns`] which of the vacant ones have a stand-in. [`AbsentSeats`] overrides one seat of a row, and its move.

mod absences;
mod excerpt;

use std::array;
use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use paddock_types::{Digest, DriveId, Epoch, Position, Seats, SlotId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub use self::excerpt::SlotRecord;
use super::absent_seats::{AbsentSeat, AbsentSeats};
use super::doubts::Doubts;
use super::drive_map::DriveMap;
use super::open_move::{OpenMove, fingerprint};
use super::rows::{Row, packing};
use super::share;
use super::slot_map::{Layered, SlotMap};
use super::stand_ins::{StandIns, share_of_stand_in};
use super::unheld::Unheld;
use crate::loss::AcceptedLoss;
use crate::rejoin::FormerStore;
use crate::{Move, Seat, SeatChange, Slot, Standing};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")] // The trait implementations below wrap the derived code.
pub struct Slots {
    #[serde(with = "packing")]
    rows: Layered<Row>,
    moves: SlotMap<OpenMove>,
    doubts: Doubts,
    unheld: Unheld,
    stand_ins: StandIns,
    /// How many seats each drive holds, or is the home drive of.
    counts: DriveMap<u32>,
    /// When a slot last came into use away from its target, or gave a stand-in a seat of its own.
    last_detour: Position,
    /// When a loss was last accepted in each slot.
    accepted_losses: OrdMap<SlotId, AcceptedLoss>,
    digest: Digest,
    /// Their slots are in none of `moves`, `unheld` and `stand_ins`.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    absent: AbsentSeats,
}

impl Serialize for Slots {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Finds each move's parties, which the encoding leaves out.
impl<'de> Deserialize<'de> for Slots {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut slots = Self::deserialize(deserializer)?;
        if !slots.absent.iter().all(|seat| slots.fits_its_row(seat)) {
            return Err(de::Error::custom("an absent seat does not fit its slot"));
        }
        for (slot, moving) in Vec::from_iter(slots.other_moves()) {
            slots.set_move(slot, Some(moving));
        }
        Ok(slots)
    }
}

impl Slots {
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn count(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&self, slot: SlotId) -> Option<Slot> {
        if let Some(absent) = self.absent.get(slot) {
            let seat = |nth| {
                self.with_doubt(slot, if nth == absent.nth() { absent.real() } else { absent.original(nth) })
            };
            return Some(Slot { seats: [seat(0), seat(1), seat(2)], moving: absent.moving() });
        }
        let row = self.rows.get(slot)?;
        // An array's `map` copies each seat through memory, which would be most of this function's time.
        let seats =
            [self.real(slot, row.seat(0)), self.real(slot, row.seat(1)), self.real(slot, row.seat(2))];
        Some(Slot { seats, moving: self.moves.get(slot).map(OpenMove::moving) })
    }

    /// A seat of the slot's row, with what the other tables say of it.
    #[inline(always)]
    fn real(&self, slot: SlotId, seat: Seat) -> Seat {
        self.with_doubt(slot, self.stand_ins.overlay(slot, seat))
    }

    #[inline(always)]
    fn with_doubt(&self, slot: SlotId, seat: Seat) -> Seat {
        match self.unverified_since(slot, seat) {
            Some(_) => Seat { standing: Standing::Unverified, ..seat },
            None => seat,
        }
    }

    /// The slot's seats without doubts and stand-ins.
    fn bare_seats(&self, slot: SlotId) -> Option<Seats<Seat>> {
        let Some(absent) = self.absent.get(slot) else { return Some(self.rows.get(slot)?.seats()) };
        Some(array::from_fn(|nth| if nth == absent.nth() { absent.in_row() } else { absent.original(nth) }))
    }

    /// The seat that has a stand-in.
    fn stood_in(&self, slot: SlotId) -> Option<Seat> {
        self.get(slot)?.seats.into_iter().find(|it| it.stand_in.is_some())
    }

    pub(crate) fn levelled_in(&self, slot: SlotId) -> Option<Epoch> {
        self.bare_seats(slot)?.into_iter().find(|it| it.standing == Standing::Vacant).map(|it| it.since)
    }

    pub(crate) fn stand_in_of(&self, slot: SlotId) -> Option<DriveId> {
        self.absent.get(slot).map_or_else(|| self.stand_ins.of(slot), AbsentSeat::stand_in)
    }

    /// In order.
    pub(crate) fn stand_in_slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        let absent = self.absent.near(drive).filter(move |it| it.stand_in() == Some(drive));
        self.stand_ins.slots(drive).merge(absent.map(AbsentSeat::slot))
    }

    pub(crate) fn stand_in_count(&self) -> usize {
        self.stand_ins.len() + self.absent.stand_in_count()
    }

    /// The drives that stand in and are `unfit`, which is asked with an epoch no later than any of their assignments.
    /// One may come twice.
    pub(crate) fn stand_ins_where(
        &self,
        is_unfit: impl Fn(DriveId, Epoch) -> bool,
    ) -> impl Iterator<Item = DriveId> {
        let likely = self.stand_ins.drives().chain(self.absent.likely_stand_ins());
        let unfit = likely.filter(move |&(drive, since)| is_unfit(drive, since)).map(|(drive, _)| drive);
        unfit.filter(|&drive| self.stand_in_slots(drive).next().is_some())
    }

    pub(crate) fn slot_count(&self, drive: DriveId) -> u32 {
        self.counts.get(drive).copied().unwrap_or(0)
    }

    pub(crate) fn drives(&self, slot: SlotId) -> Option<Seats<DriveId>> {
        self.absent.get(slot).map(AbsentSeat::homes).or_else(|| Some(self.rows.get(slot)?.drives))
    }

    pub(crate) fn starting_at(&self, first: SlotId) -> impl Iterator<Item = (SlotId, Seats<DriveId>)> {
        self.rows.starting_at(first).map(|(slot, row)| (slot, row.drives))
    }

    pub(crate) fn changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        let mut changed = self.likely_changed_since(earlier);
        changed.sort();
        changed.dedup();
        if !(self.absent.is_empty() && earlier.absent.is_empty()) {
            let seats = |slots: &Self, slot| (slots.bare_seats(slot), slots.stood_in(slot));
            changed.retain(|&slot| seats(self, slot) != seats(earlier, slot));
        }
        changed
    }

    fn likely_changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        let mut changed = self.rows.changed_since(&earlier.rows, Row::has_seats_of);
        changed.extend(self.stand_ins.changed_since(&earlier.stand_ins));
        changed.extend(self.absent.likely_changed_since(&earlier.absent));
        changed
    }

    #[inline]
    pub(crate) fn moving(&self, slot: SlotId) -> Option<Move> {
        self.absent.get(slot).map_or_else(|| self.moves.get(slot).map(OpenMove::moving), AbsentSeat::moving)
    }

    /// In order of slot.
    pub(crate) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.other_moves().merge_by(self.absent.moves(), is_in_order)
    }

    /// The moves in whose slots the drive is a home drive, a stand-in or the successor.
    pub(crate) fn moves_of(&self, drive: DriveId) -> impl Iterator<Item = (SlotId, Move)> {
        let has_part = move |&(slot, moving): &(SlotId, Move)| {
            moving.successor() == Some(drive)
                || self.rows.get(slot).is_some_and(|row| row.drives.contains(&drive))
                || self.stand_ins.of(slot) == Some(drive)
        };
        let likely = self.moves.filter(move |open| open.may_concern(drive));
        let absent = self.absent.near(drive).filter_map(move |seat| {
            let moving = seat.moving()?;
            (seat.homes().contains(&drive) || seat.stand_in().or(moving.stand_in()) == Some(drive))
                .then_some((seat.slot(), moving))
        });
        likely.map(|(slot, open)| (slot, open.moving())).filter(has_part).merge_by(absent, is_in_order)
    }

    /// The slots with one of these home drives, in order. This visits every slot.
    pub fn of_drives(&self, drives: &FxHashSet<DriveId>) -> Vec<SlotId> {
        // A bit for each fingerprint rules out most rows, faster than hashing would.
        let mut likely = [0_u64; (u16::MAX as usize + 1) / 64];
        let locate =
            |&drive: &DriveId| (usize::from(fingerprint(drive) / 64), 1 << (fingerprint(drive) % 64));
        for (word, bit) in drives.iter().map(locate) {
            likely[word] |= bit;
        }
        let is_wanted = |drive: &DriveId| {
            let (word, bit) = locate(drive);
            likely[word] & bit != 0 && drives.contains(drive)
        };
        self.rows.slots_where(|row| row.drives.iter().any(is_wanted))
    }

    /// The slots of which it is a home drive. This visits every slot.
    pub(crate) fn of_drive(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.rows.slots_where(|row| row.drives.contains(&drive)).into_iter()
    }

    #[inline]
    pub(crate) fn unverified_since(&self, slot: SlotId, seat: Seat) -> Option<Epoch> {
        self.doubts.since(slot, seat).filter(|_| seat.is_at_home())
    }

    /// This visits every slot if the whole drive is unverified.
    pub(crate) fn unverified(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        let is_whole = self.doubts.all_before(drive).is_some();
        let is_unverified = move |&slot: &SlotId| {
            self.get(slot).and_then(|it| it.standing_of(drive)) == Some(Standing::Unverified)
        };
        let doubted = is_whole.then(|| self.of_drive(drive)).into_iter().flatten().filter(is_unverified);
        let listed = self.doubts.listed(drive).take_while(move |_| !is_whole);
        doubted.chain(listed.map(|(slot, _)| slot))
    }

    pub(crate) fn doubted_drives(&self) -> usize {
        self.doubts.len()
    }

    pub(crate) fn doubted_at(&self, drive: DriveId) -> Option<Epoch> {
        self.doubts.latest(drive)
    }

    /// Whether the drive may have a seat that has not been verified since a quorum was forced, or since it took
    /// that seat in an accepted loss.
    pub(crate) fn is_doubted_since_override(&self, drive: DriveId) -> bool {
        self.doubts.follows_override(drive)
    }

    pub(crate) fn unheld(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        let absent = self.absent.near(drive).filter(move |it| it.home() == drive && !it.is_held_by_home());
        let absent = absent.map(AbsentSeat::slot).take(self.absent.unheld_count(drive));
        self.unheld.slots(drive).merge(absent)
    }

    pub(crate) fn has_unheld(&self) -> bool {
        self.unheld.drives().next().is_some() || self.absent.has_unheld()
    }

    /// Each slot, with its home drives if they hold all its seats.
    pub(crate) fn held_by(&self) -> impl Iterator<Item = (SlotId, Option<&Seats<DriveId>>)> {
        self.rows.iter().map(|(slot, row)| {
            let is_held = row.is_all_held() && self.absent.get(slot).is_none_or(AbsentSeat::is_held_by_home);
            (slot, is_held.then_some(&row.drives))
        })
    }

    pub fn unheld_count(&self, drive: DriveId) -> usize {
        self.unheld.count(drive) + self.absent.unheld_count(drive)
    }

    pub(crate) fn has_lost_data(&self, drive: DriveId) -> bool {
        self.unheld.has_lost_data(drive)
    }

    /// The store that the drive had before it was replaced, and the seats that it would get back.
    pub(crate) fn former_store(&self, drive: DriveId) -> Option<&(FormerStore, OrdSet<SlotId>)> {
        self.unheld.former(drive)
    }

    pub(crate) fn are_all_verified(&self) -> bool {
        self.doubts.drives().next().is_none() && !self.has_unheld()
    }

    pub(crate) fn last_detour(&self) -> Position {
        self.last_detour
    }

    pub(crate) fn record_detour(&mut self, position: Position) {
        self.last_detour = position;
    }

    pub(crate) fn accepted_losses(&self) -> &OrdMap<SlotId, AcceptedLoss> {
        &self.accepted_losses
    }

    pub fn record_acceptance(&mut self, slot: SlotId, at: Epoch, gives_up_data: bool) {
        let earlier = self.accepted_losses.get(&slot).and_then(|it| it.data_given_up_at);
        let data_given_up_at = if gives_up_data { Some(at) } else { earlier };
        self.accepted_losses.insert(slot, AcceptedLoss { at, data_given_up_at });
    }

    /// Counts one more disk as using each slot. A slot's first disk brings it into use, with the replicas
    /// that `first` names.
    pub fn acquire(
        &mut self,
        slots: &[SlotId],
        assignment: Epoch,
        first: impl Fn(&Self, SlotId) -> Seats<DriveId>,
    ) {
        let unused = self.rows.change_each(slots, |Row { users, .. }| {
            *users += 1;
            true
        });
        for slot in unused {
            let seats = first(self, slot).map(|drive| Seat::new(drive, assignment));
            for seat in seats {
                self.add_seat(slot, seat);
            }
            self.rows.insert(slot, Row::new(1, seats));
        }
    }

    /// How many disks use the slot.
    pub(crate) fn users(&self, slot: SlotId) -> u32 {
        self.rows.get(slot).map_or(0, |row| row.users)
    }

    /// Counts one disk less as using each slot. Forgets the slots that no other disk uses, and returns them.
    pub fn release(&mut self, slots: &[SlotId]) -> Vec<SlotId> {
        let unshared = self.rows.change_each(slots, |Row { users, .. }| {
            let is_shared = *users > 1;
            *users -= u32::from(is_shared);
            is_shared
        });
        for &slot in &unshared {
            self.spill(slot);
            let seats = self.rows.get(slot).expect("a disk's slots are in use").seats();
            self.rows.remove(slot);
            for seat in seats {
                self.remove_seat(slot, seat);
                self.unheld.remove(seat.drive, slot);
                self.drop_doubt(slot, seat.drive);
            }
            self.digest -= self.stand_ins.remove(slot);
            self.set_move(slot, None);
            self.accepted_losses.remove(&slot);
        }
        unshared
    }

    /// Changes one seat in this epoch.
    ///
    /// # Panics
    /// If the change cannot happen to the seat, or would give a drive two seats of the slot.
    pub fn change(&mut self, slot: SlotId, seat: usize, change: SeatChange, epoch: Epoch) {
        if self.change_absent(slot, seat, change, epoch) {
            return;
        }
        let row = *self.rows.get(slot).expect("only slots in use change hands");
        let mut seats = row.seats();
        let before = seats[seat];
        let real = self.stand_ins.overlay(slot, before);
        let mut after = real.after(change).unwrap_or_else(|| panic!("{change:?} cannot happen to {real:?}"));
        assert!(
            after.occupant() == before.drive || !row.drives.contains(&after.occupant()),
            "a drive would have two seats of slot {slot}"
        );
        if real.stand_in.is_some() {
            self.digest -= self.stand_ins.remove(slot);
        }
        if after.stand_in.is_some() {
            self.digest += self.stand_ins.insert(slot, after);
            let since = if after.stand_in == real.stand_in { before.since } else { epoch };
            after = Seat { stand_in: None, standing: Standing::Vacant, since, ..after };
        }
        seats[seat] = after.after(SeatChange::Verified).unwrap_or(after);
        self.rows.insert(slot, Row::new(row.users, seats));
        if seats[seat].drive == before.drive {
            self.digest -= share_of(slot, before);
            self.digest += share_of(slot, seats[seat]);
        } else {
            self.remove_seat(slot, before);
            self.add_seat(slot, seats[seat]);
        }
        // An open move may have other parties now.
        self.set_move(slot, self.moving(slot));
        if after.standing.is_held() {
            self.unheld.remove(before.drive, slot);
        } else {
            self.unheld.end_loss(before.drive, slot);
            self.unheld.insert(before.drive, slot);
        }
        if change != SeatChange::Doubted {
            self.drop_doubt(slot, before.drive);
        }
        if after.standing == Standing::Unverified {
            self.doubts.list(after.drive, slot, epoch, matches!(change, SeatChange::Taken(..)));
        }
    }

    /// [`SeatChange::Doubted`], for every seat that the drive got before this epoch.
    pub(crate) fn doubt_drive(&mut self, drive: DriveId, epoch: Epoch, is_override: bool) {
        if self.holds_any(drive) {
            self.doubts.doubt_all(drive, epoch, is_override);
        }
        self.change_stand_in(drive, SeatChange::Doubted, epoch);
    }

    /// Changes every seat that the drive holds as a stand-in.
    pub(crate) fn change_stand_in(&mut self, drive: DriveId, change: SeatChange, epoch: Epoch) {
        for slot in Vec::from_iter(self.stand_in_slots(drive)) {
            let seats = self.get(slot).expect("only slots in use have stand-ins").seats;
            if let Some(seat) = seats.iter().position(|seat| seat.holder() == Some(drive)) {
                self.change(slot, seat, change, epoch);
            }
        }
    }

    /// Whether [`Self::verify_drive`] would change anything.
    pub fn would_verify(&self, drive: DriveId, as_of: Epoch, except: &BTreeSet<SlotId>) -> bool {
        self.doubts.all_before(drive).is_some_and(|since| since <= as_of)
            || self.verified_among_listed(drive, as_of, except).next().is_some()
    }

    /// [`SeatChange::Verified`], for every seat of the drive that has been unverified since `as_of` or earlier, except
    /// in these slots.
    pub(crate) fn verify_drive(&mut self, drive: DriveId, as_of: Epoch, except: &BTreeSet<SlotId>) {
        if self.doubts.all_before(drive).is_some_and(|since| since <= as_of) {
            for &slot in except {
                let seat =
                    self.bare_seats(slot).and_then(|seats| seats.into_iter().find(|it| it.drive == drive));
                if let Some(since) = seat.and_then(|seat| self.unverified_since(slot, seat)) {
                    self.doubts.list(drive, slot, since, false);
                }
            }
            self.doubts.end_doubt_of_all(drive);
        }
        for slot in Vec::from_iter(self.verified_among_listed(drive, as_of, except)) {
            self.doubts.unlist(drive, slot);
        }
    }

    /// Records that the drive's vacant and lost seats need all their data anew. `former` is the store that held some of
    /// them until now.
    pub fn record_loss(&mut self, drive: DriveId, former: Option<(FormerStore, OrdSet<SlotId>)>) {
        self.spill_seats_of(drive);
        self.unheld.record_loss(drive, former);
    }

    pub(crate) fn set_move(&mut self, slot: SlotId, moving: Option<Move>) {
        if self.set_absent_move(slot, moving) {
            return;
        }
        let before = match moving.and_then(|moving| Some((moving, self.drives(slot)?))) {
            Some((moving, homes)) => {
                self.digest += share_of_move(slot, moving);
                self.moves.insert(slot, OpenMove::new(moving, homes, self.stand_ins.of(slot)))
            }
            None => self.moves.remove(slot),
        };
        self.digest -= before.map_or(Digest::EMPTY, |open| share_of_move(slot, open.moving()));
    }

    /// Replaces the slot's move by the same one with a further report.
    pub(crate) fn report_move(&mut self, slot: SlotId, reported: Move) {
        if self.report_absent_move(slot, reported) {
            return;
        }
        let open = self.moves.get_mut(slot).expect("the report was checked to name a move");
        open.take_report(reported);
        assert_eq!(open.moving(), reported, "a report has made another move of slot {slot}");
    }

    /// `users` says how many disks use each slot.
    pub(crate) fn check_invariants(&self, users: &BTreeMap<SlotId, u32>) {
        let rows = || self.rows.iter();
        assert!(
            rows().map(|(slot, row)| (slot, row.users)).eq(users.iter().map(|(&slot, &users)| (slot, users))),
            "the slots in use are not those of the disks"
        );
        assert!(
            self.accepted_losses.keys().all(|it| users.contains_key(it)),
            "a loss has outlasted its slot"
        );
        let (mut digest, mut counts, mut unheld) = (Digest::EMPTY, BTreeMap::new(), BTreeSet::new());
        for (slot, row) in rows() {
            let seats = self.bare_seats(slot).expect("it has a row");
            let [a, b, c] = row.drives;
            assert!(a != b && a != c && b != c, "a drive has two seats of slot {slot}");
            let vacant = seats.into_iter().filter(|seat| seat.standing == Standing::Vacant);
            assert!(vacant.count() < 2, "no two seats can have the writes of slot {slot}");
            digest += self.stood_in(slot).map_or(Digest::EMPTY, |seat| share_of_stand_in(slot, seat));
            for seat in seats {
                digest += share_of(slot, seat);
                *counts.entry(seat.drive).or_insert(0) += 1;
                unheld.extend((!seat.standing.is_held()).then_some((seat.drive, slot)));
            }
        }
        digest += self.moves().map(|(slot, moving)| share_of_move(slot, moving)).sum();
        self.stand_ins
            .check_invariants(|slot| self.stood_in(slot).is_some() && self.absent.get(slot).is_none());
        assert_eq!(self.digest, digest, "the slots' digest is wrong");
        assert!(
            self.counts
                .iter()
                .filter(|&(_, &count)| count > 0)
                .eq(counts.iter().map(|(&drive, count)| (drive, count))),
            "a drive's count of seats is wrong"
        );
        let indexed = counts.keys().flat_map(|&drive| self.unheld(drive).map(move |slot| (drive, slot)));
        assert!(
            indexed.eq(unheld) && self.unheld.drives().all(|drive| counts.contains_key(&drive)),
            "the index of vacant and lost seats is wrong"
        );
        self.check_absences();
        self.check_drives();
    }

    fn check_drives(&self) {
        let standing = |drive: DriveId, slot| self.get(slot).and_then(|slot| slot.standing_of(drive));
        for drive in self.doubts.drives() {
            assert!(self.holds_any(drive), "drive {drive} is unverified, but holds no seat");
            for (slot, _) in self.doubts.listed(drive) {
                assert_eq!(standing(drive, slot), Some(Standing::Unverified), "drive {drive} in slot {slot}");
            }
        }
        for drive in self.unheld.drives() {
            for &slot in self.former_store(drive).into_iter().flat_map(|(_, slots)| slots) {
                assert_eq!(standing(drive, slot), Some(Standing::Lost), "drive {drive} in slot {slot}");
            }
        }
    }

    fn verified_among_listed(
        &self,
        drive: DriveId,
        as_of: Epoch,
        except: &BTreeSet<SlotId>,
    ) -> impl Iterator<Item = SlotId> {
        let done =
            self.doubts.listed(drive).filter(move |(slot, since)| *since <= as_of && !except.contains(slot));
        done.map(|(slot, _)| slot)
    }

    fn holds_any(&self, drive: DriveId) -> bool {
        self.slot_count(drive) as usize > self.unheld_count(drive)
    }

    fn drop_doubt(&mut self, slot: SlotId, drive: DriveId) {
        if self.doubts.latest(drive).is_none() {
            return;
        }
        self.doubts.unlist(drive, slot);
        if self.doubts.all_before(drive).is_some() && !self.holds_any(drive) {
            self.doubts.end_doubt_of_all(drive);
        }
    }

    fn add_seat(&mut self, slot: SlotId, seat: Seat) {
        self.digest += share_of(slot, seat);
        *self.counts.get_or_insert_with(seat.drive, || 0) += 1;
    }

    fn remove_seat(&mut self, slot: SlotId, seat: Seat) {
        self.digest -= share_of(slot, seat);
        self.counts[seat.drive] -= 1;
    }
}

fn is_in_order(a: &(SlotId, Move), b: &(SlotId, Move)) -> bool {
    a.0 < b.0
}

#[inline]
fn share_of(slot: SlotId, seat: Seat) -> Digest {
    share([slot.0.into(), seat.drive.to_bits(), seat.standing as u64, seat.since.0])
}

#[inline]
fn share_of_move(slot: SlotId, moving: Move) -> Digest {
    let incoming = moving.incoming().map_or(u64::MAX, DriveId::to_bits);
    share([slot.0.into(), moving.epoch.0, moving.seat as u64, incoming])
}
