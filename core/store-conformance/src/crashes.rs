//! Whatever the power does, each slot is left as some prefix of its operations made it, and that
//! prefix bears out every answer that was given.

use std::collections::{BTreeMap, HashSet};

use crate::bench::Dying;
use crate::{Engine, Inspected, InspectedObject};
use paddock_store_api::{BlockStore, Device, Done, Op, OpError};
use paddock_types::{BlockRange, Content, Digest, Losses, ObjectId, SlotId, whole_slot};

use crate::corruption::corrupt_page;
use crate::model::SlotModel;
use crate::seeds::for_each_seed;
use crate::workload::{SLOTS, Workload};

type History = [(Op, Option<Result<Done, OpError>>)];

pub(crate) fn no_crash_loses_an_answered_operation_or_splits_a_block_from_its_stamp<E: Engine>() {
    for_each_seed(300, |seed| {
        let mut workload = Workload::<E>::new(seed);
        let mut models = SLOTS.map(|_| SlotModel::default());
        for _ in 0..6 {
            let store_failed = run_until_crash(&mut workload);
            let (shown, watermark) =
                (SLOTS.map(|slot| workload.bench.digests(slot)), workload.bench.store.watermark());
            crash_and_recover(&mut workload, store_failed);

            let Workload { bench, history, .. } = &mut workload;
            assert_eq!(bench.store.lost(), Losses::None);
            assert!(
                bench.store.watermark().covers(watermark)
                    && bench.store.watermark().commits <= watermark.commits + E::MAX_COMMITS_IN_FLIGHT
            );
            for ((slot, model), shown) in SLOTS.into_iter().zip(&mut models).zip(shown) {
                let found = bench.contents(slot).unwrap();
                check_reads(slot, model.clone(), history);
                assert!(
                    is_explained(slot, model.clone(), history, &found, &shown, SlotModel::eq),
                    "slot {slot} is in no fit state"
                );
                *model = found;
            }
            if bench.device.fixed_bytes().is_none() {
                assert_eq!(bench.store.used_bytes(), models.iter().map(SlotModel::data_bytes).sum());
            }
            history.clear();
        }
    });
}

/// One page is corrupt as well. That may make a commit look torn, but none that was answered.
pub(crate) fn a_crash_and_a_corrupt_page_together_lose_no_stamp_silently<E: Engine>() {
    for_each_seed(300, |seed| {
        let mut workload = Workload::<E>::new(seed);
        for _ in 0..8 {
            workload.run(12).unwrap();
            let (watermark, settings) = (workload.bench.store.watermark(), workload.bench.settings);
            let Workload { bench, random, history, .. } = &mut workload;
            let mut device = bench.device.clone();
            device.lose_power();
            let (pages, is_early) = (device.pages(), random.bool());
            if is_early {
                let changes_left = random.usize(..20);
                let _ = E::Store::open(&mut Dying { device: &mut device, changes_left }, settings);
                device.lose_power();
            }
            let among = random.choice([6, 40, pages.len()]).unwrap().min(pages.len());
            corrupt_page(&mut device, pages[random.usize(..among)], random);

            let inspection = E::inspect(device).expect("one page never ruins a store");
            assert!(inspection.watermark.covers(watermark), "a commit that was answered is gone");
            for slot in SLOTS {
                let Some(found) = stamps(&inspection, slot) else { continue };
                // An inspection does not look beneath marks.
                let is_same =
                    |a: &SlotModel, b: &SlotModel| (a.assignment, &a.blocks) == (b.assignment, &b.blocks);
                assert!(is_explained(slot, SlotModel::default(), history, &found, &BTreeMap::new(), is_same));
            }
        }
    });
}

