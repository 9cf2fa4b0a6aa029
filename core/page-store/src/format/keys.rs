//! The store's secrets, and the checksums that are keyed with them.
//!
//! A guest chooses the data that the store writes, and a gateway chooses the stamps too. So whatever tells good
//! metadata from stale or forged bytes is a keyed hash (HighwayHash), under a secret that never leaves the node.

use std::fmt;

use highway::{HighwayHash, HighwayHasher};
use paddock_types::{DigestKey, StoreId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The secrets of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// The same on all nodes of the cluster.
    pub digests: DigestKey,
    /// Draw it at random for every start. A store keeps the one that it was formatted with.
    pub checksums: Secret,
}

/// The secret of one store's checksums.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u64; 4]);

impl Keys {
    /// Keys that anybody can guess, for tests and simulations, whose runs must repeat.
    pub const PREDICTABLE: Self =
        Self { digests: DigestKey(*b"a key for tests."), checksums: Secret([1, 2, 3, 4]) };
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Computes the checksums of one kind of structure in one store.
#[derive(Clone, Copy, Debug)]
pub struct Key {
    secret: Option<Secret>,
    /// A hash of the store's id, the kind, and any numbers that were added.
    pub(super) context: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Root = 1,
    Ring = 2,
    Journal = 3,
    Leaf = 4,
}

impl Key {
    /// The only key without the secret, which the superblock itself contains. It is the same in every format.
    pub const SUPERBLOCK: Self = Self { secret: None, context: u64::from_le_bytes(*b"PDCKlabl") };

    pub(super) fn new(secret: Secret, store: StoreId, kind: Kind) -> Self {
        Self { secret: Some(secret), context: store.0 }.and(kind as u64)
    }

    /// A key whose checksums hold only together with this number.
    #[must_use]
    pub fn and(self, number: u64) -> Self {
        Self { context: self.checksum(&number.to_le_bytes()), ..self }
    }

    pub fn checksum(self, bytes: &[u8]) -> u64 {
        let Some(secret) = self.secret else { return xxh3_64_with_seed(bytes, self.context) };
        let mut hasher = HighwayHasher::new(highway::Key(secret.0));
        hasher.append(bytes);
        hasher.append(&self.context.to_le_bytes());
        hasher.finalize64()
    }
}
