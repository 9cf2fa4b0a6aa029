//! Decides when the file is compacted because a restart would take long to replay it.
//!
//! A few bytes of the log can create a disk or begin a wave, so the file's size does not show that. Such entries come in
//! bursts, during which the nodes are busy, and the compaction waits until the burst is over.

use std::ops::Range;
use std::time::Duration;

use paddock_membership::{Entry, State};
use paddock_types::Time;

use crate::Config;

/// Writing this much of a snapshot takes about as long as one unit of [work](State::work_of).
const SNAPSHOT_BYTES_PER_WORK: usize = 4;
/// A small state is not compacted for less than the work of this many full entries.
const MIN_FULL_ENTRIES: usize = 8;
/// An entry with this fraction of a full one's work prolongs a burst.
const BURST_FRACTION: usize = 16;
/// Each node draws its own delay, so that they do not all compact at once.
const DELAY_MS: Range<u64> = 3_000..25_000;

pub(crate) struct ReplayDebt {
    entry_work: usize,
    delay: Duration,
    /// Of the entries that this process has installed since the file's snapshot.
    work: usize,
    due: Time,
}

impl ReplayDebt {
    pub(crate) fn new(config: &Config) -> Self {
        let delay = Duration::from_millis(fastrand::Rng::with_seed(config.session.0).u64(DELAY_MS));
        Self { entry_work: config.tuning.entry_work, delay, work: 0, due: Time::NEVER }
    }

    pub(crate) fn add(&mut self, now: Time, state: &State, entry: &Entry) {
        let work: usize = entry.proposals.iter().map(|it| state.work_of(&it.event)).sum();
        self.work += work;
        let limit =
            (state.estimated_bytes() / SNAPSHOT_BYTES_PER_WORK).max(self.entry_work * MIN_FULL_ENTRIES);
        if self.work > limit && (self.due == Time::NEVER || work > self.entry_work / BURST_FRACTION) {
            self.due = now + self.delay;
        }
    }

    pub(crate) fn take_if_due(&mut self, now: Time) -> bool {
        let is_due = self.due <= now;
        if is_due {
            self.clear();
        }
        is_due
    }

    pub(crate) fn clear(&mut self) {
        (self.work, self.due) = (0, Time::NEVER);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
