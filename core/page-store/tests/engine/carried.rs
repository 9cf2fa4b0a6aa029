//! A small write is answered while its data lies only in the ring.

use paddock_page_store::{Inspection, Settings, log};
use paddock_store_api::BlockStore;
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build_at, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, Time};

use crate::{Bench, KEY, settings};

fn bench() -> Bench {
    Bench::new(Settings { log: log::Settings::default(), ..settings(64 * MIB) })
}

#[test]
fn a_read_finds_each_block_whether_it_has_reached_its_page_or_not() {
    let (mut bench, id) = (bench(), object(0, 0, 0));
    // Large and small writes alternate, so that neighbouring pages differ in this.
    let mut end = 0;
    for blocks in [1, 8, 2, 1, 16, 4].into_iter().cycle().take(60) {
        bench.apply(write(id, end..end + blocks, version(1, Data)));
        end += blocks;
        let range = BlockRange::new(0, end);
        assert!(bench.read(id, range) == Ok(build_at(id.index, range, true, |_| version(1, Data))));
    }
}

#[test]
fn an_inspection_finds_data_in_the_ring_and_an_idle_store_soon_has_none_there() {
    let (mut bench, id) = (bench(), object(0, 0, 0));
    bench.apply(write(id, 0..1, version(1, Data)));
    for has_data_in_ring in [true, false] {
        let mut inspection = Inspection::open(bench.device.clone(), KEY).unwrap();
        assert_eq!(inspection.has_data_in_ring(), has_data_in_ring);
        assert!(inspection.blocks(id, FIRST).unwrap().unwrap()[0].intact);
        bench.store.expire(Time::from_micros(1_000_000));
        bench.run_until_idle();
    }
}
