//! Random operations that collide often, with a record of what became of each.

use fastrand::Rng;
use paddock_store_api::{BlockStore, Done, MemoryDevice, Op, OpError};
use paddock_types::{
    BlockRange, Blocks, Content, Epoch, LayerId, OBJECT_BLOCKS, ObjectId, ReserveAccess, SlotId, Time,
    Version,
};

use crate::Engine;
use crate::bench::{Bench, MIB, checked, read, settings, version, write};
use crate::model::{build_at, object};
use crate::seeds::{SEEDS_WITH_MERGES, SEEDS_WITH_REPLACEMENTS, SEEDS_WITH_STREAMS, SEEDS_WITH_VARIED_CACHE};

pub(crate) const SLOTS: [SlotId; 3] = [SlotId(0), SlotId(1), SlotId(2)];

pub(crate) struct Workload<E: Engine> {
    pub(crate) random: Rng,
    pub(crate) bench: Bench<E>,
    pub(crate) history: Vec<(Op, Option<Result<Done, OpError>>)>,
    counter: u64,
    /// For each slot that has a stream, the block that it has come to.
    streams: Vec<u16>,
    replaces: bool,
    merges: bool,
}

impl<E: Engine> Workload<E> {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let (device, capacity) = match random.u8(..6) {
            0 => (MemoryDevice::fixed(seed, 120 * MIB), u64::MAX),
            1 => (MemoryDevice::new(seed), MIB / 2),
            _ => (MemoryDevice::new(seed), 1024 * MIB),
        };
        let mut settings = E::vary_bounds(settings::<E>(capacity), &mut random);
        if seed >= SEEDS_WITH_VARIED_CACHE {
            settings = E::vary_cache(settings, &mut random);
        }
        let merges = seed >= SEEDS_WITH_MERGES;
        let has_streams = seed >= SEEDS_WITH_STREAMS && (!merges || seed.is_multiple_of(4));
        let streams = vec![0; if has_streams { random.usize(1..=SLOTS.len()) } else { 0 }];
        Self {
            streams,
            replaces: seed >= SEEDS_WITH_REPLACEMENTS,
            merges,
            random,
            bench: Bench::<E>::on(device, settings),
            history: Vec::new(),
            counter: 0,
        }
    }

    /// Submits operations while the device finishes its own at a random pace.
    pub(crate) fn run(&mut self, operations: usize) -> std::io::Result<()> {
        let pace = 1 << self.random.u8(1..6);
        for _ in 0..operations {
            let op = if self.streams.is_empty() { self.draw() } else { self.draw_with_streams() };
            self.bench.store.submit(self.history.len() as u64, op.clone());
            self.history.push((op, None));
            let steps = self.random.u8(..pace);
            self.step(steps.into())?;
        }
        Ok(())
    }

    pub(crate) fn step(&mut self, steps: usize) -> std::io::Result<()> {
        let Bench { device, store, .. } = &mut self.bench;
        let result =
            (0..steps).map(|_| device.step(Time::ZERO, store)).find(|step| !matches!(step, Ok(true)));
        store.check_invariants();
        while let Some((token, result)) = store.poll_done() {
            let earlier = self.history[usize::try_from(token).unwrap()].1.replace(result.map(checked));
            assert_eq!(earlier, None, "an operation finished twice");
        }
        result.transpose().map(drop)
    }

    pub(crate) fn run_until_idle(&mut self) {
        self.step(usize::MAX).unwrap();
        assert!(self.history.iter().all(|(_, result)| result.is_some()), "an operation never finished");
    }

    /// A stream goes round the first object of its slot. Now and then it stops, or starts again too soon.
    fn draw_with_streams(&mut self) -> Op {
        if self.random.u8(..64) == 0 {
            self.bench.store.prepare_scrub();
        }
        self.bench.store.expire(Time::from_micros(self.counter * 100_000));
        let slot = self.random.usize(..self.streams.len());
        let object = object(SLOTS[slot].0, 0, 0);
        let start = match self.random.u8(..32) {
            0..8 => return self.draw(),
            8..11 => return read(object, self.range()),
            11 => {
                self.counter += 1;
                let range = self.range();
                return self.write(object, range);
            }
            12 => 0,
            _ => self.streams[slot],
        };
        let end = OBJECT_BLOCKS.min(start + self.random.choice([16, 16, 170, 400, 400, 1023, 1024]).unwrap());
        (self.streams[slot], self.counter) = (end % OBJECT_BLOCKS, self.counter + 1);
        write(object, start..end, version(self.counter, Content::Data))
    }

    fn draw(&mut self) -> Op {
        self.counter += 1;
        let object = object(
            self.random.u32(..3),
            self.random.choice([0, 0, 1, 1, 2, 3]).unwrap(),
            self.random.u32(..2),
        );
        let ObjectId { slot, layer, index } = object;
        let (range, assignment) = (self.range(), Epoch(self.counter));
        match self.random.u8(..100) {
            0 => Op::BeginAssignment { slot, assignment },
            1 => Op::DropSlot {
                slot,
                assignment: self
                    .bench
                    .store
                    .assignment(slot)
                    .filter(|_| self.random.bool())
                    .unwrap_or(assignment),
            },
            2 => Op::DropLayer { slot, layer },
            3 => Op::Boot { epoch: assignment },
            4..7 => Op::Barrier,
            7..35 => {
                let depth = self.random.choice([1, 1, 2, 3, 4, 4, 4]).unwrap();
                let layers: Vec<_> =
                    if depth == 1 { vec![layer] } else { (0..depth).rev().map(LayerId).collect() };
                Op::Read { slot, layers: layers.into(), index, range, with_data: self.random.u8(..4) > 0 }
            }
            35..37 => {
                let zero =
                    version(self.counter.saturating_sub(self.random.u64(..3) * 20).max(1), Content::Zero);
                Op::Write {
                    object,
                    blocks: build_at(object.index, BlockRange::OBJECT, true, |_| zero),
                    reserve_access: ReserveAccess::Ordinary,
                }
            }
            37..49 if self.merges => Op::Merge { object, into: LayerId(self.random.u64(..4)) },
            52..70 if self.replaces => self.replace(object, range),
            _ => self.write(object, range),
        }
    }

    /// As from a fill: a patchwork of any versions, or the removal of the whole object.
    fn replace(&mut self, object: ObjectId, range: BlockRange) -> Op {
        let (random, newest, mut current) = (&mut self.random, self.counter, Version::UNWRITTEN);
        let is_removal = random.u8(..8) == 0;
        let blocks =
            build_at(object.index, if is_removal { BlockRange::OBJECT } else { range }, true, |_| {
                if !is_removal && random.bool() {
                    current = any_version(random, newest);
                }
                current
            });
        Op::Replace { object, blocks, reserve_access: ReserveAccess::Ordinary }
    }

    /// Mostly one new stamp, as from a gateway; sometimes a patchwork of older ones, as from a resync.
    fn write(&mut self, object: ObjectId, range: BlockRange) -> Op {
        let (random, newest) = (&mut self.random, self.counter);
        let mut current = version(newest, if random.u8(..5) == 0 { Content::Zero } else { Content::Data });
        let is_patchwork = random.u8(..4) == 0;
        let blocks = build_at(object.index, range, true, |_| {
            if is_patchwork && random.bool() {
                current = any_version(random, newest);
            }
            current
        });
        let is_new = !is_patchwork && current.has_data();
        Op::Write {
            object,
            blocks: if is_new { Blocks::fresh(range, current.stamp, blocks.data) } else { blocks },
            reserve_access: if random.bool() { ReserveAccess::WholeReserve } else { ReserveAccess::Ordinary },
        }
    }

    /// Near the ends of the object, or around block 140, where an engine may cut its metadata.
    fn range(&mut self) -> BlockRange {
        let start = self.random.choice([0, 0, 132, 1008]).unwrap() + self.random.u16(..16);
        let longest = self.random.choice([1, 1, 1, 3, 8, 8, 24]).unwrap();
        BlockRange::new(start, OBJECT_BLOCKS.min(start + self.random.u16(1..=longest)))
    }
}

fn any_version(random: &mut Rng, newest: u64) -> Version {
    let content =
        random.choice([Content::Unwritten, Content::Damaged, Content::Zero, Content::Data, Content::Data]);
    let written = content.filter(|&content| content != Content::Unwritten);
    written.map_or(Version::UNWRITTEN, |content| version(random.u64(1..=newest), content))
}
