//! Reads the checkpoint record, the manifest, and then at most two segments of the write-ahead log.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use serde::Deserialize;

use super::commit::{Commit, CommitMarker, Item, Verdict, Written};
use super::index::{Change, Delta, Index, Manifest, Record};
use super::keys::{Key, Kind};
use super::layout::{
    CHECKPOINT_MARKERS, CHECKPOINT_RECORD_PAGES, CHECKPOINT_RECORDS, Extent, TABLE_PAGES, WAL_MARKER,
};
use super::parity;
use super::reader::Reader;
use super::superblock::Superblock;
use super::table::{Entry, part_of};
use crate::old::types::{Losses, ObjectId};

#[derive(Default)]
pub(super) struct Recovered {
    pub(super) index: Index,
    /// The last commit that counts.
    pub(super) sequence: u64,
    /// What the table pages on the device may lack.
    pub(super) changed_tables: BTreeMap<u64, TableChange>,
    /// For each page of an extent whose data is still in the write-ahead log or a shadow, the page where that data is.
    pub(super) elsewhere: BTreeMap<u64, u64>,
    /// A page of the last commit, with one sector rebuilt from parity.
    pub(super) repaired: Option<(u64, Bytes)>,
    /// The pages that the old program's recovery reads and relies on, outside the head.
    pub(super) needed: Vec<Range<u64>>,
}

#[derive(Default)]
pub(super) struct TableChange {
    /// The page is new since the checkpoint, and began with this entry for every block.
    pub(super) created_with: Option<Entry>,
    pub(super) entries: BTreeMap<u16, Entry>,
}

/// Where recovery starts.
#[derive(Deserialize)]
struct CheckpointRecord {
    /// The first segment to replay, and the last commit before it.
    segment: u64,
    sequence: u64,
    manifest: Manifest,
    /// Each extent that is being overwritten in order, with its *shadow*, which has so many of its first blocks.
    shadows: Vec<(Extent, Extent, u16)>,
    /// A page that an earlier start could not read, and the block whose data it still has.
    kept: Option<(u64, Option<(ObjectId, u16)>)>,
}

/// The data of one block of a commit.
struct Block {
    object: ObjectId,
    number: u16,
    entry: Entry,
    page: u64,
    home: u64,
}

impl Recovered {
    /// Never says that a store is unrecoverable if a read has failed, because it may succeed the next time.
    pub(super) fn read(device: &mut dyn Device, superblock: &Superblock) -> Result<Self, OpenError> {
        let mut reader = Reader::new(device);
        match Self::read_with(&mut reader, superblock) {
            Err(OpenError::Unrecoverable) => Err(reader.refusal().unwrap_or(OpenError::Unrecoverable)),
            recovered => recovered,
        }
    }

    fn read_with(reader: &mut Reader, superblock: &Superblock) -> Result<Self, OpenError> {
        let mut records = Vec::<CheckpointRecord>::new();
        for page in CHECKPOINT_RECORDS {
            let bytes = reader.read(page..page + CHECKPOINT_RECORD_PAGES)?;
            records.extend(superblock.key(Kind::CheckpointRecord).decode(&bytes));
        }
        let record = records.into_iter().max_by_key(|it| it.segment).ok_or(OpenError::Unrecoverable)?;
        let mut found = Self { sequence: record.sequence, ..Self::default() };
        found.index = record.manifest.load(reader, superblock.key(Kind::Manifest), &mut found.needed)?;
        for (page, deltas) in mem::take(&mut found.index.deltas) {
            let Delta { object, block, .. } = deltas[0];
            let owner = found.index.record(object);
            if owner.page(part_of(block)) == Some(page) {
                deltas.iter().for_each(|delta| found.set_entry(owner, delta.block, delta.entry));
            }
        }
        for (base, shadow, blocks) in record.shadows {
            (0..blocks).for_each(|block| found.set_page(base.page(block), shadow.page(block)));
        }
        if let Some((page, block)) = record.kept {
            reader.remapped = Some(page).filter(|page| *page < superblock.wal_area(1).end);
            let home = block.and_then(|(object, block)| Some(found.index.record(object).extent?.page(block)));
            home.into_iter().for_each(|home| found.set_page(home, page));
        }
        found.replay(reader, superblock, record.segment)?;
        Ok(found)
    }

