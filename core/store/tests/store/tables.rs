//! No table page is believed unchecked, and one that is lost costs only its own blocks.

use std::time::Duration;

use bytes::Bytes;
use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_store_conformance::bench::{FIRST, MIB, read, replace, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, Epoch, Losses, SlotId, Time, Version};

use crate::{Bench, first_table_offset, overwrite, settings};

/// The entries of this many blocks share a page.
const PAGE_BLOCKS: u16 = 140;
const TWO_PAGES: BlockRange = BlockRange { start: 0, end: 2 * PAGE_BLOCKS };

/// A store that has written the first page of its table twice, the page's offset, and its older bytes.
fn with_a_rewritten_page() -> (Bench, u64, Bytes) {
    let mut bench = Bench::new(settings(64 * MIB));
    bench.apply(write(object(0, 0, 0), 0..TWO_PAGES.end, version(1, Data)));
    bench.reopen();
    let offset = first_table_offset(&bench);
    let [older, _] = bench.device.page(offset);
    bench.apply(write(object(0, 0, 0), 0..32, version(2, Data)));
    bench.reopen();
    bench.reopen();
    (bench, offset, older)
}

#[track_caller]
fn assert_only_the_first_page_is_lost(bench: &mut Bench) {
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
    bench.apply(Op::Boot { epoch: Epoch(2) });
    let left = |block| if block < PAGE_BLOCKS { Version::UNWRITTEN } else { version(1, Data) };
    assert!(bench.read(object(0, 0, 0), TWO_PAGES) == Ok(build(TWO_PAGES, true, left)), "more was lost");

    bench.apply(write(object(0, 0, 0), 0..PAGE_BLOCKS, version(2, Data)));
    bench.lose_power();
    assert_eq!(bench.contents(SlotId(0)).unwrap().blocks.len(), TWO_PAGES.count().into());
    assert_eq!(bench.store.used_bytes(), TWO_PAGES.bytes() as u64);
}

#[test]
fn a_read_of_one_block_does_not_believe_a_table_page_whose_write_the_drive_dropped() {
    let (mut bench, offset, older) = with_a_rewritten_page();
    overwrite(&mut bench, offset, older);
    assert_eq!(bench.read(object(0, 0, 0), FIRST).err(), Some(OpError::LostStamps));
    assert_only_the_first_page_is_lost(&mut bench);
}

#[test]
fn a_write_does_not_build_on_a_table_page_whose_write_the_drive_dropped() {
    let (mut bench, offset, older) = with_a_rewritten_page();
    overwrite(&mut bench, offset, older);
    assert_eq!(bench.attempt(write(object(0, 0, 0), 40..41, version(3, Data))), Err(OpError::LostStamps));
    assert_only_the_first_page_is_lost(&mut bench);
}

#[test]
fn recovery_does_not_build_on_a_table_page_whose_write_the_drive_dropped() {
    let (mut bench, offset, older) = with_a_rewritten_page();
    bench.apply(write(object(0, 0, 0), 40..41, version(3, Data)));
    overwrite(&mut bench, offset, older);
    assert_only_the_first_page_is_lost(&mut bench);
}

#[test]
fn a_table_page_that_cannot_be_read_for_some_seconds_costs_nothing() {
    let (mut bench, offset, _) = with_a_rewritten_page();
    bench.device.fail_reads_of(offset);
    bench.store.submit(0, read(object(0, 0, 0), FIRST));
    bench.run_until(Time::ZERO + Duration::from_secs(5));
    bench.device.restore_reads();
    bench.run_until(Time::NEVER);
    assert_eq!(
        bench.store.poll_done(),
        Some((0, Ok(Done::Blocks(build(FIRST, true, |_| version(2, Data))))))
    );
}

/// A running store that has found its first table page unreadable.
fn with_an_unreadable_page() -> (Bench, u64) {
    let (mut bench, offset, _) = with_a_rewritten_page();
    bench.device.fail_reads_of(offset);
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Err(OpError::Unreadable));
    assert_eq!(bench.store.lost(), Losses::None);
    (bench, offset)
}

#[track_caller]
fn assert_nothing_is_lost(bench: &mut Bench) {
    let expected = build(TWO_PAGES, true, |block| version(if block < 32 { 2 } else { 1 }, Data));
    assert!(bench.read(object(0, 0, 0), TWO_PAGES) == Ok(expected), "blocks were given up");
}

#[test]
fn a_table_page_that_stays_unreadable_costs_only_its_own_blocks() {
    let (mut bench, _) = with_an_unreadable_page();
    let first_page = (object(0, 0, 0), BlockRange::new(0, PAGE_BLOCKS));
    assert_eq!(Vec::from_iter(bench.store.unreadable(SlotId(0))), [first_page]);
    let rest = BlockRange::new(PAGE_BLOCKS, TWO_PAGES.end);
    assert!(bench.read(object(0, 0, 0), rest) == Ok(build(rest, true, |_| version(1, Data))));
}

#[test]
fn only_a_replacement_of_the_whole_object_gives_up_an_unreadable_table_page() {
    for replacement in [version(1, Data), Version::UNWRITTEN] {
        let ((mut bench, _), object) = (with_an_unreadable_page(), object(0, 0, 0));
        assert_eq!(bench.attempt(replace(object, 0..PAGE_BLOCKS, replacement)), Err(OpError::Unreadable));
        bench.apply(replace(object, 0..BlockRange::OBJECT.end, replacement));
        for _ in 0..2 {
            assert_eq!((bench.store.lost(), bench.store.unreadable(SlotId(0)).count()), (Losses::None, 0));
            assert!(
                bench.read(object, BlockRange::OBJECT)
                    == Ok(build(BlockRange::OBJECT, true, |_| replacement))
            );
            bench.lose_power();
        }
    }
}

#[test]
fn a_table_page_that_was_unreadable_for_long_comes_back_without_a_restart() {
    let (mut bench, _) = with_an_unreadable_page();
    assert_eq!(bench.attempt(write(object(0, 0, 0), 0..1, version(3, Data))), Err(OpError::Unreadable));
    bench.apply(write(object(0, 0, 0), 500..501, version(3, Data)));
    bench.device.restore_reads();
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Err(OpError::Unreadable));
    assert_nothing_is_lost(&mut bench);
}

#[test]
fn a_replacement_that_does_not_fit_leaves_an_unreadable_table_page_alone() {
    let (mut bench, _) = with_an_unreadable_page();
    let mut others = (1..).map(|index| write(object(1, 0, index), 0..256, version(1, Data)));
    assert!(others.any(|op| bench.attempt(op) == Err(OpError::Full)));
    let replacement = replace(object(0, 0, 0), 0..BlockRange::OBJECT.end, version(3, Data));
    assert_eq!(bench.attempt(replacement), Err(OpError::Full));
    bench.device.restore_reads();
    bench.reopen();
    assert_nothing_is_lost(&mut bench);
}

#[test]
fn a_corrupt_table_page_does_not_take_an_unreadable_one_with_it() {
    let (mut bench, offset, older) = with_a_rewritten_page();
    bench.apply(write(object(0, 0, 0), 40..41, version(3, Data)));
    overwrite(&mut bench, offset, older);
    bench.device.fail_reads_of(offset + 4096);
    bench.lose_power();
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Err(OpError::Unreadable));

    bench.device.restore_reads();
    bench.reopen();
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Err(OpError::LostStamps));
    assert_only_the_first_page_is_lost(&mut bench);
}
