//! Turns a worker's running totals into the [`Traffic`] of successive short windows, which heartbeats carry to
//! `paddock status` and the web page.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{BusyDisks, DiskTraffic, Excerpt, Latencies, Rate, Traffic};
use paddock_types::Time;

use crate::stats::{IoKind, Total, Totals};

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
    /// `DISK` or `DISK@SNAPSHOT`.
    pub(crate) export: &'a str,
    pub(crate) finished: Finished,
    /// The age of the disk's oldest request in flight.
    pub(crate) longest_wait: Duration,
}

/// The requests that one disk has finished.
#[derive(Clone, Copy, Default)]
pub(crate) struct Finished {
    reads: Total,
    writes: Total,
    latencies: Duration,
}

impl Finished {
    pub(crate) fn add(&mut self, kind: IoKind, bytes: u32, latency: Duration) {
        let total = match kind {
            IoKind::Read | IoKind::Status => &mut self.reads,
            IoKind::Write | IoKind::Zero => &mut self.writes,
        };
        total.operations += 1;
        total.bytes += u64::from(bytes);
        self.latencies += latency;
    }

    fn operations(&self) -> u64 {
        self.reads.operations + self.writes.operations
    }
}

impl TrafficWindow {
    /// `None` while the guests are idle.
    pub(crate) fn latest(&self) -> Option<Traffic> {
        self.latest.clone()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + WINDOW_LENGTH)
    }

    pub(crate) fn ensure_open(&mut self, now: Time) {
        self.began.get_or_insert(now);
    }

    /// Ends the window, and begins the next unless nothing at all has happened.
    pub(crate) fn close(&mut self, now: Time, totals: Totals, disks: &[DiskActivity<'_>], state: &Excerpt) {
        let millis = self.began.map_or(1, |began| (now - began).as_millis().max(1));
        let per_second =
            |count: u64| (u128::from(count) * 1000).div_ceil(millis).try_into().unwrap_or(u64::MAX);
        let rate = |now: Total, then: Total| Rate {
            operations_per_second: per_second(now.operations - then.operations),
            bytes_per_second: per_second(now.bytes - then.bytes),
        };
        let active = disks.iter().filter(|it| it.finished.operations() > 0 || !it.longest_wait.is_zero());
        let active = Vec::from_iter(active.filter_map(|it| {
            let name = it.export.split_once('@').map_or(it.export, |(disk, _)| disk);
            Some((state.disk_named(name)?.id, it))
        }));
        let mut waits = BTreeMap::new();
        for (disk, it) in active.iter().filter(|(_, it)| it.longest_wait >= MIN_REPORTED_WAIT) {
            let wait = waits.entry(*disk).or_insert(0);
            *wait = saturated(it.longest_wait.as_millis()).max(*wait);
        }
        let described = active.iter().map(|&(disk, DiskActivity { finished, longest_wait, .. })| {
            let mean = finished.latencies / saturated(finished.operations()).max(1);
            DiskTraffic {
                disk,
                reads: rate(finished.reads, Total::default()),
                writes: rate(finished.writes, Total::default()),
                latency_micros: mean.max(*longest_wait).as_micros().try_into().unwrap_or(u64::MAX),
            }
        });
        let described = BusyDisks::from_iter(described);
        let answered = |bucket: usize| totals.latencies[bucket] - self.totals.latencies[bucket];
        let traffic = Traffic {
            reads: rate(totals.reads, self.totals.reads),
            writes: rate(totals.writes, self.totals.writes),
            latencies: Latencies(std::array::from_fn(|it| saturated(answered(it)))),
            busiest: described
                .iter()
                .map(|it| (it.disk, saturated(it.total().operations_per_second)))
                .collect(),
            disks: described,
            waiting_disks: saturated(waits.len()),
            waiting: waits.into_iter().collect(),
        };
        let is_idle = totals == self.totals && disks.iter().all(|it| it.longest_wait.is_zero());
        *self = Self { began: (!is_idle).then_some(now), totals, latest: (!is_idle).then_some(traffic) };
    }
}

fn saturated(number: impl TryInto<u32>) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}
