//! A chunk of the journal as it lies on the device: some records, in pages that may be anywhere.
//!
//! A chunk has one header page. Records that do not fit there go to pages of their own, and the list of [`Link`]s to
//! those takes their place. That repeats until a list fits. Every page has two copies, and its checksum is in the
//! link to it, so a stale or misplaced page is as bad as a rotten one.
//!
//! A header links to many of the chunks before it, so that a start can read headers side by side.

use std::{iter, mem};

use bytes::{Buf, BufMut, Bytes};
use paddock_store_api::{OpenError, PAGE_BYTES};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Position;
use crate::format::{Key, Kind, MAX_PAGES, PAGE, Page, Reader, Superblock};

/// How many earlier chunks a header links to, at most.
pub(super) const MAX_EARLIER: usize = 32;
/// What a header page has left beside its other fields.
const INLINE_BYTES: usize = PAGE_BYTES - 64 - MAX_EARLIER * 34;
const PAGE_NUMBER_BYTES: usize = MAX_PAGES.ilog2() as usize / 8;
const LINK_BYTES: usize = 2 * PAGE_NUMBER_BYTES + 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Link {
    copies: [Page; 2],
    checksum: u64,
}

/// The position at which a chunk ends, and the link to its header.
pub(super) type Ending = (Position, Link);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    /// The chunks before this one, the latest first.
    pub(super) earlier: Vec<Ending>,
    /// The position of the first record.
    pub(super) start: Position,
    /// The length of the records, and of each list of links, as far as they have pages of their own.
    lengths: Vec<usize>,
    inline: Bytes,
}

/// A chunk as far as it has been read.
pub(super) struct Chunk {
    pub(super) header: Header,
    /// Both copies of each page.
    pub(super) pages: Vec<Page>,
}

impl Chunk {
    /// The length of its records.
    pub(super) fn bytes(&self) -> usize {
        self.header.lengths.first().copied().unwrap_or(self.header.inline.len())
    }

    /// The links to the pages that are to be read next. There are none once the header has the records.
    fn links(&self) -> Result<Vec<Link>, OpenError> {
        let Header { lengths, inline, .. } = &self.header;
        let link = |mut it: &[u8]| Link {
            copies: [(); 2].map(|()| it.get_uint_le(PAGE_NUMBER_BYTES)),
            checksum: it.get_u64_le(),
        };
        match lengths.last() {
            None => Ok(Vec::new()),
            Some(length) if inline.len() == length.div_ceil(PAGE_BYTES) * LINK_BYTES => {
                Ok(inline.chunks(LINK_BYTES).map(link).collect())
            }
            Some(_) => Err(OpenError::Inconsistent),
        }
    }
}

/// How many pages a chunk with records of this length takes, in one copy.
pub(super) fn page_count(mut bytes: usize) -> u64 {
    let mut count = 1;
    while bytes > INLINE_BYTES {
        let pages = bytes.div_ceil(PAGE_BYTES);
        (count, bytes) = (count + pages as u64, pages * LINK_BYTES);
    }
    count
}

/// Gives chunks their pages.
pub(super) struct ChunkWriter<'a> {
    pub(super) key: Key,
    pub(super) allocate: &'a mut dyn FnMut() -> [Page; 2],
    pub(super) writes: Vec<(Page, Bytes)>,
}

impl ChunkWriter<'_> {
    /// Returns the link to the header.
    pub(super) fn write(&mut self, earlier: Vec<Ending>, start: Position, records: Vec<u8>) -> Link {
        let (mut bytes, mut lengths) = (records, Vec::new());
        while bytes.len() > INLINE_BYTES {
            lengths.push(bytes.len());
            let (pages, mut links) = (padded(bytes), Vec::new());
            for page in pages.chunks(PAGE_BYTES) {
                let Link { copies, checksum } = self.place(pages.slice_ref(page));
                copies.into_iter().for_each(|copy| links.put_uint_le(copy, PAGE_NUMBER_BYTES));
                links.put_u64_le(checksum);
            }
            bytes = links;
        }
        let header = postcard::to_stdvec(&Header { earlier, start, lengths, inline: bytes.into() });
        self.place(padded(header.expect("encoding into memory cannot fail")))
    }

    fn place(&mut self, page: Bytes) -> Link {
        assert_eq!(page.len(), PAGE_BYTES, "a header has outgrown its page");
        let link = Link { copies: (self.allocate)(), checksum: self.key.checksum(&page) };
        self.writes.extend(link.copies.map(|copy| (copy, page.clone())));
        link
    }
}

