//! Reads the device for recovery.

use std::collections::BTreeSet;
use std::ops::Range;

use paddock_store_api::{Device, OpenError};

use super::layout::{PAGE, PAGE_BYTES, WAL_SPARE};
use crate::medium::read_pages;

pub(super) struct Reader<'a> {
    device: &'a mut dyn Device,
    pub(super) unreadable: BTreeSet<u64>,
    /// The page of the write-ahead log that the spare page stands in for.
    pub(super) remapped: Option<u64>,
}

impl<'a> Reader<'a> {
    pub(super) fn new(device: &'a mut dyn Device) -> Self {
        Self { device, unreadable: BTreeSet::new(), remapped: None }
    }

    pub(super) fn real_page(&self, page: u64) -> u64 {
        if self.remapped == Some(page) { WAL_SPARE } else { page }
    }

    /// Unreadable pages become noise, which checksums then reject.
    pub(super) fn read(&mut self, pages: Range<u64>) -> Result<Vec<u8>, OpenError> {
        let (real, mut all) = (Vec::from_iter(pages.clone().map(|page| self.real_page(page))), Vec::new());
        for (page, bytes) in pages.zip(read_pages(self.device, &real)?) {
            self.unreadable.extend(bytes.is_none().then_some(page));
            all.extend_from_slice(bytes.as_deref().unwrap_or(&[0xA5; PAGE_BYTES]));
        }
        Ok(all)
    }

    /// The error to give if something vital was not found, unless every page could be read.
    pub(super) fn refusal(&self) -> Option<OpenError> {
        self.unreadable.first().map(|page| OpenError::Unreadable { offset: page * PAGE })
    }
}
