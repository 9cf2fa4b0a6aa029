//! Brings every slot to its target: waits for the targets to settle, surveys, then moves in rounds.

use std::sync::Arc;
use std::time::Duration;

use paddock_placement::Placement;
use paddock_types::{Position, Time};

use super::Tuning;
use super::round::Round;
use super::survey::{Survey, Want};
use crate::space::Space;
use crate::{Event, Reports, State};

/// The gap between two slices of work, in which the thread does its other duties.
const BREATH: Duration = Duration::from_millis(1);

#[derive(Clone, Debug)]
pub(super) struct Mover {
    tuning: Tuning,
    placement: Arc<Placement>,
    phase: Phase,
    round: Option<Round>,
    /// When the last round ended, and the position at which it began.
    last_round: (Time, Position),
    next_round: Time,
}

#[derive(Clone, Debug)]
enum Phase {
    Settling { since: Time, until: Time },
    Surveying { survey: Survey, resume: Time },
    Moving(Vec<Want>),
}

impl Mover {
    pub(super) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            placement: Arc::default(),
            phase: Phase::Moving(Vec::new()),
            round: None,
            last_round: (Time::ZERO, Position(0)),
            next_round: Time::NEVER,
        }
    }

    pub(super) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        self.follow_targets(now, state);
        if self.round.is_none() {
            self.next_round = self.schedule(state);
        }
        if now < self.next_round {
            return Vec::new();
        }
        let round = self.round.get_or_insert_with(|| {
            self.last_round.1 = state.position();
            Round::begin(state)
        });
        if let Phase::Moving(wants) = &mut self.phase
            && !state.settings().recovery.paused
            && !round.advance(state, &Space::of(state, reports), wants, &self.tuning)
        {
            self.next_round = now + BREATH;
            return Vec::new();
        }
        let steps = self.round.take().map(|round| round.steps).filter(|steps| !steps.is_empty());
        self.last_round.0 = now;
        self.next_round = self.schedule(state);
        let retiring = state.members().filter(|&(node, _)| state.may_retire(node));
        retiring.map(|(node, _)| Event::Retire { node }).chain(steps.map(Event::Rebalance)).collect()
    }

    pub(super) fn deadline(&self) -> Time {
        match self.phase {
            Phase::Settling { until: due, .. } | Phase::Surveying { resume: due, .. } => {
                due.min(self.next_round)
            }
            Phase::Moving(_) => self.next_round,
        }
    }

    fn follow_targets(&mut self, now: Time, state: &State) {
        // Not by value: targets that changed and changed back may have had disks created in between.
        if !Arc::ptr_eq(&self.placement, state.placement()) {
            self.placement = Arc::clone(state.placement());
            let since = if let Phase::Settling { since, .. } = self.phase { since } else { now };
            let until = (now + self.tuning.settle).min(since + self.tuning.max_settle);
            (self.phase, self.round) = (Phase::Settling { since, until }, None);
        }
        if matches!(self.phase, Phase::Settling { until, .. } if until <= now) {
            self.phase = Phase::Surveying { survey: Survey::default(), resume: now };
        }
        if let Phase::Surveying { survey, resume } = &mut self.phase
            && *resume <= now
        {
            *resume = now + BREATH;
            if let Some(wants) = survey.advance(state, self.tuning.slots_per_poll) {
                self.phase = Phase::Moving(wants);
            }
        }
    }

    /// Never, with nothing to do. Otherwise soon after a change, and now and then without one,
    /// because space comes free and proposals get lost without any event.
    fn schedule(&self, state: &State) -> Time {
        let (ended, position) = self.last_round;
        let has_work = matches!(&self.phase, Phase::Moving(wants) if !wants.is_empty())
            || state.moves().next().is_some()
            || state.members().any(|(node, _)| state.may_retire(node));
        match (has_work, position == state.position()) {
            (false, _) => Time::NEVER,
            (true, false) => ended + self.tuning.batch_interval,
            (true, true) => ended + self.tuning.tick,
        }
    }
}
