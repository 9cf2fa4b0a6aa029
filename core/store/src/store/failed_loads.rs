//! Table pages that the drive has failed to read.
//!
//! The operations that need such a page wait while it is tried again. Each round begins with a probe: a read of a
//! superblock. A failure counts against the page only if the probe has succeeded, so a drive that fails all reads
//! loses nothing, however long for.
//!
//! A page that keeps failing is kept as [`unreadable`](crate::unreadable). Its operations then fail at once, and
//! each has it tried once more in the next round.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_store_api::{OpError, Outcome};
use paddock_types::{ObjectId, Time};

use super::{Attempt, Store};
use crate::layout::{PAGE, SUPERBLOCKS};
use crate::table_cache::PageState;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A page counts as unreadable once it has failed this often.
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
    /// The time that the store was last told.
    now: Time,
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

    /// Adds a load to the round that is planned, or else plans one for an interval from now.
    fn try_later(&mut self, load: Load) {
        if self.waiting.is_empty() {
            self.next_round = self.now + ROUND_INTERVAL;
        }
        self.waiting.insert(load.page, load);
    }

    /// Begins a round if one is due, and returns the page to probe.
    pub(super) fn begin_round(&mut self, now: Time) -> Option<u64> {
        self.now = now;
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
            self.contents.loaded(object, part, page, outcome);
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
            let state = self.contents.touch_page(page);
            if current == Some(page) && matches!(state, PageState::NotLoaded | PageState::Unreadable) {
                self.ios.load(load, self.wal.segment);
                // Too many loads were in flight. No operation would start this one again.
                if state == PageState::Unreadable && !self.ios.is_loading(page) {
                    self.failed_loads.waiting.insert(page, load);
                }
            }
        }
        self.queue.should_retry = true;
    }

    /// Fails an operation that needs an unreadable page of the object's table.
    pub(super) fn fail_unreadable(&mut self, object: ObjectId, token: Option<u64>) -> Attempt {
        self.retry_unreadable(object);
        self.done.extend(token.map(|token| (token, Err(OpError::Unreadable))));
        Attempt::Over
    }

    /// Has the next round try the object's unreadable pages.
    fn retry_unreadable(&mut self, object: ObjectId) {
        for (page, unreadable) in self.contents.unreadable.iter().filter(|(_, page)| page.object == object) {
            let load = Load { object, part: unreadable.part, page, failures: MAX_FAILURES - 1 };
            self.failed_loads.try_later(load);
        }
    }
}
