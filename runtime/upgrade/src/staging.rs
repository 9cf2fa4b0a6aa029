//! Lets a new store be written between the pages of an old one, and then puts it in the old one's place.
//!
//! Both stores begin with a head of 32 pages, which has two superblocks. The old program goes by the first superblock,
//! and today's refuses a drive while either is old. So the drive is the old store until the first is replaced, and the
//! new store once the second is. In between, neither program touches it.
//!
//! An old file has holes, and a new one has none. So between the superblocks, the data at the file's end is copied into
//! the holes, and the end is cut off, a part at a time. That takes little space, and the file's length shows what is left.

use std::collections::BTreeMap;
use std::ops::Range;
use std::{io, iter};

use bytes::{Bytes, BytesMut};
use paddock_page_store::format::{HEAD_PAGES, PAGE, Page, SUPERBLOCKS, joined_writes};
use paddock_store_api::{Action, Device, OpenError, Outcome, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::medium::{Medium, in_parallel, read_pages};
use crate::{Options, Phase};

const HEAD: Range<u64> = 0..HEAD_PAGES * PAGE;
/// One thread copies this much at a time.
const PIECE_PAGES: u64 = 256;

/// A new store that lacks only its head, and the data that has yet to move.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Staged {
    pub(crate) bytes: u64,
    head: BTreeMap<Page, Bytes>,
    /// The bytes that were written elsewhere, with their checksums.
    written: Vec<(Range<u64>, u64)>,
    moves: Vec<Move>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Move {
    from: Page,
    to: Page,
    pages: u64,
}

/// A device whose head is in memory.
pub(crate) struct Staging<'a> {
    pub(crate) medium: &'a dyn Medium,
    pub(crate) staged: &'a mut Staged,
}

impl Staged {
    /// The most that the moves of a store of this size take twice.
    pub(crate) fn batch_bytes(store_bytes: u64) -> u64 {
        (store_bytes / 32).min(256 << 20) + PIECE_PAGES * PAGE
    }

    pub(crate) fn move_later(&mut self, from: Page, to: Page) {
        match self.moves.last_mut().filter(|last| last.pages < PIECE_PAGES) {
            Some(last) if (last.from + last.pages, last.to + last.pages) == (from, to) => last.pages += 1,
            _ => self.moves.push(Move { from, to, pages: 1 }),
        }
    }

    /// Whether the medium still has what was written. The old program takes those pages for free ones.
    pub(crate) fn is_intact(&self, medium: &dyn Medium) -> Result<bool, OpenError> {
        let mut is_intact = true;
        let check = |(range, expected): &_| Ok(checksum(medium, range)? == Some(*expected));
        in_parallel(&self.written, check, |_, is_same| {
            is_intact &= is_same;
            Ok(())
        })?;
        Ok(is_intact)
    }

    /// Whether [`Self::switch`] has come so far that the old store is gone.
    pub(crate) fn has_begun(&self, medium: &dyn Medium) -> io::Result<bool> {
        self.is_written(medium, SUPERBLOCKS[0])
    }

    /// Does nothing if it has been done. The new store may then have run, and have later roots.
    pub(crate) fn switch(&mut self, medium: &dyn Medium, options: &Options) -> Result<(), OpenError> {
        if !self.is_written(medium, SUPERBLOCKS[1])? {
            self.write_head(medium, |page| page == SUPERBLOCKS[0])?;
            if medium.device_bytes().is_none() {
                self.move_data(medium, options)?;
                medium.truncate(self.bytes)?;
                self.allocate(medium)?;
            }
            self.write_head(medium, |page| !SUPERBLOCKS.contains(&page))?;
        }
        Ok(self.write_head(medium, |page| page == SUPERBLOCKS[1])?)
    }

    fn move_data(&mut self, mut medium: &dyn Medium, options: &Options) -> Result<(), OpenError> {
        self.moves.sort_unstable_by_key(|it| it.from);
        let end = medium.file_bytes()? / PAGE;
        // The file is cut only between two moves, so one that has lost any page is done.
        let mut left = &self.moves[..self.moves.partition_point(|it| it.from + it.pages <= end)];
        let (total, mut done) = (left.iter().map(|it| it.pages).sum(), 0);
        while let Some(mut batch) = take_last(&mut left, Self::batch_bytes(self.bytes) / PAGE - PIECE_PAGES) {
            let end = batch[0].from * PAGE;
            let pieces = Vec::from_iter(iter::from_fn(|| take_last(&mut batch, PIECE_PAGES)));
            let gives_up = options.give_up_unreadable;
            in_parallel(
                &pieces,
                |piece| copy(medium, piece, gives_up),
                |_, pages| {
                    done += pages;
                    (options.report)(Phase::Packing, done, total);
                    Ok(())
                },
            )?;
            medium.perform(&Action::Sync)?;
            medium.truncate(end.max(self.bytes))?;
        }
        Ok(())
    }

