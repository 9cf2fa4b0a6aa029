//! What the store holds, with every change that has been journalled, durable yet or not.
//!
//! A running store and recovery change it through the same few methods, so they cannot disagree.

use std::collections::BTreeMap;
use std::{io, iter};

use bytes::Bytes;
use paddock_store_api::Device;
use paddock_types::{BlockRange, ObjectId};
use smallvec::SmallVec;

use crate::commit::Written;
use crate::deltas::{MOST_NOTES_PER_WRITE, Note};
use crate::frame::Key;
use crate::index::{Change, Index, Record};
use crate::layout::{EXTENT_PAGES, Extent, Place, TABLE_PAGES};
use crate::manifest::{Catalogue, Log};
use crate::pages::read_pages;
use crate::shadow::{Reach, Shadow, Shadows};
use crate::space::Space;
use crate::table::{self, Entry, TablePage};
use crate::table_cache::{Presence, TableCache};

/// A pending hole takes far less memory than a page. This many count as one.
const HOLES_PER_PAGE: u64 = 32;
/// Zeroed space is given back without waiting for other work once there is 1 MiB of it.
const HOLES_WORTH_A_CHECKPOINT: u64 = 256;

#[derive(Debug)]
pub(crate) struct Contents {
    pub(crate) index: Index,
    pub(crate) catalogue: Catalogue,
    pub(crate) tables: TableCache,
    table_key: Key,
    /// The pages of extents that this round has changed.
    dirty: BTreeMap<u64, Pending>,
    /// Those that the running checkpoint has yet to write.
    pub(crate) frozen: BTreeMap<u64, Pending>,
    pub(crate) shadows: Shadows,
    /// The data of the shadows that have ended in this round. It calls for a checkpoint as if it were in the journal.
    pub(crate) shadowed_pages: u64,
    holes: u64,
    /// What this round has stopped using.
    pub(crate) freed: Vec<Place>,
}

/// What a page is to become.
#[derive(Clone, Debug)]
pub(crate) enum Pending {
    Data(Bytes),
    Hole,
}

impl Contents {
    pub(crate) fn new(index: Index, catalogue: Catalogue, table_key: Key) -> Self {
        let (dirty, frozen) = (BTreeMap::new(), BTreeMap::new());
        Self {
            index,
            catalogue,
            tables: TableCache::default(),
            table_key,
            dirty,
            frozen,
            shadows: Shadows::default(),
            shadowed_pages: 0,
            holes: 0,
            freed: Vec::new(),
        }
    }

    pub(crate) fn change(&mut self, change: &Change) {
        self.index.apply(change, &mut self.freed);
        self.catalogue.record(change, &self.index);
        if self.tables.noted.is_lapping() {
            self.tables.sweep();
        }
    }

    /// `data` has an item for each block with data: None if there is nothing to put in its place.
    /// The table pages that the write touches must have been loaded; rotten ones are passed over.
    pub(crate) fn write(&mut self, written: &Written, data: impl IntoIterator<Item = Option<Bytes>>) {
        let &Written { object, record, .. } = written;
        let old = self.index.get(object).unwrap_or_default();
        if let Some(shadow) = old.extent.and_then(|home| self.shadows.remove(home)) {
            self.fold(shadow);
        }
        for page in
            (0..TABLE_PAGES).filter(|&part| old.page(part).is_none()).filter_map(|part| record.page(part))
        {
            self.tables.create(
                page,
                TablePage::filled(table::page_key(self.table_key, object, page), record.blank()),
            );
        }
        let mut data = data.into_iter();
        let is_small = written.blocks().nth(MOST_NOTES_PER_WRITE).is_none();
        for (block, entry, _) in written.blocks() {
            if let Some(page) = record.page(table::part_of(block))
                && self.tables.set(page, block, entry, is_small)
            {
                self.change(&Change::Note(Note { object, page, block, entry }));
            }
            let Some(page) = record.extent.map(|extent| extent.page(block)) else { continue };
            if !entry.version.has_data() {
                self.dirty.insert(page, Pending::Hole);
                self.holes += 1;
            } else if let Some(bytes) = data.next().expect("each block has its data") {
                self.dirty.insert(page, Pending::Data(bytes));
            } else {
                self.dirty.remove(&page);
            }
        }
        self.change(&Change::Object(object, record));
    }

    /// A write whose blocks went to a shadow. If it ends the object, its record has that for its extent.
    pub(crate) fn write_shadowed(
        &mut self,
        written: &Written,
        extent: Extent,
        blocks: impl IntoIterator<Item = Bytes>,
    ) {
        let home = self.index.get(written.object).and_then(|old| old.extent).expect("data is overwritten");
        let start = written.runs[0].range.start;
        let begun = if start > 0 { self.shadows.remove(home) } else { None };
        let mut shadow = begun.unwrap_or_else(|| Shadow::new(home, extent));
        assert_eq!((shadow.extent, shadow.reach().blocks), (extent, start), "a shadow has a gap");
        self.write(written, iter::repeat(None));
        if written.record.extent == Some(extent) {
            assert_eq!(self.freed.pop(), Some(Place::Extent(home)));
            self.freed.push(Place::Spare(home));
            self.shadowed_pages += EXTENT_PAGES;
        } else {
            shadow.grow(blocks);
            self.shadows.insert(shadow);
        }
    }

