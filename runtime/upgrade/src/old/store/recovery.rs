//! Reads a store back from its device: the checkpoint record, the manifest with its deltas, and then at most
//! two segments of the write-ahead log.
//!
//! The only data that it reads outside that log is that of open shadows and of the very last commit. It
//! writes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use crate::old::types::{BlockRange, Losses, ObjectId};
use bytes::Bytes;
use paddock_store_api::{Device, OpenError, Outcome};

use crate::old::store::checkpoint::CheckpointRecord;
use crate::old::store::commit::{Commit, CommitMarker, Item, Written};
use crate::old::store::contents::Contents;
use crate::old::store::deltas::{Delta, FoundDeltas};
use crate::old::store::index::{Change, Index, Record};
use crate::old::store::keys::{Key, Kind};
use crate::old::store::layout::{
    CHECKPOINT_MARKERS, CHECKPOINT_RECORD_PAGES, CHECKPOINT_RECORDS, Extent, PAGE, Place, WAL_MARKER,
    blocks_of,
};
use crate::old::store::manifest::Manifest;
use crate::old::store::pages::{self, read_pages};
use crate::old::store::parity;
use crate::old::store::reader::Reader;
use crate::old::store::shadow::{Shadow, ShadowProgress};
use crate::old::store::stray::{Kept, Remap, Strays};
use crate::old::store::superblock::Superblock;
use crate::old::store::table::{Entry, Loaded, part_of, parts_of};
use crate::old::store::table_cache::PageState;
use crate::old::store::validate::{Validator, require};

#[derive(Debug)]
pub(crate) struct Recovered {
    pub(crate) contents: Contents,
    /// The last segment that may have commits on the device, and the last commit that counts.
    pub(crate) end: CommitMarker,
    /// Pages to rewrite before anything else is written.
    pub(crate) repairs: Vec<(u64, Bytes)>,
    /// As it was while the replayed segments were written.
    remap: Remap,
    /// For each page of an extent whose data is still in the write-ahead log or a shadow, the page where that
    /// data is.
    pub(crate) pending_pages: BTreeMap<u64, u64>,
    /// The parts of tables that were read for the replay. Only at its end can they match their records.
    unchecked: BTreeSet<(ObjectId, u8)>,
}

/// The data of one block of a commit.
struct Block {
    object: ObjectId,
    number: u16,
    entry: Entry,
    page: u64,
    /// None if it was written in place and has not been read.
    bytes: Option<Bytes>,
}

impl Block {
    fn matches(&self, key: Key, bytes: &[u8]) -> bool {
        self.entry.matches(key, self.object, self.number, bytes)
    }

    fn is_bad(&self, key: Key) -> bool {
        self.bytes.as_ref().is_some_and(|bytes| !self.matches(key, bytes))
    }
}

impl Recovered {
    fn new(
        superblock: &Superblock,
        index: Index,
        manifest: Manifest,
        end: CommitMarker,
        repairs: Vec<(u64, Bytes)>,
    ) -> Self {
        let contents = Contents::new(index, manifest, superblock);
        let (remap, pending_pages, unchecked) = Default::default();
        Self { contents, end, repairs, remap, pending_pages, unchecked }
    }

    /// Never says that a store is unrecoverable if a read has failed, because it may succeed at the next start.
    pub(crate) fn read(device: &mut dyn Device, superblock: &Superblock) -> Result<Self, OpenError> {
        let mut reader = Reader::new(device);
        let mut recovered = match Self::read_with(&mut reader, superblock) {
            Err(OpenError::Unrecoverable) => Err(reader.refusal().unwrap_or(OpenError::Unrecoverable)),
            recovered => recovered,
        }?;
        recovered.move_strays(&mut Reader::new(device), superblock)?;
        Ok(recovered)
    }

    fn read_with(reader: &mut Reader, superblock: &Superblock) -> Result<Self, OpenError> {
        let (validator, mut repairs) = (Validator::new(superblock), Vec::new());
        let record =
            read_checkpoint_record(reader, superblock, &mut repairs)?.ok_or(OpenError::Unrecoverable)?;
        require(validator.checkpoint_record(&record))?;
        let manifest = Manifest::new(superblock.key(Kind::Manifest), record.location);
        let (index, deltas) = manifest.load(reader, &validator, &mut repairs)?;
        let end = CommitMarker { segment: record.segment + 1, sequence: record.sequence };
        let mut recovered = Self::new(superblock, index, manifest, end, repairs);
        recovered.resume_strays(reader, superblock, record.kept);
        recovered.apply_deltas(reader, deltas)?;
        for progress in record.shadows {
            recovered.read_shadow(reader, progress)?;
        }
        recovered.replay(reader, superblock, &validator, record.segment)?;
        recovered.contents.abort_shadows();
        recovered.check_tables(reader)?;
        Ok(recovered)
    }

