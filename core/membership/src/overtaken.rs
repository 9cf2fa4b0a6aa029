//! Measures the requests that a new epoch has overtaken, and whose answers were therefore useless.
//!
//! A request completes only between two epochs. The leader is told how long those requests took, and leaves a longer
//! gap than that before each epoch that can wait.

use std::time::Duration;

use paddock_types::{Epoch, Time};

/// A round trip is remembered for this many times its length, which is longer than the gap that it asks for.
const MEMORY_FACTOR: u32 = 4;
/// Long enough for a heartbeat to carry it.
const MIN_MEMORY: Duration = Duration::from_secs(2);

/// With each epoch the figure may double, and grow by this much. One long pause of a replica wastes a long round
/// trip too, and must not slow recovery down as a queue that lasts does.
const GROWTH: Duration = Duration::from_millis(200);

/// The longest round trip that an epoch has wasted lately.
#[derive(Debug, Default)]
pub struct Overtaken {
    longest: Duration,
    until: Time,
    /// The most that `longest` may become in `epoch`.
    limit: Duration,
    epoch: Epoch,
    /// The last round trip that counted, and when it ended.
    last: (Duration, Time),
}

impl Overtaken {
    /// Takes the round trip of a request that was sent before `epoch` began, and has just been answered.
    pub fn observe(&mut self, now: Time, epoch: Epoch, round_trip: Duration) {
        let longest = self.longest(now);
        if epoch != self.epoch {
            (self.epoch, self.limit) = (epoch, 2 * longest + GROWTH);
        }
        if round_trip >= longest / 2 {
            // Two long round trips, one after the other, are no single pause.
            if longest > Duration::ZERO && self.last.1 + round_trip / 2 <= now {
                self.limit = self.limit.max(self.last.0);
            }
            self.last = (round_trip, now);
            self.longest = longest.max(round_trip.min(self.limit));
            // The figure must last until the next answer, or it would never grow to a very long round trip.
            self.until = now + (self.longest.max(round_trip) * MEMORY_FACTOR).max(MIN_MEMORY);
        }
    }

    /// The figure to report to the leader.
    pub fn longest(&self, now: Time) -> Duration {
        if now < self.until { self.longest } else { Duration::ZERO }
    }
}
