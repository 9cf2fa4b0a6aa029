//! Reads a stopped store as its node would find it after recovery, without writing anything.

use std::io;

use bytes::Bytes;
use paddock_store_api::{Device, Identity, OpenError};
use paddock_types::{BlockRange, Digest, Epoch, Losses, ObjectId, SlotId, Version, Watermark};

use crate::contents::Pending;
use crate::layout::PAGE;
use crate::pages::read_pages;
use crate::recovery::Recovered;
use crate::superblock::Superblock;
use crate::table::part_of;
use crate::table_cache::PageState;

#[derive(Debug)]
pub struct Inspection<D> {
    device: D,
    superblock: Superblock,
    recovered: Recovered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InspectedBlock {
    pub block: u16,
    pub version: Version,
    /// Where its data lies now: in its extent, or still in the write-ahead log.
    pub offset: Option<u64>,
    /// False if the bytes there do not match the tag.
    pub intact: bool,
}

impl<D: Device> Inspection<D> {
    pub fn open(mut device: D) -> Result<Self, OpenError> {
        let superblock = Superblock::find(&mut device)?;
        let recovered = Recovered::read(&mut device, &superblock)?;
        Ok(Self { device, superblock, recovered })
    }

    pub fn identity(&self) -> Identity {
        self.superblock.identity
    }

    pub fn watermark(&self) -> Watermark {
        Watermark {
            boot: self.recovered.contents.index.boot,
            commits: self.recovered.end.sequence,
            store: self.superblock.store,
        }
    }

    pub fn lost(&self) -> Losses {
        self.recovered.contents.index.losses.clone()
    }

    pub fn data_bytes(&self) -> u64 {
        self.recovered.contents.index.data_blocks * PAGE
    }

    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.recovered.contents.index.assignments.iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    pub fn objects(&self) -> impl Iterator<Item = (ObjectId, Digest)> {
        self.recovered.contents.index.objects.iter().map(|(&object, record)| (object, record.digest))
    }

    /// Where the block's stamp lies, if the block's page of the table exists.
    pub fn stamp_offset(&self, object: ObjectId, block: u16) -> Option<u64> {
        Some(self.recovered.contents.index.get(object)?.page(part_of(block))? * PAGE)
    }

    /// The bytes at an [`InspectedBlock::offset`]. The device may keep them elsewhere than in the store's
    /// file.
    pub fn page_at(&mut self, offset: u64) -> io::Result<Bytes> {
        read_pages(&mut self.device, offset / PAGE, 1)
    }

    /// Each block of the range with its data checked, or None if its stamps are lost or cannot be read.
    pub fn blocks(&mut self, object: ObjectId, range: BlockRange) -> io::Result<Option<Vec<InspectedBlock>>> {
        let Recovered { contents, pending_pages, .. } = &mut self.recovered;
        contents.tables.trim(0);
        if contents.load(&mut self.device, object, range)? != PageState::Cached {
            return Ok(None);
        }
        let record = contents.index.get(object).unwrap_or_default();
        let mut blocks = Vec::new();
        for (block, entry) in range.iter().zip(contents.entries(record, range)) {
            let extent = record.extent.filter(|_| entry.version.has_data());
            let page = extent.map(|extent| extent.page(block)).map(|page| match contents.pending(page) {
                Some(Pending::Data(_)) => pending_pages[&page],
                Some(Pending::Hole) | None => page,
            });
            let page = page.map(|page| contents.strays.page_of(object, block).unwrap_or(page));
            let data = page.map(|page| read_pages(&mut self.device, page, 1)).transpose()?;
            let intact = data.is_none_or(|data| entry.matches(contents.digest_key, object, block, &data));
            blocks.push(InspectedBlock {
                block,
                version: entry.version,
                offset: page.map(|page| page * PAGE),
                intact,
            });
        }
        Ok(Some(blocks))
    }
}
