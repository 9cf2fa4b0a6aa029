//! How the workers tell each other of their quiet disks. They share the nodes, so a busy disk gives way
//! to a quiet one on any of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use paddock_gateway::Gateway;
use paddock_types::Time;

/// Times are told this coarsely, so that the others mostly find them in their caches.
const GRAIN_MICROS: u64 = 1 << 15;

/// One worker's place among them.
#[derive(Clone, Debug)]
pub(super) struct Neighbours {
    me: usize,
    quiet_until: Arc<[AtomicU64]>,
}

impl Neighbours {
    /// One for each of so many workers.
    pub(super) fn all(workers: usize) -> Vec<Self> {
        let quiet_until: Arc<[_]> = (0..workers).map(|_| AtomicU64::new(0)).collect();
        (0..workers).map(|me| Self { me, quiet_until: quiet_until.clone() }).collect()
    }

    pub(super) fn exchange(&self, core: &mut Gateway) {
        let mine = core.quiet_until().as_micros();
        if mine >= self.quiet_until[self.me].load(Relaxed) + GRAIN_MICROS {
            self.quiet_until[self.me].store(mine, Relaxed);
        }
        let others = self.quiet_until.iter().enumerate().filter(|&(worker, _)| worker != self.me);
        core.hear_of_quiet(Time::from_micros(others.map(|(_, until)| until.load(Relaxed)).fold(0, u64::max)));
    }
}
