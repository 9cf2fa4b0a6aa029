//! Reads a store of the extent engine as its node would find it after recovery, without writing anything.
//!
//! That engine had a write-ahead log in front of 4 MiB extents, each of which holds one object's data, or the stamp
//! tables of many objects, or a part of the manifest.

mod checkpoint;
mod commit;
mod contents;
mod deltas;
mod frame;
mod index;
mod keys;
mod layout;
mod manifest;
mod pages;
mod parity;
mod reader;
mod recovery;
mod shadow;
mod stray;
mod superblock;
mod table;
mod table_cache;
mod unreadable;
mod validate;

use std::collections::BTreeSet;
use std::ops::Range;

use paddock_store_api::{Device, OpenError};

use self::contents::Pending;
use self::layout::{EXTENT_PAGES, PAGE, Place};
use self::recovery::Recovered;
use self::superblock::Superblock;
use self::table::Entry;
use self::table_cache::PageState;
use super::types::{BlockRange, DriveProof, Epoch, Identity, Losses, ObjectId, SlotId, Version, Watermark};

pub(crate) struct Store {
    superblock: Superblock,
    recovered: Recovered,
}

pub(crate) struct Block {
    number: u16,
    entry: Entry,
    /// Where its bytes lie: in its extent, in a shadow, or still in the write-ahead log.
    pub(crate) page: Option<u64>,
}

impl Block {
    pub(crate) fn version(&self) -> Version {
        self.entry.version
    }
}

impl Store {
    pub(crate) fn open(device: &mut dyn Device) -> Result<Self, OpenError> {
        let superblock = Superblock::find(device)?;
        Ok(Self { superblock, recovered: Recovered::read(device, &superblock)? })
    }

    pub(crate) fn identity(&self) -> Identity {
        self.superblock.identity
    }

    pub(crate) fn digest_key(&self) -> paddock_types::DigestKey {
        paddock_types::DigestKey(self.superblock.keys.digests.0)
    }

    pub(crate) fn watermark(&self) -> Watermark {
        let Recovered { contents, end, .. } = &self.recovered;
        Watermark { boot: contents.index.boot, commits: end.sequence, store: self.superblock.store }
    }

    pub(crate) fn proof(&self) -> DriveProof {
        let index = &self.recovered.contents.index;
        let (is_closed, last) = (index.is_closed, index.is_closed.then(|| self.watermark()));
        DriveProof { complete_before: index.complete_before, last, is_closed, relies_on: index.relies_on }
    }

    pub(crate) fn lost(&self) -> Losses {
        self.recovered.contents.losses()
    }

    pub(crate) fn data_bytes(&self) -> u64 {
        self.recovered.contents.index.data_blocks * PAGE
    }

    /// At most this much of the data is not in its extent.
    pub(crate) fn logged_bytes(&self) -> u64 {
        self.recovered.pending_pages.len() as u64 * PAGE
    }

    pub(crate) fn assignments(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.recovered.contents.index.assignments.iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    /// In ascending order, each with the bytes of its data.
    pub(crate) fn objects(&self) -> Vec<(ObjectId, u64)> {
        let objects = self.recovered.contents.index.objects.iter();
        objects.map(|(&object, record)| (object, u64::from(record.data_blocks) * PAGE)).collect()
    }

    /// The head and the write-ahead log lie before this page.
    pub(crate) fn first_extent_page(&self) -> u64 {
        u64::from(self.superblock.first_extent()) * EXTENT_PAGES
    }

    /// The pages of each extent that is in use before, during or after the replay of the log, in ascending order.
    pub(crate) fn occupied(&self) -> Vec<Range<u64>> {
        let contents = &self.recovered.contents;
        let in_use = contents.index.objects.values().flat_map(|record| record.places());
        let kept = contents.strays.kept_extent(&self.superblock);
        let others = contents.manifest.location.extents.iter().copied().chain(kept).map(Place::Extent);
        let places = in_use.chain(others).chain(contents.freed.iter().copied());
        let extents = BTreeSet::from_iter(places.map(|place| place.pages().start / EXTENT_PAGES));
        extents.into_iter().map(|extent| extent * EXTENT_PAGES..(extent + 1) * EXTENT_PAGES).collect()
    }

    /// All blocks of the object. A block that was found damaged has its page too, since it may read well now.
    pub(crate) fn blocks(
        &mut self,
        device: &mut dyn Device,
        object: ObjectId,
    ) -> Result<Vec<Block>, OpenError> {
        let Recovered { contents, pending_pages, .. } = &mut self.recovered;
        contents.tables.trim(0);
        if contents.load(device, object, BlockRange::OBJECT)? != PageState::Cached {
            return Err(OpenError::Device(std::io::Error::other(
                "some of its stamps are damaged or cannot be read\n  \
                 next:  start the cluster with the old program, run `paddock scrub` and `paddock wait`, and stop it",
            )));
        }
        let record = contents.index.get(object).unwrap_or_default();
        let block = |(number, entry): (u16, Entry)| {
            let home = record.extent.filter(|_| entry.has_bytes()).map(|extent| extent.page(number));
            let page = home.map(|page| match contents.pending(page) {
                Some(Pending::Data(_)) => pending_pages[&page],
                Some(Pending::Hole) | None => page,
            });
            Block {
                number,
                entry,
                page: page.map(|page| contents.strays.page_of(object, number).unwrap_or(page)),
            }
        };
        Ok((0..).zip(contents.entries(record, BlockRange::OBJECT)).map(block).collect())
    }

    /// What the page would hold after a start, if recovery has rebuilt one of its sectors from parity.
    pub(crate) fn repaired(&self, page: u64) -> Option<bytes::Bytes> {
        self.recovered.repairs.iter().find(|(at, _)| *at == page).map(|(_, bytes)| bytes.clone())
    }

    pub(crate) fn is_intact(&self, object: ObjectId, block: &Block, bytes: &[u8]) -> bool {
        block.entry.matches(self.recovered.contents.block_key, object, block.number, bytes)
    }
}
