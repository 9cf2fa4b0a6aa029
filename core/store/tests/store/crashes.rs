//! Whatever the power does, each slot is left as some prefix of its operations made it, and that
//! prefix bears out every answer that was given.

use std::collections::{BTreeMap, HashSet};
use std::io;

use paddock_store::{Inspection, Store};
use paddock_store_api::{Action, BlockStore, Device, Done, MemoryDevice, Op, OpError, Outcome};
use paddock_types::{BlockRange, Content, Digest, Losses, ObjectId, SlotId};

use crate::for_each_seed;
use crate::model::{SlotModel, slot_of};
use crate::rot::ruin;
use crate::workload::{SLOTS, Workload};

type History = [(Op, Option<Result<Done, OpError>>)];

#[test]
fn no_crash_loses_an_answered_operation_or_splits_a_block_from_its_stamp() {
    for_each_seed(300, |seed| {
        let mut workload = Workload::new(seed);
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
                    && bench.store.watermark().commits <= watermark.commits + 1
            );
            for ((slot, model), shown) in SLOTS.into_iter().zip(&mut models).zip(shown) {
                let found = bench.contents(slot).unwrap();
                check_reads(slot, model.clone(), history);
                assert!(
                    is_explained(slot, model.clone(), history, &found, &shown),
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

/// One page is bad as well. If it is the last commit's, that looks torn, and the watermark shows it (rejoin rule).
#[test]
fn a_crash_and_a_ruined_page_together_cost_no_stamp_in_silence() {
    for_each_seed(300, |seed| {
        let mut workload = Workload::new(seed);
        for _ in 0..8 {
            workload.run(12).unwrap();
            let (watermark, settings) = (workload.bench.store.watermark(), workload.bench.settings);
            let Workload { bench, random, history, .. } = &mut workload;
            let mut device = bench.device.clone();
            device.lose_power();
            let (pages, is_early) = (device.pages(), random.bool());
            if is_early {
                let changes_left = random.usize(..20);
                let _ = Store::open(&mut Dying { device: &mut device, changes_left }, settings);
                device.lose_power();
            }
            let among = random.choice([6, 40, pages.len()]).unwrap().min(pages.len());
            ruin(&mut device, pages[random.usize(..among)], random);

            let mut inspection = Inspection::open(device).expect("one page never ruins a store");
            for slot in SLOTS {
                let Some(found) = stamps(&mut inspection, slot) else { continue };
                let answered = if inspection.watermark().covers(watermark) {
                    history.clone()
                } else {
                    unanswered(history)
                };
                assert!(is_explained(slot, SlotModel::default(), &answered, &found, &BTreeMap::new()));
            }
        }
    });
}

/// What a slot's tables say, unless they are known to be lost.
fn stamps(inspection: &mut Inspection<MemoryDevice>, slot: SlotId) -> Option<SlotModel> {
    assert_ne!(*inspection.lost(), Losses::All);
    let assignment = inspection.slots().find_map(|(its, assignment)| (its == slot).then_some(assignment));
    let mut found = SlotModel { assignment, blocks: BTreeMap::new() };
    let digests: BTreeMap<_, _> = inspection.objects().filter(|(object, _)| object.slot == slot).collect();
    for &object in digests.keys() {
        let blocks = inspection.blocks(object, BlockRange::OBJECT).unwrap()?.into_iter();
        let written = blocks.filter(|block| block.version.content != Content::Unwritten);
        found.blocks.extend(written.map(|block| ((object, block.block), block.version)));
    }
    assert_eq!(found.digests(), digests);
    (!inspection.lost().contains(slot)).then_some(found)
}

/// The same history as if nothing but refusals had been answered.
fn unanswered(history: &History) -> Vec<(Op, Option<Result<Done, OpError>>)> {
    history.iter().map(|(op, result)| (op.clone(), result.clone().filter(Result::is_err))).collect()
}

fn run_until_crash(workload: &mut Workload) -> bool {
    let (operations, ending) = (workload.random.usize(1..120), workload.random.u8(..5));
    workload.run(operations).unwrap();
    match ending {
        0 => workload.settle(),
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
fn crash_and_recover(Workload { bench, random, .. }: &mut Workload, mut is_down: bool) {
    loop {
        match random.u8(..3) {
            _ if std::mem::take(&mut is_down) => {}
            0 => bench.device.kill(),
            _ => bench.device.lose_power(),
        }
        let changes_left = if random.bool() { usize::MAX } else { random.usize(..30) };
        if let Ok(store) = Store::open(&mut Dying { device: &mut bench.device, changes_left }, bench.settings)
        {
            bench.store = store;
            return;
        }
        assert_ne!(changes_left, usize::MAX, "the store does not open");
    }
}

pub(crate) struct Dying<'a> {
    pub(crate) device: &'a mut MemoryDevice,
    pub(crate) changes_left: usize,
}

impl Device for Dying<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        if !matches!(action, Action::Read { .. }) {
            self.changes_left = self.changes_left.checked_sub(1).ok_or(io::ErrorKind::BrokenPipe)?;
        }
        self.device.perform(action)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}

/// The operations that bear on a slot and were not refused.
fn accepted(slot: SlotId, history: &History) -> Vec<(&Op, Option<&Done>)> {
    let own = history.iter().filter(|(op, result)| {
        slot_of(op).is_none_or(|its| its == slot) && *result != Some(Err(OpError::Full))
    });
    own.map(|(op, result)| (op, result.as_ref().map(|result| result.as_ref().unwrap()))).collect()
}

/// Each read saw exactly the operations that were submitted before it.
fn check_reads(slot: SlotId, mut model: SlotModel, history: &History) {
    for (op, done) in accepted(slot, history) {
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
) -> bool {
    let ops = accepted(slot, history);
    let mut durable_digests = HashSet::new();
    for kept in 0..=ops.len() {
        durable_digests.extend(model.digests());
        let shown_was_durable =
            shown.iter().all(|(&object, &digest)| durable_digests.contains(&(object, digest)));
        if model == *found && shown_was_durable && were_never_promised(found, &ops[kept..]) {
            return true;
        }
        ops.get(kept).map(|(op, _)| model.apply(op));
    }
    false
}

/// Whether every answer among the lost operations holds without them.
fn were_never_promised(found: &SlotModel, lost: &[(&Op, Option<&Done>)]) -> bool {
    let mut with_lost = found.clone();
    let mut any_change = false;
    lost.iter().all(|&(op, done)| {
        any_change |= with_lost.apply(op);
        match (op, done) {
            (_, None) => true,
            (Op::Barrier | Op::Boot { .. }, _) => !any_change,
            (_, Some(Done::Blocks(blocks))) => found.read(op).as_ref() == Some(blocks),
            (_, Some(Done::Ok)) => !found.clone().apply(op),
        }
    })
}
