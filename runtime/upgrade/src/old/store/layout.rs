//! Where things lie on the device, counted in pages of 4 KiB.
//!
//! ```text
//! | superblock, checkpoint record, markers | their copies | log: even segments | odd segments | extents ...
//! ```
//!
//! An extent is 4 MiB. It holds one object's data, or many objects' tables, or part of the manifest.

use std::num::NonZeroU32;
use std::ops::Range;

use crate::old::types::{BLOCK_BYTES, OBJECT_BLOCKS};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) const SECTOR_BYTES: usize = paddock_store_api::SECTOR_BYTES;
pub(crate) const PAGE_BYTES: usize = BLOCK_BYTES;
pub(crate) const PAGE: u64 = PAGE_BYTES as u64;
const _: () = assert!(PAGE_BYTES == paddock_store_api::PAGE_BYTES, "each block takes one page of the device");

/// Everything before the write-ahead log. File systems and partition tables leave their signatures in here
/// too.
pub(crate) const HEAD_PAGES: usize = 32;
pub(crate) const SUPERBLOCKS: [u64; 2] = [0, 16];
pub(crate) const CHECKPOINT_RECORDS: [u64; 2] = [1, 17];
pub(crate) const CHECKPOINT_RECORD_PAGES: usize = 4;
pub(crate) const WAL_MARKER: u64 = 8;
/// Stands in for a page of the write-ahead log that is kept for a [stray](crate::old::store::stray).
pub(crate) const WAL_SPARE: u64 = 25;
pub(crate) const CHECKPOINT_MARKERS: [u64; 2] = [9, 24];

pub(crate) const EXTENT_PAGES: u64 = OBJECT_BLOCKS as u64;
pub(crate) const TABLE_PAGES: u8 = 7;
pub(crate) const EXTENT_TABLES: u32 = OBJECT_BLOCKS as u32 / TABLE_PAGES as u32;
/// So that every table has a number. It comes to 112 TiB.
pub(crate) const MAX_EXTENTS: u32 = u32::MAX / EXTENT_TABLES;

/// A whole object with a version for each block, in a commit's two frames.
pub(crate) const MAX_OP_PAGES: u64 = EXTENT_PAGES + 32;
/// A commit takes no more operations once it is this long.
pub(crate) const FULL_COMMIT_PAGES: u64 = 1024;
pub(crate) const MAX_COMMIT_PAGES: u64 = FULL_COMMIT_PAGES + MAX_OP_PAGES;

/// Numbered from the start of the device, so the first few do not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent(NonZeroU32);

impl Extent {
    pub(crate) fn new(number: u32) -> Self {
        Self(NonZeroU32::new(number).expect("the head of the device is no extent"))
    }

    pub(crate) fn number(self) -> u32 {
        self.0.get()
    }

    pub(crate) fn page(self, block: u16) -> u64 {
        self.pages().start + u64::from(block)
    }

    pub(crate) fn pages(self) -> Range<u64> {
        let start = u64::from(self.number()) * EXTENT_PAGES;
        start..start + EXTENT_PAGES
    }
}

/// The place of one object's stamp table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Table(NonZeroU32);

impl Table {
    pub(crate) fn extent(self) -> Extent {
        Extent::new(self.extent_number())
    }

    pub(crate) fn extent_number(self) -> u32 {
        self.0.get() / EXTENT_TABLES
    }

    pub(crate) fn page(self, part: u8) -> u64 {
        self.pages().start + u64::from(part)
    }

    pub(crate) fn pages(self) -> Range<u64> {
        let start =
            self.extent().pages().start + u64::from(self.0.get() % EXTENT_TABLES * u32::from(TABLE_PAGES));
        start..start + u64::from(TABLE_PAGES)
    }
}

pub(crate) fn pages_in(bytes: &[u8]) -> u64 {
    (bytes.len() / PAGE_BYTES) as u64
}

pub(crate) fn blocks_of(data: &Bytes) -> impl Iterator<Item = Bytes> {
    data.chunks(BLOCK_BYTES).map(|block| data.slice_ref(block))
}

/// A part of the device that an object can take and give back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    Extent(Extent),
    Table(Table),
    /// An aborted shadow, or the base extent that a shadow has replaced. It may be kept for the next shadow.
    Spare(Extent),
}

impl Place {
    pub(crate) fn pages(self) -> Range<u64> {
        match self {
            Self::Extent(extent) | Self::Spare(extent) => extent.pages(),
            Self::Table(table) => table.pages(),
        }
    }
}
