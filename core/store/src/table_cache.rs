//! The table pages that are in memory: those that wait for a checkpoint or a sweep, and those used last.

use std::collections::BTreeMap;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::deltas::Noted;
use crate::table::{Entry, Loaded, TablePage};

/// Pages go by their number on the device. A frozen one may be dirty or noted too, and then that is newer.
#[derive(Debug)]
pub(crate) struct TableCache {
    /// To be written by this round's checkpoint.
    dirty: BTreeMap<u64, TablePage>,
    pub(crate) noted: Noted,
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
        Self { dirty: BTreeMap::new(), noted: Noted::default(), frozen: BTreeMap::new(), clean, turn: 0 }
    }
}

impl TableCache {
    /// Looks for a page, and saves it from the next trim.
    pub(crate) fn touch(&mut self, number: u64) -> Presence {
        if let Some(clean) = self.clean.get_mut(&number) {
            clean.used_in = self.turn;
            return if clean.page.is_some() { Presence::Present } else { Presence::Rotten };
        }
        if self.changed(number).is_some() || self.frozen.contains_key(&number) {
            Presence::Present
        } else {
            Presence::Absent
        }
    }

    pub(crate) fn get(&self, number: u64) -> Option<&TablePage> {
        match self.clean.peek(&number) {
            Some(clean) => clean.page.as_ref(),
            None => self.changed(number).or_else(|| self.frozen.get(&number)),
        }
    }

    fn changed(&self, number: u64) -> Option<&TablePage> {
        self.noted.get(number).or_else(|| self.dirty.get(&number))
    }

    /// Changes a page that has been found, unless it is rotten. Says whether the change needs a note.
    #[must_use]
    pub(crate) fn set(&mut self, number: u64, block: u16, entry: Entry, may_note: bool) -> bool {
        if may_note && let Some(page) = self.noted.get_mut(number) {
            page.set(block, entry);
            return true;
        }
        if let Some(page) = self.dirty.get_mut(&number) {
            page.set(block, entry);
            return false;
        }
        let Some(mut page) = self.take(number) else { return false };
        page.set(block, entry);
        if !may_note || self.noted.most_pages == 0 {
            self.dirty.insert(number, page);
            return false;
        }
        if self.noted.len() >= self.noted.most_pages {
            self.sweep();
        }
        self.noted.insert(number, page);
        true
    }

    fn take(&mut self, number: u64) -> Option<TablePage> {
        if self.clean.peek(&number).is_some_and(|clean| clean.page.is_none()) {
            return None;
        }
        let page = self.clean.pop(&number).and_then(|clean| clean.page).or_else(|| self.noted.remove(number));
        Some(page.or_else(|| self.frozen.get(&number).cloned()).expect("a table page was changed unread"))
    }

    /// Replaces whatever an earlier user of the place has left in the cache.
    pub(crate) fn create(&mut self, number: u64, page: TablePage) {
        self.clean.pop(&number);
        self.noted.remove(number);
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

    /// Has this round's checkpoint write the next noted page.
    pub(crate) fn sweep(&mut self) {
        self.dirty.extend(self.noted.sweep());
    }

    /// Drops a page whose table has been given up, lest it be written over the next user of the place.
    /// Says whether it was to be written.
    pub(crate) fn forget(&mut self, number: u64) -> bool {
        self.noted.remove(number).or_else(|| self.dirty.remove(&number)).is_some()
    }

    pub(crate) fn freeze(&mut self) {
        assert!(self.frozen.is_empty(), "a checkpoint began before the last one ended");
        self.frozen = std::mem::take(&mut self.dirty);
    }

    pub(crate) fn written(&mut self, number: u64) {
        let page = self.frozen.remove(&number).expect("only frozen pages are written");
        if self.changed(number).is_none() {
            self.insert(number, Loaded::Sound(page));
        }
    }

    /// Evicts down to the limit, but spares what was touched since the last trim: an operation that
    /// needs more pages than the limit must still come to have them all at once.
    pub(crate) fn trim(&mut self, most_pages: u64) {
        while self.clean.len() as u64 > most_pages.saturating_sub(self.noted.len())
            && self.clean.peek_lru().is_some_and(|(_, clean)| clean.used_in < self.turn)
        {
            self.clean.pop_lru();
        }
        self.turn += 1;
    }
}
