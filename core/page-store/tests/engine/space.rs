//! A store uses only space that it has been granted, stays usable when that is gone, and gives back what it frees.

use std::time::Duration;

use fastrand::Rng;
use paddock_page_store::{Settings, Store};
use paddock_store_api::{BlockStore, MemoryDevice, Op, OpError, OpenError};
use paddock_store_conformance::bench::{Dying, MIB, version, write};
use paddock_store_conformance::model::{build_at, object};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{
    BlockRange, Blocks, Epoch, Generation, LayerId, ObjectId, ReserveAccess, SlotId, Stamp, Time, Version,
};

use crate::{Bench, checkpoint, settings};

fn thin(capacity_bytes: u64) -> Settings {
    Settings { is_thin: true, ..settings(capacity_bytes) }
}

/// Another program leaves the store's file this much in all.
fn limit_file(device: &mut MemoryDevice, bytes: u64) {
    device.fill_file_system(Time::ZERO, bytes - device.allocated_bytes(), Duration::from_secs(1));
}

fn let_time_pass(bench: &mut Bench, seconds: u64) {
    bench.store.expire(Time::ZERO + Duration::from_secs(seconds));
    bench.run_until_idle();
}

fn whole(index: u32, sequence: u64) -> Op {
    write(object(0, 0, index), 0..1024, version(sequence, Data))
}

/// Writes whole objects from this one on, and returns the first that does not fit.
fn fill(bench: &mut Bench, from: u32) -> u32 {
    (from..).find(|&index| bench.attempt(whole(index, 1)) == Err(OpError::Full)).unwrap()
}

#[test]
fn a_thin_store_is_full_before_its_file_system_is_and_grows_again_with_it() {
    let mut bench = Bench::new(thin(256 * MIB));
    let mut refused = 0;
    for file_bytes in [128 * MIB, 192 * MIB] {
        limit_file(&mut bench.device, file_bytes);
        let_time_pass(&mut bench, file_bytes);
        refused = fill(&mut bench, refused);
        assert!(bench.store.used_bytes() > file_bytes / 10 * 8, "only {refused} objects fit");
        assert!(bench.store.used_bytes() > bench.store.capacity_bytes() / 10 * 8, "nobody was warned");
        assert!(bench.store.fill().file_system > 90 && bench.store.fill().capacity < 80);
        (0..refused).for_each(|index| bench.apply(whole(index, file_bytes)));
        bench.lose_power();
    }
}

#[test]
fn a_thin_file_stays_near_the_size_of_its_data() {
    let mut bench = Bench::new(thin(1 << 40));
    let ring_bytes = bench.settings.ring_bytes;
    assert!(
        bench.device.allocated_bytes() < ring_bytes + 20 * MIB && bench.store.capacity_bytes() == 1 << 40
    );
    for sequence in 1..4 {
        (0..25).for_each(|index| bench.apply(whole(index, sequence)));
    }
    assert!(bench.device.allocated_bytes() < 180 * MIB, "{} bytes", bench.device.allocated_bytes());
}

#[test]
fn stamps_without_data_count_against_the_file_system() {
    let mut bench = Bench::new(thin(1024 * MIB).tiny());
    limit_file(&mut bench.device, 20 * MIB);
    let zero = |index| write(object(0, 0, index), 0..1, version(1, Zero));
    let stored = (0..200_000).find(|&index| bench.attempt(zero(index)) == Err(OpError::Full));
    assert!(stored > Some(1000) && bench.store.fill().file_system > 95);

    bench.lose_power();
    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    bench.apply(whole(0, 1));
}

