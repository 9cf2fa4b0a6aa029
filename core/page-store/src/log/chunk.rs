//! A chunk of the journal as it lies on the device: some records, in pages that may be anywhere.
//!
//! A chunk has one header page. Records that do not fit there go to pages of their own, and the list of [`Link`]s to
//! those takes their place. That repeats until a list fits. Every page has two copies, and its checksum is in the
//! link to it, so a stale or misplaced page is as bad as a rotten one.

use bytes::{Buf, BufMut, Bytes};
use paddock_store_api::{OpenError, PAGE_BYTES};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Position;
use crate::format::{Key, Kind, MAX_PAGES, PAGE, Page, Reader, Superblock};

/// What a header page has left beside its other fields.
const INLINE_BYTES: usize = PAGE_BYTES - 96;
const LINK_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Link {
    copies: [Page; 2],
    checksum: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) previous: Option<Link>,
    /// The position of the first record.
    pub(super) start: Position,
    /// The length of the records, and of each list of links, as far as they have pages of their own.
    lengths: Vec<usize>,
    inline: Bytes,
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
    pub(super) fn write(&mut self, previous: Option<Link>, start: Position, records: Vec<u8>) -> Link {
        let (mut bytes, mut lengths) = (records, Vec::new());
        while bytes.len() > INLINE_BYTES {
            lengths.push(bytes.len());
            let (pages, mut links) = (padded(bytes), Vec::new());
            for page in pages.chunks(PAGE_BYTES) {
                let Link { copies: [first, second], checksum } = self.place(pages.slice_ref(page));
                for word in [first, second, checksum] {
                    links.put_u64_le(word);
                }
            }
            bytes = links;
        }
        let header = postcard::to_stdvec(&Header { previous, start, lengths, inline: bytes.into() });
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

    /// Adds the pages that it finds to `pages`, as [`Self::records`] does.
    pub(super) fn header(&mut self, link: Link, pages: &mut Vec<Page>) -> Result<Header, OpenError> {
        postcard::from_bytes(&self.follow(&[link], pages)?).map_err(|_| OpenError::Inconsistent)
    }

    pub(super) fn records(&mut self, header: &Header, pages: &mut Vec<Page>) -> Result<Vec<u8>, OpenError> {
        let mut bytes = header.inline.to_vec();
        for &length in header.lengths.iter().rev() {
            if bytes.len() != length.div_ceil(PAGE_BYTES) * LINK_BYTES {
                return Err(OpenError::Inconsistent);
            }
            let link = |mut it: &[u8]| Link {
                copies: [it.get_u64_le(), it.get_u64_le()],
                checksum: it.get_u64_le(),
            };
            let links: Vec<_> = bytes.chunks(LINK_BYTES).map(link).collect();
            bytes = self.follow(&links, pages)?;
            bytes.truncate(length);
        }
        Ok(bytes)
    }

    fn follow(&mut self, links: &[Link], pages: &mut Vec<Page>) -> Result<Vec<u8>, OpenError> {
        for page in links.iter().flat_map(|link| link.copies) {
            if !(self.first_free_page..MAX_PAGES).contains(&page) || !self.seen.insert(page) {
                return Err(OpenError::Inconsistent);
            }
            pages.push(page);
        }
        let mut bytes = Vec::with_capacity(links.len() * PAGE_BYTES);
        for (link, first) in links.iter().zip(self.reader.pages(links.iter().map(|link| link.copies[0]))?) {
            bytes.extend_from_slice(&self.intact_copy(link, first)?);
        }
        Ok(bytes)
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
