//! `paddock-bench wave`: what guests notice while a zone reboots, and what its catch-up costs.

mod results;
mod scenario;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::ValueEnum;
use paddock_load::{Disks, Written};
use paddock_units::parse_size;
use serde::Serialize;

pub(crate) use self::results::Results;
use self::results::{Outcome, Run};
pub(crate) use self::scenario::Scenario;
use crate::load::Guests;
use crate::system::{
    BLOCK_BYTES, Block, Ceph, Copied, Environment, Paddock, Replicated, Role, Shape, process,
};
use crate::trace::{self, Trace};
use crate::{Error, interrupt};

/// Start a cluster on this machine, load it, and take zones and nodes away
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Examples:\n  paddock-bench wave --quick\n  paddock-bench wave --system paddock,ceph --rate 2000 --out results"
)]
pub(crate) struct Args {
    // Off by default, because a small cluster and short absences say little of a real wave. It gains a result sooner;
    // how much was not measured. Use it to try a change. No journal entry explains it.
    /// Change the defaults to a small cluster and short absences, to finish within a minute
    #[arg(long)]
    quick: bool,
    /// What to do to the cluster. A calm run always comes first [default: stop,kill,pause,cut,limp]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    scenarios: Vec<Scenario>,
    // Off by default, because each scenario adds to the run's time. It adds those that the default list leaves out.
    // Use it for a full set of figures. The gain was not measured. No journal entry covers it.
    /// Play every scenario
    #[arg(long, conflicts_with = "scenarios")]
    all: bool,
    /// What to measure, one after the other
    #[arg(long, value_delimiter = ',', default_value = "paddock", value_name = "LIST")]
    system: Vec<Kind>,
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
    #[arg(long, default_value_t = 30, default_value_if("quick", "true", "6"))]
    nodes: usize,
    /// Zones, of which the first is taken away
    #[arg(long, default_value_t = 5, default_value_if("quick", "true", "3"))]
    zones: usize,
    /// Gateways, which share the disks
    #[arg(long, default_value_t = 4, default_value_if("quick", "true", "1"), value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks, each with a guest
    #[arg(long, default_value_t = 64, default_value_if("quick", "true", "8"))]
    disks: usize,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "192M", default_value_if("quick", "true", "64M"), value_parser = parse_size)]
    disk_size: u64,
    // Off by default, because reads then find no data. It spares the fill, and shows what a first write costs. Use it
    // for that. The gain was not measured. No journal entry explains it; journal/disk-stalls.md has waves on empty
    // disks.
    /// Leave the disks empty, so that the load is the first to touch them
    #[arg(long, requires = "rate")]
    empty: bool,
    /// How long a fault lasts
    #[arg(long, default_value = "30s", default_value_if("quick", "true", "7s"), value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    /// Operations a second [default: a share of the system's own peak]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The share of the measured peak at which to load
    #[arg(long, default_value_t = 50, value_name = "PERCENT", conflicts_with = "rate")]
    share: u8,
    /// How many nodes join
    #[arg(long, default_value_t = 20, default_value_if("quick", "true", "3"))]
    joiners: usize,
    /// A limping node is paused for nine tenths of every such period
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    limp_period: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Paddock,
    /// Ceph RBD through qemu-nbd. It plays only the scenarios that concern a zone
    Ceph,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let mut runs = Vec::new();
    for number in 1..=args.runs {
        for &kind in &args.system {
            runs.push(args.environment.with_scratch(|dir| {
                eprintln!("run {number}: starting {kind}");
                let shape = args.plan.shape();
                match kind {
                    Kind::Paddock => {
                        args.play(kind, number, &mut Paddock::up(dir, &args.environment, shape)?)
                    }
                    Kind::Ceph => args.play(kind, number, &mut Ceph::up(dir, shape)?),
                }
            })?);
        }
    }
    Ok(Results { plan: args.plan.clone(), cores: crate::cores(), runs })
}

