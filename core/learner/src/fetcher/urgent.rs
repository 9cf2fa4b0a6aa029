//! Fetches a position that some process is known to have, from one node after another, while I/O waits.

use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use crate::Outbox;
use crate::message::Request;

/// How long each of the first attempts is given before the next node is asked.
const MIN_TIMEOUT: Duration = Duration::from_millis(3);
/// The same for each member. All processes may lack the same epoch at once, and they all ask the same few voters.
const TIMEOUT_PER_MEMBER: Duration = Duration::from_micros(50);
/// Longer than a source holds back entries that make no epoch, and longer than pulling a backlog usually
/// takes.
const POSTPONEMENT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_millis(200);
/// Enough to have asked the hinted node and every voter. After these, the timeout doubles with each attempt.
const QUICK_ATTEMPTS: usize = 8;
/// A fetch must end even without success, because a gateway may have made the position up.
const MAX_DURATION: Duration = Duration::from_secs(2);
/// A fetch that is younger than this many of its first timeouts is not restarted for the same position. Otherwise a
/// stream of refused requests would keep it at its first node.
const MIN_TIMEOUTS: u32 = 16;

pub(super) struct UrgentFetch {
    wanted: Position,
    /// The node that is said to have the position.
    hint: Option<NodeId>,
    began: Time,
    attempts: usize,
    /// The least time for each attempt.
    patience: Duration,
    /// The same without an upper limit, if no I/O waits. Such a fetch gives way to any other.
    leisure: Duration,
    restartable_at: Time,
    due: Time,
}

impl UrgentFetch {
    pub(super) fn new(now: Time, wanted: Position, hint: Option<NodeId>) -> Self {
        Self {
            wanted,
            hint,
            began: now,
            attempts: 0,
            patience: MIN_TIMEOUT,
            leisure: Duration::ZERO,
            restartable_at: now + MIN_TIMEOUT * MIN_TIMEOUTS,
            due: now,
        }
    }

    /// Gives each node at least this long.
    pub(super) fn with_patience(self, patience: Duration) -> Self {
        Self { patience: self.patience.max(patience).min(MAX_TIMEOUT), ..self }
    }

    pub(super) fn with_leisure(self, leisure: Duration) -> Self {
        Self { leisure, ..self }
    }

    pub(super) fn postponed(self) -> Self {
        Self { due: self.due + POSTPONEMENT.max(self.leisure), ..self }
    }

    pub(super) fn not_before(self, time: Time) -> Self {
        Self { due: self.due.max(time), ..self }
    }

    /// When it will ask for the first time, unless it has.
    pub(super) fn first_due(&self) -> Time {
        if self.attempts == 0 { self.due } else { Time::NEVER }
    }

    /// Whether a new fetch of `wanted` would add nothing to this one.
    pub(super) fn covers(&self, now: Time, wanted: Position) -> bool {
        let is_under_way = self.attempts > 0 || self.due <= now;
        wanted <= self.wanted && is_under_way && now < self.restartable_at && self.leisure.is_zero()
    }

    pub(super) fn is_over(&self, now: Time, installed: Position) -> bool {
        installed >= self.wanted || now - self.began > MAX_DURATION
    }

    /// Whether this fetch is about to ask again, having asked every voter in vain.
    pub(super) fn is_repeating(&self, now: Time) -> bool {
        self.attempts >= QUICK_ATTEMPTS && now >= self.due
    }

    /// `voter` gives the nth voter after the source. Returns whether the first node that was asked has just
    /// timed out.
    pub(super) fn poll(
        &mut self,
        now: Time,
        state: &State,
        voter: impl Fn(usize) -> Option<NodeId>,
        outbox: &mut Outbox,
    ) -> bool {
        if now < self.due {
            return false;
        }
        // The source is asked last: if it were healthy, it would have pushed the entries.
        let hint = self.hint.filter(|_| self.attempts.is_multiple_of(QUICK_ATTEMPTS));
        if let Some(node) = hint.or_else(|| voter(self.attempts + 1)) {
            outbox.send_to_node(node, Request::Fetch { after: state.position(), subscribe: false });
        }
        self.attempts += 1;
        let first = MIN_TIMEOUT.max(TIMEOUT_PER_MEMBER * state.paced_nodes());
        let doublings = (self.attempts + 1).saturating_sub(QUICK_ATTEMPTS).min(8);
        self.due = now + MAX_TIMEOUT.min(first.max(self.patience) * (1 << doublings)).max(self.leisure);
        self.restartable_at = self.began + first * MIN_TIMEOUTS;
        self.attempts == 2
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
