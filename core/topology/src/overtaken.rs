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
    /// The last round trip that was not much shorter than the one before, and when it ended.
    last: Option<(Duration, Time)>,
}

impl Overtaken {
    /// Takes the round trip of a request that was sent before `epoch` began, and has just been answered.
    pub fn observe(&mut self, now: Time, epoch: Epoch, round_trip: Duration) {
        let longest = self.longest(now);
        if epoch != self.epoch {
            (self.epoch, self.limit) = (epoch, 2 * longest + GROWTH);
        }
        if round_trip < longest / 2 {
            return;
        }
        // This outlasts the figure, which would otherwise never grow to a very long round trip.
        let last = self.last.filter(|&(took, ended)| now < ended + memory_of(took));
        self.last = Some(match last {
            // Two long round trips, one after the other, are no single pause.
            Some((took, ended)) if ended + round_trip / 2 <= now => {
                self.limit = self.limit.max(took);
                if round_trip < took / 2 { (took, ended) } else { (round_trip, now) }
            }
            // Those that overlap count as one, which ended with the first. Otherwise none would ever follow another.
            Some((took, ended)) => (took.max(round_trip), ended),
            None => (round_trip, now),
        });
        self.longest = longest.max(round_trip.min(self.limit));
        self.until = now + memory_of(self.longest);
    }

    /// The figure to report to the leader.
    pub fn longest(&self, now: Time) -> Duration {
        if now < self.until { self.longest } else { Duration::ZERO }
    }
}

fn memory_of(round_trip: Duration) -> Duration {
    (round_trip * MEMORY_FACTOR).max(MIN_MEMORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_secs(30);

    #[test]
    fn one_long_pause_does_not_slow_recovery_down_for_longer_than_its_figure_warrants() {
        let (mut overtaken, end) = (Overtaken::default(), Time::ZERO + PAUSE);
        overtaken.observe(end, Epoch(1), PAUSE);
        assert_eq!(overtaken.longest(end), GROWTH);
        assert_eq!(overtaken.longest(end + MIN_MEMORY), Duration::ZERO);
    }

    #[test]
    fn long_round_trips_that_overlap_are_believed_although_each_figure_lapses_before_the_next_answer() {
        let (mut overtaken, mut now) = (Overtaken::default(), Time::ZERO + PAUSE);
        // Three replicas share a link, and answer in turn.
        for epoch in 1..=6 {
            now += PAUSE / 3;
            overtaken.observe(now, Epoch(epoch), PAUSE);
        }
        assert_eq!(overtaken.longest(now), PAUSE);
    }

    #[test]
    fn two_long_round_trips_in_a_row_are_believed_although_short_ones_come_between() {
        let mut overtaken = Overtaken::default();
        overtaken.observe(Time::ZERO + PAUSE, Epoch(1), PAUSE);
        overtaken.observe(Time::ZERO + PAUSE * 3 / 2, Epoch(2), Duration::from_millis(1));
        overtaken.observe(Time::ZERO + PAUSE * 2, Epoch(3), PAUSE);
        assert_eq!(overtaken.longest(Time::ZERO + PAUSE * 3), PAUSE);
    }
}
