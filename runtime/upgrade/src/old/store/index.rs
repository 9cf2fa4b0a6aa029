//! The index, which has a record of every object, and the manifest, which stores it as a log of changes in two copies.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use paddock_store_api::OpenError;
use serde::Deserialize;
use siphasher::sip::SipHasher24;

use super::frame;
use super::keys::{Key, low_half};
use super::layout::{EXTENT_PAGES, Extent, PAGE_BYTES, TABLE_PAGES, Table};
use super::reader::Reader;
use super::table::{Entry, blocks_in};
use crate::old::types::{Content, Epoch, HistoryMark, Losses, ObjectId, SlotId, Stamp, Version};

/// Each half of an extent holds one copy of this many pages of the manifest.
const COPY_PAGES: u64 = EXTENT_PAGES / 2;

#[derive(Default)]
pub(super) struct Index {
    pub(super) objects: BTreeMap<ObjectId, Record>,
    pub(super) assignments: BTreeMap<SlotId, Epoch>,
    /// By their table pages, oldest first.
    pub(super) deltas: BTreeMap<u64, Vec<Delta>>,
    pub(super) boot: Epoch,
    pub(super) complete_before: Epoch,
    pub(super) is_closed: bool,
    pub(super) relies_on: HistoryMark,
    pub(super) losses: Losses,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct Record {
    _digest: [u8; 8],
    /// The stamp of the last write that zeroed the whole object, or the default.
    zeroed: Stamp,
    table: Option<Table>,
    /// A bit for each page of the table that exists. The blocks of the others are blank.
    parts: u8,
    /// For each page of the table, how its digest differs from a blank page's. Only this shows that a page is stale.
    part_digests: [u32; TABLE_PAGES as usize],
    /// Present while any block has bytes. `data_blocks` counts those blocks.
    pub(super) extent: Option<Extent>,
    pub(super) data_blocks: u16,
}

#[derive(Deserialize)]
pub(super) enum Change {
    Object(ObjectId, Record),
    /// Removes the objects from the first to the last.
    Remove(ObjectId, ObjectId),
    Assignment(SlotId, Option<Epoch>),
    Boot(Epoch),
    Losses(Losses),
    Delta(Delta),
    /// The earlier deltas of this table page are obsolete.
    DeltasFlushed(u64),
    Progress {
        complete_before: Epoch,
        is_closed: bool,
    },
    ReliesOn(HistoryMark),
}

/// One entry that is newer than its table page on the device.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Delta {
    pub(super) object: ObjectId,
    page: u64,
    pub(super) block: u16,
    pub(super) entry: Entry,
}

#[derive(Deserialize)]
pub(super) struct Manifest {
    pages: Range<u64>,
    extents: Vec<Extent>,
    _compaction: Option<(u64, Cursor)>,
}

#[derive(Deserialize)]
enum Cursor {
    Assignments { _from: Bound<SlotId> },
    Objects { _from: Bound<ObjectId> },
    End,
}

impl Record {
    /// Where a page of the table lies, if it exists.
    pub(super) fn page(self, part: u8) -> Option<u64> {
        self.table.filter(|_| self.parts & (1 << part) != 0).map(|table| table.page(part))
    }

    /// The entry of a block whose table page does not exist.
    pub(super) fn blank(self) -> Entry {
        let content = if self.zeroed == Stamp::default() { Content::Unwritten } else { Content::Zero };
        Entry { version: Version { stamp: self.zeroed, content }, checksum: None }
    }

    /// Whether these are the current entries of a page of the table.
    pub(super) fn stands_for(self, key: [u8; 16], object: ObjectId, part: u8, entries: &[Entry]) -> bool {
        let digest = |block: u16, Version { stamp, content }| {
            if content == Content::Unwritten {
                return 0;
            }
            let mut input = [0; 31];
            input[..8].copy_from_slice(&object.layer.0.to_le_bytes());
            input[8..12].copy_from_slice(&object.index.0.to_le_bytes());
            input[12..14].copy_from_slice(&block.to_le_bytes());
            input[14..22].copy_from_slice(&stamp.generation.0.to_le_bytes());
            input[22..30].copy_from_slice(&stamp.sequence.to_le_bytes());
            input[30] = content as u8;
            low_half(SipHasher24::new_with_key(&key).hash(&input))
        };
        let sum = blocks_in(part).zip(entries).fold(0u32, |sum, (block, entry)| {
            sum.wrapping_add(digest(block, entry.version)).wrapping_sub(digest(block, self.blank().version))
        });
        sum == self.part_digests[usize::from(part)]
            && (self.extent.is_some() || !entries.iter().any(|entry| entry.has_bytes()))
    }
}

impl Index {
    pub(super) fn record(&self, object: ObjectId) -> Record {
        self.objects.get(&object).copied().unwrap_or_default()
    }

    pub(super) fn apply(&mut self, change: Change) {
        match change {
            Change::Object(object, record) => _ = self.objects.insert(object, record),
            Change::Remove(first, last) => self.objects.extract_if(first..=last, |_, _| true).for_each(drop),
            Change::Assignment(slot, Some(assignment)) => _ = self.assignments.insert(slot, assignment),
            Change::Assignment(slot, None) => _ = self.assignments.remove(&slot),
            Change::Boot(epoch) => (self.boot, self.complete_before, self.is_closed) = (epoch, epoch, false),
            Change::Losses(losses) => self.losses = losses,
            Change::Delta(delta) => self.deltas.entry(delta.page).or_default().push(delta),
            Change::DeltasFlushed(page) => _ = self.deltas.remove(&page),
            Change::Progress { complete_before, is_closed } => {
                (self.complete_before, self.is_closed) = (complete_before, is_closed)
            }
            Change::ReliesOn(mark) => self.relies_on = mark,
        }
    }
}

impl Manifest {
    /// Fails if both copies of a page are bad. Adds the manifest's pages to `needed`.
    pub(super) fn load(
        &self,
        reader: &mut Reader,
        key: Key,
        needed: &mut Vec<Range<u64>>,
    ) -> Result<Index, OpenError> {
        let (mut index, mut start) = (Index::default(), self.pages.start);
        for extent in &self.extents {
            let end = self.pages.end.min((start + 1).next_multiple_of(COPY_PAGES));
            let firsts = [0, COPY_PAGES].map(|half| extent.page(0) + half + start % COPY_PAGES);
            let copies = firsts.map(|first| first..first + end - start);
            needed.extend(copies.clone());
            let [first, second] = copies.map(|pages| reader.read(pages));
            let (first, second) = (first?, second?);
            for (number, (a, b)) in (start..).zip(first.chunks(PAGE_BYTES).zip(second.chunks(PAGE_BYTES))) {
                let key = key.and(number);
                let body = key.unwrap(a).or_else(|| key.unwrap(b)).ok_or(OpenError::Unrecoverable)?;
                frame::split(body).ok_or(OpenError::Inconsistent)?.into_iter().for_each(|it| index.apply(it));
            }
            start = end;
        }
        Ok(index)
    }
}
