//! Reads that fail while the store starts.

use std::io;

use paddock_known_issue::expect_failure;
use paddock_store::Store;
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, OpenError, Outcome};
use paddock_store_conformance::bench::{Dying, MIB, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_types::Content::{Damaged, Data};
use paddock_types::{BlockRange, Losses};

use crate::{Bench, commit, settings};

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
    expect_failure("a block is lost", || {
        let (mut bench, pages) = with_a_last_commit();
        bench.device.fail_reads_of(pages[1]);
        bench.reopen();
        bench.device.restore_reads();
        bench.reopen();
        assert_whole(&mut bench);
    });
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
