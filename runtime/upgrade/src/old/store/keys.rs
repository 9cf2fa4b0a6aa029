//! The store's secrets, and the checksums that are keyed with them.
//!
//! A guest chooses the data that the store writes, and a gateway chooses the stamps too. So whatever tells
//! good bytes from stale ones is a keyed hash (HighwayHash), under a secret that never leaves the drive.

use std::num::NonZeroU32;

use crate::old::types::{ObjectId, Stamp, StoreId};
use highway::{HighwayHash, HighwayHasher};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The secrets of a store.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) struct Keys {
    /// The same on all nodes of the cluster.
    pub(super) digests: [u8; 16],
    /// Draw it at random for every start. A store keeps the one that it was formatted with.
    pub(super) checksums: Secret,
}

/// The secret of one store's checksums.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) struct Secret(pub(super) [u64; 4]);

/// Computes the checksums of one kind of structure, and often of one position.
#[derive(Clone, Copy)]
pub(super) struct Key {
    secret: Option<Secret>,
    /// A hash of the store's id, the kind and the position.
    context: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Kind {
    CheckpointRecord = 1,
    CommitMarker = 2,
    Commit = 3,
    Manifest = 4,
    Table = 5,
    Block = 6,
}

/// Shows that some bytes are the data of one block under one stamp.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) struct Checksum(pub(super) NonZeroU32);

impl Key {
    /// The only key without the secret, which the superblock itself contains. It is the same in every format.
    pub(super) const SUPERBLOCK: Self = Self { secret: None, context: u64::from_le_bytes(*b"PDCKlabl") };

    pub(super) fn new(secret: Secret, store: StoreId, kind: Kind) -> Self {
        Self { secret: Some(secret), context: store.0 }.and(kind as u64)
    }

    pub(super) fn and(self, number: u64) -> Self {
        Self { context: self.checksum(&number.to_le_bytes()), ..self }
    }

    /// Lets a search pass over most pages without computing their checksums.
    pub(super) fn tag(self) -> [u8; 4] {
        low_half(self.context).to_le_bytes()
    }

    pub(super) fn checksum(self, bytes: &[u8]) -> u64 {
        match self.secret {
            Some(secret) => secret.hash(bytes, &[self.context]),
            None => xxh3_64_with_seed(bytes, self.context),
        }
    }

    /// Covers the block's identity and stamp, so that no other block or version passes for this one.
    pub(super) fn of_block(self, object: ObjectId, block: u16, stamp: Stamp, data: &[u8]) -> Checksum {
        let place = u64::from(object.slot.0) << 32 | u64::from(object.index.0);
        let label = [self.context, object.layer.0, place, block.into(), stamp.generation.0, stamp.sequence];
        let hash = self.secret.expect("blocks are keyed with the secret").hash(data, &label);
        Checksum(NonZeroU32::new(low_half(hash)).unwrap_or(NonZeroU32::MIN))
    }
}

impl Secret {
    fn hash(self, bytes: &[u8], label: &[u64]) -> u64 {
        let mut hasher = HighwayHasher::new(highway::Key(self.0));
        hasher.append(bytes);
        for word in label {
            hasher.append(&word.to_le_bytes());
        }
        hasher.finalize64()
    }
}

pub(super) fn low_half(hash: u64) -> u32 {
    u32::try_from(hash & u64::from(u32::MAX)).expect("the high half is masked")
}
