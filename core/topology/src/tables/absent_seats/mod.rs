//! The seats that go through an ordinary absence: levelled away, vacant or held by a stand-in, and filled again.
//!
//! A wave takes a fifth of all slots through those steps, and every node follows each. In the other tables a step changes a
//! row, a move, a stand-in and two indexes. Here all that never changes is written once, in the [`Roster`], and a step
//! overwrites a [`Stage`] of a few bytes.
//!
//! The table has no rules of its own. It stores what the rules decide if it can, and otherwise the slot is *spilled* to
//! the other tables. Nothing outside [`Slots`](super::Slots) can tell where a slot is kept.

mod roster;
mod seat;

use std::hint::black_box;
use std::sync::Arc;

use itertools::{Itertools, izip};
use paddock_placement::SLOT_LIMIT;
use paddock_types::{DriveId, Epoch, SEATS, SlotId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use self::roster::Roster;
use self::seat::Stage;
pub(super) use self::seat::{AbsentSeat, Plan};
use crate::Move;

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
    reported: usize,
    /// How many reports their moves still need.
    awaited: usize,
    with_stand_in: usize,
    /// By home drive. None is zero.
    unheld: FxHashMap<DriveId, usize>,
}

impl AbsentSeats {
    /// The plans are in order of slot, and each has its stage.
    fn of(plans: Vec<Plan>, stages: Vec<Option<Stage>>) -> Self {
        let mut tally = Tally::default();
        for (plan, stage) in plans.iter().zip(&stages) {
            tally.replace(None, stage.map(|stage| AbsentSeat { plan, stage }));
        }
        Self { roster: Arc::new(Roster::new(plans)), progress: Arc::new(Progress { stages, tally }) }
    }

    fn of_pairs(pairs: Vec<(Plan, Stage)>) -> Self {
        let (plans, stages) = pairs.into_iter().map(|(plan, stage)| (plan, Some(stage))).unzip();
        Self::of(plans, stages)
    }

    fn pairs(&self) -> Vec<(Plan, Stage)> {
        self.iter().map(|it| (*it.plan, it.stage)).collect()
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

    pub(super) fn awaited_reports(&self) -> usize {
        self.progress.tally.awaited
    }

    /// How many have a move, and how many of those only await their handover.
    pub(super) fn move_counts(&self) -> (usize, usize) {
        (self.progress.tally.moving, self.progress.tally.reported)
    }

    #[inline]
    pub(super) fn get(&self, slot: SlotId) -> Option<AbsentSeat<'_>> {
        self.at(self.roster.place_of(slot)?)
    }

    /// Brings these slots' seats into the processor's cache, many at a time. Each step would otherwise wait for memory.
    pub(super) fn prefetch(&self, slots: impl Iterator<Item = SlotId>) {
        for place in slots.filter_map(|slot| self.roster.place_of(slot)) {
            black_box((*self.roster.plan(place), self.progress.stages[place]));
        }
    }

