//! Reads a store back from its device: the checkpoint record, the manifest with its deltas, and then at most
//! two segments of the write-ahead log.
//!
//! The only data that it reads outside that log is that of open shadows and of the very last commit. It
//! writes nothing.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use paddock_types::{BlockRange, Losses, ObjectId};

use crate::checkpoint::CheckpointRecord;
use crate::commit::{Commit, CommitMarker, Item, Written};
use crate::contents::Contents;
use crate::deltas::{Delta, FoundDeltas};
use crate::frame::Kind;
use crate::index::{Change, Index};
use crate::layout::{
    CHECKPOINT_MARKERS, CHECKPOINT_RECORD_PAGES, CHECKPOINT_RECORDS, EXTENT_PAGES, Extent, Table, WAL_MARKER,
    blocks_of,
};
use crate::manifest::Manifest;
use crate::pages::read_pages;
use crate::parity;
use crate::shadow::{Shadow, ShadowProgress};
use crate::superblock::Superblock;
use crate::table::checksum;
use crate::table_cache::PageState;

#[derive(Debug)]
pub(crate) struct Recovered {
    pub(crate) contents: Contents,
    /// The last segment that may have commits on the device, and the last commit that counts.
    pub(crate) end: CommitMarker,
    /// Pages to rewrite before anything else is written.
    pub(crate) repairs: Vec<(u64, Bytes)>,
    /// For each page of an extent whose data is still in the write-ahead log or a shadow, the page where that
    /// data is.
    pub(crate) pending_pages: BTreeMap<u64, u64>,
    /// Objects with a table page that is beyond repair.
    corrupt: Vec<(ObjectId, Option<Table>)>,
}

/// The data of one block of a commit.
struct Block {
    page: u64,
    expected: u32,
    /// None if it was written in place and has not been read.
    bytes: Option<Bytes>,
}

impl Block {
    fn is_bad(&self) -> bool {
        self.bytes.as_ref().is_some_and(|bytes| checksum(bytes) != self.expected)
    }
}

impl Recovered {
    pub(crate) fn empty(superblock: &Superblock) -> Self {
        let manifest = Manifest::new(superblock.key(Kind::Manifest), CheckpointRecord::default().location);
        Self::new(superblock, Index::default(), manifest, CommitMarker::default(), Vec::new())
    }

    fn new(
        superblock: &Superblock,
        index: Index,
        manifest: Manifest,
        end: CommitMarker,
        repairs: Vec<(u64, Bytes)>,
    ) -> Self {
        let contents = Contents::new(index, manifest, superblock.key(Kind::Table));
        Self { contents, end, repairs, pending_pages: BTreeMap::new(), corrupt: Vec::new() }
    }

    pub(crate) fn read(device: &mut dyn Device, superblock: &Superblock) -> Result<Self, OpenError> {
        let mut repairs = Vec::new();
        let record =
            read_checkpoint_record(device, superblock, &mut repairs)?.ok_or(OpenError::Unrecoverable)?;
        let manifest = Manifest::new(superblock.key(Kind::Manifest), record.location);
        let (index, deltas) = manifest.load(device, &mut repairs)?.ok_or(OpenError::Unrecoverable)?;
        let end = CommitMarker { segment: record.segment + 1, sequence: record.sequence };
        let mut recovered = Self::new(superblock, index, manifest, end, repairs);
        recovered.apply_deltas(device, deltas)?;
        for progress in record.shadows {
            recovered.read_shadow(device, progress)?;
        }
        recovered.replay(device, superblock, record.segment)?;
        recovered.contents.abort_shadows();
        recovered.remove_corrupt();
        Ok(recovered)
    }

    /// Leaves the pages dirty, so that the first checkpoint writes them. That also repairs a page that a
    /// flush tore.
    fn apply_deltas(&mut self, device: &mut dyn Device, deltas: FoundDeltas) -> io::Result<()> {
        for (page, deltas) in deltas {
            let Delta { object, block, .. } = deltas[0];
            if self.contents.load(device, object, BlockRange::new(block, block + 1))? == PageState::Corrupt {
                self.corrupt.push((object, self.contents.index.get(object).and_then(|record| record.table)));
                self.contents.change(&Change::DeltasFlushed(page));
            }
            for delta in deltas {
                let _ = self.contents.tables.set(page, delta.block, delta.entry, false);
            }
        }
        Ok(())
    }

