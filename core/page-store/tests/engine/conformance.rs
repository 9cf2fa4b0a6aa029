//! Describes this engine to the conformance suite, and runs the suite.

use fastrand::Rng;
use paddock_page_store::format::Superblock;
use paddock_page_store::{Encryption, Inspection, Keys, Settings, Store, log};
use paddock_store_api::{Action, Device, Identity, MemoryDevice, OpenError, Outcome, PAGE_BYTES};
use paddock_store_conformance::bench::{FIRST, MIB};
use paddock_store_conformance::model::DIGEST_KEY;
use paddock_store_conformance::{Engine, Inspected, InspectedObject, conformance_tests};
use paddock_types::{BlockRange, ObjectId, StoreId};

use crate::KEY;

conformance_tests!(Pages);

pub(crate) struct Pages;

impl Engine for Pages {
    type Settings = Settings;
    type Store = Store;

    /// Five that are being written, and the five that those will seal.
    const MAX_COMMITS_IN_FLIGHT: u64 = 10;

    fn commit_marker_offsets(device: &MemoryDevice) -> Vec<u64> {
        Inspection::open(device.clone(), KEY).unwrap().last_frame_offsets()
    }

    fn settings(identity: Identity, fresh_id: StoreId, capacity_bytes: u64) -> Settings {
        let keys = Keys { digests: DIGEST_KEY, ..Keys::PREDICTABLE };
        Settings {
            encryption: Some(Encryption::PREDICTABLE),
            // Many tests damage a block's page right after its write. A copy in the ring would hide that.
            log: log::Settings { carried_pages: 0, ..log::Settings::default() },
            ..Settings::new(identity, fresh_id, keys, capacity_bytes)
        }
    }

    fn with_fresh_id(settings: Settings, fresh_id: StoreId) -> Settings {
        Settings { fresh_id, ..settings }
    }

    fn tiny(settings: Settings) -> Settings {
        settings.tiny()
    }

    fn vary_bounds(settings: Settings, random: &mut Rng) -> Settings {
        let log = log::Settings { commits_in_flight: random.usize(1..=4), carried_pages: random.u64(..=4) };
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
        let mut inspection = Inspection::open(device.clone(), KEY).unwrap();
        inspection.blocks(object, FIRST).unwrap().unwrap()[0].offset.unwrap()
    }

    fn offsets_where(device: &MemoryDevice, test: fn(&[u8]) -> bool) -> Vec<u64> {
        let (offsets, mut device) = (device.pages(), device.clone());
        device.restore_reads();
        let cipher = Superblock::find(&mut device, KEY).unwrap().cipher();
        let passes = |&offset: &u64| {
            let read = cipher.over(&mut device).perform(&Action::Read { offset, length: PAGE_BYTES });
            matches!(read, Ok(Outcome::Read(page)) if test(&page))
        };
        offsets.into_iter().filter(passes).collect()
    }

    fn inspect(device: MemoryDevice) -> Result<Inspected, OpenError> {
        let mut inspection = Inspection::open(device, KEY)?;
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
