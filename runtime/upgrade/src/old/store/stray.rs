//! A *stray* is a block whose data a start could not read from the write-ahead log or a shadow, and so could
//! not move to its extent.
//!
//! The fault may pass, and those bytes may be the last copy. So the page is *kept*: reads of the block go
//! there until a write or a repair replaces it, and each start tries again to move it. A kept page of the log
//! is replaced by a spare page, as a drive remaps a bad sector. A kept page of a shadow keeps its extent taken.
//!
//! Only a start changes which page is kept. It does so in its first checkpoint, before any commit, so the
//! checkpoint record says where the commits that follow it lie.

use std::collections::BTreeMap;

use crate::old::types::ObjectId;
use serde::{Deserialize, Serialize};

use crate::old::store::layout::{EXTENT_PAGES, Extent, WAL_SPARE};
use crate::old::store::superblock::Superblock;

#[derive(Debug, Default)]
pub(crate) struct Strays {
    /// The page of each stray, by object and block. A running store has at most one.
    pub(crate) pages: BTreeMap<(ObjectId, u16), u64>,
    pub(crate) kept_page: Option<u64>,
}

/// What a checkpoint record says of the strays.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub(crate) page: u64,
    /// `None` once the block has been replaced.
    pub(crate) stray: Option<(ObjectId, u16)>,
}

/// The page of the write-ahead log that the spare page stands in for, if any.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Remap(Option<u64>);

impl Strays {
    pub(crate) fn new(kept: Option<Kept>) -> Self {
        let pages = kept.and_then(|kept| Some((kept.stray?, kept.page))).into_iter().collect();
        Self { pages, kept_page: kept.map(|kept| kept.page) }
    }

    pub(crate) fn page_of(&self, object: ObjectId, block: u16) -> Option<u64> {
        self.pages.get(&(object, block)).copied()
    }

    /// The former shadow in which the kept page lies.
    pub(crate) fn kept_extent(&self, superblock: &Superblock) -> Option<Extent> {
        let number = u32::try_from(self.kept_page? / EXTENT_PAGES).ok()?;
        (number >= superblock.first_extent()).then(|| Extent::new(number))
    }

    pub(crate) fn remap(&self, superblock: &Superblock) -> Remap {
        Remap(self.kept_page.filter(|page| (0..2).any(|segment| superblock.wal_area(segment).contains(page))))
    }
}

impl Remap {
    /// Where a page really lies.
    pub(crate) fn page(self, page: u64) -> u64 {
        if self.0 == Some(page) { WAL_SPARE } else { page }
    }

    /// Which of these pages is remapped, counted from the first.
    pub(crate) fn position(self, first: u64, count: u64) -> Option<usize> {
        self.0?.checked_sub(first).filter(|&nth| nth < count)?.try_into().ok()
    }
}
