//! The figures of every trial, and the worst of each.

use std::fmt;

use paddock_load::Report;
use paddock_units::size;
use serde::Serialize;

use super::Plan;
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
    pub(super) number: u32,
    pub(super) rate: f64,
    /// The calm one is first, and the wave with no failure second.
    pub(super) outcomes: Vec<Outcome>,
    pub(super) read_back: Report,
}

#[derive(Debug, Serialize)]
pub(super) struct Outcome {
    pub(super) trial: String,
    /// How long `maintenance begin` took.
    pub(super) begin_seconds: Option<f64>,
    /// Of a write that was made while the zone was down.
    pub(super) copies: Option<f64>,
    #[serde(flatten)]
    pub(super) copied: Copied,
    /// The distinct 4 KiB blocks that were written for the zone. Only a wave with no failure counts them.
    pub(super) missed_bytes: u64,
    #[serde(flatten)]
    pub(super) trace: Trace,
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.total().is_clean()
    }

    /// Those of the first run.
    fn panels(&self) -> Vec<Panel<'_>> {
        let run = &self.runs[0];
        let outcomes = run.outcomes.iter();
        outcomes
            .map(|it| Panel { title: &it.trial, traces: vec![(format!("{} ops/s", run.rate), &it.trace)] })
            .collect()
    }
}

impl Results {
    fn total(&self) -> Report {
        let mut total = Report::default();
        for run in &self.runs {
            for report in run.outcomes.iter().map(|it| &it.trace.report).chain([&run.read_back]) {
                total.add(report);
            }
        }
        total
    }

    /// One line for scripts.
    fn write_worst(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let waves = || self.runs.iter().flat_map(|run| &run.outcomes).filter(|it| it.begin_seconds.is_some());
        let most = |figure: fn(&Outcome) -> Option<f64>| waves().filter_map(figure).fold(0.0, f64::max);
        let against_calm = self.runs.iter().map(|run| run.against_calm(&run.outcomes[1]));
        write!(f, "worst: stall_ms={:.1}", most(|it| Some(it.trace.longest_stall_ms())))?;
        write!(f, " stalled_disks={}", most(|it| Some(it.trace.report.stalled_disks as f64)))?;
        write!(f, " begin_s={:.2}", most(|it| it.begin_seconds))?;
        write!(f, " copies={:.2}", waves().filter_map(|it| it.copies).fold(f64::MAX, f64::min))?;
        write!(f, " copied_per_missed={:.2}", most(Outcome::copied_per_missed))?;
        write!(f, " moved_bytes={}", most(|it| Some(it.copied.moved_bytes as f64)))?;
        write!(f, " p999_vs_calm={:.2}", against_calm.fold(0.0, f64::max))?;
        write!(f, " errors={} wrong={}", self.total().errors, self.total().violation_count())
    }
}

impl Run {
    fn against_calm(&self, outcome: &Outcome) -> f64 {
        outcome.trace.p999_ms / self.outcomes[0].trace.p999_ms
    }

    fn row(&self, outcome: &Outcome) -> Vec<String> {
        let Outcome { trace, copied, .. } = outcome;
        let or_dash = |figure: Option<f64>| figure.map_or("-".to_owned(), |figure| format!("{figure:.2}"));
        vec![
            outcome.trial.clone(),
            format!("{:.1}", trace.longest_stall_ms()),
            trace.before_longest_stall().unwrap_or("-").to_owned(),
            format!("{:.1}", trace.generator_lag_max_ms),
            format!("{:.2}", trace.p999_ms),
            format!("{:.2}", self.against_calm(outcome)),
            or_dash(outcome.begin_seconds),
            or_dash(outcome.copies),
            size(copied.catch_up_bytes),
            or_dash(outcome.copied_per_missed()),
            size(copied.moved_bytes),
            (trace.report.errors + trace.report.violation_count()).to_string(),
        ]
    }
}

impl Outcome {
    fn copied_per_missed(&self) -> Option<f64> {
        (self.missed_bytes > 0).then(|| self.copied.catch_up_bytes as f64 / self.missed_bytes as f64)
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const HEADER: [&str; 12] = [
            "\ntrial",
            "stall\nms",
            "\nafter",
            "own lag\nms",
            "p99.9\nms",
            "times\ncalm",
            "begin\ns",
            "\ncopies",
            "\ncopied",
            "per byte\nmissed",
            "\nmoved",
            "\nerrors",
        ];
        let Plan { nodes, zones, disks, disk_size, away, .. } = self.plan;
        write!(f, "{nodes} nodes in {zones} zones on {} cores, ", self.cores)?;
        writeln!(f, "{disks} disks of {}, a zone down for {away:?}", size(disk_size))?;
        for run in &self.runs {
            let table = crate::table(1, &HEADER, run.outcomes.iter().map(|outcome| run.row(outcome)));
            writeln!(f, "\nrun {}: {} ops/s\n{}", run.number, run.rate, table.trim_fmt())?;
            writeln!(f, "read back: {}", run.read_back)?;
        }
        writeln!(f)?;
        self.write_worst(f)
    }
}
