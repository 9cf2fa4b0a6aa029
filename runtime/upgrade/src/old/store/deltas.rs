//! Deltas: changes to a table that are appended to the manifest, so that the table's page need not be
//! written.
//!
//! A small write changes 21 bytes of a table page. Its delta shares a page of the manifest with about fifty
//! others, and the table page stays in memory until it is flushed. Pages are flushed in address order, like
//! the hand of a clock, so that neighbours share one request. The hand advances when memory is short, and
//! makes one full cycle for each compaction of the manifest.

use std::collections::{BTreeMap, BTreeSet};

use crate::old::types::ObjectId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::old::store::table::{Entry, TablePage};

/// A larger write has its table pages written, which costs little more than its deltas would.
pub(crate) const MAX_DELTAS_PER_WRITE: usize = 16;

/// One entry that is newer than its page on the device.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub(crate) object: ObjectId,
    pub(crate) page: u64,
    pub(crate) block: u16,
    pub(crate) entry: Entry,
}

/// The last delta of each block, by table page, as recovery finds them.
pub(crate) type FoundDeltas = BTreeMap<u64, Vec<Delta>>;

/// The pages that have deltas. They stay in memory until they are flushed.
#[derive(Debug, Default)]
pub(crate) struct DeltaPages {
    pub(crate) max_pages: u64,
    pages: FxHashMap<u64, TablePage>,
    order: BTreeSet<u64>,
    /// The page number at which flushing continues.
    hand: u64,
    /// A compaction waits for the hand to reach the end.
    is_in_cycle: bool,
}

impl DeltaPages {
    pub(crate) fn len(&self) -> u64 {
        self.order.len() as u64
    }

    pub(crate) fn get(&self, number: u64) -> Option<&TablePage> {
        self.pages.get(&number)
    }

    pub(crate) fn get_mut(&mut self, number: u64) -> Option<&mut TablePage> {
        self.pages.get_mut(&number)
    }

    pub(crate) fn insert(&mut self, number: u64, page: TablePage) {
        self.order.insert(number);
        self.pages.insert(number, page);
    }

    pub(crate) fn remove(&mut self, number: u64) -> Option<TablePage> {
        let page = self.pages.remove(&number)?;
        self.order.remove(&number);
        Some(page)
    }

    pub(crate) fn is_in_cycle(&self) -> bool {
        self.is_in_cycle
    }

    /// Removes and returns the next page to flush.
    pub(crate) fn flush_next(&mut self) -> Option<(u64, TablePage)> {
        let ahead = self.order.range(self.hand..).next();
        self.is_in_cycle &= ahead.is_some();
        let number = *ahead.or(self.order.first())?;
        self.hand = number + 1;
        Some((number, self.remove(number)?))
    }
}
