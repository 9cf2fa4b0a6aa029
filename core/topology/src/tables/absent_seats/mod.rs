//! The seats that go through an ordinary absence: levelled away, vacant or held by a stand-in, and filled again.
//!
//! A wave takes a fifth of all slots through those steps, and every node follows each. In the other tables a step changes a
//! row, a move, a stand-in and two indexes. Here all that never changes is written once, in the [`Roster`], and a step
//! overwrites a [`Stage`] of a few bytes.
//!
//! The table has no rules of its own. It stores what the rules decide if it can, and otherwise the slot is *spilled* to
//! the other tables. Nothing outside [`Slots`](super::Slots) can tell where a slot is kept.

mod roster;

use std::sync::Arc;

use paddock_placement::SLOT_COUNT;
use paddock_types::{DriveId, Epoch, SEATS, Seats, SlotId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use self::roster::Roster;
use super::short_epoch::ShortEpoch;
use crate::{Move, MoveKind, Pass, Seat, Standing};

#[derive(Clone, Debug, Default)]
pub(super) struct AbsentSeats {
    roster: Arc<Roster>,
    progress: Arc<Progress>,
}

#[derive(Clone, Debug, Default)]
struct Progress {
    /// One for each seat of the roster. `None` once the seat has left the table.
    stages: Vec<Option<Stage>>,
    tally: Tally,
}

/// How many seats are in the table, and of which kinds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Tally {
    all: usize,
    settled: usize,
    moving: usize,
    with_stand_in: usize,
    /// By home drive. None is zero.
    unheld: FxHashMap<DriveId, usize>,
}

/// One seat of the table, as it is now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AbsentSeat {
    plan: Plan,
    stage: Stage,
}

/// What the levelling has fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Plan {
    slot: SlotId,
    homes: Seats<DriveId>,
    seat: u8,
    stand_in: Option<DriveId>,
    /// The levelling's epoch, and so the stand-in's assignment.
    opened: ShortEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stage {
    holder: Holder,
    /// The home drive's assignment, or the epoch since which it has not held the seat.
    since: ShortEpoch,
    step: Option<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Holder {
    Home,
    StandIn,
    Nobody,
}

/// The seat's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Levelling { reported: Seats<bool> },
    HomeFill { epoch: ShortEpoch, pass: Pass, is_reported: bool },
}

impl AbsentSeat {
    /// A seat that its home drive has held since `since`, and whose levelling has just opened.
    pub(super) fn new(slot: SlotId, homes: Seats<DriveId>, since: Epoch, levelling: Move) -> Self {
        let seat = u8::try_from(levelling.seat).expect("a slot has three seats");
        let (stand_in, opened) = (levelling.stand_in(), ShortEpoch::new(levelling.epoch));
        let step = Some(Step::Levelling { reported: Default::default() });
        Self {
            plan: Plan { slot, homes, seat, stand_in, opened },
            stage: Stage { holder: Holder::Home, since: ShortEpoch::new(since), step },
        }
    }

    pub(super) fn slot(self) -> SlotId {
        self.plan.slot
    }

    pub(super) fn homes(self) -> Seats<DriveId> {
        self.plan.homes
    }

    /// Which of the slot's seats this is.
    pub(super) fn nth(self) -> usize {
        self.plan.seat.into()
    }

    pub(super) fn home(self) -> DriveId {
        self.plan.homes[self.nth()]
    }

    pub(super) fn is_held_by_home(self) -> bool {
        self.stage.holder == Holder::Home
    }

    /// Whether the absence is over, so that a row could say it all.
    pub(super) fn is_settled(self) -> bool {
        self.is_held_by_home() && self.stage.step.is_none()
    }

    pub(super) fn stand_in(self) -> Option<DriveId> {
        self.plan.stand_in.filter(|_| self.stage.holder == Holder::StandIn)
    }

    /// The seat as a row would have it, which is vacant if it has a stand-in.
    #[inline]
    pub(super) fn in_row(self) -> Seat {
        let standing = if self.is_held_by_home() { Standing::Verified } else { Standing::Vacant };
        Seat { standing, ..Seat::new(self.home(), self.stage.since.epoch()) }
    }