    fn resume_strays(&mut self, reader: &mut Reader, superblock: &Superblock, kept: Option<Kept>) {
        let strays = Strays::new(kept);
        self.remap = strays.remap(superblock);
        reader.remap = self.remap;
        self.contents.freed.extend(strays.kept_extent(superblock).map(Place::Extent));
        self.contents.strays = strays;
    }

    /// Has the first checkpoint move the strays that can be read by now, and keeps the page of one that
    /// cannot. One bad sector must not keep the store from starting, but there is no spare page for a second.
    fn move_strays(&mut self, reader: &mut Reader, superblock: &Superblock) -> Result<(), OpenError> {
        let contents = &mut self.contents;
        for ((object, block), page) in std::mem::take(&mut contents.strays).pages {
            // A shadow that has become the object's extent has the block in its place already.
            let home = contents.index.get(object).and_then(|record| Some(record.extent?.page(block)));
            let Some(home) = home.filter(|&home| home != page) else { continue };
            let bytes = read_pages(reader, page, 1)?;
            if !reader.is_unreadable(page) {
                contents.move_stray(home, bytes);
                self.pending_pages.insert(home, page);
            } else if contents.has_block_at(reader, (object, block), home)? {
                // A checkpoint that was cut short has moved it.
                contents.move_stray(home, read_pages(reader, home, 1)?);
                self.pending_pages.insert(home, home);
            } else if contents.strays.kept_page.is_none() {
                contents.strays = Strays::new(Some(Kept { page, stray: Some((object, block)) }));
            } else {
                return Err(OpenError::Unreadable { offset: page * PAGE });
            }
        }
        if let Some(kept) = contents.strays.kept_extent(superblock) {
            contents.freed.retain(|place| place.pages() != kept.pages());
        }
        Ok(())
    }

    /// Notes where the data of a block lies that has just been applied, and is not in its extent.
    fn found_at(&mut self, reader: &Reader, written: &Written, block: &Block) {
        let page = self.remap.page(block.page);
        self.pending_pages.insert(extent_page(written, block.number), page);
        if reader.is_unreadable(block.page) {
            self.contents.strays.pages.insert((block.object, block.number), page);
        }
    }

    /// Leaves the pages dirty, so that the first checkpoint writes them. That also repairs a page that a
    /// flush tore.
    fn apply_deltas(&mut self, device: &mut dyn Device, deltas: FoundDeltas) -> io::Result<()> {
        for (page, deltas) in deltas {
            let Delta { object, block, .. } = deltas[0];
            let is_in_use =
                self.contents.index.get(object).and_then(|it| it.page(part_of(block))) == Some(page);
            if is_in_use && self.load_part(device, object, part_of(block))? != PageState::Corrupt {
                for delta in deltas {
                    self.contents.set(delta, false);
                }
            } else {
                self.contents.change(&Change::DeltasFlushed(page));
            }
        }
        Ok(())
    }

    /// Reads a page of a table, if it exists. An interrupted checkpoint may have left it ahead of its record.
    fn load_part(&mut self, device: &mut dyn Device, object: ObjectId, part: u8) -> io::Result<PageState> {
        let Some(page) = self.contents.index.get(object).and_then(|record| record.page(part)) else {
            return Ok(PageState::Cached);
        };
        if self.contents.touch_page(page) == PageState::NotLoaded {
            match device.perform(&pages::read(page, 1))? {
                Outcome::Unreadable => self.contents.unreadable.insert(object, part, page),
                outcome => {
                    let loaded = self.contents.decode(object, page, &pages::from_outcome(outcome, 1));
                    self.contents.tables.insert(page, loaded);
                    self.unchecked.insert((object, part));
                }
            }
        }
        Ok(self.contents.touch_page(page))
    }

