//! Builds a store around data that is on its device already.

use std::iter;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, Device, OpenError};
use paddock_types::{
    BlockRange, DriveProof, Epoch, Losses, OBJECT_BLOCKS, ObjectId, SlotId, Stamp, Tag, Version, Watermark,
};

use super::Settings;
use super::open::{Found, max_pages};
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

/// A store that is being built. It writes only to pages that it was not told to spare, and at the very end to the
/// first [`HEAD_PAGES`](crate::format::HEAD_PAGES). It writes nothing to the ring.
pub struct Import {
    state: State,
    settings: Settings,
    /// The groups of the last object's slot, which no leaf has yet.
    groups: Vec<(Key, Group)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportedBlock {
    Unwritten,
    Zero(Stamp),
    /// It becomes a mark with no tag, which any good copy of that stamp outranks.
    Damaged(Stamp),
    /// `page` is a spared page that has these bytes, and stays their place. Without one they are written anew.
    Data {
        stamp: Stamp,
        bytes: Bytes,
        page: Option<Page>,
    },
}

impl Import {
    /// `spared` lies behind the ring, and its ranges do not overlap. The store gets the settings' `fresh_id`.
    pub fn begin(
        device: &mut dyn Device,
        settings: Settings,
        spared: &[Range<Page>],
    ) -> Result<Self, OpenError> {
        let Found { superblock, log, .. } = Found::blank(device, &settings, settings.fresh_id);
        let first = superblock.first_free_page();
        let (allocator, map) =
            (Allocator::new(Vec::new(), first..first), Map::new(Index::default(), &superblock));
        let mut import =
            Self { state: State::new(superblock, log, allocator, map), settings, groups: Vec::new() };
        let end = spared.iter().map(|pages| pages.end).max().unwrap_or(0);
        let size = device.fixed_bytes().map_or(0, |_| max_pages(device));
        import.grow_to(device, end.max(size))?;
        spared.iter().for_each(|pages| import.state.allocator.hold(pages.clone()));
        Ok(import)
    }

    /// The size that a store with this much data needs, behind its ring.
    pub fn bytes_for(data_bytes: u64) -> u64 {
        pages_for(data_bytes) * PAGE
    }

    /// Takes all the blocks of an object. The objects of one slot must follow each other.
    pub fn add(
        &mut self,
        device: &mut dyn Device,
        id: ObjectId,
        blocks: Vec<ImportedBlock>,
    ) -> Result<(), OpenError> {
        if self.groups.first().is_some_and(|(key, _)| key.slot() != id.slot) {
            self.write_leaves(device)?;
        }
        let copies = blocks.iter().filter(|block| matches!(block, ImportedBlock::Data { page: None, .. }));
        self.make_room(device, copies.count() as u64)?;
        let mut writes = Vec::new();
        let entries = Vec::from_iter(
            iter::zip(0.., blocks).map(|(number, block)| self.place(id, number, block, &mut writes)),
        );
        write(device, writes)?;

        let (mut edit, before) = (self.state.edit(), [Some(Entry::default()); OBJECT_BLOCKS as usize]);
        edit.set((id, Object::default()), BlockRange::OBJECT, &before, &entries);
        for change in edit.finish() {
            match change {
                Change::Delta(key, group) => self.groups.push((key, group)),
                change => self.state.map.index.apply(&change),
            }
        }
        Ok(())
    }

    /// Writes the journal and the head, and makes all of the store durable.
    pub fn finish(
        mut self,
        device: &mut dyn Device,
        assignments: impl Iterator<Item = (SlotId, Epoch)>,
        Watermark { boot, commits, store: _ }: Watermark,
        DriveProof { complete_before, is_closed, relies_on, last: _ }: DriveProof,
    ) -> Result<(), OpenError> {
        self.write_leaves(device)?;
        assignments
            .for_each(|(slot, since)| self.state.map.index.apply(&Change::Assignment(slot, Some(since))));
        let data_bytes = self.state.map.index.totals().data_pages * PAGE;
        self.grow_to(device, self.state.superblock.first_free_page() + pages_for(data_bytes))?;
        self.make_room(device, journal_pages(&self.state) + MAX_MARGIN_PAGES)?;

        let (pages, losses) = (self.state.allocator.pages(), Losses::None);
        let status = Status { pages, commits, boot, complete_before, is_closed, relies_on, losses };
        self.state.note(&[Change::Status(status)]);
        let entropy = self.settings.fresh_id.0;
        Checkpoints::new(Sweep::default(), &self.settings).start(&mut self.state, device, entropy)?;
        assert!(!self.state.is_starved, "the journal lacks a part of the index");
        Ok(())
    }

    fn place(
        &mut self,
        id: ObjectId,
        number: u16,
        block: ImportedBlock,
        writes: &mut Vec<(Page, Bytes)>,
    ) -> Entry {
        match block {
            ImportedBlock::Unwritten => Entry::default(),
            ImportedBlock::Zero(stamp) => Entry { stored: Version::zero(stamp), page: None, mark: None },
            ImportedBlock::Damaged(stamp) => Entry { mark: Some((stamp, Tag::NONE)), ..Entry::default() },
            ImportedBlock::Data { stamp, bytes, page } => {
                let tag = Tag::of(self.state.key(), id.index, number, stamp, &bytes);
                let allocator = &mut self.state.allocator;
                let page = page.inspect(|&page| allocator.keep(page..page + 1)).unwrap_or_else(|| {
                    let page = allocator.take(1).start;
                    writes.push((page, bytes));
                    page
                });
                Entry { stored: Version { tag, ..Version::untagged(stamp) }, page: Some(page), mark: None }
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
        self.state.map.index.apply(&Change::Leaves(image));
        write(device, writes)
    }

    fn make_room(&mut self, device: &mut dyn Device, pages: u64) -> Result<(), OpenError> {
        if self.state.allocator.free_pages() >= pages {
            return Ok(());
        }
        self.grow_to(device, self.state.allocator.pages() + pages + self.settings.growth_bytes / PAGE)
    }

    fn grow_to(&mut self, device: &mut dyn Device, pages: u64) -> Result<(), OpenError> {
        let (before, most) = (self.state.allocator.pages(), max_pages(device));
        if pages > most {
            return Err(OpenError::TooSmall { found: most * PAGE, needed: pages * PAGE });
        }
        if pages > before {
            if device.fixed_bytes().is_none() {
                let from = if before == self.state.superblock.first_free_page() { 0 } else { before };
                device.perform(&Action::Grow { offset: from * PAGE, length: (pages - from) * PAGE })?;
            }
            self.state.allocator.grow(pages);
        }
        Ok(())
    }
}

fn write(device: &mut dyn Device, pages: Vec<(Page, Bytes)>) -> Result<(), OpenError> {
    Ok(joined_writes(pages, false).iter().try_for_each(|write| device.perform(write).map(drop))?)
}
