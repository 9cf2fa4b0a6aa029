//! The layers together, and the only two ways to change them: a commit, and a note in the journal.

use std::collections::VecDeque;
use std::iter;
use std::ops::RangeInclusive;

use paddock_types::{BlockRange, Digest, DigestKey, ObjectId, SlotId, Watermark, whole_slot};

use super::uncommitted::Uncommitted;
use super::upkeep::Suspects;
use crate::allocator::Allocator;
use crate::format::Superblock;
use crate::index::Status;
use crate::index::change::{self, Change, run};
use crate::index::edit::Edit;
use crate::index::group::Key;
use crate::index::map::Map;
use crate::log::{Log, Position};

#[derive(Debug)]
pub(super) struct State {
    pub(super) superblock: Superblock,
    pub(super) log: Log,
    pub(super) allocator: Allocator,
    pub(super) map: Map,
    /// Present during a search for leaked pages.
    pub(super) suspects: Option<Suspects>,
    /// What has been recorded and freed since the checkpoints last took these counts.
    pub(super) recorded_bytes: u64,
    pub(super) retired_pages: u64,
    /// A note has been made since the last checkpoint began.
    pub(super) has_notes: bool,
    /// The groups that were changed last, and whose leaves are thus likely to be in memory.
    pub(super) last_changed: VecDeque<Key>,
    /// Something waits for pages to become free.
    pub(super) is_starved: bool,
    uncommitted: Uncommitted,
    /// The last commit that a barrier waits for.
    awaited: u64,
    watermark: Watermark,
    /// The commits that will advance the watermark.
    next_watermarks: VecDeque<(u64, Watermark)>,
}

/// Why something is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Operation,
    /// An operation that no barrier waits for.
    UnawaitedOperation,
    /// It leaves the watermark alone, so that a drive from an old copy cannot catch up with its own by itself.
    Upkeep,
}

/// Who wants pages. Each leaves some for those below it, and all leave enough for the next checkpoint. So
/// whatever frees pages can always go on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Need {
    Data(u64),
    Leaves(u64),
    Record,
}

const MAX_LAST_CHANGED: usize = 64;
/// Twice what the largest record takes in the journal.
const MARGIN_PAGES: u64 = 128;
/// The most that is ever left free for others.
pub(super) const MAX_MARGIN_PAGES: u64 = 3 * MARGIN_PAGES;

impl State {
    pub(super) fn new(superblock: Superblock, log: Log, allocator: Allocator, map: Map) -> Self {
        Self {
            watermark: watermark_of(map.index.status(), &superblock),
            superblock,
            log,
            allocator,
            map,
            suspects: None,
            recorded_bytes: 0,
            retired_pages: 0,
            has_notes: false,
            last_changed: VecDeque::new(),
            is_starved: false,
            uncommitted: Uncommitted::default(),
            awaited: 0,
            next_watermarks: VecDeque::new(),
        }
    }

    pub(super) fn key(&self) -> DigestKey {
        self.superblock.keys.digests
    }

    pub(super) fn status(&self) -> &Status {
        self.map.index.status()
    }

    pub(super) fn edit(&self) -> Edit {
        Edit::new(self.key())
    }

    /// Whether enough pages are free. If not, the store hurries to free some.
    pub(super) fn has_pages(&mut self, need: Need) -> bool {
        let pages = match need {
            Need::Data(0) | Need::Record => MARGIN_PAGES,
            Need::Leaves(pages) => pages + 2 * MARGIN_PAGES,
            Need::Data(pages) => pages + MAX_MARGIN_PAGES,
        };
        let has_pages = self.allocator.free_pages() >= pages + self.log.checkpoint_pages();
        self.is_starved |= !has_pages;
        has_pages
    }

    /// Whether a record without data may be committed now.
    pub(super) fn has_room(&mut self) -> bool {
        self.log.has_room() && self.has_pages(Need::Record)
    }

    /// Applies the changes, and adds them to the open commit, whose number it returns. `range` covers the blocks
    /// that they change in any object. The pages that they take must have come from the allocator.
    pub(super) fn commit(&mut self, cause: Cause, range: BlockRange, mut changes: Vec<Change>) -> u64 {
        let commit = self.log.open_commit();
        let is_counted = self.next_watermarks.back().is_some_and(|&(last, _)| last == commit);
        if cause != Cause::Upkeep && !is_counted {
            changes.push(Change::Commits(self.status().commits + 1));
        }
        for change in &changes {
            match *change {
                Change::Drop(first, last) => self.uncommitted.drop(commit, first..=last),
                Change::Object(id, new) => {
                    let old = self.map.index.object(id);
                    if old.is_live() {
                        self.uncommitted.write(commit, id, range, new.live_digest() - old.digest);
                    }
                }
                _ => {}
            }
        }
        let record = self.encode(&changes);
        let position = self.log.append(&record);
        self.apply(position, &changes);
        if cause != Cause::Upkeep {
            self.next_watermarks.pop_back_if(|_| is_counted);
            self.next_watermarks.push_back((commit, watermark_of(self.status(), &self.superblock)));
        }
        if cause != Cause::UnawaitedOperation {
            self.awaited = commit;
        }
        commit
    }

