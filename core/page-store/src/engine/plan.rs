//! Works out what a write does to an object's entries, and how much space that takes.

use std::iter;

use bytes::Bytes;
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, Content, ObjectId, Version};
use smallvec::SmallVec;

use super::space::limits::{Amount, DELTA_FACTOR, JOURNAL_BYTES_PER_ITEM};
use super::state::{Cause, State};
use crate::format::{PAGE, Page};
use crate::index::cache::Obstacle;
use crate::index::group::{Entry, overlaps, whole_groups};
use crate::index::map::Lookup;
use crate::index::{DELTA_OVERHEAD_BYTES, Object, Standing};

/// The page of a block whose data has yet to be given one. No block can lie there.
const PENDING: Page = 0;
/// About what a run takes in a delta, and what each of its blocks adds if it has data.
const RUN_BYTES: u64 = 16;
const TAG_BYTES: u64 = 8;

/// Which version a block has after a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Winner {
    Higher,
    Given,
}

#[derive(Debug)]
pub(super) struct Plan {
    cause: Cause,
    id: ObjectId,
    object: Object,
    /// The blocks that were written, and those that were looked up.
    written: BlockRange,
    range: BlockRange,
    old: Lookup,
    new: SmallVec<[Entry; 1]>,
    /// For each block that needs a page, its place in `new`, and the number of its data among the write's.
    pending: SmallVec<[(usize, usize); 1]>,
    /// See [`Done::Outranked`](paddock_store_api::Done::Outranked).
    pub(super) is_outranked: bool,
}

impl Plan {
    /// A dropped object counts as unwritten, but must be tidied before the plan is carried out.
    pub(super) fn new(
        state: &mut State,
        id: ObjectId,
        blocks: &Blocks,
        winner: Winner,
    ) -> Result<Self, Obstacle> {
        let written = blocks.range();
        // Only an edit of a whole group can find that nothing is left of it.
        let range = if winner == Winner::Given { whole_groups(written) } else { written };
        let object = state.map.index.live_object(id);
        let old = state.map.entries((id, object), range);
        match old.obstacle {
            Some(Obstacle::Unreadable) if winner == Winner::Given && written == BlockRange::OBJECT => {}
            Some(obstacle) => return Err(obstacle),
            None => {}
        }
        let (mut new, mut pending, mut nth) = (SmallVec::<[_; 1]>::from_iter(old.iter()), SmallVec::new(), 0);
        let mut is_outranked = false;
        for (at, version) in (usize::from(written.start - range.start)..).zip(blocks.versions()) {
            let entry = &mut new[at];
            let wins = version > entry.version() || winner == Winner::Given && version != entry.version();
            is_outranked |= !wins && entry.version().outranks_in_generation(version);
            let mark = entry.mark.filter(|_| !wins);
            if wins || mark.is_some() && !version.is_damaged() && version > entry.stored {
                *entry = match version.content {
                    Content::Damaged => Entry { mark: Some((version.stamp, version.tag)), ..*entry },
                    _ => Entry { stored: version, page: version.has_data().then_some(PENDING), mark },
                };
                pending.extend(version.has_data().then_some((at, nth)));
            }
            nth += usize::from(version.has_data());
        }
        Ok(Self { cause: Cause::Operation, id, object, written, range, old, new, pending, is_outranked })
    }

    /// Gives blocks new pages and leaves their versions alone. `None` unless they are known to have these entries still.
    pub(super) fn relocating(
        state: &mut State,
        id: ObjectId,
        range: BlockRange,
        entries: &[Entry],
    ) -> Option<Self> {
        let object = state.map.index.live_object(id);
        let old = state.map.entries((id, object), range);
        if object.standing != Standing::Sound
            || old.obstacle.is_some()
            || !old.iter().eq(entries.iter().copied())
        {
            return None;
        }
        let pending = (0..entries.len()).filter(|&at| entries[at].page.is_some()).zip(0..).collect();
        Some(Self {
            cause: Cause::Upkeep,
            id,
            object,
            written: range,
            range,
            old,
            new: entries.into(),
            pending,
            is_outranked: false,
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.changes().next().is_none()
    }

    /// How many free pages it needs. Whatever it frees comes back only later.
    pub(super) fn pages(&self) -> u64 {
        self.pending.len() as u64
    }

    /// What the store holds more afterwards. The metadata of an overwrite is small beside its page, and counts only
    /// if the store `is_overdrawn`.
    pub(super) fn added(&self, is_overdrawn: bool) -> Amount {
        let count =
            |entries: &mut dyn Iterator<Item = Entry>| entries.filter_map(|entry| entry.page).count() as u64;
        let is_blind = self.old.obstacle.is_some();
        let before = if is_blind { self.object.pages.into() } else { count(&mut self.old.iter()) };
        let after = count(&mut self.new.iter().copied());
        let is_overwrite =
            self.changes().all(|(old, new)| !new.is_written() || old.is_none_or(|old| old.page.is_some()));
        if after < before
            || self.is_empty()
            || after == before && is_overwrite && (!is_overdrawn || after == 0)
        {
            return Amount::default();
        }
        let is_new = u64::from(self.object.parts == 0);
        let runs =
            self.new.chunk_by(|a, b| a.stored.stamp == b.stored.stamp && a.mark == b.mark).count() as u64;
        let groups = overlaps(self.written).count() as u64;
        let delta_bytes =
            groups * (DELTA_OVERHEAD_BYTES + RUN_BYTES) + runs * RUN_BYTES + self.pages() * TAG_BYTES;
        Amount {
            data_bytes: (after - before) * PAGE,
            metadata_bytes: is_new * JOURNAL_BYTES_PER_ITEM + delta_bytes * DELTA_FACTOR,
            objects: is_new,
        }
    }

    /// Adds the write to the open commit, whose number it returns.
    pub(super) fn carry_out(mut self, state: &mut State, data: &Bytes) -> u64 {
        let mut pending = &self.pending[..];
        while !pending.is_empty() {
            let pages = state.allocator.take(pending.len() as u64);
            let (placed, rest) = pending.split_at(pages.clone().count());
            iter::zip(placed, pages).for_each(|(&(at, _), page)| self.new[at].page = Some(page));
            for run in placed.chunk_by(|a, b| a.1 + 1 == b.1) {
                let (at, nth) = run[0];
                let page = self.new[at].page.expect("the block has just been placed");
                state.log.write(page, data.slice(nth * BLOCK_BYTES..(nth + run.len()) * BLOCK_BYTES));
            }
            pending = rest;
        }
        let mut edit = state.edit();
        edit.set((self.id, self.object), self.range, &self.old.entries, &self.new);
        state.commit(self.cause, self.written, edit.finish())
    }

    fn changes(&self) -> impl Iterator<Item = (Option<Entry>, Entry)> {
        iter::zip(self.old.entries.iter().copied(), self.new.iter().copied())
            .filter(|&(old, new)| old != Some(new))
    }
}

/// What is left of two layers' entries for a block when they become one. The first wins a tie.
///
/// Beneath a mark goes the highest content of either, and sound content before damaged.
pub(super) fn merged(first: Entry, second: Entry) -> Entry {
    let (winner, loser) = if second.version() > first.version() { (second, first) } else { (first, second) };
    let worth = |stored: Version| (matches!(stored.content, Content::Zero | Content::Data), stored);
    let is_better = winner.mark.is_some() && worth(loser.stored) > worth(winner.stored);
    if is_better { Entry { mark: winner.mark, ..loser } } else { winner }
}