    fn replay(
        &mut self,
        reader: &mut Reader,
        superblock: &Superblock,
        segment: u64,
    ) -> Result<(), OpenError> {
        let mut commits = Commit::find_all(reader, superblock, segment)?;
        commits.extend(Commit::find_all(reader, superblock, segment + 1)?);
        self.needed.extend(commits.iter().map(Commit::pages));
        let [first, second] = CHECKPOINT_MARKERS.map(|page| read_marker(reader, superblock, page, segment));
        let checkpointed = first?.max(second?);
        let followed = commits.last().map(|last| last.header.sequence - 1);
        let marked = read_marker(reader, superblock, WAL_MARKER, segment)?;
        let whole = checkpointed.max(marked).max(followed).unwrap_or(0);

        for commit in commits {
            let (sequence, blocks) = (commit.header.sequence, data_blocks(&commit));
            if sequence != self.sequence + 1 {
                break;
            }
            if sequence > whole && !self.is_whole(reader, superblock.key(Kind::Block), &commit, &blocks)? {
                // It was torn, unless a checkpoint that we cannot see has written over its data.
                return checkpointed.map(drop).ok_or(OpenError::Unrecoverable);
            }
            blocks.iter().for_each(|block| self.set_page(block.home, reader.real_page(block.page)));
            commit.items.into_iter().for_each(|item| self.apply(item));
            self.sequence = sequence;
        }
        if self.sequence < whole {
            // A durable commit is gone. The commits before it form a true earlier state, unless a checkpoint has
            // already mixed later stamps into the tables.
            if checkpointed.is_none_or(|sequence| sequence > self.sequence) || reader.refusal().is_some() {
                return Err(OpenError::Unrecoverable);
            }
            self.index.losses = Losses::All;
        }
        Ok(())
    }

    /// Whether a commit that may have been torn is all there, if need be with one sector repaired. A page that
    /// cannot be read is no sign of tearing.
    fn is_whole(
        &mut self,
        reader: &mut Reader,
        key: Key,
        commit: &Commit,
        blocks: &[Block],
    ) -> Result<bool, OpenError> {
        let matches = |it: &Block, bytes: &[u8]| it.entry.matches(key, it.object, it.number, bytes);
        let (mut error, mut bad) = (commit.parity, Vec::new());
        for block in blocks {
            let bytes = reader.read(block.page..block.page + 1)?;
            parity::add(&mut error, &bytes);
            if !matches(block, &bytes) && !reader.unreadable.contains(&block.page) {
                bad.push((block, bytes));
            }
        }
        let [(block, bytes)] = &bad[..] else { return Ok(bad.is_empty()) };
        let repaired = parity::repair(bytes, &error, |repaired| matches(block, repaired));
        self.repaired = repaired.map(|bytes| (reader.real_page(block.page), bytes.into()));
        Ok(self.repaired.is_some())
    }

    fn apply(&mut self, item: Item) {
        let change = match item {
            Item::Change(change) => change,
            Item::Write(written) | Item::Shadowed(written, _) => {
                let (Written { object, record, .. }, before) = (&written, self.index.record(written.object));
                let new_parts = (0..TABLE_PAGES).filter(|&part| before.page(part).is_none());
                for page in new_parts.filter_map(|part| record.page(part)) {
                    let new = TableChange { created_with: Some(record.blank()), entries: BTreeMap::new() };
                    self.changed_tables.insert(page, new);
                }
                written.blocks().for_each(|(block, entry, _)| self.set_entry(*record, block, entry));
                Change::Object(*object, *record)
            }
            Item::Verdict(Verdict { object, record, block, entry }) => {
                self.set_entry(record, block, entry);
                Change::Object(object, record)
            }
        };
        self.index.apply(change);
    }

    fn set_entry(&mut self, record: Record, block: u16, entry: Entry) {
        let Some(page) = record.page(part_of(block)) else { return };
        let change = self.changed_tables.entry(page).or_default();
        self.needed.extend(change.entries.is_empty().then_some(page..page + 1));
        change.entries.insert(block, entry);
    }

    fn set_page(&mut self, home: u64, page: u64) {
        self.needed.push(page..page + 1);
        if page == home {
            self.elsewhere.remove(&home);
        } else {
            self.elsewhere.insert(home, page);
        }
    }
}

/// The last commit that the marker covers, zero if it is from before the segment, or `None` if it is bad.
fn read_marker(
    reader: &mut Reader,
    superblock: &Superblock,
    page: u64,
    segment: u64,
) -> Result<Option<u64>, OpenError> {
    let key = superblock.key(Kind::CommitMarker).and(page);
    let marker = key.decode::<CommitMarker>(&reader.read(page..page + 1)?);
    Ok(marker.map(|marker| if marker.segment < segment { 0 } else { marker.sequence }))
}

fn data_blocks(commit: &Commit) -> Vec<Block> {
    let (mut wal_page, mut blocks) = (commit.first_data_page(), Vec::new());
    for item in &commit.items {
        let (written, shadow) = match item {
            Item::Change(_) | Item::Verdict(_) => continue,
            Item::Write(written) => (written, None),
            Item::Shadowed(written, extent) => (written, Some(extent)),
        };
        for (number, entry, in_place) in written.blocks().filter(|(_, entry, _)| entry.has_bytes()) {
            let home = written.record.extent.expect("data has an extent").page(number);
            let page = shadow.map_or(if in_place { home } else { wal_page }, |shadow| shadow.page(number));
            wal_page += u64::from(!in_place);
            blocks.push(Block { object: written.object, number, entry, page, home });
        }
    }
    blocks
}
