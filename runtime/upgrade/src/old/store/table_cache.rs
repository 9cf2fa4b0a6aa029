//! The table pages that are in memory: those that wait for a checkpoint, those with deltas, and those used
//! last.

use std::collections::BTreeMap;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::old::store::deltas::DeltaPages;
use crate::old::store::table::{Entry, Loaded, TablePage};

/// Pages are keyed by their number on the device. A frozen page may also be dirty or have deltas, and that
/// copy is then the newer one.
#[derive(Debug)]
pub(crate) struct TableCache {
    /// To be written by this segment's checkpoint.
    dirty: BTreeMap<u64, TablePage>,
    pub(crate) delta_pages: DeltaPages,
    /// As the last segment left them, until the checkpoint has written them.
    pub(crate) frozen: BTreeMap<u64, TablePage>,
    clean: LruCache<u64, Clean, FxBuildHasher>,
    /// Counts the calls of `trim`.
    turn: u64,
}

#[derive(Debug)]
struct Clean {
    /// None if it is corrupt.
    page: Option<TablePage>,
    last_used_turn: u64,
}

/// Ordered so that the worst of several pages is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PageState {
    Cached,
    NotLoaded,
    Corrupt,
    /// See [`crate::old::store::unreadable`].
    Unreadable,
}

impl Default for TableCache {
    fn default() -> Self {
        let clean = LruCache::unbounded_with_hasher(FxBuildHasher);
        Self {
            dirty: BTreeMap::new(),
            delta_pages: DeltaPages::default(),
            frozen: BTreeMap::new(),
            clean,
            turn: 0,
        }
    }
}

impl TableCache {
    /// Looks for a page, and saves it from the next trim.
    pub(crate) fn touch(&mut self, number: u64) -> PageState {
        if let Some(clean) = self.clean.get_mut(&number) {
            clean.last_used_turn = self.turn;
            return if clean.page.is_some() { PageState::Cached } else { PageState::Corrupt };
        }
        if self.changed(number).is_some() || self.frozen.contains_key(&number) {
            PageState::Cached
        } else {
            PageState::NotLoaded
        }
    }

    pub(crate) fn get(&self, number: u64) -> Option<&TablePage> {
        match self.clean.peek(&number) {
            Some(clean) => clean.page.as_ref(),
            None => self.changed(number).or_else(|| self.frozen.get(&number)),
        }
    }

    fn changed(&self, number: u64) -> Option<&TablePage> {
        self.delta_pages.get(number).or_else(|| self.dirty.get(&number))
    }

    /// Changes a page that has been found, unless it is corrupt. Says whether the change needs a delta.
    #[must_use]
    pub(crate) fn set(&mut self, number: u64, block: u16, entry: Entry, may_use_delta: bool) -> bool {
        if may_use_delta && let Some(page) = self.delta_pages.get_mut(number) {
            page.set(block, entry);
            return true;
        }
        if let Some(page) = self.dirty.get_mut(&number) {
            page.set(block, entry);
            return false;
        }
        let Some(mut page) = self.take(number) else { return false };
        page.set(block, entry);
        if !may_use_delta || self.delta_pages.max_pages == 0 {
            self.dirty.insert(number, page);
            return false;
        }
        if self.delta_pages.len() >= self.delta_pages.max_pages {
            self.flush_next();
        }
        self.delta_pages.insert(number, page);
        true
    }

    fn take(&mut self, number: u64) -> Option<TablePage> {
        if self.clean.peek(&number).is_some_and(|clean| clean.page.is_none()) {
            return None;
        }
        let page =
            self.clean.pop(&number).and_then(|clean| clean.page).or_else(|| self.delta_pages.remove(number));
        Some(page.or_else(|| self.frozen.get(&number).cloned()).expect("a table page was changed unread"))
    }

    /// Replaces whatever an earlier user of the place has left in the cache.
    pub(crate) fn create(&mut self, number: u64, page: TablePage) {
        self.clean.pop(&number);
        self.delta_pages.remove(number);
        self.dirty.insert(number, page);
    }

    pub(crate) fn insert(&mut self, number: u64, loaded: Loaded) {
        let page = match loaded {
            Loaded::Intact(page) => Some(page),
            Loaded::Repaired(page) => return self.create(number, page),
            Loaded::Corrupt => None,
        };
        self.clean.put(number, Clean { page, last_used_turn: self.turn });
    }

    /// Makes this segment's checkpoint write the next page that has deltas.
    pub(crate) fn flush_next(&mut self) {
        if let Some((number, page)) = self.delta_pages.flush_next() {
            self.dirty.insert(number, page);
        }
    }

    /// Drops a page whose table has been freed, so that it cannot overwrite the next table in that place.
    /// Returns whether the page was waiting to be written.
    pub(crate) fn forget(&mut self, number: u64) -> bool {
        self.delta_pages.remove(number).or_else(|| self.dirty.remove(&number)).is_some()
    }

    /// Evicts down to the limit, but spares what was touched since the last trim: an operation that
    /// needs more pages than the limit must still come to have them all at once.
    pub(crate) fn trim(&mut self, max_pages: u64) {
        while self.clean.len() as u64 > max_pages.saturating_sub(self.delta_pages.len())
            && self.clean.peek_lru().is_some_and(|(_, clean)| clean.last_used_turn < self.turn)
        {
            self.clean.pop_lru();
        }
        self.turn += 1;
    }
}
