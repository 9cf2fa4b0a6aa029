//! Histograms of the latency of device operations, so that an operator can tell a slow drive from a slow
//! node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use paddock_store_api::Action;

/// The first bucket ends here, and each of the others at four times the one before. The last has no end.
const FIRST_END: Duration = Duration::from_micros(250);
const BUCKETS: usize = 9;
const KINDS: [&str; 5] = ["read", "write", "discard", "sync", "grow"];

/// The time from handing an operation to the kernel until its completion is seen. Operations on a file in
/// memory are not timed.
#[derive(Debug, Default)]
pub struct Timings([Timing; KINDS.len()]);

/// The histogram of one kind of operation.
#[derive(Debug, Default)]
pub struct Timing {
    micros: AtomicU64,
    counts: [AtomicU64; BUCKETS],
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Kind(usize);

impl Kind {
    const WRITE: usize = 1;

    pub(crate) fn of(action: &Action) -> Self {
        Self(match action {
            Action::Read { .. } => 0,
            Action::Write { .. } => Self::WRITE,
            Action::Discard { .. } => 2,
            Action::Sync => 3,
            Action::Grow { .. } => 4,
        })
    }
}

impl Timings {
    pub fn by_kind(&self) -> impl Iterator<Item = (&'static str, &Timing)> {
        KINDS.into_iter().zip(&self.0)
    }

    pub fn writes(&self) -> &Timing {
        &self.0[Kind::WRITE]
    }

    /// Counts another drive's operations too.
    pub fn add(&self, other: &Self) {
        for (own, other) in self.0.iter().zip(&other.0) {
            for (own, other) in own.counts.iter().zip(&other.counts).chain([(&own.micros, &other.micros)]) {
                own.fetch_add(other.load(Ordering::Relaxed), Ordering::Relaxed);
            }
        }
    }

    pub(crate) fn record(&self, Kind(kind): Kind, took: Duration) {
        let Timing { micros, counts } = &self.0[kind];
        micros.fetch_add(took.as_micros().try_into().unwrap_or(u64::MAX), Ordering::Relaxed);
        counts[ends().take_while(|&end| end < took).count()].fetch_add(1, Ordering::Relaxed);
    }
}

impl Timing {
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.micros.load(Ordering::Relaxed))
    }

    /// Where each bucket ends, in seconds, and how many operations fell in it.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let ends = ends().map(|end| end.as_secs_f64()).chain([f64::INFINITY]);
        ends.zip(self.counts.iter().map(|count| count.load(Ordering::Relaxed))).collect()
    }
}

fn ends() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_END), |&end| Some(end * 4)).take(BUCKETS - 1)
}
