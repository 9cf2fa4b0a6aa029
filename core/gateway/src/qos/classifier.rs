//! Classifies a disk as busy, quiet or neither, by what it has been doing lately.
//!
//! A disk that always has a backlog looks just like a popular one that is working off a hiccup, and holding
//! the second back would turn a short queue into a long one. Only their pasts differ. So a disk earns
//! *credit* for the work that it does while it keeps up, spends credit while it does not, and is busy when
//! none is left.
//!
//! No credit is enough for a long stall. So a disk with a backlog is not busy either while it is in *arrears*: while
//! it has done less than it would have at the rate that it had when it last kept up. It could otherwise be throttled
//! below that rate, and never work the backlog off.
//!
//! A quiet disk gets a backlog too when its neighbours slow it down, which is just when it needs them
//! throttled. So it stays quiet until it has done a good deal of work with a backlog.

use std::time::Duration;

use paddock_types::Time;

use super::Fairness;

/// The weight of the latest period in a disk's usual rate is one in this many.
const RATE_PERIODS: u64 = 16;
/// Arrears grow this much faster than the usual rate, so that a backlog shrinks although that is an estimate.
const ARREARS_PERCENT: u64 = 125;
/// Arrears are at most this many seconds of work at the usual rate. A disk with a longer backlog is then throttled
/// down to the rate at which arrears grow, and so still works it off.
const MAX_ARREARS_SECONDS: u64 = 10;

#[derive(Debug)]
pub(super) struct LoadClassifier {
    credit: u64,
    /// Work a second, averaged over the periods in which the disk kept up.
    usual_rate: u64,
    arrears: u64,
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
    has_stalled: bool,
    work: u64,
}

impl LoadClassifier {
    pub(super) fn new(now: Time, fairness: &Fairness) -> Self {
        Self {
            credit: fairness.initial_credit,
            usual_rate: 0,
            arrears: 0,
            quiet_allowance: fairness.quiet_allowance,
            period: Period::new(now),
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.credit == 0 && self.arrears == 0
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
        let Period { began, backlogged_for, has_stalled, work, .. } = self.period;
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
        let micros = u64::try_from((now - began).as_micros()).unwrap_or(u64::MAX).max(1);
        if keeps_up && !has_stalled {
            self.usual_rate =
                (self.usual_rate * (RATE_PERIODS - 1) + work * 1_000_000 / micros) / RATE_PERIODS;
            self.arrears = 0;
        } else {
            let usual_work = self.usual_rate.saturating_mul(micros) / 1_000_000;
            let arrears = (self.arrears + usual_work * ARREARS_PERCENT / 100).saturating_sub(work);
            self.arrears = arrears.min(self.usual_rate * MAX_ARREARS_SECONDS);
        }
        self.quiet_allowance = if backlogged_for <= eighth {
            fairness.quiet_allowance
        } else {
            self.quiet_allowance.saturating_sub(work)
        };
        self.period = Period::new(now);
    }

    /// A stalled piece is no backlog, but the disk is not working at its usual rate either.
    pub(super) fn note_stall(&mut self) {
        self.period.has_stalled = true;
    }

    /// Takes all of the disk's credit at once: it has asked for more work than any hiccup explains.
    pub(super) fn note_oversized_load(&mut self) {
        (self.credit, self.quiet_allowance) = (0, 0);
    }
}

impl Period {
    fn new(now: Time) -> Self {
        Self { began: now, counted: now, backlogged_for: Duration::ZERO, has_stalled: false, work: 0 }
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

    #[test]
    fn a_disk_is_not_busy_until_it_has_worked_off_the_backlog_of_a_stall() {
        let (fairness, mut now) = (Fairness::default(), Time::ZERO);
        let mut classifier = LoadClassifier::new(now, &fairness);
        let mut is_busy_after = |steps, step_millis, is_backlogged, work| {
            for _ in 0..steps {
                now += Duration::from_millis(step_millis);
                classifier.count(now, is_backlogged);
                classifier.worked(now, work, &fairness);
            }
            classifier.is_busy()
        };
        assert!(!is_busy_after(10_000, 1, false, 400));
        // Nothing ends for three seconds, and the backlog then takes two more at the disk's peak.
        assert!(!is_busy_after(1, 3000, true, 400));
        assert!(!is_busy_after(2000, 1, true, 1000), "it is throttled before it has caught up");
        assert!(is_busy_after(2000, 1, true, 1000), "it wants more than the stall explains");
    }

    #[test]
    fn a_disk_that_was_slow_for_an_hour_is_soon_busy_and_is_still_not_held_below_its_usual_rate() {
        let (fairness, mut now) = (Fairness::default(), Time::ZERO);
        let mut classifier = LoadClassifier::new(now, &fairness);
        let mut is_busy_after = |seconds: u32, is_backlogged, work| {
            for _ in 0..seconds * 1000 {
                now += Duration::from_millis(1);
                classifier.count(now, is_backlogged);
                classifier.worked(now, work, &fairness);
            }
            classifier.is_busy()
        };
        assert!(!is_busy_after(10, false, 400));
        assert!(!is_busy_after(3600, true, 100));

        assert!(is_busy_after(10, true, 1000), "its neighbours go unprotected for as long as it was slow");
        assert!(!is_busy_after(1, true, 400), "it is throttled so far that its backlog never shrinks");
    }
}
