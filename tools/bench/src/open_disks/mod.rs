//! `paddock-bench open-disks`: waves, deaths and a false alarm, while a cloud's worth of disks is open.
//!
//! Every node applies every step of every slot, so one of a few dozen nodes pays for an epoch what one of a thousand pays.
//! See journal/slow-drives.md.

mod cores;
mod meter;
mod phases;
mod results;

use std::time::{Duration, Instant};

use paddock_load::{Disks, Uri};
use serde::Serialize;

use self::cores::Cores;
use self::phases::{Phase, Stage};
use self::results::Results;
use crate::holders::{Holders, Writes};
use crate::load::{self, Guests};
use crate::system::{
    Environment, LARGE_DISK_BYTES, OBJECT_BYTES, Paddock, Replicated, Role, Shape, System, disk_name,
};
use crate::trace::{self, WARM_UP};
use crate::waits::Watch;
use crate::{Error, interrupt};

/// A disk's first objects lie in all of its slots.
const GUESTS_SPAN: u64 = 8 * OBJECT_BYTES;

/// Start a cluster on this machine, hold very many disks open, and time checked guests through faults; needs root
#[derive(Debug, clap::Args)]
#[command(mut_arg("piece", |it| it.default_value("64K")))]
#[command(mut_arg("sizes", |it| it.default_value("4K")), mut_arg("skew", |it| it.default_value("0")))]
#[command(after_help = "\
The checked guests and their two gateways have a sixteenth of the cores to themselves. The other
gateways share the nodes' cores at the lowest priority, since they would have hosts of their own.

Examples:
  paddock-bench open-disks --drive-latency 2ms     Needs 32 cores and 128 GiB
  paddock-bench open-disks --nodes 30 --gateways 20 --disks 20000 --phases wave,close")]
pub(crate) struct Args {
    /// What happens, in this order
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    #[arg(default_value = "calm,wave,deaths,false-alarm,close")]
    phases: Vec<Phase>,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
struct Plan {
    /// Storage nodes
    #[arg(long, default_value_t = 40)]
    nodes: usize,
    /// Zones, of which one is rebooted or dies
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(4..))]
    zones: u16,
    /// Gateways, which share the open disks
    #[arg(long, default_value_t = 255, value_parser = clap::value_parser!(u8).range(2..))]
    gateways: u8,
    /// Disks of 50 GB, beside those of the checked guests
    #[arg(long, default_value_t = 200_000)]
    disks: usize,
    /// How many of them are held open, each with a block in all of its slots [default: all]
    #[arg(long, value_name = "N")]
    open: Option<usize>,
    /// Guests whose requests are timed and checked
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..))]
    checked: u16,
    /// Their operations a second, all together
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Nodes that are paused for 60 ms of every 100 throughout, as on hosts whose processors are stolen
    #[arg(long, default_value_t = 0, value_name = "N")]
    limping: usize,
    /// How long the calm lasts, the cut of the false alarm, and the time after each death
    #[arg(long, default_value = "9s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    outage: Duration,
    /// End the run if the cluster has not recovered from a phase after this long
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    limit: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let (Plan { nodes, zones, gateways, .. }, cores) = (&args.plan, Cores::divide()?);
    let (nodes, zones, gateways) = (*nodes, usize::from(*zones), usize::from(*gateways));
    let shape = Shape { nodes, zones, gateways, disks: 0, disk_bytes: LARGE_DISK_BYTES };
    cores.join_nodes()?;
    args.environment.with_scratch(|dir| args.play(&Paddock::up(dir, &args.environment, shape)?, &cores))
}

impl Args {
    fn play(&self, paddock: &Paddock, cores: &Cores) -> Result<Results, Error> {
        let plan = &self.plan;
        let mut results = Results::new(plan.clone(), self.environment.slow_drives.speed());
        let (checked, sockets) = (usize::from(plan.checked), paddock.gateway_sockets()?);
        let began = Instant::now();
        paddock.create_in_batches(0..checked + plan.disks, LARGE_DISK_BYTES)?;
        paddock.settle()?;
        results.creating_seconds = began.elapsed().as_secs_f64();
        eprintln!("created the disks in {:.1?}", began.elapsed());

        // With a name of its own, each disk's client is another VM to its gateway.
        let export = |number| format!("{}/guest-{number}", disk_name(number));
        let uri = |number| Uri::unix(&sockets[number % sockets.len()], export(number));
        let began = Instant::now();
        let holders =
            Holders::open(&Vec::from_iter((checked..).take(plan.held()).map(uri)), Writes::EverySlot)?;
        results.opening_seconds = began.elapsed().as_secs_f64();
        eprintln!("opened and wrote {} in {:.1?}", plan.held(), began.elapsed());

        let gateways = Vec::from_iter(paddock.members()?.into_iter().filter(|it| it.role == Role::Gateway));
        cores.arrange(&gateways[..2], &gateways[2..])?;
        cores.join_guests()?;
        let mut disks = Disks::blank((0..checked).map(|it| Uri::unix(&sockets[it % 2], export(it))));
        disks.options = plan.guests.options(GUESTS_SPAN);
        trace::prepare("filling", disks.start_fill()?)?;
        paddock.settle()?;
        let load = disks.start(&load::until_stopped(plan.rate, &plan.guests))?;
        let has_recovered = Watch::during(&load, |watch| {
            cores.join_nodes()?;
            let mut stage = Stage::new(plan, paddock, cores, watch, holders, &mut results)?;
            interrupt::sleep(2 * WARM_UP)?;
            watch.take();
            stage.perform(&self.phases)
        })?;
        results.load = load::conclude(load, has_recovered);
        if has_recovered {
            results.load.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
        }
        Ok(results)
    }
}

impl Plan {
    fn held(&self) -> usize {
        self.open.map_or(self.disks, |open| open.min(self.disks))
    }
}
