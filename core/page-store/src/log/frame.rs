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

use bytes::{Buf, BufMut, Bytes};
use paddock_store_api::{OpenError, PAGE_BYTES, SECTOR_BYTES};
use serde::{Deserialize, Serialize};

use crate::format::parity::Sector;
use crate::format::{Key, Kind, MAX_PAGES, Page, Superblock, parity};

const CHECKSUM_BYTES: usize = 8;
const CHECKED_END: usize = PAGE_BYTES - SECTOR_BYTES;
pub(super) const PIECE_BYTES: usize = CHECKED_END - CHECKSUM_BYTES - 16;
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

    pub(super) fn encode(&self, count: u64, frame: &Frame) -> Vec<(Page, Bytes)> {
        let protected = frame.commit.as_ref().filter(|_| self.has_page_parity);
        let mut body = Vec::with_capacity(2 * PIECE_BYTES);
        postcard::to_io(frame, &mut body).expect("encoding into memory cannot fail");
        if let Some(commit) = protected {
            postcard::to_io(&commit.carried, &mut body).expect("encoding into memory cannot fail");
        }
        let pages = u32::try_from(body.len().div_ceil(PIECE_BYTES)).expect("a frame fits the ring");
        let sum = protected.map(|_| {
            let mut sum = [0; PIECE_BYTES];
            parity::add(&mut sum, &body);
            sum
        });
        let encode_piece = |(index, piece): (u32, &[u8])| {
            let (count, mut page) = (count + u64::from(index), Vec::with_capacity(PAGE_BYTES));
            page.put_bytes(0, CHECKSUM_BYTES);
            page.put_u64_le(count);
            page.put_u32_le(index);
            page.put_u32_le(pages);
            page.put_slice(piece);
            page.resize(CHECKED_END, 0);
            let checksum = self.key.checksum(&page[CHECKSUM_BYTES..]);
            page[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
            let parity = parity::of(&page);
            page.put_slice(&parity);
            (self.page(count), page.into())
        };
        (0..).zip(body.chunks(PIECE_BYTES).chain(sum.as_ref().map(|it| &it[..]))).map(encode_piece).collect()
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
