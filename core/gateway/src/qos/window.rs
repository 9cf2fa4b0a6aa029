//! How much work a disk that is throttled may have under way.
//!
//! Its neighbours feel the queues that it builds, and it waits in those queues itself. So it may have as much
//! as does not make its own pieces much slower than they are at the narrowest window. That is little where
//! the nodes answer at once, and a great deal where the time goes in a network or a drive with capacity to
//! spare. Delay-based congestion control, such as TCP Vegas, works in the same way.

use paddock_types::Time;

use super::Fairness;

/// In each cycle of this many periods, the first `PROBE` are spent at the narrowest window: one to let the
/// queues empty, and one to measure the minimum latency. The clock decides which those are, so all disks of a
/// gateway probe together, and none mistakes the queues of another for the latency of the path.
const CYCLE: u64 = 40;
const PROBE: u64 = 2;

#[derive(Debug)]
pub(super) struct Window {
    width: u64,
    /// The lowest latency of any period in this cycle. `None` in the first period of a cycle or of the
    /// window, whose work began before it and so looks quicker than it is.
    min_micros: Option<u64>,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    number: u64,
    counted: Time,
    /// The work under way, summed over each microsecond.
    waited: u64,
    work: u64,
    /// Each unit of that work, times the percentage of the least time that it may take.
    leeway: u64,
}

impl Window {
    pub(super) fn new(now: Time, fairness: &Fairness) -> Self {
        Self { width: fairness.window, min_micros: None, period: Period::new(now, fairness) }
    }

    pub(super) fn width(&self, fairness: &Fairness) -> u64 {
        if self.period.number % CYCLE < PROBE { fairness.window } else { self.width }
    }

    /// Accounts for the time since the last call, during which this much work was under way.
    pub(super) fn count(&mut self, now: Time, under_way: u64) {
        self.period.waited += under_way * now.as_micros().saturating_sub(self.period.counted.as_micros());
        self.period.counted = now;
    }

    /// Notes that a piece has ended, which may take `percent` of the minimum latency. Its weight is never 0.
    pub(super) fn worked(&mut self, now: Time, weight: u64, percent: u64, fairness: &Fairness) {
        self.period.work += weight;
        self.period.leeway += weight * percent;
        let next = Period::new(now, fairness);
        if next.number == self.period.number {
            return;
        }
        let Period { number, waited, work, leeway, .. } = std::mem::replace(&mut self.period, next);
        // By Little's law, the mean latency is the work under way, integrated over time, divided by the work
        // done.
        let micros = (waited / work).max(1);
        let least = self.min_micros.map(|least| least.min(micros));
        self.min_micros = (number / CYCLE == self.period.number / CYCLE).then(|| least.unwrap_or(u64::MAX));
        if let Some(least) = least.filter(|_| number % CYCLE >= PROBE) {
            let affordable = (self.width * least * (leeway / work) / 100 + micros / 2) / micros;
            // The window grows to at most twice what was used, since the latency says nothing about a width
            // that was not tried.
            let used = waited / period_micros(fairness);
            self.width = affordable.min(2 * used).min(fairness.shared_window).max(fairness.window);
        }
    }
}

impl Period {
    fn new(now: Time, fairness: &Fairness) -> Self {
        Self { number: now.as_micros() / period_micros(fairness), counted: now, ..Self::default() }
    }
}

fn period_micros(fairness: &Fairness) -> u64 {
    fairness.period.as_micros().try_into().unwrap_or(u64::MAX)
}
