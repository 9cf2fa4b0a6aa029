//! The source of every [`Time`] in a process.

use std::time::{Duration, Instant};

use paddock_types::Time;

/// A monotonic clock. Each process starts one and copies it, so that all its threads mean the same by a [`Time`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// A clock that shows `reading` now.
    pub fn start_at(reading: Time) -> Self {
        Self { origin: Instant::now() - (reading - Time::ZERO) }
    }

    pub fn now(self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }

    /// How long a loop may sleep, given its state machine's deadline and its links' timeout. `None` is for ever.
    pub fn timeout(self, deadline: Time, links: Option<Duration>) -> Option<Duration> {
        let core = (deadline != Time::NEVER).then(|| deadline - self.now());
        core.into_iter().chain(links).min()
    }
}

/// The host's date and time, in seconds since 1970.
pub fn unix_time() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
