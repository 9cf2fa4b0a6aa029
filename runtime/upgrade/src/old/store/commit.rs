//! A commit as it lies in the write-ahead log.
//!
//! ```text
//! | frame: header, parity, items | data of the writes | the frame again |
//! ```
//!
//! The frame is stored twice, because if it were lost, recovery could not tell which slots had lost stamps.
//! The parity covers the commit's data. It repairs a corrupt sector in the very last commit, which
//! could otherwise not be told from a torn write.

use std::ops::Range;

use crate::old::types::{BlockRange, ObjectId, Version};
use paddock_store_api::OpenError;
use serde::Deserialize;

use super::frame;
use super::index::{Change, Record};
use super::keys::{Checksum, Key, Kind};
use super::layout::{Extent, MAX_COMMIT_PAGES, PAGE, PAGE_BYTES};
use super::parity::Sector;
use super::reader::Reader;
use super::superblock::Superblock;
use super::table::Entry;

const PAGES_PER_READ: u64 = 64;

pub(super) struct Commit {
    pub(super) header: Header,
    pub(super) parity: Sector,
    pub(super) items: Vec<Item>,
    frame_pages: u64,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Header {
    /// Counts the store's commits.
    pub(super) sequence: u64,
    pub(super) first_page: u64,
    pub(super) data_pages: u64,
}

#[derive(Deserialize)]
pub(super) enum Item {
    Change(Change),
    Write(Written),
    /// A write of one run, whose data went to this shadow of its object.
    Shadowed(Written, Extent),
    Verdict(Verdict),
}

/// A read has found a block's bytes damaged, or sound again. The block's entry and the object's record
/// change, and the bytes stay where they are.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Verdict {
    pub(super) object: ObjectId,
    pub(super) record: Record,
    pub(super) block: u16,
    pub(super) entry: Entry,
}

/// The blocks that a write actually replaced, and the object's record afterwards.
#[derive(Deserialize)]
pub(super) struct Written {
    pub(super) object: ObjectId,
    pub(super) record: Record,
    pub(super) runs: Vec<Run>,
    /// One for each block with data.
    pub(super) checksums: Vec<Checksum>,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Run {
    pub(super) range: BlockRange,
    pub(super) version: Version,
    /// The data went straight to the extent or its shadow, and is not in the write-ahead log.
    pub(super) in_place: bool,
}

/// Says that the commits up to this one were completely written. A flaw in them is then corruption, which
/// must be reported, and not a torn write, which may be dropped.
#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct CommitMarker {
    pub(super) segment: u64,
    pub(super) sequence: u64,
}

impl Written {
    /// Each block's number and entry, and whether it was written in place.
    pub(super) fn blocks(&self) -> impl Iterator<Item = (u16, Entry, bool)> {
        let mut checksums = self.checksums.iter().copied();
        self.runs.iter().flat_map(|run| run.range.iter().map(move |block| (block, run))).map(
            move |(block, run)| {
                let checksum = run.version.has_data().then(|| checksums.next()).flatten();
                (block, Entry { version: run.version, checksum }, run.in_place)
            },
        )
    }
}

fn key(superblock: &Superblock, segment: u64) -> Key {
    superblock.key(Kind::Commit).and(segment)
}

impl Commit {
    /// Every commit of the segment of which either frame is intact, also those behind a gap.
    pub(super) fn find_all(
        reader: &mut Reader,
        superblock: &Superblock,
        segment: u64,
    ) -> Result<Vec<Self>, OpenError> {
        let (mut commits, mut area) = (Vec::new(), superblock.wal_area(segment));
        while let Some(commit) = Self::find(reader, key(superblock, segment), area.clone())? {
            area.start = commit.pages().end;
            commits.push(commit);
        }
        // One more commit would have a frame right here, and its other frame further on.
        if reader.unreadable.contains(&area.start) && reader.unreadable.range(area.clone()).count() > 1 {
            return Err(OpenError::Unreadable { offset: area.start * PAGE });
        }
        Ok(commits)
    }

    pub(super) fn first_data_page(&self) -> u64 {
        self.header.first_page + self.frame_pages
    }

    pub(super) fn pages(&self) -> Range<u64> {
        self.header.first_page..self.first_data_page() + self.header.data_pages + self.frame_pages
    }

    fn find(
        reader: &mut Reader,
        key: Key,
        Range { start, end }: Range<u64>,
    ) -> Result<Option<Self>, OpenError> {
        // Far enough to find the next commit if the whole of this one is gone.
        let reach = end.min(start + MAX_COMMIT_PAGES + 1);
        let mut from = start;
        while from < reach {
            let pages = from..reach.min(from + if from == start { 1 } else { PAGES_PER_READ });
            let bytes = reader.read(pages.clone())?;
            from = pages.end;
            for (page, bytes) in pages.zip(bytes.chunks(PAGE_BYTES)) {
                let Some(count) = key.pages(bytes).filter(|&count| count <= end - page) else { continue };
                let is_here = |it: &Self| {
                    it.pages().start >= start && [it.pages().start, it.pages().end - count].contains(&page)
                };
                if let Some(commit) = Self::decode(key, &reader.read(page..page + count)?).filter(is_here) {
                    return Ok(Some(commit));
                }
            }
        }
        Ok(None)
    }

    fn decode(key: Key, frame: &[u8]) -> Option<Self> {
        let (header, rest) = postcard::take_from_bytes(key.unwrap(frame)?).ok()?;
        let (&parity, items) = rest.split_first_chunk()?;
        Some(Self { header, parity, items: frame::split(items)?, frame_pages: key.pages(frame)? })
    }
}
