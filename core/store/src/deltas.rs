//! Table pages that are left as they are on the device, because the catalogue notes what has changed.
//!
//! A small write changes 21 bytes of a page. Its note shares a page of the catalogue with fifty
//! others, and the table page is written only when a *sweep* comes by. The sweep goes by address, so
//! that neighbours leave in one request. It moves to make room, and once round for each compaction.

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::ObjectId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::table::{Entry, TablePage};

/// A larger write has its table pages written, which costs little more than its notes would.
pub(crate) const MOST_NOTES_PER_WRITE: usize = 16;

/// One entry that is newer than its page on the device.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub(crate) object: ObjectId,
    pub(crate) page: u64,
    pub(crate) block: u16,
    pub(crate) entry: Entry,
}

/// The last note of each block, by table page, as recovery finds them.
pub(crate) type Found = BTreeMap<u64, Vec<Note>>;

/// The pages that have notes. They stay in memory until they are swept.
#[derive(Debug, Default)]
pub(crate) struct Noted {
    pub(crate) most_pages: u64,
    pages: FxHashMap<u64, TablePage>,
    order: BTreeSet<u64>,
    /// Where the sweep goes on.
    hand: u64,
    /// A compaction waits for the hand to reach the end.
    is_lapping: bool,
}

impl Noted {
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
        self.pages.remove(&number).inspect(|_| _ = self.order.remove(&number))
    }

    /// Once the lap is over, every page that has notes now will have been swept.
    pub(crate) fn begin_lap(&mut self) {
        (self.hand, self.is_lapping) = (0, true);
    }

    pub(crate) fn is_lapping(&self) -> bool {
        self.is_lapping
    }

    /// Takes out the next page.
    pub(crate) fn sweep(&mut self) -> Option<(u64, TablePage)> {
        let ahead = self.order.range(self.hand..).next();
        self.is_lapping &= ahead.is_some();
        let number = *ahead.or(self.order.first())?;
        self.hand = number + 1;
        Some((number, self.remove(number)?))
    }
}
