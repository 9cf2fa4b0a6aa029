//! `paddock-bench month`: a cloud's worst month, replayed in minutes on real processes under a checked load.
//!
//! Every figure is shown beside its goal. A wrong answer or an I/O error fails the run; a missed goal does not.

mod costs;
mod events;
pub(crate) mod objects;
mod testbed;

use std::fmt;
use std::time::Duration;

use paddock_load::{Area, Disks, Mix, Options, Pace, Report, Workload};
use paddock_units::parse_size;
use serde::Serialize;

use self::events::{Event, EventRunner};
use self::testbed::Testbed;
use crate::figures::Figures;
use crate::system::{Environment, OBJECT_BYTES};
use crate::{Error, cores, interrupt};

/// A disk's first objects lie in this many different slots, which are all that it has.
const LOADED_OBJECTS: u64 = 16;
/// A node is not at rest until its links for guests and resyncs have closed for being idle.
const IDLE_LINK_TIMEOUT: Duration = Duration::from_secs(45);

/// Start a large cluster on this machine, and replay waves, joins, false alarms, crashes and a blackout
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench month                          600 nodes and 40,000 disks; needs 32 cores and 128 GiB
  paddock-bench month --quick                  Sized to this machine, with short absences
  paddock-bench month --nodes 60 --events      Only the costs, at a tenth of the size")]
pub(crate) struct Args {
    // Off by default, because the full run is the one at the size that matters. It gains a run that fits a small
    // machine; the time saved was not measured. Use it to compare two builds, as in journal/cost-of-the-fixes.md.
    /// Change the defaults to a cluster that suits the cores, and to short absences
    #[arg(long)]
    quick: bool,
    /// Storage nodes. The numbers of zones, disks, gateways and victims follow from it [default: 600]
    #[arg(long, value_parser = clap::value_parser!(u16).range(6..))]
    nodes: Option<u16>,
    /// Disks of 50 GB, of which one in twenty is loaded [default: 40,000 for every 600 nodes]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    disks: Option<u32>,
    /// Operations a second [default: 10,000 for every 600 nodes]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// How long the zone of the first wave is away, and then the nodes picked at random
    #[arg(long, default_value = "4m", default_value_if("quick", "true", "7s"), value_parser = humantime::parse_duration)]
    away: Duration,
    /// How long the other absences last, and each measurement at rest
    #[arg(long, default_value = "30s", default_value_if("quick", "true", "7s"), value_parser = humantime::parse_duration)]
    outage: Duration,
    /// How much data each loaded disk holds in each of its first 16 objects
    #[arg(long, default_value = "64K", value_name = "SIZE", value_parser = parse_size)]
    piece: u64,
    /// What happens, in this order
    #[arg(
        long, num_args = 0.., value_delimiter = ',', value_name = "LIST",
        default_value = "wave,reboots,joins,false-alarm,only-way,crash,cold-start,all-at-once,blackout"
    )]
    events: Vec<Event>,
    /// Decides which nodes are picked at random
    #[arg(long, default_value_t = 1)]
    seed: u64,
    // Off by default, because it needs root, and the goals were set for equal shares. It keeps the nodes' bursts from
    // starving the gateways and guests, which have hosts of their own in a real cluster. Use it to tell such a stall from
    // one that the nodes cause. See journal/six-hundred-nodes.md.
    /// Let the gateways and the load have the processors before the nodes
    #[arg(long)]
    guests_first: bool,
    #[command(flatten)]
    environment: Environment,
}

/// The size of everything. The goals are stated for 600 nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Plan {
    nodes: usize,
    zones: usize,
    gateways: usize,
    disks: usize,
    loaded_disks: usize,
    rate: u32,
    #[serde(with = "humantime_serde")]
    away: Duration,
    #[serde(with = "humantime_serde")]
    outage: Duration,
    seed: u64,
    guests_first: bool,
}

type Results = Figures<Plan>;

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, zones, disks, loaded_disks, rate, .. } = self;
        write!(
            f,
            "{nodes} nodes in {zones} zones, {disks} disks, {rate} operations a second on {loaded_disks}"
        )
    }
}

impl Results {
    fn conclude(&mut self, load: Report, stored_bytes: u64) {
        self.begin("in all");
        self.note("operations checked", load.operations() as f64, "", None);
        self.note("errors and wrong answers", (load.errors + load.violation_count()) as f64, "", Some(0.0));
        self.note("space taken", stored_bytes as f64 / 1e9, "GB", Some(40.0));
        self.load = load;
    }
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let plan = args.plan();
    args.environment.with_scratch(|dir| {
        let mut results = Results::new(plan);
        let testbed = costs::found(dir, &args.environment, plan, &mut results)?;
        costs::create_disks(&testbed, &mut results)?;
        costs::rest(&testbed, "at rest", &mut results)?;
        if !args.events.is_empty() {
            args.replay(&testbed, &mut results)?;
            if !args.quick {
                interrupt::sleep(IDLE_LINK_TIMEOUT)?;
            }
            costs::rest(&testbed, "at rest afterwards", &mut results)?;
        }
        Ok(results)
    })
}

impl Args {
    fn plan(&self) -> Plan {
        let fitting = if self.quick { (3 * cores()).clamp(15, 60) } else { 600 };
        let nodes = self.nodes.map_or(fitting, usize::from);
        let share = |of_600: usize| (of_600 * nodes).div_ceil(600);
        let disks = self.disks.map_or(share(40_000), |disks| disks as usize);
        Plan {
            nodes,
            zones: (nodes / 3).clamp(3, 20),
            gateways: share(8),
            disks,
            loaded_disks: disks / 20,
            rate: self.rate.unwrap_or_else(|| share(10_000).try_into().expect("at most 65,535 nodes")),
            away: self.away,
            outage: self.outage,
            seed: self.seed,
            guests_first: self.guests_first,
        }
    }

    fn replay(&self, testbed: &Testbed, results: &mut Results) -> Result<(), Error> {
        let mut disks = Disks::blank(testbed.loaded_uris()?);
        disks.options = Options {
            area: Area::first(LOADED_OBJECTS * OBJECT_BYTES).thinned_to(self.piece),
            threads: cores().div_ceil(8),
            reconnect: true,
            timeout: interrupt::CLUSTER_TIMEOUT,
            ..Options::default()
        };
        costs::attach_and_fill(&mut disks, testbed, results)?;

        // Every disk is as busy as any other, so that none can stall unnoticed.
        let mix = Mix { skew: 0.0, ..Mix::default() };
        let pace = Pace::PerSecond(testbed.plan.rate.into());
        let load =
            disks.start(&Workload { pace, mix, duration: Duration::from_secs(1 << 30), seed: self.seed })?;
        testbed.put_guests_first()?;
        let mut runner = EventRunner::new(testbed, &load, results);
        runner.calm()?;
        for &event in &self.events {
            runner.perform(event)?;
        }

        let mut report = load.stop();
        report.add(&disks.read_back()?);
        results.conclude(report, testbed.stored_bytes());
        Ok(())
    }
}
