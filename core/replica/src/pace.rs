//! Measures how quickly the store serves guests' requests, so that a slow drive can be named (culprit rule).
//!
//! No request is timed by itself. The time that all of them have waited grows by the number outstanding, and that sum
//! over their count is the mean latency (Little's law).

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use paddock_membership::Pace;
use paddock_types::Time;

const WINDOW: Duration = Duration::from_secs(10);
const WINDOWS_IN_A_MINUTE: usize = 6;
/// This much data counts as one more request.
const BYTES_PER_UNIT: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct PaceMeter {
    outstanding: u32,
    counted_to: Time,
    /// When the open window began. An idle drive has none, and so needs no timer.
    began: Option<Time>,
    open: Window,
    /// The latest last. Each has requests.
    closed: VecDeque<Window>,
    pub latest: Option<Pace>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    requests: u64,
    bytes: u64,
    waited: Duration,
    /// For how long any request was outstanding.
    busy: Duration,
}

impl Window {
    fn latency_micros(&self) -> u32 {
        ratio(self.waited.as_micros(), self.requests.into())
    }

    fn effort_micros(&self) -> u32 {
        ratio(self.busy.as_micros(), (self.requests + self.bytes / BYTES_PER_UNIT).into())
    }
}

impl PaceMeter {
    pub(crate) fn begin(&mut self, now: Time) {
        self.count_to(now);
        self.outstanding += 1;
    }

    pub(crate) fn end(&mut self, now: Time, bytes: usize) {
        self.count_to(now);
        self.outstanding -= 1;
        self.open.requests += 1;
        self.open.bytes += bytes as u64;
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.outstanding > 0
    }

    pub(crate) fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + WINDOW)
    }

    /// Ends the window. A drive that is catching up has a reason to be slow, so its minute begins anew.
    pub(crate) fn close(&mut self, now: Time, is_catching_up: bool) {
        self.count_to(now);
        let (window, length) = (mem::take(&mut self.open), now - self.began.unwrap_or(now));
        if window.requests == 0 {
            *self = Self { outstanding: self.outstanding, counted_to: now, ..Self::default() };
            return;
        }
        let kept = if is_catching_up { 0 } else { WINDOWS_IN_A_MINUTE - 1 };
        self.closed.drain(..self.closed.len().saturating_sub(kept));
        self.closed.push_back(window);
        let is_whole = self.closed.len() == WINDOWS_IN_A_MINUTE;
        let least =
            |of: fn(&Window) -> u32| self.closed.iter().map(of).min().filter(|_| is_whole).unwrap_or(0);
        let greatest = |of: fn(&Window) -> u32| self.closed.iter().map(of).max().unwrap_or(0);
        let [latencies_micros, efforts_micros] =
            [Window::latency_micros, Window::effort_micros].map(|of| (least(of), greatest(of)));
        self.began = Some(now);
        self.latest = Some(Pace {
            requests_per_second: ratio(u128::from(window.requests) * 1000, length.as_millis()),
            latency_micros: window.latency_micros(),
            latencies_micros,
            efforts_micros,
        });
    }

    fn count_to(&mut self, now: Time) {
        let passed = now - mem::replace(&mut self.counted_to, now);
        self.began.get_or_insert(now);
        if self.outstanding > 0 && !passed.is_zero() {
            self.open.waited += passed * self.outstanding;
            self.open.busy += passed;
        }
    }
}

fn ratio(dividend: u128, divisor: u128) -> u32 {
    dividend.div_ceil(divisor.max(1)).try_into().unwrap_or(u32::MAX)
}
