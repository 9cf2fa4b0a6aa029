//! `paddock-bench rejoin`: how soon guests go on once two replicas have rejoined, beside other hosts' written disks.
//!
//! When two holders of a write have stopped, its gateway checks that the write is still there. Those checks compete with
//! the guests for the replicas that have rejoined.

use std::fmt;
use std::time::{Duration, Instant};

use paddock_load::{Disks, Mix, Uri};
use serde::Serialize;

use super::Patience;
use crate::figures::Figures;
use crate::holders::{Holders, Writes};
use crate::load::{self, Guests};
use crate::system::{
    Action, Environment, LARGE_DISK_BYTES, Paddock, Replicated, Role, System, disk_name, gauge,
};
use crate::trace::{self, WARM_UP};
use crate::waits::Watch;
use crate::{Error, interrupt};

const CHECKED_GUESTS: usize = 32;
const CHECKED_RATE: u32 = 256;
const WRITERS_GATEWAYS: usize = 8;
const BUSY_WRITES_A_SECOND: u32 = 2;
const GOAL: Duration = Duration::from_millis(300);
/// How long the nodes stay paused once they are reported gone, and how long the guests are watched after the rejoin.
const LINGERING: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Start a cluster on this machine, pause two nodes for a lease, and time the guests from when those have rejoined
#[derive(Debug, clap::Args)]
#[command(mut_arg("writes", |it| it.default_value("0")))]
#[command(mut_arg("sizes", |it| it.default_value("4K")), mut_arg("skew", |it| it.default_value("0")))]
#[command(after_help = "Examples:\n  paddock-bench rejoin\n  paddock-bench rejoin --disks 10000 --busy 30s")]
pub(crate) struct Args {
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub(crate) struct Plan {
    /// Disks that are written through other gateways than that of the timed guests
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    disks: u32,
    /// How many objects of each are written, before it rests
    #[arg(long, default_value_t = 48)]
    objects: u32,
    /// Have each write twice a second instead, from this long before the pause until the end
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "objects")]
    #[serde(with = "humantime_serde")]
    busy: Option<Duration>,
    #[command(flatten)]
    #[serde(flatten)]
    patience: Patience,
    #[command(flatten)]
    #[serde(flatten)]
    guests: Guests,
}

pub(crate) fn run(args: &Args) -> Result<Figures<Plan>, Error> {
    interrupt::catch()?;
    let shape = super::shape(6, 3, 1 + WRITERS_GATEWAYS);
    args.environment.with_scratch(|dir| args.plan.play(&Paddock::up(dir, &args.environment, shape)?))
}

impl Plan {
    fn play(&self, paddock: &Paddock) -> Result<Figures<Self>, Error> {
        let (mut figures, sockets) = (Figures::new(self.clone()), paddock.gateway_sockets()?);
        let others = CHECKED_GUESTS..CHECKED_GUESTS + self.disks as usize;
        paddock.create_in_batches(0..others.end, LARGE_DISK_BYTES)?;
        paddock.settle()?;
        let uri = |gateway: usize, number| Uri::unix(&sockets[gateway], disk_name(number));
        let others = Vec::from_iter(others.map(|number| uri(1 + number % WRITERS_GATEWAYS, number)));
        let (resting, busy) = if self.busy.is_some() { (Vec::new(), others) } else { (others, Vec::new()) };
        let mut holders = Holders::open(&resting, Writes::Scattered(self.objects))?;
        let mut writers = Disks::blank(busy);
        let mut guests = Disks::blank((0..CHECKED_GUESTS).map(|number| uri(0, number)));
        let options = self.guests.options(LARGE_DISK_BYTES);
        (writers.options, guests.options) = (options, options);

        let mut workload = load::until_stopped(BUSY_WRITES_A_SECOND * self.disks, &self.guests);
        workload.mix = Mix { writes: 100, ..workload.mix };
        let writing = writers.start(&workload)?;
        let load = guests.start(&load::until_stopped(CHECKED_RATE, &self.guests))?;
        interrupt::sleep(self.busy.unwrap_or(WARM_UP))?;
        let go_on = Watch::during(&load, |watch| self.pause_two(paddock, watch, &mut figures))?;
        writing.wind_down();
        figures.load = load::conclude(load, go_on);
        figures.load.add(&load::conclude(writing, go_on));
        if go_on {
            holders.check()?;
            for disks in [&mut guests, &mut writers] {
                figures.load.add(&trace::follow("reading back", disks.start_read_back()?)?.report);
            }
        }
        Ok(figures)
    }

    /// Returns whether the guests went on within the limit.
    fn pause_two(
        &self,
        paddock: &Paddock,
        watch: &Watch<'_>,
        figures: &mut Figures<Self>,
    ) -> Result<bool, Error> {
        let (leader, mut nodes) = (paddock.leader()?, paddock.members()?);
        nodes.retain(|it| it.role != Role::Gateway && it.role != leader.role);
        nodes.dedup_by_key(|it| it.role.clone());
        let metrics = paddock.cluster().manifest()?.first_gateway().metrics.clone();
        let away = || gauge(&metrics, r#"paddock_nodes{state="away"}"#);
        figures.begin("two nodes rejoin");
        figures.milliseconds("longest stall beforehand", watch.take().latencies.longest, None);

        paddock.apply(Action::Pause, &nodes)?;
        interrupt::until("both are reported gone", || Ok(away()? == 2))?;
        interrupt::sleep(LINGERING)?;
        paddock.apply(Action::Resume, &nodes)?;
        let resumed = Instant::now();
        let mut last_seen_away = resumed;
        while let asked = Instant::now()
            && away()? > 0
            && resumed.elapsed() < self.patience.limit
        {
            last_seen_away = asked;
            interrupt::sleep(POLL_INTERVAL)?;
        }
        figures.wait("until both had rejoined", last_seen_away - resumed, away()? == 0, None);
        interrupt::sleep(LINGERING)?;
        let go_on = watch.await_no_stall(self.patience.limit)?;
        let waits = watch.take();
        figures.wait("longest stall", waits.latencies.longest, go_on, None);
        figures.wait("the same, counted from the resuming", waits.longest_since(resumed), go_on, None);
        figures.wait(
            "the same, counted from the rejoin",
            waits.longest_since(last_seen_away),
            go_on,
            Some(GOAL),
        );
        Ok(go_on)
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{CHECKED_GUESTS} guests beside {} disks that ", self.disks)?;
        match self.busy {
            Some(span) => write!(f, "have been busy for {span:?}"),
            None => write!(f, "rest after {} writes each", self.objects),
        }
    }
}
