//! Looks entries up in the deltas and the leaves, and has the leaves read that are missing.

use bytes::Bytes;
use paddock_store_api::Outcome;
use paddock_types::{BlockRange, ObjectId};
use smallvec::{SmallVec, smallvec};

use super::cache::{Cache, Fault, LeafRead, Obstacle};
use super::group::{self, Entry, Key, overlaps};
use super::leaf::{self, Leaf};
use super::{Index, Object};
use crate::format::{self, Kind, Superblock};

#[derive(Debug)]
pub(crate) struct Map {
    pub(crate) index: Index,
    pub(crate) cache: Cache,
    leaf_key: format::Key,
    /// Counts the scrubs, and wraps around.
    scrub: u8,
}

/// What is known of the blocks of a range.
#[derive(Debug)]
pub(crate) struct Lookup {
    pub(crate) entries: SmallVec<[Option<Entry>; 1]>,
    /// Why some are not known.
    pub(crate) obstacle: Option<Obstacle>,
}

impl Lookup {
    /// The entries, of which an unknown one counts as unwritten.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Entry> {
        self.entries.iter().map(|entry| entry.unwrap_or_default())
    }
}

impl Map {
    pub(crate) fn new(index: Index, superblock: &Superblock) -> Self {
        Self { index, cache: Cache::default(), leaf_key: superblock.key(Kind::Leaf), scrub: 0 }
    }

    /// The entries of an object that counts as unwritten if it is dropped.
    pub(crate) fn live_entries(&mut self, id: ObjectId, range: BlockRange) -> Lookup {
        self.entries((id, self.index.live_object(id)), range)
    }

    pub(crate) fn entries(&mut self, (id, object): (ObjectId, Object), range: BlockRange) -> Lookup {
        let mut lookup = Lookup { entries: smallvec![None; range.count().into()], obstacle: None };
        for overlap in overlaps(range) {
            let (key, entries) = (Key::new(id, overlap.part), &mut lookup.entries[overlap.in_range]);
            if object.has(overlap.part) {
                if let Some(delta) = self.index.deltas.get(&key) {
                    group::fill(delta.bytes(), overlap.first, entries);
                }
                let leaf = entries.contains(&None).then(|| self.index.leaf_of(key)).flatten();
                match leaf.map(|(first, leaf)| self.leaf(first, leaf)) {
                    Some(Ok(page)) => {
                        group::fill(leaf::find(&page, key).unwrap_or_default(), overlap.first, entries)
                    }
                    Some(Err(obstacle)) => {
                        lookup.obstacle = lookup.obstacle.max(Some(obstacle));
                        continue;
                    }
                    None => {}
                }
            }
            entries.iter_mut().for_each(|entry| _ = entry.get_or_insert_default());
        }
        lookup
    }

    /// Begins to read the leaves that these blocks may need.
    pub(crate) fn read_ahead(&mut self, id: ObjectId, range: BlockRange) {
        let object = self.index.object(id);
        for overlap in overlaps(range).filter(|overlap| object.has(overlap.part)) {
            let key = Key::new(id, overlap.part);
            if self.index.needs_leaf(key) {
                self.read_leaf_ahead(key);
            }
        }
    }

    /// Begins to read the leaf of this group.
    pub(crate) fn read_leaf_ahead(&mut self, key: Key) {
        if let Some((first, leaf)) = self.index.leaf_of(key).filter(|&(first, _)| !self.cache.touch(first)) {
            let _ = self.leaf(first, leaf);
        }
    }

    pub(crate) fn leaf(&mut self, first: Key, leaf: Leaf) -> Result<Bytes, Obstacle> {
        self.cache.get(first).ok_or_else(|| {
            let is_scrubbed = leaf.scrub == self.scrub;
            if !is_scrubbed {
                self.index.leaves.insert(first, Leaf::new(leaf.pages(), leaf.checksum(), self.scrub));
            }
            self.cache.load(first, leaf, if is_scrubbed { 1 } else { 2 })
        })
    }

    /// What the index is to keep of a leaf that is written to these pages.
    pub(crate) fn describe(&self, pages: [format::Page; 2], page: &[u8]) -> Leaf {
        Leaf::new(pages, self.leaf_key.checksum(page), self.scrub)
    }

    /// Has the next round try the unreadable leaves of these blocks once more.
    pub(crate) fn retry(&mut self, id: ObjectId, range: BlockRange) {
        for overlap in overlaps(range) {
            let leaf = self.index.leaf_of(Key::new(id, overlap.part));
            if let Some((first, _)) =
                leaf.filter(|&(first, _)| self.cache.fault(first) == Some(Fault::Unreadable))
            {
                self.cache.retry(first);
            }
        }
    }

    pub(crate) fn finish_read(&mut self, read: LeafRead, outcome: Outcome) {
        if !self.cache.awaits(read) {
            return;
        }
        let is_sound = |page: &[u8]| {
            let keys = self.index.keys_of_leaf(read.first);
            self.leaf_key.checksum(page) == read.leaf.checksum()
                && leaf::is_valid(page, keys.start, keys.end, self.index.status.pages)
        };
        let outcome = match outcome {
            // A buffer for direct I/O takes twice its length.
            Outcome::Read(page) if is_sound(&page) => Ok(Bytes::copy_from_slice(&page)),
            Outcome::Read(_) => Err(Fault::Corrupt),
            _ => Err(Fault::Unreadable),
        };
        self.cache.finish_read(read, outcome);
    }

    /// Both copies of each leaf are read again when it is next needed.
    pub(crate) fn begin_scrub(&mut self) {
        self.scrub = self.scrub.wrapping_add(1);
        self.cache.clear();
    }
}
