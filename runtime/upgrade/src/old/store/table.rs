//! An object's table: the version of each block, and the checksum of its data.
//!
//! A page is seven sectors of entries and one of parity. Each sector has its own checksum, so a
//! torn page is a harmless mix of old and new sectors, and one corrupt sector is rebuilt.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use crate::old::types::{BlockRange, Content, Generation, OBJECT_BLOCKS, ObjectId, Stamp, Version};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::old::store::keys::{Checksum, Key};
use crate::old::store::layout::{PAGE_BYTES, SECTOR_BYTES, TABLE_PAGES};
use crate::old::store::parity;

const ENTRY_BYTES: usize = 21;
const SECTOR_ENTRIES: u16 = 24;
const CHECKSUM_AT: usize = ENTRY_BYTES * SECTOR_ENTRIES as usize;
const PARITY_AT: usize = PAGE_BYTES - SECTOR_BYTES;
const PAGE_ENTRIES: u16 = 7 * SECTOR_ENTRIES;
const CONTENTS: [Content; 4] = [Content::Unwritten, Content::Damaged, Content::Zero, Content::Data];

const _: () = assert!(CHECKSUM_AT + 8 == SECTOR_BYTES && PAGE_ENTRIES * TABLE_PAGES as u16 >= OBJECT_BLOCKS);

#[derive(Clone, Debug)]
pub(crate) struct TablePage {
    key: Key,
    /// The sectors of entries. Their checksums are brought up to date only on the way out.
    bytes: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) version: Version,
    /// Present if the extent holds bytes for the block. A block that this store has found damaged keeps its
    /// bytes and its checksum, because a later read of them may succeed.
    pub(crate) checksum: Option<Checksum>,
}

impl Entry {
    pub(crate) fn has_bytes(self) -> bool {
        self.checksum.is_some()
    }

    /// Whether `data` is what this entry of the block stands for.
    pub(crate) fn matches(self, key: Key, object: ObjectId, block: u16, data: &[u8]) -> bool {
        self.checksum == Some(key.of_block(object, block, self.version.stamp, data))
    }
}

/// How a page came back from the device.
#[derive(Debug)]
pub(crate) enum Loaded {
    Intact(TablePage),
    Repaired(TablePage),
    Corrupt,
}

/// Which page of its table holds a block's entry.
pub(crate) fn part_of(block: u16) -> u8 {
    (block / PAGE_ENTRIES).try_into().expect("a table has few pages")
}

pub(crate) fn parts_of(range: BlockRange) -> RangeInclusive<u8> {
    part_of(range.start)..=part_of(range.end - 1)
}

/// The blocks of the range whose entries are in one page.
pub(crate) fn blocks_in(part: u8, range: BlockRange) -> std::ops::Range<u16> {
    let start = u16::from(part) * PAGE_ENTRIES;
    start.max(range.start)..(start + PAGE_ENTRIES).min(range.end)
}

/// Binds a page to its object and its place, so that a misplaced write shows.
pub(crate) fn page_key(tables: Key, object: ObjectId, page: u64) -> Key {
    tables.and(object.layer.0).and(u64::from(object.slot.0) << 32 | u64::from(object.index.0)).and(page)
}

impl TablePage {
    pub(crate) fn filled(key: Key, entry: Entry) -> Self {
        let mut page = Self { key, bytes: vec![0; PARITY_AT].into() };
        for block in 0..PAGE_ENTRIES {
            page.set(block, entry);
        }
        page
    }

    pub(crate) fn decode(key: Key, page: &[u8]) -> Loaded {
        let is_intact = |entries: &[u8]| {
            let mut sectors = (0..).zip(entries.chunks(SECTOR_BYTES));
            sectors.all(|(number, sector)| sector[CHECKSUM_AT..] == sector_checksum(key, number, sector))
        };
        let (entries, error) = (&page[..PARITY_AT], parity::of(page));
        match is_intact(entries) {
            true if error == [0; SECTOR_BYTES] => Loaded::Intact(Self { key, bytes: entries.into() }),
            true => Loaded::Repaired(Self { key, bytes: entries.into() }),
            false => parity::repair(entries, &error, is_intact)
                .map_or(Loaded::Corrupt, |repaired| Loaded::Repaired(Self { key, bytes: repaired.into() })),
        }
    }

    pub(crate) fn get(&self, block: u16) -> Entry {
        let mut entry = &self.bytes[offset_of(block)..][..ENTRY_BYTES];
        let stamp = Stamp { generation: Generation(entry.get_u64_le()), sequence: entry.get_u64_le() };
        let version = Version { stamp, content: CONTENTS[usize::from(entry.get_u8()) % CONTENTS.len()] };
        Entry { version, checksum: NonZeroU32::new(entry.get_u32_le()).map(Checksum) }
    }

    pub(crate) fn set(&mut self, block: u16, Entry { version, checksum }: Entry) {
        let mut entry = &mut self.bytes[offset_of(block)..][..ENTRY_BYTES];
        entry.put_u64_le(version.stamp.generation.0);
        entry.put_u64_le(version.stamp.sequence);
        entry.put_u8(match version.content {
            Content::Unwritten => 0,
            Content::Damaged => 1,
            Content::Zero => 2,
            Content::Data => 3,
        });
        entry.put_u32_le(checksum.map_or(0, |checksum| checksum.0.get()));
    }
}

fn sector_checksum(key: Key, number: u64, sector: &[u8]) -> [u8; 8] {
    key.and(number).checksum(&sector[..CHECKSUM_AT]).to_le_bytes()
}

fn offset_of(block: u16) -> usize {
    let entry = block % PAGE_ENTRIES;
    usize::from(entry / SECTOR_ENTRIES) * SECTOR_BYTES + usize::from(entry % SECTOR_ENTRIES) * ENTRY_BYTES
}
