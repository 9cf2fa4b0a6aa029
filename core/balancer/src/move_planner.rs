//! Plans the moves that bring every slot to its target. It waits for the targets to settle, scans the slots
//! for misplaced copies, and then proposes moves in batches.

use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{Drive, Event, MemberState, Reports, SpaceEstimate, State};
use paddock_placement::Placements;
use paddock_types::{DriveId, Position, Time};

use crate::Tuning;
use crate::batch::Batch;
use crate::evening::Evening;
use crate::flapping::CatchUps;
use crate::full_drives::FullDrives;
use crate::retirements::Retirements;
use crate::scan::{NeededMove, Scan};

/// The pause between two slices of work, in which the control thread does its other duties.
const SLICE_GAP: Duration = Duration::from_millis(1);

#[derive(Clone, Debug)]
pub(crate) struct MovePlanner {
    tuning: Tuning,
    /// The targets for which `phase` holds.
    placement: Arc<Placements>,
    last_detour: Position,
    phase: Phase,
    /// A batch that takes several polls to put together.
    batch: Option<Batch>,
    evening: Evening,
    catch_ups: CatchUps,
    full_drives: FullDrives,
    retirements: Retirements,
    last_batch_finished: Time,
    /// The position of the state from which the last batch was begun.
    last_batch_position: Position,
    next_batch: Time,
}

#[derive(Clone, Debug)]
enum Phase {
    Settling { since: Time, until: Time },
    Scanning { scan: Scan, resume: Time },
    Moving(Vec<NeededMove>),
}

impl MovePlanner {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            placement: Arc::default(),
            last_detour: Position(0),
            phase: Phase::Moving(Vec::new()),
            batch: None,
            evening: Evening::default(),
            catch_ups: CatchUps::default(),
            full_drives: FullDrives::default(),
            retirements: Retirements::default(),
            last_batch_finished: Time::ZERO,
            last_batch_position: Position(0),
            next_batch: Time::NEVER,
        }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        self.follow_targets(now, state);
        self.catch_ups.follow(now, state);
        let mut events = self.advance_batch(now, state, reports);
        events.extend(self.full_drives.poll(now, state, reports));
        events
    }

    fn advance_batch(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        if self.batch.is_none() {
            self.next_batch = self.schedule(state);
        }
        if now < self.next_batch {
            return Vec::new();
        }
        let space = SpaceEstimate::of(state, reports);
        let batch = self.batch.get_or_insert_with(|| {
            self.last_batch_position = state.position();
            let mut spared = self.catch_ups.in_grace(now, state);
            spared.retain(|&drive| !self.full_drives.contains(drive));
            let batch = Batch::begin(state, &space, spared);
            if let Phase::Moving(needed_moves) = &mut self.phase {
                batch.postpone_oversized(needed_moves);
            }
            batch
        });
        if let Phase::Moving(needed_moves) = &mut self.phase
            && !state.settings().recovery.paused
        {
            if !batch.advance(state, &space, needed_moves, &self.tuning) {
                self.next_batch = now + SLICE_GAP;
                return Vec::new();
            }
            if has_nodes_with_several_drives(state) {
                self.evening.add_moves(now, (state, reports, &space), needed_moves, batch, &self.tuning);
            }
        }
        let steps = self.batch.take().map(|batch| batch.steps).filter(|steps| !steps.is_empty());
        self.last_batch_finished = now;
        self.next_batch = self.schedule(state);
        let mut events = self.retirements.poll(state, reports);
        match steps {
            Some(steps) => events.push(Event::Rebalance(steps)),
            None => events.extend(self.ended_conversions(state)),
        }
        events
    }

    /// Those of the drives whose nodes have no further copy to get.
    fn ended_conversions(&self, state: &State) -> Vec<Event> {
        let Phase::Moving(needed_moves) = &self.phase else { return Vec::new() };
        let is_refilled = |&(drive, record): &(DriveId, &Drive)| {
            record.state == MemberState::Up
                && !state.has_incomplete_copies(drive)
                && needed_moves.iter().all(|needed| needed.to != drive.host())
                && state.planned_moves().all(|(.., step)| step.incoming_replica != drive)
        };
        let refilled = state.refilling_drives().filter(is_refilled);
        refilled.map(|(drive, record)| Event::Refilled { drive, rejoin_epoch: record.rejoin_epoch }).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        match self.phase {
            Phase::Settling { until: due, .. } | Phase::Scanning { resume: due, .. } => {
                due.min(self.next_batch)
            }
            Phase::Moving(_) => self.next_batch,
        }
    }

    pub(crate) fn check_invariants(&self) {
        match &self.phase {
            Phase::Settling { since, until } => {
                assert!(
                    *until <= *since + self.tuning.max_settle,
                    "moves wait too long for the targets to settle"
                );
            }
            Phase::Scanning { .. } => {}
            Phase::Moving(needed_moves) => {
                assert!(
                    needed_moves.is_sorted_by_key(|needed| !needed.urgent),
                    "an urgent move waits behind others"
                );
            }
        }
        if let Some(batch) = &self.batch {
            let Phase::Moving(needed_moves) = &self.phase else { panic!("a batch has outlasted its scan") };
            batch.check_invariants(needed_moves);
            assert_ne!(self.next_batch, Time::NEVER, "a batch would never be finished");
        }
    }

    fn follow_targets(&mut self, now: Time, state: &State) {
        // Compare by identity and not by value. If the targets changed and changed back, disks that were
        // created in between are misplaced now.
        if !Arc::ptr_eq(&self.placement, state.placement()) || self.last_detour != state.last_detour() {
            (self.placement, self.last_detour) = (Arc::clone(state.placement()), state.last_detour());
            let since = if let Phase::Settling { since, .. } = self.phase { since } else { now };
            let until = (now + self.tuning.settle).min(since + self.tuning.max_settle);
            (self.phase, self.batch) = (Phase::Settling { since, until }, None);
        }
        if matches!(self.phase, Phase::Settling { until, .. } if until <= now) {
            self.phase = Phase::Scanning { scan: Scan::default(), resume: now };
        }
        if let Phase::Scanning { scan, resume } = &mut self.phase
            && *resume <= now
        {
            *resume = now + SLICE_GAP;
            if let Some(needed_moves) = scan.advance(state, self.tuning.slots_per_poll) {
                self.phase = Phase::Moving(needed_moves);
            }
        }
    }

    /// When to begin the next batch: never if there can be nothing to do, and soon if the state has changed.
    /// Otherwise it is after a tick, because space comes free and proposals get lost without any event.
    fn schedule(&self, state: &State) -> Time {
        let has_work = matches!(&self.phase, Phase::Moving(needed_moves) if !needed_moves.is_empty())
            || state.moves().next().is_some()
            || state.members().any(|(node, _)| state.may_retire(node))
            || state.drives_to_retire().next().is_some()
            || state.refilling_drives().next().is_some();
        if !has_work && has_nodes_with_several_drives(state) {
            self.evening.due.max(self.last_batch_finished + self.tuning.tick)
        } else if !has_work {
            Time::NEVER
        } else if self.last_batch_position == state.position() {
            self.last_batch_finished + self.tuning.tick
        } else {
            self.last_batch_finished + self.tuning.batch_interval
        }
    }
}

fn has_nodes_with_several_drives(state: &State) -> bool {
    state.drives().len() > state.members().len()
}
