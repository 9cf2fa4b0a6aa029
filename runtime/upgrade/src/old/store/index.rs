//! The index: everything that the store keeps in memory about every object and slot.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::old::types::{
    Content, Digest, DigestKey, Epoch, HistoryMark, Losses, ObjectId, SlotId, Stamp, Version,
};
use serde::{Deserialize, Serialize};

use crate::old::store::deltas::Delta;
use crate::old::store::keys::low_half;
use crate::old::store::layout::{Extent, Place, TABLE_PAGES, Table};
use crate::old::store::table::{Entry, part_of};

#[derive(Debug, Default)]
pub(crate) struct Index {
    pub(crate) objects: BTreeMap<ObjectId, Record>,
    pub(crate) assignments: BTreeMap<SlotId, Epoch>,
    slot_digests: BTreeMap<SlotId, Digest>,
    pub(crate) boot: Epoch,
    pub(crate) complete_before: Epoch,
    pub(crate) is_closed: bool,
    pub(crate) relies_on: HistoryMark,
    pub(crate) losses: Losses,
    pub(crate) data_blocks: u64,
    pub(crate) data_extents: u64,
    pub(crate) tables: u64,
    pub(crate) table_pages: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) digest: Digest,
    /// The stamp of the last write that zeroed the whole object, or the default.
    pub(crate) zeroed: Stamp,
    /// Absent until there is another write, so that discarding a whole disk writes no tables.
    pub(crate) table: Option<Table>,
    /// A bit for each page of the table that exists. The blocks of the others are blank.
    pub(crate) parts: u8,
    /// For each page of the table, how its digest differs from a blank page's, cut to 32 bits. If the drive
    /// loses a write, an old page with valid checksums remains, and only this shows that it is stale.
    pub(crate) part_digests: [u32; TABLE_PAGES as usize],
    /// Present while any block has bytes. `data_blocks` counts those blocks.
    pub(crate) extent: Option<Extent>,
    pub(crate) data_blocks: u16,
}

const _: () = assert!(size_of::<Record>() <= 64, "a full node keeps 2.5 million records in memory");

impl Record {
    /// Where a page of the table lies, if it exists.
    pub(crate) fn page(self, part: u8) -> Option<u64> {
        self.table.filter(|_| self.parts & (1 << part) != 0).map(|table| table.page(part))
    }

    /// The entry of a block whose table page does not exist.
    pub(crate) fn blank(self) -> Entry {
        let content = if self.zeroed == Stamp::default() { Content::Unwritten } else { Content::Zero };
        Entry { version: Version { stamp: self.zeroed, content }, checksum: None }
    }

    /// Accounts for a block's change from one version to another.
    pub(crate) fn replace(
        &mut self,
        key: DigestKey,
        object: ObjectId,
        block: u16,
        old: Version,
        new: Version,
    ) {
        let difference =
            Digest::of_block(key, object, block, new) - Digest::of_block(key, object, block, old);
        let part = part_of(block);
        let part_digest = &mut self.part_digests[usize::from(part)];
        *part_digest = part_digest.wrapping_add(low_half(difference.bits()));
        self.digest += difference;
        self.parts |= 1 << part;
    }

    pub(crate) fn places(self) -> impl Iterator<Item = Place> {
        self.extent.map(Place::Extent).into_iter().chain(self.table.map(Place::Table))
    }
}

/// Each change states its result and not a difference, so the manifest can be replayed from the start of any
/// compaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Object(ObjectId, Record),
    /// Removes the objects from the first to the last.
    Remove(ObjectId, ObjectId),
    Assignment(SlotId, Option<Epoch>),
    Boot(Epoch),
    Losses(Losses),
    /// This and the next variant occur only in the manifest, and do not change the index.
    Delta(Delta),
    /// The earlier deltas of this table page are obsolete: the same checkpoint wrote the page, or freed it.
    DeltasFlushed(u64),
    /// What the store can prove about itself. See `BlockStore::proof`.
    Progress {
        complete_before: Epoch,
        is_closed: bool,
    },
    /// See `BlockStore::rely_on`.
    ReliesOn(HistoryMark),
}

impl Change {
    pub(crate) fn remove(objects: RangeInclusive<ObjectId>) -> Self {
        Self::Remove(*objects.start(), *objects.end())
    }
}

impl Index {
    pub(crate) fn get(&self, object: ObjectId) -> Option<Record> {
        self.objects.get(&object).copied()
    }

    /// Adds the places that nothing uses any more to `freed`.
    pub(crate) fn apply(&mut self, change: &Change, freed: &mut Vec<Place>) {
        match *change {
            Change::Object(object, record) => {
                let old = self.objects.insert(object, record);
                self.account(object.slot, old, Some(record));
                freed.extend(
                    old.into_iter()
                        .flat_map(Record::places)
                        .filter(|&old| record.places().all(|new| new != old)),
                );
            }
            Change::Remove(first, last) => {
                while let Some((&object, &old)) = self.objects.range(first..=last).next() {
                    self.objects.remove(&object);
                    self.account(object.slot, Some(old), None);
                    freed.extend(old.places());
                }
            }
            Change::Assignment(slot, Some(assignment)) => _ = self.assignments.insert(slot, assignment),
            Change::Assignment(slot, None) => _ = self.assignments.remove(&slot),
            Change::Boot(epoch) => (self.boot, self.complete_before, self.is_closed) = (epoch, epoch, false),
            Change::Progress { complete_before, is_closed } => {
                (self.complete_before, self.is_closed) = (complete_before, is_closed)
            }
            Change::ReliesOn(mark) => self.relies_on = mark,
            Change::Losses(ref losses) => self.losses = losses.clone(),
            Change::Delta(_) | Change::DeltasFlushed(_) => {}
        }
    }

    fn account(&mut self, slot: SlotId, old: Option<Record>, new: Option<Record>) {
        let digest = self.slot_digests.entry(slot).or_default();
        if let Some(new) = new {
            *digest += new.digest;
            self.data_blocks += u64::from(new.data_blocks);
            self.data_extents += u64::from(new.extent.is_some());
            self.tables += u64::from(new.table.is_some());
            self.table_pages += u64::from(new.parts.count_ones());
        }
        if let Some(old) = old {
            *digest -= old.digest;
            self.data_blocks -= u64::from(old.data_blocks);
            self.data_extents -= u64::from(old.extent.is_some());
            self.tables -= u64::from(old.table.is_some());
            self.table_pages -= u64::from(old.parts.count_ones());
        }
        if *digest == Digest::EMPTY {
            self.slot_digests.remove(&slot);
        }
    }
}
