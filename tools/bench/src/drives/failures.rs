//! Drives of one host die under a checked load, on five hosts in five zones.

use std::path::Path;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use paddock_dev::Fault;
use paddock_load::{Pace, Workload};
use serde::Serialize;

use super::Args;
use crate::plot::Panel;
use crate::system::{Paddock, Replicated, scrape};
use crate::trace::{self, Recorder, Trace, WARM_UP};
use crate::{Error, interrupt, spread};

const HOSTS: usize = 5;
const REBOOTED: &str = "n4";
const CALM_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Case {
    /// One drive fails every operation
    Errors,
    /// One drive ends no operation
    Hang,
    /// Two drives fail every operation, during another host's planned reboot
    ErrorsInReboot,
    /// Two drives hang, during another host's planned reboot
    HangInReboot,
}

#[derive(Debug, Serialize)]
pub(super) struct Failure {
    case: Case,
    calm: Trace,
    trace: Trace,
    #[serde(flatten)]
    recovery: Recovery,
}

/// Its times count from the drives' death.
#[derive(Debug, Serialize)]
struct Recovery {
    seconds_to_first_copy: f64,
    seconds_to_three_copies: f64,
    held_bytes: u64,
    moved_bytes: u64,
}

impl Case {
    pub(super) fn play(self, args: &Args, dir: &Path) -> Result<Failure, Error> {
        let (paddock, _, mut disks) = args.filled(dir, &args.environment, HOSTS)?;
        let rate = match args.rate {
            Some(rate) => rate.into(),
            None => trace::peak(&mut disks, &args.guests.mix, CALM_TIME)? / 2.0,
        };
        let workload = |duration| Workload {
            pace: Pace::PerSecond(rate),
            mix: args.guests.mix.clone(),
            duration,
            seed: 1,
        };
        let calm = trace::prepare("in calm", disks.start(&workload(CALM_TIME))?)?;
        let load = disks.start(&workload(3 * interrupt::CLUSTER_TIMEOUT))?;
        let (trace, recovery) =
            Trace::record(&self.to_string(), load, |recorder| self.disturb(args, &paddock, recorder))?;
        let report = disks.read_back()?;
        if !report.is_clean() {
            return Err(Error::Load { phase: "reading back", report: report.into() });
        }
        Ok(Failure { case: self, calm, trace, recovery })
    }

    fn disturb(self, args: &Args, paddock: &Paddock, recorder: &mut Recorder<'_>) -> Result<Recovery, Error> {
        let (cluster, is_rebooting) =
            (paddock.cluster(), matches!(self, Self::ErrorsInReboot | Self::HangInReboot));
        let fault = if matches!(self, Self::Hang | Self::HangInReboot) { Fault::Hang } else { Fault::Errors };
        let drives = cluster.client()?.drives()?.into_iter().filter(|drive| drive.node == "n2");
        let victims = Vec::from_iter(drives.take(if is_rebooting { 2 } else { 1 }));
        interrupt::sleep(WARM_UP)?;
        if is_rebooting {
            recorder.annotate("reboot begins");
            paddock.run(&format!("maintenance begin {REBOOTED}"))?;
            cluster.stop(&[REBOOTED])?;
            interrupt::sleep(WARM_UP)?;
        }

        // A host that is away, or only starting, has no metrics and has received nothing.
        let nodes = cluster.manifest()?.nodes;
        let moved = || {
            nodes
                .iter()
                .flat_map(|it| scrape(it.process.metrics.clone()))
                .map(|it| it.moved_bytes)
                .sum::<u64>()
        };
        let (before, died, mut first_copy, mut is_away) = (moved(), Instant::now(), None, is_rebooting);
        recorder.annotate("drives die");
        for drive in &victims {
            cluster.fail_drive(&drive.name, Some(fault))?;
        }
        interrupt::until("recovery has begun, and every host runs", || {
            if first_copy.is_none() && moved() > before {
                recorder.annotate("recovery begins");
                first_copy = Some(died.elapsed());
            }
            if is_away && died.elapsed() >= args.away {
                recorder.annotate("reboot ends");
                cluster.start(&[REBOOTED])?;
                is_away = false;
            }
            Ok(first_copy.is_some() && !is_away)
        })?;
        if is_rebooting {
            cluster.await_members(&[REBOOTED.to_owned()])?;
            paddock.run(&format!("maintenance end {REBOOTED}"))?;
        }
        paddock.settle()?;
        Ok(Recovery {
            seconds_to_first_copy: first_copy.unwrap_or_default().as_secs_f64(),
            seconds_to_three_copies: died.elapsed().as_secs_f64(),
            held_bytes: victims.iter().filter_map(|drive| drive.used_bytes).sum(),
            moved_bytes: moved().saturating_sub(before),
        })
    }
}

impl Failure {
    pub(super) fn panel(&self) -> Panel<'_> {
        Panel { title: "drives die", traces: vec![(self.case.to_string(), &self.trace)] }
    }

    pub(super) fn is_clean(&self) -> bool {
        self.trace.report.is_clean()
    }
}

pub(super) fn table(failures: &[Failure]) -> comfy_table::Table {
    let runs = |case| failures.iter().filter(move |failure| failure.case == case);
    let cases =
        Vec::from_iter(Case::value_variants().iter().copied().filter(|&case| runs(case).next().is_some()));
    let row = |name: &str, decimals, figure: fn(&Failure) -> f64| {
        let figures = cases.iter().map(|&case| spread(runs(case).map(figure), decimals));
        Vec::from_iter([name.to_owned()].into_iter().chain(figures))
    };
    let rows = [
        row("ops/s", 0, |it| it.trace.operations_per_second),
        row("longest stall, ms (goal 100)", 0, |it| it.trace.longest_stall_ms()),
        row("the same in calm", 0, |it| it.calm.longest_stall_ms()),
        row("p99 against calm", 1, |it| it.trace.p99_ms / it.calm.p99_ms),
        row("recovery begins, s (goal 15; hung, 35)", 1, |it| it.recovery.seconds_to_first_copy),
        row("three copies again, s", 1, |it| it.recovery.seconds_to_three_copies),
        row("bytes moved against held (goal 1.1)", 2, |it| {
            it.recovery.moved_bytes as f64 / it.recovery.held_bytes as f64
        }),
    ];
    let names = Vec::from_iter(cases.iter().map(Case::to_string));
    let header = Vec::from_iter(["median (range)"].into_iter().chain(names.iter().map(String::as_str)));
    crate::table(1, &header, rows.into_iter())
}
