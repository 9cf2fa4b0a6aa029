//! Fairness without limits: a busy disk keeps fewer requests in flight while a quiet one is about.
//!
//! A quiet disk's latency is the time that it queues behind others, in the gateway and on the nodes.
//! No scheduler here can reorder the nodes' queues, but it can keep them short. When every disk is
//! busy nobody gains from that, so none is held back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use paddock_types::Time;

/// How much of a disk's work may be on its way to the nodes, in units of [`weight`].
const FULL_DEPTH: u32 = 256;
/// As many as QEMU ever sends over NBD.
const POLITE_DEPTH: u32 = 16;
const WINDOW: Duration = Duration::from_millis(50);
/// A disk is quiet if its mean depth over a window is no more than this.
const QUIET_DEPTH: u32 = 2;
/// A disk is busy once it has been at the polite depth or above for most of so many windows.
/// That spares one which is merely popular, or is working off a hiccup: holding it back would make a
/// long queue of a short one.
const BUSY_WINDOWS: u32 = 10;
const BUSY_SHARE: f64 = 0.7;
const QUIET_REMEMBERED: Duration = Duration::from_millis(250);
const BYTES_PER_WEIGHT: u32 = 32 << 10;

/// Until when a quiet disk is about. All the workers share it, because they share the nodes.
#[derive(Clone, Debug, Default)]
pub(super) struct Courtesy(Arc<AtomicU64>);

/// One disk's work in flight.
#[derive(Debug, Default)]
pub(super) struct Depth {
    depth: u32,
    changed: Time,
    /// Rises with each window spent mostly deep, and falls faster with any other. One lull does not clear it.
    deep_windows: u32,
    window_start: Time,
    /// Depth times time, over the window. Divided by its length, that is the mean depth.
    occupancy: Duration,
    /// How much of the window it has spent at the polite depth or above.
    deep_for: Duration,
}

impl Courtesy {
    pub(super) fn is_owed(&self, now: Time) -> bool {
        now.as_micros() < self.0.load(Relaxed)
    }
}

impl Depth {
    pub(super) fn has_room(&self, now: Time, courtesy: &Courtesy) -> bool {
        self.depth < if self.is_polite(now, courtesy) { POLITE_DEPTH } else { FULL_DEPTH }
    }

    pub(super) fn is_polite(&self, now: Time, courtesy: &Courtesy) -> bool {
        self.deep_windows >= BUSY_WINDOWS && courtesy.is_owed(now)
    }

    pub(super) fn started(&mut self, now: Time, bytes: u32) {
        self.change(now, self.depth + weight(bytes));
    }

    pub(super) fn finished(&mut self, now: Time, bytes: u32, courtesy: &Courtesy) {
        self.change(now, self.depth - weight(bytes));
        let window = now - self.window_start;
        if window < WINDOW {
            return;
        }
        let was_deep = self.deep_for >= window.mul_f64(BUSY_SHARE);
        self.deep_windows = if was_deep {
            (self.deep_windows + 1).min(2 * BUSY_WINDOWS)
        } else {
            self.deep_windows.saturating_sub(3)
        };
        if self.occupancy <= window * QUIET_DEPTH && self.depth <= QUIET_DEPTH {
            courtesy.0.fetch_max((now + QUIET_REMEMBERED).as_micros(), Relaxed);
        }
        (self.window_start, self.occupancy, self.deep_for) = (now, Duration::ZERO, Duration::ZERO);
    }

    fn change(&mut self, now: Time, depth: u32) {
        // All that happens in one turn has the same time, so this is rare under load.
        if now != self.changed {
            let span = now - self.changed;
            self.occupancy += span * self.depth;
            self.deep_for += if self.depth >= POLITE_DEPTH { span } else { Duration::ZERO };
        }
        (self.depth, self.changed) = (depth, now);
    }
}

/// A small operation weighs one, and a large one roughly as many as it takes the time of.
fn weight(bytes: u32) -> u32 {
    1 + bytes / BYTES_PER_WEIGHT
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs disks for a second, each wanting so many requests in flight in each millisecond.
    /// Returns the depths that they end with.
    fn depths<const N: usize>(wanted: impl Fn(u64) -> [u32; N]) -> [u32; N] {
        let courtesy = Courtesy::default();
        let mut disks = [(); N].map(|()| Depth::default());
        for milli in 1..1000 {
            let now = Time::from_micros(milli * 1000);
            for (disk, wanted) in disks.iter_mut().zip(wanted(milli)) {
                (0..disk.depth).for_each(|_| disk.finished(now, 4096, &courtesy));
                while disk.depth < wanted && disk.has_room(now, &courtesy) {
                    disk.started(now, 4096);
                }
            }
        }
        disks.map(|disk| disk.depth)
    }

    #[test]
    fn a_busy_disk_is_held_back_only_for_a_quiet_one() {
        assert_eq!(depths(|_| [1000, 1]), [POLITE_DEPTH, 1]);
        assert_eq!(depths(|_| [1000, 0]), [FULL_DEPTH, 0]);
        assert_eq!(depths(|_| [1000, 64]), [FULL_DEPTH, 64]);
    }

    #[test]
    fn a_disk_that_is_deep_only_in_bursts_is_never_held_back() {
        assert_eq!(depths(|milli| [if milli % 2 == 1 { 200 } else { 4 }, 1]), [200, 1]);
        assert_eq!(depths(|milli| [if milli > 700 { 200 } else { 4 }, 1]), [200, 1]);
    }
}
