//! Decides when links move between data threads. One thread makes the fullest batches, so a further thread is used
//! only while one is not enough.
//!
//! Load is measured in processor time. A thread that waits for a core, for the replica's lock or for its drive would gain
//! nothing from another thread, and by this measure it does not look busy.

use std::mem;
use std::time::Duration;

use paddock_types::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::shared::MAX_DATA_THREADS;

const WINDOW: Duration = Duration::from_millis(100);
/// A thread with this load, in percent of a core, gives half of its work away.
const SPLIT_PERCENT: u32 = 85;
/// A thread splits only if its turns take this long. With short turns its batches can still grow, and its peers are
/// the bottleneck.
const LONG_TURN: Duration = Duration::from_micros(200);
/// The links go to a thread with at most this load, which can take half a core more.
const MAX_RECEIVER_PERCENT: u32 = 35;
/// Two threads whose loads add up to less than this become one again. The gap to [`SPLIT_PERCENT`] prevents flapping.
const JOIN_PERCENT: u32 = 65;
const JOIN_WINDOWS: u32 = 3;

/// Measures the load of the thread that owns it.
#[derive(Default)]
pub(super) struct LoadMeter {
    began: Time,
    used: Duration,
    turns: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct LoadSample {
    percent: u32,
    mean_turn: Duration,
}

#[derive(Default)]
pub(super) struct Loads([Load; MAX_DATA_THREADS]);

#[derive(Clone, Copy, Default)]
struct Load {
    at: Time,
    percent: u32,
    busy_windows: u32,
    idle_windows: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Stay,
    /// Start counting each link's traffic, because another window like this one leads to a split.
    MeasureLinks,
    /// Give half of the traffic to this thread.
    Split(usize),
    /// Give every link to this thread.
    Join(usize),
}

impl LoadMeter {
    pub(super) fn deadline(&self) -> Time {
        self.began + WINDOW
    }

    /// Counts a turn, and gives the load if that ends a window.
    pub(super) fn turn(&mut self, now: Time) -> Option<LoadSample> {
        self.turns += 1;
        if now < self.deadline() {
            return None;
        }
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let last = mem::replace(self, Self { began: now, used, turns: 0 });
        let percent = (used - last.used).as_micros() * 100 / (now - last.began).as_micros();
        Some(LoadSample { percent: percent.try_into().ok()?, mean_turn: (used - last.used) / last.turns })
    }
}

impl Loads {
    /// Records a thread's load, and decides what it should do with its links. `cores` is called only before a split.
    pub(super) fn decide(
        &mut self,
        now: Time,
        me: usize,
        LoadSample { percent, mean_turn }: LoadSample,
        cores: impl FnOnce() -> usize,
    ) -> Decision {
        let join = (0..me).find(|&lower| self.percent(now, lower) + percent < JOIN_PERCENT);
        let load = &mut self.0[me];
        let busy_windows =
            if percent >= SPLIT_PERCENT && mean_turn >= LONG_TURN { load.busy_windows + 1 } else { 0 };
        let idle_windows = if join.is_some() { load.idle_windows.saturating_add(1) } else { 0 };
        *load = Load { at: now, percent, busy_windows: busy_windows % 2, idle_windows };
        let (decision, to, given) = match (busy_windows, join) {
            (1, _) => return Decision::MeasureLinks,
            (2, _) => match (0..cores().min(MAX_DATA_THREADS))
                .find(|&other| self.percent(now, other) <= MAX_RECEIVER_PERCENT)
            {
                Some(to) => (Decision::Split(to), to, percent / 2),
                None => return Decision::Stay,
            },
            (_, Some(to)) if idle_windows >= JOIN_WINDOWS => (Decision::Join(to), to, percent),
            _ => return Decision::Stay,
        };
        // Count the links against their receiver at once, or other threads would pick it too before it measures again.
        self.0[to] = Load { at: now, percent: self.percent(now, to) + given, ..self.0[to] };
        decision
    }

    /// A thread that has stopped measuring is asleep.
    fn percent(&self, now: Time, thread: usize) -> u32 {
        let Load { at, percent, .. } = self.0[thread];
        if now - at <= 2 * WINDOW { percent } else { 0 }
    }
}

/// Splits items that are sorted by falling weight into two groups of about equal weight, and yields the group
/// without the heaviest item.
pub(super) fn lighter_half<T>(weighted: Vec<(T, usize)>) -> impl Iterator<Item = T> {
    let (mut kept, mut given) = (0, 0);
    weighted.into_iter().filter_map(move |(item, weight)| {
        if given < kept {
            given += weight;
            Some(item)
        } else {
            kept += weight;
            None
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(demand: u32, mean_turn: Duration) -> LoadSample {
        LoadSample { percent: demand.min(100), mean_turn }
    }

    /// Follows the decision for three seconds under each demand, in percent of a core, and counts the threads in use.
    fn threads_in_use<const N: usize>(cores: usize, mean_turn: Duration, demands: [u32; N]) -> [usize; N] {
        let (mut loads, mut now, mut shares) = (Loads::default(), Time::ZERO, [0; MAX_DATA_THREADS]);
        shares[0] = 1024;
        demands.map(|demand| {
            for me in (0..MAX_DATA_THREADS).cycle().take(30 * MAX_DATA_THREADS) {
                now += WINDOW / u32::try_from(MAX_DATA_THREADS).unwrap();
                let (to, given) = match shares[me] {
                    0 => continue,
                    share => {
                        match loads.decide(now, me, sample(demand * share / 1024, mean_turn), || cores) {
                            Decision::Split(to) => (to, share / 2),
                            Decision::Join(to) => (to, share),
                            Decision::Stay | Decision::MeasureLinks => continue,
                        }
                    }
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
