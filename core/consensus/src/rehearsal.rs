//! Announces a large epoch in its barrier, so that the nodes can [work it out beforehand](paddock_learner::applied::AppliedState::rehearse).
//!
//! That pays only if exactly the announced entry comes next. So whatever can wait makes way for it. Anything else goes into
//! the log as usual, and the nodes then apply the epoch when it comes.

use std::collections::BTreeSet;

use paddock_membership::{Event, HELD_HANDOVERS, Proposal, ProposalId, State};
use paddock_types::{Position, Time, encoding};

use crate::Tuning;

/// An entry is announced if it has this many times the work of a wave's least number of moves.
const WORK_PER_MOVE: usize = 2;

pub(crate) struct Rehearsal {
    /// The entry that announces it.
    barrier: Position,
    announced: BTreeSet<ProposalId>,
    /// Nothing makes way for longer, since a dead node may hold the barrier up.
    until: Time,
}

impl Rehearsal {
    /// The event that announces these proposals, unless they are little work or many bytes.
    pub(crate) fn of(
        proposals: &[Proposal],
        now: Time,
        state: &State,
        tuning: &Tuning,
    ) -> Option<(Self, Event)> {
        let work: usize = proposals.iter().map(|it| state.work_of(&it.event)).sum();
        let is_worthwhile = state.has(HELD_HANDOVERS) && work > WORK_PER_MOVE * tuning.many_moves;
        let bytes = is_worthwhile
            .then(|| encoding::encode(&proposals))
            .filter(|it| it.len() <= tuning.batch_bytes / 2)?;
        let announced = proposals.iter().map(|it| it.id).collect();
        let rehearsal =
            Self { barrier: state.position().next(), announced, until: now + tuning.balancer.tick };
        Some((rehearsal, Event::Rehearsal(bytes)))
    }

    /// Whether the announced entry can still come next.
    pub(crate) fn is_current(&self, now: Time, state: &State) -> bool {
        state.position() == self.barrier && now < self.until
    }

    pub(crate) fn until(&self) -> Time {
        self.until
    }

    /// Whether the proposal waits until the announced entry is in the log. No guest waits for any of these, except in a slot
    /// that has stalled already.
    pub(crate) fn holds(&self, proposal: &Proposal) -> bool {
        let can_wait = matches!(
            proposal.event,
            Event::Arrive(_)
                | Event::CaughtUp { .. }
                | Event::Watermarks(_)
                | Event::RunsIn { .. }
                | Event::GraceElapsed(_)
                | Event::OutagesElapsed(_)
                | Event::MaintenanceElapsed(_)
                | Event::TrashClock(_)
        );
        (can_wait || proposal.event.is_recovery()) && !self.announced.contains(&proposal.id)
    }
}
