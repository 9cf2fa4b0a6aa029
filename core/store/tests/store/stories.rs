//! One promise at a time.

use std::collections::VecDeque;

use paddock_store::{Settings, Store};
use paddock_store_api::{
    Action, BlockStore, Device, Done, FileSystemSpace, Identity, MemoryDevice, Op, OpError, OpenError,
    Requester,
};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{
    Allowance, BlockRange, Epoch, GatewayId, LayerId, Losses, NodeId, ObjectIndex, Peer, SlotId, Time,
};

use crate::bench::{Bench, FIRST, IDENTITY, MIB, read, settings, version, write};
use crate::crashes::Dying;
use crate::model::{build, object};

#[test]
fn what_is_submitted_together_shares_one_commit() {
    let mut bench = Bench::new(settings(64 * MIB));
    for index in 0..50 {
        bench.store.submit(index.into(), write(object(0, 0, index), 0..1, version(1, Data)));
    }
    bench.settle();
    assert_eq!(std::iter::from_fn(|| bench.store.poll_done()).count(), 50);
    assert_eq!(bench.store.watermark().commits, 1);
}

#[test]
fn nobody_hears_of_a_write_before_it_is_durable() {
    let mut bench = Bench::new(settings(64 * MIB));
    let object = object(0, 0, 0);
    bench.store.submit(1, write(object, 0..1, version(1, Data)));
    bench.store.submit(2, read(object, FIRST));
    bench.store.submit(3, read(object, BlockRange::new(1, 2)));
    assert_eq!(bench.store.poll_done().unwrap().0, 3, "a read of another block does not wait");

    bench.device.step(Time::ZERO, &mut bench.store).unwrap();
    assert!(!bench.store.has_done() && bench.digests(SlotId(0)).is_empty(), "it is written, but not synced");
    bench.settle();
    assert!(bench.store.has_done() && bench.digests(SlotId(0)).contains_key(&object));
}

#[test]
fn a_checkpoint_keeps_the_queue_short_until_writes_pile_up_behind_it() {
    let mut bench = Bench::new(settings(1024 * MIB));
    let scatter = |bench: &mut Bench, indexes: std::ops::Range<u32>| {
        for index in indexes {
            bench.store.submit(0, write(object(0, 0, index), 0..1, version(1, Data)));
            while let Some(io) = bench.store.poll_io() {
                bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
            }
        }
    };
    let handed_out =
        |bench: &mut Bench| Vec::from_iter(std::iter::from_fn(|| bench.store.poll_background_io()));
    scatter(&mut bench, 0..300);
    let calm = loop {
        let ios = handed_out(&mut bench);
        if ios.len() > 2 {
            break ios.len();
        }
        ios.into_iter().for_each(|io| bench.store.complete(io.id, bench.device.perform(&io.action).unwrap()));
    };
    scatter(&mut bench, 300..900);
    let hurried = calm + handed_out(&mut bench).len();
    assert!(calm < 16 && hurried > 64, "{calm} and then {hurried} in flight");
}

#[test]
fn restarts_and_checkpoints_leave_the_watermark_alone() {
    let mut bench = Bench::new(settings(64 * MIB).tiny());
    bench.apply(Op::Boot { epoch: Epoch(5) });
    bench.apply(write(object(0, 0, 0), 0..100, version(1, Data)));
    let watermark = bench.store.watermark();
    for _ in 0..3 {
        bench.lose_power();
        bench.settle();
        assert_eq!(bench.store.watermark(), watermark);
    }
    assert_eq!((watermark.boot, watermark.commits), (Epoch(5), 2));
}

