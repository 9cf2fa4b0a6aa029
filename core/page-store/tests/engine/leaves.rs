//! A leaf has two copies. What becomes of a store that loses one, or both, or cannot read them.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_page_store::{Inspection, Settings};
use paddock_store_api::{BlockStore, Op, OpError};
use paddock_store_conformance::bench::{FIRST, MIB, read, version, write};
use paddock_store_conformance::model::{SlotModel, build_at, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, Digest, Epoch, LayerId, Losses, ObjectId, ReserveAccess, SlotId, Time};

use crate::{Bench, KEY, checkpoint, settings};

const SLOT: SlotId = SlotId(0);
const OBJECTS: u32 = 30;
/// In a leaf that is neither the first nor the last of its slot.
fn victim() -> ObjectId {
    object(0, 0, OBJECTS / 2)
}

/// Two slots of several leaves each, none of them in memory, and what the first holds.
fn flushed() -> (Bench, SlotModel) {
    let mut bench = Bench::new(Settings { delta_bytes: 0, ..settings(64 * MIB).tiny() });
    for (slot, index) in (0..OBJECTS).flat_map(|index| [(0, index), (1, index)]) {
        bench.apply(write(object(slot, 0, index), 0..70, version(1, Data)));
    }
    let contents = bench.contents(SLOT).unwrap();
    checkpoint(&mut bench);
    bench.reopen();
    (bench, contents)
}

fn copies(bench: &Bench) -> [u64; 2] {
    Inspection::open(bench.device.clone(), KEY)
        .unwrap()
        .leaf_offsets(victim(), 0)
        .expect("the block is in a leaf")
}

/// The objects whose digests are not as they were.
fn changed(bench: &Bench, before: &BTreeMap<ObjectId, Digest>) -> Vec<ObjectId> {
    let now = bench.digests(SLOT);
    before.keys().copied().filter(|id| now.get(id) != before.get(id)).collect()
}

fn refill(object: ObjectId, model: &SlotModel) -> Op {
    let blocks = build_at(object.index, BlockRange::OBJECT, true, |block| model.version(object, block));
    Op::Replace { object, blocks, reserve_access: ReserveAccess::Ordinary }
}

#[test]
fn a_bad_copy_is_replaced_before_the_other_goes_bad_too() {
    for (bad, is_unreadable) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut bench, contents) = flushed();
        let pages = copies(&bench);
        if is_unreadable {
            bench.device.fail_reads_of(pages[bad]);
        } else {
            bench.device.damage(pages[bad] + 100, &[1]);
        }
        // Only a scrub reads the second copy.
        if bad == 1 {
            bench.store.prepare_scrub();
        }
        assert!(bench.contents(SLOT).unwrap() == contents);
        checkpoint(&mut bench);

        bench.device.damage(copies(&bench)[1 - bad] + 100, &[1]);
        bench.lose_power();
        assert!(bench.contents(SLOT).unwrap() == contents && bench.store.lost() == Losses::None);
    }
}

#[test]
fn a_lost_leaf_costs_its_own_blocks_and_is_listed_whenever_the_power_fails() {
    for steps in (0..30).chain([10_000]) {
        let (mut bench, contents) = flushed();
        copies(&bench).iter().for_each(|&page| bench.device.damage(page, &[1]));
        bench.store.submit(0, read(victim(), FIRST));
        let _ = (0..steps).all(|_| bench.device.step(Time::ZERO, &mut bench.store).unwrap());
        let answer = bench.store.poll_done();
        bench.lose_power();
        if let Some((_, result)) = answer {
            assert_eq!((result, bench.store.lost()), (Err(OpError::LostStamps), Losses::None.with(SLOT)));
        }
        assert_eq!(bench.read(victim(), FIRST), Err(OpError::LostStamps));
        let different = changed(&bench, &contents.digests());
        assert!(different.len() > 1 && different.len() < 12, "{} objects differ", different.len());

        // A fill passes over the objects whose digests are equal.
        bench.apply(Op::Boot { epoch: Epoch(1) });
        different.into_iter().for_each(|object| bench.apply(refill(object, &contents)));
        bench.lose_power();
        assert!(bench.contents(SLOT).unwrap() == contents);
        assert_eq!(bench.contents(SlotId(1)).unwrap().blocks.len(), contents.blocks.len());
        assert_eq!((bench.store.used_bytes(), bench.store.leaked_bytes()), (2 * contents.data_bytes(), 0));
    }
}

#[test]
fn a_write_that_no_leaf_has_yet_outlasts_the_loss_of_its_leaf() {
    let (mut bench, _) = flushed();
    bench.settings.delta_bytes = MIB;
    bench.reopen();
    let pages = copies(&bench);
    bench.apply(write(victim(), 3..4, version(2, Data)));
    pages.iter().for_each(|&page| bench.device.damage(page, &[1]));
    bench.lose_power();
    assert_eq!(bench.read(victim(), FIRST), Err(OpError::LostStamps));
    bench.apply(Op::Boot { epoch: Epoch(1) });
    assert_eq!(bench.contents(SLOT).unwrap().version(victim(), 3).stamp.sequence, 2);
}

