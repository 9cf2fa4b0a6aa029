//! Puts a load on a store, and says what each operation has cost.

use std::fmt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Generation, LayerId, OBJECT_BYTES, ObjectId, ObjectIndex,
    ReserveAccess, SlotId, Stamp, Version,
};

use crate::common::{Loop, settings};
use crate::device::LoopDevice;

/// A real drive has some 1,300, each with many leaves. A small device needs fewer for its slots to have any.
const SLOTS: u64 = 64;

/// A store that holds whole objects in one layer, and perhaps some blocks in others.
pub(crate) struct Filled<'a> {
    pub(crate) node: Loop,
    pub(crate) guest: Guest,
    device: &'a LoopDevice,
}

/// Draws operations.
pub(crate) struct Guest {
    pub(crate) objects: u64,
    /// The layer that it writes.
    pub(crate) layer: u64,
    random: Rng,
    pub(crate) generation: Generation,
    sequence: u64,
    noise: Bytes,
}

#[derive(Clone, Copy)]
pub(crate) enum Until {
    Count(u64),
    Time(Duration),
}

/// Rates are for a second, and the other figures for an operation.
#[derive(Clone, Copy)]
pub(crate) struct Figures {
    pub(crate) rate: f64,
    cpu_micros: f64,
    device_reads: f64,
    device_writes: f64,
    pub(crate) written_kib: f64,
    pub(crate) longest: Duration,
}

impl<'a> Filled<'a> {
    /// Formats the device, and fills this much of it in order.
    pub(crate) fn new(device: &'a LoopDevice, percent: u64) -> Self {
        device.erase();
        let node = Loop::open(&device.path, settings(u64::MAX), None);
        let objects = node.store.capacity_bytes() * percent / 100 / OBJECT_BYTES;
        let (mut random, mut noise) = (Rng::with_seed(1), vec![0; BlockRange::OBJECT.bytes()]);
        random.fill(&mut noise);
        let guest = Guest {
            objects,
            layer: 0,
            random,
            generation: Generation(1 << 20),
            sequence: 1 << 22,
            noise: noise.into(),
        };
        let mut filled = Self { node, guest, device };
        filled.run(4, Until::Count(4 * objects), |guest, nth| guest.write(guest.mebibyte(nth)));
        filled
    }

    /// Keeps `depth` operations outstanding.
    pub(crate) fn run(&mut self, depth: u64, until: Until, next: impl Fn(&mut Guest, u64) -> Op) -> Figures {
        let (began, cpu, work) = (Instant::now(), cpu_time(), self.device.work());
        let (mut submitted, mut finished, mut longest, mut oldest) = (0, 0, 0, u64::MAX);
        loop {
            let now = began.elapsed();
            let micros = u64::try_from(now.as_micros()).unwrap();
            (longest, oldest) = (micros.saturating_sub(oldest).max(longest), u64::MAX);
            let end = match until {
                Until::Count(count) => count,
                Until::Time(end) if now < end => u64::MAX,
                Until::Time(_) => submitted,
            };
            while submitted < end.min(finished + depth) {
                self.node.store.submit(micros, next(&mut self.guest, submitted));
                submitted += 1;
            }
            if submitted == finished {
                break;
            }
            self.node.turn(Duration::from_secs(1), |since, done| {
                assert!(
                    !matches!(done, Done::Blocks(it) if it.data.len() != it.range().bytes()),
                    "data is lost"
                );
                (finished, oldest) = (finished + 1, oldest.min(since));
            });
        }
        let (count, after) = (finished as f64, self.device.work());
        let [device_reads, device_writes, written_kib] =
            [0, 1, 2].map(|it| (after[it] - work[it]) as f64 / count);
        Figures {
            rate: count / began.elapsed().as_secs_f64(),
            cpu_micros: (cpu_time() - cpu).as_secs_f64() * 1e6 / count,
            device_reads,
            device_writes,
            written_kib,
            longest: Duration::from_micros(longest),
        }
    }
}

impl Guest {
    pub(crate) fn write(&mut self, (object, range): (u64, BlockRange)) -> Op {
        self.sequence += 1;
        let version = Version::untagged(Stamp { generation: self.generation, sequence: self.sequence });
        let blocks = Blocks::uniform(range, version, self.noise.slice(..range.bytes()));
        Op::Write { object: object_id(object, self.layer), blocks, reserve_access: ReserveAccess::Ordinary }
    }

    pub(crate) fn read(&self, (object, range): (u64, BlockRange)) -> Op {
        let ObjectId { slot, layer, index } = object_id(object, 0);
        Op::Read { slot, layers: [layer].into_iter().collect(), index, range, with_data: true }
    }

    pub(crate) fn write_anywhere(&mut self, count: u16) -> Op {
        let place = self.anywhere(count);
        self.write(place)
    }

    pub(crate) fn read_anywhere(&mut self, count: u16) -> Op {
        let place = self.anywhere(count);
        self.read(place)
    }

    /// From 4 to 256 KiB, at a block drawn by Zipf's law with exponent 0.9. The hot ones are scattered.
    pub(crate) fn write_skewed(&mut self) -> Op {
        let count = match self.random.u8(..100) {
            0..70 => 1,
            70..90 => 4,
            90..99 => 16,
            _ => 64,
        };
        let rank = (1.0 + self.random.f64() * (((self.objects * 1024) as f64).powf(0.1) - 1.0)).powi(10);
        let mut place = Rng::with_seed(rank.floor().to_bits());
        let start = place.u16(..=1024 - count);
        self.write((place.u64(..self.objects), BlockRange::new(start, start + count)))
    }

    fn anywhere(&mut self, count: u16) -> (u64, BlockRange) {
        let start = self.random.u16(..1024 / count) * count;
        (self.random.u64(..self.objects), BlockRange::new(start, start + count))
    }

    fn mebibyte(&self, nth: u64) -> (u64, BlockRange) {
        let start = (nth % 4) as u16 * 256;
        (nth / 4 % self.objects, BlockRange::new(start, start + 256))
    }
}

/// Zeroes each block of an object under a stamp of its own, which takes as much of a leaf as a lone block of data does.
pub(crate) fn scattered_zeroes(nth: u64) -> Op {
    let mut blocks = BlocksBuilder::new(0);
    for sequence in (1..=1024_u64).map(|block| block.reverse_bits() | block) {
        blocks.push(Version::zero(Stamp { generation: Generation(sequence >> 2), sequence }), None);
    }
    Op::Write { object: object_id(nth, 0), blocks: blocks.finish(), reserve_access: ReserveAccess::Ordinary }
}

pub(crate) fn object_id(nth: u64, layer: u64) -> ObjectId {
    let (slot, index) = (u32::try_from(nth % SLOTS).unwrap(), u32::try_from(nth / SLOTS).unwrap());
    ObjectId { slot: SlotId(slot * 200), layer: LayerId(1000 + layer), index: ObjectIndex(index) }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, cpu_micros, device_reads, device_writes, written_kib, longest } = self;
        write!(
            f,
            "{rate:.0}/s, {cpu_micros:.1} µs of CPU, {device_reads:.2} reads, {device_writes:.2} writes, \
             {written_kib:.1} KiB, longest {longest:.0?}"
        )
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}
