//! Limits how fast the leader orders [opens and closes](paddock_learner::proposer::opens_or_closes).
//!
//! The voters commit far faster than they can send entries to a thousand nodes. A node that stays behind loses its lease,
//! and then the guests that already run have to wait.

use std::time::Duration;

use paddock_membership::State;
use paddock_types::Time;

/// An event takes about 100 bytes, so all voters together send some 500 MB of them a second.
const GAP_PER_NODE: Duration = Duration::from_nanos(200);
/// One entry holds the events of this much time at most, so that an epoch is never queued behind more.
const MAX_REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct OpenPacer {
    due: Time,
}

impl OpenPacer {
    /// Until then no entry may have any.
    pub(crate) fn due(&self) -> Time {
        self.due
    }

    /// How many an entry may have now.
    pub(crate) fn allowance(&self, now: Time, state: &State) -> usize {
        let most = MAX_REST.as_nanos().div_ceil(gap(state).as_nanos());
        if now < self.due { 0 } else { most.try_into().expect("a gap is no less than a nanosecond") }
    }

    pub(crate) fn charge(&mut self, now: Time, state: &State, events: usize) {
        self.due = self.due.max(now + gap(state).mul_f64(events as f64));
    }
}

fn gap(state: &State) -> Duration {
    GAP_PER_NODE * state.paced_nodes().max(1)
}