/// The unreadable leaves would keep the store from summing up anew an object that still seemed to need them.
#[test]
fn blocks_that_a_lost_leaf_has_emptied_need_no_other_leaf() {
    let (mut bench, _) = flushed();
    let (lost, inspection) = (copies(&bench), Inspection::open(bench.device.clone(), KEY).unwrap());
    let unwritten = bench.read(object(0, 0, OBJECTS), FIRST).unwrap();
    let before = (0..OBJECTS / 2).filter_map(|index| inspection.leaf_offsets(object(0, 0, index), 0));
    before.filter(|&leaf| leaf != lost).flatten().for_each(|page| bench.device.fail_reads_of(page));
    lost.iter().for_each(|&page| bench.device.damage(page, &[1]));
    assert_eq!(bench.read(victim(), FIRST), Err(OpError::LostStamps));

    bench.apply(Op::Boot { epoch: Epoch(1) });
    checkpoint(&mut bench);
    assert_eq!(bench.read(victim(), FIRST), Ok(unwritten));
}

fn unreadable(bench: &Bench) -> Vec<ObjectId> {
    bench.store.unreadable(SLOT).map(|(object, _)| object).collect()
}

/// A store that has given up on the victim's leaf, and the objects that it lists for that.
fn with_unreadable_leaf() -> (Bench, SlotModel, Vec<ObjectId>) {
    let (mut bench, contents) = flushed();
    let pages = copies(&bench);
    bench.device.fail_reads_of(pages[0]);
    bench.device.damage(pages[1], &[1]);
    bench.store.submit(0, read(victim(), FIRST));
    bench.run_until(Time::ZERO + Duration::from_secs(5));
    assert!(!bench.store.has_done(), "it has given up too soon");
    bench.run_until(Time::NEVER);
    assert_eq!(bench.store.poll_done(), Some((0, Err(OpError::Unreadable))));
    let listed = unreadable(&bench);
    assert!(listed.contains(&victim()) && listed.len() > 1 && listed.len() < 12);
    assert_eq!(bench.digests(SLOT), contents.digests());
    (bench, contents, listed)
}

#[test]
fn an_unreadable_leaf_is_kept_and_its_objects_are_listed_until_it_can_be_read() {
    for restarts in [false, true] {
        let (mut bench, contents, listed) = with_unreadable_leaf();
        let watermark = bench.store.watermark();
        assert_eq!(bench.attempt(write(victim(), 0..1, version(2, Data))), Err(OpError::Unreadable));
        assert_eq!(bench.attempt(Op::Merge { object: victim(), into: LayerId(1) }), Err(OpError::Unreadable));
        checkpoint(&mut bench);
        if restarts {
            bench.lose_power();
            assert_eq!(unreadable(&bench), listed, "a fill would pass over them");
            bench.run_until(Time::NEVER);
            assert_eq!(unreadable(&bench), listed);
        }
        bench.device.restore_reads();
        assert_eq!(bench.read(victim(), FIRST), Err(OpError::Unreadable), "this has it tried again");
        assert!(bench.contents(SLOT).unwrap() == contents);
        assert_eq!((bench.store.lost(), bench.store.watermark()), (Losses::None, watermark));
        assert_eq!(unreadable(&bench), []);
    }
}

#[test]
fn an_unreadable_leaf_is_given_up_once_its_objects_are_replaced_or_dropped() {
    for drops in [false, true] {
        let (mut bench, contents, listed) = with_unreadable_leaf();
        if drops {
            bench.apply(Op::DropLayer { slot: SLOT, layer: LayerId(0) });
        }
        let replaced = if drops { Vec::from_iter(contents.digests().into_keys()) } else { listed };
        replaced.into_iter().for_each(|object| bench.apply(refill(object, &contents)));
        assert_eq!(bench.store.unreadable(SLOT).next(), None);
        checkpoint(&mut bench);
        bench.lose_power();
        assert!(bench.contents(SLOT).unwrap() == contents);
        assert_eq!((bench.store.lost(), bench.store.leaked_bytes()), (Losses::None, 0));
    }
}

#[test]
fn a_drive_that_fails_all_reads_for_an_hour_costs_no_leaf_and_holds_up_no_new_object() {
    let (mut bench, contents) = flushed();
    bench.device.fail_reads();
    bench.store.submit(0, read(victim(), FIRST));
    for index in 100..140 {
        bench.store.submit(1, write(object(1, 0, index), 0..1, version(1, Data)));
    }
    bench.run_until(Time::ZERO + Duration::from_secs(3600));
    assert_eq!(std::iter::from_fn(|| bench.store.poll_done()).filter(|(_, it)| it.is_ok()).count(), 40);
    assert_eq!(bench.digests(SLOT), contents.digests());

    bench.device.restore_reads();
    bench.run_until(Time::NEVER);
    assert!(bench.store.poll_done().is_some_and(|(_, result)| result.is_ok()));
}
