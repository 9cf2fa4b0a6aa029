//! Measures the store alone, on one thread and a real file, which it deletes afterwards.
//!
//! `cargo run --release -p paddock-device --example measure -- FOLDER io|cold|thin|mixed|layers|objects [COUNT] [threads]`

#[path = "../tests/common/mod.rs"]
mod common;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs};

use bytes::Bytes;
use common::{Loop, settings, write};
use fastrand::Rng;
use paddock_device::Backend;
use paddock_page_store::Settings;
use paddock_store_api::{BlockStore, Op};
use paddock_types::{BlockRange, LayerId, ObjectId, ObjectIndex, SlotId};

const CAPACITY: u64 = 10 << 40;
const PHASE: Duration = Duration::from_secs(3);

fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [folder, scenario, rest @ ..] = &arguments[..] else { panic!("name a folder and a scenario") };
    let count = rest.first().map(|count| count.parse().expect("COUNT is a number of objects"));
    let backend = rest.get(1).map(|_| Backend::Threads);
    let file = tempfile::NamedTempFile::new_in(folder).unwrap();
    // A full node's cache holds next to none of its leaves.
    let cache_bytes = if scenario == "cold" { 0 } else { settings(CAPACITY).cache_bytes };
    let node = Loop::open(file.path(), Settings { cache_bytes, ..settings(CAPACITY) }, backend);
    println!("{:?} backend; empty: {}", node.driver.backend(), footprint(file.path()));
    match scenario.as_str() {
        "mixed" => mixed(node, count.unwrap_or(512), file.path()),
        "io" | "cold" => io(node, count.unwrap_or(512)),
        "thin" => thin(node, count.unwrap_or(2048)),
        "layers" => layers(node, count.unwrap_or(64)),
        "objects" => objects(node, count.unwrap_or(2_500_000), file.path()),
        other => panic!("there is no scenario {other}"),
    }
}

/// Large and small I/O over full objects.
fn io(mut node: Loop, objects: u64) {
    let (large, small) = (noise(1 << 20), noise(4096));
    let quarter = |nth: u64| (object(nth / 4 % objects, 0), blocks(nth % 4 * 256, 256));
    let large_write = |base| {
        let large = large.clone();
        move |nth| write(quarter(nth).0, quarter(nth).1, base + nth, large.clone())
    };
    measure(&mut node, "1 MiB first write", 4, Some(objects * 4), large_write(1));
    measure(&mut node, "1 MiB overwrite", 4, None, large_write(1 << 20));
    measure(&mut node, "1 MiB read", 4, None, |nth| read(quarter(nth).0, quarter(nth).1, 1));
    let mut random = Rng::with_seed(1);
    let mut anywhere = || (object(random.u64(..objects), 0), blocks(random.u64(..1024), 1));
    for depth in [1, 32, 256] {
        measure(&mut node, "4 KiB write", depth, None, |nth| {
            let (object, range) = anywhere();
            write(object, range, (depth << 32) + nth, small.clone())
        });
        measure(&mut node, "4 KiB read", depth, None, |_| {
            let (object, range) = anywhere();
            read(object, range, 1)
        });
    }
}

/// Small writes to blocks that were never written, and zeroes among them.
fn thin(mut node: Loop, objects: u64) {
    let (small, mut random) = (noise(4096), Rng::with_seed(1));
    for (name, depth) in [("first touch", 4), ("first touch", 32), ("a tenth zeroes", 4)] {
        measure(&mut node, name, depth, None, |nth| {
            let data = if name != "first touch" && nth % 10 == 0 { Bytes::new() } else { small.clone() };
            write(object(random.u64(..objects), 0), blocks(random.u64(..1024), 1), 1 + nth, data)
        });
    }
}

/// Skewed traffic of many sizes over full objects, what that does to large reads, and a start after a kill.
fn mixed(mut node: Loop, objects: u64, path: &Path) {
    let (data, mut random, mut sequence) = (noise(4 << 20), Rng::with_seed(1), 1);
    measure(&mut node, "fill", 2, Some(objects), |nth| {
        write(object(nth, 0), BlockRange::OBJECT, 1, data.clone())
    });
    println!("filled: {}", footprint(path));
    // The first of each pair is there to reach a steady state.
    for (name, is_mixed) in [("4 KiB write", false), ("4 KiB write", false), ("mixed", true), ("mixed", true)]
    {
        measure(&mut node, name, 256, Some(objects * 512), |_| {
            let (object, range) = if is_mixed {
                skewed(&mut random, objects)
            } else {
                (object(random.u64(..objects), 0), blocks(random.u64(..1024), 1))
            };
            sequence += 1;
            if is_mixed && random.f64() < 0.6 {
                return read(object, range, 1);
            }
            write(object, range, sequence, data.slice(..range.bytes()))
        });
    }
    measure(&mut node, "1 MiB read", 4, None, |nth| {
        read(object(nth / 4 % objects, 0), blocks(nth % 4 * 256, 256), 1)
    });
    reopen(node, path);
}

/// From 4 to 256 KiB, at a block drawn by Zipf's law with exponent 0.9. The hot ones are scattered.
fn skewed(random: &mut Rng, objects: u64) -> (ObjectId, BlockRange) {
    let count = match random.u8(..100) {
        0..70 => 1,
        70..90 => 4,
        90..99 => 16,
        _ => 64,
    };
    let rank = (1.0 + random.f64() * (((objects * 1024) as f64).powf(0.1) - 1.0)).powi(10);
    let mut place = Rng::with_seed(rank.floor().to_bits());
    (object(place.u64(..objects), 0), blocks(place.u64(..=1024 - u64::from(count)), count))
}

