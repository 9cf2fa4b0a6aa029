//! Where things lie on the device, counted in pages of 4 KiB.
//!
//! ```text
//! | superblock, checkpoint record, markers | their copies | log: even segments | odd segments | extents ...
//! ```
//!
//! An extent is 4 MiB. It holds one object's data, or many objects' tables, or part of the manifest.

use std::num::NonZeroU32;

use crate::old::types::{BLOCK_BYTES, OBJECT_BLOCKS};
use serde::Deserialize;

pub(super) const SECTOR_BYTES: usize = paddock_store_api::SECTOR_BYTES;
pub(super) const PAGE_BYTES: usize = BLOCK_BYTES;
pub(super) const PAGE: u64 = PAGE_BYTES as u64;
const _: () = assert!(PAGE_BYTES == paddock_store_api::PAGE_BYTES, "each block takes one page of the device");

/// Everything before the write-ahead log. File systems and partition tables leave their signatures in here
/// too.
pub(super) const HEAD_PAGES: u64 = 32;
pub(super) const SUPERBLOCKS: [u64; 2] = [0, 16];
pub(super) const CHECKPOINT_RECORDS: [u64; 2] = [1, 17];
pub(super) const CHECKPOINT_RECORD_PAGES: u64 = 4;
pub(super) const WAL_MARKER: u64 = 8;
/// Stands in for a page of the write-ahead log that could not be read.
pub(super) const WAL_SPARE: u64 = 25;
pub(super) const CHECKPOINT_MARKERS: [u64; 2] = [9, 24];

pub(super) const EXTENT_PAGES: u64 = OBJECT_BLOCKS as u64;
pub(super) const TABLE_PAGES: u8 = 7;
pub(super) const EXTENT_TABLES: u32 = OBJECT_BLOCKS as u32 / TABLE_PAGES as u32;

/// A whole object with a version for each block, in a commit's two frames.
pub(super) const MAX_OP_PAGES: u64 = EXTENT_PAGES + 32;
/// A commit takes no more operations once it is this long.
pub(super) const FULL_COMMIT_PAGES: u64 = 1024;
pub(super) const MAX_COMMIT_PAGES: u64 = FULL_COMMIT_PAGES + MAX_OP_PAGES;

/// Numbered from the start of the device, so the first few do not exist.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(super) struct Extent(NonZeroU32);

impl Extent {
    pub(super) fn page(self, block: u16) -> u64 {
        u64::from(self.0.get()) * EXTENT_PAGES + u64::from(block)
    }
}

/// The place of one object's stamp table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(super) struct Table(NonZeroU32);

impl Table {
    pub(super) fn page(self, part: u8) -> u64 {
        let (extent, nth) = (self.0.get() / EXTENT_TABLES, self.0.get() % EXTENT_TABLES);
        u64::from(extent) * EXTENT_PAGES + u64::from(nth) * u64::from(TABLE_PAGES) + u64::from(part)
    }
}
