//! `paddock-bench new-clone`: how long a new clone's first read waits, just after every disk has got a snapshot.

use std::fmt;
use std::time::{Duration, Instant};

use paddock_load::{Client, Uri, nbd};
use serde::Serialize;

use super::Patience;
use crate::figures::Figures;
use crate::system::{Environment, LARGE_DISK_BYTES, MIB, Paddock, Replicated, Role, System, process};
use crate::{Error, interrupt};

const GOAL: Duration = Duration::from_secs(1);
const MEMORY_GOAL_MIB: f64 = 3072.0;
const BLOCK: [u8; 4096] = [0x5a; 4096];

/// Start a cluster on this machine, snapshot all of its many disks, and time the first read of a new disk's clone
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  paddock-bench new-clone\n  paddock-bench new-clone --disks 200000")]
pub(crate) struct Args {
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub(crate) struct Plan {
    /// Empty disks of 50 GB, on three nodes
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    disks: u32,
    /// Watch the nodes' memory for at least this long after the snapshots. Further nodes help with those after ten seconds
    #[arg(long, default_value = "30s", value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    watch: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    patience: Patience,
}

pub(crate) fn run(args: &Args) -> Result<Figures<Plan>, Error> {
    interrupt::catch()?;
    let shape = super::shape(3, 3, 2);
    args.environment.with_scratch(|dir| args.plan.play(&Paddock::up(dir, &args.environment, shape)?))
}

impl Plan {
    fn play(self, paddock: &Paddock) -> Result<Figures<Self>, Error> {
        let (mut figures, sockets) = (Figures::new(self), paddock.gateway_sockets()?);
        paddock.create_in_batches(0..self.disks as usize, LARGE_DISK_BYTES)?;
        paddock.settle()?;
        figures.begin("the night");
        figures.note("the largest node beforehand", largest_peak_mib(paddock)?, "MiB", None);
        let began = Instant::now();
        paddock.run("disk snapshot --all night")?;
        figures.seconds("taking the snapshots", began.elapsed(), None);

        figures.begin("the clone");
        let night_ended = Instant::now();
        paddock.run("disk create image 1G")?;
        Client::open(&Uri::unix(&sockets[0], "image"), interrupt::CLUSTER_TIMEOUT)?.write(0, &BLOCK)?;
        paddock.run("disk snapshot image clean")?;
        paddock.run("disk clone image@clean web")?;
        figures.seconds("making an image and its clone", night_ended.elapsed(), None);
        let began = Instant::now();
        let is_answered = self.read(&Uri::unix(&sockets[1], "web"))?;
        figures.wait("opening it, and its first read", began.elapsed(), is_answered, Some(GOAL));
        interrupt::sleep(self.watch.saturating_sub(night_ended.elapsed()))?;
        // While the read still waits, the nodes may still be growing.
        let goal = is_answered.then_some(MEMORY_GOAL_MIB);
        figures.note("the largest node at its peak", largest_peak_mib(paddock)?, "MiB", goal);
        Ok(figures)
    }

    /// Returns false if no answer came within the limit.
    fn read(self, uri: &Uri) -> Result<bool, Error> {
        let mut clone = Client::open(uri, interrupt::CLUSTER_TIMEOUT)?;
        // In short waits, so that Ctrl-C is noticed.
        clone.timeout = Duration::from_secs(1);
        let (began, mut answer) = (Instant::now(), clone.read(0, 4096));
        while let Err(nbd::Error::TimedOut(_)) = answer {
            if began.elapsed() >= self.patience.limit {
                return Ok(false);
            }
            interrupt::sleep(Duration::ZERO)?;
            answer = clone.wait();
        }
        if answer? == BLOCK { Ok(true) } else { Err(Error::WrongContents(uri.to_string())) }
    }
}

fn largest_peak_mib(paddock: &Paddock) -> Result<f64, Error> {
    let nodes = paddock.members()?.into_iter().filter(|it| it.role != Role::Gateway);
    Ok(nodes.map(|it| process::peak_memory_bytes(it.pid)).max().unwrap_or(0) as f64 / MIB)
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a clone of one block, beside the snapshots of {} disks", self.disks)
    }
}
