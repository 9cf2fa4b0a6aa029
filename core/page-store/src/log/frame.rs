//! A frame as it lies in the ring. Each of its pages stands by itself:
//!
//! ```text
//! | checksum: 8 | count: 8 | index: 4 | pages: 4 | a piece of the frame | a sector of parity for all that |
//! ```
//!
//! The count says how many pages the run had written to the ring before this one, so a page of an earlier lap is
//! invalid. The parity repairs a bad sector in the last commit, which could otherwise not be told from a torn write.
//!
//! In a store with [page parity](Superblock::has_page_parity), one more page follows the frame of a commit. Its piece
//! is the sum of the others, and its index is their number. Each page says where its frame begins, so any may be lost.

use std::{io, iter};

use bytes::{Buf, BufMut, Bytes};
use paddock_store_api::{OpenError, PAGE_BYTES, SECTOR_BYTES};
use serde::{Deserialize, Serialize};

use crate::format::parity::Sector;
use crate::format::{Key, Kind, MAX_PAGES, PAGE, Page, Superblock, parity};

const CHECKSUM_BYTES: usize = 8;
const CHECKED_END: usize = PAGE_BYTES - SECTOR_BYTES;
const HEAD_BYTES: usize = CHECKSUM_BYTES + 16;
pub(super) const PIECE_BYTES: usize = CHECKED_END - HEAD_BYTES;
/// The longest encoding of a number.
const NUMBER_BYTES: usize = 10;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Frame {
    /// The last commit that was durable when this frame was written. The frame *seals* the commits up to that one:
    /// a flaw in them is rot, which must be reported, and not a torn write, which may be dropped.
    pub(super) durable: u64,
    /// The second copy of the records of each commit that no durable frame had sealed, ending with that one.
    pub(super) repeated: Vec<Bytes>,
    /// `None` in a frame that only seals.
    pub(super) commit: Option<Commit>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Commit {
    pub(super) number: u64,
    pub(super) records: Bytes,
    /// The sum of all sectors of the commit's data, and of [a mask](Ring::parity_mask). Empty if there is no data.
    /// With page parity it is the sum of all pages instead, and empty too if the frame carries them.
    pub(super) parity: Bytes,
    /// The commit's data, if that has yet to be written to its own pages. It follows the rest of the frame, and only
    /// with page parity. The store is then encrypted, so these bytes need no mask.
    #[serde(skip)]
    pub(super) carried: Vec<(Page, Bytes)>,
}

/// One intact page of a frame.
#[derive(Debug)]
pub(super) struct Piece {
    index: usize,
    pages: usize,
    bytes: Bytes,
}

/// Takes a frame's bytes, and leaves zeroes for each page's head and parity.
struct Pages(Vec<u8>);

impl io::Write for Pages {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if matches!(self.0.len() % PAGE_BYTES, 0 | CHECKED_END) {
            self.0.resize(self.0.len().next_multiple_of(PAGE_BYTES) + HEAD_BYTES, 0);
        }
        let count = bytes.len().min(CHECKED_END - self.0.len() % PAGE_BYTES);
        self.0.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The ring as one run uses it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ring {
    key: Key,
    first_page: Page,
    pub(super) pages: u64,
    pub(super) has_page_parity: bool,
}

impl Ring {
    pub(super) fn new(superblock: &Superblock, run: u64) -> Self {
        let key = superblock.key(Kind::Ring).and(run);
        let has_page_parity = superblock.has_page_parity();
        Self { key, first_page: superblock.ring().start, pages: superblock.ring_pages, has_page_parity }
    }

    /// What the sum of a commit's data begins with. Without it a guest could choose a sector's worth of a frame, and put
    /// a signature where the host looks for one.
    pub(super) fn parity_mask(&self) -> Sector {
        let mut mask = [0; SECTOR_BYTES];
        for (nth, word) in (0_u8..).zip(mask.as_chunks_mut().0) {
            *word = self.key.checksum(&[nth]).to_le_bytes();
        }
        mask
    }

    /// Where a page goes that follows `count` others.
    pub(super) fn page(&self, count: u64) -> Page {
        self.first_page + count % self.pages
    }

    /// The most pages that a frame takes if it has the records of commits of these lengths, and this many pages of
    /// data or of their parity.
    pub(super) fn max_pages(&self, lengths: impl Iterator<Item = usize>, data_pages: usize) -> u64 {
        let records: usize = lengths.map(|length| NUMBER_BYTES + length).sum();
        let data =
            if self.has_page_parity { data_pages * (2 * NUMBER_BYTES + PAGE_BYTES) } else { SECTOR_BYTES };
        (5 * NUMBER_BYTES + data + records).div_ceil(PIECE_BYTES) as u64 + u64::from(self.has_page_parity)
    }

    /// The pages of a frame that follows `count` others, end to end.
    pub(super) fn encode(&self, count: u64, frame: &Frame) -> Bytes {
        let protected = frame.commit.as_ref().filter(|_| self.has_page_parity);
        let usual_pages = protected.map_or(1, |commit| commit.carried.len().max(1) + 2);
        let mut body = Pages(Vec::with_capacity(usual_pages * PAGE_BYTES));
        postcard::to_io(frame, &mut body).expect("encoding into memory cannot fail");
        if let Some(commit) = protected {
            postcard::to_io(&commit.carried, &mut body).expect("encoding into memory cannot fail");
        }
        let Pages(mut bytes) = body;
        let pages = bytes.len().div_ceil(PAGE_BYTES);
        bytes.resize((pages + usize::from(protected.is_some())) * PAGE_BYTES, 0);
        if let (pieces, [sum]) = bytes.as_chunks_mut::<PAGE_BYTES>().0.split_at_mut(pages) {
            for page in pieces {
                parity::add(&mut sum[HEAD_BYTES..CHECKED_END], &page[HEAD_BYTES..CHECKED_END]);
            }
        }
        let pages = u32::try_from(pages).expect("a frame fits the ring");
        for (index, page) in (0_u32..).zip(bytes.as_chunks_mut::<PAGE_BYTES>().0) {
            let mut head = &mut page[CHECKSUM_BYTES..];
            head.put_u64_le(count + u64::from(index));
            head.put_u32_le(index);
            head.put_u32_le(pages);
            let checksum = self.key.checksum(&page[CHECKSUM_BYTES..CHECKED_END]);
            page[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
            let (checked, sum) = page.split_at_mut(CHECKED_END);
            parity::add(sum, checked);
        }
        bytes.into()
    }

    /// Where those pages go. The ring's end may part them.
    pub(super) fn place(&self, count: u64, mut bytes: Bytes) -> impl Iterator<Item = (Page, Bytes)> {
        let room = usize::try_from((self.pages - count % self.pages) * PAGE).unwrap_or(usize::MAX);
        let rest = (bytes.len() > room).then(|| (self.first_page, bytes.split_off(room)));
        iter::once((self.page(count), bytes)).chain(rest)
    }

    /// The frame that begins with the first of these pages, and its length, if all of it is there or can be rebuilt.
    pub(super) fn assemble(&self, pieces: &[Option<Piece>]) -> Result<Option<(Frame, usize)>, OpenError> {
        let piece = |index: usize| pieces.get(index)?.as_ref().filter(|piece| piece.index == index);
        let Some(&Piece { pages, .. }) = piece(0).or(piece(1)) else { return Ok(None) };
        let (mut body, mut missing) = (Vec::new(), None);
        for index in 0..pages {
            match piece(index) {
                Some(piece) => body.extend_from_slice(&piece.bytes),
                None if missing.replace(body.len()).is_none() => body.put_bytes(0, PIECE_BYTES),
                None => return Ok(None),
            }
        }
        if let Some(missing) = missing {
            let Some(sum) = piece(pages) else { return Ok(None) };
            let mut rebuilt = sum.bytes.to_vec();
            parity::add(&mut rebuilt, &body);
            body[missing..][..PIECE_BYTES].copy_from_slice(&rebuilt);
        }
        let (mut frame, rest): (Frame, _) =
            postcard::take_from_bytes(&body).map_err(|_| OpenError::Inconsistent)?;
        let Some(commit) = frame.commit.as_mut().filter(|_| self.has_page_parity) else {
            return Ok(Some((frame, pages)));
        };
        commit.carried = postcard::from_bytes(rest).map_err(|_| OpenError::Inconsistent)?;
        let allocated = self.first_page + self.pages..MAX_PAGES;
        if !commit.carried.iter().all(|(page, bytes)| allocated.contains(page) && bytes.len() == PAGE_BYTES) {
            return Err(OpenError::Inconsistent);
        }
        Ok(Some((frame, pages + 1)))
    }

    /// Reads the page that followed `count` others, if need be with one sector repaired.
    pub(super) fn decode(&self, count: u64, page: Bytes) -> Option<Piece> {
        let is_intact = |page: &[u8]| {
            let (checksum, checked) = page[..CHECKED_END].split_at(CHECKSUM_BYTES);
            checked.starts_with(&count.to_le_bytes()) && checksum == self.key.checksum(checked).to_le_bytes()
        };
        let page = if is_intact(&page) {
            page
        } else {
            parity::repair(&page, &parity::of(&page), is_intact)?.into()
        };
        let mut bytes = page.slice(CHECKSUM_BYTES + size_of_val(&count)..CHECKED_END);
        let (index, pages) = (bytes.get_u32_le() as usize, bytes.get_u32_le() as usize);
        Some(Piece { index, pages, bytes })
    }
}
