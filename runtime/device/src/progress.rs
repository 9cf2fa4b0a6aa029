//! Shows other threads whether the drive is making progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::Timings;

const IDLE: u64 = u64::MAX;

#[derive(Clone, Debug)]
pub struct Progress {
    origin: Instant,
    /// Microseconds from the origin to the start of the present wait, or `IDLE`.
    waiting_since: Arc<AtomicU64>,
    timings: Arc<Timings>,
}

impl Progress {
    pub(crate) fn new() -> Self {
        Self {
            origin: Instant::now(),
            waiting_since: Arc::new(AtomicU64::new(IDLE)),
            timings: Arc::default(),
        }
    }

    pub fn timings(&self) -> &Timings {
        &self.timings
    }

    /// How long operations have been pending with none finishing. Zero if none is pending.
    pub fn stalled_for(&self) -> Duration {
        let since = self.waiting_since.load(Ordering::Relaxed);
        self.origin.elapsed().saturating_sub(Duration::from_micros(since))
    }

    pub(crate) fn start_waiting(&self, now: Instant) {
        let now = (now - self.origin).as_micros().try_into().unwrap_or(IDLE);
        self.waiting_since.store(now, Ordering::Relaxed);
    }

    pub(crate) fn set_idle(&self) {
        self.waiting_since.store(IDLE, Ordering::Relaxed);
    }
}
