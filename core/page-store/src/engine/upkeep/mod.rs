//! The store's background work. None of it advances the watermark.

mod checkpoints;
mod defragment;
mod discards;
mod flush;
mod leaks;
mod losses;
mod tidy;

use paddock_store_api::Action;

pub(super) use self::checkpoints::Checkpoints;
use self::defragment::Defragmenter;
pub(super) use self::defragment::{Scattered, is_scattered};
use self::discards::Discards;
use self::flush::Flusher;
use self::leaks::LeakSearch;
pub(super) use self::leaks::Suspects;
use self::losses::LostLeaves;
use self::tidy::Tidier;
pub(super) use self::tidy::tidy;
use super::Settings;
use super::reads::Reads;
use super::space::Space;
use super::state::{MAX_MARGIN_PAGES, State};
use crate::index::group::Key;
use crate::log::Position;

#[derive(Debug)]
pub(super) struct Upkeep {
    pub(super) checkpoints: Checkpoints,
    pub(super) defragmenter: Defragmenter,
    pub(super) flusher: Flusher,
    pub(super) lost_leaves: LostLeaves,
    /// How much is read at a time. At least one.
    pub(super) depth: u64,
    tidier: Tidier,
    leak_search: LeakSearch,
    /// `None` for a file, which keeps the space that it has been granted.
    discards: Option<Discards>,
}

/// Names a device operation of the background work.
#[derive(Clone, Copy, Debug)]
pub(super) enum Chore {
    Flush(Key),
    Discard,
}

impl Upkeep {
    pub(super) fn new(
        checkpoints: Checkpoints,
        settings: &Settings,
        capacity_bytes: u64,
        is_block_device: bool,
    ) -> Self {
        Self {
            checkpoints,
            defragmenter: Defragmenter::default(),
            flusher: Flusher::new(settings, capacity_bytes),
            lost_leaves: LostLeaves::default(),
            depth: 4,
            tidier: Tidier::default(),
            leak_search: LeakSearch::default(),
            discards: is_block_device.then(Discards::default),
        }
    }

    /// Does what waiting operations may need: frees the pages that no root and no read needs any more, and records
    /// the leaves that have failed.
    pub(super) fn collect(&mut self, state: &mut State, reads: &Reads) {
        if self.checkpoints.poll_covered(state) {
            self.discards.iter_mut().for_each(|discards| discards.review(&state.allocator));
        }
        let oldest_read = self.has_pages_to_collect(state).then(|| reads.oldest()).flatten();
        let unneeded = self.checkpoints.covered().min(oldest_read.unwrap_or(Position::MAX));
        while let Some(pages) = state.allocator.pop_retired(unneeded) {
            state.allocator.release(pages.clone());
            if let Some(discards) = &mut self.discards {
                discards.note_freed(&state.allocator, pages);
            }
        }
        if self.lost_leaves.advance(state) {
            self.tidier.retry();
            self.leak_search.retry();
        }
    }

    /// Whether some freed pages are needed by no root, but at most by a read.
    pub(super) fn has_pages_to_collect(&self, state: &State) -> bool {
        state.allocator.first_retired().is_some_and(|position| position < self.checkpoints.covered())
    }

    /// Goes on with all that can go on.
    pub(super) fn advance(&mut self, state: &mut State, space: &Space) {
        self.tidier.advance(state, &mut self.flusher, self.depth);
        self.flusher.advance(state, space, self.depth.try_into().unwrap_or(usize::MAX));
        self.leak_search.advance(state);
        self.checkpoints.advance(state);
    }

    /// Whether more pages will become free without any further operation.
    pub(super) fn expects_pages(&self, state: &State) -> bool {
        state.allocator.last_retired().is_some()
            || state.log.is_checkpointing()
            || state.map.index.totals().dropped_objects > 0
            || state.suspects.is_some()
            || self.flusher.is_writing()
            || self.discards.as_ref().is_some_and(Discards::is_running)
    }

    /// Called now and then, so that even in an idle store a crash does not undo a flush, no data depends on the ring
    /// for long, and a block device soon hears of freed space.
    pub(super) fn tick(&mut self, state: &State) {
        self.discards.iter_mut().for_each(|discards| discards.review(&state.allocator));
        if state.has_notes
            || state.log.has_data_in_ring()
            || self.discards.is_some() && state.retired_pages >= Discards::MIN_PAGES
        {
            self.checkpoints.request();
        }
    }

    pub(super) fn begin_scrub(&mut self) {
        self.checkpoints.request_lap();
        self.leak_search.retry();
    }

    pub(super) fn poll(&mut self, state: &mut State) -> Option<(Chore, Action)> {
        if let Some((name, write)) = self.flusher.poll() {
            return Some((Chore::Flush(name), write));
        }
        let spare =
            state.allocator.free_pages().saturating_sub(state.log.checkpoint_pages() + MAX_MARGIN_PAGES);
        Some((Chore::Discard, self.discards.as_mut()?.poll(&mut state.allocator, spare)?))
    }

    pub(super) fn complete(&mut self, state: &mut State, chore: Chore) {
        match chore {
            Chore::Flush(name) => self.flusher.complete(state, name),
            Chore::Discard => {
                self.discards.as_mut().expect("it is a block device").complete(&mut state.allocator)
            }
        }
    }
}
