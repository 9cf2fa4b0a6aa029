//! The limits on space that follow from this engine's layout.

use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_store::Settings;
use paddock_store_api::{BlockStore, FileSystemSpace, Op, OpError};
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build, build_at, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, LayerId, ObjectId, ReserveAccess, SlotId, Time};

use crate::{Bench, settings};

#[test]
fn a_store_that_is_low_on_space_refills_what_it_has_deleted_if_that_is_still_free() {
    let mut bench = Bench::new(Settings { backlog_bytes: 64 * MIB, ..settings(1024 * MIB) });
    let whole = |index| write(object(0, 0, index), 0..1024, version(1, Data));
    let leave = |bench: &mut Bench, free_bytes| {
        bench.store.set_file_system_space(FileSystemSpace { free_bytes, overflow_bytes: 16 * MIB })
    };
    (0..4).for_each(|index| bench.apply(whole(index)));
    leave(&mut bench, 64 * MIB);
    assert_eq!(bench.attempt(whole(4)), Err(OpError::Full));

    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    leave(&mut bench, 0);
    assert_eq!(bench.attempt(whole(4)), Err(OpError::Full));
    leave(&mut bench, 64 * MIB);
    assert_eq!((4..).find(|&index| bench.attempt(whole(index)).is_err()), Some(7));
}

#[test]
fn the_limit_on_objects_shows_and_keeps_a_reserve() {
    let mut bench = Bench::new(Settings { max_objects: 320, ..settings(1024 * MIB) });
    let small = |index| write(object(0, 0, index), 0..1, version(1, Data));
    assert_eq!((0..).find(|&index| bench.attempt(small(index)).is_err()), Some(310));
    assert_eq!((bench.store.fill().objects, bench.store.free_bytes(ReserveAccess::Ordinary)), (97, 0));

    let blocks = build_at(object(0, 0, 310).index, FIRST, true, |_| version(1, Data));
    bench.apply(Op::Write { object: object(0, 0, 310), blocks, reserve_access: ReserveAccess::WholeReserve });
}

#[test]
fn a_store_whose_checkpoint_finds_no_space_refuses_writes_serves_reads_and_goes_on_when_there_is() {
    let mut bench = Bench::new(settings(64 * MIB));
    let overwrite = |sequence| write(object(0, 0, 0), 0..1, version(sequence, Data));
    // The write-ahead log gets enough pages, so that only the manifest needs new ones.
    (1..400).for_each(|sequence| bench.apply(overwrite(sequence)));
    bench.device.fill_file_system(Time::ZERO, FileSystemSpace::default(), Duration::from_secs(1));
    bench.device.run(Time::ZERO + Duration::from_secs(1), &mut bench.store).unwrap();
    let refused = (400..1000).find(|&sequence| bench.attempt(overwrite(sequence)) == Err(OpError::Full));
    let last = version(refused.expect("the writes are refused at last") - 1, Data);
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| last)));

    bench.device.free_file_system();
    bench.device.run(Time::ZERO + Duration::from_secs(2), &mut bench.store).unwrap();
    bench.apply(overwrite(1000));
}

#[test]
fn overwrites_in_order_that_began_before_the_file_system_filled_do_not_use_up_the_overflow_area() {
    const STREAMS: u32 = 16;
    let mut bench = Bench::new(settings(1024 * MIB));
    for index in 0..STREAMS {
        bench.apply(write(object(0, 0, index), 0..1024, version(1, Data)));
    }
    // Each of these begins a shadow extent, whose pages the file system has yet to allocate.
    for index in 0..STREAMS {
        bench.apply(write(object(0, 0, index), 0..64, version(2, Data)));
    }
    let overflow_bytes =
        bench.store.wanted_overflow_bytes() + bench.store.backlog_bytes() / (4 * MIB) * (4 * MIB);
    bench.device.fill_file_system(
        Time::ZERO,
        FileSystemSpace { free_bytes: 0, overflow_bytes },
        Duration::ZERO,
    );
    bench.run_until_idle();

    for start in (64..1024).step_by(64) {
        for index in 0..STREAMS {
            bench.store.submit(0, write(object(0, 0, index), start..start + 64, version(2, Data)));
            while !bench.store.has_done() {
                bench.device.step(Time::ZERO, &mut bench.store).unwrap();
                assert!(!bench.store.waits_for_space(), "the overflow area is used up");
            }
            bench.store.poll_done().unwrap().1.unwrap();
        }
    }
}

#[test]
fn a_store_that_is_low_on_space_still_refills_what_it_has_deleted_after_a_restart() {
    let mut bench = Bench::new(Settings { backlog_bytes: 64 * MIB, ..settings(1024 * MIB) });
    let whole = |index| write(object(0, 0, index), 0..1024, version(1, Data));
    let low = FileSystemSpace { free_bytes: 64 * MIB, overflow_bytes: 16 * MIB };
    (0..4).for_each(|index| bench.apply(whole(index)));
    bench.store.set_file_system_space(low);
    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });

    bench.lose_power();
    bench.store.set_file_system_space(low);
    let outcome = bench.attempt(whole(4));
    assert!(outcome.is_ok(), "the store has forgotten what it deleted");

    // It still leaves what its short segments need.
    bench.store.set_file_system_space(FileSystemSpace { free_bytes: 4 * MIB, ..low });
    assert_eq!(bench.attempt(whole(5)), Err(OpError::Full));
}

#[test]
fn the_loans_of_many_coalesces_together_leave_space_for_a_read_s_repair() {
    let mut bench = Bench::new(settings(8 * MIB));
    let (source, into) = (|disk: u64| object(0, 2 * disk + 1, 0), |disk: u64| object(0, 2 * disk, 0));
    let blocks = |object: ObjectId, block, with_data| {
        build_at(object.index, BlockRange::new(block, block + 1), with_data, |_| version(1, Data))
    };
    let one = |object, block, reserve_access| Op::Write {
        object,
        blocks: blocks(object, block, true),
        reserve_access,
    };
    let half = ReserveAccess::HalfReserve;
    for disk in 0..100 {
        bench.apply(one(source(disk), 0, half));
    }
    let fill = |number: u16| one(object(1, 0, (number / 1024).into()), number % 1024, half);
    assert!((0..2048).any(|number| bench.attempt(fill(number)).is_err()));
    let repair = |block| one(source(0), block, ReserveAccess::WholeReserve);
    bench.apply(repair(1));

    for disk in 0..100 {
        let reserve = Op::Reserve {
            object: into(disk),
            versions: blocks(into(disk), 0, false),
            reserve_access: half,
            pruned: Some(source(disk).layer),
            is_copy: true,
            until: Time::NEVER,
        };
        if bench.attempt(reserve).is_ok() {
            bench.apply(one(into(disk), 0, half));
        }
    }
    let outcome = bench.attempt(repair(2));
    expect_failure("loans have the whole reserve", || {
        assert!(outcome.is_ok(), "loans have the whole reserve")
    });
}
