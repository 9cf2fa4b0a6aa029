//! An object that is overwritten in order is written once, and nothing is the worse for it.

use std::ops::Range;
use std::time::Duration;

use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, OpError};
use paddock_store_conformance::bench::{MIB, version, write};
use paddock_store_conformance::model::{build, object};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{BlockRange, LayerId, SlotId, Time};

use crate::{Bench, settings};

/// It has so many full objects, each in a slot of its own.
fn with_full_objects(device: MemoryDevice, objects: u32) -> Bench {
    let mut bench = Bench::on(device, settings(1024 * MIB));
    (0..objects).for_each(|slot| bench.apply(write(object(slot, 0, 0), 0..1024, version(1, Data))));
    checkpoint(&mut bench);
    bench
}

/// Ends the segment, by leaving space to give back.
fn checkpoint(bench: &mut Bench) {
    bench.apply(write(object(99, 0, 0), 0..1, version(1, Data)));
    bench.apply(Op::DropLayer { slot: SlotId(99), layer: LayerId(0) });
}

/// Overwrites these blocks of each object, 256 KiB at a time and in turn. Returns the MiB that the device
/// took.
fn overwrite(bench: &mut Bench, slots: Range<u32>, blocks: Range<u16>, sequence: u64) -> usize {
    let mut bytes = 0;
    for (start, slot) in blocks.step_by(64).flat_map(|start| slots.clone().map(move |slot| (start, slot))) {
        bench.store.submit(0, write(object(slot, 0, 0), start..start + 64, version(sequence, Data)));
        while let Some(io) = bench.store.poll_io().or_else(|| bench.store.poll_background_io()) {
            if let Action::Write { parts, .. } = &io.action {
                bytes += parts.iter().map(|part| part.len()).sum::<usize>();
            }
            bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        }
        bench.store.poll_done().unwrap().1.unwrap();
    }
    bytes >> 20
}

#[track_caller]
fn assert_overwritten_up_to(bench: &mut Bench, end: u16) {
    let expected = build(BlockRange::OBJECT, true, |block| version(if block < end { 2 } else { 1 }, Data));
    assert!(bench.read(object(0, 0, 0), BlockRange::OBJECT) == Ok(expected));
}

#[test]
fn streams_are_written_once_also_across_checkpoints_and_use_the_same_space_again() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 4);
    for sequence in 2..8 {
        let first_half = overwrite(&mut bench, 0..4, 0..512, sequence);
        checkpoint(&mut bench);
        assert_eq!(first_half + overwrite(&mut bench, 0..4, 512..1024, sequence), 16);
        assert!(bench.store.used_bytes() == 16 * MIB && bench.device_bytes() < 34 * MIB);
    }
}

#[test]
fn no_more_streams_get_a_shadow_than_the_store_can_spare() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 20);
    assert!(overwrite(&mut bench, 0..20, 0..1024, 2) >= 16 * 4 + 3 * 8);
}

#[test]
fn half_an_overwrite_outlasts_a_checkpoint_and_then_the_power() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 1);
    overwrite(&mut bench, 0..1, 0..256, 2);
    checkpoint(&mut bench);
    overwrite(&mut bench, 0..1, 256..512, 2);
    for _ in 0..3 {
        assert_overwritten_up_to(&mut bench, 512);
        bench.lose_power();
    }
}

#[test]
fn the_shadow_of_a_writer_that_stops_is_aborted_and_of_one_that_goes_on_is_not() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 1);
    let (base, mut now) = (bench.offset_of(object(0, 0, 0)), Time::ZERO);
    let mut wait = |bench: &mut Bench| {
        now += Duration::from_millis(600);
        bench.store.expire(now);
        checkpoint(bench);
        bench.offset_of(object(0, 0, 0)) == base
    };
    for start in [0, 64, 128] {
        overwrite(&mut bench, 0..1, start..start + 64, 2);
        assert!(!wait(&mut bench) && !wait(&mut bench));
    }
    assert!(wait(&mut bench));
    assert_overwritten_up_to(&mut bench, 192);
}

#[test]
fn the_space_that_shadows_took_is_given_back_once_no_more_begin() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 4);
    overwrite(&mut bench, 0..4, 0..1024, 2);
    overwrite(&mut bench, 0..1, 0..512, 3);
    let taken = [0, 4, 5].map(|seconds| {
        bench.store.expire(Time::ZERO + Duration::from_secs(seconds));
        bench.run_until_idle();
        bench.device_bytes() / MIB
    });
    assert_eq!(taken, [32, 32, 16]);
}

#[test]
fn a_shadow_that_comes_to_nothing_causes_no_checkpoint_of_its_own() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 1);
    let record = bench.device.page(4096);
    (2..10).for_each(|sequence| _ = overwrite(&mut bench, 0..1, 0..64, sequence));
    assert!(bench.device.page(4096) == record);
}

#[test]
fn corruption_in_a_shadow_costs_one_block() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 1);
    overwrite(&mut bench, 0..1, 0..64, 2);
    checkpoint(&mut bench);
    bench.device.damage(bench.offset_of(object(0, 0, 0)), &[1]);
    bench.lose_power();
    let range = BlockRange::new(0, 64);
    let expected = build(range, true, |block| version(2, if block == 0 { Damaged } else { Data }));
    assert!(bench.read(object(0, 0, 0), range) == Ok(expected));
}

#[test]
fn a_scrub_has_shadows_aborted_so_that_their_corruption_is_gone() {
    let mut bench = with_full_objects(MemoryDevice::new(1), 1);
    overwrite(&mut bench, 0..1, 0..64, 2);
    bench.device.damage(bench.offset_of(object(0, 0, 0)), &[1]);
    bench.store.prepare_scrub();
    bench.run_until_idle();
    bench.lose_power();
    assert_overwritten_up_to(&mut bench, 64);
}

#[test]
fn the_shadow_of_an_object_that_is_gone_does_not_fall_on_the_next_user_of_its_extent() {
    let drop_layer = Op::DropLayer { slot: SlotId(0), layer: LayerId(0) };
    for ending in [drop_layer, write(object(0, 0, 0), 0..1024, version(3, Zero))] {
        let mut bench = with_full_objects(MemoryDevice::new(1), 1);
        overwrite(&mut bench, 0..1, 0..64, 2);
        bench.apply(ending);
        (1..4).for_each(|slot| bench.apply(write(object(slot, 0, 0), 0..64, version(4, Data))));
        bench.lose_power();
        let range = BlockRange::new(0, 64);
        let expected = Ok(build(range, true, |_| version(4, Data)));
        assert!((1..4).all(|slot| bench.read(object(slot, 0, 0), range) == expected));
        assert!(bench.device_bytes() < 2 * MIB, "{} bytes", bench.device_bytes());
    }
}

#[test]
fn a_block_device_takes_as_much_data_with_a_shadow_as_without() {
    let filled = [0, 64].map(|overwritten| {
        let mut bench = with_full_objects(MemoryDevice::fixed(1, 120 * MIB), 1);
        overwrite(&mut bench, 0..1, 0..overwritten, 2);
        let fill = |index| write(object(1, 0, index), 0..1, version(1, Data));
        let filled = (0..).find(|&index| bench.attempt(fill(index)) == Err(OpError::Full));
        overwrite(&mut bench, 0..1, overwritten..1024, 2);
        assert_overwritten_up_to(&mut bench, 1024);
        filled
    });
    assert_eq!(filled[0], filled[1]);
}
