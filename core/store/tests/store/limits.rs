//! Everything that takes space is counted, and no one gateway can take the room of the others.

use std::time::Duration;

use paddock_store::Settings;
use paddock_store_api::{BlockStore, Done, FileSystemSpace, Op, OpError, Requester};
use paddock_types::Content::{Data, Zero};
use paddock_types::{Allowance, BlockRange, Blocks, GatewayId, LayerId, Peer, SlotId, Time};

use crate::bench::{Bench, FIRST, MIB, settings, version, write};
use crate::model::{build, object};

fn attempt_for(bench: &mut Bench, gateway: &str, op: Op) -> Result<Done, OpError> {
    bench.store.submit_for(Requester::Gateway(Peer::Gateway(GatewayId::of(gateway))), 0, op);
    bench.settle();
    bench.store.poll_done().expect("the operation finishes").1
}

/// Zeroes one block in each of many objects, and returns how many fit.
fn scatter_zeroes(bench: &mut Bench, mut before_each: impl FnMut(&mut Bench)) -> u32 {
    let is_refused = |&index: &u32| {
        before_each(bench);
        bench.attempt(write(object(0, 0, index), 0..1, version(1, Zero))) == Err(OpError::Full)
    };
    (0..20_000).find(is_refused).expect("the store refuses at last")
}

#[test]
fn stamps_without_data_count_against_the_capacity() {
    let mut bench = Bench::new(settings(8 * MIB));
    scatter_zeroes(&mut bench, |_| {});
    assert!(bench.device_bytes() < 12 * MIB && bench.store.fill().capacity > 95);

    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    assert_eq!((bench.store.fill().capacity, bench.store.capacity_bytes()), (0, 8 * MIB));
}

#[test]
fn stamps_without_data_count_against_the_file_system() {
    let mut bench = Bench::new(settings(1024 * MIB).tiny());
    let size = 32 * MIB;
    let stored = scatter_zeroes(&mut bench, |bench| {
        bench.store.set_file_system_space(FileSystemSpace {
            free_bytes: size - bench.device_bytes(),
            overflow_bytes: 0,
        });
    });
    assert!(stored > 1000 && bench.device_bytes() < size && bench.store.fill().file_system > 95);
}

#[test]
fn a_store_that_is_short_of_room_refills_what_it_has_deleted_if_that_is_still_free() {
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
    assert_eq!((bench.store.fill().objects, bench.store.free_bytes(Allowance::Ordinary)), (97, 0));

    let blocks = build(FIRST, true, |_| version(1, Data));
    bench.apply(Op::Write { object: object(0, 0, 310), blocks, allowance: Allowance::WholeReserve });
}

#[test]
fn a_gateway_s_promises_leave_most_of_the_free_space_to_the_others() {
    let mut bench = Bench::new(settings(64 * MIB));
    let promise = |index| Op::Reserve {
        object: object(0, 0, index),
        versions: build(BlockRange::OBJECT, false, |_| version(1, Data)),
        allowance: Allowance::WholeReserve,
        until: Time::NEVER,
    };
    assert!((0..100).any(|index| attempt_for(&mut bench, "hoarder", promise(index)).is_err()));

    let fill = |index| write(object(1, 0, index), 0..256, version(1, Data));
    let written = (0..).find(|&index| attempt_for(&mut bench, "victim", fill(index)).is_err());
    assert!(written >= Some(60), "only {written:?} MiB fit");
}

#[test]
fn abandoned_writes_reserve_room_for_their_blocks_only_once() {
    let mut bench = Bench::new(settings(64 * MIB));
    for attempt in 1..200 {
        let promise = Op::Reserve {
            object: object(0, 0, 0),
            versions: build(BlockRange::new(attempt, attempt + 256), false, |_| {
                version(attempt.into(), Data)
            }),
            allowance: Allowance::Ordinary,
            until: Time::NEVER,
        };
        assert_eq!(attempt_for(&mut bench, "gateway", promise), Ok(Done::Ok), "attempt {attempt}");
    }
}

#[test]
fn a_gateway_that_claims_the_reserve_for_every_write_leaves_a_quarter_of_it() {
    let mut bench = Bench::new(settings(64 * MIB));
    let claim = |slot, index: u32| {
        let blocks = build(BlockRange::new(0, 16), true, |_| version(1, Data));
        Op::Write {
            object: object(slot, 0, index / 64),
            blocks: Blocks { start: u16::try_from(index % 64 * 16).unwrap(), ..blocks },
            allowance: Allowance::WholeReserve,
        }
    };
    assert!((0..2000).any(|index| attempt_for(&mut bench, "liar", claim(0, index)).is_err()));
    assert_eq!(bench.store.free_bytes(Allowance::WholeReserve), MIB / 2);

    assert_eq!(attempt_for(&mut bench, "reader", claim(1, 0)), Ok(Done::Ok));
}

#[test]
fn heavy_overwriting_on_a_full_file_system_leaves_enough_ballast_to_delete() {
    let mut bench = Bench::new(settings(1024 * MIB));
    (0..16).for_each(|index| bench.apply(write(object(0, 0, index), 0..1024, version(1, Data))));
    let left = FileSystemSpace { free_bytes: 0, overflow_bytes: bench.store.wanted_overflow_bytes() };
    bench.device.fill_file_system(Time::ZERO, left, Duration::ZERO);
    bench.lose_power();
    // `Driver::open` tells the store about its file system before any write. This device does so at its first step.
    bench.settle();
    let before = bench.device_bytes();

    for (index, start) in (0..16).flat_map(|index| [0, 256, 512, 768].map(|start| (index, start))) {
        bench.store.submit(0, write(object(0, 0, index), start..start + 256, version(2, Data)));
        bench.device.step(Time::ZERO, &mut bench.store).unwrap();
    }
    bench.settle();
    assert_eq!(std::iter::from_fn(|| bench.store.poll_done()).filter(|(_, done)| done.is_ok()).count(), 64);
    assert!(bench.device_bytes() < before + 6 * MIB, "the journal grew by {}", bench.device_bytes() - before);
    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    assert!(bench.device_bytes() < 6 * MIB);
}

#[test]
fn a_store_whose_checkpoint_finds_no_space_refuses_writes_serves_reads_and_goes_on_when_there_is() {
    let mut bench = Bench::new(settings(64 * MIB));
    let overwrite = |sequence| write(object(0, 0, 0), 0..1, version(sequence, Data));
    // The journal gets enough pages, so that only the catalogue needs new ones.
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
