//! Reads that fail while the store starts.

use std::io;

use paddock_store::Store;
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, OpError, OpenError, Outcome};
use paddock_store_conformance::bench::{Dying, MIB, replace, version, write};
use paddock_store_conformance::model::{self, build, object};
use paddock_types::Content::{Damaged, Data};
use paddock_types::{BlockRange, Epoch, LayerId, Losses, SlotId, Version};

use crate::{Bench, commit, first_table_offset, settings};

const WRITTEN: BlockRange = BlockRange { start: 0, end: 4 };

/// A store whose last commit has no marker yet, and the offset of each page of that commit: a frame, four
/// blocks, and the frame again.
fn with_a_last_commit() -> (Bench, Vec<u64>) {
    let mut bench = Bench::new(settings(64 * MIB));
    let (offset, bytes) = commit(&mut bench, write(object(0, 0, 0), 0..WRITTEN.end, version(1, Data)));
    (bench, (offset..offset + bytes.len() as u64).step_by(4096).collect())
}

#[track_caller]
fn assert_whole(bench: &mut Bench) {
    assert_eq!(bench.store.lost(), Losses::None);
    let expected = build(WRITTEN, true, |_| version(1, Data));
    assert!(bench.read(object(0, 0, 0), WRITTEN) == Ok(expected), "a block is lost");
}

#[track_caller]
fn assert_refused_until_readable(mut bench: Bench, offsets: &[u64]) {
    for &offset in offsets {
        bench.device.fail_reads_of(offset);
    }
    let refusal = Store::open(&mut Dying { device: &mut bench.device, changes_left: 0 }, bench.settings);
    assert!(matches!(refusal, Err(OpenError::Unreadable { .. })), "{:?}", refusal.err());
    bench.device.restore_reads();
    bench.reopen();
    assert_whole(&mut bench);
}

#[test]
fn a_store_whose_checkpoint_records_cannot_be_read_is_not_formatted() {
    assert_refused_until_readable(with_a_last_commit().0, &[4096, 17 * 4096]);
}

#[test]
fn a_commit_whose_frames_cannot_be_read_is_not_taken_for_the_end_of_the_log() {
    let (bench, pages) = with_a_last_commit();
    assert_refused_until_readable(bench, &[pages[0], pages[5]]);
}

#[test]
fn a_start_does_not_give_up_several_blocks_that_it_cannot_read() {
    let (bench, pages) = with_a_last_commit();
    assert_refused_until_readable(bench, &pages[1..3]);
}

#[test]
fn one_unreadable_page_in_the_last_commit_costs_at_most_its_own_block() {
    for nth in 0..6 {
        let (mut bench, pages) = with_a_last_commit();
        bench.device.fail_reads_of(pages[usize::from(nth)]);
        bench.reopen();
        let expected =
            build(WRITTEN, true, |block| version(1, if block + 1 == nth { Damaged } else { Data }));
        assert!(bench.read(object(0, 0, 0), WRITTEN) == Ok(expected), "page {nth} cost more");
    }
}

#[test]
fn a_block_in_the_log_that_one_start_cannot_read_is_kept_for_later() {
    let mut bench = with_a_stray();
    bench.device.restore_reads();
    bench.reopen();
    assert_whole(&mut bench);
}

/// A store that has started although it could not read the first block's page of the log, and still cannot.
fn with_a_stray() -> Bench {
    let (mut bench, pages) = with_a_last_commit();
    bench.device.fail_reads_of(pages[1]);
    bench.reopen();
    bench
}

/// Writes commits over the start of the log, and checks that each is replayed.
fn reuse_the_log(bench: &mut Bench) {
    for (blocks, follows_another) in [(1, false), (3, false), (1, true)] {
        let (other, range) = (object(1, 1, 0), BlockRange::new(0, blocks));
        let newest = version(bench.store.watermark().commits + 1, Data);
        if follows_another {
            commit(bench, Op::Boot { epoch: Epoch(1) });
        }
        commit(bench, write(other, 0..blocks, newest));
        bench.lose_power();
        assert!(bench.read(other, range) == Ok(build(range, true, |_| newest)), "a commit is lost");
    }
}

