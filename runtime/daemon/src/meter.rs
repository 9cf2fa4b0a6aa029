//! Turns a process's running totals into rates, so that one `status` can show them without waiting.

use std::time::Duration;

use paddock_membership::{Rates, Report};
use paddock_types::Time;

const WINDOW: Duration = Duration::from_secs(3);

/// Yields the rates of the last whole window.
#[derive(Default)]
pub(crate) struct Meter {
    window_began: Time,
    totals_then: Report,
    rates: Rates,
}

impl Meter {
    pub(crate) fn add_rates(&mut self, now: Time, totals: Report) -> Report {
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW {
            let rate = |total: fn(&Report) -> u64| {
                let growth = u128::from(total(&totals).saturating_sub(total(&self.totals_then)));
                (growth * 1000 / elapsed.as_millis()).try_into().unwrap_or(u64::MAX)
            };
            self.rates = Rates {
                operations_per_second: rate(|report| report.gateway.operations),
                resynced_bytes_per_second: rate(|report| {
                    report.store.map_or(0, |store| store.resynced_bytes)
                }),
                catch_up_bytes_per_second: rate(|report| {
                    report.store.map_or(0, |store| store.catch_up_bytes)
                }),
            };
            (self.window_began, self.totals_then) = (now, totals);
        }
        Report { rates: self.rates, ..totals }
    }
}
