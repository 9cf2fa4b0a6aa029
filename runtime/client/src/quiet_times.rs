//! Lets the workers tell each other when they have quiet disks.
//!
//! A quiet disk is one with a light, latency-sensitive load, in whose favour the gateway core throttles busy
//! disks. All workers send to the same nodes, so a busy disk must be throttled for a quiet disk on any worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use paddock_gateway::Gateway;
use paddock_types::Time;

/// A time is published only when it has advanced by this much, so that the other workers, which read it in every
/// turn, mostly find it in their CPU caches.
const GRANULARITY_MICROS: u64 = 1 << 15;

/// One worker's handle on the shared table.
#[derive(Clone, Debug)]
pub(crate) struct QuietTimes {
    me: usize,
    /// For each worker, until when one of its disks counts as quiet, in microseconds.
    quiet_until: Arc<[AtomicU64]>,
}

impl QuietTimes {
    /// Makes a table, and returns a handle on it for each worker.
    pub(crate) fn for_workers(workers: usize) -> Vec<Self> {
        let quiet_until: Arc<[_]> = (0..workers).map(|_| AtomicU64::new(0)).collect();
        (0..workers).map(|me| Self { me, quiet_until: quiet_until.clone() }).collect()
    }

    /// Publishes this worker's time, and gives its core the latest time of the others.
    pub(crate) fn exchange(&self, core: &mut Gateway) {
        let mine = core.quiet_until().as_micros();
        if mine >= self.quiet_until[self.me].load(Relaxed) + GRANULARITY_MICROS {
            self.quiet_until[self.me].store(mine, Relaxed);
        }
        let others = self.quiet_until.iter().enumerate().filter(|&(worker, _)| worker != self.me);
        core.hear_of_quiet(Time::from_micros(others.map(|(_, until)| until.load(Relaxed)).fold(0, u64::max)));
    }
}
