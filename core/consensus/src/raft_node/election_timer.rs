//! When a voter stands for election. The library would draw this from an unseeded source.

use std::ops::Range;
use std::time::Duration;

use paddock_types::Time;

/// In milliseconds: how long a leader or an election is given.
const PATIENCE: Range<u64> = 700..1200;
/// In milliseconds: how long to wait when nobody leads. Asking for pre-votes disturbs no one.
const HASTE: Range<u64> = 10..200;
/// Each election in a row is given longer, in case it is slow disks that make them fail.
const MOST_DOUBLINGS: u32 = 2;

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
        self.set(now, PATIENCE, 0);
    }

    pub(super) fn voted(&mut self, now: Time) {
        self.set(now, PATIENCE, self.votes_in_a_row.min(MOST_DOUBLINGS));
        self.votes_in_a_row += 1;
    }

    pub(super) fn hurry(&mut self, now: Time) {
        self.set(now, HASTE, 0);
    }

    fn set(&mut self, now: Time, range: Range<u64>, doublings: u32) {
        self.due = now + Duration::from_millis(self.random.u64(range) << doublings);
    }
}