#[test]
fn a_page_of_the_log_that_cannot_be_read_outlasts_the_log_s_reuse_and_heals_without_a_restart() {
    let mut bench = with_a_stray();
    reuse_the_log(&mut bench);
    assert!(bench.read(object(0, 0, 0), WRITTEN).unwrap().has_damage());

    bench.device.restore_reads();
    assert_whole(&mut bench);
    reuse_the_log(&mut bench);
    assert_whole(&mut bench);
}

#[test]
fn a_commit_that_went_around_an_unreadable_page_is_replayed_although_that_page_has_healed() {
    let (mut bench, other) = (with_a_stray(), object(1, 1, 0));
    commit(&mut bench, write(other, 0..WRITTEN.end, version(2, Data)));
    bench.device.restore_reads();
    bench.lose_power();
    assert!(bench.read(other, WRITTEN) == Ok(build(WRITTEN, true, |_| version(2, Data))));
    assert_whole(&mut bench);
}

#[test]
fn a_repair_replaces_a_block_whose_page_of_the_log_stays_unreadable() {
    let mut bench = with_a_stray();
    assert!(bench.read(object(0, 0, 0), WRITTEN).unwrap().has_damage());
    commit(&mut bench, write(object(0, 0, 0), 0..1, version(1, Data)));
    assert_whole(&mut bench);
    bench.lose_power();
    reuse_the_log(&mut bench);
    assert_whole(&mut bench);
}

#[test]
fn a_start_that_is_cut_short_anywhere_keeps_a_block_that_it_cannot_read_or_is_moving() {
    for (changes_left, is_moving) in (0..24).flat_map(|changes| [(changes, false), (changes, true)]) {
        let (mut bench, pages) = with_a_last_commit();
        bench.device.fail_reads_of(pages[1]);
        if is_moving {
            bench.reopen();
            bench.device.restore_reads();
        }
        let _ = Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings);
        bench.lose_power();
        reuse_the_log(&mut bench);
        bench.device.restore_reads();
        assert_whole(&mut bench);
    }
}

#[test]
fn a_block_that_an_interrupted_start_has_moved_does_not_need_its_page_of_the_log() {
    let mut moved = 0;
    for changes_left in 0..24 {
        let (mut bench, pages) = with_a_last_commit();
        let _ = Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings);
        let [data, _] = bench.device.page(pages[1]);
        if bench.device.pages().into_iter().filter(|&it| bench.device.page(it)[0] == data).count() > 1 {
            moved += 1;
            bench.device.fail_reads_of(pages[1]);
            bench.reopen();
            assert_whole(&mut bench);
        }
    }
    assert!(moved > 0, "no start has moved the block");
}

#[test]
fn a_block_in_a_shadow_that_a_start_cannot_read_is_kept_for_later() {
    for is_checkpointed in [false, true] {
        let (mut bench, object) = (Bench::new(settings(1024 * MIB)), object(0, 0, 0));
        bench.apply(write(object, 0..1024, version(1, Data)));
        bench.reopen();
        bench.apply(write(object, 0..64, version(2, Data)));
        if is_checkpointed {
            bench.apply(write(model::object(9, 0, 0), 0..1, version(1, Data)));
            bench.apply(Op::DropLayer { slot: SlotId(9), layer: LayerId(0) });
        }
        let in_shadow = bench.offset_of(object);
        bench.device.fail_reads_of(in_shadow);

        for index in 1..4 {
            bench.reopen();
            assert!(bench.read(object, WRITTEN).unwrap().has_damage());
            bench.apply(write(model::object(0, 0, index), 0..1024, version(3, Data)));
        }
        bench.device.restore_reads();

        for _ in 0..3 {
            assert!(bench.read(object, WRITTEN) == Ok(build(WRITTEN, true, |_| version(2, Data))));
            bench.reopen();
        }
        assert_eq!(bench.device.page(in_shadow)[0], vec![0; 4096], "the shadow's space is not given back");
    }
}