    /// The seat with its stand-in.
    #[inline]
    pub(super) fn real(self) -> Seat {
        match self.stand_in() {
            None => self.in_row(),
            stand_in => Seat { stand_in, ..Seat::new(self.home(), self.plan.opened.epoch()) },
        }
    }

    #[inline]
    pub(super) fn moving(self) -> Option<Move> {
        let (epoch, kind) = match self.stage.step? {
            Step::Levelling { reported } => {
                (self.plan.opened, MoveKind::Levelling { reported, stand_in: self.plan.stand_in })
            }
            Step::HomeFill { epoch, pass, is_reported } => {
                (epoch, MoveKind::Fill { incoming: self.home(), pass, is_reported })
            }
        };
        Some(Move { epoch: epoch.epoch(), seat: self.nth(), kind })
    }

    /// `None` if the table cannot hold that move.
    #[inline]
    pub(super) fn with_move(mut self, moving: Option<Move>) -> Option<Self> {
        self.stage.step = moving.map(|Move { epoch, kind, .. }| match kind {
            MoveKind::Levelling { reported, .. } => Step::Levelling { reported },
            MoveKind::Fill { pass, is_reported, .. } => {
                Step::HomeFill { epoch: ShortEpoch::new(epoch), pass, is_reported }
            }
        });
        (self.moving() == moving).then_some(self)
    }

    /// `None` if the table cannot hold what the seat becomes in this epoch.
    #[inline]
    pub(super) fn with_seat(mut self, seat: Seat, epoch: Epoch) -> Option<Self> {
        let (holder, since) = match seat.stand_in {
            Some(_) if self.stand_in().is_some() => return None,
            Some(_) => (Holder::StandIn, epoch),
            None if seat.standing == Standing::Vacant => (Holder::Nobody, seat.since),
            None => (Holder::Home, seat.since),
        };
        (self.stage.holder, self.stage.since) = (holder, ShortEpoch::new(since));
        (self.real() == seat).then_some(self)
    }
}

impl AbsentSeats {
    /// `seats` are in order of slot.
    fn of(seats: impl Iterator<Item = AbsentSeat>) -> Self {
        let (mut plans, mut progress) = (Vec::with_capacity(seats.size_hint().0), Progress::default());
        progress.stages.reserve(plans.capacity());
        for seat in seats {
            plans.push(seat.plan);
            progress.stages.push(Some(seat.stage));
            progress.tally.replace(None, Some(seat));
        }
        Self { roster: Arc::new(Roster::new(plans)), progress: Arc::new(progress) }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.progress.tally.all == 0
    }

    pub(super) fn has_settled(&self) -> bool {
        self.progress.tally.settled > 0
    }

    pub(super) fn has_unheld(&self) -> bool {
        !self.progress.tally.unheld.is_empty()
    }

    pub(super) fn unheld_count(&self, home: DriveId) -> usize {
        self.progress.tally.unheld.get(&home).copied().unwrap_or(0)
    }

    pub(super) fn stand_in_count(&self) -> usize {
        self.progress.tally.with_stand_in
    }

    #[inline]
    pub(super) fn get(&self, slot: SlotId) -> Option<AbsentSeat> {
        self.at(self.roster.place_of(slot)?)
    }

    /// In order of slot.
    pub(super) fn iter(&self) -> impl Iterator<Item = AbsentSeat> {
        (0..self.progress.stages.len()).filter_map(|place| self.at(place))
    }

