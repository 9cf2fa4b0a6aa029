//! What the store holds in memory, including every change that has been logged, whether durable yet or not.
//!
//! A running store and recovery change it through the same few methods, so they cannot disagree.

use std::collections::BTreeMap;
use std::{io, iter};

use crate::old::types::{BlockRange, Digest, DigestKey, Losses, ObjectId};
use bytes::Bytes;
use paddock_store_api::{Device, Outcome};
use smallvec::SmallVec;

use crate::old::store::commit::{Verdict, Written};
use crate::old::store::deltas::{Delta, MAX_DELTAS_PER_WRITE};
use crate::old::store::index::{Change, Index, Record};
use crate::old::store::keys::{Key, Kind};
use crate::old::store::layout::{EXTENT_PAGES, Extent, Place, TABLE_PAGES};
use crate::old::store::manifest::Manifest;
use crate::old::store::pages;
use crate::old::store::shadow::{Shadow, Shadows};
use crate::old::store::stray::Strays;
use crate::old::store::superblock::Superblock;
use crate::old::store::table::{self, Entry, Loaded, TablePage};
use crate::old::store::table_cache::{PageState, TableCache};
use crate::old::store::unreadable::UnreadablePages;

#[derive(Debug)]
pub(crate) struct Contents {
    pub(crate) index: Index,
    pub(crate) manifest: Manifest,
    pub(crate) tables: TableCache,
    pub(crate) unreadable: UnreadablePages,
    table_key: Key,
    pub(crate) block_key: Key,
    pub(crate) digest_key: DigestKey,
    /// The pages of extents that this segment has changed.
    dirty: BTreeMap<u64, Pending>,
    /// The changed pages of the previous segment, which the running checkpoint has yet to write.
    pub(crate) frozen: BTreeMap<u64, Pending>,
    pub(crate) shadows: Shadows,
    pub(crate) strays: Strays,
    /// The data of the shadows that have ended in this segment. It counts towards the next checkpoint as if
    /// it were in the write-ahead log.
    pub(crate) shadowed_pages: u64,
    holes: u64,
    /// What this segment has stopped using.
    pub(crate) freed: Vec<Place>,
}

/// What the next checkpoint will write to a page.
#[derive(Clone, Debug)]
pub(crate) enum Pending {
    Data(Bytes),
    Hole,
}

impl Contents {
    pub(crate) fn new(index: Index, manifest: Manifest, superblock: &Superblock) -> Self {
        let (dirty, frozen) = (BTreeMap::new(), BTreeMap::new());
        Self {
            index,
            manifest,
            tables: TableCache::default(),
            unreadable: UnreadablePages::default(),
            table_key: superblock.key(Kind::Table),
            block_key: superblock.key(Kind::Block),
            digest_key: superblock.keys.digests,
            dirty,
            frozen,
            shadows: Shadows::default(),
            strays: Strays::default(),
            shadowed_pages: 0,
            holes: 0,
            freed: Vec::new(),
        }
    }

    pub(crate) fn change(&mut self, change: &Change) {
        self.index.apply(change, &mut self.freed);
        self.manifest.record(change, &self.index);
        self.strays
            .pages
            .retain(|&(object, _), _| self.index.get(object).is_some_and(|it| it.extent.is_some()));
        if matches!(change, Change::Object(..) | Change::Remove(..)) {
            for page in self.unreadable.forget_unused(&self.index) {
                self.manifest.append(&Change::DeltasFlushed(page));
            }
        }
        if self.tables.delta_pages.is_in_cycle() {
            self.tables.flush_next();
        }
    }