    /// Corrupt data is taken as it is. The first read finds the block damaged.
    fn read_shadow(&mut self, device: &mut dyn Device, progress: ShadowProgress) -> io::Result<()> {
        let ShadowProgress { base, extent, blocks } = progress;
        let (data, mut shadow) =
            (read_pages(device, extent.page(0), blocks.into())?, Shadow::new(base, extent));
        shadow.grow(blocks_of(&data));
        self.contents.shadows.insert(shadow);
        self.pending_pages.extend(base.pages().zip(extent.pages()).take(blocks.into()));
        Ok(())
    }

    fn replay(
        &mut self,
        device: &mut dyn Device,
        superblock: &Superblock,
        segment: u64,
    ) -> Result<(), OpenError> {
        let mut commits = Commit::find_all(device, superblock, segment)?;
        commits.extend(Commit::find_all(device, superblock, segment + 1)?);
        let [first, second] = CHECKPOINT_MARKERS.map(|page| read_marker(device, superblock, page, segment));
        let checkpointed = first?.max(second?);
        let followed = commits.last().map(|last| last.header.sequence - 1);
        let whole = checkpointed
            .max(read_marker(device, superblock, WAL_MARKER, segment)?)
            .max(followed)
            .unwrap_or(0);

        for commit in commits {
            let sequence = commit.header.sequence;
            if sequence != self.end.sequence + 1 {
                break;
            }
            let mut blocks = read_blocks(device, &commit, sequence > whole)?;
            if sequence > whole {
                if !self.is_whole(&commit, &mut blocks) {
                    // It was torn, unless a checkpoint that we cannot see has written over its data.
                    return if checkpointed.is_some() { Ok(()) } else { Err(OpenError::Unrecoverable) };
                }
                // The commit is about to get a commit marker, and from then on must have both frames like any
                // other.
                self.repairs.extend(commit.missing_frames(device)?);
            }
            self.apply(device, commit, blocks)?;
            self.end.sequence = sequence;
        }
        if self.end.sequence < whole {
            // A durable commit is gone. The commits before it form a true earlier state, so the store can go
            // on and report the loss. That does not hold if a checkpoint has already mixed later stamps into
            // the tables.
            if checkpointed.is_none_or(|sequence| sequence > self.end.sequence) {
                return Err(OpenError::Unrecoverable);
            }
            self.contents.change(&Change::Losses(Losses::All));
        }
        Ok(())
    }

    /// Whether a commit that may have been torn is all there, if need be with one sector repaired.
    fn is_whole(&mut self, commit: &Commit, blocks: &mut [Block]) -> bool {
        let mut error = commit.parity;
        for bytes in blocks.iter().flat_map(|block| &block.bytes) {
            parity::add(&mut error, bytes);
        }
        let mut bad = blocks.iter_mut().filter(|block| block.is_bad());
        let Some(Block { page, expected, bytes: Some(bytes) }) = bad.next() else { return true };
        let repaired = parity::repair(bytes, &error, |repaired| checksum(repaired) == *expected);
        let (Some(repaired), None) = (repaired, bad.next()) else { return false };
        *bytes = repaired.into();
        self.repairs.push((*page, bytes.clone()));
        true
    }

    fn apply(&mut self, device: &mut dyn Device, commit: Commit, blocks: Vec<Block>) -> io::Result<()> {
        let mut blocks = blocks.into_iter();
        for item in commit.items {
            match item {
                Item::Change(change) => self.contents.change(&change),
                Item::Write(written) => {
                    self.load_tables(device, &written)?;
                    self.apply_write(&written, &mut blocks);
                }
                Item::Shadowed(written, extent) => {
                    self.load_tables(device, &written)?;
                    self.apply_shadowed(&written, extent, &mut blocks);
                }
            }
        }
        Ok(())
    }

    fn load_tables(&mut self, device: &mut dyn Device, written: &Written) -> io::Result<()> {
        for run in &written.runs {
            if self.contents.load(device, written.object, run.range)? == PageState::Corrupt {
                self.corrupt.push((written.object, written.record.table));
            }
        }
        Ok(())
    }