    pub(super) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        let seats = (self.progress.tally.moving > 0).then(|| self.iter()).into_iter().flatten();
        seats.filter_map(|it| Some((it.slot(), it.moving()?)))
    }

    /// Those of whose slots the drive is a home drive, or has been chosen to stand in. In order of slot.
    pub(super) fn near(&self, drive: DriveId) -> impl Iterator<Item = AbsentSeat> {
        self.roster.places_near(drive).filter_map(|place| self.at(place))
    }

    /// Each drive that stands in, with an epoch before which it got no seat, and perhaps some that do so no longer.
    pub(super) fn likely_stand_ins(&self) -> impl Iterator<Item = (DriveId, Epoch)> {
        (self.stand_in_count() > 0).then(|| self.roster.stand_ins()).into_iter().flatten()
    }

    /// The slots that may differ between the two tables, in no order. Some may come twice.
    pub(super) fn likely_changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        if Arc::ptr_eq(&self.progress, &earlier.progress) {
            return Vec::new();
        }
        if !Arc::ptr_eq(&self.roster, &earlier.roster) {
            return self.iter().chain(earlier.iter()).map(AbsentSeat::slot).collect();
        }
        let pairs = self.progress.stages.iter().zip(&earlier.progress.stages).enumerate();
        pairs.filter(|(_, (now, then))| now != then).map(|(place, _)| self.roster.plan(place).slot).collect()
    }

    /// Takes in seats of further slots, which are in order. This visits every seat, so one call should bring them all.
    pub(super) fn extend(&mut self, mut seats: Vec<AbsentSeat>) {
        if !self.is_empty() {
            seats.extend(self.iter());
            seats.sort_by_key(|it| it.slot());
        }
        *self = Self::of(seats.into_iter());
    }

    /// Stores a later stage of a seat that is in the table.
    #[inline]
    pub(super) fn update(&mut self, seat: AbsentSeat) {
        self.replace(seat.slot(), Some(seat));
    }

    pub(super) fn remove(&mut self, slot: SlotId) {
        self.replace(slot, None);
        if self.is_empty() {
            *self = Self::default();
        }
    }

    pub(super) fn check_invariants(&self) {
        assert_eq!(self.progress.tally, Self::of(self.iter()).progress.tally, "absent seats are miscounted");
    }

    #[inline]
    fn at(&self, place: usize) -> Option<AbsentSeat> {
        Some(AbsentSeat { stage: self.progress.stages[place]?, plan: self.roster.plan(place) })
    }

    #[inline]
    fn replace(&mut self, slot: SlotId, after: Option<AbsentSeat>) {
        let place = self.roster.place_of(slot).expect("the seat is in the table");
        let before = self.at(place);
        let progress = Arc::make_mut(&mut self.progress);
        progress.stages[place] = after.map(|it| it.stage);
        progress.tally.replace(before, after);
    }
}

impl Tally {
    #[inline]
    fn replace(&mut self, before: Option<AbsentSeat>, after: Option<AbsentSeat>) {
        let recount = |count: &mut usize, is_counted: fn(AbsentSeat) -> bool| {
            *count += usize::from(after.is_some_and(is_counted));
            *count -= usize::from(before.is_some_and(is_counted));
        };
        recount(&mut self.all, |_| true);
        recount(&mut self.settled, AbsentSeat::is_settled);
        recount(&mut self.moving, |it| it.stage.step.is_some());
        recount(&mut self.with_stand_in, |it| it.stand_in().is_some());
        let is_unheld = |it: &AbsentSeat| !it.is_held_by_home();
        match (before.filter(is_unheld), after.filter(is_unheld)) {
            (None, Some(seat)) => *self.unheld.entry(seat.home()).or_default() += 1,
            (Some(seat), None) => {
                let count = self.unheld.get_mut(&seat.home()).expect("the seat was counted");
                *count -= 1;
                if *count == 0 {
                    self.unheld.remove(&seat.home());
                }
            }
            _ => {}
        }
    }
}

impl PartialEq for AbsentSeats {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.progress, &other.progress) || self.iter().eq(other.iter())
    }
}

impl Eq for AbsentSeats {}

impl Serialize for AbsentSeats {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AbsentSeats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let seats = Vec::<AbsentSeat>::deserialize(deserializer)?;
        if !seats.is_sorted_by(|a, b| a.slot() < b.slot())
            || seats.iter().any(|it| it.slot().0 >= SLOT_COUNT || it.nth() >= SEATS)
        {
            return Err(de::Error::custom("an absent seat is out of range"));
        }
        Ok(Self::of(seats.into_iter()))
    }
}
