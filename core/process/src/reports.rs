//! What a process says about itself in its heartbeats, gathered from the threads that know.

use std::time::Duration;

use paddock_membership::{
    BlindSpots, Format, GatewayReport, Missing, PoolSet, Probed, Rates, Report, Services, Traffic,
};
use paddock_types::Time;

const RATE_WINDOW: Duration = Duration::from_secs(3);

/// The latest report of each gateway worker. The driver shares one of these among them.
#[derive(Debug, Default)]
pub struct Reports {
    /// Each with the time since which its worker may have acknowledged further writes.
    gateway_workers: Vec<(GatewayReport, Time)>,
    credential_expires_soon: bool,
    services_down: Services,
    blind_spots: BlindSpots,
}

impl Reports {
    /// `as_of` is when the report was made, or `Time::NEVER` if the worker will report again before it acknowledges
    /// another write.
    pub fn set_gateway(&mut self, worker: usize, report: GatewayReport, as_of: Time) {
        if worker >= self.gateway_workers.len() {
            self.gateway_workers.resize(worker + 1, (GatewayReport::default(), Time::NEVER));
        }
        self.gateway_workers[worker] = (report, as_of);
    }

    pub fn set_credential_expires_soon(&mut self, expires_soon: bool) {
        self.credential_expires_soon = expires_soon;
    }

    pub fn set_blind_spots(&mut self, blind_spots: BlindSpots) {
        self.blind_spots = blind_spots;
    }

    pub fn set_services_down(&mut self, services: Services) {
        self.services_down = services;
    }

    /// The cluster sees all workers as one gateway.
    pub fn gateway(&self) -> GatewayReport {
        let workers = || self.gateway_workers.iter().map(|(report, _)| report);
        let witness = workers().find(|report| report.rolled_back.is_some());
        GatewayReport {
            hints_owed: workers().map(|report| report.hints_owed).sum(),
            lag: workers().map(|report| report.lag).max().unwrap_or_default(),
            last_hint_age: workers().filter_map(|report| report.last_hint_age).min(),
            overtaken_round_trip: workers()
                .map(|report| report.overtaken_round_trip)
                .max()
                .unwrap_or_default(),
            operations: workers().map(|report| report.operations).sum(),
            traffic: workers().filter_map(|report| report.traffic.clone()).reduce(Traffic::plus),
            missing: workers().map(|report| report.missing).fold(Missing::Nobody, Missing::plus),
            missing_in: workers().fold(PoolSet::default(), |all, report| all.plus(report.missing_in)),
            probed: workers().map(|report| report.probed).reduce(Probed::plus).unwrap_or_default(),
            rolled_back: witness.and_then(|report| report.rolled_back),
            rolled_back_since: witness.map(|report| report.rolled_back_since).unwrap_or_default(),
        }
    }

    /// The report of the whole process, without its stores and rates. `format` is the newest that the process admits to understanding.
    pub fn total(&self, now: Time, format: Format) -> Report {
        let lags = self.gateway_workers.iter().map(|(report, as_of)| report.lag + (now - *as_of));
        Report {
            gateway: GatewayReport { lag: lags.max().unwrap_or_default(), ..self.gateway() },
            format,
            rates: Rates::default(),
            credential_expires_soon: self.credential_expires_soon,
            services_down: self.services_down,
            blind_spots: self.blind_spots,
            ..Report::default()
        }
    }
}

/// Turns a process's running totals into rates, so that `paddock status` can show them without sampling twice.
#[derive(Default)]
pub(crate) struct RateMeter {
    window_began: Time,
    totals_at_start: Report,
    rates: Rates,
    was_filling: bool,
}

impl RateMeter {
    /// Fills in the rates of the last complete window.
    pub(crate) fn add_rates(&mut self, now: Time, totals: Report) -> Report {
        let elapsed = now - self.window_began;
        if elapsed >= RATE_WINDOW {
            let rate = |total: fn(&Report) -> u64| {
                let growth = u128::from(total(&totals).saturating_sub(total(&self.totals_at_start)));
                (growth * 1000 / elapsed.as_millis()).try_into().unwrap_or(u64::MAX)
            };
            let filled = rate(|report| report.stores.values().map(|store| store.filled_bytes).sum());
            self.rates = Rates {
                filled_bytes_per_second: if self.was_filling { filled } else { 0 },
                operations_per_second: rate(|report| report.gateway.operations),
                resynced_bytes_per_second: rate(|report| {
                    report.stores.values().map(|store| store.resynced_bytes).sum()
                }),
                catch_up_bytes_per_second: rate(|report| {
                    report.stores.values().map(|store| store.catch_up_bytes).sum()
                }),
            };
            (self.window_began, self.totals_at_start, self.was_filling) = (now, totals.clone(), filled > 0);
        }
        Report { rates: self.rates, ..totals }
    }
}
