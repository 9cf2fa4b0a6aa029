//! Turns new entries for some blocks into the changes of one record.

use std::iter;

use paddock_types::{BlockRange, Digest, DigestKey, OBJECT_BLOCKS, ObjectId, Version};
use smallvec::SmallVec;

use super::change::{Change, runs};
use super::group::{Entry, GROUP_BLOCKS, Group, Key, NO_ENTRIES, overlaps};
use super::{Object, Standing};
use crate::format::Page;

/// A page that an edit's old entries name and its new ones do not is freed, and the reverse is taken.
#[derive(Debug)]
pub(crate) struct Edit {
    key: DigestKey,
    changes: Vec<Change>,
    old_pages: SmallVec<[Page; 4]>,
    new_pages: SmallVec<[Page; 4]>,
}

impl Edit {
    pub(crate) fn new(key: DigestKey) -> Self {
        Self { key, changes: Vec::with_capacity(6), old_pages: SmallVec::new(), new_pages: SmallVec::new() }
    }

    /// Gives the blocks of the range new entries, once for each object. A group ceases to exist if the range
    /// covers it, and none of its blocks is written.
    ///
    /// If the range is the whole object, that becomes [`Standing::Sound`]. Only then may old entries be unknown.
    /// Their pages stay taken.
    pub(crate) fn set(
        &mut self,
        (id, before): (ObjectId, Object),
        range: BlockRange,
        old: &[Option<Entry>],
        new: &[Entry],
    ) {
        let is_whole = range.count() == OBJECT_BLOCKS;
        let is_summed_anew = is_whole && (before.standing != Standing::Sound || old.contains(&None));
        let mut object =
            if is_summed_anew { Object { parts: before.parts, ..Object::default() } } else { before };
        for ((block, &old), &new) in range.iter().zip(old).zip(new) {
            let counted =
                if is_summed_anew { Entry::default() } else { old.expect("the old entries are known") };
            if counted != new {
                let digest = |version: Version| Digest::of_block(self.key, id, block, version);
                object.digest += digest(new.version()) - digest(counted.version());
                object.pages += u16::from(new.page.is_some());
                object.pages -= u16::from(counted.page.is_some());
            }
            if old != Some(new) {
                self.old_pages.extend(old.and_then(|old| old.page));
                self.new_pages.extend(new.page);
            }
        }
        let earlier_changes = self.changes.len();
        for overlap in overlaps(range) {
            let (old, new) = (&old[overlap.in_range.clone()], &new[overlap.in_range]);
            if new.iter().any(|entry| entry.is_written()) {
                object.parts |= 1 << overlap.part;
            } else if new.len() == GROUP_BLOCKS.into() {
                object.parts &= !(1 << overlap.part);
            }
            let changed: SmallVec<[_; 1]> =
                iter::zip(old, new).map(|(&old, &new)| Some(new).filter(|&new| old != Some(new))).collect();
            if changed.iter().all(Option::is_none) {
                continue;
            }
            let delta = if !object.has(overlap.part) {
                Group::encode(0, &NO_ENTRIES.map(|_| Some(Entry::default())))
            } else if before.has(overlap.part) {
                Group::encode(overlap.first, &changed)
            } else {
                // A new group's delta leaves nothing out, so that it needs no leaf.
                let mut entries = NO_ENTRIES.map(|_| Some(Entry::default()));
                iter::zip(&mut entries[overlap.first..], new).for_each(|(entry, &new)| *entry = Some(new));
                Group::encode(0, &entries)
            };
            self.changes.push(Change::Delta(Key::new(id, overlap.part), delta));
        }
        if object != before || self.changes.len() > earlier_changes {
            self.changes.push(Change::Object(id, object));
        }
    }

    /// Empty if nothing changes.
    pub(crate) fn finish(self) -> Vec<Change> {
        let Self { mut changes, mut old_pages, mut new_pages, .. } = self;
        old_pages.sort_unstable();
        new_pages.sort_unstable();
        let without = |pages: &[Page], others: &[Page]| -> SmallVec<[Page; 4]> {
            pages.iter().copied().filter(|page| others.binary_search(page).is_err()).collect()
        };
        changes
            .extend(runs(&without(&new_pages, &old_pages)).map(|(first, count)| Change::Take(first, count)));
        changes
            .extend(runs(&without(&old_pages, &new_pages)).map(|(first, count)| Change::Free(first, count)));
        changes
    }
}
