//! What the overflow area asks of a file. Its crash tests supply one that forgets what was not synced.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::FallocateFlags;
use rustix::io::{Errno, retry_on_intr};

use crate::file::{PUNCH_HOLE, failed_read};

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const PAGE: u64 = PAGE_BYTES as u64;

/// Aligned, because both files may be open for direct I/O.
#[derive(Clone, PartialEq, Eq)]
#[repr(align(4096))]
pub(crate) struct Page(pub(super) [u8; PAGE_BYTES]);

impl Page {
    pub(super) const ZERO: Self = Self([0; PAGE_BYTES]);
}

pub(crate) trait Medium {
    /// `None` if the drive cannot read the page. What lies beyond the end of the file reads as zeroes.
    fn read_page(&self, offset: u64) -> io::Result<Option<Page>>;
    fn write_page(&self, offset: u64, page: &Page) -> io::Result<()>;
    fn punch_page(&self, offset: u64) -> io::Result<()>;
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;
    fn truncate(&self, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn length(&self) -> io::Result<u64>;
    fn has_holes(&self) -> io::Result<bool>;
}

impl Medium for File {
    fn read_page(&self, offset: u64) -> io::Result<Option<Page>> {
        let mut page = Page::ZERO;
        match retry_on_intr(|| rustix::io::pread(self, &mut page.0, offset)) {
            Ok(_) => Ok(Some(page)),
            Err(errno) => failed_read(errno).map(|_| None),
        }
    }

    fn write_page(&self, offset: u64, page: &Page) -> io::Result<()> {
        match retry_on_intr(|| rustix::io::pwrite(self, &page.0, offset))? {
            PAGE_BYTES => Ok(()),
            // A file system with small blocks had space for a part.
            _ => Err(Errno::NOSPC.into()),
        }
    }

    fn punch_page(&self, offset: u64) -> io::Result<()> {
        Ok(retry_on_intr(|| rustix::fs::fallocate(self, PUNCH_HOLE, offset, PAGE))?)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        Ok(retry_on_intr(|| rustix::fs::fallocate(self, FallocateFlags::empty(), offset, length))?)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        // Nobody knows what a failed sync has lost, so it must not pass for a lack of space that can be
        // waited out.
        self.sync_data().map_err(io::Error::other)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn has_holes(&self) -> io::Result<bool> {
        self.metadata().map(|found| found.blocks() * 512 < found.len())
    }
}
