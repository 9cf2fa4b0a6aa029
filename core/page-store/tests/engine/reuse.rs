//! A freed page is not written while a root, a read or an object may still need it.

use paddock_page_store::{Inspection, Settings, Store};
use paddock_store_api::{BlockStore, Device, Done, MemoryDevice, Op};
use paddock_store_conformance::bench::{Dying, FIRST, MIB, replace, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_store_conformance::{begin_slow_read, for_seeds, one_block};
use paddock_types::Content::{Data, Zero};
use paddock_types::{Epoch, LayerId, SlotId, Time, Version};

use crate::conformance::Pages;
use crate::{Bench, KEY, checkpoint, settings};

#[test]
fn a_page_is_not_reused_under_a_slow_read() {
    let mut bench = one_block::<Pages>();
    let slow = begin_slow_read(&mut bench);
    // Enough to use every free page.
    (2..30)
        .for_each(|sequence| bench.store.submit(0, write(object(0, 0, 0), 0..1024, version(sequence, Data))));
    bench.run_until_idle();
    while bench.store.poll_done().is_some() {}
    bench.store.complete(slow.id, bench.device.perform(&slow.action).unwrap());
    bench.run_until_idle();
    assert_eq!(
        bench.store.poll_done(),
        Some((7, Ok(Done::Blocks(build(FIRST, true, |_| version(1, Data)).with_checksum()))))
    );
}

/// The commit that frees the pages is in the ring alone. If it rots before the start has ended, the old root is all there is.
#[test]
fn a_start_that_is_cut_short_overwrites_nothing_that_its_root_needs() {
    for_seeds(0..12, |seed| {
        let mut bench = Bench::on(MemoryDevice::new(seed), settings(4096 * MIB));
        bench.apply(write(object(0, 0, 0), 0..40, version(1, Data)));
        bench.reopen();
        let data = |device: &MemoryDevice| {
            let blocks =
                Inspection::open(device.clone(), KEY).unwrap().blocks(object(0, 0, 0), FIRST).unwrap();
            blocks.unwrap()[0].offset
        };
        let first = data(&bench.device).unwrap();
        let pages =
            |device: &MemoryDevice| Vec::from_iter((0..40).map(|nth| device.page(first + nth * 4096)));
        // The start's journal needs more pages than are free before the data.
        (1..1500)
            .for_each(|index| bench.store.submit(0, write(object(0, 0, index), 0..1024, version(1, Zero))));
        bench.run_until_idle();
        let before = pages(&bench.device);
        bench.apply(write(object(0, 0, 0), 0..40, version(2, Zero)));

        let changes_left = usize::try_from(seed).unwrap();
        let _ = Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings);
        assert!(pages(&bench.device) == before);
    });
}

#[test]
fn a_search_for_leaked_pages_spares_those_that_a_merge_moves_behind_it() {
    let mut bench = Bench::new(Settings { delta_bytes: 0, ..settings(64 * MIB).tiny() });
    let (lost, last) = (object(0, 0, 0), object(1, 9, 0));
    bench.apply(write(lost, 0..8, version(1, Data)));
    bench.apply(write(last, 0..8, version(1, Data)));
    (0..400).for_each(|index| bench.apply(write(object(1, 5, index), 0..1, version(1, Zero))));
    checkpoint(&mut bench);
    let leaf = Inspection::open(bench.device.clone(), KEY).unwrap().leaf_offsets(lost, 0).unwrap();
    leaf.iter().for_each(|&page| bench.device.damage(page, &[1]));

    for steps in 0..40 {
        let mut bench = Bench::on(bench.device.clone(), bench.settings);
        bench.store.submit(0, replace(lost, 0..1, Version::UNWRITTEN));
        let _ = (0..steps).all(|_| bench.device.step(Time::ZERO, &mut bench.store).unwrap());
        bench.apply(Op::Merge { object: last, into: LayerId(0) });
        assert_eq!(bench.store.poll_done().map(|(_, result)| result), Some(Ok(Done::Ok)));
        bench.apply(Op::Boot { epoch: Epoch(1) });
        checkpoint(&mut bench);
        bench.store.check_invariants();
        bench.apply(write(object(2, 0, 0), 0..1024, version(1, Data)));
        assert_eq!(bench.store.leaked_bytes(), 0);
        assert_eq!(bench.contents(SlotId(1)).unwrap().data_bytes(), 8 * 4096);
    }
}

/// In a full store a freed page is soon wanted again.
#[test]
fn a_crash_keeps_the_pages_of_what_it_does_not_overwrite() {
    for_seeds(0..40, |seed| {
        let mut bench = Bench::on(MemoryDevice::new(seed), settings(5 * MIB));
        bench.apply(write(object(0, 0, 0), 0..1024, version(1, Data)));
        for sequence in 2..12 {
            bench.store.submit(0, write(object(0, 0, 0), 0..300, version(sequence, Data)));
            let _ = (0..seed % 5).all(|_| bench.device.step(Time::ZERO, &mut bench.store).unwrap());
        }
        let _ = (0..seed).all(|_| bench.device.step(Time::ZERO, &mut bench.store).unwrap());
        bench.lose_power();
        let blocks = bench.contents(SlotId(0)).unwrap().blocks;
        assert!(blocks.len() == 1024 && blocks.values().all(|version| version.has_data()));
    });
}
