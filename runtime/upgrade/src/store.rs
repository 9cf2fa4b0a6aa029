//! Builds a page store around the data of a store of the extent engine.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use paddock_page_store::format::{PAGE, Page, joined_writes};
use paddock_page_store::{Import, ImportedBlock, Inspection, Keys, Secret, Settings};
use paddock_store_api::{Action, Device, Identity, OpenError};
use paddock_types::{Content, Losses, ObjectId, Tag};

use crate::medium::{Medium, in_parallel, read_pages};
use crate::old::store::{Block, Store, Table};
use crate::staging::{Staged, Staging};
use crate::state::drive_of;
use crate::{Options, Phase};

/// The most that a run of blocks takes in both copies of the new map, and an object in its journal.
const BYTES_PER_RUN: u64 = 96;
const BYTES_PER_OBJECT: u64 = 512;
/// For the journal's margins, and one step of a file's growth.
const FIXED_BYTES: u64 = 8 << 20;

/// What the old store's tables say.
pub(crate) struct Survey {
    /// The pages that the old program needs.
    used: FixedBitSet,
    /// The most that the conversion writes.
    new_bytes: u64,
    pub(crate) losses: Losses,
}

/// How much the new store takes at most, and how much of that is free among the old store's pages.
pub(crate) struct Space {
    pub(crate) total_bytes: u64,
    pub(crate) written_bytes: u64,
    pub(crate) free_bytes: u64,
}

impl Survey {
    /// Reads no data, and writes nothing.
    pub(crate) fn of(old: &Store, medium: &dyn Medium, options: &Options) -> Result<Self, OpenError> {
        let (objects, mut done) = (old.objects(), 0);
        let new_bytes = FIXED_BYTES + old.logged_bytes() + old.assignments().len() as u64 * 2 * PAGE;
        let mut survey = Self { used: FixedBitSet::new(), new_bytes, losses: old.known_losses() };
        old.metadata_pages().for_each(|page| survey.mark(page));
        let gives_up = options.give_up_unreadable;
        in_parallel(
            &objects,
            |&object| table(old, medium, object, gives_up),
            |object, Table { blocks, has_lost_stamps, .. }| {
                blocks.iter().filter_map(|block| block.page).for_each(|page| survey.mark(page));
                blocks.iter().filter_map(|block| block.home).for_each(|page| survey.mark(page));
                let runs = blocks.chunk_by(|a, b| a.page.is_none() && a.version() == b.version());
                let written = runs.filter(|run| run[0].version().content != Content::Unwritten);
                survey.new_bytes += BYTES_PER_OBJECT + written.count() as u64 * BYTES_PER_RUN;
                if has_lost_stamps {
                    survey.losses = survey.losses.with(object.slot);
                }
                done += 1;
                (options.report)(Phase::Checking, done, objects.len() as u64);
                Ok(())
            },
        )?;
        Ok(survey)
    }

    pub(crate) fn space(
        &self,
        old: &Store,
        medium: &dyn Medium,
        capacity_bytes: u64,
    ) -> Result<Space, OpenError> {
        let is_used = |page| self.is_used(page);
        let import = Import::begin(&medium, settings(old, capacity_bytes), old.data_bytes(), &is_used)?;
        let (end, free_bytes) = (import.pages().end, import.free_pages() * PAGE);
        let beyond = self.used.count_ones(index(end).min(self.used.len())..) as u64 * PAGE;
        let total_bytes = end * PAGE + (self.new_bytes + beyond).saturating_sub(free_bytes);
        Ok(Space { total_bytes, written_bytes: self.new_bytes, free_bytes })
    }

    /// Reads and checks every block, and leaves the old store whole. Also returns how many blocks are damaged.
    pub(crate) fn convert(
        &self,
        old: &Store,
        medium: &dyn Medium,
        capacity_bytes: u64,
        options: &Options,
    ) -> Result<(Staged, usize), OpenError> {
        // What a killed process has left in the drive's cache must not vanish after it was read.
        medium.execute(&Action::Sync)?;
        let (is_used, total) = (|page| self.is_used(page), old.data_bytes());
        let mut import = Import::begin(&medium, settings(old, capacity_bytes), total, &is_used)?;
        let mut staged = Staged::default();
        let mut staging = Staging { medium, staged: &mut staged };
        let (mut damaged_blocks, mut data_bytes) = (0, 0);
        let reading = Reading {
            old,
            medium,
            losses: &self.losses,
            usable: import.pages().start..medium.device_bytes().map_or(Page::MAX, |_| import.pages().end),
            gives_up: options.give_up_unreadable,
        };
        in_parallel(
            &old.objects(),
            |&object| reading.object(object),
            |&object, (blocks, bytes)| {
                let mut writes = Vec::new();
                for (number, to) in import.add(&mut staging, object, &blocks)? {
                    match (blocks[usize::from(number)], &bytes[usize::from(number)]) {
                        (ImportedBlock::Data { page: Some(from), .. }, _) => {
                            staging.staged.move_later(from, to)
                        }
                        (_, bytes) => {
                            writes.push((to, bytes.clone().expect("a block without a page has bytes")))
                        }
                    }
                }
                joined_writes(writes, false).iter().try_for_each(|write| staging.perform(write).map(drop))?;
                damaged_blocks += blocks.iter().filter(|it| matches!(it, ImportedBlock::Damaged(_))).count();
                data_bytes +=
                    blocks.iter().filter(|it| matches!(it, ImportedBlock::Data { .. })).count() as u64 * PAGE;
                (options.report)(Phase::Converting, data_bytes + damaged_blocks as u64 * PAGE, total);
                Ok(())
            },
        )?;
        let losses = self.losses.clone();
        staging.staged.bytes =
            import.finish(&mut staging, old.assignments(), old.watermark(), old.proof(), losses)?;
        let found = Inspection::open(staging, None)?;
        if (found.watermark(), found.data_bytes()) != (old.watermark(), data_bytes) {
            return Err(OpenError::Inconsistent);
        }
        Ok((staged, damaged_blocks))
    }

