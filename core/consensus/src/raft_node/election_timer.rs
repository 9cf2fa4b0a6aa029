//! Raft's randomised election timeout, drawn from a seeded source so that a simulation can be replayed.

use std::ops::Range;
use std::time::Duration;

use paddock_types::Time;

/// How long a voter waits for a silent leader, or for the result of an election in which it has voted.
const ELECTION_TIMEOUT_MS: Range<u64> = 700..1200;
/// How long a voter waits when it knows that nobody leads. This can be short, because a request for pre-votes
/// disturbs no leader.
const LEADERLESS_TIMEOUT_MS: Range<u64> = 10..200;
/// Each election in a row is given twice as long, in case slow drives are what makes elections fail.
const MAX_DOUBLINGS: u32 = 2;

#[derive(Debug)]
pub(super) struct ElectionTimer {
    random: fastrand::Rng,
    due: Time,
    votes_in_a_row: u32,
}

impl ElectionTimer {
    pub(super) fn new(seed: u64) -> Self {
        Self { random: fastrand::Rng::with_seed(seed), due: Time::ZERO, votes_in_a_row: 0 }
    }

    pub(super) fn due(&self) -> Time {
        self.due
    }

    pub(super) fn leader_heard(&mut self, now: Time) {
        self.votes_in_a_row = 0;
        self.set(now, ELECTION_TIMEOUT_MS, 0);
    }

    pub(super) fn voted(&mut self, now: Time) {
        self.set(now, ELECTION_TIMEOUT_MS, self.votes_in_a_row.min(MAX_DOUBLINGS));
        self.votes_in_a_row += 1;
    }

    pub(super) fn expire_soon(&mut self, now: Time) {
        self.set(now, LEADERLESS_TIMEOUT_MS, 0);
    }

    fn set(&mut self, now: Time, range: Range<u64>, doublings: u32) {
        self.due = now + Duration::from_millis(self.random.u64(range) << doublings);
    }
}
