//! How much work a disk that gives way may have under way.
//!
//! What its neighbours feel is the queues that it builds, and it waits in those itself. So it may have as much
//! as does not make its own pieces much slower than they are at the narrowest. That is little where the nodes
//! answer at once, and a great deal where the time goes in a network or a device that has room to spare.

use paddock_types::Time;

use super::Fairness;

/// Of so many periods, the first two are spent at the narrowest: one to drain, and one to measure. The clock says
/// which they are, so that no disk of a gateway mistakes the queues of another for the length of the way.
const CYCLE: u64 = 40;
const PROBE: u64 = 2;

#[derive(Debug)]
pub(super) struct Window {
    width: u64,
    /// The least that work has taken in any period of this cycle. `None` in its first, or in the window's,
    /// whose work began before it and so looks quicker than it is.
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

    /// Says how much has been under way since the last call.
    pub(super) fn count(&mut self, now: Time, under_way: u64) {
        self.period.waited += under_way * now.as_micros().saturating_sub(self.period.counted.as_micros());
        self.period.counted = now;
    }

    /// Such work may take `percent` of the least time. No weight is 0.
    pub(super) fn worked(&mut self, now: Time, weight: u64, percent: u64, fairness: &Fairness) {
        self.period.work += weight;
        self.period.leeway += weight * percent;
        let next = Period::new(now, fairness);
        if next.number == self.period.number {
            return;
        }
        let Period { number, waited, work, leeway, .. } = std::mem::replace(&mut self.period, next);
        // Little's law.
        let micros = (waited / work).max(1);
        let least = self.min_micros.map(|least| least.min(micros));
        self.min_micros = (number / CYCLE == self.period.number / CYCLE).then(|| least.unwrap_or(u64::MAX));
        if let Some(least) = least.filter(|_| number % CYCLE >= PROBE) {
            let affordable = (self.width * least * (leeway / work) / 100 + micros / 2) / micros;
            // A width that was not used has not been tried.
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
