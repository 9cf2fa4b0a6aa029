//! An object's table: the version of each block, and the checksum of its data.
//!
//! A page is seven sectors of entries and one of parity. Each sector has its own checksum, so a
//! torn page is a harmless mix of old and new sectors, and one corrupt sector is rebuilt.

use std::num::NonZeroU32;
use std::ops::Range;

use crate::old::types::{Content, Generation, OBJECT_BLOCKS, ObjectId, Stamp, Version};
use bytes::Buf;
use serde::Deserialize;

use super::keys::{Checksum, Key};
use super::layout::{PAGE_BYTES, SECTOR_BYTES, TABLE_PAGES};
use super::parity;

const ENTRY_BYTES: usize = 21;
const SECTOR_ENTRIES: u16 = 24;
const CHECKSUM_AT: usize = ENTRY_BYTES * SECTOR_ENTRIES as usize;
const PARITY_AT: usize = PAGE_BYTES - SECTOR_BYTES;
const PAGE_ENTRIES: u16 = 7 * SECTOR_ENTRIES;
const CONTENTS: [Content; 4] = [Content::Unwritten, Content::Damaged, Content::Zero, Content::Data];

const _: () = assert!(CHECKSUM_AT + 8 == SECTOR_BYTES && PAGE_ENTRIES * TABLE_PAGES as u16 >= OBJECT_BLOCKS);

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(super) struct Entry {
    pub(super) version: Version,
    /// Present if the extent holds bytes for the block. A block that this store has found damaged keeps its
    /// bytes and its checksum, because a later read of them may succeed.
    pub(super) checksum: Option<Checksum>,
}

impl Entry {
    pub(super) fn has_bytes(self) -> bool {
        self.checksum.is_some()
    }

    /// Whether `data` is what this entry of the block stands for.
    pub(super) fn matches(self, key: Key, object: ObjectId, block: u16, data: &[u8]) -> bool {
        self.checksum == Some(key.of_block(object, block, self.version.stamp, data))
    }
}

/// Which page of its table holds a block's entry.
pub(super) fn part_of(block: u16) -> u8 {
    (block / PAGE_ENTRIES).try_into().expect("a table has few pages")
}

/// The blocks whose entries are in one page.
pub(super) fn blocks_in(part: u8) -> Range<u16> {
    let start = u16::from(part) * PAGE_ENTRIES;
    start..(start + PAGE_ENTRIES).min(OBJECT_BLOCKS)
}

/// Binds a page to its object and its place, so that a misplaced write shows.
pub(super) fn page_key(tables: Key, object: ObjectId, page: u64) -> Key {
    tables.and(object.layer.0).and(u64::from(object.slot.0) << 32 | u64::from(object.index.0)).and(page)
}

/// `None` if the page is corrupt beyond repair.
pub(super) fn decode(key: Key, page: &[u8]) -> Option<Vec<Entry>> {
    let is_intact = |entries: &[u8]| {
        let checksum = |number, sector: &[u8]| key.and(number).checksum(&sector[..CHECKSUM_AT]).to_le_bytes();
        (0..).zip(entries.chunks(SECTOR_BYTES)).all(|(nth, it)| it[CHECKSUM_AT..] == checksum(nth, it))
    };
    let entries = &page[..PARITY_AT];
    let intact = is_intact(entries).then(|| entries.to_vec());
    let sectors = intact.or_else(|| parity::repair(entries, &parity::of(page), is_intact))?;
    let entry = |mut bytes: &[u8]| {
        let stamp = Stamp { generation: Generation(bytes.get_u64_le()), sequence: bytes.get_u64_le() };
        let version = Version { stamp, content: CONTENTS[usize::from(bytes.get_u8()) % CONTENTS.len()] };
        Entry { version, checksum: NonZeroU32::new(bytes.get_u32_le()).map(Checksum) }
    };
    Some(
        sectors
            .chunks(SECTOR_BYTES)
            .flat_map(|it| it[..CHECKSUM_AT].chunks(ENTRY_BYTES))
            .map(entry)
            .collect(),
    )
}
