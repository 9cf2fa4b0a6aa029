//! Turns a worker's running totals into the [`Traffic`] of successive short windows, which heartbeats carry to
//! `paddock status` and the web page. Each window also goes into the gateway's [`Ledger`].

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use paddock_figures::{Activity, Ledger, Named, WINDOW};
use paddock_membership::{Latencies, Rate, Traffic};
use paddock_types::Time;

use crate::stats::{Total, Totals};

/// A disk is reported as waiting only once one of its requests is this old.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct TrafficWindow {
    worker: usize,
    ledger: Arc<Mutex<Ledger>>,
    /// When the open window began. An idle worker has none, and so needs no timer.
    began: Option<Time>,
    /// The totals when the last window ended.
    totals: Totals,
    latest: Option<Traffic>,
}

impl TrafficWindow {
    pub(crate) fn new(worker: usize, ledger: Arc<Mutex<Ledger>>) -> Self {
        Self { worker, ledger, began: None, totals: Totals::default(), latest: None }
    }

    /// `None` while the guests are idle.
    pub(crate) fn latest(&self) -> Option<Traffic> {
        self.latest.clone()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + WINDOW)
    }

    pub(crate) fn ensure_open(&mut self, now: Time) {
        self.began.get_or_insert(now);
    }

    /// Ends the window, and begins the next unless nothing at all has happened.
    pub(crate) fn close(&mut self, now: Time, totals: Totals, active: Vec<(Named, Activity)>) {
        let length = self.began.map_or(WINDOW, |began| now - began);
        let per_second = |count: u64| {
            (u128::from(count) * 1000).div_ceil(length.as_millis().max(1)).try_into().unwrap_or(u64::MAX)
        };
        let rate = |now: Total, then: Total| Rate {
            operations_per_second: per_second(now.operations - then.operations),
            bytes_per_second: per_second(now.bytes - then.bytes),
        };
        let (mut waits, mut operations) = (BTreeMap::new(), BTreeMap::new());
        for (disk, activity) in &active {
            *operations.entry(disk.id).or_insert(0) += per_second(activity.counts.both().operations);
            if Duration::from_micros(activity.waiting_micros) >= MIN_REPORTED_WAIT {
                let wait = waits.entry(disk.id).or_insert(0);
                *wait = saturated(activity.waiting_micros / 1000).max(*wait);
            }
        }
        let answered = |bucket: usize| totals.latencies[bucket] - self.totals.latencies[bucket];
        let traffic = Traffic {
            reads: rate(totals.reads, self.totals.reads),
            writes: rate(totals.writes, self.totals.writes),
            latencies: Latencies(std::array::from_fn(|it| saturated(answered(it)))),
            busiest: operations.into_iter().map(|(disk, rate)| (disk, saturated(rate))).collect(),
            waiting_disks: saturated(waits.len()),
            waiting: waits.into_iter().collect(),
        };
        let is_idle = totals == self.totals && active.is_empty();
        (self.began, self.totals, self.latest) =
            ((!is_idle).then_some(now), totals, (!is_idle).then_some(traffic));
        self.ledger.lock().expect("a panic ends the process").add(now, self.worker, length, active);
    }
}

fn saturated(number: impl TryInto<u32>) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}
