//! The table pages that are in memory: those that wait for a checkpoint, and those used last.

use std::collections::BTreeMap;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::table::{Loaded, TablePage};

/// Pages go by their number on the device. One may be both dirty and frozen; the dirty one is newer.
#[derive(Debug)]
pub(crate) struct TableCache {
    /// Changed in this round.
    dirty: BTreeMap<u64, TablePage>,
    /// As the last round left them, until the checkpoint has written them.
    pub(crate) frozen: BTreeMap<u64, TablePage>,
    clean: LruCache<u64, Clean, FxBuildHasher>,
    /// Counts the calls of `trim`.
    turn: u64,
}

#[derive(Debug)]
struct Clean {
    /// None if it is rotten.
    page: Option<TablePage>,
    used_in: u64,
}

/// Ordered so that the worst of several pages is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Presence {
    Present,
    Absent,
    Rotten,
}

impl Default for TableCache {
    fn default() -> Self {
        let clean = LruCache::unbounded_with_hasher(FxBuildHasher);
        Self { dirty: BTreeMap::new(), frozen: BTreeMap::new(), clean, turn: 0 }
    }
}

impl TableCache {
    /// Looks for a page, and saves it from the next trim.
    pub(crate) fn touch(&mut self, number: u64) -> Presence {
        match self.clean.get_mut(&number) {
            Some(clean) => {
                clean.used_in = self.turn;
                if clean.page.is_some() { Presence::Present } else { Presence::Rotten }
            }
            None if self.dirty.contains_key(&number) || self.frozen.contains_key(&number) => {
                Presence::Present
            }
            None => Presence::Absent,
        }
    }

    pub(crate) fn get(&self, number: u64) -> Option<&TablePage> {
        match self.clean.peek(&number) {
            Some(clean) => clean.page.as_ref(),
            None => self.dirty.get(&number).or_else(|| self.frozen.get(&number)),
        }
    }

    /// The page must have been found. It is None if it is rotten.
    pub(crate) fn get_mut(&mut self, number: u64) -> Option<&mut TablePage> {
        if self.clean.peek(&number).is_some_and(|clean| clean.page.is_none()) {
            return None;
        }
        Some(self.dirty.entry(number).or_insert_with(|| {
            let clean = self.clean.pop(&number).and_then(|clean| clean.page);
            clean.or_else(|| self.frozen.get(&number).cloned()).expect("a table page was changed unread")
        }))
    }

    /// Replaces whatever an earlier user of the place has left in the cache.
    pub(crate) fn create(&mut self, number: u64, page: TablePage) {
        self.clean.pop(&number);
        self.dirty.insert(number, page);
    }

    pub(crate) fn insert(&mut self, number: u64, loaded: Loaded) {
        let page = match loaded {
            Loaded::Sound(page) => Some(page),
            Loaded::Mended(page) => return self.create(number, page),
            Loaded::Rotten => None,
        };
        self.clean.put(number, Clean { page, used_in: self.turn });
    }

    pub(crate) fn dirty_pages(&self) -> u64 {
        self.dirty.len() as u64
    }

    pub(crate) fn freeze(&mut self) {
        assert!(self.frozen.is_empty(), "a checkpoint began before the last one ended");
        self.frozen = std::mem::take(&mut self.dirty);
    }

    pub(crate) fn written(&mut self, number: u64) {
        let page = self.frozen.remove(&number).expect("only frozen pages are written");
        if !self.dirty.contains_key(&number) {
            self.insert(number, Loaded::Sound(page));
        }
    }

    /// Evicts down to the limit, but spares what was touched since the last trim: an operation that
    /// needs more pages than the limit must still come to have them all at once.
    pub(crate) fn trim(&mut self, most_pages: u64) {
        while self.clean.len() as u64 > most_pages
            && self.clean.peek_lru().is_some_and(|(_, clean)| clean.used_in < self.turn)
        {
            self.clean.pop_lru();
        }
        self.turn += 1;
    }
}