    /// Has this round's checkpoint take a shadow's data home.
    pub(crate) fn fold(&mut self, Shadow { home, extent, blocks, .. }: Shadow) {
        self.shadowed_pages += blocks.len() as u64;
        self.dirty.extend(home.pages().zip(blocks));
        self.freed.push(Place::Spare(extent));
    }

    pub(crate) fn fold_shadows(&mut self) {
        while let Some(shadow) = self.shadows.pop() {
            self.fold(shadow);
        }
    }

    pub(crate) fn pending(&self, page: u64) -> Option<&Pending> {
        self.shadows.pending(page).or_else(|| self.dirty.get(&page)).or_else(|| self.frozen.get(&page))
    }

    /// The entries of blocks whose table pages are present.
    pub(crate) fn entries(&self, record: Record, range: BlockRange) -> SmallVec<[Entry; 1]> {
        let mut entries = SmallVec::with_capacity(range.count().into());
        for part in table::parts_of(range) {
            let blocks = table::blocks_in(part, range);
            match record.page(part) {
                Some(page) => {
                    let page = self.tables.get(page).expect("a table page was used unread");
                    entries.extend(blocks.map(|block| page.get(block)));
                }
                None => entries.extend(iter::repeat_n(record.blank(), blocks.len())),
            }
        }
        entries
    }

    /// Says whether the table pages of these blocks are all present, and names the absent ones.
    pub(crate) fn touch(
        &mut self,
        record: Record,
        range: BlockRange,
        mut absent: impl FnMut(u64),
    ) -> Presence {
        let pages = table::parts_of(range).filter_map(|part| record.page(part));
        pages.fold(Presence::Present, |worst, page| {
            let presence = self.tables.touch(page);
            if presence == Presence::Absent {
                absent(page);
            }
            worst.max(presence)
        })
    }

    /// Takes a table page from the device, unless its object has been removed meanwhile.
    pub(crate) fn loaded(&mut self, object: ObjectId, page: u64, bytes: &[u8]) {
        if self
            .index
            .get(object)
            .and_then(|record| record.table)
            .is_some_and(|table| table.pages().contains(&page))
        {
            self.tables.insert(page, TablePage::decode(table::page_key(self.table_key, object, page), bytes));
        }
    }

    /// Reads the table pages of these blocks, and waits for them.
    pub(crate) fn load(
        &mut self,
        device: &mut dyn Device,
        object: ObjectId,
        range: BlockRange,
    ) -> io::Result<Presence> {
        let Some(record) = self.index.get(object) else { return Ok(Presence::Present) };
        let mut absent = Vec::new();
        self.touch(record, range, |page| absent.push(page));
        for page in absent {
            self.loaded(object, page, &read_pages(device, page, 1)?);
        }
        Ok(self.touch(record, range, drop))
    }

    /// The memory that this round holds, beside the data that is in the journal too.
    pub(crate) fn backlog_pages(&self) -> u64 {
        self.tables.dirty_pages() + self.catalogue.pending_pages() + self.holes / HOLES_PER_PAGE
    }

    pub(crate) fn frozen_pages(&self) -> u64 {
        (self.frozen.len() + self.tables.frozen.len()) as u64
    }

    pub(crate) fn has_space_to_give_back(&self, keeps_spares: bool) -> bool {
        let is_kept = |place: &Place| keeps_spares && matches!(place, Place::Spare(_));
        !self.freed.iter().all(is_kept) || self.holes >= HOLES_WORTH_A_CHECKPOINT
    }

    /// Sets the round's pages aside for a checkpoint, and the catalogue's with them.
    /// Returns where the catalogue will then be, and the places that will be free.
    pub(crate) fn freeze(&mut self, space: &mut Space) -> (Log, Vec<Place>) {
        assert!(self.frozen.is_empty(), "a checkpoint began before the last one ended");
        let mut freed = std::mem::take(&mut self.freed);
        self.drop_homeless_shadows(&mut freed);
        self.freeze_tables(&freed);
        let catalogue = self.catalogue.freeze(&self.tables.noted, space, &mut freed);
        let log = self.catalogue.log.clone();
        self.frozen = std::mem::take(&mut self.dirty);
        self.frozen.extend(catalogue.into_iter().map(|(page, bytes)| (page, Pending::Data(bytes))));
        (self.holes, self.shadowed_pages) = (0, 0);
        self.catalogue.begin_round(&self.index, &mut self.tables.noted);
        (log, freed)
    }

    fn drop_homeless_shadows(&mut self, freed: &mut Vec<Place>) {
        for Reach { home, extent, .. } in self.shadows.reaches() {
            if freed.contains(&Place::Extent(home)) {
                self.shadows.remove(home);
                freed.push(Place::Spare(extent));
            }
        }
    }

    fn freeze_tables(&mut self, freed: &[Place]) {
        let tables = freed.iter().filter(|place| matches!(place, Place::Table(_)));
        let forgotten: Vec<_> =
            tables.flat_map(|table| table.pages()).filter(|&page| self.tables.forget(page)).collect();
        self.tables.freeze();
        for &page in forgotten.iter().chain(self.tables.frozen.keys()) {
            self.catalogue.append(&Change::MarkedClean(page));
        }
    }
}
