//! Checks what recovery has decoded, before anything is computed from it.
//!
//! A valid checksum shows who wrote a frame, and not that the frame makes sense. A store with a frame that
//! does not is refused, where it would otherwise end every start with a panic.

use std::ops::Range;

use crate::old::types::{Content, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_store_api::OpenError;

use crate::old::store::checkpoint::CheckpointRecord;
use crate::old::store::commit::{Commit, Item, Verdict, Written};
use crate::old::store::index::{Change, Record};
use crate::old::store::layout::{EXTENT_PAGES, Extent, MAX_EXTENTS, TABLE_PAGES};
use crate::old::store::superblock::Superblock;
use crate::old::store::table::{Entry, part_of, parts_of};

/// No store comes near this many segments or commits, so counting on from it cannot overflow.
const MAX_COUNT: u64 = u64::MAX / 2;

pub(crate) fn require(condition: bool) -> Result<(), OpenError> {
    if condition { Ok(()) } else { Err(OpenError::Inconsistent) }
}

/// Each method says whether a structure is one that this store could have written.
#[derive(Debug)]
pub(crate) struct Validator {
    extents: Range<u32>,
}

impl Validator {
    pub(crate) fn new(superblock: &Superblock) -> Self {
        let end = superblock.fixed_bytes.and_then(|bytes| u32::try_from(bytes / OBJECT_BYTES).ok());
        Self { extents: superblock.first_extent()..end.unwrap_or(u32::MAX).min(MAX_EXTENTS) }
    }

    pub(crate) fn checkpoint_record(&self, record: &CheckpointRecord) -> bool {
        record.segment.max(record.sequence) < MAX_COUNT
            && record.location.is_valid()
            && record.location.extents.iter().all(|&extent| self.extent(extent))
            && record.shadows.iter().all(|shadow| {
                self.extent(shadow.base) && self.extent(shadow.extent) && shadow.blocks < OBJECT_BLOCKS
            })
            && record.kept.is_none_or(|kept| {
                kept.page < u64::from(self.extents.end) * EXTENT_PAGES
                    && kept.stray.is_none_or(|(_, block)| block < OBJECT_BLOCKS)
            })
    }

    pub(crate) fn commit(&self, commit: &Commit) -> bool {
        (1..MAX_COUNT).contains(&commit.header.sequence) && commit.items.iter().all(|item| self.item(item))
    }

    pub(crate) fn change(&self, change: &Change) -> bool {
        match *change {
            Change::Object(_, record) => self.record(record),
            Change::Remove(first, last) => first <= last,
            Change::Delta(delta) => delta.block < OBJECT_BLOCKS && is_valid(delta.entry),
            _ => true,
        }
    }

    fn item(&self, item: &Item) -> bool {
        match *item {
            Item::Change(ref change) => self.change(change),
            Item::Write(ref written) => self.written(written),
            Item::Shadowed(ref written, extent) => {
                self.written(written)
                    && self.extent(extent)
                    && matches!(written.runs[..], [run] if run.version.has_data())
            }
            Item::Verdict(Verdict { record, block, entry, .. }) => {
                self.record(record)
                    && block < OBJECT_BLOCKS
                    && record.page(part_of(block)).is_some()
                    && is_valid(entry)
            }
        }
    }

    fn written(&self, Written { record, runs, checksums, .. }: &Written) -> bool {
        let with_data = runs.iter().filter(|run| run.version.has_data());
        self.record(*record)
            && runs.iter().all(|run| run.range.is_valid())
            && runs.iter().flat_map(|run| parts_of(run.range)).all(|part| record.page(part).is_some())
            && checksums.len() == with_data.map(|run| usize::from(run.range.count())).sum::<usize>()
            && (checksums.is_empty() || record.extent.is_some())
    }

    fn record(&self, record: Record) -> bool {
        record.table.map_or(record.parts == 0, |table| self.extents.contains(&table.extent_number()))
            && record.parts >> TABLE_PAGES == 0
            && record.extent.is_none_or(|extent| self.extent(extent))
            && record.extent.is_some() == (record.data_blocks > 0)
            && record.data_blocks <= OBJECT_BLOCKS
    }

    fn extent(&self, extent: Extent) -> bool {
        self.extents.contains(&extent.number())
    }
}

fn is_valid(entry: Entry) -> bool {
    entry.version.content == Content::Damaged || entry.has_bytes() == entry.version.has_data()
}