    /// Applies a logged write. `data` has an item for each block with data: `None` if the checkpoint has
    /// nothing to write for that block. The table pages that the write touches must have been loaded. Corrupt
    /// ones are skipped.
    pub(crate) fn write(&mut self, written: &Written, data: impl IntoIterator<Item = Option<Bytes>>) {
        let &Written { object, record, .. } = written;
        let old = self.index.get(object).unwrap_or_default();
        if let Some(shadow) = old.extent.and_then(|base| self.shadows.remove(base)) {
            self.abort_shadow(shadow);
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
        let is_small = written.blocks().nth(MAX_DELTAS_PER_WRITE).is_none();
        for (block, entry, _) in written.blocks() {
            self.set_entry(object, record, block, entry, is_small);
            self.strays.pages.remove(&(object, block));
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

    /// Applies a logged verdict. The block's table page must have been loaded.
    pub(crate) fn judge(&mut self, Verdict { object, record, block, entry }: Verdict) {
        self.set_entry(object, record, block, entry, true);
        self.change(&Change::Object(object, record));
    }

    fn set_entry(&mut self, object: ObjectId, record: Record, block: u16, entry: Entry, may_use_delta: bool) {
        if let Some(page) = record.page(table::part_of(block)) {
            self.set(Delta { object, page, block, entry }, may_use_delta);
        }
    }

    /// Changes one entry of a table page that has been loaded, or found unreadable.
    pub(crate) fn set(&mut self, delta: Delta, may_use_delta: bool) {
        let Delta { page, block, entry, .. } = delta;
        if let Some(unreadable) = self.unreadable.get_mut(page) {
            unreadable.newer.insert(block, entry);
        } else if !self.tables.set(page, block, entry, may_use_delta) {
            return;
        }
        self.change(&Change::Delta(delta));
    }

    /// Applies a write whose blocks went to a shadow. If it completes the object, its record names the shadow
    /// as the object's extent.
    pub(crate) fn write_shadowed(
        &mut self,
        written: &Written,
        extent: Extent,
        blocks: impl IntoIterator<Item = Bytes>,
    ) {
        let base = self.index.get(written.object).and_then(|old| old.extent).expect("data is overwritten");
        let start = written.runs[0].range.start;
        let begun = if start > 0 { self.shadows.remove(base) } else { None };
        let mut shadow = begun.unwrap_or_else(|| Shadow::new(base, extent));
        assert_eq!((shadow.extent, shadow.progress().blocks), (extent, start), "a shadow has a gap");
        self.write(written, iter::repeat(None));
        if written.record.extent == Some(extent) {
            assert_eq!(self.freed.pop(), Some(Place::Extent(base)));
            self.freed.push(Place::Spare(base));
            self.shadowed_pages += EXTENT_PAGES;
        } else {
            shadow.grow(blocks);
            self.shadows.insert(shadow);
        }
    }

    /// Makes this segment's checkpoint write the shadow's data to the base extent.
    pub(crate) fn abort_shadow(&mut self, Shadow { base, extent, blocks, .. }: Shadow) {
        self.shadowed_pages += blocks.len() as u64;
        self.dirty.extend(base.pages().zip(blocks));
        self.freed.push(Place::Spare(extent));
    }

    pub(crate) fn abort_shadows(&mut self) {
        while let Some(shadow) = self.shadows.pop() {
            self.abort_shadow(shadow);
        }
    }

    /// Makes this segment's checkpoint write a stray's data to its page of the extent.
    pub(crate) fn move_stray(&mut self, page: u64, bytes: Bytes) {
        self.dirty.insert(page, Pending::Data(bytes));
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

    /// Returns the worst state among the table pages of these blocks, and calls `absent` with the part and the
    /// page number of each that is not loaded.
    pub(crate) fn touch(
        &mut self,
        record: Record,
        range: BlockRange,
        mut absent: impl FnMut(u8, u64),
    ) -> PageState {
        let pages = table::parts_of(range).filter_map(|part| Some((part, record.page(part)?)));
        pages.fold(PageState::Cached, |worst, (part, page)| {
            let state = self.touch_page(page);
            if state == PageState::NotLoaded {
                absent(part, page);
            }
            worst.max(state)
        })
    }

    pub(crate) fn touch_page(&mut self, page: u64) -> PageState {
        if self.unreadable.get(page).is_some() { PageState::Unreadable } else { self.tables.touch(page) }
    }

    /// Takes the outcome of the last try to read a table page, unless its object has lost the page meanwhile. A
    /// page that does not match the object's record counts as corrupt.
    pub(crate) fn loaded(&mut self, object: ObjectId, part: u8, page: u64, outcome: Outcome) {
        let Some(record) = self.index.get(object).filter(|record| record.page(part) == Some(page)) else {
            return;
        };
        if matches!(outcome, Outcome::Unreadable) {
            return self.unreadable.insert(object, part, page);
        }
        let loaded = match self.decode(object, page, &pages::from_outcome(outcome, 1)) {
            loaded if self.unreadable.get(page).is_some() => return self.heal(record, page, loaded),
            Loaded::Intact(found) | Loaded::Repaired(found)
                if !self.is_current(object, record, part, &found) =>
            {
                Loaded::Corrupt
            }
            loaded => loaded,
        };
        self.tables.insert(page, loaded);
    }

    /// Brings a page that was unreadable up to date, and has the next checkpoint write it. A page that came back
    /// corrupt stays unreadable, since a failing drive may yet return other bytes.
    fn heal(&mut self, record: Record, page: u64, loaded: Loaded) {
        let (Loaded::Intact(mut found) | Loaded::Repaired(mut found)) = loaded else { return };
        let unreadable = self.unreadable.get(page).expect("only unreadable pages heal");
        for (&block, &entry) in &unreadable.newer {
            found.set(block, entry);
        }
        if self.is_current(unreadable.object, record, unreadable.part, &found) {
            self.unreadable.remove(page);
            self.tables.create(page, found);
        }
    }

    pub(crate) fn decode(&self, object: ObjectId, page: u64, bytes: &[u8]) -> Loaded {
        TablePage::decode(table::page_key(self.table_key, object, page), bytes)
    }

    /// Whether a table page has the versions that the object's record stands for.
    pub(crate) fn is_current(&self, object: ObjectId, record: Record, part: u8, page: &TablePage) -> bool {
        let (blank, mut found) = (record.blank(), Record::default());
        for block in table::blocks_in(part, BlockRange::OBJECT) {
            let entry = page.get(block);
            if entry.has_bytes() && record.extent.is_none() {
                return false;
            }
            if entry != blank {
                found.replace(self.digest_key, object, block, blank.version, entry.version);
            }
        }
        found.part_digests[usize::from(part)] == record.part_digests[usize::from(part)]
    }

    /// Reads the table pages of these blocks, and waits for them.
    pub(crate) fn load(
        &mut self,
        device: &mut dyn Device,
        object: ObjectId,
        range: BlockRange,
    ) -> io::Result<PageState> {
        let Some(record) = self.index.get(object) else { return Ok(PageState::Cached) };
        let mut absent = Vec::new();
        self.touch(record, range, |part, page| absent.push((part, page)));
        for (part, page) in absent {
            self.loaded(object, part, page, device.perform(&pages::read(page, 1))?);
        }
        Ok(self.touch(record, range, |_, _| {}))
    }

    /// Whether the device has the block's data in this page.
    pub(crate) fn has_block_at(
        &mut self,
        device: &mut dyn Device,
        (object, block): (ObjectId, u16),
        page: u64,
    ) -> io::Result<bool> {
        let range = BlockRange::new(block, block + 1);
        if self.load(device, object, range)? != PageState::Cached {
            return Ok(false);
        }
        let entry = self.entries(self.index.get(object).unwrap_or_default(), range)[0];
        Ok(entry.matches(self.block_key, object, block, &pages::read_pages(device, page, 1)?))
    }

    /// The change that gives up the blocks of the object's corrupt and unreadable table pages, and keeps
    /// all others. Every page of the table must have been tried.
    pub(crate) fn without_corrupt_pages(&self, object: ObjectId, mut record: Record) -> Change {
        for part in 0..TABLE_PAGES {
            if record
                .page(part)
                .is_some_and(|page| self.tables.get(page).is_none() || self.unreadable.get(page).is_some())
            {
                record.parts &= !(1 << part);
                record.part_digests[usize::from(part)] = 0;
            }
        }
        if record.parts == 0 {
            return Change::remove(object..=object);
        }
        (record.digest, record.data_blocks) = (Digest::EMPTY, 0);
        for (block, entry) in BlockRange::OBJECT.iter().zip(self.entries(record, BlockRange::OBJECT)) {
            record.digest += Digest::of_block(self.digest_key, object, block, entry.version);
            record.data_blocks += u16::from(entry.has_bytes());
        }
        record.extent = record.extent.filter(|_| record.data_blocks > 0);
        Change::Object(object, record)
    }

    /// The slots that have lost stamps, or have an unreadable table page of which the cluster has not been told.
    pub(crate) fn losses(&self) -> Losses {
        let unreported = self.unreadable.iter().filter(|(_, page)| !page.is_reported);
        unreported.fold(self.index.losses.clone(), |losses, (_, page)| losses.with(page.object.slot))
    }
}
