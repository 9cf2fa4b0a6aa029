//! Random operations on a map of many leaves, which split, join and are lost while the store is nearly full.
//! The conformance suite's operations stay within a few objects.

use std::collections::BTreeSet;

use fastrand::Rng;
use paddock_page_store::{Inspection, Settings, log};
use paddock_store_api::{BlockStore, Done, MemoryDevice, Op, OpError};
use paddock_store_conformance::bench::{MIB, checked, version};
use paddock_store_conformance::for_seeds;
use paddock_store_conformance::model::{SlotModel, build_at, object};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{BlockRange, Epoch, LayerId, Losses, ObjectId, ReserveAccess, SlotId, Time, Version};

use crate::{Bench, KEY, settings};

const SLOTS: [SlotId; 2] = [SlotId(0), SlotId(1)];

struct Run {
    random: Rng,
    bench: Bench,
    models: [SlotModel; 2],
    sequence: u64,
    indexes: u32,
}

#[test]
fn a_large_map_stays_right_and_leaks_no_page() {
    for_seeds(0..24, |seed| {
        let mut run = Run::new(seed);
        for _ in 0..12 {
            run.submit_some();
            run.restart_perhaps();
        }
        run.verify();
    });
}

#[test]
fn a_store_that_loses_leaves_while_it_works_is_whole_again_after_a_fill() {
    for_seeds(0..24, |seed| {
        let mut run = Run::new(seed);
        for _ in 0..5 {
            run.submit_some();
            run.submit_some();
            run.lose_leaves();
            run.restart_perhaps();
            run.fill();
        }
        run.verify();
    });
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let usual = settings(random.choice([2 * MIB, 6 * MIB, 64 * MIB]).unwrap()).tiny();
        let settings = Settings {
            is_thin: random.bool(),
            cache_bytes: random.choice([0, 32 << 10, MIB]).unwrap(),
            delta_bytes: random.choice([0, 2 << 10, 32 << 10]).unwrap(),
            image_bytes: random.choice([64, 1000, 16 << 10]).unwrap(),
            checkpoint_bytes: random.choice([16 << 10, 64 * MIB]).unwrap(),
            log: log::Settings { commits_in_flight: random.usize(1..=4), ..log::Settings::default() },
            ..usual
        };
        let device =
            if random.bool() { MemoryDevice::new(seed) } else { MemoryDevice::fixed(seed, 26 * MIB) };
        let indexes = random.choice([3, 20]).unwrap();
        Self { random, bench: Bench::on(device, settings), models: Default::default(), sequence: 0, indexes }
    }

    /// Submits operations while the device goes at a random pace, and checks every answer.
    fn submit_some(&mut self) {
        let ops = Vec::from_iter((0..60).map(|_| self.draw()));
        let (Bench { device, store, .. }, pace) = (&mut self.bench, self.random.u8(1..12));
        for (token, op) in (0..).zip(&ops) {
            store.submit(token, op.clone());
            let _ = (0..self.random.u8(..pace)).all(|_| device.step(Time::ZERO, store).unwrap());
            store.check_invariants();
        }
        if self.random.u8(..4) == 0 {
            store.prepare_scrub();
        }
        self.bench.run_until(Time::NEVER);
        let mut results = Vec::from_iter(std::iter::from_fn(|| self.bench.store.poll_done()));
        results.sort_by_key(|&(token, _)| token);
        assert_eq!(results.len(), ops.len(), "an operation never finished");
        for (op, (_, result)) in ops.iter().zip(results) {
            let model = &mut self.models[op.slot().unwrap().0 as usize];
            match result.map(checked) {
                Ok(Done::Blocks(blocks)) => assert!(model.read(op) == Some(blocks), "{op:?} is wrong"),
                Ok(done) => {
                    assert_eq!(done, model.result_of(op), "{op:?}");
                    model.apply(op);
                }
                Err(error) => assert_eq!(error, OpError::Full),
            }
        }
    }

    fn draw(&mut self) -> Op {
        self.sequence += 1;
        let random = &mut self.random;
        let object @ ObjectId { slot, layer, index } =
            object(random.u32(..2), random.u64(..3), random.u32(..self.indexes));
        let start = random.u16(..1024);
        let range = BlockRange::new(start, 1024.min(start + random.choice([1, 5, 70, 300]).unwrap()));
        let (newest, has_data) = (self.sequence << (random.u8(..2) * 40), range.count() < 100);
        let kind = random.u8(..100);
        let into = LayerId(random.u64(..3));
        let mut current = version(newest, if has_data { Data } else { Zero });
        let (is_patchwork, reserve_access) = (random.bool(), ReserveAccess::WholeReserve);
        let blocks = build_at(index, range, true, |_| {
            if is_patchwork && random.bool() {
                let content =
                    random.choice([Zero, Zero, Damaged, if has_data { Data } else { Zero }]).unwrap();
                current = if random.u8(..8) == 0 {
                    Version::UNWRITTEN
                } else {
                    version(random.u64(1..=newest), content)
                };
            }
            current
        });
        match kind {
            0 => Op::DropLayer { slot, layer },
            1..6 => Op::Merge { object, into },
            6..20 => Op::Read {
                slot,
                layers: [2, 1, 0].map(LayerId).into_iter().collect(),
                index,
                range,
                with_data: true,
            },
            20..35 => Op::Replace { object, blocks, reserve_access },
            _ => Op::Write { object, blocks, reserve_access },
        }
    }

    /// The power may fail again while the background work of the start is under way.
    fn restart_perhaps(&mut self) {
        while self.random.bool() {
            self.bench.lose_power();
            let Bench { device, store, .. } = &mut self.bench;
            let _ = (0..self.random.u8(..30)).all(|_| device.step(Time::ZERO, store).unwrap());
        }
    }

    fn lose_leaves(&mut self) {
        crate::checkpoint(&mut self.bench);
        let inspection = Inspection::open(self.bench.device.clone(), KEY).unwrap();
        let blocks = self.models.iter().flat_map(|model| model.blocks.keys());
        let leaves =
            BTreeSet::from_iter(blocks.filter_map(|&(object, block)| inspection.leaf_offsets(object, block)));
        for page in self.random.choose_multiple(leaves, 3).into_iter().flatten() {
            if self.random.u8(..4) == 0 {
                self.bench.device.fail_reads_of(page);
            } else {
                self.bench.device.damage(page, &[1]);
            }
        }
    }

    /// Scrubs, and then replaces the objects that differ or cannot be read. What lay beneath their marks may be gone.
    fn fill(&mut self) {
        for (slot, model) in SLOTS.into_iter().zip(&mut self.models) {
            for object in model.digests().into_keys() {
                while self.bench.read(object, BlockRange::OBJECT) == Err(OpError::LostStamps) {
                    self.bench.apply(Op::Boot { epoch: Epoch(1) });
                }
            }
            let mut found = self.bench.digests(slot);
            self.bench.store.unreadable(slot).for_each(|(object, _)| _ = found.remove(&object));
            let different =
                Vec::from_iter(model.digests().into_iter().filter(|(id, it)| found.get(id) != Some(it)));
            for &(object, _) in &different {
                let replace = |version_of: &dyn Fn(u16) -> Version| Op::Replace {
                    object,
                    blocks: build_at(object.index, BlockRange::OBJECT, true, version_of),
                    reserve_access: ReserveAccess::WholeReserve,
                };
                for op in [replace(&|_| Version::UNWRITTEN), replace(&|block| model.version(object, block))] {
                    match self.bench.attempt(op.clone()) {
                        Ok(_) => _ = model.apply(&op),
                        Err(error) => assert_eq!(error, OpError::Full),
                    }
                }
            }
            assert_eq!(self.bench.store.unreadable(slot).next(), None);
        }
        self.bench.apply(Op::Boot { epoch: Epoch(1) });
        self.bench.device.restore_reads();
    }

    fn verify(mut self) {
        self.bench.lose_power();
        for (slot, model) in SLOTS.into_iter().zip(&self.models) {
            assert!(self.bench.contents(slot).unwrap() == *model, "slot {slot} is wrong");
        }
        let store = &self.bench.store;
        store.check_index();
        assert_eq!((store.lost(), store.leaked_bytes()), (Losses::None, 0));
        assert_eq!(store.used_bytes(), self.models.iter().map(SlotModel::data_bytes).sum());
    }
}