    fn mark(&mut self, page: Page) {
        // In steps of 4 GiB, so that it is seldom copied.
        self.used.grow((index(page) + 1).next_multiple_of(1 << 20));
        self.used.insert(index(page));
    }

    fn is_used(&self, page: Page) -> bool {
        self.used.contains(index(page))
    }
}

fn index(page: Page) -> usize {
    page.try_into().expect("addresses have 64 bits")
}

/// A new secret voids all that the old store has left in the new one's ring.
pub(crate) fn settings(old: &Store, capacity_bytes: u64) -> Settings {
    let identity = Identity { cluster: old.identity().cluster, drive: drive_of(old.identity().node) };
    let keys = Keys { digests: old.digest_key(), checksums: Secret(rand::random()) };
    Settings::new(identity, old.watermark().store, keys, capacity_bytes)
}

/// A page that cannot be read is an error unless it is given up, since the fault may pass, and it may be a last copy.
fn table(old: &Store, mut medium: &dyn Medium, object: ObjectId, gives_up: bool) -> Result<Table, OpenError> {
    match old.table(&mut medium, object)? {
        Table { unreadable_page: Some(page), .. } if !gives_up => {
            Err(OpenError::Unreadable { offset: page * PAGE })
        }
        table => Ok(table),
    }
}

/// What the threads share that read and hash the data.
struct Reading<'a> {
    old: &'a Store,
    medium: &'a dyn Medium,
    losses: &'a Losses,
    /// The pages in which data can stay, or from which the packing of a file moves it.
    usable: Range<Page>,
    gives_up: bool,
}

impl Reading<'_> {
    /// Each block, and its bytes if it has data but no page.
    fn object(&self, object: ObjectId) -> Result<(Vec<ImportedBlock>, Vec<Option<Bytes>>), OpenError> {
        let Table { blocks, has_lost_stamps, .. } = table(self.old, self.medium, object, self.gives_up)?;
        if has_lost_stamps && !self.losses.contains(object.slot) {
            return Err(std::io::Error::other("it reads differently each time; check the drive").into());
        }
        let pages = Vec::from_iter(blocks.iter().filter_map(|block| block.page));
        let mut found = read_pages(&mut { self.medium }, &pages)?.into_iter();
        let import = |block: &Block| match (block.page, block.version().content) {
            (Some(page), _) => self.block(object, block, page, found.next().flatten()),
            (None, Content::Unwritten) => Ok((ImportedBlock::Unwritten, None)),
            (None, Content::Zero) => Ok((ImportedBlock::Zero(block.version().stamp), None)),
            (None, Content::Damaged | Content::Data) => {
                Ok((ImportedBlock::Damaged(block.version().stamp), None))
            }
        };
        blocks.iter().map(import).collect()
    }

    fn block(
        &self,
        object: ObjectId,
        block: &Block,
        page: Page,
        found: Option<Bytes>,
    ) -> Result<(ImportedBlock, Option<Bytes>), OpenError> {
        let (stamp, is_intact) =
            (block.version().stamp, |bytes: &&Bytes| self.old.is_intact(object, block, bytes));
        let data = |bytes: &Bytes, page: Option<Page>| {
            let tag = Tag::of(self.old.digest_key(), object.index, block.number, stamp, bytes);
            (ImportedBlock::Data { stamp, tag, page }, page.is_none().then(|| bytes.clone()))
        };
        if let Some(bytes) = found.as_ref().filter(is_intact) {
            return Ok(data(bytes, Some(page).filter(|page| self.usable.contains(page))));
        }
        let at_home = read_pages(&mut { self.medium }, block.home.as_slice())?.pop().flatten();
        match [self.old.repaired(page), at_home].iter().flatten().find(is_intact) {
            Some(bytes) => Ok(data(bytes, None)),
            None if found.is_none() && !self.gives_up => Err(OpenError::Unreadable { offset: page * PAGE }),
            None => Ok((ImportedBlock::Damaged(stamp), None)),
        }
    }
}
