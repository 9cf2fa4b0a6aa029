//! Orders of events that are too rare for the seeded tests to find.

use std::io;

use paddock_store::{Inspection, Store};
use paddock_store_api::{Action, BlockStore, Device, Done, MemoryDevice, Op, OpError, Outcome};
use paddock_store_conformance::bench::{Dying, FIRST, MIB, read, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_store_conformance::{begin_slow_read, one_block};
use paddock_types::Content::{Data, Zero};
use paddock_types::{Epoch, Losses, SlotId, Time};

use crate::{Bench, Extents, first_table_offset, settings};

const CHECKPOINT_MARKERS: [u64; 2] = [9 * 4096, 24 * 4096];
const CHECKPOINT_RECORDS: [u64; 2] = [4096, 17 * 4096];

#[test]
fn a_loss_outlives_a_boot_submitted_before_it_was_found_and_any_compaction() {
    let mut bench = one_block::<Extents>();
    bench.reopen();
    bench.device.damage(first_table_offset(&bench), &[0xFF; 4096]);
    bench.store.submit(1, read(object(0, 0, 0), FIRST));
    bench.store.submit(2, Op::Boot { epoch: Epoch(2) });
    bench.run_until_idle();
    assert_eq!(bench.store.poll_done(), Some((1, Err(OpError::LostStamps))));
    assert_eq!(bench.store.poll_done(), Some((2, Ok(Done::Ok))));

    for sequence in 1..500 {
        bench.apply(write(object(1, 0, 0), 0..1, version(sequence, Zero)));
    }
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
}

#[test]
fn a_loss_that_is_found_just_as_a_boot_is_submitted_outlives_it() {
    let mut bench = one_block::<Extents>();
    bench.reopen();
    bench.device.damage(first_table_offset(&bench), &[0xFF; 4096]);
    let load = begin_slow_read(&mut bench);
    bench.store.complete(load.id, bench.device.perform(&load.action).unwrap());
    assert_eq!(bench.store.lost(), Losses::None);
    bench.store.submit(2, Op::Boot { epoch: Epoch(2) });
    bench.run_until_idle();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
}

#[test]
fn a_commit_found_in_the_page_cache_is_given_no_commit_marker_before_it_is_durable() {
    for seed in 0..200 {
        let mut bench = Bench::on(MemoryDevice::new(seed), settings(64 * MIB));
        bench.store.submit(0, write(object(0, 0, 0), 0..4, version(1, Data)));
        bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        bench.device.kill();
        let changes_left = usize::try_from(seed % 4).unwrap();
        Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings).unwrap_err();
        bench.lose_power();
        assert!(bench.contents(SlotId(0)).unwrap().blocks.values().all(|version| version.has_data()));
    }
}

#[test]
fn a_write_ahead_log_lost_in_the_middle_of_a_checkpoint_leaves_no_digest_that_lies() {
    for steps in 2..16 {
        let mut bench = one_block::<Extents>();
        bench.store.submit(0, write(object(0, 0, 0), 0..20, version(2, Data)));
        bench.store.submit(1, write(object(0, 0, 0), 0..20, version(3, Data)));
        for _ in 0..steps {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        bench.device.kill();
        let wal = bench.device.pages().into_iter().filter(|page| (32 * 4096..12 * MIB).contains(page));
        wal.for_each(|page| bench.device.damage(page, &[0xFF; 4096]));
        bench.reopen();
        bench.apply(Op::Boot { epoch: Epoch(2) });
        bench.contents(SlotId(0)).unwrap();
    }
}

#[test]
fn a_commit_that_counts_although_one_frame_was_torn_gets_it_back() {
    let mut bench = Bench::new(settings(64 * MIB));
    bench.store.submit(0, write(object(0, 0, 0), 0..1, version(1, Data)));
    bench.device.step(Time::ZERO, &mut bench.store).unwrap();
    bench.device.perform(&Action::Sync).unwrap();
    let data = bench.offset_of(object(0, 0, 0));
    bench.device.damage(data + 4096, &[0xFF; 512]);
    // Recovery gets as far as the commit marker, and then the other frame becomes corrupt.
    Store::open(&mut Dying { device: &mut bench.device, changes_left: 5 }, bench.settings).unwrap_err();
    bench.device.damage(data - 4096, &[0xFF; 512]);
    bench.lose_power();
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| version(1, Data))));
}

#[test]
fn a_commit_that_its_checkpoint_has_written_over_is_not_taken_for_torn() {
    for (changes_left, corrupt) in
        (1..10).flat_map(|changes| CHECKPOINT_MARKERS.map(|marker| (changes, marker)))
    {
        let mut bench = Bench::new(settings(64 * MIB));
        bench.store.submit(0, write(object(0, 0, 0), 0..16, version(1, Data)));
        bench.store.submit(1, write(object(0, 0, 0), 0..2, version(2, Data)));
        while !bench.store.has_done() {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings).unwrap_err();
        bench.device.perform(&Action::Sync).unwrap();
        bench.device.damage(corrupt, &[0xFF; 512]);
        bench.lose_power();
        assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| version(2, Data))));
    }
}

/// A large store's checkpoint record has several sectors, so a torn one is no checkpoint record at all.
#[test]
fn the_power_never_tears_both_checkpoint_records() {
    struct Watcher(MemoryDevice, Vec<u64>);
    impl Device for Watcher {
        fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
            match action {
                Action::Write { offset, .. } if CHECKPOINT_RECORDS.contains(offset) => self.1.push(*offset),
                Action::Sync => {
                    let mut torn = self.0.clone();
                    self.1.drain(..).for_each(|record| torn.damage(record, &[0xFF; 64]));
                    assert_eq!(Inspection::open(torn).unwrap().objects().count(), 1);
                }
                _ => {}
            }
            self.0.perform(action)
        }

        fn fixed_bytes(&self) -> Option<u64> {
            None
        }
    }
    let Bench { device, settings, .. } = one_block::<Extents>();
    for corrupt in CHECKPOINT_RECORDS {
        let mut watcher = Watcher(device.clone(), Vec::new());
        watcher.0.damage(corrupt, &[0x55; 64]);
        Store::open(&mut watcher, settings).unwrap();
        assert!(
            watcher.1.is_empty(),
            "the write-ahead log is reused while a checkpoint record that points to it may come back"
        );
    }
}
