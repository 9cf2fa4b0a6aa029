//! What the suite needs from an engine, beyond the [`BlockStore`] trait.

use std::collections::BTreeMap;
use std::fmt::Debug;

use fastrand::Rng;
use paddock_store_api::{BlockStore, Identity, MemoryDevice, OpenError};
use paddock_types::{Digest, Epoch, Losses, ObjectId, SlotId, StoreId, Version, Watermark};

/// Tells the suite how to configure an engine, and where on the device to aim a fault.
pub trait Engine {
    type Settings: Copy;
    type Store: BlockStore<Settings = Self::Settings> + Debug;

    /// How many commits may turn out to be durable after a crash, beyond those that the watermark showed.
    const MAX_COMMITS_IN_FLIGHT: u64;

    /// The pages that record that the last commit was whole. If such a page is lost together with that
    /// commit, no engine can tell the loss from a torn write, so the test of widespread corruption spares
    /// them.
    fn commit_marker_offsets(device: &MemoryDevice) -> Vec<u64>;

    /// The default settings, with [`DIGEST_KEY`](crate::model::DIGEST_KEY). `fresh_id` is the id that the store
    /// takes if it formats the device.
    fn settings(identity: Identity, fresh_id: StoreId, capacity_bytes: u64) -> Self::Settings;

    fn with_fresh_id(settings: Self::Settings, fresh_id: StoreId) -> Self::Settings;

    /// Shrinks every bound, so that a few operations are enough to cause background work and waits.
    fn tiny(settings: Self::Settings) -> Self::Settings;

    /// Picks the bounds for one run of the randomised tests.
    fn vary_bounds(settings: Self::Settings, random: &mut Rng) -> Self::Settings;

    /// Picks the size of the engine's caches for one run of the randomised tests.
    fn vary_cache(settings: Self::Settings, random: &mut Rng) -> Self::Settings;

    /// The offset on the device of the data of an object's first block.
    fn data_offset(device: &MemoryDevice, object: ObjectId) -> u64;

    /// The offsets on the device of the pages whose contents, once decrypted, pass the test.
    fn offsets_where(device: &MemoryDevice, test: fn(&[u8]) -> bool) -> Vec<u64>;

    /// What recovery finds on the device. Unlike [`BlockStore::open`], this must fail on a store that is
    /// corrupt beyond repair, and not format it again.
    fn inspect(device: MemoryDevice) -> Result<Inspected, OpenError>;
}

/// The metadata of a stopped store.
#[derive(Debug)]
pub struct Inspected {
    pub watermark: Watermark,
    pub lost: Losses,
    pub assignments: BTreeMap<SlotId, Epoch>,
    pub objects: BTreeMap<ObjectId, InspectedObject>,
}

#[derive(Debug)]
pub struct InspectedObject {
    pub digest: Digest,
    /// The version of every block. `None` if the store has detected that some of them are lost.
    pub versions: Option<Vec<Version>>,
}
