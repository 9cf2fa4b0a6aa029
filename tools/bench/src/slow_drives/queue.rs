//! When a slow drive answers. Requests are served in turn at its limits, and each is answered one latency later.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use paddock_units::size;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Speed {
    #[serde(with = "humantime_serde")]
    pub(crate) latency: Duration,
    pub(crate) requests_per_second: NonZeroU32,
    pub(crate) bytes_per_second: u64,
}

impl Speed {
    /// How much of the drive's time a request takes from the others.
    pub(crate) fn service_time(self, bytes: u64) -> Duration {
        let transfer = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        transfer.max(Duration::from_secs(1) / self.requests_per_second.get())
    }
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { latency, requests_per_second, bytes_per_second } = *self;
        write!(f, "{latency:?}, {requests_per_second} IOPS and {}/s", size(bytes_per_second))
    }
}

/// All that a drive has been asked to do.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub(super) requests: u64,
    pub(super) bytes: u64,
    /// The sum of the requests' service times.
    pub(super) service: Duration,
    /// For how long at least one request was in flight.
    pub(super) busy: Duration,
}

#[derive(Debug)]
pub(super) struct Queue {
    speed: Speed,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    /// When the next request can be served.
    free_at: Instant,
    last_answer: Instant,
    work: Work,
}

impl Queue {
    pub(super) fn new(speed: Speed) -> Self {
        let now = Instant::now();
        Self { speed, state: Mutex::new(State { free_at: now, last_answer: now, work: Work::default() }) }
    }

    /// Returns when the request is to be answered, which is never before an earlier one.
    pub(super) fn admit(&self, bytes: u64, now: Instant) -> Instant {
        let State { free_at, last_answer, work } = &mut *self.state.lock().expect("counting does not panic");
        let (start, service) = (now.max(*free_at), self.speed.service_time(bytes));
        let answer = (start + self.speed.latency.max(service)).max(*last_answer);
        work.requests += 1;
        work.bytes += bytes;
        work.service += service;
        work.busy += answer - now.max(*last_answer);
        (*free_at, *last_answer) = (start + service, answer);
        answer
    }

    pub(super) fn work(&self) -> Work {
        self.state.lock().expect("counting does not panic").work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn requests_overlap_up_to_the_limits() {
        let requests_per_second = NonZeroU32::new(1000).unwrap();
        let queue =
            Queue::new(Speed { latency: 10 * MILLISECOND, requests_per_second, bytes_per_second: 1 << 20 });
        let now = Instant::now();

        let waits = [512, 512, 1 << 19, 512].map(|bytes| queue.admit(bytes, now) - now);
        assert_eq!(waits, [10, 11, 502, 512].map(|count| count * MILLISECOND));

        let later = now + 1000 * MILLISECOND;
        assert_eq!(queue.admit(512, later) - later, 10 * MILLISECOND);
        assert_eq!((queue.work().service, queue.work().busy), (504 * MILLISECOND, 522 * MILLISECOND));
    }
}