/// A store whose next start needs a table page that cannot be read.
fn with_an_unreadable_table_page() -> Bench {
    let (mut bench, _) = with_a_last_commit();
    bench.reopen();
    commit(&mut bench, write(object(0, 0, 0), 9..10, version(2, Data)));
    bench.device.fail_reads_of(first_table_offset(&bench));
    bench
}

#[test]
fn one_bad_sector_in_a_table_does_not_keep_a_store_from_starting() {
    let mut bench = with_an_unreadable_table_page();
    bench.reopen();
    assert_eq!((bench.store.lost(), bench.store.unreadable(SlotId(0)).count()), (Losses::None, 1));
}

#[test]
fn a_table_page_that_one_start_cannot_read_is_kept_for_later() {
    let mut bench = with_an_unreadable_table_page();
    bench.reopen();
    bench.device.restore_reads();
    bench.reopen();
    assert!(bench.store.lost() == Losses::None, "the page's stamps are given up");
    assert_whole(&mut bench);
}

#[test]
fn the_replayed_writes_of_an_unreadable_table_page_outlast_starts_and_compactions() {
    for (heals_at_a_start, replayed) in [(false, 9..10), (true, 9..10), (false, 9..160), (true, 9..160)] {
        let (mut bench, _) = with_a_last_commit();
        bench.reopen();
        commit(&mut bench, write(object(0, 0, 0), replayed.clone(), version(2, Data)));
        bench.device.fail_reads_of(first_table_offset(&bench));
        for start in 0..3 {
            bench.lose_power();
            for round in 0..100 {
                bench.apply(write(object(1, 0, 0), 0..1, version(start * 100 + round + 1, Data)));
                bench.apply(Op::DropLayer { slot: SlotId(1), layer: LayerId(0) });
            }
        }
        bench.device.restore_reads();
        if heals_at_a_start {
            bench.lose_power();
        } else {
            assert_eq!(bench.read(object(0, 0, 0), WRITTEN), Err(OpError::Unreadable));
        }
        for _ in 0..2 {
            assert_whole(&mut bench);
            let range = BlockRange::new(replayed.start, replayed.end);
            assert!(bench.read(object(0, 0, 0), range) == Ok(build(range, true, |_| version(2, Data))));
            bench.lose_power();
        }
    }
}

#[test]
fn a_page_that_replaces_an_unreadable_one_has_none_of_its_replayed_writes() {
    let mut bench = with_an_unreadable_table_page();
    bench.reopen();
    bench.apply(replace(object(0, 0, 0), 0..BlockRange::OBJECT.end, Version::UNWRITTEN));
    bench.device.restore_reads();
    bench.apply(write(object(0, 0, 0), 0..WRITTEN.end, version(1, Data)));
    for _ in 0..2 {
        bench.lose_power();
        assert_whole(&mut bench);
        assert_eq!(bench.contents(SlotId(0)).unwrap().blocks.len(), WRITTEN.count().into());
    }
}

/// A device that counts its reads, and fails those whose numbers are in `failing`.
struct Outage<'a> {
    device: &'a mut MemoryDevice,
    reads: usize,
    failing: std::ops::Range<usize>,
}

impl Device for Outage<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        if matches!(action, Action::Read { .. }) {
            self.reads += 1;
            if self.failing.contains(&self.reads) {
                return Ok(Outcome::Unreadable);
            }
        }
        self.device.perform(action)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        None
    }
}

#[test]
fn a_drive_that_fails_for_a_while_at_any_point_of_a_start_costs_nothing() {
    for (from, count) in (1..).flat_map(|from| [1, 2, 3, 40, 10_000].map(|count| (from, count))) {
        let (mut bench, _) = with_a_last_commit();
        let mut outage = Outage { device: &mut bench.device, reads: 0, failing: from..from + count };
        let _ = Store::open(&mut outage, bench.settings);
        if outage.reads < from {
            return;
        }
        bench.reopen();
        assert_whole(&mut bench);
    }
}
