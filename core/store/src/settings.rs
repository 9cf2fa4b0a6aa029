//! Whose store it is, and how much it may use.

use std::time::Duration;

use paddock_store_api::Identity;
use paddock_types::StoreId;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub identity: Identity,
    /// The id to take if the device has to be formatted. Draw it at random for every start.
    pub fresh_id: StoreId,
    /// The most data to hold. In a file, the journal and a sixty-fourth for metadata come on top.
    pub capacity_bytes: u64,
    /// The most objects to hold, counting each layer's apart. Each takes over 100 bytes of memory.
    pub max_objects: u64,
    /// A checkpoint starts once this much waits for one.
    pub checkpoint_bytes: u64,
    /// How many requests a checkpoint keeps in flight while it is in no hurry. At least one.
    pub checkpoint_depth: u64,
    /// How much data is read from the drive at once for one gateway. Its further reads wait. At least one.
    pub read_depth_bytes: u64,
    /// Writes wait once this much has piled up behind a running checkpoint.
    pub backlog_bytes: u64,
    /// Memory for the stamp tables that were used last, or have notes. Long chains of layers may take a third more.
    pub cache_bytes: u64,
    /// Writes of this size skip the journal where they replace no data, or can go to a shadow.
    pub large_write_bytes: u64,
    /// How many extents shadows may have, in a store with room for sixteen times as many. Each holds its data in memory too.
    pub max_shadows: u64,
    /// A shadow is folded once it has not grown for so long.
    pub shadow_idle_timeout: Duration,
    /// The extents that shadows have left are discarded once none has begun for so long.
    pub spare_extent_timeout: Duration,
}

impl Settings {
    pub fn new(identity: Identity, fresh_id: StoreId, capacity_bytes: u64) -> Self {
        Self {
            identity,
            fresh_id,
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
