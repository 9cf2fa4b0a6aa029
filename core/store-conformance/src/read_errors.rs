//! A failed read destroys nothing, and costs no more than what really cannot be read.

use std::io;
use std::time::Duration;

use fastrand::Rng;
use paddock_store_api::{Action, BlockStore, Device, Done, MemoryDevice, Op, OpenError, Outcome, PAGE_BYTES};
use paddock_types::Content::{Damaged, Data};
use paddock_types::{BlockRange, Losses, SlotId, Time};

use crate::Engine;
use crate::bench::{Bench, Dying, FIRST, MIB, read, settings, version, write};
use crate::model::{SlotModel, build, is_data, object};
use crate::seeds::for_each_seed;
use crate::workload::{SLOTS, Workload};

const WRITTEN: BlockRange = BlockRange { start: 0, end: 64 };

/// A store whose one object is all on the device, and none of it in memory.
fn with_one_object<E: Engine>() -> Bench<E> {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    bench.apply(write(object(0, 0, 0), WRITTEN.start..WRITTEN.end, version(1, Data)));
    bench.reopen();
    bench.reopen();
    bench
}

pub(crate) fn an_unreadable_page_costs_none_of_the_blocks_that_were_read_with_it<E: Engine>() {
    let (mut bench, object) = (with_one_object::<E>(), object(0, 0, 0));
    bench.device.fail_reads_of(bench.offset_of(object) + 10 * PAGE_BYTES as u64);
    let expected = build(WRITTEN, true, |block| version(1, if block == 10 { Damaged } else { Data }));
    assert!(bench.read(object, WRITTEN) == Ok(expected), "other blocks were given up");

    bench.apply(write(object, 10..11, version(1, Data)));
    bench.reopen();
    assert!(bench.read(object, WRITTEN) == Ok(build(WRITTEN, true, |_| version(1, Data))));
}

pub(crate) fn a_read_tells_an_unreadable_block_from_a_corrupt_one<E: Engine>() {
    let (mut bench, object) = (with_one_object::<E>(), object(0, 0, 0));
    let has_unreadable = |bench: &mut Bench<E>, range| match bench.attempt(read(object, range)) {
        Ok(Done::Blocks(blocks)) if blocks.has_damage() => blocks.has_unreadable,
        other => panic!("no damage was found: {other:?}"),
    };
    let offset = bench.offset_of(object);
    bench.device.damage(offset, &[1]);
    bench.device.fail_reads_of(offset + PAGE_BYTES as u64);
    assert!(has_unreadable(&mut bench, WRITTEN) && !has_unreadable(&mut bench, FIRST));
    bench.device.restore_reads();
    assert!(!has_unreadable(&mut bench, WRITTEN));
}

pub(crate) fn a_damaged_block_is_sound_again_once_its_bytes_can_be_read<E: Engine>() {
    for with_data in [true, false] {
        let (mut bench, object) = (with_one_object::<E>(), object(0, 0, 0));
        let sound = bench.digests(SlotId(0));
        bench.read(object, FIRST).unwrap();
        bench.device.fail_reads();
        assert_eq!(bench.read(object, WRITTEN), Ok(build(WRITTEN, true, |_| version(1, Damaged))));
        assert_ne!(bench.digests(SlotId(0)), sound, "a resync will see the difference");

        bench.device.restore_reads();
        bench.lose_power();
        let mut op = read(object, WRITTEN);
        if let Op::Read { with_data: asks_for_data, .. } = &mut op {
            *asks_for_data = with_data;
        }
        let expected = build(WRITTEN, with_data, |_| version(1, Data));
        assert!(bench.attempt(op) == Ok(Done::Blocks(expected)), "the blocks' bytes are gone");
        bench.lose_power();
        assert_eq!(bench.digests(SlotId(0)), sound);
    }
}

pub(crate) fn a_drive_that_fails_all_reads_for_an_hour_costs_no_stamp<E: Engine>() {
    let (mut bench, object) = (with_one_object::<E>(), object(0, 0, 0));
    bench.device.fail_reads();
    bench.store.submit(0, read(object, WRITTEN));
    bench.run_until(Time::ZERO + Duration::from_secs(3600));
    bench.device.restore_reads();
    bench.run_until(Time::NEVER);
    assert!(bench.store.poll_done().is_some_and(|(_, result)| result.is_ok()), "the read has failed");

    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::None);
    assert!(bench.read(object, WRITTEN) == Ok(build(WRITTEN, true, |_| version(1, Data))));
}