#[test]
fn a_full_store_still_overwrites_writes_back_zeroes_and_deletes() {
    for device in [MemoryDevice::new(1), MemoryDevice::fixed(1, 256 * MIB)] {
        let mut bench = Bench::on(device, settings(64 * MIB));
        let fill = |index| write(object(0, 0, index), 0..1024, version(1, Data));
        let filled = (0..).find(|&index| bench.attempt(fill(index)) == Err(OpError::Full)).unwrap();
        assert_eq!((filled, bench.store.used_bytes()), (15, 60 * MIB));

        bench.apply(write(object(0, 0, 0), 0..1024, version(2, Data)));
        let blocks = build(BlockRange::OBJECT, true, |_| version(1, Data));
        bench.apply(Op::Write { object: object(0, 1, 0), blocks, allowance: Allowance::WholeReserve });
        bench.apply(write(object(0, 0, 99), 0..1024, version(1, Zero)));
        bench.apply(write(object(0, 0, 1), 0..1024, version(2, Zero)));
        bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(1) });
        bench.apply(fill(filled));
    }
}

#[test]
fn room_that_is_promised_goes_to_no_other_write_until_it_is_released_or_lapses() {
    let mut bench = Bench::new(settings(64 * MIB));
    let fill = |index| write(object(0, 0, index), 0..1024, version(1, Data));
    let (versions, until) = (build(BlockRange::OBJECT, false, |_| version(1, Data)), Time::from_micros(9));
    let promise = |index| Op::Reserve {
        object: object(0, 0, index),
        versions: versions.clone(),
        allowance: Allowance::Ordinary,
        until,
    };
    (0..15).for_each(|index| bench.apply(promise(index)));
    assert_eq!([promise(15), fill(15)].map(|op| bench.attempt(op)), [Err(OpError::Full), Err(OpError::Full)]);

    bench.apply(fill(0));
    bench.apply(Op::Release { object: object(0, 0, 1), versions: versions.clone() });
    bench.apply(fill(15));
    assert_eq!(bench.attempt(fill(16)), Err(OpError::Full));
    bench.store.expire(until);
    bench.apply(fill(16));
}

#[test]
fn a_store_is_full_before_its_file_system_is_and_grows_again_with_it() {
    let mut bench = Bench::new(settings(256 * MIB));
    let fill = |index| write(object(0, 0, index), 0..1024, version(1, Data));
    let mut refused_at = |file_system_bytes: u64, from| {
        let refused = (from..).find(|&index| {
            bench.store.set_file_system_space(FileSystemSpace {
                free_bytes: file_system_bytes - bench.device_bytes(),
                overflow_bytes: 0,
            });
            bench.attempt(fill(index)) == Err(OpError::Full)
        });
        assert!(bench.store.used_bytes() > bench.store.capacity_bytes() / 10 * 8, "nobody was warned");
        for index in 0..refused.unwrap() {
            bench.apply(write(object(0, 0, index), 0..1024, version(file_system_bytes, Data)));
        }
        assert!(bench.device_bytes() < file_system_bytes);
        refused.unwrap()
    };
    let first = refused_at(128 * MIB, 0);
    assert!(first > 0 && refused_at(192 * MIB, first) > first);
}

#[test]
fn zeroed_and_deleted_data_leaves_the_device() {
    let mut bench = Bench::new(settings(1024 * MIB));
    for index in 0..8 {
        bench.apply(write(object(index, 0, 0), 0..1024, version(1, Data)));
    }
    assert!(bench.device_bytes() < 33 * MIB, "large writes to fresh space skip the journal");
    for index in 0..8 {
        bench.apply(write(object(index, 0, 0), 0..512, version(2, Zero)));
    }
    assert!(bench.store.used_bytes() == 16 * MIB && bench.device_bytes() < 17 * MIB);
    for slot in 0..8 {
        bench.apply(Op::BeginAssignment { slot: SlotId(slot), assignment: Epoch(1) });
    }
    assert!(bench.store.used_bytes() == 0 && bench.device_bytes() < MIB / 2);
}

