//! Tells a pause that Paddock has caused from one that a busy machine has.
//!
//! A request passes through several threads, and other programs can keep each of them from a processor. The kernel
//! counts that time for each thread. A bound on a pause holds for what is left once all of it has been taken off. A
//! wait for a timer, an election or a lost wake-up is not counted there, so it still breaks the bound.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use crate::rig::Rig;

const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);

/// The times at which some thread of a cluster or of its client may have waited for a processor. They are in order,
/// and do not overlap.
pub(crate) struct CpuWaits(Vec<Range<Instant>>);

impl CpuWaits {
    /// Watches the cluster's processes and the `client` process while `work` runs. Calls `observe` at each look.
    pub(crate) fn during(
        rig: &Rig,
        client: u32,
        mut observe: impl FnMut(),
        work: impl FnOnce() + Send,
    ) -> Self {
        let totals = || {
            let manifest = rig.manifest().unwrap();
            let pids = manifest.processes().filter_map(|process| process.pid);
            BTreeMap::from_iter(pids.chain([client.cast_signed()]).flat_map(waits_of_threads))
        };
        let (mut waits, mut earlier, mut looked_at) = (Self(Vec::new()), totals(), Instant::now());
        thread::scope(|scope| {
            let worker = scope.spawn(work);
            let mut is_last = false;
            while !is_last {
                is_last = worker.is_finished();
                thread::sleep(SAMPLING_INTERVAL);
                observe();
                let (latest, now) = (totals(), Instant::now());
                let new = latest.iter().map(|(thread, total)| {
                    total.saturating_sub(earlier.get(thread).copied().unwrap_or_default())
                });
                // A wait is counted when it ends, so the longest may have begun before the last look.
                let reach = now - looked_at + new.clone().max().unwrap_or_default();
                waits.add(now - reach.min(new.sum())..now);
                (earlier, looked_at) = (latest, now);
            }
        });
        waits
    }

    fn add(&mut self, mut wait: Range<Instant>) {
        while let Some(earlier) = self.0.pop_if(|earlier| earlier.end >= wait.start) {
            wait.start = wait.start.min(earlier.start);
        }
        self.0.push(wait);
    }

    /// How much of the time between two moments they take up.
    pub(crate) fn between(&self, start: Instant, end: Instant) -> Duration {
        self.0.iter().map(|wait| wait.end.min(end).saturating_duration_since(wait.start.max(start))).sum()
    }

    /// The most that they can have added to a pause of this length, whenever that was.
    pub(crate) fn most_within(&self, pause: Duration) -> Duration {
        self.0.iter().map(|wait| self.between(wait.start, wait.start + pause)).max().unwrap_or_default()
    }
}

/// Nothing for a process that has ended, or if the kernel does not count.
fn waits_of_threads(pid: i32) -> impl Iterator<Item = (PathBuf, Duration)> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().filter_map(|task| {
        let path = task.ok()?.path().join("schedstat");
        let nanoseconds = fs::read_to_string(&path).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((path, Duration::from_nanos(nanoseconds)))
    })
}
