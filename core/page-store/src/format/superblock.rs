//! The superblock: the store's identity, keys and geometry. It is written, in two copies, when the
//! device is formatted, and again with the same bytes for each start and scrub.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use paddock_store_api::{Device, Identity, OpenError};
use paddock_types::{DigestKey, NodeKey, StoreId};

use super::{Cipher, Encryption, HEAD_PAGES, Key, Keys, Kind, Label, Page};

/// Its [`Label`], unlocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superblock {
    pub identity: Identity,
    /// Every reply to a gateway shows it, so it is no secret.
    pub store: StoreId,
    pub keys: Keys,
    /// Within [`Self::RING_PAGES`].
    pub ring_pages: u64,
    /// `None` if the store is plain.
    pub encryption: Option<Encryption>,
}

impl Superblock {
    /// A start reads the whole ring.
    pub const RING_PAGES: RangeInclusive<u64> = 1..=1 << 16;

    /// An encrypted store has nowhere to keep the secret of its checksums, and derives it instead.
    pub fn new(
        identity: Identity,
        store: StoreId,
        keys: Keys,
        ring_pages: u64,
        encryption: Option<Encryption>,
    ) -> Self {
        let checksums = encryption.map_or(keys.checksums, |it| it.checksums(store));
        Self { identity, store, keys: Keys { checksums, ..keys }, ring_pages, encryption }
    }

    /// Whoever's store it is.
    pub fn find(device: &mut dyn Device, key: Option<NodeKey>) -> Result<Self, OpenError> {
        Label::find(device)?.unlock(key)
    }

    /// Like [`Self::find`], but refuses the store of another cluster, node or drive.
    pub fn find_own(
        device: &mut dyn Device,
        identity: Identity,
        digests: DigestKey,
        key: Option<NodeKey>,
    ) -> Result<Self, OpenError> {
        let label = Label::find(device)?;
        label.check(identity)?;
        let found = label.unlock(key)?;
        if found.keys.digests == digests {
            Ok(found)
        } else {
            Err(OpenError::OtherCluster { found: found.identity })
        }
    }

    pub fn cipher(&self) -> Cipher {
        Cipher::new(self.encryption, self.store)
    }

    /// Whether a commit survives a bad page before it is sealed. Release 0.3.0 could not rebuild that page, and must be
    /// able to open a plain store.
    pub fn has_page_parity(&self) -> bool {
        self.encryption.is_some()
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
        Label::of(self).encode()
    }
}