    /// This goes in steps, because XFS wants as much free space as a call covers, even where that has no hole.
    fn allocate(&self, mut medium: &dyn Medium) -> io::Result<()> {
        let step = Self::batch_bytes(self.bytes) / 2;
        for offset in (0..self.bytes.div_ceil(step)).map(|nth| nth * step) {
            medium.perform(&Action::Grow { offset, length: step.min(self.bytes - offset) })?;
        }
        Ok(())
    }

    fn is_written(&self, medium: &dyn Medium, page: Page) -> io::Result<bool> {
        Ok(checksum(medium, &(page * PAGE..(page + 1) * PAGE))? == Some(xxh3_64(&self.head[&page])))
    }

    /// No page is written twice, since a loss of power could then tear one on which a repeat relies.
    fn write_head(&self, mut medium: &dyn Medium, which: impl Fn(Page) -> bool) -> io::Result<()> {
        for (&page, bytes) in &self.head {
            if which(page) && !self.is_written(medium, page)? {
                medium.perform(&Action::write(page * PAGE, bytes.clone()))?;
            }
        }
        medium.perform(&Action::Sync).map(drop)
    }
}

/// Takes moves off the end until they have this many pages.
fn take_last<'a>(moves: &mut &'a [Move], pages: u64) -> Option<&'a [Move]> {
    let mut sum = 0;
    let first = moves.iter().rposition(|it| {
        sum += it.pages;
        sum >= pages
    });
    moves.split_off(first.unwrap_or(0)..).filter(|taken| !taken.is_empty())
}

/// Returns the number of pages. One that is given up does not match its tag, so the store finds it damaged.
fn copy(mut medium: &dyn Medium, moves: &[Move], gives_up: bool) -> Result<u64, OpenError> {
    let sources = Vec::from_iter(moves.iter().flat_map(|it| it.from..it.from + it.pages));
    let (targets, mut writes) = (moves.iter().flat_map(|it| it.to..it.to + it.pages), Vec::new());
    for ((from, to), bytes) in sources.iter().zip(targets).zip(read_pages(&mut medium, &sources)?) {
        match bytes {
            Some(bytes) => writes.push((to, bytes)),
            None if gives_up => {}
            None => return Err(OpenError::Unreadable { offset: from * PAGE }),
        }
    }
    joined_writes(writes, false).iter().try_for_each(|write| medium.perform(write).map(drop))?;
    Ok(sources.len() as u64)
}

/// Changes with each start of the old store, which writes a checkpoint.
pub(crate) fn head_checksums(medium: &dyn Medium) -> io::Result<Vec<Option<u64>>> {
    HEAD.step_by(PAGE_BYTES).map(|offset| checksum(medium, &(offset..offset + PAGE))).collect()
}

fn checksum(medium: &dyn Medium, range: &Range<u64>) -> io::Result<Option<u64>> {
    Ok(match medium.execute(&Action::read(range))? {
        Outcome::Read(bytes) => Some(xxh3_64(&bytes)),
        _ => None,
    })
}

impl Device for Staging<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        match *action {
            Action::Read { offset, length } if HEAD.contains(&offset) => {
                let mut bytes = BytesMut::zeroed(length);
                for (page, bytes) in (offset / PAGE..).zip(bytes.chunks_mut(PAGE_BYTES)) {
                    self.staged.head.get(&page).into_iter().for_each(|staged| bytes.copy_from_slice(staged));
                }
                Ok(Outcome::Read(bytes.freeze()))
            }
            Action::Write { offset, ref parts, .. } if HEAD.contains(&offset) => {
                let pages =
                    parts.iter().flat_map(|part| part.chunks(PAGE_BYTES).map(|it| part.slice_ref(it)));
                self.staged.head.extend((offset / PAGE..).zip(pages));
                Ok(Outcome::Done)
            }
            Action::Write { offset, ref parts, .. } => {
                let bytes = parts.concat();
                self.staged.written.push((offset..offset + bytes.len() as u64, xxh3_64(&bytes)));
                self.medium.perform(action)
            }
            _ => self.medium.perform(action),
        }
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.medium.device_bytes()
    }
}