    fn apply_shadowed(&mut self, written: &Written, extent: Extent, blocks: impl Iterator<Item = Block>) {
        let mut data = Vec::new();
        for ((page, ..), block) in data_blocks(written).zip(blocks) {
            self.pending_pages.insert(page, block.page);
            data.push(block.bytes.expect("a shadow is read"));
        }
        self.contents.write_shadowed(written, extent, data);
    }

    fn apply_write(&mut self, written: &Written, blocks: impl Iterator<Item = Block>) {
        let mut data = Vec::new();
        for ((page, _, in_place), block) in data_blocks(written).zip(blocks) {
            // Corrupt data is left out. Its stamp stays, and the first read finds the block damaged.
            let is_used = !in_place && !block.is_bad();
            if is_used {
                self.pending_pages.insert(page, block.page);
            }
            data.push(block.bytes.filter(|_| is_used));
        }
        self.contents.write(written, data);
    }

    fn remove_corrupt(&mut self) {
        for (object, table) in std::mem::take(&mut self.corrupt) {
            if self.contents.index.get(object).is_some_and(|record| record.table == table) {
                self.contents.change(&Change::Losses(self.contents.index.losses.with(object.slot)));
                self.contents.change(&Change::remove(object..=object));
            }
        }
    }
}

/// Returns the newer of the two checkpoint records, and has the other rewritten to match. Otherwise a later
/// recovery could fall back on the older record, whose space has been reused.
fn read_checkpoint_record(
    device: &mut dyn Device,
    superblock: &Superblock,
    repairs: &mut Vec<(u64, Bytes)>,
) -> io::Result<Option<CheckpointRecord>> {
    let mut records = Vec::new();
    for page in CHECKPOINT_RECORDS {
        records
            .push(CheckpointRecord::decode(superblock, &read_pages(device, page, CHECKPOINT_RECORD_PAGES)?));
    }
    let Some(newest) = records.iter().flatten().max_by_key(|record| record.segment) else { return Ok(None) };
    let stale = CHECKPOINT_RECORDS
        .into_iter()
        .zip(&records)
        .filter(|(_, record)| record.as_ref().is_none_or(|record| record.segment < newest.segment));
    repairs.extend(stale.map(|(page, _)| (page, newest.encode(superblock))));
    Ok(Some(newest.clone()))
}

/// The last commit that the commit marker covers, zero if it is from before the segment, or None if it is
/// bad.
fn read_marker(
    device: &mut dyn Device,
    superblock: &Superblock,
    page: u64,
    segment: u64,
) -> io::Result<Option<u64>> {
    let marker =
        superblock.key(Kind::CommitMarker).and(page).decode::<CommitMarker>(&read_pages(device, page, 1)?);
    Ok(marker.map(|marker| if marker.segment < segment { 0 } else { marker.sequence }))
}

fn read_blocks(device: &mut dyn Device, commit: &Commit, also_in_place: bool) -> io::Result<Vec<Block>> {
    let mut wal_page = commit.first_data_page();
    let mut blocks = Vec::new();
    for item in &commit.items {
        let (written, shadow) = match item {
            Item::Change(_) => continue,
            Item::Write(written) => (written, None),
            Item::Shadowed(written, extent) => (written, Some(extent.page(0))),
        };
        for (extent_page, expected, in_place) in data_blocks(written) {
            let page = match shadow {
                Some(first_page) => first_page + extent_page % EXTENT_PAGES,
                None if in_place => extent_page,
                None => wal_page,
            };
            wal_page += u64::from(!in_place);
            let bytes = (also_in_place || !in_place || shadow.is_some())
                .then(|| read_pages(device, page, 1))
                .transpose()?;
            blocks.push(Block { page, expected, bytes });
        }
    }
    Ok(blocks)
}

/// For each block with data: its page in the extent, its checksum, and whether it was written in place.
fn data_blocks(written: &Written) -> impl Iterator<Item = (u64, u32, bool)> {
    written.blocks().filter(|(_, entry, _)| entry.version.has_data()).map(|(block, entry, in_place)| {
        (written.record.extent.expect("data has an extent").page(block), entry.checksum, in_place)
    })
}
