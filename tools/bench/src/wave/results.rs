//! The figures of every run, the worse ones too.

use std::fmt;

use paddock_load::Report;
use paddock_load::units::milliseconds;
use paddock_units::size;
use serde::Serialize;

use super::{Kind, Plan, Scenario};
use crate::Findings;
use crate::plot::Panel;
use crate::system::Copied;
use crate::trace::Trace;

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    pub(super) plan: Plan,
    pub(super) cores: usize,
    pub(super) runs: Vec<Run>,
}

/// The life of one cluster.
#[derive(Debug, Serialize)]
pub(super) struct Run {
    pub(super) system: Kind,
    pub(super) number: u32,
    /// Operations a second, unless a rate was given.
    pub(super) peak: Option<f64>,
    pub(super) rate: f64,
    /// The calm one is first.
    pub(super) outcomes: Vec<Outcome>,
    pub(super) read_back: Report,
}

#[derive(Debug, Serialize)]
pub(super) struct Outcome {
    pub(super) scenario: Scenario,
    #[serde(flatten)]
    pub(super) copied: Copied,
    /// The distinct 4 KiB blocks that were written for the absent nodes.
    pub(super) missed_bytes: u64,
    pub(super) seconds_to_three_copies: Option<f64>,
    /// The most memory that any one gateway held.
    pub(super) gateway_peak_bytes: u64,
    #[serde(flatten)]
    pub(super) trace: Trace,
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.runs.iter().all(|run| run.total().is_clean())
    }

    /// For each scenario and system, the run with the longest stall.
    fn panels(&self) -> Vec<Panel<'_>> {
        let worst = |scenario, system| {
            let runs = self.runs.iter().filter(|run| run.system == system);
            let outcomes = runs.flat_map(|run| run.outcomes.iter().map(move |outcome| (run, outcome)));
            let (run, outcome) = outcomes
                .filter(|(_, outcome)| outcome.scenario == scenario)
                .max_by_key(|(_, outcome)| outcome.trace.report.longest_stall)?;
            Some((format!("{system} at {} ops/s", run.rate), &outcome.trace))
        };
        let panel = |&scenario: &Scenario| Panel {
            title: scenario.title(),
            traces: [Kind::Paddock, Kind::Ceph]
                .into_iter()
                .filter_map(|system| worst(scenario, system))
                .collect(),
        };
        let scenarios = <Scenario as clap::ValueEnum>::value_variants().iter();
        let panels = scenarios.filter(|scenario| scenario.has_standard_load()).map(panel);
        panels.filter(|panel| !panel.traces.is_empty()).collect()
    }
}

impl Results {
    /// One line for scripts: the worst of each figure over the first system's runs and faults.
    fn write_worst(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs: Vec<_> = self.runs.iter().filter(|run| run.system == self.runs[0].system).collect();
        let worst = |figure: &dyn Fn(&Run, &Outcome) -> Option<f64>| {
            let figures =
                runs.iter().flat_map(|run| run.outcomes.iter().filter_map(|outcome| figure(run, outcome)));
            figures.fold(0.0, f64::max)
        };
        let mut total = Report::default();
        for run in &runs {
            total.add(&run.total());
        }
        write!(f, "worst: rate={}", runs.iter().map(|run| run.rate).fold(f64::MAX, f64::min))?;
        write!(f, " stall_ms={:.1}", worst(&|_, outcome| Some(outcome.trace.longest_stall_ms())))?;
        write!(f, " p999_ms={:.2}", worst(&|_, outcome| Some(outcome.trace.p999_ms)))?;
        write!(f, " p999_vs_calm={:.2}", worst(&Run::against_calm))?;
        write!(f, " catch_up_per_missed={:.2}", worst(&|_, outcome| outcome.catch_up_per_missed()))?;
        write!(f, " moved_bytes={}", worst(&|_, outcome| Some(outcome.copied.moved_bytes as f64)))?;
        write!(f, " three_copies_s={:.1}", worst(&|_, outcome| outcome.seconds_to_three_copies))?;
        write!(f, " errors={} wrong={}", total.errors, total.violation_count())
    }
}

impl Run {
    fn total(&self) -> Report {
        let mut total = self.read_back.clone();
        for outcome in &self.outcomes {
            total.add(&outcome.trace.report);
        }
        total
    }

    fn against_calm(&self, outcome: &Outcome) -> Option<f64> {
        outcome.scenario.has_standard_load().then(|| outcome.trace.p999_ms / self.outcomes[0].trace.p999_ms)
    }

    fn row(&self, outcome: &Outcome) -> Vec<String> {
        let Outcome { trace, copied, .. } = outcome;
        let or_dash = |figure: Option<f64>| figure.map_or("-".to_owned(), |figure| format!("{figure:.2}"));
        vec![
            outcome.scenario.to_string(),
            format!("{:.1}", trace.longest_stall_ms()),
            format!("{:.1}", milliseconds(trace.report.longest_answer)),
            format!("{:.2}", trace.p50_ms),
            format!("{:.2}", trace.p999_ms),
            or_dash(self.against_calm(outcome)),
            format!("{:.2}", trace.generator_lag_p999_ms),
            size(outcome.missed_bytes),
            size(copied.catch_up_bytes),
            or_dash(outcome.catch_up_per_missed()),
            size(copied.moved_bytes),
            or_dash(outcome.seconds_to_three_copies),
            size(outcome.gateway_peak_bytes),
            (trace.report.errors + trace.report.violation_count()).to_string(),
        ]
    }
}

impl Outcome {
    fn catch_up_per_missed(&self) -> Option<f64> {
        (self.missed_bytes > 0).then(|| self.copied.catch_up_bytes as f64 / self.missed_bytes as f64)
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const HEADER: [&str; 14] = [
            "\nscenario",
            "stall\nms",
            "answer\nms",
            "p50\nms",
            "p99.9\nms",
            "times\ncalm",
            "own lag\nms",
            "\nmissed",
            "\ncatch-up",
            "per byte\nmissed",
            "\nmoved",
            "3 copies\ns",
            "gateway\nmemory",
            "\nerrors",
        ];
        let Plan { nodes, zones, disks, disk_size, away, .. } = self.plan;
        write!(f, "{nodes} nodes in {zones} zones on {} cores, ", self.cores)?;
        writeln!(f, "{disks} disks of {}, faults of {away:?}", size(disk_size))?;
        for run in &self.runs {
            write!(f, "\n{}, run {}: {} ops/s", run.system, run.number, run.rate)?;
            if let Some(peak) = run.peak {
                write!(f, " of a peak of {peak}")?;
            }
            let rows = run.outcomes.iter().map(|outcome| run.row(outcome));
            writeln!(f, "\n{}\nread back: {}", crate::table(1, &HEADER, rows).trim_fmt(), run.read_back)?;
        }
        writeln!(f)?;
        self.write_worst(f)
    }
}