#[test]
fn discarding_a_whole_disk_takes_next_to_no_space() {
    let mut bench = Bench::new(settings(64 * MIB));
    for index in 1..12_800 {
        bench.store.submit(0, write(object(index % 16, 0, index), 0..1024, version(index.into(), Zero)));
    }
    bench.settle();
    bench.lose_power();
    assert!(bench.device_bytes() < 4 * MIB, "{} bytes", bench.device_bytes());

    bench.apply(write(object(7, 0, 7), 1..2, version(8, Data)));
    let expected =
        build(BlockRange::OBJECT, true, |block| if block == 1 { version(8, Data) } else { version(7, Zero) });
    assert_eq!(bench.read(object(7, 0, 7), BlockRange::OBJECT), Ok(expected));
}

#[test]
fn a_read_through_many_layers_follows_every_change_below_the_top() {
    let mut bench = Bench::new(settings(64 * MIB));
    let layers: Vec<_> = (0..32).rev().map(LayerId).collect();
    let through = Op::Read {
        slot: SlotId(0),
        layers: layers.into(),
        index: ObjectIndex(0),
        range: FIRST,
        with_data: true,
    };
    let changes = [
        (write(object(0, 3, 0), 0..1, version(1, Data)), 1),
        (write(object(0, 9, 0), 0..1, version(2, Data)), 2),
        (Op::DropLayer { slot: SlotId(0), layer: LayerId(9) }, 1),
        (write(object(0, 31, 0), 0..1, version(3, Data)), 3),
    ];
    for (change, winner) in changes {
        bench.apply(change);
        assert_eq!(
            bench.attempt(through.clone()),
            Ok(Done::Blocks(build(FIRST, true, |_| version(winner, Data))))
        );
    }
}

#[test]
fn the_catalogue_stays_short_and_complete_however_long_the_store_runs() {
    let mut bench = Bench::new(settings(1024 * MIB).tiny());
    bench.apply(Op::Boot { epoch: Epoch(3) });
    for slot in 0..200 {
        bench.apply(Op::BeginAssignment { slot: SlotId(slot), assignment: Epoch(slot.into()) });
    }
    for sequence in 1..20_000 {
        let index = if sequence < 500 { sequence } else { sequence % 7 };
        bench.apply(write(object(1, 0, index), 0..1, version(sequence.into(), Zero)));
        if sequence % 997 == 0 {
            let before = (bench.digests(SlotId(1)), bench.store.watermark());
            bench.lose_power();
            assert_eq!((bench.digests(SlotId(1)), bench.store.watermark()), before);
            assert_eq!(bench.store.slots().count(), 200);
        }
    }
    assert!(bench.device_bytes() < 8 * MIB, "{} bytes", bench.device_bytes());
}

#[test]
fn a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it() {
    let mut bench = Bench::new(settings(64 * MIB));
    let object = object(0, 0, 0);
    bench.apply(write(object, 0..2, version(1, Data)));
    let sound = bench.digests(SlotId(0));
    bench.reopen();
    bench.device.damage(bench.offset_of(object), &[1]);

    let expected =
        build(BlockRange::new(0, 2), true, |block| version(1, if block == 0 { Damaged } else { Data }));
    assert_eq!(bench.read(object, BlockRange::new(0, 2)), Ok(expected));
    bench.lose_power();
    assert_ne!(bench.digests(SlotId(0)), sound, "a resync will see the difference");

    bench.apply(write(object, 0..1, version(1, Data)));
    assert_eq!(bench.digests(SlotId(0)), sound);
}

#[test]
fn a_table_page_that_the_device_failed_to_write_is_a_loss_until_the_next_boot() {
    let mut bench = Bench::new(settings(64 * MIB));
    let (object, neighbour) = (object(0, 0, 0), object(1, 0, 0));
    bench.apply(write(object, 0..1, version(1, Data)));
    bench.apply(write(neighbour, 0..1, version(1, Data)));
    bench.reopen();
    let offset = bench.first_table_offset();
    let stale = bench.device.perform(&Action::Read { offset, length: 4096 }).unwrap();
    bench.apply(write(object, 0..1, version(2, Data)));
    bench.reopen();
    bench.reopen();
    let paddock_store_api::Outcome::Read(stale) = stale else { panic!("not read") };
    bench.device.perform(&Action::Write { offset, parts: [stale].into() }).unwrap();

    assert_eq!(bench.read(object, BlockRange::OBJECT), Err(OpError::LostStamps));
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
    assert_eq!(bench.read(object, FIRST), Err(OpError::LostStamps));
    assert!(bench.read(neighbour, FIRST).is_ok());

    assert_eq!(bench.attempt(Op::Boot { epoch: Epoch(2) }), Ok(Done::Ok));
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::None);
}

