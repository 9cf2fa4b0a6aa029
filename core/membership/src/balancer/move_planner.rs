//! Plans the moves that bring every slot to its target. It waits for the targets to settle, scans the slots
//! for misplaced copies, and then proposes moves in batches.

use std::sync::Arc;
use std::time::Duration;

use paddock_placement::Placement;
use paddock_types::{Position, Time};

use super::Tuning;
use super::batch::Round;
use super::scan::{Survey, Want};
use crate::space::Space;
use crate::{Event, Reports, State};

/// The pause between two slices of work, in which the control thread does its other duties.
const BREATH: Duration = Duration::from_millis(1);

#[derive(Clone, Debug)]
pub(super) struct Mover {
    tuning: Tuning,
    /// The targets for which `phase` holds.
    placement: Arc<Placement>,
    phase: Phase,
    /// A batch that takes several polls to put together.
    round: Option<Round>,
    /// When the last batch was finished, and the position at which it was begun.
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
        // Compare by identity and not by value. If the targets changed and changed back, disks that were
        // created in between are misplaced now.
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

    /// When to begin the next batch: never if there is nothing to do, and soon if the state has changed.
    /// Otherwise it is after a tick, because space comes free and proposals get lost without any event.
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
