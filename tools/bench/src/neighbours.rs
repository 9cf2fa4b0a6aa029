//! `paddock-bench neighbours`: what busy disks cost a quiet one, and what quiet and idle ones cost them.
//!
//! Hosts do not share processors. So the nodes get half of the cores, and the quiet disk's host, with its guests, gets
//! the rest. It leaves half of that to the other hosts, if the busy disks are there.

use std::path::Path;
use std::time::Duration;
use std::{array, fmt};

use clap::ValueEnum;
use paddock_dev::Fault;
use paddock_load::{Disks, Uri};
use paddock_units::parse_size;
use serde::Serialize;

use crate::fio::{self, Pace};
use crate::system::{Environment, Paddock, Role, Shape, System, disk_name, process};
use crate::{Error, Findings, cores, interrupt, spread, trace};

const OTHER_HOSTS: usize = 3;
const DISKS_ON_OTHER_HOSTS: usize = 12;
const IDLE_DISKS: usize = 9;
const IDLE: &str = "--rw=randread --bs=4k --rate_iops=1";

/// Use one disk a block at a time, alone and beside busy disks, and use a busy one beside idle ones
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench neighbours --loop --drive-size 2G --quiet paced-writes")]
pub(crate) struct Args {
    /// What the busy disks do [default: each in turn]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    neighbours: Vec<Neighbour>,
    /// Where they are
    #[arg(long, value_delimiter = ',', value_name = "LIST", default_value = "same-host,other-hosts")]
    places: Vec<Place>,
    /// What the quiet disk does
    #[arg(long, default_value = "reads")]
    quiet: Quiet,
    /// Make every operation of every drive take 20 ms longer
    #[arg(long)]
    slow: bool,
    /// Each gateway's threads. With one, a host's disks are sure to share it [default: the gateway's own]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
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
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    disk_size: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Neighbour {
    /// 4 KiB at random, 128 at a time
    SmallReads,
    SmallWrites,
    /// 1 MiB in order, 16 at a time
    LargeReads,
    LargeWrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Place {
    /// One disk on the quiet disk's host. It also runs beside nine there that read once a second
    SameHost,
    /// Four disks on each of three other hosts
    OtherHosts,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Quiet {
    /// 4 KiB at random, each as soon as the last is answered
    Reads,
    Writes,
    /// 500 of them a second, at random moments
    PacedReads,
    PacedWrites,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

/// Each side alone, and then both together.
#[derive(Debug, Serialize)]
struct Run {
    place: Place,
    neighbour: Neighbour,
    quiet_alone: Pace,
    quiet: Pace,
    /// The operations a second of all busy disks.
    busy_alone: f64,
    busy_beside_quiet: f64,
    busy_beside_idle: Option<f64>,
}

/// A disk, and the options of its guest's fio job.
type Guest = (Uri, String);

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let mut runs = Vec::new();
    for &place in &args.places {
        runs.extend(args.environment.with_scratch(|dir| args.measure(dir, place))?);
    }
    Ok(Results(runs))
}

impl Args {
    fn measure(&self, dir: &Path, place: Place) -> Result<Vec<Run>, Error> {
        let (paddock, disks) = self.set_up(dir, place)?;
        let (half, last) = (cores().div_ceil(2), cores().max(2) - 1);
        let middle = if place == Place::SameHost { last } else { half.midpoint(last) };
        let own_cores = half..=middle;
        let busy_cores = if middle == last { own_cores.clone() } else { middle + 1..=last };
        let (gateways, nodes): (Vec<_>, _) =
            paddock.members()?.into_iter().partition(|it| it.role == Role::Gateway);
        for node in nodes {
            process::confine(node.pid, 0..=half - 1)?;
        }
        for (host, gateway) in gateways.iter().enumerate() {
            process::confine(gateway.pid, if host == 0 { &own_cores } else { &busy_cores }.clone())?;
        }
        let (own_cores, busy_cores) = (process::core_list(own_cores)?, process::core_list(busy_cores)?);

        let neighbours =
            if self.neighbours.is_empty() { Neighbour::value_variants() } else { &self.neighbours };
        let mut runs = Vec::new();
        for &neighbour in (0..self.runs).flat_map(|_| neighbours) {
            let guest = |(number, disk): (usize, &Uri)| {
                let (job, cores) = match (number, place) {
                    (0, _) => (self.quiet.options(), &own_cores),
                    (2.., Place::SameHost) => (IDLE, &own_cores),
                    _ => (neighbour.options(), &busy_cores),
                };
                (disk.clone(), format!("{job} --cpus_allowed={cores}"))
            };
            runs.push(self.compare(
                place,
                neighbour,
                &Vec::from_iter(disks.iter().enumerate().map(guest)),
            )?);
        }
        Ok(runs)
    }

    /// The quiet disk comes first, and then the busy ones.
    fn set_up(&self, dir: &Path, place: Place) -> Result<(Paddock, Vec<Uri>), Error> {
        let (gateways, disks) = match place {
            Place::SameHost => (1, 2 + IDLE_DISKS),
            Place::OtherHosts => (1 + OTHER_HOSTS, 1 + DISKS_ON_OTHER_HOSTS),
        };
        let shape = Shape { nodes: self.nodes, zones: 3, gateways, disks, disk_bytes: self.disk_size };
        let mut paddock = Paddock::up(dir, &self.environment, shape)?;
        if let Some(workers) = self.workers {
            paddock.set_workers(workers)?;
        }
        paddock.create_disks()?;
        let hosts = paddock.cluster().manifest()?.gateways;
        let host_of = |disk| if disk == 0 || place == Place::SameHost { 0 } else { 1 + disk % OTHER_HOSTS };
        let disks = Vec::from_iter((0..disks).map(|it| Uri::unix(&hosts[host_of(it)].socket, disk_name(it))));
        trace::prepare("filling", Disks::blank(disks.clone()).start_fill()?)?;
        if self.slow {
            for drive in paddock.admin()?.drives()? {
                paddock.cluster().fail_drive(&drive.name, Some(Fault::Slow))?;
            }
        }
        Ok((paddock, disks))
    }

    fn compare(&self, place: Place, neighbour: Neighbour, guests: &[Guest]) -> Result<Run, Error> {
        // The drives must have forgotten the quiet disk of the last run.
        interrupt::sleep(Duration::from_secs(1))?;
        let (busy_alone, beside_idle) = match place {
            Place::SameHost => {
                (self.play::<1>(&guests[1..])?, self.play::<{ 1 + IDLE_DISKS }>(&guests[1..])?)
            }
            Place::OtherHosts => (self.play::<DISKS_ON_OTHER_HOSTS>(&guests[1..])?, Vec::new()),
        };
        let quiet_alone = self.play::<1>(guests)?[0];
        let together = match place {
            Place::SameHost => self.play::<2>(guests)?,
            Place::OtherHosts => self.play::<{ 1 + DISKS_ON_OTHER_HOSTS }>(guests)?,
        };
        let total = |paces: &[Pace]| paces.iter().map(|it| it.operations_per_second).sum();
        Ok(Run {
            place,
            neighbour,
            quiet_alone,
            quiet: together[0],
            busy_alone: total(&busy_alone),
            busy_beside_quiet: total(&together[1..]),
            busy_beside_idle: beside_idle.first().map(|it| it.operations_per_second),
        })
    }

    /// Runs the first `N` guests.
    fn play<const N: usize>(&self, guests: &[Guest]) -> Result<Vec<Pace>, Error> {
        let jobs = array::from_fn(|number| (&guests[number].0, guests[number].1.as_str()));
        fio::side_by_side::<N>(jobs, self.duration).map(Vec::from)
    }
}

impl Neighbour {
    fn options(self) -> &'static str {
        match self {
            Self::SmallReads => "--rw=randread --bs=4k --iodepth=128",
            Self::SmallWrites => "--rw=randwrite --bs=4k --iodepth=128",
            Self::LargeReads => "--rw=read --bs=1m --iodepth=16",
            Self::LargeWrites => "--rw=write --bs=1m --iodepth=16",
        }
    }
}

impl Quiet {
    fn options(self) -> &'static str {
        match self {
            Self::Reads => "--rw=randread --bs=4k",
            Self::Writes => "--rw=randwrite --bs=4k",
            Self::PacedReads => "--rw=randread --bs=4k --rate_iops=500 --rate_process=poisson",
            Self::PacedWrites => "--rw=randwrite --bs=4k --rate_iops=500 --rate_process=poisson",
        }
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |place: Place, neighbour: Neighbour| {
            let runs = || self.0.iter().filter(|run| (run.place, run.neighbour) == (place, neighbour));
            runs().next()?;
            let kept = || runs().filter_map(|run| Some(100.0 * run.busy_beside_idle? / run.busy_alone));
            Some(vec![
                format!("{place}, {neighbour}"),
                spread(runs().map(|run| run.quiet_alone.p99_us), 0),
                spread(runs().map(|run| run.quiet.p99_us), 0),
                spread(runs().map(|run| run.quiet.p99_us / run.quiet_alone.p99_us), 1),
                spread(runs().map(|run| run.busy_alone), 0),
                spread(runs().map(|run| 100.0 * run.busy_beside_quiet / run.busy_alone), 0),
                if kept().next().is_some() { spread(kept(), 0) } else { "-".into() },
            ])
        };
        let header = [
            "median (range)",
            "quiet p99 alone, µs",
            "beside",
            "times (goal 3)",
            "busy alone, ops/s",
            "% beside quiet",
            "% beside idle (goal 90)",
        ];
        let rows_of = |&place| Neighbour::value_variants().iter().filter_map(move |&it| row(place, it));
        let rows = Place::value_variants().iter().flat_map(rows_of);
        write!(f, "{}", crate::table(1, &header, rows).trim_fmt())
    }
}
