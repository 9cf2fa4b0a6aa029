//! The superblock: the store's format version, identity, keys and geometry. It is written, in two copies, when the
//! device is formatted, and again with the same bytes for each scrub.

use std::ops::Range;

use crate::old::types::Identity;
use crate::old::types::StoreId;
use paddock_store_api::{Device, OpenError};
use serde::Deserialize;

use super::keys::{Key, Keys, Kind};
use super::layout::{HEAD_PAGES, MAX_OP_PAGES, PAGE_BYTES, SUPERBLOCKS};
use super::reader::Reader;

/// The version of the layout. A store of any other version is refused, because it would be mistaken for an
/// unrecoverable one.
const FORMAT: u32 = 2;

const MIN_BACKLOG_PAGES: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) struct Superblock {
    /// Must stay the first field in every format, so that any program can read it.
    format: u32,
    pub(super) identity: Identity,
    /// Every reply to a gateway shows it, so it is no secret.
    pub(super) store: StoreId,
    pub(super) keys: Keys,
    /// The most pages that one segment of the write-ahead log may accumulate.
    pub(super) backlog_pages: u32,
}

impl Superblock {
    pub(super) fn find(device: &mut dyn Device) -> Result<Self, OpenError> {
        let mut reader = Reader::new(device);
        let head = reader.read(0..HEAD_PAGES)?;
        let pages = || (0..).zip(head.chunks(PAGE_BYTES));
        let found = pages().filter(|(page, _)| SUPERBLOCKS.contains(page)).find_map(|(_, bytes)| {
            Key::SUPERBLOCK.decode::<u32>(bytes).map(|format| (format, Key::SUPERBLOCK.decode::<Self>(bytes)))
        });
        match found {
            Some((FORMAT, Some(superblock))) if superblock.backlog_pages >= MIN_BACKLOG_PAGES => {
                Ok(superblock)
            }
            Some((found, _)) if found < FORMAT => Err(OpenError::OlderFormat { found, known: FORMAT }),
            Some((found, _)) if found > FORMAT => Err(OpenError::NewerFormat { found, known: FORMAT }),
            None if pages().all(|(_, bytes)| bytes == [0; PAGE_BYTES]) => Err(OpenError::Blank),
            _ => Err(reader.refusal().unwrap_or(OpenError::Foreign)),
        }
    }

    pub(super) fn key(&self, kind: Kind) -> Key {
        Key::new(self.keys.checksums, self.store, kind)
    }

    /// The pages of a segment. Segments alternate between two areas, and each starts at the beginning of its
    /// area. So there is no ring to wrap around, and a lightly loaded store touches only the first few MiB of
    /// each area.
    pub(super) fn wal_area(&self, segment: u64) -> Range<u64> {
        let pages = u64::from(self.backlog_pages) + MAX_OP_PAGES;
        let start = HEAD_PAGES + segment % 2 * pages;
        start..start + pages
    }
}
