//! Watches one load through many events, closely enough to tell when its guests went on after each.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{mem, thread};

use paddock_load::{Latencies, Load};

use crate::{Error, interrupt};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A guest is stalled while an operation of its own has waited this long.
const STALL: Duration = Duration::from_secs(1);
/// A load reports the operations that still wait several times within this.
const LOOK_BACK: Duration = Duration::from_millis(250);

pub(crate) struct Watch<'a> {
    load: &'a Load<'a>,
    waits: Mutex<Waits>,
}

/// How long operations have waited, from when they were due.
#[derive(Default)]
pub(crate) struct Waits {
    pub(crate) latencies: Latencies,
    /// The longest wait in each short interval, with the end of that interval.
    samples: Vec<(Instant, Duration)>,
}

impl Watch<'_> {
    pub(crate) fn during<T>(load: &Load<'_>, script: impl FnOnce(&Watch<'_>) -> T) -> T {
        let watch = &Watch { load, waits: Mutex::default() };
        while_repeating(SAMPLE_INTERVAL, || drop(watch.sample()), || script(watch))
    }

    /// All since the last call.
    pub(crate) fn take(&self) -> Waits {
        mem::take(&mut self.sample())
    }

    /// Returns false if a guest is still stalled after `limit`.
    pub(crate) fn await_no_stall(&self, limit: Duration) -> Result<bool, Error> {
        interrupt::sleep(LOOK_BACK)?;
        let has_none = || {
            let waits = self.sample();
            let mut latest = waits.samples.iter().rev().take_while(|(at, _)| at.elapsed() < LOOK_BACK);
            Ok(latest.all(|&(_, wait)| wait < STALL))
        };
        interrupt::within(limit, has_none)
    }

    fn sample(&self) -> MutexGuard<'_, Waits> {
        let mut waits = self.waits.lock().expect("sampling does not panic");
        let latest = self.load.take_latencies();
        waits.samples.push((Instant::now(), latest.longest));
        waits.latencies.add(&latest);
        waits
    }
}

impl Waits {
    /// The longest wait, if nothing before `moment` counts.
    pub(crate) fn longest_since(&self, moment: Instant) -> Duration {
        let counted = self.samples.iter().map(|&(at, wait)| wait.min(at.saturating_duration_since(moment)));
        counted.max().unwrap_or_default()
    }
}

/// Runs `script`, while another thread calls `look` at intervals, and once more at the end.
pub(crate) fn while_repeating<T>(
    interval: Duration,
    mut look: impl FnMut() + Send,
    script: impl FnOnce() -> T,
) -> T {
    thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                look();
            }
            look();
        });
        script()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_only_from_the_given_moment_and_a_later_one_in_full() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let samples =
            [(9, 9), (12, 12), (13, 0), (20, 2)].map(|(at, wait)| (start + at * second, wait * second));
        let waits = Waits { samples: samples.into(), ..Waits::default() };

        let longest = [0, 9, 11, 30].map(|moment| waits.longest_since(start + moment * second).as_secs());
        assert_eq!(longest, [12, 3, 2, 0]);
    }
}
