//! What is done to a loaded cluster.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use paddock_dev::{Limp, Partition};
use paddock_load::{Mix, Pace, Workload, Written};
use serde::{Deserialize, Serialize};

use super::Plan;
use crate::system::{Action, Member, OBJECT_BYTES, Replicated, Role};
use crate::trace::{Recorder, WARM_UP};
use crate::{Error, interrupt};

/// A calm run is as long as a fault, up to this. That is ample for a p99.9.
const MAX_CALM_TIME: Duration = Duration::from_secs(30);
/// A flapping zone is down for this long, and then up for as long.
const FLAP_STEP: Duration = Duration::from_secs(1);

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    clap::ValueEnum,
    strum::Display,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Scenario {
    /// Nothing happens
    Calm,
    /// A zone gets SIGTERM, and is started again
    Stop,
    /// A zone gets SIGKILL, and is started again
    Kill,
    /// A zone gets SIGSTOP, and then SIGCONT
    Pause,
    /// A packet filter cuts a zone off. This needs root and nftables
    Cut,
    /// A zone is paused for 90% of the time
    Limp,
    /// A zone gets SIGKILL and is started again, every two seconds
    Flap,
    /// A zone is stopped, and misses about one 4 KiB block of every object
    Scatter,
    /// One node is stopped and started, with no load
    Idle,
    /// The Raft leader gets SIGKILL, and is started again
    LeaderKill,
    /// The Raft leader gets SIGSTOP, and then SIGCONT
    LeaderPause,
    /// The gateways get SIGTERM, and are started again at once
    Gateway,
    /// `maintenance roll` reboots every node
    Roll,
    /// A node is killed for good, and its data is copied anew
    Lose,
    /// Many nodes join at once, and take their share
    Join,
}

/// What happened, beside the latencies.
#[derive(Default)]
pub(super) struct FaultOutcome {
    pub(super) absent: Vec<Member>,
    /// From the fault until its end was set in motion. A node misses a little more, while it starts.
    pub(super) written: Vec<Written>,
    /// From the fault's end until everything had three copies in the right place.
    pub(super) recovery: Option<Duration>,
}

impl Scenario {
    pub(super) fn is_supported_by(self, system: &dyn Replicated) -> bool {
        self <= Self::Idle || system.as_paddock().is_some()
    }

