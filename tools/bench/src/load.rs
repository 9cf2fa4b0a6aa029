//! `paddock-bench load`: one steady load on exports that exist already.

use std::fmt;
use std::time::Duration;

use paddock_load::{Area, Disks, Load, Mix, Options, Pace, Report, Uri, Workload, verify};
use paddock_units::parse_size;
use serde::Serialize;

use crate::plot::Panel;
use crate::trace::{self, Trace};
use crate::{Error, Findings, cores};

/// Load any NBD exports and check every answer. This destroys their data
#[derive(Debug, clap::Parser)]
#[command(
    after_help = "Example:\n  paddock-bench load nbd://localhost/vm-{1..64}/$(uuidgen) --fill --rate 20000 --out results"
)]
pub(crate) struct Args {
    /// nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH, each a different disk; Paddock needs DISK/NAME over TCP
    #[arg(required = true, value_name = "URI")]
    uris: Vec<Uri>,
    // Off by default, because the load destroys what the exports hold. It lets the load run unattended. Use it in
    // scripts, on scratch disks. The gain was not measured. No journal entry covers it.
    /// Overwrite the exports without asking
    #[arg(long)]
    yes: bool,
    /// Operations a second over all exports [default: as many as they answer]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// How long the load runs
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Touch only the first SIZE of each export
    #[arg(long, default_value = "256M", value_name = "SIZE", value_parser = parse_size)]
    span: u64,
    // Off by default, because it takes a write of the whole span. With it reads measure data and not holes. Use it on
    // disks that were never written. The gain was not measured. No journal entry covers it.
    /// Write the span once beforehand, so that reads find data
    #[arg(long)]
    fill: bool,
    #[command(flatten)]
    guests: Guests,
}

/// How the guests behave.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Load")]
pub(crate) struct Guests {
    #[command(flatten)]
    #[serde(flatten)]
    pub(crate) mix: Mix,
    /// Requests in flight on each disk; QEMU keeps 16
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// Touch only the first SIZE of every 4 MiB, to reach many objects with little data
    #[arg(long, default_value = "4M", value_name = "SIZE", value_parser = parse_size)]
    piece: u64,
    /// Threads that generate load [default: one for every 8 cores]
    #[arg(long)]
    threads: Option<usize>,
}

impl Guests {
    pub(crate) fn options(&self, span: u64) -> Options {
        Options {
            area: Area::first(span).thinned_to(self.piece),
            depth: self.depth.into(),
            threads: self.threads.unwrap_or(cores().div_ceil(8)),
            reconnect: true,
            // Real guests do not race on a sector, and the other systems do not promise to handle that.
            overlap: false,
            ..Options::default()
        }
    }
}

/// An open loop of so many operations a second.
pub(crate) fn until_stopped(rate: u32, guests: &Guests) -> Workload {
    let (pace, mix) = (Pace::PerSecond(rate.into()), guests.mix.clone());
    Workload { pace, mix, duration: Duration::from_secs(1 << 30), seed: 1 }
}

/// Stops a load. If its guests are known to be stalled, the requests that they leave unanswered are no errors.
pub(crate) fn conclude(load: Load<'_>, is_served: bool) -> Report {
    if is_served { load.stop() } else { load.abandon() }
}

#[derive(Debug, Serialize)]
#[serde(transparent)]
pub(crate) struct Results(Trace);

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    if !args.yes && !verify::confirm(&args.uris).unwrap_or(false) {
        return Err(Error::NotConfirmed);
    }
    let mut disks = Disks::used(args.uris.iter().cloned());
    disks.options = args.guests.options(args.span);
    if args.fill {
        trace::prepare("filling", disks.start_fill()?)?;
    }
    let pace = args.rate.map_or(Pace::Peak, |rate| Pace::PerSecond(rate.into()));
    let workload = Workload { pace, mix: args.guests.mix.clone(), duration: args.duration, seed: 1 };
    trace::follow("loading", disks.start(&workload)?).map(Results)
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.0.report.is_clean()
    }

    fn panels(&self) -> Vec<Panel<'_>> {
        vec![Panel {
            title: "latency",
            traces: vec![(format!("{} ops/s", self.0.operations_per_second), &self.0)],
        }]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Trace { report, operations_per_second, p50_ms, p99_ms, p999_ms, generator_lag_p999_ms, .. } =
            &self.0;
        writeln!(f, "{report}")?;
        write!(f, "ops_per_s={operations_per_second} p50_ms={p50_ms} p99_ms={p99_ms} p999_ms={p999_ms} ")?;
        write!(f, "stall_ms={} generator_lag_p999_ms={generator_lag_p999_ms}", self.0.longest_stall_ms())
    }
}
