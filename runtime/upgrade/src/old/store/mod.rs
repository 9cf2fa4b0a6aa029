//! Reads a store of the extent engine as its node would find it after recovery, without writing anything.
//!
//! That engine had a write-ahead log in front of 4 MiB extents, each of which holds one object's data, or the stamp
//! tables of many objects, or a part of the manifest.

mod commit;
mod frame;
mod index;
mod keys;
mod layout;
mod parity;
mod reader;
mod recovery;
mod superblock;
mod table;

use std::iter;

use bytes::Bytes;
use paddock_store_api::{Device, OpenError};

use self::keys::{Key, Kind};
use self::layout::{PAGE, TABLE_PAGES};
use self::recovery::Recovered;
use self::superblock::Superblock;
use self::table::Entry;
use super::types::{
    DigestKey, DriveProof, Epoch, Identity, Losses, OBJECT_BLOCKS, ObjectId, SlotId, Version, Watermark,
};
use crate::medium::read_pages;

pub(crate) struct Store {
    superblock: Superblock,
    recovered: Recovered,
    block_key: Key,
}

/// All the blocks of one object.
pub(crate) struct Table {
    pub(crate) blocks: Vec<Block>,
    /// A page of the table is corrupt, stale or unreadable, and its blocks are blank.
    pub(crate) has_lost_stamps: bool,
    pub(crate) unreadable_page: Option<u64>,
}

pub(crate) struct Block {
    pub(crate) number: u16,
    entry: Entry,
    /// Where its bytes lie: in its extent, in a shadow, or still in the write-ahead log. A block that was found damaged
    /// has its page too, since it may read well now.
    pub(crate) page: Option<u64>,
    /// Its page of the extent, if that is another. A checkpoint that was cut short may have copied the bytes there.
    pub(crate) home: Option<u64>,
}

impl Block {
    pub(crate) fn version(&self) -> Version {
        self.entry.version
    }
}

impl Store {
    pub(crate) fn open(device: &mut dyn Device) -> Result<Self, OpenError> {
        let superblock = Superblock::find(device)?;
        let recovered = Recovered::read(device, &superblock)?;
        Ok(Self { superblock, recovered, block_key: superblock.key(Kind::Block) })
    }

    pub(crate) fn identity(&self) -> Identity {
        self.superblock.identity
    }

    pub(crate) fn digest_key(&self) -> DigestKey {
        DigestKey(self.superblock.keys.digests)
    }

    pub(crate) fn watermark(&self) -> Watermark {
        let Recovered { index, sequence, .. } = &self.recovered;
        Watermark { boot: index.boot, commits: *sequence, store: self.superblock.store }
    }

    pub(crate) fn proof(&self) -> DriveProof {
        let index = &self.recovered.index;
        let (is_closed, last) = (index.is_closed, index.is_closed.then(|| self.watermark()));
        DriveProof { complete_before: index.complete_before, last, is_closed, relies_on: index.relies_on }
    }

    /// Without what only [`Self::table`] finds.
    pub(crate) fn known_losses(&self) -> Losses {
        self.recovered.index.losses.clone()
    }

    pub(crate) fn data_bytes(&self) -> u64 {
        self.recovered.index.objects.values().map(|record| u64::from(record.data_blocks) * PAGE).sum()
    }

    /// At most this much of the data is not in its extent.
    pub(crate) fn logged_bytes(&self) -> u64 {
        self.recovered.elsewhere.len() as u64 * PAGE
    }

    pub(crate) fn assignments(&self) -> impl ExactSizeIterator<Item = (SlotId, Epoch)> {
        self.recovered.index.assignments.iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    /// In ascending order.
    pub(crate) fn objects(&self) -> Vec<ObjectId> {
        self.recovered.index.objects.keys().copied().collect()
    }

    /// Every page on which the old program relies, apart from those of [`Block::page`]. It expects nothing of the
    /// others, such as an extent's pages for unwritten blocks, since it did not clear a block device.
    pub(crate) fn metadata_pages(&self) -> impl Iterator<Item = u64> {
        let tables = self.recovered.index.objects.keys().flat_map(|&object| self.table_pages(object));
        self.recovered.needed.iter().cloned().flatten().chain(tables)
    }

    pub(crate) fn table_pages(&self, object: ObjectId) -> impl Iterator<Item = u64> {
        let record = self.recovered.index.record(object);
        (0..TABLE_PAGES).filter_map(move |part| record.page(part))
    }

    pub(crate) fn table(&self, device: &mut dyn Device, object: ObjectId) -> Result<Table, OpenError> {
        let Recovered { index, changed_tables, elsewhere, .. } = &self.recovered;
        let (record, key) = (index.objects[&object], self.superblock.key(Kind::Table));
        let pages = Vec::from_iter(self.table_pages(object));
        let parts = (0..TABLE_PAGES).filter(|&part| record.page(part).is_some());
        let mut entries = vec![record.blank(); OBJECT_BLOCKS.into()];
        let (mut has_lost_stamps, mut unreadable_page) = (false, None);
        for (part, (&page, bytes)) in parts.zip(iter::zip(&pages, read_pages(device, &pages)?)) {
            let (numbers, change) = (table::blocks_in(part), changed_tables.get(&page));
            let stored = || table::decode(table::page_key(key, object, page), bytes.as_ref()?);
            let created = change.and_then(|it| it.created_with).map(|blank| vec![blank; numbers.len()]);
            let found = created.or_else(stored).map(|older| {
                let newest = |(number, older)| change.and_then(|it| it.entries.get(&number)).unwrap_or(older);
                Vec::from_iter(numbers.clone().zip(&older).map(newest).copied())
            });
            match found.filter(|found| record.stands_for(self.superblock.keys.digests, object, part, found)) {
                Some(found) => entries[numbers.start.into()..numbers.end.into()].copy_from_slice(&found),
                None => {
                    (has_lost_stamps, unreadable_page) = (true, bytes.map_or(Some(page), |_| unreadable_page))
                }
            }
        }
        let block = |(number, entry): (u16, Entry)| {
            let home = record.extent.filter(|_| entry.has_bytes()).map(|extent| extent.page(number));
            let page = home.map(|home| *elsewhere.get(&home).unwrap_or(&home));
            Block { number, entry, page, home: home.filter(|_| home != page) }
        };
        Ok(Table { blocks: (0..).zip(entries).map(block).collect(), has_lost_stamps, unreadable_page })
    }

    /// What the page would hold after a start, if recovery has rebuilt one of its sectors from parity.
    pub(crate) fn repaired(&self, page: u64) -> Option<Bytes> {
        self.recovered.repaired.clone().filter(|(at, _)| *at == page).map(|(_, bytes)| bytes)
    }

    pub(crate) fn is_intact(&self, object: ObjectId, block: &Block, bytes: &[u8]) -> bool {
        block.entry.matches(self.block_key, object, block.number, bytes)
    }
}
