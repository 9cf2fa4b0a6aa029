//! `paddock-bench catch-up`: how fast scattered blocks are copied to a node that lacks them, while guests write on.

use std::fmt;
use std::time::{Duration, Instant};

use paddock_admin_types::Status;
use paddock_dev::Partition;
use paddock_load::{Disks, Load};
use paddock_units::{parse_size, size};
use serde::Serialize;

use super::{Patience, STALL_GOAL_MS};
use crate::figures::Figures;
use crate::load::{self, Guests};
use crate::slow_drives::{Reading, Speed};
use crate::system::{
    Action, BLOCK_BYTES, Environment, MIB, Member, Paddock, Replicated, Role, Shape, System, addresses,
    gauge, names,
};
use crate::trace::{self, WARM_UP};
use crate::wave::copied_between;
use crate::{Error, interrupt};

/// A drive's pacer promises this for a slot that lacks a copy.
const LEAST_MIB_PER_SECOND: f64 = 24.0;
/// After a longer cut, the laggards would compare their slots with the others, and fetch what they lack unasked.
const LONGEST_CUT: Duration = Duration::from_secs(10);

/// Start a cluster on this machine, write scattered blocks, and time how they are copied to nodes that lack them
#[derive(Debug, clap::Args)]
#[command(mut_arg("writes", |it| it.default_value("100")))]
#[command(mut_arg("sizes", |it| it.default_value("4K")), mut_arg("skew", |it| it.default_value("0")))]
#[command(after_help = "\
Examples:
  paddock-bench catch-up --drive-latency 2ms
  paddock-bench catch-up --drive-latency 2ms --trials reboot --away 4m --limit 4m --disk-size 1G")]
pub(crate) struct Args {
    /// What to measure, each on a new cluster
    #[arg(long, value_delimiter = ',', value_name = "LIST", default_value = "reboot,levelling,rebuild")]
    trials: Vec<Trial>,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub(crate) struct Plan {
    /// Storage nodes, in four zones
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// Disks, each with a guest
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each. The missed blocks are scattered only while they are a small part of that
    #[arg(long, default_value = "128M", value_parser = parse_size)]
    disk_size: u64,
    /// Operations a second
    #[arg(long, default_value_t = 3072, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// For how long the guests write what is to be copied
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    patience: Patience,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
    #[arg(skip)]
    speed: Option<Speed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
enum Trial {
    /// A zone is reserved, stopped and started again, and fetches what it has missed
    Reboot,
    /// The gateway cannot reach one zone for up to 10 s. Then another stops, and gets stand-ins by levellings; needs root
    Levelling,
    /// A zone's drives are wiped, and filled anew
    Rebuild,
}

pub(crate) fn run(args: &Args) -> Result<Figures<Plan>, Error> {
    interrupt::catch()?;
    let plan = &Plan { speed: args.environment.slow_drives.speed(), ..args.plan.clone() };
    let shape =
        Shape { disks: plan.disks.into(), disk_bytes: plan.disk_size, ..super::shape(plan.nodes, 4, 1) };
    let mut figures = Figures::new(plan.clone());
    for &trial in &args.trials {
        figures.begin(trial.into());
        args.environment.with_scratch(|dir| {
            let mut paddock = Paddock::up(dir, &args.environment, shape)?;
            let mut disks = Disks::blank(paddock.create_disks()?);
            disks.options = plan.guests.options(plan.disk_size);
            paddock.settle()?;
            let load = disks.start(&load::until_stopped(plan.rate, &plan.guests))?;
            Run { plan, paddock: &paddock, load: &load, figures: &mut figures }.measure(trial)?;
            figures.load.add(&load.stop());
            figures.load.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
            Ok(())
        })?;
    }
    Ok(figures)
}

struct Run<'a> {
    plan: &'a Plan,
    paddock: &'a Paddock,
    load: &'a Load<'a>,
    figures: &'a mut Figures<Plan>,
}

impl Run<'_> {
    fn measure(&mut self, trial: Trial) -> Result<(), Error> {
        let Self { plan, paddock, load, .. } = *self;
        let (zone, limit) = (self.members(&Role::Node { zone: "z4".into() })?, plan.patience.limit);
        interrupt::sleep(WARM_UP)?;
        load.take_latencies();
        let (calm, written) = (self.read_drives(), load.report().written_bytes);
        let rejoins = self.rejoin_epochs(&zone)?;
        let cut = self.hold_back(trial, &zone)?;
        let spare = calm.and_then(|calm| self.spare_mib_per_second(&calm));
        let written = (load.report().written_bytes - written) as f64 / MIB;
        self.figures.note("the guests wrote beforehand", written, "MiB", None);
        self.figures.milliseconds("their longest stall meanwhile", load.take_latencies().longest, None);

        let (before, began) = (paddock.copied()?, Instant::now());
        self.let_go(trial, &zone, cut)?;
        if trial != Trial::Levelling {
            interrupt::until("the nodes have rejoined", || {
                Ok(self.rejoin_epochs(&zone)?.iter().zip(&rejoins).all(|(now, then)| now > then))
            })?;
        }
        // The rate leaves out the nodes' start, and whatever was copied before that was seen to have ended.
        let (drives, copying, at_first) = (self.read_drives(), Instant::now(), paddock.copied()?);
        let (name, is_done) = match trial {
            Trial::Levelling => ("until it had stand-ins", self.await_stand_ins(&zone)?),
            Trial::Reboot | Trial::Rebuild => ("until three copies", paddock.await_three_copies(limit)?),
        };
        let (took, copying) = (began.elapsed(), copying.elapsed());
        self.figures.wait(name, took, is_done, (trial == Trial::Reboot).then_some(plan.away));
        let after = paddock.copied()?;
        let [all, timed] = [before, at_first].map(|then| {
            let copied = copied_between(&then, &after);
            (copied.catch_up_bytes + copied.moved_bytes) as f64 / MIB
        });
        self.figures.note("copied", all, "MiB", None);
        let receiving_drives = zone.len() * usize::from(paddock.cluster().manifest()?.options.drives.get());
        let rate = timed / copying.as_secs_f64() / receiving_drives as f64;
        // A levelling has so little to copy that its epochs can take most of its time.
        let goal = |least| (trial != Trial::Levelling).then_some(least);
        self.figures.at_least("into each drive", rate, "MiB/s", goal(LEAST_MIB_PER_SECOND));
        if let Some((spare, (now, then))) = spare.zip(self.read_drives().zip(drives)) {
            self.figures.note("a drive could spare, in 4 KiB requests", spare, "MiB/s", None);
            self.figures.at_least("of which it used", 100.0 * rate / spare, "%", goal(50.0));
            self.figures.note(
                "the busiest drive, of its limits",
                100.0 * utilisation(&now, &then),
                "%",
                None,
            );
        }
        let latencies = load.take_latencies();
        self.figures.milliseconds("the guests' p99", latencies.latency(0.99), None);
        self.figures.milliseconds("their longest stall", latencies.longest, Some(STALL_GOAL_MS));
        Ok(())
    }

