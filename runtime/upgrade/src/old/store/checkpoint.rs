//! A checkpoint moves one segment of the write-ahead log into the extents, the tables and the manifest. It
//! runs a little at a time, while the next segment fills.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::old::store::keys::Kind;
use crate::old::store::manifest::ManifestLocation;
use crate::old::store::shadow::ShadowProgress;
use crate::old::store::stray::Kept;
use crate::old::store::superblock::Superblock;

/// Where recovery starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointRecord {
    /// The first segment to replay.
    pub(crate) segment: u64,
    /// The last commit before that segment.
    pub(crate) sequence: u64,
    pub(crate) location: ManifestLocation,
    pub(crate) shadows: Vec<ShadowProgress>,
    pub(crate) kept: Option<Kept>,
}

impl CheckpointRecord {
    pub(crate) fn encode(&self, superblock: &Superblock) -> Bytes {
        superblock.key(Kind::CheckpointRecord).encode(self)
    }

    pub(crate) fn decode(superblock: &Superblock, frame: &[u8]) -> Option<Self> {
        superblock.key(Kind::CheckpointRecord).decode(frame)
    }
}