fn padded(mut bytes: Vec<u8>) -> Bytes {
    bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
    bytes.into()
}

/// Reads chunks back. It reads a page's second copy only if the first is bad, and then has the first repaired.
pub(super) struct ChunkReader<'a, 'd> {
    reader: &'a mut Reader<'d>,
    repairs: &'a mut Vec<(Page, Bytes)>,
    key: Key,
    first_free_page: Page,
    seen: FxHashSet<Page>,
}

impl<'a, 'd> ChunkReader<'a, 'd> {
    pub(super) fn new(
        reader: &'a mut Reader<'d>,
        superblock: &Superblock,
        repairs: &'a mut Vec<(Page, Bytes)>,
    ) -> Self {
        let (key, first_free_page) = (superblock.key(Kind::Journal), superblock.first_free_page());
        Self { reader, repairs, key, first_free_page, seen: FxHashSet::default() }
    }

    pub(super) fn headers(&mut self, links: &[Link]) -> Result<Vec<Chunk>, OpenError> {
        let chunk = |(link, page): (&Link, Bytes)| {
            let header = postcard::from_bytes(&page).map_err(|_| OpenError::Inconsistent)?;
            Ok(Chunk { header, pages: link.copies.into() })
        };
        iter::zip(links, self.follow(links)?).map(chunk).collect()
    }

    /// Reads the rest of these chunks side by side, and returns the records of each.
    pub(super) fn records(&mut self, chunks: &mut [Chunk]) -> Result<Vec<Bytes>, OpenError> {
        while chunks.iter().any(|chunk| !chunk.header.lengths.is_empty()) {
            let links: Vec<_> = chunks.iter().map(Chunk::links).collect::<Result<_, _>>()?;
            let mut found = self.follow(&links.concat())?.into_iter();
            for (Chunk { header, pages }, links) in iter::zip(&mut *chunks, links) {
                let Some(length) = header.lengths.pop() else { continue };
                let mut bytes = Vec::with_capacity(links.len() * PAGE_BYTES);
                found.by_ref().take(links.len()).for_each(|page| bytes.extend_from_slice(&page));
                bytes.truncate(length);
                header.inline = bytes.into();
                pages.extend(links.iter().flat_map(|link| link.copies));
            }
        }
        Ok(chunks.iter_mut().map(|chunk| mem::take(&mut chunk.header.inline)).collect())
    }

    fn follow(&mut self, links: &[Link]) -> Result<Vec<Bytes>, OpenError> {
        for page in links.iter().flat_map(|link| link.copies) {
            if !(self.first_free_page..MAX_PAGES).contains(&page) || !self.seen.insert(page) {
                return Err(OpenError::Inconsistent);
            }
        }
        let first_copies = self.reader.pages(links.iter().map(|link| link.copies[0]))?;
        iter::zip(links, first_copies).map(|(link, first)| self.intact_copy(link, first)).collect()
    }

    fn intact_copy(&mut self, link: &Link, first: Option<Bytes>) -> Result<Bytes, OpenError> {
        let is_intact = |bytes: &Bytes| self.key.checksum(bytes) == link.checksum;
        if let Some(bytes) = first.clone().filter(is_intact) {
            return Ok(bytes);
        }
        match (first, self.reader.page(link.copies[1])?) {
            (_, Some(second)) if is_intact(&second) => {
                self.repairs.push((link.copies[0], second.clone()));
                Ok(second)
            }
            // A page that cannot be read now may be read at the next start.
            (None, _) => Err(OpenError::Unreadable { offset: link.copies[0] * PAGE }),
            (_, None) => Err(OpenError::Unreadable { offset: link.copies[1] * PAGE }),
            (Some(_), Some(_)) => Err(OpenError::Unrecoverable),
        }
    }
}
