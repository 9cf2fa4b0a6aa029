//! Table pages that the drive has failed to read.
//!
//! Giving up a table page costs the stamps of its blocks for good, so the operations that need the page wait
//! while it is tried again. Each round begins with a probe: a read of a superblock. A failure counts against
//! the page only if the probe has succeeded, so a drive that fails all reads loses nothing, however long for.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_store_api::Outcome;
use paddock_types::{ObjectId, Time};

use super::Store;
use crate::layout::{PAGE, SUPERBLOCKS};
use crate::pages;
use crate::table_cache::PageState;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A page counts as corrupt once it has failed this often.
const MAX_FAILURES: u8 = 10;

/// A read of one page of an object's table.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    pub(super) object: ObjectId,
    pub(super) part: u8,
    pub(super) page: u64,
    /// How often it has failed so far.
    pub(super) failures: u8,
}

#[derive(Debug, Default)]
pub(super) struct FailedLoads {
    /// The loads that wait for the next round, by page.
    waiting: BTreeMap<u64, Load>,
    next_round: Time,
    is_probing: bool,
    /// The rounds alternate between the superblocks, because one of them may be unreadable itself.
    superblock: usize,
}

impl FailedLoads {
    pub(super) fn contains(&self, page: u64) -> bool {
        self.waiting.contains_key(&page)
    }

    pub(super) fn deadline(&self) -> Time {
        if self.waiting.is_empty() || self.is_probing { Time::NEVER } else { self.next_round }
    }

    /// Begins a round if one is due, and returns the page to probe.
    pub(super) fn begin_round(&mut self, now: Time) -> Option<u64> {
        if now < self.deadline() {
            return None;
        }
        (self.is_probing, self.next_round) = (true, now + ROUND_INTERVAL);
        self.superblock = (self.superblock + 1) % SUPERBLOCKS.len();
        Some(SUPERBLOCKS[self.superblock])
    }
}

impl Store {
    pub(super) fn load_finished(&mut self, load: Load, outcome: Outcome) {
        let Load { object, part, page, failures } = load;
        if matches!(outcome, Outcome::Unreadable) && failures + 1 < MAX_FAILURES {
            if failures == 0 {
                tracing::warn!(
                    offset = page * PAGE,
                    "the drive failed to read a page of stamps, and is asked again"
                );
            }
            self.failed_loads.waiting.insert(page, Load { failures: failures + 1, ..load });
        } else {
            self.contents.loaded(object, part, page, &pages::from_outcome(outcome, 1));
        }
        self.queue.should_retry = true;
    }

    pub(super) fn probe_finished(&mut self, outcome: &Outcome) {
        self.failed_loads.is_probing = false;
        if matches!(outcome, Outcome::Unreadable) {
            return;
        }
        for (page, load) in std::mem::take(&mut self.failed_loads.waiting) {
            let current = self.contents.index.get(load.object).and_then(|record| record.page(load.part));
            if current == Some(page) && self.contents.tables.touch(page) == PageState::NotLoaded {
                self.ios.load(load, self.wal.segment);
            }
        }
        self.queue.should_retry = true;
    }
}
