//! Turns a worker's running totals into the [`Traffic`] of successive short windows, which heartbeats carry to
//! `paddock status` and the web page.

use std::time::Duration;

use paddock_membership::{Latencies, Rate, State, Traffic};
use paddock_types::Time;

use crate::stats::{Total, Totals};

/// Longer than the heartbeat interval and the web page's refresh interval, so that every window is seen.
const WINDOW_LENGTH: Duration = Duration::from_secs(2);
/// A disk is reported as waiting only once one of its requests is this old.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct TrafficWindow {
    /// When the open window began. An idle worker has none, and so needs no timer.
    began: Option<Time>,
    /// The totals when the last window ended.
    totals: Totals,
    latest: Option<Traffic>,
}

/// What one disk has done in one window.
pub(crate) struct DiskActivity<'a> {
    pub(crate) disk: &'a str,
    pub(crate) operations: u64,
    /// The age of the disk's oldest request in flight.
    pub(crate) longest_wait: Duration,
}

impl TrafficWindow {
    /// `None` while the guests are idle.
    pub(crate) fn latest(&self) -> Option<Traffic> {
        self.latest
    }

    pub(crate) fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + WINDOW_LENGTH)
    }

    pub(crate) fn ensure_open(&mut self, now: Time) {
        self.began.get_or_insert(now);
    }

    /// Ends the window, and begins the next unless nothing at all has happened.
    pub(crate) fn close(&mut self, now: Time, totals: Totals, disks: &[DiskActivity<'_>], state: &State) {
        let millis = self.began.map_or(1, |began| (now - began).as_millis().max(1));
        let per_second =
            |count: u64| (u128::from(count) * 1000).div_ceil(millis).try_into().unwrap_or(u64::MAX);
        let rate = |now: Total, then: Total| Rate {
            operations_per_second: per_second(now.operations - then.operations),
            bytes_per_second: per_second(now.bytes - then.bytes),
        };
        let score = |activity: &DiskActivity<'_>, score: u128| {
            Some((state.disk_named(activity.disk)?.id, score.try_into().unwrap_or(u32::MAX)))
        };
        let answered = |bucket: usize| totals.latencies[bucket] - self.totals.latencies[bucket];
        let waiting = disks.iter().filter(|it| it.longest_wait >= MIN_REPORTED_WAIT);
        let traffic = Traffic {
            reads: rate(totals.reads, self.totals.reads),
            writes: rate(totals.writes, self.totals.writes),
            latencies: Latencies(std::array::from_fn(|it| answered(it).try_into().unwrap_or(u32::MAX))),
            busiest: disks.iter().filter_map(|it| score(it, per_second(it.operations).into())).collect(),
            waiting: waiting.filter_map(|it| score(it, it.longest_wait.as_millis())).collect(),
        };
        let is_idle = totals == self.totals && disks.iter().all(|it| it.longest_wait.is_zero());
        *self = Self { began: (!is_idle).then_some(now), totals, latest: (!is_idle).then_some(traffic) };
    }
}
