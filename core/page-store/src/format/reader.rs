//! Reads pages while a store is opened, and tells a page that cannot be read from a drive that fails for a while.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, Device, OpenError, Outcome, PAGE_BYTES};

use super::{MAX_JOINED_PAGES, PAGE, Page, SUPERBLOCKS};

/// How often a page is read by itself before it counts as unreadable.
const TRIES: usize = 3;

/// Reports a page as unreadable only if it keeps failing while other pages can be read. If no page can, the read is
/// an error, and recovery ends without having given anything up.
pub struct Reader<'a> {
    device: &'a mut dyn Device,
}

impl<'a> Reader<'a> {
    pub fn new(device: &'a mut dyn Device) -> Self {
        Self { device }
    }

    /// The bytes of each page, or `None` if it is unreadable. A bad page does not cost its neighbours.
    pub fn pages(&mut self, pages: impl IntoIterator<Item = Page>) -> Result<Vec<Option<Bytes>>, OpenError> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for page in pages {
            let needed = page.saturating_add(1).saturating_mul(PAGE);
            if let Some(found) = self.device.fixed_bytes().filter(|&found| found < needed) {
                return Err(OpenError::TooSmall { found, needed });
            }
            match ranges.last_mut() {
                Some(last) if last.end == needed - PAGE && needed - last.start <= MAX_JOINED_PAGES * PAGE => {
                    last.end = needed;
                }
                _ => ranges.push(needed - PAGE..needed),
            }
        }
        let mut found = Vec::new();
        for (range, outcome) in ranges.iter().zip(self.device.read_all(&ranges)?) {
            if let Outcome::Read(bytes) = outcome {
                found.extend(bytes.chunks(PAGE_BYTES).map(|page| Some(bytes.slice_ref(page))));
                continue;
            }
            for page in range.start / PAGE..range.end / PAGE {
                found.push(self.retry(page)?);
            }
        }
        Ok(found)
    }

    pub fn page(&mut self, page: Page) -> Result<Option<Bytes>, OpenError> {
        Ok(self.pages([page])?.remove(0))
    }

    fn retry(&mut self, page: Page) -> io::Result<Option<Bytes>> {
        for _ in 0..TRIES {
            if let Some(bytes) = self.try_once(page)? {
                return Ok(Some(bytes));
            }
            if self.try_once(SUPERBLOCKS[0])?.is_none() && self.try_once(SUPERBLOCKS[1])?.is_none() {
                return Err(io::Error::other(
                    "its reads fail, so the store was left as it is; check the drive and start again",
                ));
            }
        }
        Ok(None)
    }

    fn try_once(&mut self, page: Page) -> io::Result<Option<Bytes>> {
        Ok(match self.device.perform(&Action::Read { offset: page * PAGE, length: PAGE_BYTES })? {
            Outcome::Read(bytes) => Some(bytes),
            _ => None,
        })
    }
}