#[test]
fn heavy_overwriting_and_deleting_need_nothing_of_a_full_file_system() {
    for settings in [settings(68 * MIB), thin(1024 * MIB)] {
        let mut bench = Bench::new(settings);
        (0..16).for_each(|index| bench.apply(whole(index, 1)));
        let file_bytes = bench.device.allocated_bytes();
        limit_file(&mut bench.device, file_bytes);
        bench.lose_power();

        for (index, start) in (0..16).flat_map(|index| [0, 256, 512, 768].map(|start| (index, start))) {
            bench.store.submit(0, write(object(0, 0, index), start..start + 256, version(2, Data)));
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        bench.run_until_idle();
        assert_eq!(
            std::iter::from_fn(|| bench.store.poll_done()).filter(|(_, done)| done.is_ok()).count(),
            64
        );
        bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
        assert!(fill(&mut bench, 0) >= 16);
    }
}

#[test]
fn a_file_gets_its_whole_capacity_or_is_not_formatted() {
    let (mut device, whole_file) = (MemoryDevice::new(1), Settings { is_thin: false, ..settings(64 * MIB) });
    limit_file(&mut device, 64 * MIB);
    assert!(matches!(Store::open(&mut device, whole_file), Err(OpenError::Device(_))));
    assert_eq!(device.pages(), []);

    limit_file(&mut device, 80 * MIB);
    assert_eq!(fill(&mut Bench::on(device, whole_file), 0), 15);
}

#[test]
fn a_store_follows_its_setting_up_and_down() {
    let mut bench = Bench::new(settings(32 * MIB));
    assert_eq!(fill(&mut bench, 0), 7);
    bench.settings.capacity_bytes = 64 * MIB;
    bench.lose_power();
    assert_eq!(fill(&mut bench, 7), 15);

    bench.settings.capacity_bytes = 16 * MIB;
    bench.lose_power();
    assert_eq!(fill(&mut bench, 15), 15);
    (0..15).for_each(|index| bench.apply(whole(index, 2)));
}

#[test]
fn a_device_that_has_grown_is_used_and_one_that_has_shrunk_is_refused_untouched() {
    let mut bench = Bench::on(MemoryDevice::fixed(1, 40 * MIB), settings(u64::MAX));
    let first = fill(&mut bench, 0);
    bench.device.resize(80 * MIB);
    bench.lose_power();
    assert!(fill(&mut bench, first) >= first + 9);
    bench.lose_power();
    bench.contents(SlotId(0)).unwrap();

    bench.device.resize(79 * MIB);
    let mut read_only = Dying { device: &mut bench.device, changes_left: 0 };
    assert!(matches!(Store::open(&mut read_only, bench.settings), Err(OpenError::TooSmall { .. })));
}

#[test]
fn zeroed_and_deleted_data_leaves_a_block_device() {
    let mut bench = Bench::on(MemoryDevice::fixed(1, 1024 * MIB), settings(u64::MAX));
    for index in 0..64 {
        bench.apply(write(object(index / 8, 0, index), 0..1024, version(1, Data)));
    }
    assert!(bench.device_bytes() < 260 * MIB, "data is stored only once");
    for index in 0..32 {
        bench.apply(write(object(index / 8, 0, index), 0..1024, version(2, Zero)));
    }
    let_time_pass(&mut bench, 1);
    // A chunk that has a live page stays whole. The ring, and the first copies of metadata, lie in some.
    assert_eq!(bench.store.used_bytes(), 128 * MIB);
    assert!(bench.device_bytes() < 150 * MIB, "{} bytes", bench.device_bytes());
    for slot in 0..8 {
        bench.apply(Op::BeginAssignment { slot: SlotId(slot), assignment: Epoch(1) });
        bench.apply(Op::DropSlot { slot: SlotId(slot), assignment: Epoch(1) });
    }
    let_time_pass(&mut bench, 2);
    assert!(
        bench.store.used_bytes() == 0 && bench.device_bytes() < 14 * MIB,
        "{} bytes",
        bench.device_bytes()
    );
}

/// Each block gets a run of its own, with a stamp that shares no high byte with its neighbours', and some get a mark too.
#[test]
fn no_choice_of_stamps_makes_a_full_store_hang_or_keeps_it_from_deleting() {
    let (mut bench, mut random) =
        (Bench::on(MemoryDevice::fixed(1, 64 * MIB), settings(u64::MAX)), Rng::with_seed(1));
    let objects = fill(&mut bench, 0);
    let mut outcomes = [0; 2];
    for round in 0..4000 {
        let object = object(0, 0, random.u32(..if round < 500 { objects } else { 400 }));
        let content =
            if object.index.0 < objects { random.choice([Data, Data, Damaged]).unwrap() } else { Zero };
        let start = random.u16(..8) * 128;
        let blocks = build_at(object.index, BlockRange::new(start, start + 128), true, |block| {
            let stamp = Stamp {
                generation: Generation(u64::MAX >> (block % 2)),
                sequence: (u64::MAX >> (1 + block % 2)) + round * 1024 + u64::from(block),
            };
            Version { stamp, ..version(1, content) }
        });
        let result = bench.attempt(Op::Write { object, blocks, reserve_access: ReserveAccess::WholeReserve });
        assert!(
            result.is_ok() || result == Err(OpError::Full) && content == Zero,
            "{result:?} in round {round}"
        );
        outcomes[usize::from(result.is_ok())] += 1;
        bench.store.check_invariants();
    }
    assert!(outcomes.iter().all(|&count| count > 500), "{outcomes:?}");

    bench.lose_power();
    bench.apply(write(
        object(0, 0, 0),
        0..1024,
        Version::zero(Stamp { generation: Generation(u64::MAX), sequence: u64::MAX }),
    ));
    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    checkpoint(&mut bench);
    assert_eq!(fill(&mut bench, 0), objects);
}

#[test]
fn the_limit_on_objects_shows_and_keeps_a_reserve() {
    let mut bench = Bench::new(Settings { max_objects: 64, ..settings(64 * MIB) });
    let lone = |index, block| write(object(0, 0, index), block..block + 1, version(1, Data));
    assert_eq!((0..100).find(|&index| bench.attempt(lone(index, 0)) == Err(OpError::Full)), Some(62));
    assert!(bench.store.fill().objects > 95 && bench.store.free_bytes(ReserveAccess::Ordinary) == 0);
    bench.apply(lone(0, 1));
    let Op::Write { object, blocks, .. } = lone(62, 0) else { unreachable!() };
    bench.apply(Op::Write { object, blocks, reserve_access: ReserveAccess::WholeReserve });
}

#[test]
fn many_coalesces_together_leave_space_for_a_read_s_repair() {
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
        bench.apply(Op::Merge { object: source(disk), into: into(disk).layer });
    }
    bench.apply(repair(2));
}

