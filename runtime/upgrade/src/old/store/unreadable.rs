//! Table pages that the drive cannot read. The fault may pass, and their blocks may be the last copy, so such a
//! page stays in its table until the store is told to give it up.
//!
//! Meanwhile every operation that needs the page fails, so only a replay changes it. Those changes stay in the
//! manifest as [`deltas`](crate::old::store::deltas), and are applied when the page has been read.

use std::collections::BTreeMap;

use crate::old::types::ObjectId;

use crate::old::store::index::Index;
use crate::old::store::table::Entry;

/// Keyed by the page's number on the device.
#[derive(Debug, Default)]
pub(crate) struct UnreadablePages(BTreeMap<u64, UnreadablePage>);

#[derive(Debug)]
pub(crate) struct UnreadablePage {
    pub(crate) object: ObjectId,
    pub(crate) part: u8,
    /// The entries that are newer than the page on the device, by block.
    pub(crate) newer: BTreeMap<u16, Entry>,
    /// A rejoin has told the cluster that the page's slot needs a rebuild.
    pub(crate) is_reported: bool,
}

impl UnreadablePages {
    pub(crate) fn get(&self, page: u64) -> Option<&UnreadablePage> {
        self.0.get(&page)
    }

    pub(crate) fn get_mut(&mut self, page: u64) -> Option<&mut UnreadablePage> {
        self.0.get_mut(&page)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u64, &UnreadablePage)> {
        self.0.iter().map(|(&number, page)| (number, page))
    }

    pub(crate) fn insert(&mut self, object: ObjectId, part: u8, page: u64) {
        let new = UnreadablePage { object, part, newer: BTreeMap::new(), is_reported: false };
        self.0.entry(page).or_insert(new);
    }

    pub(crate) fn remove(&mut self, page: u64) {
        self.0.remove(&page);
    }

    /// Forgets the pages that their objects no longer have, and returns their numbers.
    pub(crate) fn forget_unused(&mut self, index: &Index) -> Vec<u64> {
        let is_unused = |&number: &u64, page: &mut UnreadablePage| {
            index.get(page.object).and_then(|record| record.page(page.part)) != Some(number)
        };
        self.0.extract_if(.., is_unused).map(|(number, _)| number).collect()
    }
}
