//! What is done to the loaded cluster, and what is counted meanwhile.

use std::fmt;
use std::slice;
use std::time::{Duration, Instant};

use paddock_dev::Limp;
use paddock_load::{Disks, Pace, Workload, Written};

use super::Plan;
use super::results::Outcome;
use crate::system::{Action, BLOCK_BYTES, Member, Paddock, Replicated, Role, System};
use crate::trace::{Recorder, Trace, WARM_UP};
use crate::wave::{copied_between, distinct_blocks};
use crate::{Error, interrupt};

const LIMP_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum Trial {
    Calm,
    /// The first zone is reserved, rebooted and released. The last node may fail too, until the zone has caught up.
    Wave(Option<(Failure, Moment)>),
    /// Two nodes of one slot are wiped this far apart, and started only then.
    TwoLosses(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Failure {
    /// It gets SIGKILL
    Kill,
    /// It also loses its notes
    PowerOff,
    /// It also loses its data
    Wipe,
    /// It is paused for 90% of the time
    Limp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Moment {
    /// `maintenance begin` has just returned
    Reserved,
    /// The zone has been down for half of its time
    Down,
    /// The zone has just rejoined
    CatchUp,
}

/// What a wave has shown, beside the latencies.
#[derive(Default)]
struct Observed {
    wave: Vec<Member>,
    begin: Option<Duration>,
    copies: Option<f64>,
    /// From the call of `begin` until the zone has rejoined.
    written: Vec<Written>,
}

impl Trial {
    pub(super) fn measure(
        self,
        plan: &Plan,
        paddock: &Paddock,
        disks: &mut Disks,
        rate: f64,
        seed: u32,
    ) -> Result<Outcome, Error> {
        paddock.settle()?;
        let before = paddock.copied()?;
        let (mix, duration) = (plan.guests.mix.clone(), plan.away + 3 * interrupt::CLUSTER_TIMEOUT);
        let load =
            disks.start(&Workload { pace: Pace::PerSecond(rate), mix, duration, seed: seed.into() })?;
        let (trace, observed) = Trace::record(&self.to_string(), load, |recorder| {
            interrupt::sleep(WARM_UP)?;
            let observed = match self {
                Self::Calm => interrupt::sleep(plan.away).map(|()| Observed::default())?,
                Self::Wave(second) => reboot(plan, paddock, second, recorder)?,
                Self::TwoLosses(apart) => lose_two(paddock, apart).map(|()| Observed::default())?,
            };
            paddock.settle()?;
            interrupt::sleep(WARM_UP).map(|()| observed)
        })?;
        Ok(Outcome {
            trial: self.to_string(),
            begin_seconds: observed.begin.map(|it| it.as_secs_f64()),
            copies: observed.copies,
            copied: copied_between(&before, &paddock.copied()?),
            missed_bytes: paddock.copies_on(&observed.wave, &distinct_blocks(&observed.written))?
                * BLOCK_BYTES,
            trace,
        })
    }
}

fn reboot(
    plan: &Plan,
    paddock: &Paddock,
    second: Option<(Failure, Moment)>,
    recorder: &mut Recorder<'_>,
) -> Result<Observed, Error> {
    let nodes = paddock.members()?.into_iter().filter(|member| matches!(member.role, Role::Node { .. }));
    let (wave, others): (Vec<_>, Vec<_>) = nodes.partition(|it| it.role == Role::Node { zone: "z1".into() });
    let names = Vec::from_iter(wave.iter().map(|node| node.name.as_str())).join(" ");
    let (victim, mut limp) = (others.last().expect("a cluster has three zones"), None);
    let mut reach = |moment, recorder: &mut Recorder<'_>| -> Result<(), Error> {
        if let Some((failure, _)) = second.filter(|&(_, at)| at == moment) {
            recorder.annotate("a host fails");
            limp = failure.inflict(paddock, victim)?;
        }
        Ok(())
    };

    recorder.annotate("begin");
    recorder.load.note_writes();
    let asked = Instant::now();
    paddock.run(&format!("maintenance begin {names}"))?;
    let begin = Some(asked.elapsed());
    reach(Moment::Reserved, recorder)?;
    recorder.annotate("the zone stops");
    paddock.apply(Action::Stop, &wave)?;
    let copies = match second {
        None => Some(copies_of_writes(paddock, recorder, plan.away / 2)?),
        Some(_) => interrupt::sleep(plan.away / 2).map(|()| None)?,
    };
    reach(Moment::Down, recorder)?;
    interrupt::sleep(plan.away / 2)?;
    recorder.annotate("the zone starts");
    paddock.apply(Action::Start, &wave)?;
    paddock.await_rejoin(&wave)?;
    let written = recorder.load.take_writes();
    reach(Moment::CatchUp, recorder)?;
    paddock.await_catch_up(&wave)?;
    recorder.annotate("end");
    paddock.run(&format!("maintenance end {names}"))?;

    drop(limp);
    let Some((failure, _)) = second else { return Ok(Observed { wave, begin, copies, written }) };
    if failure != Failure::Limp {
        paddock.apply(Action::Start, slice::from_ref(victim))?;
    }
    Ok(Observed { begin, ..Observed::default() })
}

/// How many writes the nodes store for each of the guests', over this span.
fn copies_of_writes(paddock: &Paddock, recorder: &Recorder<'_>, span: Duration) -> Result<f64, Error> {
    let count = || paddock.writes_stored().map(|stored| (stored, recorder.load.report().writes));
    let before = count()?;
    interrupt::sleep(span)?;
    let after = count()?;
    Ok((after.0 - before.0) as f64 / (after.1 - before.1) as f64)
}

fn lose_two(paddock: &Paddock, apart: Duration) -> Result<(), Error> {
    let replicas = paddock.replicas_of_first_block()?;
    paddock.cluster().wipe(&replicas[..1])?;
    interrupt::sleep(apart)?;
    paddock.cluster().wipe(&replicas[1..2])?;
    Ok(paddock.cluster().start(&replicas[..2])?)
}

impl Failure {
    /// A limp lasts until what this returns is dropped.
    fn inflict(self, paddock: &Paddock, node: &Member) -> Result<Option<Limp>, Error> {
        match self {
            Self::Kill => paddock.cluster().kill(&[&node.name])?,
            Self::PowerOff => paddock.cluster().power_off(&[&node.name])?,
            Self::Wipe => paddock.cluster().wipe(&[&node.name])?,
            Self::Limp => return Limp::start([node.pid], LIMP_PERIOD).map(Some).map_err(Error::Signal),
        }
        Ok(None)
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Calm => write!(f, "calm"),
            Self::Wave(None) => write!(f, "wave"),
            Self::Wave(Some((failure, moment))) => write!(f, "wave, {failure}, {moment}"),
            Self::TwoLosses(apart) => write!(f, "two drives die {apart:?} apart"),
        }
    }
}
