//! `paddock-bench idle-tokens`: what a node's restart costs the guests of a host that has tokens for large disks.
//!
//! A gateway is told of the slots of every disk that it may open, whether or not it does.

use std::fmt;
use std::time::{Duration, Instant};

use paddock_admin_types::NewAttachment;
use paddock_load::{Disks, Load, Uri};
use paddock_units::{parse_size, size};
use serde::Serialize;

use super::{Patience, STALL_GOAL_MS};
use crate::figures::Figures;
use crate::load::{self, Guests};
use crate::system::{Environment, OBJECT_BYTES, Paddock, Replicated, disk_name};
use crate::waits::Watch;
use crate::{Error, interrupt, trace};

const GUESTS_DISK_BYTES: u64 = 8 * OBJECT_BYTES;
const RATE: u32 = 200;
const RESTARTED: [&str; 1] = ["n3"];

/// Start a cluster on this machine, give one host tokens for large idle disks, and time its guest through a node's restart
#[derive(Debug, clap::Args)]
#[command(mut_arg("sizes", |it| it.default_value("4K")), mut_arg("skew", |it| it.default_value("0")))]
#[command(after_help = "Examples:\n  paddock-bench idle-tokens\n  paddock-bench idle-tokens --disks 1000")]
pub(crate) struct Args {
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub(crate) struct Plan {
    /// Disks that are never opened, each with a token for the first host
    #[arg(long, default_value_t = 100)]
    disks: usize,
    /// The size of each
    #[arg(long, default_value = "64T", value_parser = parse_size)]
    disk_size: u64,
    /// How long the node is away, and how long the cluster rests before that
    #[arg(long, default_value = "8s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    away: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    patience: Patience,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

pub(crate) fn run(args: &Args) -> Result<Figures<Plan>, Error> {
    interrupt::catch()?;
    let shape = super::shape(3, 3, 2);
    args.environment.with_scratch(|dir| args.plan.play(&Paddock::up(dir, &args.environment, shape)?))
}

impl Plan {
    fn play(&self, paddock: &Paddock) -> Result<Figures<Self>, Error> {
        let (mut figures, sockets) = (Figures::new(self.clone()), paddock.gateway_sockets()?);
        paddock.create_in_batches(0..2, GUESTS_DISK_BYTES)?;
        let [mut here, mut there] = [0, 1].map(|number| {
            let mut disks = Disks::blank([Uri::unix(&sockets[number], disk_name(number))]);
            disks.options = self.guests.options(GUESTS_DISK_BYTES);
            disks
        });
        let workload = load::until_stopped(RATE, &self.guests);
        let loads = [here.start(&workload)?, there.start(&workload)?];
        let go_on = Watch::during(&loads[0], |watch| self.restart(paddock, watch, &loads[1], &mut figures))?;
        for load in loads {
            figures.load.add(&load::conclude(load, go_on));
        }
        for disks in [&mut here, &mut there].into_iter().filter(|_| go_on) {
            figures.load.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
        }
        Ok(figures)
    }

    /// Returns whether the first host's guest went on within the limit.
    fn restart(
        &self,
        paddock: &Paddock,
        here: &Watch<'_>,
        there: &Load<'_>,
        figures: &mut Figures<Self>,
    ) -> Result<bool, Error> {
        let (admin, idle, limit) = (paddock.admin()?, 2..2 + self.disks, self.patience.limit);
        let note = |figures: &mut Figures<Self>, goal| {
            let go_on = here.await_no_stall(limit)?;
            figures.wait("longest stall at that host", here.take().latencies.longest, go_on, goal);
            figures.wait("longest stall at another", there.take_latencies().longest, true, goal);
            Ok::<_, Error>(go_on)
        };
        figures.begin("making the tokens");
        paddock.create_in_batches(idle.clone(), self.disk_size)?;
        for disk in idle.map(disk_name) {
            interrupt::sleep(Duration::ZERO)?;
            let (host, label) = ("g1".to_owned(), "idle".to_owned());
            let (standby, from, read_only, socket) = Default::default();
            admin.create_attachment(&NewAttachment {
                disk,
                host,
                standby,
                from,
                read_only,
                label,
                socket,
            })?;
        }
        paddock.settle()?;
        interrupt::sleep(self.away)?;
        note(figures, None)?;

        figures.begin("a node restarts");
        paddock.cluster().stop(&RESTARTED)?;
        interrupt::sleep(self.away)?;
        paddock.cluster().start(&RESTARTED)?;
        let began = Instant::now();
        let is_whole = paddock.await_three_copies(limit)?;
        figures.wait("from its start to three copies", began.elapsed(), is_whole, None);
        // The host may learn of the last epoch well after the nodes.
        interrupt::sleep(self.away / 2)?;
        note(figures, Some(Duration::from_secs_f64(STALL_GOAL_MS / 1e3)))
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a host with tokens for {} idle disks of {}", self.disks, size(self.disk_size))
    }
}
