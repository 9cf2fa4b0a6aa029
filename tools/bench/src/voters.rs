//! `paddock-bench voters`: what running guests notice of the voters' loss, and what heartbeats and commits cost.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use paddock_admin_types::{LabelChange, NodeChange};
use paddock_dev::Partition;
use paddock_load::{Disks, Pace, Report, Workload};
use serde::Serialize;

use crate::load::Guests;
use crate::plot::Panel;
use crate::system::{
    Environment, Member, OBJECT_BYTES, Paddock, Replicated, Role, Shape, System, disk_name, process,
};
use crate::trace::{self, Recorder, Trace, WARM_UP};
use crate::{Error, Findings, interrupt};

const OBJECTS_PER_DISK: u64 = 4;
const TIME_AT_REST: Duration = Duration::from_secs(10);
const TIME_AT_PEAK: Duration = Duration::from_secs(3);
const COMMANDS: u32 = 50;
/// Longer than the least gap between two epochs.
const TIME_BETWEEN_EPOCHS: Duration = Duration::from_millis(800);
const EPOCHS: u32 = 7;

/// Start a cluster on this machine, load it, and take its voters away. This needs root
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench voters
  paddock-bench voters --trials eight --away 10m
  paddock-bench voters --trials costs --nodes 1000 --disks 1")]
pub(crate) struct Args {
    /// Each gets a new cluster
    #[arg(long, value_delimiter = ',', default_value = "costs,four,eight,apart", value_name = "LIST")]
    trials: Vec<Trial>,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
struct Plan {
    /// Storage nodes, in five zones
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(18..))]
    nodes: u16,
    /// Disks of 16 MiB. Those get a guest that keep a quorum in each slot
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// How long the voters are lost
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    /// The load, in operations a second [default: half of the measured peak]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Trial {
    /// Nothing fails. It measures the processor time at rest, and how long commands and epochs take
    Costs,
    /// Four voters lose power, and reset no connection
    Four,
    /// Eight do
    Eight,
    /// No voter reaches any other
    Apart,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    plan: Plan,
    cores: usize,
    costs: Vec<(String, f64)>,
    outcomes: Vec<Outcome>,
    /// Of every trial, and of reading everything back after it.
    total: Report,
}

#[derive(Debug, Serialize)]
struct Outcome {
    trial: String,
    guests: usize,
    rate: f64,
    #[serde(flatten)]
    trace: Trace,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let (plan, disk_bytes) = (args.plan.clone(), OBJECTS_PER_DISK * OBJECT_BYTES);
    let shape =
        Shape { nodes: plan.nodes.into(), zones: 5, gateways: 4, disks: plan.disks.into(), disk_bytes };
    let (costs, outcomes, total) = Default::default();
    let mut results = Results { plan, cores: crate::cores(), costs, outcomes, total };
    for &trial in &args.trials {
        args.environment.with_scratch(|dir| {
            let mut paddock = Paddock::up(dir, &args.environment, shape)?;
            if trial == Trial::Costs {
                paddock.create_disks()?;
                results.costs = costs_of(&paddock)?;
                return Ok(());
            }
            args.plan.play(trial, &mut paddock, &mut results)
        })?;
    }
    Ok(results)
}

impl Plan {
    fn play(&self, trial: Trial, paddock: &mut Paddock, results: &mut Results) -> Result<(), Error> {
        let all = paddock.create_disks()?;
        paddock.settle()?;
        let (client, mut victims) = (paddock.admin()?, paddock.members()?);
        let voters = client.status()?.voters;
        victims.retain(|member| voters.iter().any(|voter| voter.node == member.name));
        victims.truncate(if trial == Trial::Four { 4 } else { 8 });
        let is_victim =
            |replica: &&String| victims.iter().any(|it| replica.split('/').next() == Some(&it.name));
        let mut served = Vec::new();
        for (disk, uri) in all.into_iter().enumerate() {
            let objects =
                (0..OBJECTS_PER_DISK).map(|nth| client.locate(&disk_name(disk), nth * OBJECT_BYTES));
            let slots = objects.collect::<Result<Vec<_>, _>>()?;
            if slots.iter().all(|slot| slot.replicas.iter().filter(is_victim).count() < 2) {
                served.push(uri);
            }
        }

        let (guests, mut disks) = (served.len(), Disks::blank(served));
        disks.options = self.guests.options(OBJECTS_PER_DISK * OBJECT_BYTES);
        disks.options.timeout += self.away;
        trace::prepare("filling", disks.start_fill()?)?;
        paddock.settle()?;
        let rate = match self.rate {
            Some(rate) => rate.into(),
            None => (trace::peak(&mut disks, &self.guests.mix, TIME_AT_PEAK)? / 2.0).round(),
        };
        paddock.settle()?;
        let (mix, duration) = (self.guests.mix.clone(), self.away + 3 * interrupt::CLUSTER_TIMEOUT);
        let load = disks.start(&Workload { pace: Pace::PerSecond(rate), mix, duration, seed: 1 })?;
        let (trace, ()) = Trace::record(&trial.to_string(), load, |recorder| {
            interrupt::sleep(WARM_UP)?;
            self.lose(trial, &victims, paddock, recorder)?;
            paddock.settle()
        })?;
        results.total.add(&trace.report);
        results.total.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
        results.outcomes.push(Outcome { trial: trial.to_string(), guests, rate, trace });
        Ok(())
    }

