//! `paddock-bench summary`: the figures of a benchmark on separate machines, over all its hosts.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::Serialize;

use super::phase::Phase;
use super::run::{Run, Verdict};
use crate::Findings;
use crate::error::Error;

/// Sum up what `paddock-bench host` has recorded on all hosts
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench summary all-logs")]
pub(crate) struct Args {
    /// A folder that holds a copy of each host's logs folder
    folder: PathBuf,
}

#[derive(Debug, Serialize)]
pub(crate) struct Summary {
    /// Epochs and the hosts' steps, in order of time.
    timeline: Vec<String>,
    phases: Vec<Phase>,
    /// Of each load that has ended.
    verdicts: Vec<Verdict>,
    /// These may have met errors or wrong answers.
    loads_without_verdict: usize,
}

pub(crate) fn run(Args { folder }: &Args) -> Result<Summary, Error> {
    let run = Run::read(folder)?;
    let mut starts = Vec::from_iter(run.phases.iter().map(|(name, &at)| (at, name)));
    starts.sort();
    let sampled = run.hosts.iter().filter_map(|host| Some(host.samples.last()?.at));
    let last_sample = sampled.chain(run.hosts.iter().filter_map(|host| Some(host.guests.last()?.at))).max();
    let ends = starts.iter().skip(1).map(|&(at, _)| at).chain(last_sample);
    let phases = starts.iter().zip(ends).map(|(&(start, name), end)| Phase::of(&run, name, &(start..end)));
    let phases = phases.collect();

    let mut timeline = [run.epochs.timeline(), run.actions].concat();
    timeline.extend(starts.iter().map(|&(at, name)| (at, format!("the phase {name} begins"))));
    timeline.sort();
    let line = |(at, text): (i64, String)| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_micros(at.unsigned_abs());
        format!("{} {text}", humantime::format_rfc3339_millis(time))
    };
    Ok(Summary {
        timeline: timeline.into_iter().map(line).collect(),
        phases,
        loads_without_verdict: run.loads_begun.saturating_sub(run.verdicts.len()),
        verdicts: run.verdicts,
    })
}

impl Findings for Summary {
    fn passed(&self) -> bool {
        self.loads_without_verdict == 0
            && self.verdicts.iter().all(|it| it.errors == 0 && it.violations.is_empty())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for line in &self.timeline {
            writeln!(f, "{line}")?;
        }
        for phase in &self.phases {
            write!(f, "\n{phase}")?;
        }
        if self.loads_without_verdict > 0 {
            writeln!(f, "\n{} loads failed or were cut short", self.loads_without_verdict)?;
        }
        let total = |count: fn(&Verdict) -> u64| self.verdicts.iter().map(count).sum::<u64>();
        writeln!(
            f,
            "\n{} loads have ended, with {} reads, {} writes, {} errors and {} wrong answers",
            self.verdicts.len(),
            total(|it| it.reads),
            total(|it| it.writes),
            total(|it| it.errors),
            total(|it| it.violations.values().sum()),
        )
    }
}
