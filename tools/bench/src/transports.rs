//! `paddock-bench transports`: the same loads through NBD's unix socket, vhost-user-blk and NVMe/TCP, in turn.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use paddock_admin_types::{IssuedAttachment, NewAttachment};
use serde::Serialize;

use crate::native::{self, Address, Load, Order, Totals};
use crate::system::{Environment, Paddock, Shape};
use crate::{Error, Findings, interrupt, spread};

const GATEWAY: &str = "g1";
const DISK_BYTES: u64 = 256 << 20;
const CLONES: usize = 8;
/// The cold disk has one block in each step, so that no two share a page of a store's map.
const COLD_STEP: u64 = 1 << 20;

/// Compare NBD, vhost-user-blk and NVMe/TCP, under native clients. This needs root
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench transports --runs 9 --jobs read-large,write-large")]
pub(crate) struct Args {
    /// Storage nodes, in 3 zones
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// Which jobs to run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    jobs: Vec<Job>,
    /// How often each job runs
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// How long each job runs
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many blocks the cold jobs choose from
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1..=1 << 24))]
    cold_blocks: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Job {
    /// Random 4 KiB writes, one at a time
    WriteLone,
    ReadLone,
    /// Random 4 KiB writes, 128 at a time
    WriteSmall,
    ReadSmall,
    /// Random 64 KiB writes, 32 at a time
    WriteMedium,
    ReadMedium,
    /// Random 1 MiB writes, 8 at a time
    WriteLarge,
    ReadLarge,
    /// 70% reads, from 4 to 256 KiB long and drawn by Zipf's law, 32 at a time
    Skewed,
    /// As write-small, on blocks that lie far apart
    WriteCold,
    ReadCold,
    /// As write-small, but of 512 bytes
    WriteSectors,
    /// As write-small, but shifted by 512 bytes
    WriteMisaligned,
    /// Sequential 4 KiB writes, 32 at a time
    Append,
    /// The same, shifted by 512 bytes
    AppendMisaligned,
    /// The same, but of 512 bytes
    AppendSectors,
    /// As read-lone, on a new clone
    ReadLoneClone,
    /// Random 4 KiB reads, 16 at a time on each of 8 new clones of one image
    ReadClones,
}