    /// Corrupt data is taken as it is. The first read finds the block damaged.
    fn read_shadow(&mut self, reader: &mut Reader, progress: ShadowProgress) -> io::Result<()> {
        let ShadowProgress { base, extent, blocks } = progress;
        let (data, mut shadow) =
            (read_pages(reader, extent.page(0), blocks.into())?, Shadow::new(base, extent));
        shadow.grow(blocks_of(&data));
        self.contents.shadows.insert(shadow);
        self.pending_pages.extend(base.pages().zip(extent.pages()).take(blocks.into()));
        for block in (0..blocks).filter(|&block| reader.is_unreadable(extent.page(block))) {
            let owner = self.contents.index.objects.iter().find(|(_, record)| record.extent == Some(base));
            self.contents
                .strays
                .pages
                .extend(owner.map(|(&object, _)| ((object, block), extent.page(block))));
        }
        Ok(())
    }

    fn replay(
        &mut self,
        reader: &mut Reader,
        superblock: &Superblock,
        validator: &Validator,
        segment: u64,
    ) -> Result<(), OpenError> {
        let mut commits = Commit::find_all(reader, superblock, segment)?;
        commits.extend(Commit::find_all(reader, superblock, segment + 1)?);
        require(commits.iter().all(|commit| validator.commit(commit)))?;
        let [first, second] = CHECKPOINT_MARKERS.map(|page| read_marker(reader, superblock, page, segment));
        let checkpointed = first?.max(second?);
        let followed = commits.last().map(|last| last.header.sequence - 1);
        let whole = checkpointed
            .max(read_marker(reader, superblock, WAL_MARKER, segment)?)
            .max(followed)
            .unwrap_or(0);

        for commit in commits {
            let sequence = commit.header.sequence;
            if sequence != self.end.sequence + 1 {
                break;
            }
            let mut blocks = read_blocks(reader, &commit, sequence > whole)?;
            if sequence > whole {
                if !self.is_whole(reader, &commit, &mut blocks) {
                    // It was torn, unless a checkpoint that we cannot see has written over its data.
                    return if checkpointed.is_some() { Ok(()) } else { Err(OpenError::Unrecoverable) };
                }
                // The commit is about to get a commit marker, and from then on must have both frames like any
                // other.
                self.repairs.extend(commit.missing_frames(reader)?);
            }
            self.apply(reader, commit, blocks)?;
            self.end.sequence = sequence;
        }
        if self.end.sequence < whole {
            // A durable commit is gone. The commits before it form a true earlier state, so the store can go
            // on and report the loss. That does not hold if a checkpoint has already mixed later stamps into
            // the tables.
            if checkpointed.is_none_or(|sequence| sequence > self.end.sequence) {
                return Err(OpenError::Unrecoverable);
            }
            if let Some(refusal) = reader.refusal() {
                return Err(refusal);
            }
            self.contents.change(&Change::Losses(Losses::All));
        }
        Ok(())
    }

    /// Whether a commit that may have been torn is all there, if need be with one sector repaired. A page that
    /// cannot be read is no sign of tearing. It costs its own block, and not the whole commit.
    fn is_whole(&mut self, reader: &Reader, commit: &Commit, blocks: &mut [Block]) -> bool {
        let (key, mut error) = (self.contents.block_key, commit.parity);
        for bytes in blocks.iter().flat_map(|block| &block.bytes) {
            parity::add(&mut error, bytes);
        }
        let mut bad =
            blocks.iter_mut().filter(|block| block.is_bad(key) && !reader.is_unreadable(block.page));
        let Some(block) = bad.next() else { return true };
        let bytes = block.bytes.as_ref().expect("a bad block has been read");
        let repaired = parity::repair(bytes, &error, |repaired| block.matches(key, repaired));
        let (Some(repaired), None) = (repaired.map(Bytes::from), bad.next()) else { return false };
        self.repairs.push((block.page, repaired.clone()));
        block.bytes = Some(repaired);
        true
    }

    fn apply(&mut self, reader: &mut Reader, commit: Commit, blocks: Vec<Block>) -> Result<(), OpenError> {
        let mut blocks = blocks.into_iter();
        for item in commit.items {
            match item {
                Item::Change(change) => self.contents.change(&change),
                Item::Write(written) => {
                    self.load_tables(reader, &written)?;
                    self.apply_write(reader, &written, &mut blocks);
                }
                Item::Shadowed(written, extent) => {
                    require(self.fits_shadow(&written, extent))?;
                    self.load_tables(reader, &written)?;
                    self.apply_shadowed(reader, &written, extent, &mut blocks);
                }
                Item::Verdict(verdict) => {
                    let (old, part) = (self.record(verdict.object), part_of(verdict.block));
                    require(old.page(part) == verdict.record.page(part))?;
                    self.load_part(reader, verdict.object, part)?;
                    self.contents.judge(verdict);
                }
            }
        }
        Ok(())
    }

