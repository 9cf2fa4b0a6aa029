//! The figures of `paddock-bench night`.

use std::fmt;

use paddock_load::Report;
use serde::Serialize;

use super::Plan;
use super::trial::Night;
use crate::plot::Panel;
use crate::trace::Trace;
use crate::{Findings, table};

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    pub(super) plan: Plan,
    pub(super) cores: usize,
    /// The calm run comes first.
    pub(super) outcomes: Vec<Outcome>,
    pub(super) read_back: Report,
}

#[derive(Debug, Serialize)]
pub(super) struct Outcome {
    pub(super) trial: String,
    pub(super) night: Option<Night>,
    pub(super) epochs: u64,
    /// The disks that get snapshots, and those that get none.
    pub(super) disks: Trace,
    pub(super) others: Trace,
}

impl Findings for Results {
    fn passed(&self) -> bool {
        let is_clean = |it: &Outcome| {
            it.disks.report.is_clean()
                && it.others.report.is_clean()
                && it.night.is_none_or(|it| it.failed_disks == 0)
        };
        self.read_back.is_clean() && self.outcomes.iter().all(is_clean)
    }

    fn panels(&self) -> Vec<Panel<'_>> {
        let traces =
            |of: fn(&Outcome) -> &Trace| self.outcomes.iter().map(|it| (it.trial.clone(), of(it))).collect();
        vec![
            Panel { title: "disks with snapshots", traces: traces(|it| &it.disks) },
            Panel { title: "other disks", traces: traces(|it| &it.others) },
        ]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let calm = self.outcomes[0].others.p999_ms;
        let rows = self.outcomes.iter().map(|Outcome { trial, night, epochs, disks, others }| {
            let samples = disks.samples.iter().chain(&others.samples);
            let faults = |it: &Trace| it.report.errors + it.report.violation_count();
            vec![
                trial.clone(),
                night.map_or("-".into(), |it| format!("{:.0}", it.disks_per_second)),
                night.map_or("-".into(), |it| it.failed_disks.to_string()),
                epochs.to_string(),
                format!("{:.0}", samples.map(|it| it.max_ms).fold(0.0, f64::max)),
                format!("{:.1}", others.p999_ms),
                format!("{:.1}", others.p999_ms / calm),
                format!("{:.1}", others.generator_lag_p999_ms),
                (faults(disks) + faults(others)).to_string(),
            ]
        });
        let header = [
            "TRIAL",
            "DISKS/S",
            "FAILED",
            "EPOCHS",
            "STALL MS",
            "OTHERS' P99.9 MS",
            "AGAINST CALM",
            "GENERATOR'S LAG MS",
            "BAD I/O",
        ];
        writeln!(f, "{}", table(1, &header, rows))?;
        writeln!(f, "Each disk gets one snapshot and loses one. Read back: {}", self.read_back)
    }
}
