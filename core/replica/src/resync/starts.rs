//! Spaces the starts of paced tasks while the host is short of processor time.
//!
//! One epoch can give every drive a task for each of its slots. Most of those find nothing to copy, so the
//! [pacer](super::pacer) never slows them. But each costs two hosts some wakeups, and perhaps a handshake and a revert check.
//! Together they take every core that there is, and guests' requests and heartbeats then wait for seconds.
//!
//! So the drive's thread says how long it waits for a core, which is what each of its guests' requests does too. The gap
//! between two starts grows while that is long, and otherwise shrinks to nothing.

use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::Time;

use crate::context::Context;

/// The load grows with the square of the drives. Fewer than this have too few links to fill a host, and batch their queries.
const MANY_DRIVES: usize = 64;
/// A longer wait for a core widens the gap by half, and a shorter one narrows it by an eighth.
const LONG_WAIT: Duration = Duration::from_millis(3);
const MIN_GAP: Duration = Duration::from_millis(1);
/// Guests may keep a host busy for ever. So the gap is never wider than the first, nor so wide that the tasks which there are
/// would take longer than the second to start.
const MAX_GAP: Duration = Duration::from_millis(100);
const MAX_SPAN: Duration = Duration::from_secs(60);
/// Both are this many times as long while no levelling or returning drive's fill waits. After a cold start every drive of
/// the host has a task for each of its slots, and a guest's object is resynced out of turn anyway.
const UNHURRIED_FACTOR: u32 = 12;

#[derive(Debug, Default)]
pub(super) struct Starts {
    gap: Duration,
    last: Time,
}

impl Starts {
    /// Takes how long the drive's thread has lately waited for a core, each time that it woke.
    pub(super) fn observe(
        &mut self,
        cx: &Context<impl BlockStore>,
        wait: Duration,
        tasks: usize,
        is_urgent: bool,
    ) {
        let widest = widest_gap(tasks) * if is_urgent { 1 } else { UNHURRIED_FACTOR };
        self.gap = if cx.view.drives().len() < MANY_DRIVES {
            Duration::ZERO
        } else {
            next_gap(self.gap, wait, widest)
        };
    }

    /// A move at a catch-up's pace has opened, which must not wait out a gap that was set for other tasks.
    pub(super) fn hurry(&mut self) {
        self.gap = self.gap.min(MAX_GAP);
    }

    pub(super) fn begin(&mut self, now: Time) {
        self.last = now;
    }

    /// In a cold start no guest is served until the log has each drive's boot. The dials of all catch-ups at once would
    /// keep the voters from logging those.
    pub(super) fn may_begin(&self, cx: &Context<impl BlockStore>) -> bool {
        let is_cold = cx.view.are_most_catching_up() && cx.view.drives().len() >= MANY_DRIVES;
        self.next_at() <= cx.now && (!is_cold || cx.is_boot_logged())
    }

    pub(super) fn next_at(&self) -> Time {
        self.last + self.gap
    }
}

fn widest_gap(tasks: usize) -> Duration {
    MAX_GAP.min(MAX_SPAN / u32::try_from(tasks.max(1)).unwrap_or(u32::MAX))
}

fn next_gap(gap: Duration, wait: Duration, widest: Duration) -> Duration {
    let gap = if wait > LONG_WAIT { (gap * 3 / 2).max(wait) } else { gap * 7 / 8 };
    Some(gap.min(widest)).filter(|&gap| gap >= MIN_GAP).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host whose cores are full unless starts are `enough` apart. Returns the last hundred gaps.
    fn gaps(enough: Duration, tasks: usize) -> Vec<Duration> {
        let wait = |gap| if gap < enough { 4 * LONG_WAIT } else { LONG_WAIT / 4 };
        let gaps =
            std::iter::successors(Some(MAX_GAP), |&gap| Some(next_gap(gap, wait(gap), widest_gap(tasks))));
        gaps.skip(100).take(100).collect()
    }

    #[test]
    fn the_gap_settles_near_what_the_host_can_bear_and_ends_when_that_is_idle() {
        let enough = Duration::from_millis(30);
        assert!(gaps(enough, 100).iter().all(|&gap| (enough * 3 / 4..enough * 3 / 2).contains(&gap)));
        assert!(gaps(Duration::ZERO, 100).iter().all(Duration::is_zero));
    }

    #[test]
    fn a_host_that_is_always_busy_still_starts_all_its_levellings_within_a_minute() {
        for tasks in [1, 10_000] {
            assert!(
                gaps(Duration::MAX, tasks)
                    .iter()
                    .all(|&gap| gap * u32::try_from(tasks).unwrap() <= MAX_SPAN && gap <= MAX_GAP)
            );
        }
    }
}
