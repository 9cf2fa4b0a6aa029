//! A start skips and reorders the journal's changes, and must still find the index that they made.

use fastrand::Rng;
use paddock_page_store::{Inspection, Settings};
use paddock_store_api::Op;
use paddock_store_conformance::bench::{MIB, version, write};
use paddock_store_conformance::for_seeds;
use paddock_store_conformance::model::object;
use paddock_types::Content::Zero;
use paddock_types::SlotId;

use crate::{Bench, KEY, settings};

#[test]
fn objects_that_are_dropped_and_written_again_survive_wherever_the_sweep_is() {
    for_seeds(0..4, |seed| {
        // Each image has one object, and a checkpoint follows every few commits.
        let mut bench = Bench::new(Settings { image_bytes: 8, ring_bytes: 16 << 10, ..settings(MIB).tiny() });
        let mut random = Rng::with_seed(seed);
        for sequence in 1..500 {
            let id = object(random.u32(..2), random.u64(..2), random.u32(..40));
            bench.apply(match random.u8(..30) {
                0 => Op::DropLayer { slot: id.slot, layer: id.layer },
                _ => write(id, 0..1, version(sequence, Zero)),
            });
            let expected = [0, 1].into_iter().flat_map(|slot| bench.digests(SlotId(slot)));
            assert!(Inspection::open(bench.device.clone(), KEY).unwrap().objects().eq(expected));
        }
    });
}