#[test]
fn no_bytes_of_a_guest_lie_where_a_host_looks_for_signatures() {
    let plain = Settings { encryption: None, ..settings(u64::MAX) };
    let mut bench = Bench::on(MemoryDevice::fixed(1, 256 * MIB), plain);
    let signature = b"a RAID member's magic";
    let mut block = vec![0; 4096];
    block[100..][..signature.len()].copy_from_slice(signature);
    let mut write = |index, sequence, count: u16| {
        let data = block.repeat(count.into()).into();
        let blocks = Blocks::uniform(BlockRange::new(0, count), version(sequence, Data), data);
        let reserve_access = ReserveAccess::WholeReserve;
        bench.attempt(Op::Write { object: object(0, 0, index), blocks, reserve_access }).is_ok()
    };
    let objects = (0..).find(|&index| !write(index, 1, 1024)).unwrap();
    assert!((0..objects).all(|index| write(index, 2, 1024) && write(index, 3, 1)));
    for offset in bench.device.pages() {
        assert!(offset < 254 * MIB, "the page at {offset} was written");
        let has_signature =
            || bench.device.page(offset)[0].windows(signature.len()).any(|it| it == signature);
        assert!(
            offset > 4 * MIB + (64 << 10) || !has_signature(),
            "the page at {offset} has the guest's bytes"
        );
    }
}

/// A coalesce gives a disk's top layer another id, and a write that waits goes on under that.
#[test]
fn a_reservation_that_is_repeated_under_other_ids_of_its_layer_takes_its_space_once() {
    let mut bench = Bench::new(settings(6 * MIB));
    let empty = bench.store.free_bytes(ReserveAccess::Ordinary);
    for object in (1..=8).map(|layer| object(0, layer, 0)) {
        let versions = build_at(object.index, BlockRange::new(0, 256), false, |_| version(1, Data));
        let until = Time::ZERO + Duration::from_secs(3600);
        bench.apply(Op::Reserve { object, versions, reserve_access: ReserveAccess::Ordinary, until });
    }
    bench.apply(write(object(0, 0, 0), 0..256, version(1, Data)));
    assert_eq!(bench.store.free_bytes(ReserveAccess::Ordinary), empty - MIB);
}
