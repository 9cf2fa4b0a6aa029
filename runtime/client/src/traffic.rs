//! Turns a worker's running totals into the [`Traffic`] of one short window after another.

use std::time::Duration;

use paddock_membership::{Latencies, Rate, State, Traffic};
use paddock_types::Time;

use super::stats::Totals;

/// Longer than a heartbeat and than the web page's refresh, so that every window is seen.
const LENGTH: Duration = Duration::from_secs(2);
/// A request that is younger than this is merely being served.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Window {
    /// When the open window began. An idle worker has none, and so needs no timer.
    began: Option<Time>,
    totals: Totals,
    latest: Option<Traffic>,
}

/// What one disk has done since it was last asked.
pub(super) struct Activity<'a> {
    pub(super) disk: &'a str,
    pub(super) operations: u64,
    pub(super) longest_wait: Duration,
}

impl Window {
    /// `None` while the guests are idle.
    pub(super) fn latest(&self) -> Option<Traffic> {
        self.latest
    }

    pub(super) fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + LENGTH)
    }

    pub(super) fn wake(&mut self, now: Time) {
        self.began.get_or_insert(now);
    }

    /// Ends the window, and begins the next unless nothing at all has happened.
    pub(super) fn close(&mut self, now: Time, totals: Totals, disks: &[Activity<'_>], state: &State) {
        let millis = self.began.map_or(1, |began| (now - began).as_millis().max(1));
        let per_second =
            |count: u64| (u128::from(count) * 1000).div_ceil(millis).try_into().unwrap_or(u64::MAX);
        let rate = |now: (u64, u64), then: (u64, u64)| Rate {
            operations_per_second: per_second(now.0 - then.0),
            bytes_per_second: per_second(now.1 - then.1),
        };
        let score = |activity: &Activity<'_>, score: u128| {
            Some((state.disk_named(activity.disk)?.id, score.try_into().unwrap_or(u32::MAX)))
        };
        let answered = |bucket: usize| totals.latencies[bucket] - self.totals.latencies[bucket];
        let waiting = disks.iter().filter(|it| it.longest_wait >= NOTABLE_WAIT);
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
