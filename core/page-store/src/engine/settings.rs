//! The engine's settings: whose store it is, and how much it may use.

use paddock_store_api::Identity;
use paddock_types::StoreId;

use crate::format::{Encryption, Keys};
use crate::log;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub identity: Identity,
    /// The id to take if the device has to be formatted. Draw it at random for every start.
    pub fresh_id: StoreId,
    pub keys: Keys,
    /// An encrypted store opens only with its key, and a blank device gets an encrypted store. A plain store stays plain.
    pub encryption: Option<Encryption>,
    /// The most data to hold. A file is up to a thirty-second and 26 MiB longer, for metadata and overwrites.
    pub capacity_bytes: u64,
    /// A file grows with its data. Otherwise it gets its whole capacity at once, and no other program can take that.
    pub is_thin: bool,
    /// A thin file keeps at least this far ahead of its data.
    pub growth_bytes: u64,
    /// The most objects to hold, counting each layer's apart. Each takes about 25 bytes of memory.
    pub max_objects: u64,
    /// Memory for the leaves that were used last.
    pub cache_bytes: u64,
    /// Memory for the changes that no leaf has yet. Writes wait once there is twice as much.
    pub delta_bytes: u64,
    /// A slot gets its first leaf once its deltas take this much. Until then the journal alone has them.
    pub first_leaf_bytes: u64,
    /// The sweep records this much at a time. At least eight.
    pub image_bytes: u16,
    /// A checkpoint begins once this much has been freed since the last.
    pub checkpoint_bytes: u64,
    /// How much data is read from the drive at once for one gateway. Its further reads wait. At least one.
    pub read_depth_bytes: u64,
    /// The largest ring to format a device with.
    pub ring_bytes: u64,
    pub log: log::Settings,
}

impl Settings {
    pub fn new(identity: Identity, fresh_id: StoreId, keys: Keys, capacity_bytes: u64) -> Self {
        Self {
            identity,
            fresh_id,
            keys,
            encryption: None,
            capacity_bytes,
            is_thin: true,
            growth_bytes: 4 * MIB,
            max_objects: 64 << 20,
            cache_bytes: 32 * MIB,
            delta_bytes: 64 * MIB,
            first_leaf_bytes: 2 * KIB,
            image_bytes: 16 << 10,
            checkpoint_bytes: 64 * MIB,
            read_depth_bytes: 2 * MIB,
            ring_bytes: 16 * MIB,
            log: log::Settings::default(),
        }
    }

    /// Shrinks every bound, so that a few operations reach leaves, checkpoints, evictions and waits.
    #[must_use]
    pub fn tiny(self) -> Self {
        Self {
            growth_bytes: 64 * KIB,
            cache_bytes: 16 * KIB,
            delta_bytes: KIB,
            first_leaf_bytes: 0,
            image_bytes: 256,
            checkpoint_bytes: 64 * KIB,
            read_depth_bytes: 64 * KIB,
            ring_bytes: 128 * KIB,
            ..self
        }
    }
}
