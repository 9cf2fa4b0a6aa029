//! Reads a stopped store as its node would find it after recovery, without writing anything.

use std::io;

use bytes::Bytes;
use paddock_store_api::{Action, Device, Identity, OpenError, Outcome, PAGE_BYTES};
use paddock_types::{BlockRange, Digest, Epoch, Losses, NodeKey, ObjectId, SlotId, Version, Watermark};

use super::open::Found;
use super::state::watermark_of;
use crate::format::{Cipher, PAGE, Superblock};
use crate::index::ALL_OBJECTS;
use crate::index::group::{Key, overlaps};
use crate::index::map::Map;
use crate::log::{self, Log};

/// How many leaves stay in memory from one call to the next.
const CACHED_LEAVES: u64 = 1024;

#[derive(Debug)]
pub struct Inspection<D> {
    device: D,
    superblock: Superblock,
    cipher: Cipher,
    map: Map,
    log: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InspectedBlock {
    pub block: u16,
    pub version: Version,
    /// What lies beneath, if the version is a mark.
    pub beneath: Option<Version>,
    /// Where its data lies, or the data beneath.
    pub offset: Option<u64>,
    /// Whether the bytes there match their tag. A page that cannot be read counts as zeroes, as in a running store.
    pub intact: bool,
}

impl<D: Device> Inspection<D> {
    /// A plain store needs no key.
    pub fn open(mut device: D, key: Option<NodeKey>) -> Result<Self, OpenError> {
        let superblock = Superblock::find(&mut device, key)?;
        let found = Found::recover(&mut device, superblock, log::Settings::default())?;
        let map = Map::new(found.replayed.index, &superblock);
        Ok(Self { device, superblock, cipher: superblock.cipher(), map, log: found.log })
    }

    pub fn identity(&self) -> Identity {
        self.superblock.identity
    }

    pub fn watermark(&self) -> Watermark {
        watermark_of(self.map.index.status(), &self.superblock)
    }

    pub fn lost(&self) -> Losses {
        if self.log.has_lost_commits() { Losses::All } else { self.map.index.status().losses.clone() }
    }

    pub fn data_bytes(&self) -> u64 {
        self.map.index.totals().data_pages * PAGE
    }

    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.map.index.assignments().iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    pub fn objects(&self) -> impl Iterator<Item = (ObjectId, Digest)> {
        self.map
            .index
            .objects(ALL_OBJECTS)
            .filter(|(_, object)| object.is_live())
            .map(|(id, object)| (id, object.digest))
    }

    /// Whether the ring has a copy of some blocks, from which a start would repair them.
    pub fn has_data_in_ring(&self) -> bool {
        self.log.has_data_in_ring()
    }

    /// The contents of the pages that a start would repair.
    pub fn repairs(&self) -> impl Iterator<Item = &Bytes> {
        self.log.repairs().iter().map(|(_, bytes)| bytes)
    }

    /// Where the frame lies that seals the last commit, if one does.
    pub fn seal_offsets(&self) -> Vec<u64> {
        if self.log.last_frame().only_seals { self.last_frame_offsets() } else { Vec::new() }
    }

    pub fn last_frame_offsets(&self) -> Vec<u64> {
        self.log.last_frame().pages.iter().map(|page| page * PAGE).collect()
    }

    /// Where the two copies of the leaf lie that has the block's group. `None` if the group has a delta.
    pub fn leaf_offsets(&self, object: ObjectId, block: u16) -> Option<[u64; 2]> {
        let key = Key::new(object, overlaps(BlockRange::new(block, block + 1)).next()?.part);
        let index = &self.map.index;
        let (_, leaf) =
            index.leaf_of(key).filter(|_| index.needs_leaf(key) && !index.deltas().contains_key(&key))?;
        Some(leaf.pages().map(|page| page * PAGE))
    }

    /// The bytes at an [`InspectedBlock::offset`], unless the drive cannot read them.
    pub fn page_at(&mut self, offset: u64) -> io::Result<Option<Bytes>> {
        Ok(match self.read(offset)? {
            Outcome::Read(bytes) => Some(bytes),
            _ => None,
        })
    }

    /// Each block of the range with its data checked, or `None` if a leaf is lost or cannot be read.
    pub fn blocks(&mut self, object: ObjectId, range: BlockRange) -> io::Result<Option<Vec<InspectedBlock>>> {
        self.map.cache.begin_pass();
        self.map.live_entries(object, range);
        while let Some(read) = self.map.cache.poll_read() {
            let outcome = self.read(read.page() * PAGE)?;
            self.map.finish_read(read, outcome);
        }
        let lookup = self.map.live_entries(object, range);
        self.map.cache.trim(CACHED_LEAVES);
        if lookup.obstacle.is_some() {
            return Ok(None);
        }
        let (key, mut blocks) = (self.superblock.keys.digests, Vec::new());
        for (block, entry) in range.iter().zip(lookup.iter()) {
            let offset = entry.page.map(|page| page * PAGE);
            let data = offset.map(|offset| self.page_at(offset)).transpose()?;
            let intact = data.is_none_or(|data| {
                entry.stored.names(key, object.index, block, data.as_deref().unwrap_or(&[0; PAGE_BYTES]))
            });
            let beneath = entry.mark.map(|_| entry.stored);
            blocks.push(InspectedBlock { block, version: entry.version(), beneath, offset, intact });
        }
        Ok(Some(blocks))
    }

    fn read(&mut self, offset: u64) -> io::Result<Outcome> {
        if let Some((_, bytes)) = self.log.repairs().iter().find(|&&(page, _)| page == offset / PAGE) {
            return Ok(Outcome::Read(bytes.clone()));
        }
        self.cipher.over(&mut self.device).perform(&Action::Read { offset, length: PAGE_BYTES })
    }
}
