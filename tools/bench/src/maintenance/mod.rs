//! `paddock-bench maintenance`: what guests notice of a planned wave, and of one more failure during it.

mod results;
mod trial;

use std::time::Duration;

use paddock_load::Disks;
use paddock_units::parse_size;
use serde::Serialize;

use self::results::{Results, Run};
use self::trial::{Failure, Moment, Trial};
use crate::load::Guests;
use crate::system::{Environment, Paddock, Replicated, Shape, System};
use crate::{Error, interrupt, trace};

/// Start a cluster on this machine, load it, reboot a reserved zone, and fail one more host meanwhile
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench maintenance --loop --drive-size 3G --runs 3
  paddock-bench maintenance --loop --drive-size 16G --nodes 5 --zones 5
  paddock-bench maintenance --zones 3 --failures kill --moments catch-up")]
pub(crate) struct Args {
    /// How the further host fails. A calm run and a wave with no failure always come first
    #[arg(long, value_delimiter = ',', num_args = 0.., value_name = "LIST")]
    #[arg(default_value = "kill,power-off,wipe,limp")]
    failures: Vec<Failure>,
    /// When it fails. Each moment is played with each failure
    #[arg(long, value_delimiter = ',', default_value = "reserved,down,catch-up", value_name = "LIST")]
    moments: Vec<Moment>,
    /// At the end, wipe two drives of a slot this far apart; 0s leaves that out
    #[arg(long, default_value = "15s", value_name = "TIME", value_parser = humantime::parse_duration)]
    losses_apart: Duration,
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
    /// Zones, of which the first is rebooted
    #[arg(long, default_value_t = 5)]
    zones: usize,
    /// Gateways, which share the disks
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks, each with a guest
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "192M", value_parser = parse_size)]
    disk_size: u64,
    /// Further objects on each node, which have only a stamp. 10 TB are 2500000
    #[arg(long, default_value_t = 0)]
    objects: u32,
    /// How long the zone is down
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    /// Operations a second [default: half of the measured peak]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let Plan { nodes, zones, gateways, disks, disk_size, .. } = args.plan;
    let shape = Shape { nodes, zones, gateways: gateways.into(), disks: disks.into(), disk_bytes: disk_size };
    let mut runs = Vec::new();
    for number in 1..=args.runs {
        runs.push(
            args.environment
                .with_scratch(|dir| args.play(number, &mut Paddock::up(dir, &args.environment, shape)?))?,
        );
    }
    Ok(Results { plan: args.plan.clone(), cores: crate::cores(), runs })
}

impl Args {
    fn trials(&self) -> Vec<Trial> {
        let mut trials = vec![Trial::Calm, Trial::Wave(None)];
        for &failure in &self.failures {
            trials.extend(self.moments.iter().map(|&moment| Trial::Wave(Some((failure, moment)))));
        }
        trials.extend((!self.losses_apart.is_zero()).then_some(Trial::TwoLosses(self.losses_apart)));
        trials
    }

    fn play(&self, number: u32, paddock: &mut Paddock) -> Result<Run, Error> {
        let plan = &self.plan;
        let mut disks = Disks::blank(paddock.create_disks()?);
        disks.options = plan.guests.options(plan.disk_size);
        // Without a zone to spare, a stall can outlast the wave.
        disks.options.timeout += plan.away;
        paddock.add_objects(u64::from(plan.objects) * plan.nodes as u64 / 3)?;
        trace::prepare("filling", disks.start_fill()?)?;
        paddock.settle()?;
        let rate = match plan.rate {
            Some(rate) => rate.into(),
            None => (trace::peak(&mut disks, &plan.guests.mix, plan.away / 2)? / 2.0).round(),
        };
        let mut outcomes = Vec::new();
        for trial in self.trials() {
            let outcome = trial.measure(plan, paddock, &mut disks, rate, number)?;
            eprintln!("run {number}: {trial} at {rate} ops/s: {}", outcome.trace.report);
            outcomes.push(outcome);
        }
        let read_back = trace::follow("reading back", disks.start_read_back()?)?.report;
        Ok(Run { number, rate, outcomes, read_back })
    }
}
