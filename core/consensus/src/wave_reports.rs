//! Logs the reports of a wave in entries of their own, which make no epoch. See [`Event::HoldHandovers`].
//!
//! No request waits for such an entry, so it needs neither a barrier nor the gap between two epochs.

use paddock_membership::{Event, HELD_HANDOVERS, State};
use paddock_types::Time;

use crate::Tuning;
use crate::epoch_gaps::EpochGaps;
use crate::queue::ProposalQueue;

#[derive(Default)]
pub(crate) struct WaveReports {
    not_before: Time,
}

impl WaveReports {
    /// When the next entry of reports is due.
    pub(crate) fn due(&self, queue: &ProposalQueue, is_held: impl Fn(&Event) -> bool) -> Time {
        if queue.iter().any(|it| is_held(&it.proposal.event)) { self.not_before } else { Time::NEVER }
    }

    /// Each entry wakes every process, so reports gather for a while, unless they are too many for one.
    pub(crate) fn logged(&mut self, now: Time, tuning: &Tuning, are_more_waiting: bool) {
        self.not_before =
            now + if are_more_waiting { tuning.epoch_gap } else { tuning.balancer.batch_interval };
    }
}

/// Whether so many moves are open that an epoch for each batch of their reports would be too many.
pub(crate) fn is_wave(state: &State, tuning: &Tuning) -> bool {
    state.has(HELD_HANDOVERS) && state.plain_moves() > tuning.many_moves
}

/// Whether the event is a report whose handovers are to wait.
pub(crate) fn is_held(event: &Event, state: &State, tuning: &Tuning, gaps: &EpochGaps) -> bool {
    matches!(event, Event::MovesResynced { .. }) && is_wave(state, tuning) && !gaps.ends_a_stall(event, state)
}
