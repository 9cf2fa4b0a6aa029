//! Measures the store against its targets: alone, on one thread, on a loop device whose image is in `FOLDER`.
//!
//! `cargo run --release -p paddock-device --example measure -- FOLDER [PART...]`
//!
//! It needs root, `fio` and 5 GiB in the folder. Without a part it runs all but `stalls`, which takes ten minutes.

#[path = "../../tests/common/mod.rs"]
#[expect(dead_code, reason = "the tests need more of it")]
mod common;
mod device;
mod load;

use std::fmt::Display;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};
use std::{env, fs};

use paddock_device::StoreFile;
use paddock_page_store::write_dummy;
use paddock_store_api::{BlockStore, Op};
use paddock_types::{Generation, OBJECT_BYTES};

use self::common::{Loop, settings};
use self::device::LoopDevice;
use self::load::{Figures, Filled, Until, object_id, scattered_zeroes};

type Part = (&'static str, fn(&Path));
const PARTS: [Part; 7] = [
    ("space", space),
    ("fresh", fresh),
    ("cold", cold),
    ("aged", aged),
    ("skewed", skewed),
    ("start", start),
    ("stalls", stalls),
];

const DEVICE_BYTES: u64 = 4 << 30;
const DEPTH: u64 = 128;
const PHASE: Duration = Duration::from_secs(1);
/// What a node gives each store by default.
const MEMORY_BYTES: u64 = 160 << 20;
const HUGE_BYTES: u64 = 15_000_000_000_000;
const DEVICE_TO_START: &str = "MEASURE_DEVICE_TO_START";

enum Target {
    AtMost(f64),
    AtLeast(f64),
    None,
}

fn main() -> ExitCode {
    let arguments: Vec<_> = env::args().skip(1).collect();
    if let Some(device) = env::var_os(DEVICE_TO_START) {
        time_start(device.as_ref());
        return ExitCode::SUCCESS;
    }
    let find = |name: &String| PARTS.into_iter().find(|part| part.0 == name);
    let parts: Option<Vec<_>> = arguments.iter().skip(1).map(find).collect();
    let Some((folder, parts)) = arguments.first().map(Path::new).filter(|it| it.is_dir()).zip(parts) else {
        eprintln!("name a folder, and any of these parts: {}", PARTS.map(|part| part.0).join(", "));
        return ExitCode::FAILURE;
    };
    let parts = if parts.is_empty() { &PARTS[..PARTS.len() - 1] } else { &parts };
    parts.iter().for_each(|(_, part)| part(folder));
    ExitCode::SUCCESS
}

/// Lone blocks over a snapshot, and the snapshot's removal.
fn space(folder: &Path) {
    let device = LoopDevice::new(folder, DEVICE_BYTES, 0);
    let mut store = Filled::new(&device, 25);
    as_if_over(&mut store, 1 << 40);
    let (objects, before) = (store.guest.objects, settled_bytes(&mut store));
    store.guest.layer = 1;
    let used = store.node.store.used_bytes();
    store.run(DEPTH, Until::Count(30 * objects), |guest, _| guest.write_anywhere(1));
    let blocks = (store.node.store.used_bytes() - used) / 4096;
    let kib = (settled_bytes(&mut store) - before) as f64 / 1024.0 / blocks as f64;
    row("KiB of space for a lone block over a snapshot", kib, Target::AtMost(4.1), "");

    let merge = |_: &mut _, nth| Op::Merge { object: object_id(nth, 1), into: object_id(nth, 0).layer };
    let merged = store.run(16, Until::Count(objects), merge);
    row("KiB of metadata written to merge an object of 4,096 KiB", merged.written_kib, Target::None, merged);
}

/// A store that is a quarter full, with all its map in memory. Each round has fio first, and then a new store.
fn fresh(folder: &Path) {
    let device = LoopDevice::new(folder, DEVICE_BYTES, DEVICE_BYTES);
    let rounds = [(); 3].map(|()| {
        let bare = ["randwrite", "randread"].map(|pattern| device.fio(pattern, DEPTH, PHASE));
        let store = &mut Filled::new(&device, 25);
        let (large, medium) = (writes(store, 256, 4), writes(store, 16, 16));
        age(store, 2);
        (bare, [writes(store, 1, DEPTH), reads(store, 1, DEPTH), writes(store, 1, 1), medium, large])
    });
    let [deep, read, lone, medium, large] = [0, 1, 2, 3, 4].map(|job| median(rounds.map(|it| it.1[job])));
    row("KiB written for a 4 KiB write, one after another", lone.written_kib, Target::AtMost(9.0), lone);
    row("KiB written for a 4 KiB write, at depth", deep.written_kib, Target::AtMost(5.0), deep);
    row("KiB written for a random 64 KiB write", medium.written_kib, Target::AtMost(70.0), medium);
    row("1 MiB writes a second", large.rate, Target::None, large);
    for (job, name, figures, least) in [(0, "writes", deep, 75.0), (1, "reads", read, 80.0)] {
        let mut shares = rounds.map(|(bare, own)| 100.0 * own[job].rate / bare[job]);
        shares.sort_by(f64::total_cmp);
        let detail = format!("{:.0} to {:.0}%; {figures}", shares[0], shares[2]);
        row(&format!("4 KiB {name}, % of fio's"), shares[1], Target::AtLeast(least), detail);
    }
}

/// The map is that of 75 GiB of scattered blocks, and has only as much memory as if guests used many TiB evenly.
fn cold(folder: &Path) {
    let device = LoopDevice::new(folder, 32 * DEVICE_BYTES, DEVICE_BYTES);
    let store = &mut Filled::new(&device, 0);
    store.guest.objects = (75 << 30) / OBJECT_BYTES;
    as_if_over(store, 1 << 40);
    store.run(4, Until::Count(store.guest.objects), |_, nth| scattered_zeroes(nth));
    store.guest.generation = Generation(u64::MAX);
    for tib in [1, 12] {
        as_if_over(store, tib << 40);
        // The first round reaches a steady state.
        let [_, rounds @ ..] =
            [(); 4].map(|()| store.run(DEPTH, Until::Count(70_000), |it, _| it.write_anywhere(1)));
        let written = median(rounds);
        row(&format!("4 KiB writes a second, as if over {tib} TiB"), written.rate, Target::None, written);
    }
}

/// The worst ageing: 85% full, and every block overwritten by itself. Two stores take turns.
fn aged(folder: &Path) {
    let devices = [(); 2].map(|()| LoopDevice::new(folder, DEVICE_BYTES / 2, DEVICE_BYTES / 2));
    let mut stores = [Filled::new(&devices[0], 25), Filled::new(&devices[1], 85)];
    age(&mut stores[1], 4);
    let mut in_turn = |job: fn(&mut Filled) -> Figures| {
        let rounds = [(); 3].map(|()| stores.each_mut().map(job));
        [0, 1].map(|store| median(rounds.map(|round| round[store])))
    };
    let [fresh, aged] = in_turn(|store| reads(store, 256, 4));
    row("1 MiB reads a second, fresh", fresh.rate, Target::None, fresh);
    row("1 MiB reads a second, 85% full and aged", aged.rate, Target::None, aged);
    let [fresh, aged] = in_turn(|store| writes(store, 1, DEPTH));
    let percent = 100.0 * aged.rate / fresh.rate;
    row("4 KiB writes, 85% full and aged, % of fresh", percent, Target::AtLeast(60.0), aged);
}

/// Likelier ageing: writes of many sizes, most of them to a few places, of four times the data in all.
fn skewed(folder: &Path) {
    let device = LoopDevice::new(folder, DEVICE_BYTES, DEVICE_BYTES);
    for percent in [50, 85] {
        let store = &mut Filled::new(&device, percent);
        let count = Until::Count(store.guest.objects * 600);
        let [_, mixed] = [(); 2].map(|()| store.run(32, count, |guest, _| guest.write_skewed()));
        let (read, written) =
            (reads(store, 256, 4), store.run(4, Until::Count(200), |it, _| it.write_anywhere(256)));
        for (name, figures) in
            [("skewed writes", mixed), ("then 1 MiB reads", read), ("then 1 MiB writes", written)]
        {
            row(&format!("{name} a second, {percent}% full"), figures.rate, Target::None, figures);
        }
    }
}

/// The start of a full drive that was never closed. It is a dummy: only its journal is there.
fn start(folder: &Path) {
    let device = LoopDevice::new(folder, HUGE_BYTES, 0);
    device.erase();
    write_dummy(&mut StoreFile::open(&device.path).unwrap(), &settings(u64::MAX)).unwrap();
    // A new process has yet to get its memory from the kernel, as after a kill.
    assert!(
        Command::new(env::current_exe().unwrap())
            .env(DEVICE_TO_START, &device.path)
            .status()
            .unwrap()
            .success()
    );
}

fn time_start(device: &Path) {
    let (began, settings) = (Instant::now(), settings(u64::MAX));
    let node = Loop::open(device, settings, None);
    let (seconds, terabytes) = (began.elapsed().as_secs_f64(), node.store.used_bytes() as f64 / 1e12);
    row(
        "seconds to start a full 15 TB drive",
        seconds,
        Target::AtMost(10.0),
        format!("{terabytes:.1} TB of data"),
    );

    let status = fs::read_to_string("/proc/self/status").unwrap();
    let [all, peak] = ["RssAnon:", "VmHWM:"].map(|name| {
        status.split_whitespace().skip_while(|&word| word != name).nth(1).unwrap().parse::<f64>().unwrap()
            / 1024.0
    });
    let (deltas, tib) = ((settings.delta_bytes >> 20) as f64, HUGE_BYTES as f64 / 2_f64.powi(40));
    let detail = format!("{all:.0} MiB with {deltas} of deltas, which can be set; at most {peak:.0}");
    row(
        "MiB of index for each TiB, with seven snapshots",
        (all - deltas) / tib,
        Target::AtMost(128.0),
        detail,
    );
}

/// Ten minutes of small and skewed writes at 85% full, while leaves are flushed all the time.
fn stalls(folder: &Path) {
    let device = LoopDevice::new(folder, DEVICE_BYTES, DEVICE_BYTES);
    let store = &mut Filled::new(&device, 85);
    as_if_over(store, 1 << 40);
    let (figures, probe) = device.probe(|| {
        store.run(32, Until::Time(Duration::from_secs(600)), |guest, nth| match nth % 2 {
            0 => guest.write_anywhere(1),
            _ => guest.write_skewed(),
        })
    });
    let [longest, probe] = [figures.longest, probe].map(|time| time.as_secs_f64() * 1000.0);
    row("ms for the longest write in ten minutes, 85% full", longest, Target::AtMost(100.0), figures);
    row("ms for the longest bare probe meanwhile", probe, Target::None, "");
}

fn writes(store: &mut Filled, blocks: u16, depth: u64) -> Figures {
    store.run(depth, Until::Time(PHASE), |guest, _| guest.write_anywhere(blocks))
}

fn reads(store: &mut Filled, blocks: u16, depth: u64) -> Figures {
    store.run(depth, Until::Time(PHASE), |guest, _| guest.read_anywhere(blocks))
}

/// Overwrites random single blocks, each this many times on average.
fn age(store: &mut Filled, times: u64) {
    store.run(DEPTH, Until::Count(times * store.guest.objects * 1024), |guest, _| guest.write_anywhere(1));
}

/// Leaves the store the share of its default memory that its data would have among this much.
fn as_if_over(store: &mut Filled, bytes: u64) {
    store.node.store.set_memory(MEMORY_BYTES * store.guest.objects / (bytes / OBJECT_BYTES));
}

/// The space that the store takes once its journal has been written anew.
fn settled_bytes(store: &mut Filled) -> u64 {
    store.node.store.prepare_scrub();
    while store.node.store.is_preparing_scrub() {
        store.node.turn(Duration::from_millis(1), |_, _| {});
    }
    store.node.store.occupied_bytes()
}

fn median(mut rounds: [Figures; 3]) -> Figures {
    rounds.sort_by(|a, b| a.rate.total_cmp(&b.rate));
    rounds[1]
}

fn row(name: &str, value: f64, target: Target, detail: impl Display) {
    let verdict = |is_met| if is_met { "met" } else { "MISSED" };
    let target = match target {
        Target::AtMost(most) => format!("at most {most}: {}", verdict(value <= most)),
        Target::AtLeast(least) => format!("at least {least}: {}", verdict(value >= least)),
        Target::None => String::new(),
    };
    let decimals = if value < 200.0 { 2 } else { 0 };
    println!("{name:<56} {value:>8.decimals$}  {target:<20} {detail}");
}
