//! A scrub has the store write anew what only a start reads: the superblocks, the roots and the journal.

use std::time::Duration;

use paddock_page_store::{Settings, Store};
use paddock_store_api::{BlockStore, MemoryDevice};
use paddock_store_conformance::bench::{MIB, version, write};
use paddock_store_conformance::model::object;
use paddock_types::Content::Data;
use paddock_types::{Losses, SlotId, Time};

use crate::{Bench, checkpoint, settings};

/// A running store whose file system has no free block left.
fn with_objects(seed: u64, objects: u32) -> Bench {
    let mut bench =
        Bench::on(MemoryDevice::new(seed), Settings { is_thin: true, ..settings(64 * MIB).tiny() });
    (0..objects).for_each(|index| bench.apply(write(object(0, 0, index), 0..1, version(1, Data))));
    bench.device.fill_file_system(Time::ZERO, 0, Duration::from_secs(3600));
    bench.reopen();
    bench.run_until_idle();
    bench
}

fn with_rotten_pages(pages: &[u64]) -> Bench {
    let mut bench = with_objects(1, 8);
    pages.iter().for_each(|&page| bench.device.damage(page, &[0xff; 4096]));
    bench
}

#[test]
fn a_scrub_makes_up_for_corruption_in_all_that_only_a_start_reads_although_the_file_system_is_full() {
    let mut healthy = with_rotten_pages(&[]);
    let expected = healthy.contents(SlotId(0));
    let mut unmissed = Vec::new();
    for page in healthy.device.pages() {
        unmissed.push(page);
        if with_rotten_pages(&unmissed).contents(SlotId(0)) != expected {
            unmissed.pop();
        }
    }
    let mut bench = with_rotten_pages(&unmissed);
    assert!(Store::open(&mut bench.device.clone(), bench.settings).is_err(), "no start needs those pages");

    bench.store.prepare_scrub();
    assert!(bench.contents(SlotId(0)) == expected);
    bench.run_until_idle();
    assert!(!bench.store.is_preparing_scrub());

    bench.lose_power();
    assert!(bench.contents(SlotId(0)) == expected, "the store is erased");
}

#[test]
fn a_loss_of_power_at_any_step_of_that_rewrite_loses_nothing() {
    for steps in 0.. {
        let mut bench = with_objects(steps, 150);
        checkpoint(&mut bench);
        (0..20).for_each(|index| bench.apply(write(object(0, 0, index), 0..1, version(2, Data))));
        let before = bench.contents(SlotId(0));

        bench.store.prepare_scrub();
        let is_cut_short = (0..steps).all(|_| bench.device.step(Time::ZERO, &mut bench.store).unwrap());
        bench.lose_power();

        assert_eq!(bench.store.lost(), Losses::None);
        assert!(bench.contents(SlotId(0)) == before, "data is lost after {steps} steps");
        if !is_cut_short {
            return;
        }
    }
}
