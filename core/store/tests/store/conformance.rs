//! Describes this engine to the conformance suite, and runs the suite.

use fastrand::Rng;
use paddock_store::{Inspection, Keys, Settings, Store};
use paddock_store_api::{Identity, MemoryDevice, OpenError};
use paddock_store_conformance::bench::{FIRST, MIB};
use paddock_store_conformance::model::DIGEST_KEY;
use paddock_store_conformance::{Engine, Inspected, InspectedObject, conformance_tests, sparse_file_tests};
use paddock_types::{BlockRange, ObjectId, StoreId};

conformance_tests!(Extents);
sparse_file_tests!(Extents);

pub(crate) struct Extents;

impl Engine for Extents {
    type Settings = Settings;
    type Store = Store;

    const MAX_COMMITS_IN_FLIGHT: u64 = 1;
    const MERGES: bool = false;

    fn commit_marker_offsets(_: &MemoryDevice) -> Vec<u64> {
        vec![8 * 4096]
    }

    fn settings(identity: Identity, fresh_id: StoreId, capacity_bytes: u64) -> Settings {
        Settings::new(identity, fresh_id, Keys { digests: DIGEST_KEY, ..Keys::PREDICTABLE }, capacity_bytes)
    }

    fn with_fresh_id(settings: Settings, fresh_id: StoreId) -> Settings {
        Settings { fresh_id, ..settings }
    }

    fn tiny(settings: Settings) -> Settings {
        settings.tiny()
    }

    fn vary_bounds(settings: Settings, random: &mut Rng) -> Settings {
        match random.u8(..4) {
            0 => settings,
            1 => Settings { backlog_bytes: MIB, cache_bytes: 0, ..settings.tiny() },
            _ => settings.tiny(),
        }
    }

    /// The size of the cache also bounds the number of table pages that may have deltas.
    fn vary_cache(settings: Settings, random: &mut Rng) -> Settings {
        let cache_bytes = random.choice([8 << 10, 32 << 10, MIB, settings.cache_bytes]).unwrap();
        Settings { cache_bytes, ..settings }
    }

    fn data_offset(device: &MemoryDevice, object: ObjectId) -> u64 {
        let mut inspection = Inspection::open(device.clone()).unwrap();
        inspection.blocks(object, FIRST).unwrap().unwrap()[0].offset.unwrap()
    }

    fn inspect(device: MemoryDevice) -> Result<Inspected, OpenError> {
        let mut inspection = Inspection::open(device)?;
        let mut inspected = Inspected {
            watermark: inspection.watermark(),
            lost: inspection.lost().clone(),
            assignments: inspection.slots().collect(),
            objects: Default::default(),
        };
        for (object, digest) in Vec::from_iter(inspection.objects()) {
            let blocks = inspection.blocks(object, BlockRange::OBJECT)?;
            let versions = blocks.map(|blocks| blocks.iter().map(|block| block.version).collect());
            inspected.objects.insert(object, InspectedObject { digest, versions });
        }
        Ok(inspected)
    }
}
