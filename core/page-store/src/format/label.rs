//! The superblock as it is stored, which says whose a device is even to one who lacks the key.
//!
//! A plain store has version 6, with its secrets in the superblock. An encrypted one has version 7, and none there.

use std::array;

use bytes::Bytes;
use paddock_store_api::{Action, Device, Identity, OpenError, PAGE_BYTES};
use paddock_types::{DigestKey, NodeKey, StoreId};
use serde::{Deserialize, Serialize};

use super::{Encryption, HEAD_PAGES, Key, Keys, PAGE, Reader, SUPERBLOCKS, Salt, Secret, Superblock};

/// A store of any other version is refused, because it would be mistaken for an unrecoverable one. Versions 1 to 3 are
/// those of the extent engine. Release 0.3.0 opens only the first of these two.
const PLAIN_FORMAT: u32 = 6;
const FORMAT: u32 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub identity: Identity,
    pub store: StoreId,
    ring_pages: u64,
    contents: Contents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Contents {
    Plain(Keys),
    Encrypted {
        salt: Salt,
        /// Shows whether a key is the right one. Under any other, the store would look corrupt, and be formatted.
        key_check: [u8; 16],
        /// The cluster's digest key, under a mask that serves nothing else.
        masked_digests: [u8; 16],
    },
    /// The store was given up, and any part of it may have been overwritten.
    BeingErased,
}

/// The superblock of [`PLAIN_FORMAT`].
type PlainLabel = (Identity, StoreId, Keys, u64);

impl Label {
    /// Refuses a device on which either copy has an unknown format. An upgrade that was cut short leaves one so.
    pub fn find(device: &mut dyn Device) -> Result<Self, OpenError> {
        let head: Vec<_> = (0..).zip(Reader::new(device).pages(0..HEAD_PAGES)?).collect();
        let copies =
            || head.iter().filter(|(page, _)| SUPERBLOCKS.contains(page)).flat_map(|(_, bytes)| bytes);
        for found in copies().filter_map(|bytes| Key::SUPERBLOCK.decode::<u32>(bytes)) {
            if found < PLAIN_FORMAT {
                return Err(OpenError::OlderFormat { found, known: PLAIN_FORMAT });
            }
            if found > FORMAT {
                return Err(OpenError::NewerFormat { found, known: FORMAT });
            }
        }
        let found = copies().filter_map(|bytes| Self::decode(bytes));
        let found = found.filter(|it| Superblock::RING_PAGES.contains(&it.ring_pages));
        if let Some(label) = found.min_by_key(|it| !it.is_being_erased()) {
            return Ok(label);
        }
        if let Some((page, _)) = head.iter().find(|(_, bytes)| bytes.is_none()) {
            return Err(OpenError::Unreadable { offset: page * PAGE });
        }
        let is_blank = head.iter().flat_map(|(_, bytes)| bytes).all(|bytes| bytes[..] == [0; PAGE_BYTES]);
        Err(if is_blank { OpenError::Blank } else { OpenError::Foreign })
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.contents, Contents::Encrypted { .. })
    }

    pub fn is_being_erased(&self) -> bool {
        self.contents == Contents::BeingErased
    }

    /// Refuses the store of another cluster, node or drive.
    pub fn check(&self, identity: Identity) -> Result<(), OpenError> {
        let found = self.identity;
        if found.cluster != identity.cluster {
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

    /// A plain store needs no key.
    pub fn unlock(&self, key: Option<NodeKey>) -> Result<Superblock, OpenError> {
        let Self { identity, store, ring_pages, contents } = *self;
        let (keys, encryption) = match contents {
            Contents::Plain(keys) => (keys, None),
            Contents::Encrypted { salt, key_check, masked_digests } => {
                let encryption = Encryption { key: key.ok_or(OpenError::NoKey)?, salt };
                if encryption.key_check(store) != key_check {
                    return Err(OpenError::WrongKey);
                }
                let digests = DigestKey(encryption.mask_digests(store, masked_digests));
                (Keys { digests, checksums: encryption.checksums(store) }, Some(encryption))
            }
            Contents::BeingErased => return Err(OpenError::BeingErased),
        };
        Ok(Superblock { identity, store, keys, ring_pages, encryption })
    }

    /// Gives the store up, durably, so that it never opens with a part of it overwritten. The device can still be
    /// found as its drive's. Whoever erases it must leave the [`SUPERBLOCKS`] for last.
    pub fn begin_erasing(self, device: &mut dyn Device) -> Result<(), OpenError> {
        let label = Self { contents: Contents::BeingErased, ..self }.encode();
        for page in SUPERBLOCKS {
            device.perform(&Action::durable_write(page * PAGE, label.clone()))?;
        }
        Ok(())
    }

    pub(super) fn of(&Superblock { identity, store, keys, ring_pages, encryption }: &Superblock) -> Self {
        let contents = encryption.map_or(Contents::Plain(keys), |it| {
            assert_eq!(keys.checksums, it.checksums(store), "the store would not open again");
            Contents::Encrypted {
                salt: it.salt,
                key_check: it.key_check(store),
                masked_digests: it.mask_digests(store, keys.digests.0),
            }
        });
        Self { identity, store, ring_pages, contents }
    }

    pub(super) fn encode(&self) -> Bytes {
        let Contents::Plain(keys) = self.contents else { return Key::SUPERBLOCK.encode(&(FORMAT, self)) };
        let plain: PlainLabel = (self.identity, self.store, keys, self.ring_pages);
        Key::SUPERBLOCK.encode(&(PLAIN_FORMAT, plain))
    }

    fn decode(page: &[u8]) -> Option<Self> {
        if Key::SUPERBLOCK.decode::<u32>(page)? == FORMAT {
            return Some(Key::SUPERBLOCK.decode::<(u32, Self)>(page)?.1);
        }
        let (identity, store, keys, ring_pages) = Key::SUPERBLOCK.decode::<(u32, PlainLabel)>(page)?.1;
        Some(Self { identity, store, ring_pages, contents: Contents::Plain(keys) })
    }
}

impl Encryption {
    pub(super) fn checksums(&self, store: StoreId) -> Secret {
        let bytes: [u8; 32] = self.derive(store, "checksums");
        Secret(array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word])))
    }

    fn key_check(&self, store: StoreId) -> [u8; 16] {
        self.derive(store, "key check")
    }

    /// Masking twice gives the bytes back.
    fn mask_digests(&self, store: StoreId, bytes: [u8; 16]) -> [u8; 16] {
        let mask = u128::from_le_bytes(self.derive(store, "digests"));
        (u128::from_le_bytes(bytes) ^ mask).to_le_bytes()
    }
}
