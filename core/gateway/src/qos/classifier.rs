//! What a disk has been doing lately, which decides whether it is busy, quiet or neither.
//!
//! A disk that always has a crowd of requests looks like a popular one that is working off a hiccup, and
//! holding that one back would make a long queue of a short one. Only their pasts differ. So a disk *saves*
//! the work that it does while it keeps up, spends it while it does not, and is busy when nothing is left.
//!
//! A quiet disk gets a crowd too when its neighbours slow it down, which is just when it needs them to
//! give way. So it stays quiet until it has had a good deal of work done that way.

use std::time::Duration;

use paddock_types::Time;

use super::Fairness;

#[derive(Debug)]
pub(super) struct Habit {
    savings: u64,
    /// How much more work it may do, other than lightly, and still be quiet.
    grace: u64,
    period: Period,
}

#[derive(Debug)]
struct Period {
    began: Time,
    /// Up to here, time has been counted.
    counted: Time,
    crowded_for: Duration,
    work: u64,
}

impl Habit {
    pub(super) fn new(now: Time, fairness: &Fairness) -> Self {
        Self { savings: fairness.first_savings, grace: fairness.grace, period: Period::new(now) }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.savings == 0
    }

    pub(super) fn is_quiet(&self) -> bool {
        self.grace > 0
    }

    /// Says how the disk has been since the last call.
    pub(super) fn count(&mut self, now: Time, was_crowded: bool) {
        // All that happens in one turn has the same time, so this is rare under load.
        if was_crowded && now != self.period.counted {
            self.period.crowded_for += now - self.period.counted;
        }
        self.period.counted = now;
    }

    pub(super) fn worked(&mut self, now: Time, weight: u64, fairness: &Fairness) {
        self.period.work += weight;
        let Period { began, crowded_for, work, .. } = self.period;
        if now < began + fairness.period {
            return;
        }
        let eighth = (now - began) / 8;
        // A disk that gives way has gaps, in which the data of its next request arrives.
        let keeps_up = crowded_for <= eighth * if self.is_busy() { 4 } else { 7 };
        self.savings = match keeps_up {
            true => (self.savings + work).min(fairness.most_savings),
            false => self.savings.saturating_sub(work),
        };
        self.grace = if crowded_for <= eighth { fairness.grace } else { self.grace.saturating_sub(work) };
        self.period = Period::new(now);
    }

    /// It has asked for more at once than any hiccup explains.
    pub(super) fn overreached(&mut self) {
        (self.savings, self.grace) = (0, 0);
    }
}

impl Period {
    fn new(now: Time) -> Self {
        Self { began: now, counted: now, crowded_for: Duration::ZERO, work: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_disk_needs_more_than_short_gaps_to_be_busy_no_longer() {
        let (fairness, mut millis) = (Fairness::default(), 0);
        let mut habit = Habit::new(Time::ZERO, &fairness);
        let mut is_busy_after_a_second = |crowded_tenths| {
            for _ in 0..1000 {
                millis += 1;
                habit.count(Time::from_micros(millis * 1000), millis % 10 < crowded_tenths);
                habit.worked(Time::from_micros(millis * 1000), 50, &fairness);
            }
            habit.is_busy()
        };
        assert_eq!([10, 7, 4, 7].map(&mut is_busy_after_a_second), [true, true, false, false]);
    }
}