    /// Lets the guests write what is to be copied. Returns the levelling's cut, which still holds.
    fn hold_back(&self, trial: Trial, zone: &[Member]) -> Result<Option<Partition>, Error> {
        let (mut cut, mut span) = (None, self.plan.away);
        match trial {
            Trial::Reboot => {
                self.paddock.run(&format!("maintenance begin {}", names(zone).join(" ")))?;
                self.paddock.apply(Action::Stop, zone)?;
            }
            Trial::Levelling => {
                let gateways = self.members(&Role::Gateway)?;
                cut = Some(Partition::between(&addresses(&gateways), &addresses(&self.laggards()?))?);
                span = span.min(LONGEST_CUT);
            }
            Trial::Rebuild => {}
        }
        interrupt::sleep(span).map(|()| cut)
    }

    /// Sets the copying off.
    fn let_go(&self, trial: Trial, zone: &[Member], cut: Option<Partition>) -> Result<(), Error> {
        let paddock = self.paddock;
        match trial {
            Trial::Reboot => {
                paddock.apply(Action::Start, zone)?;
                paddock.run(&format!("maintenance end {}", names(zone).join(" ")))
            }
            Trial::Levelling => {
                // The guests need the laggards once the zone has stopped, so the gateway's links to them must work first.
                let manifest = paddock.cluster().manifest()?;
                let laggards = self.laggards()?;
                let urls = laggards.iter().filter_map(|it| Some(&manifest.process(&it.name)?.metrics));
                let stored = |url: &String| gauge(url, "paddock_replica_writes_total");
                let before = urls.map(|url| Ok((url, stored(url)?))).collect::<Result<Vec<_>, Error>>()?;
                drop(cut);
                for (url, count) in before {
                    interrupt::until("the gateway reaches every node", || Ok(stored(url)? > count))?;
                }
                paddock.apply(Action::Stop, zone)
            }
            Trial::Rebuild => {
                paddock.cluster().wipe(&names(zone))?;
                paddock.apply(Action::Start, zone)
            }
        }
    }

    fn await_stand_ins(&self, zone: &[Member]) -> Result<bool, Error> {
        let admin = self.paddock.admin()?;
        interrupt::within(self.plan.patience.limit, || {
            let are_covered =
                |it: Status| it.nodes.away == zone.len() && it.slots.with_stand_in == it.slots.degraded;
            Ok(admin.status().is_ok_and(are_covered))
        })
    }

    fn laggards(&self) -> Result<Vec<Member>, Error> {
        self.members(&Role::Node { zone: "z3".into() })
    }

    fn members(&self, role: &Role) -> Result<Vec<Member>, Error> {
        Ok(self.paddock.members()?.into_iter().filter(|it| it.role == *role).collect())
    }

    fn rejoin_epochs(&self, zone: &[Member]) -> Result<Vec<u64>, Error> {
        let nodes = self.paddock.admin()?.nodes_as_last_known()?.into_iter();
        Ok(nodes.filter(|it| names(zone).contains(&it.name.as_str())).map(|it| it.rejoin_epoch).collect())
    }

    fn read_drives(&self) -> Option<Reading> {
        self.paddock.slow_drives.as_ref().map(|drives| drives.read())
    }

    /// What the guests have left of the busiest drive since `calm`.
    fn spare_mib_per_second(&self, calm: &Reading) -> Option<f64> {
        let whole = BLOCK_BYTES as f64 / MIB / self.plan.speed?.service_time(BLOCK_BYTES).as_secs_f64();
        Some(whole * (1.0 - utilisation(&self.read_drives()?, calm)))
    }
}

/// That of the busiest drive.
fn utilisation(now: &Reading, then: &Reading) -> f64 {
    now.since(then).values().map(|it| it.utilisation).fold(0.0, f64::max)
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, disks, disk_size, rate, away, speed, .. } = self;
        let drives = speed.map_or("in memory".to_owned(), |speed| format!("of {speed}"));
        write!(f, "{nodes} nodes, drives {drives}, {rate} ops/s on {disks} disks of {}, ", size(*disk_size))?;
        write!(f, "away for {away:?}")
    }
}
