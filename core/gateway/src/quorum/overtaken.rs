//! Measures the requests that a new epoch has overtaken, and whose answers were therefore useless.
//!
//! A request completes only between two epochs. The leader is told how long those requests took, and leaves a longer
//! gap than that before each epoch that can wait.

use std::time::Duration;

use paddock_types::Time;

/// A round trip is remembered for this many times its length, which is longer than the gap that it asks for.
const MEMORY_FACTOR: u32 = 4;
/// Long enough for a heartbeat to carry it.
const MIN_MEMORY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Overtaken {
    longest: Duration,
    until: Time,
}

impl Overtaken {
    pub(super) fn observe(&mut self, now: Time, round_trip: Duration) {
        if round_trip >= self.longest(now) {
            *self = Self { longest: round_trip, until: now + (round_trip * MEMORY_FACTOR).max(MIN_MEMORY) };
        }
    }

    pub(super) fn longest(&self, now: Time) -> Duration {
        if now < self.until { self.longest } else { Duration::ZERO }
    }
}
