//! `paddock-bench failures`: what guests notice of two faults that nobody planned.

mod trial;

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use paddock_admin_types::Node;
use paddock_load::{Disks, Pace, Report, Workload};
use paddock_types::OBJECT_BYTES;
use paddock_units::parse_size;
use serde::Serialize;

use self::trial::Trial;
use crate::error::cannot;
use crate::load::Guests;
use crate::plot::Panel;
use crate::system::{Environment, Paddock, Replicated, Shape, System, in_parallel};
use crate::trace::{self, Trace, WARM_UP};
use crate::{Error, Findings, interrupt};

/// Many small disks fill the drives evenly, each with a piece in all of its slots.
const FILLER_PIECE_BYTES: usize = 64 << 10;
const FILLER_PIECES: u64 = 8;

/// Start a cluster on this machine, load it, and let hosts die, flap or lose packets. This needs root
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench failures --runs 3
  paddock-bench failures --trials wave --share 70
  paddock-bench failures --trials blackout --rate 2000
  paddock-bench failures --trials host,wave --nodes 10 --drive-size 1G --disk-size 4M --full 90")]
pub(crate) struct Args {
    #[arg(long, value_delimiter = ',', default_value = "calm,host,zone,wave,flap,loss", value_name = "LIST")]
    trials: Vec<Trial>,
    /// Repeat everything this often, each time on a new cluster
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
struct Plan {
    /// Storage nodes
    #[arg(long, default_value_t = 30)]
    nodes: usize,
    /// Zones
    #[arg(long, default_value_t = 5)]
    zones: usize,
    /// Gateways, which share the disks
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks, each with a guest
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    disk_size: u64,
    /// Add idle disks until the drives are this full
    #[arg(long, default_value_t = 0, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(..=95))]
    full: u64,
    /// Add so many empty disks of 8 TiB, each of which brings 1,024 slots into use
    #[arg(long, default_value_t = 0, value_name = "N")]
    large_disks: u16,
    /// How long two faults overlap, and how long each host of a flapping pair is down
    #[arg(long, default_value = "7s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    /// The load, as a share of the measured peak
    #[arg(long, default_value_t = 50, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    share: u8,
    /// The load, in operations a second
    #[arg(long, conflicts_with = "share", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    plan: Plan,
    cores: usize,
    outcomes: Vec<Outcome>,
    /// Of every trial, and of reading everything back after each run.
    total: Report,
}

#[derive(Debug, Serialize)]
struct Outcome {
    run: u32,
    trial: String,
    rate: f64,
    /// From the first death until every slot of those hosts had a stand-in.
    cover_seconds: Option<f64>,
    #[serde(flatten)]
    trace: Trace,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let Plan { nodes, zones, gateways, disks, disk_size, .. } = args.plan;
    let shape = Shape { nodes, zones, gateways: gateways.into(), disks: disks.into(), disk_bytes: disk_size };
    let mut results = Results {
        plan: args.plan.clone(),
        cores: crate::cores(),
        outcomes: Vec::new(),
        total: Report::default(),
    };
    for run in 1..=args.runs {
        args.environment.with_scratch(|dir| {
            args.play(run, &mut Paddock::up(dir, &args.environment, shape)?, &mut results)
        })?;
    }
    Ok(results)
}

impl Args {
    fn play(&self, run: u32, paddock: &mut Paddock, results: &mut Results) -> Result<(), Error> {
        let Plan { away, share, ref guests, .. } = self.plan;
        let mut disks = Disks::blank(paddock.create_disks()?);
        disks.options = guests.options(self.plan.disk_size);
        disks.options.timeout +=
            away + interrupt::CLUSTER_TIMEOUT * u32::from(self.trials.contains(&Trial::Blackout));
        let create = |nth: &u16| paddock.run(&format!("disk create large-{nth} 8T"));
        in_parallel(&Vec::from_iter(0..self.plan.large_disks), create)?;
        trace::prepare("filling", disks.start_fill()?)?;
        paddock.settle()?;
        let rate = match self.plan.rate {
            Some(rate) => rate.into(),
            None => (trace::peak(&mut disks, &guests.mix, away / 2)? * f64::from(share) / 100.0).round(),
        };
        fill_drives(paddock, self.plan.full)?;
        for &trial in &self.trials {
            let (mix, duration) = (guests.mix.clone(), 3 * interrupt::CLUSTER_TIMEOUT);
            let load =
                disks.start(&Workload { pace: Pace::PerSecond(rate), mix, duration, seed: run.into() })?;
            let (trace, cover) = Trace::record(&trial.to_string(), load, |recorder| {
                interrupt::sleep(WARM_UP)?;
                let cover = trial.play(paddock, away, recorder)?;
                paddock.settle().map(|()| cover)
            })?;
            eprintln!("run {run}: {trial} at {rate} ops/s: {}", trace.report);
            results.total.add(&trace.report);
            let cover_seconds = cover.map(|it| it.as_secs_f64());
            results.outcomes.push(Outcome { run, trial: trial.to_string(), rate, cover_seconds, trace });
        }
        results.total.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
        Ok(())
    }
}

fn fill_drives(paddock: &Paddock, percent: u64) -> Result<(), Error> {
    let nodes: Vec<Node> = paddock.json("--json node list")?;
    let sum = |bytes: fn(&Node) -> Option<u64>| nodes.iter().filter_map(bytes).sum::<u64>();
    let missing = (sum(|it| it.capacity_bytes) / 100 * percent).saturating_sub(sum(|it| it.used_bytes));
    let image = paddock.cluster().dir().join("filler");
    let file = File::create(&image).map_err(cannot("create", &image))?;
    for nth in 0..FILLER_PIECES {
        file.write_all_at(&vec![1; FILLER_PIECE_BYTES], nth * OBJECT_BYTES)
            .map_err(cannot("write", &image))?;
    }
    let import = |nth: &u64| paddock.run(&format!("disk import --raw {} idle-{nth}", image.display()));
    in_parallel(&Vec::from_iter(0..missing / 3 / FILLER_PIECES / FILLER_PIECE_BYTES as u64), import)?;
    paddock.settle()
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.total.is_clean()
    }

