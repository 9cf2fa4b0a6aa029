//! `paddock-bench night`: what guests notice while every disk gets a snapshot and loses its oldest.

mod results;
mod trial;

use paddock_admin_types::NewDisk;
use paddock_load::{Disks, Uri};
use paddock_units::parse_size;
use serde::Serialize;

use self::results::Results;
use self::trial::{Fleet, Trial};
use crate::load::Guests;
use crate::system::{Environment, LARGE_DISK_BYTES, Paddock, Shape, disk_name};
use crate::{Error, interrupt, trace};

/// Start a cluster on this machine, load it, and snapshot its disks: in calm, during a wave, and with a node down
#[derive(Debug, clap::Args)]
#[command(mut_arg("piece", |piece| piece.default_value("16K")))]
#[command(after_help = "\
Examples:
  paddock-bench night
  paddock-bench night --nodes 100 --zones 10 --gateways 250 --disks 20000 --span 16M")]
pub(crate) struct Args {
    /// What to measure, after a calm run
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    #[arg(default_value = "night,all-at-once,wave-alone,wave,node-down")]
    trials: Vec<Trial>,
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
    /// Zones, of which a wave reboots the first
    #[arg(long, default_value_t = 5)]
    zones: usize,
    /// Gateways, which share the disks
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks that get snapshots, each with a guest
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    disks: u32,
    /// Other disks, which get none
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u32).range(1..))]
    others: u32,
    /// Operations a second on each of those two sets
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Touch only the first SIZE of each disk
    #[arg(long, default_value = "64M", value_name = "SIZE", value_parser = parse_size)]
    span: u64,
    /// Snapshots a second, and as many removals
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pace: u32,
    /// Snapshots that each disk keeps
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..))]
    keep: u32,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let Plan { nodes, zones, gateways, .. } = args.plan;
    let shape = Shape { nodes, zones, gateways: gateways.into(), disks: 0, disk_bytes: LARGE_DISK_BYTES };
    args.environment.with_scratch(|dir| args.play(&Paddock::up(dir, &args.environment, shape)?))
}

impl Args {
    fn play(&self, paddock: &Paddock) -> Result<Results, Error> {
        let plan = &self.plan;
        let names = Vec::from_iter((0..(plan.disks + plan.others) as usize).map(disk_name));
        let (names, other_names) = names.split_at(plan.disks as usize);
        let mut sets = [plan.create(paddock, names, "fleet")?, plan.create(paddock, other_names, "others")?];
        let mut fleet = Fleet { plan, paddock, admin: paddock.cluster().client()?, names, nights: 0 };
        for _ in 0..plan.keep {
            fleet.back_up(None)?;
            fleet.await_last_night()?;
        }
        let mut outcomes = Vec::new();
        for &trial in [Trial::Calm].iter().chain(&self.trials) {
            let outcome = trial.measure(&mut fleet, &mut sets)?;
            eprintln!("{trial}: {}", outcome.disks.report);
            outcomes.push(outcome);
        }
        let read_back = trace::follow("reading back", sets[0].start_read_back()?)?.report;
        Ok(Results { plan: plan.clone(), cores: crate::cores(), outcomes, read_back })
    }
}

impl Plan {
    /// Creates the disks, deals them out to the gateways, and fills them.
    fn create(&self, paddock: &Paddock, names: &[String], set: &str) -> Result<Disks, Error> {
        let new = Vec::from_iter(names.iter().map(|name| NewDisk {
            labels: [("set".to_owned(), set.to_owned())].into(),
            ..NewDisk::new(name.clone(), LARGE_DISK_BYTES)
        }));
        paddock.cluster().client()?.create_disks(&new)?;
        let gateways = paddock.cluster().manifest()?.gateways;
        let uris =
            gateways.iter().cycle().zip(names).map(|(host, name)| Uri::unix(&host.socket, name.clone()));
        let mut disks = Disks::blank(uris);
        disks.options = self.guests.options(self.span);
        trace::prepare("filling", disks.start_fill()?)?;
        Ok(disks)
    }
}
