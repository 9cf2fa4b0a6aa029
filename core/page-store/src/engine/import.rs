//! Builds a store around data that is on its device already.

use std::iter;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use paddock_types::{
    BlockRange, DriveProof, Epoch, Losses, OBJECT_BLOCKS, ObjectId, SlotId, Stamp, Tag, Version, Watermark,
};

use super::Settings;
use super::open::{Found, usable_pages};
use super::space::limits::{journal_pages, pages_for};
use super::state::{MAX_MARGIN_PAGES, State};
use super::upkeep::Checkpoints;
use crate::allocator::Allocator;
use crate::format::{PAGE, Page, joined_writes};
use crate::index::change::{Change, Image};
use crate::index::group::{Entry, Group, Key};
use crate::index::map::Map;
use crate::index::sweep::Sweep;
use crate::index::{Index, Object, Status, leaf};

/// A store that is being built. It writes only its map and its journal, only to pages that it was not told to spare, and
/// at the very end to the first [`HEAD_PAGES`](crate::format::HEAD_PAGES).
pub struct Import<'a> {
    state: State,
    settings: Settings,
    is_spared: &'a dyn Fn(Page) -> bool,
    /// The groups of the last object's slot, which no leaf has yet.
    groups: Vec<(Key, Group)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportedBlock {
    Unwritten,
    Zero(Stamp),
    /// It becomes a mark with no tag, which any good copy of that stamp outranks.
    Damaged(Stamp),
    /// `page` has the bytes, and is spared. It stays their place if the store may have data there.
    Data {
        stamp: Stamp,
        tag: Tag,
        page: Option<Page>,
    },
}

impl<'a> Import<'a> {
    /// The store is plain, as its data is, and gets the settings' `fresh_id`.
    /// It takes all of a block device, and of a file only as much as it needs.
    pub fn begin(
        device: &dyn Device,
        settings: Settings,
        data_bytes: u64,
        is_spared: &'a dyn Fn(Page) -> bool,
    ) -> Result<Self, OpenError> {
        let Found { superblock, log, .. } = Found::blank(device, &settings, settings.fresh_id, None);
        let first = superblock.first_free_page();
        let (allocator, map) =
            (Allocator::new(Vec::new(), first..first), Map::new(Index::default(), &superblock));
        let state = State::new(superblock, log, allocator, map);
        let mut import = Self { state, settings, is_spared, groups: Vec::new() };
        let size = device.fixed_bytes().map_or(0, |_| usable_pages(device));
        import.grow_to(device, size.max(first + pages_for(data_bytes)))?;
        Ok(import)
    }

    /// Where the store may have data, so far.
    pub fn pages(&self) -> Range<Page> {
        self.state.superblock.first_free_page()..self.state.allocator.pages()
    }

    pub fn free_pages(&self) -> u64 {
        self.state.allocator.free_pages()
    }

    /// Takes all the blocks of an object. The objects of one slot must follow each other.
    ///
    /// Returns each block that cannot stay where it is, with the page to which the caller must copy it.
    pub fn add(
        &mut self,
        device: &mut dyn Device,
        id: ObjectId,
        blocks: &[ImportedBlock],
    ) -> Result<Vec<(u16, Page)>, OpenError> {
        if self.groups.first().is_some_and(|(key, _)| key.slot() != id.slot) {
            self.write_leaves(device)?;
        }
        let mut entries = Vec::from_iter(blocks.iter().map(|&block| self.entry(block)));
        let is_homeless = |(_, entry): &(u16, &mut Entry)| entry.stored.has_data() && entry.page.is_none();
        let homeless = Vec::from_iter(iter::zip(0.., &mut entries).filter(is_homeless));
        let (count, mut run, mut copies) = (homeless.len(), 0..0, Vec::new());
        self.make_room(device, count as u64)?;
        for (number, entry) in homeless {
            if run.is_empty() {
                run = self.state.allocator.take((count - copies.len()) as u64);
            }
            copies.push((number, run.start));
            entry.page = run.next();
        }

        let (mut edit, before) = (self.state.edit(), [Some(Entry::default()); OBJECT_BLOCKS as usize]);
        edit.set((id, Object::default()), BlockRange::OBJECT, &before, &entries);
        for change in edit.finish() {
            match change {
                Change::Delta(key, group) => self.groups.push((key, group)),
                change => self.state.map.index.apply(&change),
            }
        }
        Ok(copies)
    }

