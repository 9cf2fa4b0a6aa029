//! Rewrites blocks in order once large reads have found them scattered.
//!
//! Each small overwrite moves its block to another page, so a large read of such data takes a request for nearly every
//! block. The read has the data in memory and has checked it, so putting it in order costs one write.

use bytes::Bytes;
use paddock_types::{BlockRange, ObjectId};
use rustc_hash::FxHashSet;

use super::super::plan::Plan;
use super::super::state::{MAX_MARGIN_PAGES, State};
use crate::index::group::Entry;

/// A shorter read gains little, and a longer rewrite would hold up the guests' writes behind it.
const READ_PAGES: std::ops::RangeInclusive<usize> = 32..=256;
/// Runs this short count as scattered. A small write adds at most two, so it leads to at most eight rewritten pages.
const SHORT_RUN_PAGES: usize = 4;
const MAX_REMEMBERED: usize = 16 << 10;

/// Sound blocks of one object, as a guest has read them.
#[derive(Debug)]
pub(crate) struct Scattered {
    pub(crate) object: ObjectId,
    pub(crate) range: BlockRange,
    pub(crate) entries: Vec<Entry>,
    /// That of the entries which have a page.
    pub(crate) data: Bytes,
}

#[derive(Debug, Default)]
pub(crate) struct Defragmenter {
    /// Where scattered reads have begun. What is read only once, as by a backup, is not worth the wear.
    seen: FxHashSet<(ObjectId, u16)>,
}

/// Whether a read of this many pages has taken too many requests.
pub(crate) fn is_scattered(pages: usize, requests: usize) -> bool {
    READ_PAGES.contains(&pages) && requests * SHORT_RUN_PAGES > pages
}

impl Defragmenter {
    /// Never waits: if the store is busy with writes or short of space, a later read will bring the blocks again.
    pub(crate) fn offer(&mut self, state: &mut State, Scattered { object, range, entries, data }: Scattered) {
        if self.seen.len() >= MAX_REMEMBERED {
            self.seen.clear();
        }
        let pages = entries.iter().filter_map(|entry| entry.page).count() as u64;
        let has_room = state.log.safe() == state.log.latest()
            && state.allocator.has_long_runs_for(pages)
            && state.allocator.free_pages() >= pages + 2 * MAX_MARGIN_PAGES + state.log.checkpoint_pages();
        if !self.seen.insert((object, range.start))
            && has_room
            && let Some(plan) = Plan::relocating(state, object, range, &entries)
        {
            self.seen.remove(&(object, range.start));
            plan.carry_out(state, &data);
        }
    }
}