    fn lose(
        &self,
        trial: Trial,
        victims: &[Member],
        paddock: &Paddock,
        recorder: &mut Recorder<'_>,
    ) -> Result<(), Error> {
        let inside = Vec::from_iter(victims.iter().map(|it| it.address));
        recorder.annotate("the voters are lost");
        if trial == Trial::Apart {
            let cuts = (1..inside.len()).map(|nth| Partition::between(&inside[..nth], &inside[nth..=nth]));
            let _cuts = cuts.collect::<Result<Vec<_>, _>>()?;
            interrupt::sleep(self.away)?;
            recorder.annotate("they return");
            return Ok(());
        }
        let dead = paddock.kill_silently(victims)?;
        interrupt::sleep(self.away)?;
        recorder.annotate("they return");
        paddock.revive(dead)
    }
}

fn costs_of(paddock: &Paddock) -> Result<Vec<(String, f64)>, Error> {
    paddock.settle()?;
    // The cluster names its grantors one by one, and every process dials each.
    interrupt::sleep(TIME_AT_REST)?;
    let (client, mut nodes) = (paddock.admin()?, paddock.members()?);
    nodes.retain(|it| it.role != Role::Gateway);
    let before = Vec::from_iter(nodes.iter().map(|it| process::cpu_time(it.pid)));
    interrupt::sleep(TIME_AT_REST)?;
    let after = Vec::from_iter(nodes.iter().map(|it| process::cpu_time(it.pid)));
    let (status, mut by_role) = (client.status()?, BTreeMap::<_, Vec<f64>>::new());
    for ((node, before), after) in nodes.iter().zip(before).zip(after) {
        let role =
            match (status.voters.iter().any(|it| it.node == node.name), status.grantors.contains(&node.name))
            {
                (true, _) => "voters",
                (false, true) => "other grantors",
                (false, false) => "other nodes",
            };
        by_role
            .entry(role)
            .or_default()
            .push(100.0 * after.saturating_sub(before).div_duration_f64(TIME_AT_REST));
    }
    let mean = |shares: &[f64]| shares.iter().sum::<f64>() / shares.len() as f64;
    let mut costs =
        Vec::from_iter(by_role.iter().map(|(role, shares)| {
            (format!("{} {role} at rest, % of a core each", shares.len()), mean(shares))
        }));
    let command = median_milliseconds(COMMANDS, Duration::ZERO, |nth| {
        let change = LabelChange { set: [("turn".into(), nth.to_string())].into(), remove: Vec::new() };
        Ok(client.label_disk(&disk_name(0), &change).map(drop)?)
    })?;
    let epoch = median_milliseconds(EPOCHS, TIME_BETWEEN_EPOCHS, |nth| {
        Ok(client.change_node(&nodes[0].name, &NodeChange::Weight(101 + nth), false)?)
    })?;
    costs.extend([
        ("a command, median ms".into(), command),
        ("one that begins an epoch, median ms".into(), epoch),
    ]);
    Ok(costs)
}

fn median_milliseconds(
    count: u32,
    gap: Duration,
    work: impl Fn(u32) -> Result<(), Error>,
) -> Result<f64, Error> {
    let mut times = Vec::new();
    for nth in 0..count {
        interrupt::sleep(gap)?;
        let began = Instant::now();
        work(nth)?;
        times.push(began.elapsed());
    }
    times.sort();
    Ok(times[times.len() / 2].as_secs_f64() * 1000.0)
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.total.is_clean()
    }

    fn panels(&self) -> Vec<Panel<'_>> {
        let panels = self.outcomes.iter();
        panels
            .map(|it| Panel { title: &it.trial, traces: vec![(format!("{} ops/s", it.rate), &it.trace)] })
            .collect()
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} nodes on {} cores", self.plan.nodes, self.cores)?;
        for (what, figure) in &self.costs {
            writeln!(f, "{what}: {figure:.2}")?;
        }
        if self.outcomes.is_empty() {
            return Ok(());
        }
        let row = |Outcome { trial, guests, rate, trace }: &Outcome| {
            let (stall, lag) = (trace.longest_stall_ms(), trace.generator_lag_max_ms);
            let after = trace.before_longest_stall().unwrap_or("-").into();
            vec![
                trial.clone(),
                guests.to_string(),
                rate.to_string(),
                format!("{stall:.1}"),
                after,
                format!("{lag:.1}"),
            ]
        };
        let header = ["trial", "guests", "ops/s", "stall ms", "after", "own lag ms"];
        writeln!(f, "{}", crate::table(1, &header, self.outcomes.iter().map(row)).trim_fmt())?;
        write!(f, "errors={} wrong={}", self.total.errors, self.total.violation_count())
    }
}