/// The versions that a slot holds, unless the store knows that it has lost some.
fn stamps(inspection: &Inspected, slot: SlotId) -> Option<SlotModel> {
    assert_ne!(inspection.lost, Losses::All);
    let mut found =
        SlotModel { assignment: inspection.assignments.get(&slot).copied(), ..SlotModel::default() };
    let mut digests = BTreeMap::new();
    for (&object, InspectedObject { digest, versions }) in inspection.objects.range(whole_slot(slot)) {
        digests.insert(object, *digest);
        let blocks = BlockRange::OBJECT.iter().zip(versions.as_ref()?);
        let written = blocks.filter(|(_, version)| version.content != Content::Unwritten);
        found.blocks.extend(written.map(|(block, &version)| ((object, block), version)));
    }
    assert_eq!(found.digests(), digests);
    (!inspection.lost.contains(slot)).then_some(found)
}

fn run_until_crash<E: Engine>(workload: &mut Workload<E>) -> bool {
    let (operations, ending) = (workload.random.usize(1..120), workload.random.u8(..5));
    workload.run(operations).unwrap();
    match ending {
        0 => workload.run_until_idle(),
        1 => {
            workload.bench.device.fail_next_sync();
            while workload.run(1).is_ok() {}
            return true;
        }
        _ => {}
    }
    false
}

/// Recovery itself may be cut short, several times over.
fn crash_and_recover<E: Engine>(Workload { bench, random, .. }: &mut Workload<E>, mut is_down: bool) {
    loop {
        match random.u8(..3) {
            _ if std::mem::take(&mut is_down) => {}
            0 => bench.device.kill(),
            _ => bench.device.lose_power(),
        }
        let changes_left = if random.bool() { usize::MAX } else { random.usize(..30) };
        if let Ok(store) =
            E::Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings)
        {
            bench.store = store;
            return;
        }
        assert_ne!(changes_left, usize::MAX, "the store does not open");
    }
}

/// The operations that bear on a slot and were not refused.
fn accepted(slot: SlotId, history: &History) -> Vec<(&Op, Option<&Done>)> {
    let own = history.iter().filter(|(op, result)| {
        op.slot().is_none_or(|its| its == slot) && *result != Some(Err(OpError::Full))
    });
    own.map(|(op, result)| (op, result.as_ref().map(|result| result.as_ref().unwrap()))).collect()
}

/// Each read and each write saw exactly the operations that were submitted before it.
fn check_reads(slot: SlotId, mut model: SlotModel, history: &History) {
    for (op, done) in accepted(slot, history) {
        if let Some(done @ (Done::Ok | Done::Outranked)) = done {
            assert_eq!(*done, model.result_of(op), "{op:?}");
        }
        model.apply(op);
        if let Some(Done::Blocks(blocks)) = done {
            assert!(model.read(op).as_ref() == Some(blocks), "{op:?} gave {:?}", blocks.spans);
        }
    }
}

fn is_explained(
    slot: SlotId,
    mut model: SlotModel,
    history: &History,
    found: &SlotModel,
    shown: &BTreeMap<ObjectId, Digest>,
    is_same: impl Fn(&SlotModel, &SlotModel) -> bool,
) -> bool {
    let ops = accepted(slot, history);
    let mut durable_digests = HashSet::new();
    for kept in 0..=ops.len() {
        durable_digests.extend(model.digests());
        let shown_was_durable =
            shown.iter().all(|(&object, &digest)| durable_digests.contains(&(object, digest)));
        if is_same(&model, found) && shown_was_durable && were_never_acknowledged(found, &ops[kept..]) {
            return true;
        }
        if let Some((op, _)) = ops.get(kept) {
            model.apply(op);
        }
    }
    false
}

/// Whether every answer among the lost operations holds without them.
fn were_never_acknowledged(found: &SlotModel, lost: &[(&Op, Option<&Done>)]) -> bool {
    let mut with_lost = found.clone();
    let mut any_change = false;
    lost.iter().all(|&(op, done)| {
        any_change |= with_lost.apply(op);
        match (op, done) {
            (_, None) => true,
            (Op::Barrier | Op::Boot { .. }, _) => !any_change,
            (_, Some(Done::Blocks(blocks))) => found.read(op).as_ref() == Some(blocks),
            (_, Some(Done::Ok | Done::Outranked)) => !found.clone().apply(op),
        }
    })
}