impl Args {
    /// The scenarios to play, in the order of their definition. That puts those which change the cluster for
    /// good last.
    fn scenarios(&self) -> BTreeSet<Scenario> {
        let chosen = match (self.all, self.quick, &self.scenarios[..]) {
            (true, ..) => Scenario::value_variants(),
            (_, true, []) => &[Scenario::Stop, Scenario::Kill, Scenario::Pause],
            (_, false, []) => {
                &[Scenario::Stop, Scenario::Kill, Scenario::Pause, Scenario::Cut, Scenario::Limp]
            }
            (.., chosen) => chosen,
        };
        chosen.iter().copied().chain([Scenario::Calm]).collect()
    }

    fn play(&self, kind: Kind, number: u32, system: &mut dyn Replicated) -> Result<Run, Error> {
        let plan = &self.plan;
        let mut disks = Disks::blank(system.create_disks()?);
        disks.options = plan.guests.options(plan.disk_size);
        // Ceph's stall can outlast the fault.
        disks.options.timeout += plan.away;
        if !plan.empty {
            trace::prepare("filling", disks.start_fill()?)?;
        }
        system.settle()?;
        let (peak, rate) = match plan.rate {
            Some(rate) => (None, rate.into()),
            None => {
                let peak =
                    trace::peak(&mut disks, &plan.guests.mix, (plan.away / 3).min(Duration::from_secs(10)))?;
                (Some(peak), (peak * f64::from(plan.share) / 100.0).round())
            }
        };
        let mut outcomes = Vec::new();
        for scenario in self.scenarios().into_iter().filter(|scenario| scenario.is_supported_by(system)) {
            let outcome = plan.measure(scenario, system, &mut disks, rate, number)?;
            eprintln!("run {number}: {scenario} at {rate} ops/s: {}", outcome.trace.report);
            outcomes.push(outcome);
        }
        let read_back = trace::follow("reading back", disks.start_read_back()?)?.report;
        Ok(Run { system: kind, number, peak, rate, outcomes, read_back })
    }
}

impl Plan {
    fn shape(&self) -> Shape {
        let Self { nodes, zones, disks, gateways, disk_size, .. } = *self;
        Shape { nodes, zones, gateways: gateways.into(), disks, disk_bytes: disk_size }
    }

    fn measure(
        &self,
        scenario: Scenario,
        system: &dyn Replicated,
        disks: &mut Disks,
        rate: f64,
        seed: u32,
    ) -> Result<Outcome, Error> {
        // What an earlier load left to repair is not this scenario's cost.
        system.settle()?;
        let before = system.copied()?;
        for pid in gateways(system)? {
            process::forget_peak_memory(pid);
        }

        let load = disks.start(&scenario.workload(self, rate, seed.into()))?;
        let (trace, fault) =
            Trace::record(&scenario.to_string(), load, |recorder| scenario.play(self, system, recorder))?;

        let missed = system.copies_on(&fault.absent, &distinct_blocks(&fault.written))?;
        Ok(Outcome {
            scenario,
            copied: copied_between(&before, &system.copied()?),
            missed_bytes: missed * BLOCK_BYTES,
            seconds_to_three_copies: fault.recovery.map(|span| span.as_secs_f64()),
            gateway_peak_bytes: gateways(system)?
                .into_iter()
                .map(process::peak_memory_bytes)
                .max()
                .unwrap_or(0),
            trace,
        })
    }
}

fn gateways(system: &dyn Replicated) -> Result<Vec<i32>, Error> {
    Ok(system
        .members()?
        .iter()
        .filter(|member| member.role == Role::Gateway)
        .map(|member| member.pid)
        .collect())
}

pub(crate) fn distinct_blocks(writes: &[Written]) -> BTreeSet<Block> {
    let blocks = writes.iter().flat_map(|&Written { disk, ref bytes }| {
        (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES))
            .map(move |block| Block { disk, offset: block * BLOCK_BYTES })
    });
    blocks.collect()
}

/// A process that was started in between has counted from zero.
pub(crate) fn copied_between(before: &BTreeMap<i32, Copied>, after: &BTreeMap<i32, Copied>) -> Copied {
    let mut sum = Copied::default();
    for (pid, after) in after {
        let before = before.get(pid).copied().unwrap_or_default();
        sum.catch_up_bytes += after.catch_up_bytes - before.catch_up_bytes;
        sum.moved_bytes += after.moved_bytes - before.moved_bytes;
    }
    sum
}