    fn record(&self, object: ObjectId) -> Record {
        self.contents.index.get(object).unwrap_or_default()
    }

    fn load_tables(&mut self, device: &mut dyn Device, written: &Written) -> Result<(), OpenError> {
        require(self.record(written.object).table.is_none_or(|table| written.record.table == Some(table)))?;
        for part in written.runs.iter().flat_map(|run| parts_of(run.range)) {
            self.load_part(device, written.object, part)?;
        }
        Ok(())
    }

    /// Whether the write begins a shadow, or follows on from where its shadow has come.
    fn fits_shadow(&self, written: &Written, extent: Extent) -> bool {
        let Some(base) = self.record(written.object).extent else { return false };
        let (start, progress) = (written.runs[0].range.start, self.contents.shadows.progress(base));
        base != extent && (start == 0 || progress.is_some_and(|it| (it.extent, it.blocks) == (extent, start)))
    }

    fn apply_shadowed(
        &mut self,
        reader: &Reader,
        written: &Written,
        extent: Extent,
        blocks: impl Iterator<Item = Block>,
    ) {
        let blocks: Vec<_> = blocks.take(data_blocks(written).count()).collect();
        let data = blocks.iter().map(|block| block.bytes.clone().expect("a shadow is read"));
        self.contents.write_shadowed(written, extent, data);
        for block in &blocks {
            self.found_at(reader, written, block);
        }
    }

    fn apply_write(&mut self, reader: &Reader, written: &Written, blocks: impl Iterator<Item = Block>) {
        let (mut data, mut logged) = (Vec::new(), Vec::new());
        for ((.., in_place), mut block) in data_blocks(written).zip(blocks) {
            // Corrupt data is left out. Its stamp stays, and the first read finds the block damaged.
            let is_used = !in_place && !block.is_bad(self.contents.block_key);
            data.push(block.bytes.take().filter(|_| is_used));
            if !in_place {
                logged.push(block);
            }
        }
        self.contents.write(written, data);
        for block in &logged {
            self.found_at(reader, written, block);
        }
    }

    /// Gives up the table pages that were read for the replay and are corrupt or stale, and lists the losses.
    fn check_tables(&mut self, device: &mut dyn Device) -> io::Result<()> {
        let mut corrupt = BTreeSet::new();
        for (object, part) in std::mem::take(&mut self.unchecked) {
            let (record, contents) = (self.record(object), &mut self.contents);
            let Some(page) = record.page(part) else { continue };
            if !contents
                .tables
                .get(page)
                .is_some_and(|found| contents.is_current(object, record, part, found))
            {
                contents.tables.forget(page);
                contents.tables.insert(page, Loaded::Corrupt);
                contents.change(&Change::DeltasFlushed(page));
                corrupt.insert(object);
            }
        }
        for object in corrupt {
            // The object's digest cannot be worked out anew without all its other pages. The corrupt one is then
            // found again when it is needed.
            if self.contents.load(device, object, BlockRange::OBJECT)? == PageState::Unreadable {
                continue;
            }
            self.contents.change(&Change::Losses(self.contents.index.losses.with(object.slot)));
            self.contents.change(&self.contents.without_corrupt_pages(object, self.record(object)));
        }
        Ok(())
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
            Item::Change(_) | Item::Verdict(_) => continue,
            Item::Write(written) => (written, None),
            Item::Shadowed(written, extent) => (written, Some(extent)),
        };
        for (number, entry, in_place) in data_blocks(written) {
            let page = match shadow {
                Some(shadow) => shadow.page(number),
                None if in_place => extent_page(written, number),
                None => wal_page,
            };
            wal_page += u64::from(!in_place);
            let bytes = (also_in_place || !in_place || shadow.is_some())
                .then(|| read_pages(device, page, 1))
                .transpose()?;
            blocks.push(Block { object: written.object, number, entry, page, bytes });
        }
    }
    Ok(blocks)
}

/// For each block with data: its number, its entry, and whether it was written in place.
fn data_blocks(written: &Written) -> impl Iterator<Item = (u16, Entry, bool)> {
    written.blocks().filter(|(_, entry, _)| entry.version.has_data())
}

fn extent_page(written: &Written, block: u16) -> u64 {
    written.record.extent.expect("data has an extent").page(block)
}
