//! Corruption anywhere on the device is repaired, shown as a damaged block, or listed as a loss.

use fastrand::Rng;
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, OpError, OpenError, Outcome};
use paddock_types::{Content, Epoch, Losses, StoreId, Version};

use crate::Engine;
use crate::bench::{Bench, version, write};
use crate::model::{SlotModel, object};
use crate::seeds::for_each_seed;
use crate::workload::{SLOTS, Workload};

pub(crate) fn a_flipped_bit_costs_at_most_one_block_and_never_a_stamp<E: Engine>() {
    for_each_seed(150, |seed| {
        let (mut random, device, bench, expected) = stopped_store::<E>(seed, MemoryDevice::lose_power);
        for _ in 0..8 {
            let mut device = device.clone();
            let page = random.choice(device.pages()).unwrap();
            device.damage(page + random.u64(..4096), &[1 << random.u8(..8)]);
            let mut bench = Bench::<E>::on(device, bench.settings);
            assert!(count_damaged(&mut bench, &expected) <= 1);
            assert_eq!(bench.store.lost(), Losses::None);
        }
    });
}

pub(crate) fn a_corrupt_or_misplaced_page_costs_at_most_one_slot<E: Engine>() {
    for_each_seed(150, |seed| {
        let (mut random, device, bench, expected) = stopped_store::<E>(seed, MemoryDevice::kill);
        for _ in 0..8 {
            let mut device = device.clone();
            let page = random.choice(device.pages()).unwrap();
            corrupt_page(&mut device, page, &mut random);
            let mut bench = Bench::<E>::on(device, bench.settings);
            assert!(count_damaged(&mut bench, &expected) <= 1);
            assert!(SLOTS.iter().filter(|&&slot| bench.store.lost().contains(slot)).count() <= 1);
        }
    });
}

pub(crate) fn a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again<E: Engine>() {
    for_each_seed(400, |seed| {
        let (mut random, mut device, bench, expected) = stopped_store::<E>(seed, MemoryDevice::kill);
        let (pages, one_in, markers) = (device.pages(), random.u32(2..40), E::commit_marker_offsets(&device));
        // Without its commit marker, a corrupt last commit looks torn. Only the watermark can show that loss
        // (rejoin rule).
        for page in pages.into_iter().filter(|page| !markers.contains(page)) {
            if random.u32(..one_in) == 0 {
                corrupt_page(&mut device, page, &mut random);
            }
        }
        let store = match E::Store::open(&mut device, bench.settings) {
            Err(OpenError::Foreign) => return,
            store => store.unwrap(),
        };
        let id = bench.store.watermark().store;
        let mut bench = Bench { store, device, ..bench };
        let has_started_again = bench.store.watermark().store != id;
        if has_started_again {
            // Its new id is how it reports that every slot is lost (rejoin rule).
            assert_eq!(bench.store.slots().count(), 0);
            assert_eq!(bench.store.lost(), Losses::None);
        } else {
            count_damaged(&mut bench, &expected);
        }
        let (losses, id) = (bench.store.lost(), bench.store.watermark().store);
        // Each start is offered another id, so a store that started again once more would show it.
        bench.settings = E::with_fresh_id(bench.settings, StoreId(id.0 + 2));
        bench.lose_power();
        assert_eq!(bench.store.watermark().store, id);
        assert!(SLOTS.iter().all(|&slot| !losses.contains(slot) || bench.store.lost().contains(slot)));

        // Once the losses have been reported, whatever is left must be consistent.
        for slot in SLOTS {
            while bench.contents(slot) == Err(OpError::LostStamps) {
                bench.apply(Op::Boot { epoch: Epoch(u64::MAX) });
            }
        }
        bench.apply(write(object(0, 0, 0), 0..1024, version(u64::MAX, Content::Zero)));
    });
}

pub(crate) fn corruption_under_a_running_store_never_reaches_a_reader<E: Engine>() {
    for_each_seed(200, |seed| {
        let mut workload = Workload::<E>::new(seed);
        for _ in 0..10 {
            workload.run(20).unwrap();
            let page = workload.random.choice(workload.bench.device.pages()).unwrap();
            corrupt_page(&mut workload.bench.device, page, &mut workload.random);
        }
        workload.run_until_idle();
        for (_, result) in &workload.history {
            let Some(Ok(paddock_store_api::Done::Blocks(blocks))) = result else { continue };
            for (block, version, data) in blocks.iter() {
                assert!(data.is_none_or(|data| data == crate::model::data_of(version.stamp, block)));
            }
        }
    });
}

/// A device on which every operation was answered, the bench it came from, and what it holds.
fn stopped_store<E: Engine>(
    seed: u64,
    stop: fn(&mut MemoryDevice),
) -> (Rng, MemoryDevice, Bench<E>, [SlotModel; 3]) {
    let mut workload = Workload::<E>::new(seed);
    let operations = workload.random.usize(1..150);
    workload.run(operations).unwrap();
    workload.run_until_idle();
    let Workload { random, mut bench, .. } = workload;
    let mut device = bench.device.clone();
    stop(&mut device);
    let expected = SLOTS.map(|slot| bench.contents(slot).unwrap());
    (random, device, bench, expected)
}

/// Replaces a page with noise, with zeroes, or with another page.
pub fn corrupt_page(device: &mut MemoryDevice, page: u64, random: &mut Rng) {
    let other = random.choice(device.pages()).unwrap();
    let mut read = |offset| match device.perform(&Action::Read { offset, length: 4096 }).unwrap() {
        Outcome::Read(bytes) => bytes.to_vec(),
        outcome => panic!("a read gave {outcome:?}"),
    };
    let mut mask = read(page);
    match random.u8(..3) {
        0 => random.fill(&mut mask),
        1 => {}
        _ => mask.iter_mut().zip(read(other)).for_each(|(mask, byte)| *mask ^= byte),
    }
    device.damage(page, &mask);
}

/// Checks that every slot is as expected but for damaged blocks, or else is listed as lost.
fn count_damaged<E: Engine>(bench: &mut Bench<E>, expected: &[SlotModel; 3]) -> usize {
    let mut damaged = 0;
    for (slot, expected) in SLOTS.into_iter().zip(expected) {
        let found = bench.contents(slot);
        if bench.store.lost().contains(slot) {
            continue;
        }
        let found = found.unwrap();
        assert_eq!(found.assignment, expected.assignment);
        assert!(found.blocks.keys().eq(expected.blocks.keys()), "slot {slot} has other blocks");
        for (found, &expected) in found.blocks.into_values().zip(expected.blocks.values()) {
            assert!(found == expected || found == Version { content: Content::Damaged, ..expected });
            damaged += usize::from(found != expected);
        }
    }
    damaged
}
