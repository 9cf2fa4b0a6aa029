//! How much background work a store may have at once: what its drive has to spare.
//!
//! A store's answers take very different times even when nothing is queued, since one finds its leaf in memory and the next
//! waits for a commit. Judged one by one against the fastest, as an [`AdaptiveWindow`](paddock_types::AdaptiveWindow) does,
//! most would be late at any width. So this window judges a *round* of answers together. It narrows in two cases:
//!
//! | The round shows that | Because |
//! | --- | --- |
//! | even the quickest eighth is slower than the usual median | a queue stands, so the drive has nothing to spare |
//! | the median is half as long again as usual | the bursts are so large that guests feel them |

use std::time::Duration;

/// A round has at least this many answers, and twice the window's work. So most were submitted under its width.
const ROUND_ANSWERS: usize = 16;
/// After so many rounds the window narrows to a quarter. It would otherwise keep a queue that it had taken for the drive's speed.
const ROUNDS_PER_PROBE: u32 = 128;
/// The window never widens at answers that take longer. Stores that share a device each take the others' queue for its speed.
const LONGEST: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(crate) struct BackgroundWindow {
    narrowest: u64,
    width: u64,
    /// The median time of an answer without this window's queue. `None` before the first round.
    usual: Option<Duration>,
    round: Round,
    rounds: u32,
}

#[derive(Debug, Default)]
struct Round {
    times: Vec<Duration>,
    work: u64,
    /// Prompt answers say nothing about a width that was not tried.
    was_full: bool,
}

impl BackgroundWindow {
    pub(crate) fn new(narrowest: u64) -> Self {
        Self { narrowest, width: narrowest, usual: None, round: Round::default(), rounds: 0 }
    }

    /// Whether more may start. Something always may if nothing is under way, so nothing starves.
    pub(crate) fn has_room(&self, under_way: u64) -> bool {
        under_way < self.width
    }

    /// How long the store usually takes.
    pub(crate) fn usual(&self) -> Duration {
        self.usual.unwrap_or_default().min(LONGEST)
    }

    /// Takes some work that has ended. `under_way` includes it.
    pub(crate) fn observe(&mut self, work: u64, took: Duration, under_way: u64, slack: Duration) {
        // An answer from memory has met no queue, however long that is.
        if took.is_zero() {
            return;
        }
        self.round.times.push(took);
        self.round.work += work;
        self.round.was_full |= under_way >= self.width;
        if self.round.times.len() >= ROUND_ANSWERS && self.round.work >= 2 * self.width {
            self.end_round(slack);
        }
    }

    fn end_round(&mut self, slack: Duration) {
        let Round { mut times, work, was_full } = std::mem::take(&mut self.round);
        times.sort_unstable();
        let (quick, median) = (times[times.len() / 8], times[times.len() / 2]);
        let one_request = work / times.len() as u64;

        let usual = self.usual.get_or_insert(median);
        // What was usual has been mostly a queue, and some of that may be left.
        let probes_again = median < *usual / 2;
        if probes_again {
            *usual = median;
        } else if median < *usual {
            *usual -= (*usual - median) / 8;
        } else if self.width <= self.narrowest.max(one_request) {
            // Only the narrowest window cannot take its own queue for a slower drive.
            *usual = median;
        }
        let longest_median = LONGEST.min(*usual * 3 / 2 + slack);
        let is_late = quick > *usual + slack || median > longest_median;

        self.rounds = (self.rounds + 1) % ROUNDS_PER_PROBE;
        let step = |parts: u64| one_request.max(self.width / parts);
        let width = if self.rounds == 0 || probes_again {
            self.width / 4
        } else if is_late {
            self.width.saturating_sub(step(if median > 2 * longest_median { 2 } else { 8 }))
        } else if was_full {
            self.width + step(if median <= *usual + slack { 4 } else { 16 })
        } else {
            self.width
        };
        self.width = width.max(self.narrowest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: Duration = Duration::from_micros(100);

    /// The requests under way at each of the last 50,000 answers of a drive that has room for so many. Of five answers, one
    /// comes from memory, one takes a tenth of the drive's time, and one takes twice that time.
    fn settle(window: &mut BackgroundWindow, room: u32) -> Vec<u32> {
        let answer = |nth: usize| {
            let width = u32::try_from(window.width).unwrap();
            let took = REQUEST * room.max(width) * [0, 1, 10, 10, 20][nth % 5] / 10;
            window.observe(1, took, width.into(), REQUEST);
            width
        };
        Vec::from_iter((0..200_000).map(answer)).split_off(150_000)
    }

    #[test]
    fn the_window_fills_a_drive_whose_answers_vary_and_keeps_its_queue_short_also_when_the_drive_changes() {
        let mut window = BackgroundWindow::new(1);
        for room in [4, 200, 1, 20] {
            let settled = settle(&mut window, room);
            let used: u32 = settled.iter().map(|&width| width.min(room)).sum();
            assert!(used >= 45_000 * room, "{used} of room for {room}");
            assert!(settled.iter().all(|&width| width <= room * 2 + 2), "room for {room}");
        }
    }

    #[test]
    fn windows_that_share_a_device_do_not_outbid_each_other_for_ever() {
        let mut windows = [(); 8].map(|()| BackgroundWindow::new(1));
        for _ in 0..100_000 {
            let took = REQUEST * u32::try_from(windows.iter().map(|it| it.width).sum::<u64>()).unwrap();
            assert!(took < 2 * LONGEST);
            for window in &mut windows {
                window.observe(1, took, window.width, REQUEST);
            }
        }
    }
}