#[derive(Clone, Copy)]
pub(crate) enum Interface {
    Nbd,
    Vhost,
    Nvme,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Disks {
    Plain,
    Cold,
    Clones(usize),
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

#[derive(Debug, Serialize)]
struct Run {
    job: Job,
    nbd: Totals,
    vhost: Totals,
    nvme: Totals,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    args.environment.with_scratch(|dir| args.measure(dir))
}

impl Args {
    fn measure(&self, dir: &Path) -> Result<Results, Error> {
        let shape = Shape { nodes: self.nodes, zones: 3, gateways: 1, disks: 1, disk_bytes: DISK_BYTES };
        let paddock = Paddock::up(dir, &self.environment, shape)?;
        paddock.offer_vhost()?;
        let jobs = if self.jobs.is_empty() { Job::value_variants() } else { &self.jobs };
        self.prepare(&paddock, jobs)?;
        let mut runs = Vec::new();
        for run in 0..usize::from(self.runs) {
            for &job in jobs {
                let mut interfaces = [Interface::Nbd, Interface::Vhost, Interface::Nvme];
                interfaces.rotate_left(run % 3);
                let mut totals = interfaces.map(|interface| self.run_job(&paddock, job, interface));
                totals.rotate_right(run % 3);
                let [nbd, vhost, nvme] = totals;
                runs.push(Run { job, nbd: nbd?, vhost: vhost?, nvme: nvme? });
            }
        }
        Ok(Results(runs))
    }

    /// Creates and fills the disks that the jobs need.
    fn prepare(&self, paddock: &Paddock, jobs: &[Job]) -> Result<(), Error> {
        let create = |name: &str, bytes: u64| {
            paddock.run(&format!("disk create {name} {bytes}"))?;
            Interface::Nbd.address(paddock, name)
        };
        native::fill(&[create("plain", DISK_BYTES)?], DISK_BYTES).map_err(Error::Transport)?;
        if jobs.iter().any(|job| job.disks() == Disks::Cold) {
            let bytes = self.cold_blocks * COLD_STEP;
            let load = Load { order: Order::Steps(COLD_STEP), ..Job::WriteSmall.load() };
            load.repeat(&[create("cold", bytes)?], bytes, self.cold_blocks).map_err(Error::Transport)?;
        }
        if jobs.iter().any(|job| matches!(job.disks(), Disks::Clones(_))) {
            native::fill(&[create("golden", DISK_BYTES)?], DISK_BYTES).map_err(Error::Transport)?;
            paddock.run("disk snapshot golden image")?;
            for number in 0..CLONES {
                paddock.run(&format!("disk clone golden@image clone-{number}"))?;
            }
        }
        Ok(())
    }

    fn run_job(&self, paddock: &Paddock, job: Job, interface: Interface) -> Result<Totals, Error> {
        interrupt::sleep(Duration::from_millis(100))?;
        let (names, disk_bytes) = match job.disks() {
            Disks::Plain => (vec!["plain".to_owned()], DISK_BYTES),
            Disks::Cold => (vec!["cold".to_owned()], self.cold_blocks * COLD_STEP),
            Disks::Clones(count) => ((0..count).map(|it| format!("clone-{it}")).collect(), DISK_BYTES),
        };
        let disks = names.iter().map(|name| interface.address(paddock, name));
        let disks = disks.collect::<Result<Vec<_>, _>>()?;
        job.load().run(&disks, disk_bytes, self.duration).map_err(Error::Transport)
    }
}

impl Interface {
    pub(crate) fn address(self, paddock: &Paddock, disk: &str) -> Result<Address, Error> {
        let admin = paddock.admin()?;
        // A token stays with a process that has had it over vhost-user-blk, and this one goes on running.
        for token in admin.attachments(Some(disk), None)?.into_iter().filter_map(|it| it.token) {
            admin.remove_attachment(&token)?;
        }
        let IssuedAttachment { export, portal, nqn, .. } =
            admin.create_attachment(&NewAttachment::writer(disk, GATEWAY, ""))?;
        Ok(match self {
            Self::Nbd => Address::Nbd { socket: admin.socket().to_owned(), export },
            Self::Vhost => Address::Vhost(paddock.vhost_socket(GATEWAY, &export)?),
            Self::Nvme => Address::Nvme { portal, nqn },
        })
    }
}

impl Job {
    fn load(self) -> Load {
        let small = Load { depth: 128, ..Load::LONE_WRITE };
        let append = Load { order: Order::Sequential, depth: 32, ..small };
        match self {
            Self::WriteLone => Load::LONE_WRITE,
            Self::WriteSmall => small,
            Self::WriteMedium => Load { lengths: &[(64 << 10, 1)], depth: 32, ..small },
            Self::WriteLarge => Load { lengths: &[(1 << 20, 1)], depth: 8, ..small },
            Self::Skewed => Load::SKEWED,
            Self::WriteCold => Load { order: Order::RandomSteps(COLD_STEP), ..small },
            Self::WriteSectors => Load { lengths: &[(512, 1)], ..small },
            Self::WriteMisaligned => Load { shift: 512, ..small },
            Self::Append => append,
            Self::AppendMisaligned => Load { shift: 512, ..append },
            Self::AppendSectors => Load { lengths: &[(512, 1)], ..append },
            Self::ReadLone | Self::ReadLoneClone => Self::WriteLone.load().reading(),
            Self::ReadSmall => small.reading(),
            Self::ReadMedium => Self::WriteMedium.load().reading(),
            Self::ReadLarge => Self::WriteLarge.load().reading(),
            Self::ReadCold => Self::WriteCold.load().reading(),
            Self::ReadClones => Load { depth: 16, ..small.reading() },
        }
    }

    fn disks(self) -> Disks {
        match self {
            Self::WriteCold | Self::ReadCold => Disks::Cold,
            Self::ReadLoneClone => Disks::Clones(1),
            Self::ReadClones => Disks::Clones(CLONES),
            _ => Disks::Plain,
        }
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |&job: &Job| {
            let runs = || self.0.iter().filter(move |run| run.job == job);
            let share = |run: &Run, other: Totals| {
                100.0 * other.operations_per_second / run.nbd.operations_per_second
            };
            runs().next()?;
            Some(vec![
                job.to_string(),
                spread(runs().map(|run| run.nbd.operations_per_second), 0),
                spread(runs().map(|run| share(run, run.vhost)), 0),
                spread(runs().map(|run| share(run, run.nvme)), 0),
            ])
        };
        let header = ["median (range)", "NBD, ops/s", "vhost-user-blk, % of that", "NVMe/TCP, %"];
        write!(f, "{}", crate::table(1, &header, Job::value_variants().iter().filter_map(row)).trim_fmt())
    }
}