    /// Applies changes that alter no entry, and adds them to the journal alone.
    pub(super) fn note(&mut self, changes: &[Change]) {
        let record = self.encode(changes);
        let position = self.log.note(&record);
        self.has_notes = true;
        self.apply(position, changes);
    }

    /// Reveals the commits that have become safe.
    pub(super) fn catch_up(&mut self) {
        let safe = self.log.safe();
        self.uncommitted.forget_safe(safe);
        while let Some((_, watermark)) = self.next_watermarks.pop_front_if(|(commit, _)| *commit <= safe) {
            self.watermark = watermark;
        }
    }

    pub(super) fn watermark(&self) -> Watermark {
        self.watermark
    }

    /// The commit after which a barrier is over.
    pub(super) fn awaited(&self) -> u64 {
        self.awaited
    }

    /// The commit that must be safe before anything is revealed about these blocks.
    pub(super) fn last_change(&self, object: ObjectId, range: BlockRange) -> u64 {
        self.uncommitted.last_change(object, range)
    }

    /// The objects and their digests, as of the safe commits.
    pub(super) fn objects(&self, ids: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Digest)> {
        let mut present =
            self.map.index.objects(ids.clone()).map(|(id, it)| (id, it.live_digest())).peekable();
        let mut hidden = self.uncommitted.differences(ids).peekable();
        let objects = iter::from_fn(move || {
            let id = present.peek().into_iter().chain(hidden.peek()).map(|&(id, _)| id).min()?;
            let digest = present.next_if(|it| it.0 == id).unwrap_or_default().1;
            Some((id, digest - hidden.next_if(|it| it.0 == id).unwrap_or_default().1))
        });
        objects.filter(|&(_, digest)| digest != Digest::EMPTY)
    }

    pub(super) fn slot_digest(&self, slot: SlotId) -> Digest {
        self.map.index.slot_digest(slot) - self.uncommitted.differences(whole_slot(slot)).map(|it| it.1).sum()
    }

    /// The taken pages that nothing accounts for, because the leaves that named them are gone.
    pub(super) fn leaked_pages(&self) -> u64 {
        self.allocator.taken_pages().saturating_sub(self.accounted_pages())
    }

    pub(super) fn check_invariants(&self) {
        self.log.check_invariants();
        self.uncommitted.check_invariants(self.log.safe(), self.log.latest());
        assert_eq!(self.allocator.pages(), self.status().pages);
        assert!(self.allocator.free_pages() >= self.log.checkpoint_pages(), "no checkpoint could begin");
        // A search for leaks may free what an object that has not been added up again still counts.
        if self.map.index.untidy().is_empty() {
            assert!(self.allocator.taken_pages() >= self.accounted_pages(), "a page in use is not taken");
        }
    }

    fn accounted_pages(&self) -> u64 {
        let (index, totals) = (&self.map.index, self.map.index.totals());
        self.superblock.first_free_page() + totals.data_pages + totals.dropped_pages + 2 * index.leaf_count()
    }

    pub(super) fn encode(&mut self, changes: &[Change]) -> Vec<u8> {
        let record = change::encode(changes);
        self.recorded_bytes += record.len() as u64;
        record
    }

    fn apply(&mut self, position: Position, changes: &[Change]) {
        for change in changes {
            self.map.index.apply(change);
            if let Change::Free(first, count) = *change {
                self.allocator.retire(position, run(first, count));
                self.retired_pages += u64::from(count);
            }
            if let Change::Delta(key, _) = *change {
                self.last_changed.truncate(MAX_LAST_CHANGED - 1);
                self.last_changed.push_front(key);
            }
            if let Some(suspects) = &mut self.suspects {
                suspects.observe(change);
            }
        }
    }
}

pub(super) fn watermark_of(status: &Status, superblock: &Superblock) -> Watermark {
    Watermark { boot: status.boot, commits: status.commits, store: superblock.store }
}