    pub(super) fn title(self) -> &'static str {
        match self {
            Self::Calm => "calm",
            Self::Stop => "a zone is stopped",
            Self::Kill => "a zone is killed",
            Self::Pause => "a zone is paused",
            Self::Cut => "a zone is cut off",
            Self::Limp => "a zone limps",
            Self::Flap => "a zone flaps",
            Self::Scatter => "a zone misses scattered writes",
            Self::Idle => "an idle node reboots",
            Self::LeaderKill => "the leader is killed",
            Self::LeaderPause => "the leader is paused",
            Self::Gateway => "the gateways restart",
            Self::Roll => "every node reboots, wave by wave",
            Self::Lose => "a node is lost",
            Self::Join => "nodes join",
        }
    }

    /// Whether it runs the same load as the calm run, and so compares with it.
    pub(super) fn has_standard_load(self) -> bool {
        !matches!(self, Self::Scatter | Self::Idle)
    }

    pub(super) fn workload(self, plan: &Plan, rate: f64, seed: u64) -> Workload {
        let (rate, mix) = match self {
            Self::Scatter => {
                let objects = plan.disks as u64 * plan.disk_size.div_ceil(OBJECT_BYTES);
                let mix = Mix { writes: 100, zeroes: 0, sizes: "4K".parse().expect("a size"), skew: 0.0 };
                (objects as f64 / plan.away.as_secs_f64(), mix)
            }
            Self::Idle => (0.0, plan.guests.mix.clone()),
            _ => (rate, plan.guests.mix.clone()),
        };
        Workload {
            pace: Pace::PerSecond(rate),
            mix,
            duration: plan.away + 3 * interrupt::CLUSTER_TIMEOUT,
            seed,
        }
    }

    pub(super) fn play(
        self,
        plan: &Plan,
        system: &dyn Replicated,
        recorder: &mut Recorder<'_>,
    ) -> Result<FaultOutcome, Error> {
        let absent = self.victims(system)?;
        interrupt::sleep(WARM_UP)?;
        if self == Self::Calm {
            return interrupt::sleep(plan.away.min(MAX_CALM_TIME) + WARM_UP)
                .map(|()| FaultOutcome::default());
        }
        if !absent.is_empty() {
            recorder.load.note_writes();
        }
        let written = self.disturb(plan, system, &absent, recorder)?;
        let ended = Instant::now();
        system.settle()?;
        let recovery = Some(ended.elapsed());
        recorder.annotate("3 copies");
        interrupt::sleep(WARM_UP)?;
        Ok(FaultOutcome { absent, written, recovery })
    }

    /// The nodes that go away and come back.
    fn victims(self, system: &dyn Replicated) -> Result<Vec<Member>, Error> {
        let first_zone = Role::Node { zone: "z1".into() };
        let zone = system.members()?.into_iter().filter(|member| member.role == first_zone);
        Ok(match self {
            Self::Stop | Self::Kill | Self::Pause | Self::Cut | Self::Limp | Self::Flap | Self::Scatter => {
                zone.collect()
            }
            Self::Idle => zone.take(1).collect(),
            Self::LeaderKill | Self::LeaderPause => {
                vec![system.as_paddock().expect("only Paddock plays this scenario").leader()?]
            }
            Self::Calm | Self::Gateway | Self::Roll | Self::Lose | Self::Join => Vec::new(),
        })
    }

    /// Brings the fault about and ends it. Returns what was written meanwhile.
    fn disturb(
        self,
        plan: &Plan,
        system: &dyn Replicated,
        absent: &[Member],
        recorder: &mut Recorder<'_>,
    ) -> Result<Vec<Written>, Error> {
        let members = system.members()?;
        let paddock = || system.as_paddock().expect("only Paddock plays this scenario");
        let load = recorder.load;
        let wait = || interrupt::sleep(plan.away).map(|()| load.take_writes());
        let absence = |leave, come_back| {
            system.apply(leave, absent)?;
            let written = wait()?;
            system.apply(come_back, absent).map(|()| written)
        };
        let no_absence = |()| Vec::new();

        recorder.annotate("fault begins");
        let written = match self {
            Self::Calm => Vec::new(),
            Self::Stop | Self::Scatter | Self::Idle => absence(Action::Stop, Action::Start)?,
            Self::Kill | Self::LeaderKill => absence(Action::Kill, Action::Start)?,
            Self::Pause | Self::LeaderPause => absence(Action::Pause, Action::Resume)?,
            Self::Cut => {
                let inside: Vec<_> = absent.iter().map(|member| member.address).collect();
                let mut outside: Vec<Ipv4Addr> = members.iter().map(|member| member.address).collect();
                outside.retain(|address| !inside.contains(address));
                outside.sort();
                outside.dedup();
                let _partition = Partition::between(&inside, &outside)?;
                wait()?
            }
            Self::Limp => {
                let _limp = Limp::start(absent.iter().map(|node| node.pid), plan.limp_period)
                    .map_err(Error::Signal)?;
                wait()?
            }
            Self::Flap => {
                let began = Instant::now();
                while began.elapsed() < plan.away {
                    for action in [Action::Kill, Action::Start] {
                        system.apply(action, absent)?;
                        interrupt::sleep(FLAP_STEP)?;
                    }
                }
                // The zone has missed only some of them, so they give no figure.
                load.take_writes();
                Vec::new()
            }
            Self::Gateway => {
                let gateways: Vec<_> =
                    members.into_iter().filter(|member| member.role == Role::Gateway).collect();
                system.apply(Action::Stop, &gateways)?;
                system.apply(Action::Start, &gateways).map(no_absence)?
            }
            Self::Roll => paddock().roll().map(no_absence)?,
            Self::Lose => paddock().lose(&members[0]).map(no_absence)?,
            Self::Join => paddock().add(plan.joiners).map(no_absence)?,
        };
        recorder.annotate("fault ends");
        Ok(written)
    }
}
