//! Reads a store back from its device: the root, the catalogue and its notes, then at most two rounds of the journal.
//!
//! It reads no extent but the shadows, and those that the very last commit wrote to, and it writes nothing.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use paddock_types::{BlockRange, Losses, ObjectId};

use crate::checkpoint::Root;
use crate::commit::{Commit, Item, Seal, Written};
use crate::contents::Contents;
use crate::deltas::{Found, Note};
use crate::frame::Kind;
use crate::index::{Change, Index};
use crate::layout::{
    CHECKPOINT_SEALS, EXTENT_PAGES, Extent, JOURNAL_SEAL, ROOT_PAGES, ROOTS, Table, blocks_of,
};
use crate::manifest::Catalogue;
use crate::pages::read_pages;
use crate::parity;
use crate::shadow::{Reach, Shadow};
use crate::superblock::Label;
use crate::table::checksum;
use crate::table_cache::Presence;

#[derive(Debug)]
pub(crate) struct Recovered {
    pub(crate) contents: Contents,
    /// The last round that may have commits on the device, and the last commit that counts.
    pub(crate) end: Seal,
    /// Pages to put right before anything else is written.
    pub(crate) repairs: Vec<(u64, Bytes)>,
    /// For each page of an extent whose data waits in the journal or a shadow, the page it waits in.
    pub(crate) journalled: BTreeMap<u64, u64>,
    /// Objects with a table page that is beyond repair.
    rotten: Vec<(ObjectId, Option<Table>)>,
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
    pub(crate) fn empty(label: &Label) -> Self {
        let catalogue = Catalogue::new(label.key(Kind::Catalogue), Root::default().log);
        Self::new(label, Index::default(), catalogue, Seal::default(), Vec::new())
    }

    fn new(label: &Label, index: Index, catalogue: Catalogue, end: Seal, repairs: Vec<(u64, Bytes)>) -> Self {
        let contents = Contents::new(index, catalogue, label.key(Kind::Table));
        Self { contents, end, repairs, journalled: BTreeMap::new(), rotten: Vec::new() }
    }

    pub(crate) fn read(device: &mut dyn Device, label: &Label) -> Result<Self, OpenError> {
        let mut repairs = Vec::new();
        let root = read_root(device, label, &mut repairs)?.ok_or(OpenError::Unrecoverable)?;
        let catalogue = Catalogue::new(label.key(Kind::Catalogue), root.log);
        let (index, notes) = catalogue.load(device, &mut repairs)?.ok_or(OpenError::Unrecoverable)?;
        let end = Seal { round: root.round + 1, sequence: root.sequence };
        let mut recovered = Self::new(label, index, catalogue, end, repairs);
        recovered.apply_notes(device, notes)?;
        root.shadows.into_iter().try_for_each(|reach| recovered.read_shadow(device, reach))?;
        recovered.replay(device, label, root.round)?;
        recovered.contents.fold_shadows();
        recovered.remove_rotten();
        Ok(recovered)
    }

    /// Leaves the pages dirty, so that the first checkpoint writes them, whole again if a sweep tore them.
    fn apply_notes(&mut self, device: &mut dyn Device, notes: Found) -> io::Result<()> {
        for (page, notes) in notes {
            let Note { object, block, .. } = notes[0];
            if self.contents.load(device, object, BlockRange::new(block, block + 1))? == Presence::Rotten {
                self.rotten.push((object, self.contents.index.get(object).and_then(|record| record.table)));
                self.contents.change(&Change::MarkedClean(page));
            }
            for note in notes {
                let _ = self.contents.tables.set(page, note.block, note.entry, false);
            }
        }
        Ok(())
    }

    /// Rotten data is taken as it is. The first read finds the block damaged.
    fn read_shadow(&mut self, device: &mut dyn Device, reach: Reach) -> io::Result<()> {
        let Reach { home, extent, blocks } = reach;
        let (data, mut shadow) =
            (read_pages(device, extent.page(0), blocks.into())?, Shadow::new(home, extent));
        shadow.grow(blocks_of(&data));
        self.contents.shadows.insert(shadow);
        self.journalled.extend(home.pages().zip(extent.pages()).take(blocks.into()));
        Ok(())
    }

