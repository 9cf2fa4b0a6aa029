//! What the engine takes of its device, and writes to it. Run these with `--nocapture` to see the figures.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use fastrand::Rng;
use paddock_page_store::{Settings, Store, log, write_dummy};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, Outcome, Requester};
use paddock_store_conformance::bench::{MIB, read, version, write};
use paddock_store_conformance::model::{build_at, object};
use paddock_types::Content::{Data, Zero};
use paddock_types::{BlockRange, ReserveAccess};

use crate::{Bench, checkpoint, settings};

#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub(crate) written_bytes: usize,
    pub(crate) writes: usize,
    pub(crate) reads: usize,
    discards: usize,
}

/// Performs the operations, `depth` at a time.
fn perform(bench: &mut Bench, depth: usize, ops: impl Iterator<Item = Op>) -> Traffic {
    perform_for(Requester::Local, bench, depth, ops)
}

pub(crate) fn perform_for(
    requester: Requester,
    bench: &mut Bench,
    depth: usize,
    ops: impl Iterator<Item = Op>,
) -> Traffic {
    let (mut traffic, mut ops) = (Traffic::default(), ops.peekable());
    while ops.peek().is_some() {
        ops.by_ref().take(depth).for_each(|op| bench.store.submit_for(requester, 0, op));
        while let Some(io) = bench.store.poll_io().or_else(|| bench.store.poll_background_io()) {
            match &io.action {
                Action::Write { parts, .. } => {
                    traffic.writes += 1;
                    traffic.written_bytes += parts.iter().map(|it| it.len()).sum::<usize>()
                }
                Action::Read { .. } => traffic.reads += 1,
                Action::Discard { .. } => traffic.discards += 1,
                _ => {}
            }
            bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        }
        assert!(std::iter::from_fn(|| bench.store.poll_done()).all(|(_, result)| result.is_ok()));
    }
    traffic
}

/// A large store with 128 MiB of data.
fn filled(settings: Settings) -> Bench {
    let mut bench = Bench::new(settings);
    perform(
        &mut bench,
        1,
        (0..32).map(|index| write(object(index % 8, 0, index), 0..1024, version(1, Data))),
    );
    bench
}

#[test]
fn a_block_is_written_once() {
    let encrypted = Settings { log: log::Settings::default(), ..settings(64 << 30) };
    let jobs = [
        ("4 KiB, one after another, plain", Settings { encryption: None, ..encrypted }, 1, 1, 13.0),
        // Its frame carries it too, and has a page of parity.
        ("4 KiB, one after another", encrypted, 1, 1, 17.0),
        ("4 KiB, 32 at a time", encrypted, 1, 32, 5.0),
        ("64 KiB, 16 at a time", encrypted, 16, 16, 70.0),
    ];
    for (job, settings, blocks, depth, most) in jobs {
        let (mut bench, mut random, count) =
            (filled(settings), Rng::with_seed(1), 40_000 / u32::from(blocks));
        let ops = (0..count).map(|number| {
            let (index, start) = (random.u32(..32), random.u16(..1024 / blocks) * blocks);
            write(object(index % 8, 0, index), start..start + blocks, version(2 + u64::from(number), Data))
        });
        let kibibytes = perform(&mut bench, depth, ops).written_bytes as f64 / 1024.0 / f64::from(count);
        println!("{job}: {kibibytes:.2} KiB written for each");
        assert!(kibibytes < most, "{job}: {kibibytes:.2} KiB");
    }
}

#[test]
fn a_lone_block_takes_little_more_than_its_page() {
    for (job, objects, most) in [("over a snapshot", 32, 4.1), ("each in an object of its own", 20_000, 4.1)]
    {
        let mut bench = filled(Settings { delta_bytes: 64 << 10, ..settings(64 << 30) });
        checkpoint(&mut bench);
        let before = bench.store.occupied_bytes();
        let mut blocks =
            Vec::from_iter((0..20_000).map(|number| (number % objects, number / objects * 7 % 1024)));
        Rng::with_seed(1).shuffle(&mut blocks);
        let ops = (100_000..).zip(blocks).map(|(sequence, (index, block))| {
            let block = u16::try_from(block).unwrap();
            write(object(index % 8, 1, index), block..block + 1, version(sequence, Data))
        });
        perform(&mut bench, 32, ops);
        checkpoint(&mut bench);
        let kibibytes = (bench.store.occupied_bytes() - before) as f64 / 1024.0 / 20_000.0;
        println!("{job}: {kibibytes:.3} KiB for each block");
        assert!(kibibytes < most, "{job}: {kibibytes:.3} KiB");
    }
}