    /// Those of the first run.
    fn panels(&self) -> Vec<Panel<'_>> {
        let first = self.outcomes.iter().filter(|it| it.run == 1);
        first
            .map(|it| Panel { title: &it.trial, traces: vec![(format!("{} ops/s", it.rate), &it.trace)] })
            .collect()
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["trial", "run", "ops/s", "covered s", "stall ms", "after", "own lag ms", "p99.9 ms"];
        let row = |Outcome { run, trial, rate, cover_seconds, trace }: &Outcome| {
            vec![
                trial.clone(),
                run.to_string(),
                rate.to_string(),
                cover_seconds.map_or("-".into(), |it| format!("{it:.2}")),
                format!("{:.1}", trace.longest_stall_ms()),
                trace.before_longest_stall().unwrap_or("-").into(),
                format!("{:.1}", trace.generator_lag_max_ms),
                format!("{:.2}", trace.p999_ms),
            ]
        };
        let most =
            |figure: fn(&Outcome) -> Option<f64>| self.outcomes.iter().filter_map(figure).fold(0.0, f64::max);
        writeln!(f, "{} nodes in {} zones on {} cores", self.plan.nodes, self.plan.zones, self.cores)?;
        writeln!(f, "{}", crate::table(1, &header, self.outcomes.iter().map(row)).trim_fmt())?;
        write!(f, "worst: stall_ms={:.1}", most(|it| Some(it.trace.longest_stall_ms())))?;
        write!(f, " cover_s={:.2}", most(|it| it.cover_seconds))?;
        write!(f, " errors={} wrong={}", self.total.errors, self.total.violation_count())
    }
}
