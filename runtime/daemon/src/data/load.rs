//! When links change threads. One thread makes the fullest batches, so another is used only while one is not enough.
//!
//! Load is processor time. A thread that waits for a core, for the hub or for its device would gain
//! nothing from another thread, and does not look busy.

use std::mem;
use std::time::Duration;

use paddock_types::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::shared::MOST_THREADS;

const WINDOW: Duration = Duration::from_millis(100);
/// A thread with this load, in percent of a core, gives half of its work away.
const BUSY: u32 = 85;
/// Only if its turns take this long, though. Short ones have room to grow, and its peers are the bottleneck.
const LONG_TURN: Duration = Duration::from_micros(200);
/// It gives it to one with at most this load, which can take half a core more.
const ROOMY: u32 = 35;
/// Two threads with less than this between them become one again. The gap to [`BUSY`] keeps that from flapping.
const SPARE: u32 = 65;
const SPARE_WINDOWS: u32 = 3;

/// Measures the load of the thread that owns it.
#[derive(Default)]
pub(super) struct Gauge {
    began: Time,
    used: Duration,
    turns: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    percent: u32,
    mean_turn: Duration,
}

#[derive(Default)]
pub(super) struct Loads([Load; MOST_THREADS]);

#[derive(Clone, Copy, Default)]
struct Load {
    at: Time,
    percent: u32,
    busy_windows: u32,
    spare_windows: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Advice {
    Stay,
    /// Start counting each link's traffic, because another window like this one leads to a split.
    Watch,
    /// Give half of the traffic to this thread.
    Split(usize),
    /// Give every link to this thread.
    Join(usize),
}

impl Gauge {
    pub(super) fn deadline(&self) -> Time {
        self.began + WINDOW
    }

    /// Counts a turn, and gives the load if that ends a window.
    pub(super) fn turn(&mut self, now: Time) -> Option<Reading> {
        self.turns += 1;
        if now < self.deadline() {
            return None;
        }
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let last = mem::replace(self, Self { began: now, used, turns: 0 });
        let percent = (used - last.used).as_micros() * 100 / (now - last.began).as_micros();
        Some(Reading { percent: percent.try_into().ok()?, mean_turn: (used - last.used) / last.turns })
    }
}

impl Loads {
    /// Notes a thread's load. `cores` is asked only when a thread is busy.
    pub(super) fn advise(
        &mut self,
        now: Time,
        me: usize,
        Reading { percent, mean_turn }: Reading,
        cores: impl FnOnce() -> usize,
    ) -> Advice {
        let join = (0..me).find(|&lower| self.percent(now, lower) + percent < SPARE);
        let load = &mut self.0[me];
        let busy_windows = if percent >= BUSY && mean_turn >= LONG_TURN { load.busy_windows + 1 } else { 0 };
        let spare_windows = if join.is_some() { load.spare_windows.saturating_add(1) } else { 0 };
        *load = Load { at: now, percent, busy_windows: busy_windows % 2, spare_windows };
        let (advice, to, given) = match (busy_windows, join) {
            (1, _) => return Advice::Watch,
            (2, _) => match (0..cores().min(MOST_THREADS)).find(|&other| self.percent(now, other) <= ROOMY) {
                Some(to) => (Advice::Split(to), to, percent / 2),
                None => return Advice::Stay,
            },
            (_, Some(to)) if spare_windows >= SPARE_WINDOWS => (Advice::Join(to), to, percent),
            _ => return Advice::Stay,
        };
        // Until the taker has measured again, nobody else must think that it still has that room.
        self.0[to] = Load { at: now, percent: self.percent(now, to) + given, ..self.0[to] };
        advice
    }

    /// A thread that has stopped measuring is asleep.
    fn percent(&self, now: Time, thread: usize) -> u32 {
        let Load { at, percent, .. } = self.0[thread];
        if now - at <= 2 * WINDOW { percent } else { 0 }
    }
}

/// Of things that come heaviest first, those that make up the lighter half.
pub(super) fn lighter_half<T>(weighted: Vec<(T, usize)>) -> impl Iterator<Item = T> {
    let (mut kept, mut given) = (0, 0);
    weighted.into_iter().filter_map(move |(thing, weight)| {
        let gives = given < kept;
        *(if gives { &mut given } else { &mut kept }) += weight;
        gives.then_some(thing)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(demand: u32, mean_turn: Duration) -> Reading {
        Reading { percent: demand.min(100), mean_turn }
    }

    /// Follows the advice for three seconds under each demand, in percent of a core, and counts the threads in use.
    fn threads_in_use<const N: usize>(cores: usize, mean_turn: Duration, demands: [u32; N]) -> [usize; N] {
        let (mut loads, mut now, mut shares) = (Loads::default(), Time::ZERO, [0; MOST_THREADS]);
        shares[0] = 1024;
        demands.map(|demand| {
            for me in (0..MOST_THREADS).cycle().take(30 * MOST_THREADS) {
                now += WINDOW / u32::try_from(MOST_THREADS).unwrap();
                let (to, given) = match shares[me] {
                    0 => continue,
                    share => match loads.advise(now, me, reading(demand * share / 1024, mean_turn), || cores)
                    {
                        Advice::Split(to) => (to, share / 2),
                        Advice::Join(to) => (to, share),
                        Advice::Stay | Advice::Watch => continue,
                    },
                };
                shares[me] -= given;
                shares[to] += given;
            }
            shares.iter().filter(|&&share| share > 0).count()
        })
    }

    #[test]
    fn threads_come_and_go_with_the_load() {
        assert_eq!(threads_in_use(8, LONG_TURN, [80, 150, 80, 300, 50]), [1, 2, 2, 4, 1]);
    }

    #[test]
    fn there_are_never_more_threads_than_cores() {
        assert_eq!(threads_in_use(1, LONG_TURN, [400]), [1]);
        assert_eq!(threads_in_use(2, LONG_TURN, [400]), [2]);
    }

    #[test]
    fn a_thread_that_is_busy_with_short_turns_gets_no_help() {
        assert_eq!(threads_in_use(8, LONG_TURN / 4, [100]), [1]);
    }

    #[test]
    fn a_thread_keeps_its_only_busy_link() {
        assert_eq!(lighter_half(vec![('a', 9)]).count(), 0);
        assert_eq!(String::from_iter(lighter_half(vec![('a', 9), ('b', 5), ('c', 4), ('d', 1)])), "bc");
    }
}
