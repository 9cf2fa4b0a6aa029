//! The data that frames have carried, until it lies on its own pages.
//!
//! Those writes are ordinary ones, which nobody waits for, and neighbours share a request. A checkpoint makes them
//! durable before it frees the ring.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::Action;

use crate::format::{PAGE, Page, joined_writes};

/// This many pages are written together. A guest's request may wait in the drive behind them all.
const BATCH_PAGES: usize = 32;

/// Counts the writes of a run.
pub(super) type WriteId = u64;

#[derive(Debug, Default)]
pub(super) struct Carried {
    /// Every page whose write has not finished.
    pages: BTreeMap<Page, Bytes>,
    gathered: Vec<(Page, Bytes)>,
    waiting: VecDeque<(WriteId, Action)>,
    unfinished: BTreeMap<WriteId, Range<Page>>,
    next_write: WriteId,
}

impl Carried {
    pub(super) fn push(&mut self, page: Page, bytes: Bytes) {
        self.pages.insert(page, bytes.clone());
        self.gathered.push((page, bytes));
        if self.gathered.len() >= BATCH_PAGES {
            self.send();
        }
    }

    pub(super) fn get(&self, page: Page) -> Option<&Bytes> {
        self.pages.get(&page)
    }

    /// Sends all pages on their way. Returns what to pass to [`Self::has_written`].
    pub(super) fn send(&mut self) -> WriteId {
        for write in joined_writes(mem::take(&mut self.gathered), false) {
            let Action::Write { offset, parts, .. } = &write else { unreachable!("it is a write") };
            self.unfinished.insert(self.next_write, offset / PAGE..offset / PAGE + parts.len() as u64);
            self.waiting.push_back((self.next_write, write));
            self.next_write += 1;
        }
        self.next_write
    }

    pub(super) fn has_written(&self, before: WriteId) -> bool {
        self.unfinished.range(..before).next().is_none()
    }

    pub(super) fn poll(&mut self) -> Option<(WriteId, Action)> {
        self.waiting.pop_front()
    }

    pub(super) fn complete(&mut self, id: WriteId) {
        for page in self.unfinished.remove(&id).expect("the write was sent") {
            self.pages.remove(&page);
        }
    }
}
