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
const POLITE_DEPTH: u32 = 32;
/// A disk is quiet or busy by its mean depth over a window. Between the two, it is left alone.
const WINDOW: Duration = Duration::from_millis(50);
const QUIET_DEPTH: u32 = 2;
const BUSY_DEPTH: u32 = POLITE_DEPTH / 2;
const QUIET_REMEMBERED: Duration = Duration::from_millis(250);
const BYTES_PER_WEIGHT: u32 = 32 << 10;

/// Until when a quiet disk is about. All the workers share it, because they share the nodes.
#[derive(Clone, Debug, Default)]
pub(super) struct Courtesy(Arc<AtomicU64>);

/// One disk's work in flight.
#[derive(Debug, Default)]
pub(super) struct Depth {
    depth: u32,
    is_busy: bool,
    window_start: Time,
    /// Weight times latency, summed over the window. Divided by its length, that is the mean depth.
    occupancy: Duration,
}

impl Depth {
    pub(super) fn has_room(&self, now: Time, courtesy: &Courtesy) -> bool {
        self.depth < if self.is_polite(now, courtesy) { POLITE_DEPTH } else { FULL_DEPTH }
    }

    pub(super) fn is_polite(&self, now: Time, courtesy: &Courtesy) -> bool {
        self.is_busy && now.as_micros() < courtesy.0.load(Relaxed)
    }

    pub(super) fn started(&mut self, bytes: u32) {
        self.depth += weight(bytes);
    }

    pub(super) fn finished(&mut self, now: Time, bytes: u32, latency: Duration, courtesy: &Courtesy) {
        self.depth -= weight(bytes);
        self.occupancy += latency * weight(bytes);
        let window = now - self.window_start;
        if window >= WINDOW {
            self.is_busy = self.occupancy >= window * BUSY_DEPTH;
            if self.occupancy <= window * QUIET_DEPTH && self.depth <= QUIET_DEPTH {
                courtesy.0.fetch_max((now + QUIET_REMEMBERED).as_micros(), Relaxed);
            }
            (self.window_start, self.occupancy) = (now, Duration::ZERO);
        }
    }
}

/// A small operation weighs one, and a large one roughly as many as it takes the time of.
fn weight(bytes: u32) -> u32 {
    1 + bytes / BYTES_PER_WEIGHT
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(1);

    /// Runs disks that each want so many requests in flight for a second, and returns the depths they end with.
    fn depths(wanted: &[u32]) -> Vec<u32> {
        let courtesy = Courtesy::default();
        let mut disks: Vec<Depth> = wanted.iter().map(|_| Depth::default()).collect();
        for now in (1..1000).map(|turn| Time::ZERO + LATENCY * turn) {
            for (disk, &wanted) in disks.iter_mut().zip(wanted) {
                (0..disk.depth).for_each(|_| disk.finished(now, 4096, LATENCY, &courtesy));
                while disk.depth < wanted && disk.has_room(now, &courtesy) {
                    disk.started(4096);
                }
            }
        }
        disks.iter().map(|disk| disk.depth).collect()
    }

    #[test]
    fn a_busy_disk_is_held_back_only_for_a_quiet_one() {
        assert_eq!(depths(&[1000, 1]), [POLITE_DEPTH, 1]);
        assert_eq!(depths(&[1000, 0]), [FULL_DEPTH, 0]);
        assert_eq!(depths(&[1000, 64]), [FULL_DEPTH, 64]);
    }
}