#[test]
fn a_cold_read_through_eight_layers_mostly_reads_one_leaf() {
    let (mut bench, mut random) =
        (filled(Settings { delta_bytes: 0, cache_bytes: 0, ..settings(1024 * MIB) }), Rng::with_seed(1));
    let ops = (0..7 * 32 * 30).map(|number| {
        let (layer, index, block) = (1 + number / (32 * 30), random.u32(..32), random.u16(..1024));
        write(object(index % 8, layer, index), block..block + 1, version(2 + number, Data))
    });
    perform(&mut bench, 32, ops);
    let ops = (0..1000).map(|_| {
        let (index, block) = (random.u32(..32), random.u16(..1024));
        let mut op = read(object(index % 8, 0, index), BlockRange::new(block, block + 1));
        if let Op::Read { layers, .. } = &mut op {
            layers.extend((1..8).map(paddock_types::LayerId));
        }
        op
    });
    let reads = perform(&mut bench, 1, ops).reads;
    println!("{reads} device reads for 1,000 blocks");
    assert!((1900..2400).contains(&reads), "{reads}");
}

#[test]
fn a_write_anywhere_in_a_large_map_mostly_reads_its_leaf_once_and_outlasts_a_loss_of_power() {
    let mut bench =
        Bench::new(Settings { delta_bytes: 4 << 10, cache_bytes: 256 << 10, ..settings(64 << 30) });
    let scattered = |index| {
        let (object, zero) = (object(index % 8, 0, index), |block| {
            version(u64::from(block + 1) << 52 | u64::from(block), Zero)
        });
        Op::Write {
            object,
            blocks: build_at(object.index, BlockRange::OBJECT, true, zero),
            reserve_access: ReserveAccess::Ordinary,
        }
    };
    perform(&mut bench, 1, (0..400).map(scattered));
    let (mut random, mut written) = (Rng::with_seed(1), BTreeMap::new());
    let mut ops = (1 << 63..).map(|sequence| {
        let (index, block) = (random.u32(..400), random.u16(..1024));
        written.insert((index, block), version(sequence, Data));
        write(object(index % 8, 0, index), block..block + 1, version(sequence, Data))
    });
    let [_, reads] = [(); 2].map(|()| perform(&mut bench, 16, ops.by_ref().take(2000)).reads);
    println!("{reads} device reads for 2,000 writes");
    assert!((1800..2800).contains(&reads), "{reads}");

    bench.lose_power();
    bench.store.check_index();
    for ((index, block), version) in written {
        let (object, range) = (object(index % 8, 0, index), BlockRange::new(block, block + 1));
        assert!(bench.read(object, range) == Ok(build_at(object.index, range, true, |_| version)));
    }
    assert_eq!(bench.store.leaked_bytes(), 0);
}

#[test]
fn a_stream_of_overwrites_sends_few_discards() {
    let mut bench = Bench::on(MemoryDevice::fixed(1, 1024 * MIB), settings(u64::MAX));
    let ops = (0..160)
        .map(|number| write(object(0, 0, number % 16), 0..1024, version(1 + u64::from(number), Data)));
    let discards = perform(&mut bench, 1, ops).discards;
    assert!(discards < 5, "{discards}");
}

/// Counts how often a start waits for reads, and how many it asks for.
struct Counting {
    device: MemoryDevice,
    waits: usize,
    reads: usize,
    most_bytes_at_once: u64,
}

impl Counting {
    fn new(device: MemoryDevice) -> Self {
        Self { device, waits: 0, reads: 0, most_bytes_at_once: 0 }
    }
}

impl Device for Counting {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        self.device.perform(action)
    }

    fn read_all(&mut self, ranges: &[Range<u64>]) -> io::Result<Vec<Outcome>> {
        (self.waits, self.reads) = (self.waits + 1, self.reads + ranges.len());
        self.most_bytes_at_once =
            self.most_bytes_at_once.max(ranges.iter().map(|it| it.end - it.start).sum());
        self.device.read_all(ranges)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}

#[test]
fn a_start_reads_a_long_journal_in_few_requests_and_side_by_side() {
    let (mut device, settings) =
        (MemoryDevice::fixed(1, 256 << 30), Settings { delta_bytes: MIB, ..settings(u64::MAX) });
    write_dummy(&mut device, &settings).unwrap();
    let (pages, mut device) = (device.pages().len() / 2, Counting::new(device));
    let store = Store::open(&mut device, settings).unwrap();
    store.check_index();
    let Counting { waits, reads, .. } = device;
    println!("{pages} pages in {reads} reads and {waits} waits");
    assert!(store.used_bytes() > 230 << 30 && pages > 5000 && reads < pages / 8 && waits < 30);
}

#[test]
fn a_start_does_not_read_the_whole_ring_into_memory() {
    let settings = Settings { ring_bytes: 16 * MIB, ..settings(u64::MAX) };
    let mut device = Counting::new(MemoryDevice::fixed(1, 8 << 30));
    for _ in ["formats", "recovers"] {
        Store::open(&mut device, settings).unwrap();
    }
    assert!((MIB..=2 * MIB).contains(&device.most_bytes_at_once), "{}", device.most_bytes_at_once);
}