    fn replay(&mut self, device: &mut dyn Device, label: &Label, round: u64) -> Result<(), OpenError> {
        let mut commits = Commit::find_all(device, label, round)?;
        commits.extend(Commit::find_all(device, label, round + 1)?);
        let [first, second] = CHECKPOINT_SEALS.map(|page| read_seal(device, label, page, round));
        let checkpointed = first?.max(second?);
        let followed = commits.last().map(|last| last.header.sequence - 1);
        let whole =
            checkpointed.max(read_seal(device, label, JOURNAL_SEAL, round)?).max(followed).unwrap_or(0);

        for commit in commits {
            let sequence = commit.header.sequence;
            if sequence != self.end.sequence + 1 {
                break;
            }
            let mut blocks = read_blocks(device, &commit, sequence > whole)?;
            if sequence > whole {
                if !self.is_whole(&commit, &mut blocks) {
                    // It was torn, unless a checkpoint that we cannot see has written over its data.
                    return checkpointed.map(drop).ok_or(OpenError::Unrecoverable);
                }
                // It is about to be sealed, and from then on must be as safe as any other.
                self.repairs.extend(commit.missing_frames(device)?);
            }
            self.apply(device, commit, blocks)?;
            self.end.sequence = sequence;
        }
        if self.end.sequence < whole {
            // A durable commit is gone. What came before it is a true state of the past, unless a
            // checkpoint has mixed later stamps into the tables.
            if checkpointed.is_none_or(|sequence| sequence > self.end.sequence) {
                return Err(OpenError::Unrecoverable);
            }
            self.contents.change(&Change::Losses(Losses::All));
        }
        Ok(())
    }

    /// Whether a commit that may have been torn is all there, if need be with one sector mended.
    fn is_whole(&mut self, commit: &Commit, blocks: &mut [Block]) -> bool {
        let mut error = commit.parity;
        blocks.iter().flat_map(|block| &block.bytes).for_each(|bytes| parity::add(&mut error, bytes));
        let mut bad = blocks.iter_mut().filter(|block| block.is_bad());
        let Some(Block { page, expected, bytes: Some(bytes) }) = bad.next() else { return true };
        let mended = parity::mend(bytes, &error, |mended| checksum(mended) == *expected);
        let (Some(mended), None) = (mended, bad.next()) else { return false };
        *bytes = mended.into();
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
            if self.contents.load(device, written.object, run.range)? == Presence::Rotten {
                self.rotten.push((written.object, written.record.table));
            }
        }
        Ok(())
    }

    fn apply_shadowed(&mut self, written: &Written, extent: Extent, blocks: impl Iterator<Item = Block>) {
        let mut data = Vec::new();
        for ((page, ..), block) in data_blocks(written).zip(blocks) {
            self.journalled.insert(page, block.page);
            data.push(block.bytes.expect("a shadow is read"));
        }
        self.contents.write_shadowed(written, extent, data);
    }

    fn apply_write(&mut self, written: &Written, blocks: impl Iterator<Item = Block>) {
        let mut data = Vec::new();
        for ((page, _, in_place), block) in data_blocks(written).zip(blocks) {
            // Rotten data is left out. Its stamp stays, and the first read finds the block damaged.
            let is_used = !in_place && !block.is_bad();
            if is_used {
                self.journalled.insert(page, block.page);
            }
            data.push(block.bytes.filter(|_| is_used));
        }
        self.contents.write(written, data);
    }

    fn remove_rotten(&mut self) {
        for (object, table) in std::mem::take(&mut self.rotten) {
            if self.contents.index.get(object).is_some_and(|record| record.table == table) {
                self.contents.change(&Change::Losses(self.contents.index.losses.with(object.slot)));
                self.contents.change(&Change::remove(object..=object));
            }
        }
    }
}

/// The newer root. The other is made the same, lest a later recovery fall back on reused space.
fn read_root(
    device: &mut dyn Device,
    label: &Label,
    repairs: &mut Vec<(u64, Bytes)>,
) -> io::Result<Option<Root>> {
    let mut roots = Vec::new();
    for page in ROOTS {
        roots.push(Root::decode(label, &read_pages(device, page, ROOT_PAGES)?));
    }
    let Some(newest) = roots.iter().flatten().max_by_key(|root| root.round) else { return Ok(None) };
    let stale = ROOTS
        .into_iter()
        .zip(&roots)
        .filter(|(_, root)| root.as_ref().is_none_or(|root| root.round < newest.round));
    repairs.extend(stale.map(|(page, _)| (page, newest.encode(label))));
    Ok(Some(newest.clone()))
}

/// The last commit that the seal covers, zero if it is from before the round, or None if it is bad.
fn read_seal(device: &mut dyn Device, label: &Label, page: u64, round: u64) -> io::Result<Option<u64>> {
    let seal = label.key(Kind::Seal).and(page).decode::<Seal>(&read_pages(device, page, 1)?);
    Ok(seal.map(|seal| if seal.round < round { 0 } else { seal.sequence }))
}

fn read_blocks(device: &mut dyn Device, commit: &Commit, also_in_place: bool) -> io::Result<Vec<Block>> {
    let mut journal_page = commit.first_data_page();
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
                None => journal_page,
            };
            journal_page += u64::from(!in_place);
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
