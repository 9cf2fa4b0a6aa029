//! Describes this engine to the conformance suite, and runs the suite.

use std::time::Duration;

use fastrand::Rng;
use paddock_page_store::{Inspection, Keys, Settings, Store, log};
use paddock_store_api::{Identity, MemoryDevice, OpenError};
use paddock_store_conformance::bench::{FIRST, MIB};
use paddock_store_conformance::model::DIGEST_KEY;
use paddock_store_conformance::{Engine, Inspected, InspectedObject, conformance_tests, tests};
use paddock_types::{BlockRange, ObjectId, StoreId};

conformance_tests!(Pages);

/// These let an idle store seal its last commit before pages go bad. Without a delay, that needs no time to pass.
#[test]
fn a_store_that_seals_at_once_keeps_its_last_commit_as_soon_as_it_is_idle() {
    tests::a_corrupt_or_misplaced_page_costs_at_most_one_slot::<Pages<true>>();
    tests::a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again::<Pages<true>>();
    tests::reads_that_fail_on_and_off_during_starts_lose_nothing_silently::<Pages<true>>();
    tests::a_store_that_cannot_be_read_is_neither_formatted_nor_cut_short::<Pages<true>>();
}

pub(crate) struct Pages<const SEALS_AT_ONCE: bool = false>;

impl<const SEALS_AT_ONCE: bool> Engine for Pages<SEALS_AT_ONCE> {
    type Settings = Settings;
    type Store = Store;

    const MAX_COMMITS_IN_FLIGHT: u64 = 5;

    fn commit_marker_offsets(device: &MemoryDevice) -> Vec<u64> {
        Inspection::open(device.clone()).unwrap().seal_offsets()
    }

    fn settings(identity: Identity, fresh_id: StoreId, capacity_bytes: u64) -> Settings {
        let keys = Keys { digests: DIGEST_KEY, ..Keys::PREDICTABLE };
        let mut settings = Settings::new(identity, fresh_id, keys, capacity_bytes);
        if SEALS_AT_ONCE {
            settings.log.seal_after = Duration::ZERO;
        }
        settings
    }

    fn with_fresh_id(settings: Settings, fresh_id: StoreId) -> Settings {
        Settings { fresh_id, ..settings }
    }

    fn tiny(settings: Settings) -> Settings {
        settings.tiny()
    }

    fn vary_bounds(settings: Settings, random: &mut Rng) -> Settings {
        let log = log::Settings { commits_in_flight: random.usize(1..=4), ..settings.log };
        let settings = Settings { log, is_thin: random.bool(), ..settings };
        match random.u8(..4) {
            0 => settings,
            1 => Settings {
                delta_bytes: 0,
                cache_bytes: 0,
                ring_bytes: 16 << 10,
                image_bytes: 8,
                ..settings.tiny()
            },
            _ => settings.tiny(),
        }
    }

    fn vary_cache(settings: Settings, random: &mut Rng) -> Settings {
        let cache_bytes = random.choice([0, 8 << 10, 32 << 10, MIB]).unwrap();
        let delta_bytes = random.choice([0, 300, 4 << 10, settings.delta_bytes]).unwrap();
        Settings { cache_bytes, delta_bytes, first_leaf_bytes: random.u64(..300), ..settings }
    }

    fn data_offset(device: &MemoryDevice, object: ObjectId) -> u64 {
        let mut inspection = Inspection::open(device.clone()).unwrap();
        inspection.blocks(object, FIRST).unwrap().unwrap()[0].offset.unwrap()
    }

    fn inspect(device: MemoryDevice) -> Result<Inspected, OpenError> {
        let mut inspection = Inspection::open(device)?;
        let mut inspected = Inspected {
            watermark: inspection.watermark(),
            lost: inspection.lost(),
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
