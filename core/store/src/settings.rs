//! The engine's settings: whose store it is, and how much it may use.

use std::time::Duration;

use paddock_store_api::Identity;
use paddock_types::StoreId;

use crate::Keys;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub identity: Identity,
    /// The id to take if the device has to be formatted. Draw it at random for every start.
    pub fresh_id: StoreId,
    pub keys: Keys,
    /// The most data to hold. In a file, the write-ahead log and a sixty-fourth for metadata come on top.
    pub capacity_bytes: u64,
    /// The most objects to hold, counting each layer's apart. Each takes over 100 bytes of memory.
    pub max_objects: u64,
    /// A checkpoint starts once this much is waiting for one.
    pub checkpoint_bytes: u64,
    /// How many requests a checkpoint keeps in flight while it is in no hurry. At least one.
    pub checkpoint_depth: u64,
    /// How much data is read from the drive at once for one gateway. Its further reads wait. At least one.
    pub read_depth_bytes: u64,
    /// Writes wait once this much has piled up behind a running checkpoint.
    pub backlog_bytes: u64,
    /// Memory for the table pages that were used last or have deltas. Long chains of layers may take a third
    /// more.
    pub cache_bytes: u64,
    /// Writes of this size skip the write-ahead log where they replace no data, or can go to a shadow.
    pub large_write_bytes: u64,
    /// The most extents that shadows may take, and no more than one in sixteen. Each shadow also keeps its
    /// data in memory.
    pub max_shadows: u64,
    /// A shadow is aborted once it has not grown for this long.
    pub shadow_idle_timeout: Duration,
    /// The extents that are kept for shadows are discarded once no shadow has begun for this long.
    pub spare_extent_timeout: Duration,
}

impl Settings {
    pub fn new(identity: Identity, fresh_id: StoreId, keys: Keys, capacity_bytes: u64) -> Self {
        Self {
            identity,
            fresh_id,
            keys,
            capacity_bytes,
            max_objects: 8 << 20,
            checkpoint_bytes: 4 * MIB,
            checkpoint_depth: 4,
            read_depth_bytes: 2 * MIB,
            backlog_bytes: 64 * MIB,
            cache_bytes: 32 * MIB,
            large_write_bytes: 64 * KIB,
            max_shadows: 16,
            shadow_idle_timeout: Duration::from_secs(1),
            spare_extent_timeout: Duration::from_secs(5),
        }
    }

    /// Shrinks every bound, so that a few operations reach checkpoints, evictions and waits.
    #[must_use]
    pub fn tiny(self) -> Self {
        Self {
            checkpoint_bytes: 64 * KIB,
            read_depth_bytes: 64 * KIB,
            backlog_bytes: 128 * KIB,
            cache_bytes: 16 * KIB,
            large_write_bytes: 12 * KIB,
            max_shadows: 2,
            spare_extent_timeout: Duration::from_millis(500),
            ..self
        }
    }
}
