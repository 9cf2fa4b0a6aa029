//! A commit as it lies in the write-ahead log.
//!
//! ```text
//! | frame: header, parity, items | data of the writes | the frame again |
//! ```
//!
//! The frame is stored twice, because if it were lost, recovery could not tell which slots had lost stamps.
//! The parity covers the commit's data. It repairs a corrupt sector in the very last commit, which
//! could otherwise not be told from a torn write.

use std::io;

use crate::old::types::{BlockRange, ObjectId, Version};
use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::old::store::frame;
use crate::old::store::index::{Change, Record};
use crate::old::store::keys::{Checksum, Key, Kind};
use crate::old::store::layout::{Extent, MAX_COMMIT_PAGES, PAGE, PAGE_BYTES, pages_in};
use crate::old::store::pages::read_pages;
use crate::old::store::parity::Sector;
use crate::old::store::reader::Reader;
use crate::old::store::superblock::Superblock;
use crate::old::store::table::Entry;

const PAGES_PER_READ: u64 = 64;

#[derive(Debug)]
pub(crate) struct Commit {
    pub(crate) header: Header,
    pub(crate) parity: Sector,
    pub(crate) items: Vec<Item>,
    frame: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Counts the store's commits.
    pub(crate) sequence: u64,
    pub(crate) first_page: u64,
    pub(crate) data_pages: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Change(Change),
    Write(Written),
    /// A write of one run, whose data went to this shadow of its object.
    Shadowed(Written, Extent),
    Verdict(Verdict),
}

/// A read has found a block's bytes damaged, or sound again. The block's entry and the object's record
/// change, and the bytes stay where they are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) object: ObjectId,
    pub(crate) record: Record,
    pub(crate) block: u16,
    pub(crate) entry: Entry,
}

/// The blocks that a write actually replaced, and the object's record afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Written {
    pub(crate) object: ObjectId,
    pub(crate) record: Record,
    pub(crate) runs: SmallVec<[Run; 1]>,
    /// One for each block with data.
    pub(crate) checksums: SmallVec<[Checksum; 2]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) range: BlockRange,
    pub(crate) version: Version,
    /// The data went straight to the extent or its shadow, and is not in the write-ahead log.
    pub(crate) in_place: bool,
}

/// Says that the commits up to this one were completely written. A flaw in them is then corruption, which
/// must be reported, and not a torn write, which may be dropped.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitMarker {
    pub(crate) segment: u64,
    pub(crate) sequence: u64,
}

impl Written {
    /// Each block's number and entry, and whether it was written in place.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = (u16, Entry, bool)> {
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
    pub(crate) fn find_all(
        reader: &mut Reader,
        superblock: &Superblock,
        segment: u64,
    ) -> Result<Vec<Self>, OpenError> {
        let (mut commits, mut area) = (Vec::new(), superblock.wal_area(segment));
        while let Some(commit) = Self::find(reader, key(superblock, segment), area.start, area.end)? {
            area.start = commit.frame_pages()[1] + pages_in(&commit.frame);
            commits.push(commit);
        }
        // One more commit would have a frame right here, and its other frame further on.
        if reader.is_unreadable(area.start) && reader.unreadable_among(area.clone()) > 1 {
            return Err(OpenError::Unreadable { offset: area.start * PAGE });
        }
        Ok(commits)
    }

    pub(crate) fn first_data_page(&self) -> u64 {
        self.header.first_page + pages_in(&self.frame)
    }

    /// What to write where, so that both frames are on the device.
    pub(crate) fn missing_frames(&self, device: &mut dyn Device) -> io::Result<Vec<(u64, Bytes)>> {
        let mut missing = Vec::new();
        for page in self.frame_pages() {
            if read_pages(device, page, self.frame.len() / PAGE_BYTES)? != self.frame {
                missing.push((page, self.frame.clone()));
            }
        }
        Ok(missing)
    }

    fn find(device: &mut dyn Device, key: Key, start: u64, end: u64) -> io::Result<Option<Self>> {
        // Far enough to find the next commit if the whole of this one is gone.
        let reach = end.min(start + MAX_COMMIT_PAGES + 1);
        let mut from = start;
        while from < reach {
            let pages = from..reach.min(from + if from == start { 1 } else { PAGES_PER_READ });
            let bytes = read_pages(device, from, pages.clone().count())?;
            from = pages.end;
            for (page, bytes) in pages.zip(bytes.chunks(PAGE_BYTES)) {
                let Some(count) = key.pages(bytes).filter(|&count| count as u64 <= end - page) else {
                    continue;
                };
                let commit = Self::decode(key, read_pages(device, page, count)?);
                if let Some(commit) = commit.filter(|commit| {
                    let Header { first_page, data_pages, .. } = commit.header;
                    (start..end).contains(&first_page)
                        && data_pages < end - first_page
                        && commit.frame_pages().contains(&page)
                }) {
                    return Ok(Some(commit));
                }
            }
        }
        Ok(None)
    }

    fn decode(key: Key, frame: Bytes) -> Option<Self> {
        let (header, rest) = postcard::take_from_bytes(key.unwrap(&frame)?).ok()?;
        let (&parity, items) = rest.split_first_chunk()?;
        Some(Self { header, parity, items: frame::split(items)?, frame })
    }

    /// Where each of the two frames starts.
    fn frame_pages(&self) -> [u64; 2] {
        [self.header.first_page, self.first_data_page() + self.header.data_pages]
    }
}
