//! The superblock: the store's format version, identity, keys and geometry. It is written, in two copies, when the
//! device is formatted, and again with the same bytes for each start and scrub.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use paddock_store_api::{Device, Identity, OpenError, PAGE_BYTES};
use paddock_types::StoreId;
use serde::{Deserialize, Serialize};

use super::{HEAD_PAGES, Key, Keys, Kind, PAGE, Page, Reader, SUPERBLOCKS};

/// The version of the layout. A store of any other version is refused, because it would be mistaken for an
/// unrecoverable one. Versions 1 to 3 are those of the extent engine.
const FORMAT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    pub identity: Identity,
    /// Every reply to a gateway shows it, so it is no secret.
    pub store: StoreId,
    pub keys: Keys,
    /// Within [`Self::RING_PAGES`].
    pub ring_pages: u64,
}

impl Superblock {
    /// A start reads the whole ring.
    pub const RING_PAGES: RangeInclusive<u64> = 1..=1 << 16;

    /// Refuses a device on which either copy has another format. An upgrade that was cut short leaves one so.
    pub fn find(device: &mut dyn Device) -> Result<Self, OpenError> {
        let head: Vec<_> = (0..).zip(Reader::new(device).pages(0..HEAD_PAGES)?).collect();
        let copies =
            || head.iter().filter(|(page, _)| SUPERBLOCKS.contains(page)).flat_map(|(_, bytes)| bytes);
        for found in copies().filter_map(|bytes| Key::SUPERBLOCK.decode::<u32>(bytes)) {
            if found < FORMAT {
                return Err(OpenError::OlderFormat { found, known: FORMAT });
            }
            if found > FORMAT {
                return Err(OpenError::NewerFormat { found, known: FORMAT });
            }
        }
        let mut found = copies().filter_map(|bytes| Key::SUPERBLOCK.decode::<(u32, Self)>(bytes));
        if let Some((_, superblock)) = found.find(|(_, it)| Self::RING_PAGES.contains(&it.ring_pages)) {
            return Ok(superblock);
        }
        if let Some((page, _)) = head.iter().find(|(_, bytes)| bytes.is_none()) {
            return Err(OpenError::Unreadable { offset: page * PAGE });
        }
        let is_blank = head.iter().flat_map(|(_, bytes)| bytes).all(|bytes| bytes[..] == [0; PAGE_BYTES]);
        Err(if is_blank { OpenError::Blank } else { OpenError::Foreign })
    }

    /// Refuses the store of another cluster or node.
    pub fn check(&self, identity: Identity, keys: &Keys) -> Result<(), OpenError> {
        let found = self.identity;
        if found.cluster != identity.cluster || self.keys.digests != keys.digests {
            return Err(OpenError::OtherCluster { found });
        }
        if found.drive.host() != identity.drive.host() {
            return Err(OpenError::OtherNode { found });
        }
        if found.drive != identity.drive {
            return Err(OpenError::OtherDrive { found });
        }
        Ok(())
    }

    pub fn key(&self, kind: Kind) -> Key {
        Key::new(self.keys.checksums, self.store, kind)
    }

    pub fn ring(&self) -> Range<Page> {
        HEAD_PAGES..self.first_free_page()
    }

    /// The allocator has all pages from this one on.
    pub fn first_free_page(&self) -> Page {
        HEAD_PAGES + self.ring_pages
    }

    pub(crate) fn encode(&self) -> Bytes {
        assert!(Self::RING_PAGES.contains(&self.ring_pages), "no program would read this superblock");
        Key::SUPERBLOCK.encode(&(FORMAT, self))
    }
}
