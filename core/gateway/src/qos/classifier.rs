//! Classifies a disk as busy, quiet or neither, by what it has been doing lately.
//!
//! A disk that always has a backlog looks just like a popular one that is working off a hiccup, and holding
//! the second back would turn a short queue into a long one. Only their pasts differ. So a disk earns
//! *credit* for the work that it does while it keeps up, spends credit while it does not, and is busy when
//! none is left.
//!
//! A quiet disk gets a backlog too when its neighbours slow it down, which is just when it needs them
//! throttled. So it stays quiet until it has done a good deal of work with a backlog.

use std::time::Duration;

use paddock_types::Time;

use super::Fairness;

#[derive(Debug)]
pub(super) struct LoadClassifier {
    credit: u64,
    /// How much more work the disk may do while it is not in light use, and still count as quiet.
    quiet_allowance: u64,
    period: Period,
}

#[derive(Debug)]
struct Period {
    began: Time,
    /// Up to here, time has been counted.
    counted: Time,
    backlogged_for: Duration,
    work: u64,
}

impl LoadClassifier {
    pub(super) fn new(now: Time, fairness: &Fairness) -> Self {
        Self {
            credit: fairness.initial_credit,
            quiet_allowance: fairness.quiet_allowance,
            period: Period::new(now),
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.credit == 0
    }

    pub(super) fn is_quiet(&self) -> bool {
        self.quiet_allowance > 0
    }

    /// Accounts for the time since the last call, during which the disk did or did not have a backlog.
    pub(super) fn count(&mut self, now: Time, was_backlogged: bool) {
        // Everything in one turn of the event loop has the same time, so this is rare under load.
        if was_backlogged && now != self.period.counted {
            self.period.backlogged_for += now - self.period.counted;
        }
        self.period.counted = now;
    }

    pub(super) fn worked(&mut self, now: Time, weight: u64, fairness: &Fairness) {
        self.period.work += weight;
        let Period { began, backlogged_for, work, .. } = self.period;
        if now < began + fairness.period {
            return;
        }
        let eighth = (now - began) / 8;
        // A busy disk must be without a backlog for half the time to keep up. It has short gaps anyway while
        // it is throttled, in which the data of its next request arrives.
        let keeps_up = backlogged_for <= eighth * if self.is_busy() { 4 } else { 7 };
        self.credit = match keeps_up {
            true => (self.credit + work).min(fairness.max_credit),
            false => self.credit.saturating_sub(work),
        };
        self.quiet_allowance = if backlogged_for <= eighth {
            fairness.quiet_allowance
        } else {
            self.quiet_allowance.saturating_sub(work)
        };
        self.period = Period::new(now);
    }

    /// Makes the disk busy at once: it has asked for more work than any hiccup explains.
    pub(super) fn note_oversized_load(&mut self) {
        (self.credit, self.quiet_allowance) = (0, 0);
    }
}

impl Period {
    fn new(now: Time) -> Self {
        Self { began: now, counted: now, backlogged_for: Duration::ZERO, work: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_disk_needs_more_than_short_gaps_to_be_busy_no_longer() {
        let (fairness, mut millis) = (Fairness::default(), 0);
        let mut classifier = LoadClassifier::new(Time::ZERO, &fairness);
        let mut is_busy_after_a_second = |backlogged_tenths| {
            for _ in 0..1000 {
                millis += 1;
                classifier.count(Time::from_micros(millis * 1000), millis % 10 < backlogged_tenths);
                classifier.worked(Time::from_micros(millis * 1000), 50, &fairness);
            }
            classifier.is_busy()
        };
        assert_eq!([10, 7, 4, 7].map(&mut is_busy_after_a_second), [true, true, false, false]);
    }
}