/// A full base layer under 31 layers that have each changed 1% of every object.
fn layers(mut node: Loop, objects: u64) {
    let (whole, small, mut random) = (noise(4 << 20), noise(4096), Rng::with_seed(1));
    measure(&mut node, "base layer", 2, Some(objects), |nth| {
        write(object(nth, 0), BlockRange::OBJECT, 1, whole.clone())
    });
    measure(&mut node, "31 layers", 32, Some(objects * 310), |nth| {
        let object = object(nth % objects, 1 + nth / objects / 10);
        write(object, blocks(random.u64(..1024), 1), 2 + nth, small.clone())
    });
    for (name, layers) in [("read 1 layer", 1), ("read 32 layers", 32)].repeat(2) {
        measure(&mut node, name, 32, None, |_| {
            read(object(random.u64(..objects), 0), blocks(random.u64(..1024), 1), layers)
        });
    }
}

/// Many objects with one zero stamp each, rewritten at random, and a start after a kill.
fn objects(mut node: Loop, objects: u64, path: &Path) {
    let mut random = Rng::with_seed(1);
    let zero = |nth, sequence| write(object(nth, 0), blocks(0, 1), sequence, Bytes::new());
    measure(&mut node, "create", 64, Some(objects), |nth| zero(nth, 1));
    measure(&mut node, "rewrite", 64, Some(objects), |nth| zero(random.u64(..objects), 2 + nth));
    reopen(node, path);
}

fn reopen(node: Loop, path: &Path) {
    println!("running: {}", footprint(path));
    drop(node);
    let began = Instant::now();
    let _node = Loop::open(path, settings(CAPACITY), None);
    println!("opened again in {:.2?}: {}", began.elapsed(), footprint(path));
}

/// Keeps `depth` operations outstanding, until `count` are done or the phase is over.
fn measure(node: &mut Loop, name: &str, depth: u64, count: Option<u64>, mut next: impl FnMut(u64) -> Op) {
    let (began, cpu, work) = (Instant::now(), cpu_time(), device_work());
    let (mut submitted, mut latencies) = (0, Vec::new());
    let micros = || u32::try_from(began.elapsed().as_micros()).unwrap();
    loop {
        let goes_on = |submitted| count.map_or(began.elapsed() < PHASE, |count| submitted < count);
        while submitted < latencies.len() as u64 + depth && goes_on(submitted) {
            node.store.submit(micros().into(), next(submitted));
            submitted += 1;
        }
        if submitted == latencies.len() as u64 {
            break;
        }
        node.turn(PHASE, |since, _| latencies.push(micros() - u32::try_from(since).unwrap()));
    }
    let (elapsed, done) = (began.elapsed(), submitted as f64);
    let after = device_work();
    let [reads, writes, kib] = [0, 1, 2].map(|nth| (after[nth] - work[nth]) as f64 / done);
    latencies.sort_unstable();
    let [median, tail, longest] =
        [500, 999, 1000].map(|per_mille| latencies[(latencies.len() - 1) * per_mille / 1000]);
    println!(
        "{name:<18} depth {depth:<3} {:>8.0}/s  CPU {:>6.1} µs  {reads:.2} reads  {writes:.2} writes of {kib:.1} KiB  p50 {median} p99.9 {tail} max {longest} µs",
        done / elapsed.as_secs_f64(),
        (cpu_time() - cpu).as_secs_f64() * 1e6 / done,
    );
}

/// As on a real node, the objects are spread over some 1,300 slots and many disks.
fn object(nth: u64, layer: u64) -> ObjectId {
    let (slot, index) = (u32::try_from(nth % 1300).unwrap(), u32::try_from(nth / 1300).unwrap());
    ObjectId {
        slot: SlotId(slot * 200),
        layer: LayerId(u64::from(slot) * 32 + layer),
        index: ObjectIndex(index),
    }
}

fn blocks(start: u64, count: u16) -> BlockRange {
    let start = u16::try_from(start).unwrap();
    BlockRange::new(start, start + count)
}

fn read(ObjectId { slot, layer, index }: ObjectId, range: BlockRange, layers: u64) -> Op {
    let layers = (layer.0..layer.0 + layers).rev().map(LayerId).collect();
    Op::Read { slot, layers, index, range, with_data: true }
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    Rng::with_seed(2).fill(&mut bytes);
    bytes.into()
}

fn footprint(path: &Path) -> String {
    let [now, peak] = ["VmRSS:", "VmHWM:"].map(|name| field("/proc/self/status", name) >> 10);
    format!(
        "{now} MiB of memory (peak {peak}), {} KiB on the drive",
        fs::metadata(path).unwrap().blocks() / 2
    )
}

/// Reads, writes and KiB written: by the folder's device for anybody, or else by our system calls.
fn device_work() -> [u64; 3] {
    let device = fs::metadata(env::args().nth(1).unwrap()).unwrap().dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let Ok(stat) = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")) else {
        let [reads, writes, bytes] = ["syscr:", "syscw:", "wchar:"].map(|name| field("/proc/self/io", name));
        return [reads, writes, bytes >> 10];
    };
    let fields: Vec<u64> = stat.split_whitespace().map(|field| field.parse().unwrap()).collect();
    [fields[0], fields[4], fields[6] / 2]
}

fn field(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(file).unwrap();
    text.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap().parse().unwrap()
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}
