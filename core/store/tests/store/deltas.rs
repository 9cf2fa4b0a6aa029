//! Small writes leave their table pages alone, and nothing is the worse for it.

use fastrand::Rng;
use paddock_store::Settings;
use paddock_store_api::{Action, BlockStore, Op};
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, Epoch, Losses, SlotId};

use crate::{Bench, first_table_offset, settings};

/// It has one block in each of so many objects, checkpoints often, and can keep deltas on 48 pages.
fn with_objects(objects: u32) -> Bench {
    let mut bench =
        Bench::new(Settings { cache_bytes: MIB / 4, backlog_bytes: MIB, ..settings(1024 * MIB).tiny() });
    (0..objects).for_each(|index| bench.apply(write(object(0, 0, index), 0..1, version(1, Data))));
    bench.reopen();
    bench
}

/// Ends the segment, without a write to any table.
fn checkpoint(bench: &mut Bench) {
    (1..=8).for_each(|epoch| bench.apply(Op::BeginAssignment { slot: SlotId(9), assignment: Epoch(epoch) }));
}

/// Writes at random among the first blocks of the objects, and counts the table pages that go to the device.
fn scatter(bench: &mut Bench, objects: u32, writes: u64) -> usize {
    let tables = first_table_offset(bench)..first_table_offset(bench) + 4 * MIB;
    let (mut random, mut pages) = (Rng::with_seed(1), 0);
    for sequence in 2..2 + writes {
        let block = random.u16(..8);
        bench
            .store
            .submit(0, write(object(0, 0, random.u32(..objects)), block..block + 1, version(sequence, Data)));
        while let Some(io) = bench.store.poll_io().or_else(|| bench.store.poll_background_io()) {
            if let Action::Write { offset, parts, .. } = &io.action {
                pages += if tables.contains(offset) { parts.len() } else { 0 };
            }
            bench
                .store
                .complete(io.id, paddock_store_api::Device::perform(&mut bench.device, &io.action).unwrap());
        }
        bench.store.poll_done().unwrap().1.unwrap();
    }
    pages
}

#[test]
fn most_small_writes_cost_no_table_page_and_the_manifest_stays_short() {
    let mut bench = with_objects(40);
    let pages = scatter(&mut bench, 40, 10_000);
    assert!((1..5_000).contains(&pages), "{pages} table pages");
    assert!(bench.device_bytes() < 8 * MIB, "{} bytes", bench.device_bytes());

    let before = bench.contents(SlotId(0));
    bench.lose_power();
    assert_eq!(bench.contents(SlotId(0)), before);
}

#[test]
fn no_more_pages_wait_in_memory_than_the_cache_allows() {
    let mut bench = with_objects(140);
    let tables = first_table_offset(&bench);
    let before = bench.device.clone();
    (0..100).for_each(|index| bench.store.submit(0, write(object(0, 0, index), 0..1, version(2, Data))));
    bench.run_until_idle();
    let is_written =
        |index: &u64| bench.device.page(tables + index * 8 * 4096) != before.page(tables + index * 8 * 4096);
    assert_eq!((0..100).filter(is_written).count(), 100 - 48);
}

#[test]
fn a_corrupt_page_with_deltas_is_one_listed_loss_however_often_the_store_starts() {
    let mut bench = with_objects(2);
    let table = first_table_offset(&bench);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    checkpoint(&mut bench);
    bench.device.damage(table, &[0xFF; 4096]);
    for _ in 0..2 {
        bench.lose_power();
        assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
        assert_eq!(bench.digests(SlotId(0)).into_keys().collect::<Vec<_>>(), [object(0, 0, 1)]);
    }
}

#[test]
fn a_scrub_has_pages_with_deltas_written_again_so_that_their_corruption_is_gone() {
    let mut bench = with_objects(1);
    let table = first_table_offset(&bench);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    checkpoint(&mut bench);
    bench.device.damage(table, &[0xFF; 4096]);
    bench.store.prepare_scrub();
    bench.run_until_idle();
    bench.lose_power();
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| version(2, Data))));
}

#[test]
fn an_old_delta_does_not_undo_a_large_write() {
    let mut bench = with_objects(1);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    checkpoint(&mut bench);
    bench.apply(write(object(0, 0, 0), 0..32, version(3, Data)));
    checkpoint(&mut bench);
    bench.lose_power();
    let range = BlockRange::new(0, 32);
    assert_eq!(bench.read(object(0, 0, 0), range), Ok(build(range, true, |_| version(3, Data))));
}