pub(crate) fn reads_that_fail_now_and_then_lose_nothing<E: Engine>() {
    for_each_seed(150, |seed| {
        let mut workload = Workload::<E>::new(seed);
        for _ in 0..8 {
            workload.run(12).unwrap();
            workload.bench.device.fail_reads();
            workload.run(6).unwrap();
            workload.bench.device.restore_reads();
            workload.bench.run_until(Time::NEVER);
        }
        assert_nothing_is_lost(workload);
    });
}

pub(crate) fn a_page_of_data_that_some_starts_cannot_read_loses_nothing<E: Engine>() {
    for_each_seed(60, |seed| {
        let mut workload = Workload::<E>::new(seed);
        for _ in 0..8 {
            workload.run(12).unwrap();
            workload.run_until_idle();
            let Workload { random, bench, .. } = &mut workload;
            bench.device.lose_power();
            if random.bool() {
                bench.device.restore_reads();
            }
            let mut offsets = E::offsets_where(&bench.device, is_data);
            // An engine's log usually comes first.
            offsets.truncate(if random.bool() { 16 } else { usize::MAX });
            if let Some(offset) = random.choice(offsets) {
                bench.device.fail_reads_of(offset);
            }
            if let Err(refusal) = E::Store::open(&mut bench.device, bench.settings) {
                assert!(matches!(refusal, OpenError::Unreadable { .. }), "{refusal}");
                bench.device.restore_reads();
            }
            bench.reopen();
        }
        workload.bench.device.restore_reads();
        assert_nothing_is_lost(workload);
    });
}

/// A device that fails one read in four, at random.
pub struct Flaky<'a> {
    pub device: &'a mut MemoryDevice,
    pub random: &'a mut Rng,
}

impl Device for Flaky<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        if matches!(action, Action::Read { .. }) && self.random.u8(..4) == 0 {
            return Ok(Outcome::Unreadable);
        }
        self.device.perform(action)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}

pub(crate) fn reads_that_fail_on_and_off_during_starts_lose_nothing_silently<E: Engine>() {
    for_each_seed(60, |seed| {
        let mut workload = Workload::<E>::new(seed);
        for _ in 0..8 {
            workload.run(12).unwrap();
            workload.run_until_idle();
            let Workload { random, bench, .. } = &mut workload;
            bench.device.lose_power();
            let _ = E::Store::open(&mut Flaky { device: &mut bench.device, random }, bench.settings);
            bench.reopen();
            assert_ne!(bench.store.lost(), Losses::All);
            if bench.store.lost() != Losses::None {
                break;
            }
        }
        assert_unlisted_slots_are_whole(workload);
    });
}

fn assert_nothing_is_lost<E: Engine>(mut workload: Workload<E>) {
    workload.run_until_idle();
    workload.bench.lose_power();
    assert_eq!(workload.bench.store.lost(), Losses::None);
    assert_unlisted_slots_are_whole(workload);
}

fn assert_unlisted_slots_are_whole<E: Engine>(mut workload: Workload<E>) {
    let lost = workload.bench.store.lost();
    for slot in SLOTS.into_iter().filter(|&slot| !lost.contains(slot)) {
        let mut expected = SlotModel::default();
        for (op, result) in &workload.history {
            if op.slot() == Some(slot) && matches!(result, Some(Ok(_))) {
                expected.apply(op);
            }
        }
        assert!(workload.bench.contents(slot) == Ok(expected), "slot {slot} has lost something");
    }
}

/// Whichever pages cannot be read, the store either refuses to start and writes nothing, or is the same store
/// with all its commits.
pub(crate) fn a_store_that_cannot_be_read_is_neither_formatted_nor_cut_short<E: Engine>() {
    for_each_seed(150, |seed| {
        let mut workload = Workload::<E>::new(seed);
        workload.run(40).unwrap();
        workload.run_until_idle();
        let Workload { mut random, bench, .. } = workload;
        for one_in in [1, 2, 4, 8, 16, 32] {
            let mut device = bench.device.clone();
            device.lose_unsynced();
            for page in device.pages().into_iter().filter(|_| random.u32(..one_in) == 0) {
                device.fail_reads_of(page);
            }
            let mut read_only = Dying { device: &mut device.clone(), changes_left: 0 };
            match E::Store::open(&mut read_only, bench.settings).unwrap_err() {
                OpenError::Unreadable { .. } => continue,
                OpenError::Device(error) if error.kind() != io::ErrorKind::BrokenPipe => continue,
                _ => {}
            }
            let store = E::Store::open(&mut device, bench.settings).unwrap();
            assert_eq!(store.watermark(), bench.store.watermark());
            assert_ne!(store.lost(), Losses::All);
        }
    });
}