    /// In order of slot.
    pub(super) fn iter(&self) -> impl Iterator<Item = AbsentSeat<'_>> {
        (0..self.progress.stages.len()).filter_map(|place| self.at(place))
    }

    pub(super) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        let seats = (self.progress.tally.moving > 0).then(|| self.iter()).into_iter().flatten();
        seats.filter_map(|it| Some((it.slot(), it.moving()?)))
    }

    /// Those of whose slots the drive is a home drive, or has been chosen to stand in. In order of slot.
    pub(super) fn near(&self, drive: DriveId) -> impl Iterator<Item = AbsentSeat<'_>> {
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
    pub(super) fn extend(&mut self, plans: Vec<Plan>) {
        *self = if self.is_empty() {
            let stages = plans.iter().map(|plan| Some(plan.first_stage())).collect();
            Self::of(plans, stages)
        } else {
            let new = plans.into_iter().map(|plan| (plan, plan.first_stage()));
            Self::of_pairs(new.merge_by(self.pairs(), |a, b| a.0.slot < b.0.slot).collect())
        };
    }

    /// Stores what `step` makes of the slot's seat. Returns whether there is such a seat, and `step` has made something.
    #[inline]
    pub(super) fn update(
        &mut self,
        slot: SlotId,
        step: impl FnOnce(AbsentSeat) -> Option<AbsentSeat>,
    ) -> bool {
        let Some(place) = self.roster.place_of(slot) else { return false };
        self.progress.stages[place].is_some()
            && Arc::make_mut(&mut self.progress).update(place, self.roster.plan(place), step)
    }

    /// The same for every seat.
    #[inline]
    pub(super) fn update_each(&mut self, mut step: impl FnMut(AbsentSeat) -> Option<AbsentSeat>) {
        let progress = Arc::make_mut(&mut self.progress);
        for place in 0..progress.stages.len() {
            progress.update(place, self.roster.plan(place), &mut step);
        }
    }

    pub(super) fn remove(&mut self, slot: SlotId) {
        let place = self.roster.place_of(slot).expect("the seat is in the table");
        let (plan, progress) = (self.roster.plan(place), Arc::make_mut(&mut self.progress));
        progress.tally.replace(progress.stages[place].take().map(|stage| AbsentSeat { plan, stage }), None);
        if self.is_empty() {
            *self = Self::default();
        }
    }

    pub(super) fn remove_settled(&mut self) {
        if self.progress.tally.settled == self.progress.tally.all {
            return *self = Self::default();
        }
        for slot in Vec::from_iter(self.iter().filter(|it| it.is_settled()).map(AbsentSeat::slot)) {
            self.remove(slot);
        }
    }

    pub(super) fn check_invariants(&self) {
        assert_eq!(
            self.progress.tally,
            Self::of_pairs(self.pairs()).progress.tally,
            "absent seats are miscounted"
        );
    }

    #[inline]
    fn at(&self, place: usize) -> Option<AbsentSeat<'_>> {
        Some(AbsentSeat { stage: self.progress.stages[place]?, plan: self.roster.plan(place) })
    }
}

impl Progress {
    #[inline(always)]
    fn update(
        &mut self,
        place: usize,
        plan: &Plan,
        step: impl FnOnce(AbsentSeat) -> Option<AbsentSeat>,
    ) -> bool {
        let before = self.stages[place].map(|stage| AbsentSeat { plan, stage });
        let Some(after) = before.and_then(step) else { return false };
        self.stages[place] = Some(after.stage);
        self.tally.replace(before, Some(after));
        true
    }
}

impl Tally {
    #[inline(always)]
    fn replace(&mut self, before: Option<AbsentSeat>, after: Option<AbsentSeat>) {
        let kinds = |seat: Option<AbsentSeat>| {
            seat.map_or([false; 5], |it| {
                [true, it.is_settled(), it.is_moving(), it.is_reported(), it.stand_in().is_some()]
            })
        };
        let counts =
            [&mut self.all, &mut self.settled, &mut self.moving, &mut self.reported, &mut self.with_stand_in];
        for (count, was, is) in izip!(counts, kinds(before), kinds(after)) {
            *count = *count + usize::from(is) - usize::from(was);
        }
        let awaited = |seat: Option<AbsentSeat>| seat.map_or(0, AbsentSeat::awaited_reports);
        self.awaited = self.awaited + awaited(after) - awaited(before);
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
        self.pairs().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AbsentSeats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let seats = Vec::<(Plan, Stage)>::deserialize(deserializer)?;
        if !seats.is_sorted_by(|a, b| a.0.slot < b.0.slot)
            || seats.iter().any(|(plan, _)| plan.slot.0 >= SLOT_LIMIT || usize::from(plan.seat) >= SEATS)
        {
            return Err(de::Error::custom("an absent seat is out of range"));
        }
        Ok(Self::of_pairs(seats))
    }
}