    /// Writes the journal and the head, durably. Returns the size to which the caller must allocate a file.
    pub fn finish(
        mut self,
        device: &mut dyn Device,
        assignments: impl Iterator<Item = (SlotId, Epoch)>,
        Watermark { boot, commits, store: _ }: Watermark,
        DriveProof { complete_before, is_closed, relies_on, last: _ }: DriveProof,
        losses: Losses,
    ) -> Result<u64, OpenError> {
        self.write_leaves(device)?;
        assignments
            .for_each(|(slot, since)| self.state.map.index.apply(&Change::Assignment(slot, Some(since))));
        self.make_room(device, journal_pages(&self.state) + MAX_MARGIN_PAGES)?;

        let pages = self.state.allocator.pages();
        let status = Status { pages, commits, boot, complete_before, is_closed, relies_on, losses };
        self.state.note(&[Change::Status(status)]);
        let entropy = self.settings.fresh_id.0;
        Checkpoints::new(Sweep::default(), &self.settings).start(&mut self.state, device, entropy)?;
        assert!(!self.state.is_starved, "the journal lacks a part of the index");
        Ok(pages * PAGE)
    }

    fn entry(&mut self, block: ImportedBlock) -> Entry {
        match block {
            ImportedBlock::Unwritten => Entry::default(),
            ImportedBlock::Zero(stamp) => Entry { stored: Version::zero(stamp), page: None, mark: None },
            ImportedBlock::Damaged(stamp) => Entry { mark: Some((stamp, Tag::NONE)), ..Entry::default() },
            ImportedBlock::Data { stamp, tag, page } => {
                let page = page.filter(|page| self.pages().contains(page));
                page.into_iter().for_each(|page| self.state.allocator.keep(page..page + 1));
                Entry { stored: Version { tag, ..Version::untagged(stamp) }, page, mark: None }
            }
        }
    }

    /// A slot with too little for a leaf keeps its groups as deltas, as it would in a running store.
    fn write_leaves(&mut self, device: &mut dyn Device) -> Result<(), OpenError> {
        let mut deltas = std::mem::take(&mut self.groups);
        deltas.sort_by_key(|&(key, _)| key);
        let groups = deltas.iter().map(|(key, delta)| (*key, Group::encode_written(&delta.entries())));
        let leaves = leaf::pack(&Vec::from_iter(groups), false);
        if leaves.iter().map(|leaf| leaf.used_bytes as u64).sum::<u64>() <= self.settings.first_leaf_bytes {
            deltas
                .into_iter()
                .for_each(|(key, delta)| self.state.map.index.apply(&Change::Delta(key, delta)));
            return Ok(());
        }
        self.make_room(device, 2 * leaves.len() as u64)?;
        let (slot, mut items, mut writes) = (leaves[0].first.slot(), Vec::new(), Vec::new());
        for leaf in leaves {
            let copies = self.state.allocator.hold_pair();
            copies.into_iter().for_each(|page| self.state.allocator.keep(page..page + 1));
            items.push((leaf.first, self.state.map.describe(copies, &leaf.page)));
            writes.extend(copies.map(|page| (page, leaf.page.clone())));
        }
        let image = Image { from: Key::first_of(slot), to: Some(Key::end_of(slot)), items };
        self.state.map.index.apply(&Change::Leaves(image.into()));
        write(device, writes)
    }

    fn make_room(&mut self, device: &dyn Device, pages: u64) -> Result<(), OpenError> {
        while let Some(lacking @ 1..) = pages.checked_sub(self.free_pages()) {
            self.grow_to(device, self.pages().end + lacking + self.settings.growth_bytes / PAGE)?;
        }
        Ok(())
    }

    fn grow_to(&mut self, device: &dyn Device, pages: u64) -> Result<(), OpenError> {
        let (before, most) = (self.pages().end, usable_pages(device));
        if pages > most {
            return Err(OpenError::TooSmall { found: most * PAGE, needed: pages * PAGE });
        }
        self.state.allocator.grow(pages);
        let mut new = before..pages;
        while let Some(start) = new.find(|&page| (self.is_spared)(page)) {
            let end = new.find(|&page| !(self.is_spared)(page)).unwrap_or(pages);
            self.state.allocator.hold(start..end);
        }
        Ok(())
    }
}

fn write(device: &mut dyn Device, pages: Vec<(Page, Bytes)>) -> Result<(), OpenError> {
    Ok(joined_writes(pages, false).iter().try_for_each(|write| device.perform(write).map(drop))?)
}
