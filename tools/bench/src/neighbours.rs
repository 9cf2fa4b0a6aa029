//! `paddock-bench neighbours`: what a busy disk costs a quiet one on the same gateway, and the other way round.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use paddock_load::{Disks, Uri};
use paddock_units::parse_size;
use serde::Serialize;

use crate::fio::{self, Pace};
use crate::system::{Environment, Paddock, Shape, System};
use crate::{Error, Findings, interrupt, spread, trace};

const QUIET: &str = "--rw=randread --bs=4k --iodepth=1";

/// Read one disk a block at a time, alone and beside a disk that keeps 128 requests in flight
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench neighbours --workers 2 --runs 5")]
pub(crate) struct Args {
    /// What the busy disk does [default: each in turn]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    neighbours: Vec<Neighbour>,
    /// The gateway's threads. With one, the two disks share it
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    workers: u16,
    /// Storage nodes, in 3 zones
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// How often each neighbour is measured
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// How long each measurement lasts, after most of a second to settle
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "256M", value_parser = parse_size)]
    disk_size: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Neighbour {
    /// 4 KiB at random
    SmallReads,
    SmallWrites,
    /// 1 MiB at random
    LargeReads,
    LargeWrites,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

/// Each disk alone, and then both together.
#[derive(Debug, Serialize)]
struct Run {
    neighbour: Neighbour,
    quiet_alone: Pace,
    busy_alone: Pace,
    quiet: Pace,
    busy: Pace,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    args.environment.with_scratch(|dir| args.measure(dir))
}

impl Args {
    fn measure(&self, dir: &Path) -> Result<Results, Error> {
        let shape = Shape { nodes: self.nodes, zones: 3, gateways: 1, disks: 2, disk_bytes: self.disk_size };
        let mut paddock = Paddock::up(dir, &self.environment, shape)?;
        paddock.set_workers(self.workers)?;
        let disks = paddock.create_disks()?;
        trace::prepare("filling", Disks::blank(disks.clone()).start_fill()?)?;
        let neighbours =
            if self.neighbours.is_empty() { Neighbour::value_variants() } else { &self.neighbours };
        let runs = (0..self.runs).flat_map(|_| neighbours).map(|&it| self.beside(it, &disks[0], &disks[1]));
        runs.collect::<Result<_, _>>().map(Results)
    }

    fn beside(&self, neighbour: Neighbour, quiet: &Uri, busy: &Uri) -> Result<Run, Error> {
        interrupt::sleep(Duration::from_millis(100))?;
        let (quiet, busy) = ((quiet, QUIET), (busy, neighbour.options()));
        let [quiet_alone] = fio::side_by_side([quiet], self.duration)?;
        let [busy_alone] = fio::side_by_side([busy], self.duration / 2)?;
        let [quiet, busy] = fio::side_by_side([quiet, busy], self.duration)?;
        Ok(Run { neighbour, quiet_alone, busy_alone, quiet, busy })
    }
}

impl Neighbour {
    fn options(self) -> &'static str {
        match self {
            Self::SmallReads => "--rw=randread --bs=4k --iodepth=128",
            Self::SmallWrites => "--rw=randwrite --bs=4k --iodepth=128",
            Self::LargeReads => "--rw=randread --bs=1m --iodepth=128",
            Self::LargeWrites => "--rw=randwrite --bs=1m --iodepth=128",
        }
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |&neighbour: &Neighbour| {
            let runs = || self.0.iter().filter(|run| run.neighbour == neighbour);
            runs().next()?;
            Some(vec![
                neighbour.to_string(),
                spread(runs().map(|run| run.quiet_alone.p99_us), 0),
                spread(runs().map(|run| run.quiet.p99_us), 0),
                spread(runs().map(|run| run.quiet.p99_us / run.quiet_alone.p99_us), 1),
                spread(runs().map(|run| run.busy_alone.operations_per_second), 0),
                spread(runs().map(|run| run.busy.operations_per_second), 0),
            ])
        };
        let header =
            ["median (range)", "quiet p99 alone, µs", "beside", "times", "busy alone, ops/s", "beside"];
        let rows = Neighbour::value_variants().iter().filter_map(row);
        write!(f, "{}", crate::table(1, &header, rows).trim_fmt())
    }
}
