//! Tells a block device of each 4 MiB that has become free, so that it need not keep their bytes.
//!
//! While guests write, the lowest free chunks are about to be used again, and are spared.

use std::collections::BTreeSet;
use std::ops::Range;

use paddock_store_api::Action;

use crate::allocator::Allocator;
use crate::format::{PAGE, Page};

const CHUNK_PAGES: u64 = 1024;
/// One discard is in flight at a time, and has at most this many chunks.
const MAX_CHUNKS: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct Discards {
    /// The first pages of the chunks that were free when last seen.
    chunks: BTreeSet<Page>,
    /// These are held, so that nothing is written there meanwhile.
    in_flight: Option<Range<Page>>,
    /// What data had been given by each of the last reviews, the oldest first.
    given_pages: [u64; 4],
    /// No chunk is to be discarded before the next review.
    is_resting: bool,
}

impl Discards {
    /// Freeing fewer pages than this seldom frees a chunk.
    pub(crate) const MIN_PAGES: u64 = CHUNK_PAGES;

    pub(crate) fn note_freed(&mut self, allocator: &Allocator, pages: Range<Page>) {
        let chunks = (pages.start / CHUNK_PAGES..pages.end.div_ceil(CHUNK_PAGES)).map(|it| it * CHUNK_PAGES);
        self.chunks.extend(chunks.filter(|&chunk| allocator.is_free(chunk..chunk + CHUNK_PAGES)));
        self.is_resting = false;
    }

    /// Called after each checkpoint, and now and then. It spares as much as was written over the last three reviews,
    /// and nothing once the writes have stopped.
    pub(crate) fn review(&mut self, allocator: &Allocator) {
        let ([_, older @ .., last], now) = (self.given_pages, allocator.given_pages());
        self.given_pages = if now == last { [now; 4] } else { [older[0], older[1], last, now] };
        self.is_resting = false;
    }

    pub(crate) fn is_running(&self) -> bool {
        self.in_flight.is_some()
    }

    /// It holds at most half of the pages that the allocator can `spare`.
    pub(crate) fn poll(&mut self, allocator: &mut Allocator, spare: u64) -> Option<Action> {
        let most = (spare / 2).min(MAX_CHUNKS * CHUNK_PAGES);
        if self.is_running() || self.is_resting || most < CHUNK_PAGES {
            return None;
        }
        let is_free = |chunk: Page| allocator.is_free(chunk..chunk + CHUNK_PAGES);
        let mut spared = 0..(self.given_pages[3] - self.given_pages[0]) / CHUNK_PAGES;
        let is_over = |&chunk: &Page| !is_free(chunk) || spared.next().is_none();
        let start = self.chunks.extract_if(.., is_over).find(|&chunk| is_free(chunk));
        self.is_resting = start.is_none();
        let start = start?;
        let mut end = start + CHUNK_PAGES;
        while end + CHUNK_PAGES - start <= most && is_free(end) && self.chunks.remove(&end) {
            end += CHUNK_PAGES;
        }
        allocator.hold(start..end);
        self.in_flight = Some(start..end);
        Some(Action::Discard { offset: start * PAGE, length: (end - start) * PAGE })
    }

    pub(crate) fn complete(&mut self, allocator: &mut Allocator) {
        allocator.release(self.in_flight.take().expect("a discard is in flight"));
    }
}