#[test]
fn what_is_not_ours_is_refused_untouched() {
    let refusal = |device: &MemoryDevice, identity| {
        let mut read_only = Dying { device: &mut device.clone(), changes_left: 0 };
        Store::open(&mut read_only, Settings { identity, ..settings(64 * MIB) }).unwrap_err()
    };
    let ours = Bench::new(settings(64 * MIB)).device;
    assert!(matches!(refusal(&ours, Identity { cluster: 8, ..IDENTITY }), OpenError::OtherCluster { .. }));
    assert!(matches!(refusal(&ours, Identity { node: NodeId(2), ..IDENTITY }), OpenError::OtherNode { .. }));
    assert!(matches!(refusal(&MemoryDevice::fixed(1, 8 * MIB), IDENTITY), OpenError::TooSmall { .. }));

    let mut ext4 = MemoryDevice::new(1);
    ext4.damage(1080, &[0x53, 0xEF]);
    assert!(matches!(refusal(&ext4, IDENTITY), OpenError::Foreign));

    let mut newer = MemoryDevice::new(1);
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&[4], u64::from_le_bytes(*b"PDCKlabl"));
    newer.damage(0, &[b"PDCK", &1u32.to_le_bytes()[..], &checksum.to_le_bytes(), &[4]].concat());
    assert!(matches!(refusal(&newer, IDENTITY), OpenError::NewerFormat { found: 4, known: 1 }));
}

#[test]
fn formatting_can_be_cut_short_anywhere() {
    for seed in 0..200 {
        let mut device = MemoryDevice::new(seed);
        let changes_left = usize::try_from(seed % 14).unwrap();
        let _ = Store::open(&mut Dying { device: &mut device, changes_left }, settings(64 * MIB));
        device.lose_power();
        Bench::on(device, settings(64 * MIB)).apply(write(object(0, 0, 0), 0..1, version(1, Data)));
    }
}

#[test]
fn a_gateway_s_flood_of_reads_delays_neither_a_commit_nor_another_gateway_s_read() {
    let mut bench = Bench::new(settings(64 * MIB));
    let (flooded, quiet) = (object(0, 0, 0), object(1, 0, 0));
    bench.apply(write(flooded, 0..256, version(1, Data)));
    bench.apply(write(quiet, 0..1, version(1, Data)));
    bench.reopen();
    let gateway = |name| Requester::Gateway(Peer::Gateway(GatewayId::of(name)));
    // The tables are then in memory, and the data is not.
    bench.read(flooded, BlockRange::new(0, 256)).unwrap();
    bench.read(quiet, FIRST).unwrap();

    for _ in 0..96 {
        bench.store.submit_for(gateway("flood"), 0, read(flooded, BlockRange::new(0, 256)));
    }
    bench.store.submit_for(gateway("quiet"), 1, read(quiet, FIRST));
    bench.store.submit_for(gateway("quiet"), 2, write(quiet, 1..2, version(2, Data)));
    // The drive serves one operation at a time, in order of arrival.
    let (mut drive, mut answers) = (VecDeque::new(), Vec::new());
    while answers.len() < 98 {
        drive.extend(std::iter::from_fn(|| bench.store.poll_io()));
        let io = drive.pop_front().expect("every read is handed out in the end");
        bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        answers.extend(std::iter::from_fn(|| bench.store.poll_done()).map(|(token, _)| token));
    }
    let last_of_quiet = answers.iter().rposition(|&token| token != 0).unwrap();
    assert!(last_of_quiet < 8, "it waited for {} MiB of the flood", last_of_quiet - 1);
}
