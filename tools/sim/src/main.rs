//! `cargo sim`: runs seeds on every core, and reports what happened in them.

use std::error::Error;
use std::num::{NonZeroUsize, ParseIntError};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{fs, io, thread};

use clap::Parser;
use paddock_sim::{Aim, Detail, Feature, Features, Totals, Trace};

/// The cores allocate a great deal, on every thread at once, which mimalloc handles faster than the system's
/// allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole Paddock clusters through seeded faults, and checks every promise.
#[derive(Parser)]
#[command(name = "cargo sim")]
struct Arguments {
    /// One seed, or a range without its end.
    #[arg(long, default_value = "0..1000", value_parser = seeds)]
    seeds: Range<u64>,
    // Off by default, because it skips the other seeds. It spends a run on the features under study. Use it after a
    // change to one of them. The gain was not measured. No journal entry explains it.
    /// Of those seeds, run only the ones that draw all of these features.
    #[arg(long, value_delimiter = ',')]
    with: Vec<Feature>,
    // Off by default, because each aim bends every run towards one kind of trouble. It finds what ordinary seeds
    // rarely reach, such as repeats that filled a slow link; how much sooner was not measured. Run each aim beside
    // the ordinary seeds after a change to a core. See journal/fresh-seeds.md.
    /// Lift a restriction of the ordinary runs, or make a rare situation common.
    #[arg(long)]
    aim: Option<Aim>,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    // Off by default, because it prints far too much for a range of seeds. It shows how a run came to fail. Use it on
    // one seed. The gain was not measured. journal/fresh-seeds.md has diagnoses that were made with it.
    /// Tell what happens, in this much detail.
    #[arg(long, num_args = 0..=1, default_missing_value = "guests")]
    trace: Option<Detail>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Print the totals as JSON.
    #[arg(long)]
    json: bool,
    /// Run nothing, and add up these files of totals, as from several machines.
    #[arg(long, num_args = 1.., conflicts_with_all = ["seeds", "trace"])]
    add: Vec<PathBuf>,
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let arguments = Arguments::parse();
    let totals = if arguments.add.is_empty() { run(&arguments)? } else { add(&arguments.add)? };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&totals)?);
    } else {
        println!("{totals}");
    }
    Ok(if totals.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run(arguments: &Arguments) -> io::Result<Totals> {
    let threads = match arguments.trace {
        Some(_) => NonZeroUsize::MIN,
        None => arguments.threads.map_or_else(thread::available_parallelism, Ok)?,
    };
    let (began, next, totals) =
        (Instant::now(), AtomicU64::new(arguments.seeds.start), Mutex::new(Totals::default()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < arguments.seeds.end
        {
            if !Features::of(seed).has_all(&arguments.with) {
                continue;
            }
            let trace = arguments.trace.map(|detail| Trace::new(io::stdout(), detail));
            let outcome = paddock_sim::run_aimed(seed, arguments.aim, trace).unwrap_or_else(|failure| {
                eprintln!("{failure}");
                Totals { seeds: 1, failed_seeds: vec![seed], ..Totals::default() }
            });
            let mut totals = totals.lock().expect("adding does not panic");
            *totals += outcome;
            if totals.failed_seeds.len() >= arguments.max_failures {
                break;
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..threads.get() {
            scope.spawn(work);
        }
    });
    eprintln!("took {:.1?} on {threads} threads", began.elapsed());
    Ok(totals.into_inner().expect("adding does not panic"))
}

fn add(files: &[PathBuf]) -> Result<Totals, Box<dyn Error>> {
    let mut totals = Totals::default();
    for file in files {
        totals += serde_json::from_slice(&fs::read(file)?)?;
    }
    Ok(totals)
}

fn seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed + 1),
    }
}
