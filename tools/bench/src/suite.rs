//! `paddock-bench suite`: every table of journal/runs-of-the-wave.md, judged against the project's goals.
//!
//! Each run is a `paddock-bench wave` in a process of its own, because some parts are confined to a few
//! cores. Runs accumulate in a folder, so parts can be measured on different days and reported together.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;
use std::{fmt, fs, io};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::error::{Error, cannot};
use crate::system::{Program, process};
use crate::wave::Scenario;
use crate::{Findings, RESULTS_FILE, entries};

const MIB: f64 = (1 << 20) as f64;

/// Run the reboot wave in every published setting, and name each goal that a run missed
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench suite                  About an hour; needs 32 cores, 48 GiB, nftables and root
  paddock-bench suite zone --runs 1
  paddock-bench suite --runs 0         Only print the tables of earlier runs")]
pub(crate) struct Args {
    /// Which settings to measure [default: each]
    parts: Vec<Part>,
    /// How often to run each part
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// Where the results of all runs accumulate
    #[arg(long, default_value = "target/wave", value_name = "FOLDER")]
    results: PathBuf,
    /// A folder on a real drive, for the parts that do not keep their data in memory
    #[arg(long, default_value = "/var/tmp", value_name = "FOLDER")]
    drive: PathBuf,
    #[command(flatten)]
    program: Program,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Part {
    /// Every scenario
    All,
    /// The faults of a whole zone, and a rolling reboot
    Zone,
    /// A zone is killed for four minutes, at a tenth of the peak rate
    Tenth,
    /// A zone is stopped for four minutes, at half of the peak rate
    Half,
    /// The data is on a real drive
    Drive,
    /// Six nodes on two cores
    Small,
    /// Six nodes on four cores and a real drive, with disks that start empty
    SmallDrive,
}

#[derive(Debug, Serialize)]
#[serde(transparent)]
pub(crate) struct Results(Vec<Table>);

/// All the runs of one part that the results folder holds.
#[derive(Debug, Serialize)]
struct Table {
    part: Part,
    runs: Vec<Run>,
    /// The runs that were started now and exited with an error. They may have left no results.
    failed_runs: u32,
}

/// The fields of a wave's `results.json` that the goals concern.
#[derive(Deserialize)]
struct WaveResults {
    runs: Vec<Run>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Run {
    rate: f64,
    /// The calm scenario is first.
    outcomes: Vec<Outcome>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Outcome {
    scenario: Scenario,
    longest_stall_ms: f64,
    p999_ms: f64,
    missed_bytes: u64,
    catch_up_bytes: u64,
    moved_bytes: u64,
    seconds_to_three_copies: Option<f64>,
    gateway_peak_bytes: u64,
    errors: u64,
    violations: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, strum::Display, strum::VariantArray)]
enum Figure {
    #[strum(to_string = "longest stall, ms")]
    LongestStall,
    #[strum(to_string = "p99.9, ms")]
    P999,
    #[strum(to_string = "times calm")]
    TimesCalm,
    #[strum(to_string = "copied per byte missed")]
    CopiedPerMissed,
    #[strum(to_string = "three copies, s")]
    SecondsToThreeCopies,
    #[strum(to_string = "errors and wrong answers")]
    Failures,
    #[strum(to_string = "bytes moved")]
    BytesMoved,
    #[strum(to_string = "bytes copied")]
    BytesCopied,
}

/// The figures that a table shows, each with its number of decimal places.
const COLUMNS: [(Figure, usize); 5] = [
    (Figure::LongestStall, 0),
    (Figure::P999, 1),
    (Figure::TimesCalm, 1),
    (Figure::CopiedPerMissed, 2),
    (Figure::SecondsToThreeCopies, 1),
];

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    let parts = if args.parts.is_empty() { Part::value_variants() } else { &args.parts };
    let mut tables: Vec<_> =
        parts.iter().map(|&part| Table { part, runs: Vec::new(), failed_runs: 0 }).collect();
    // The parts take turns, so that a busy spell of the machine does not spoil all the runs of one part.
    for _ in 0..args.runs {
        for table in &mut tables {
            if !args.measure(table.part)? {
                table.failed_runs += 1;
            }
        }
    }
    for table in &mut tables {
        table.runs = saved_runs(&args.folder_of(table.part))?;
    }
    Ok(Results(tables))
}

impl Args {
    fn folder_of(&self, part: Part) -> PathBuf {
        self.results.join(part.to_string())
    }

    /// Runs the part once, and returns whether that run was free of errors and wrong answers.
    fn measure(&self, part: Part) -> Result<bool, Error> {
        const SMALL: &str =
            "--nodes 6 --zones 3 --gateways 1 --disks 8 --rate 2000 --away 10s --scenarios stop,kill,pause";
        let (options, cores) = match part {
            Part::All => ("--all --away 10s".to_owned(), None),
            Part::Zone => ("--scenarios stop,kill,pause,cut,limp,roll --away 10s".to_owned(), None),
            Part::Tenth => ("--scenarios kill --away 4m --share 10".to_owned(), None),
            Part::Half => ("--scenarios stop --away 4m".to_owned(), None),
            Part::Drive => ("--disk-size 32M --away 10s".to_owned(), None),
            Part::Small => (format!("{SMALL} --disk-size 128M"), Some("0-1")),
            Part::SmallDrive => (format!("{SMALL} --disk-size 1G --empty"), Some("0-3")),
        };
        let this_program = process::own_path()?;
        let mut wave = Command::new(if cores.is_some() { Path::new("taskset") } else { &this_program });
        if let Some(cores) = cores {
            wave.args(["--cpu-list", cores]).arg(&this_program);
        }
        wave.arg("wave").args(options.split(' ')).arg("--program").arg(self.program.path()?);
        if matches!(part, Part::Drive | Part::SmallDrive) {
            wave.arg("--dir").arg(&self.drive);
        }
        let started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        wave.arg("--out").arg(self.folder_of(part).join(started.to_string()));
        // Standard output is for the suite's own tables.
        process::succeeds(wave.stdout(io::stderr()))
    }
}

fn saved_runs(folder: &Path) -> Result<Vec<Run>, Error> {
    let mut runs = Vec::new();
    for path in entries(folder).into_iter().map(|run| run.join(RESULTS_FILE)).filter(|path| path.exists()) {
        let results = fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<WaveResults>(&json)?));
        runs.extend(results.map_err(cannot("read", &path))?.runs);
    }
    Ok(runs)
}

impl Figure {
    /// `None` if the figure means nothing for the outcome's scenario.
    fn value(self, run: &Run, outcome: &Outcome) -> Option<f64> {
        use Scenario::{Calm, Gateway, Idle, Scatter};
        match self {
            Self::LongestStall => Some(outcome.longest_stall_ms),
            Self::P999 if outcome.scenario == Idle => None,
            Self::P999 => Some(outcome.p999_ms),
            Self::TimesCalm if matches!(outcome.scenario, Calm | Scatter | Idle | Gateway) => None,
            Self::TimesCalm => Some(outcome.p999_ms / run.outcomes[0].p999_ms),
            Self::CopiedPerMissed if outcome.missed_bytes == 0 => None,
            Self::CopiedPerMissed => Some(outcome.catch_up_bytes as f64 / outcome.missed_bytes as f64),
            Self::SecondsToThreeCopies => outcome.seconds_to_three_copies,
            Self::Failures => Some((outcome.errors + outcome.violations.values().sum::<u64>()) as f64),
            Self::BytesMoved => Some(outcome.moved_bytes as f64),
            Self::BytesCopied => Some(outcome.catch_up_bytes as f64),
        }
    }

    /// The highest value that meets the goal, or `None` if there is no goal.
    fn goal(self, part: Part, scenario: Scenario) -> Option<f64> {
        let moves_slots = matches!(scenario, Scenario::Lose | Scenario::Join);
        match self {
            Self::LongestStall if scenario == Scenario::Gateway => Some(2000.0),
            Self::LongestStall => Some(100.0),
            Self::TimesCalm if moves_slots => Some(3.0),
            Self::TimesCalm | Self::CopiedPerMissed => Some(2.0),
            Self::SecondsToThreeCopies if part == Part::Tenth => Some(30.0),
            Self::Failures => Some(0.0),
            Self::BytesMoved if !moves_slots => Some(0.0),
            Self::BytesCopied if scenario == Scenario::Idle => Some(MIB),
            Self::P999 | Self::SecondsToThreeCopies | Self::BytesMoved | Self::BytesCopied => None,
        }
    }
}

impl Table {
    fn outcomes(&self) -> impl Iterator<Item = (&Run, &Outcome)> {
        self.runs.iter().flat_map(|run| run.outcomes.iter().map(move |outcome| (run, outcome)))
    }

    /// One cell: the figure's value in each run of the scenario.
    fn values(&self, scenario: Scenario, figure: Figure, decimals: usize) -> String {
        let outcomes = self.outcomes().filter(|(_, outcome)| outcome.scenario == scenario);
        let values = outcomes.filter_map(|(run, outcome)| figure.value(run, outcome));
        values.map(|value| format!("{value:.decimals$}")).collect::<Vec<_>>().join(", ")
    }

    fn missed_goals(&self) -> Vec<String> {
        let mut missed = Vec::new();
        for (run, outcome) in self.outcomes() {
            for &figure in <Figure as strum::VariantArray>::VARIANTS {
                if let Some(value) = figure.value(run, outcome)
                    && let Some(goal) = figure.goal(self.part, outcome.scenario)
                    && value > goal
                {
                    missed.push(format!("{}, {figure}: {value:.1} is over {goal}", outcome.scenario));
                }
            }
        }
        missed
    }
}

impl Findings for Results {
    /// Unlike a single wave, the suite also fails when it misses a goal.
    fn passed(&self) -> bool {
        self.0
            .iter()
            .all(|table| table.failed_runs == 0 && !table.runs.is_empty() && table.missed_goals().is_empty())
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for table in &self.0 {
            writeln!(f, "{table}")?;
        }
        Ok(())
    }
}

/// In Markdown, ready for the page.
impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.failed_runs > 0 {
            writeln!(f, "{}: {} runs failed", self.part, self.failed_runs)?;
        }
        let Some(memory) = self.outcomes().map(|(_, outcome)| outcome.gateway_peak_bytes).max() else {
            return writeln!(f, "{}: no results", self.part);
        };
        let rates: Vec<_> = self.runs.iter().map(|run| format!("{:.0}", run.rate)).collect();
        writeln!(f, "{}: {} operations a second", self.part, rates.join(", "))?;
        writeln!(f, "No gateway held over {:.0} MiB.", memory as f64 / MIB)?;
        for (scenario, figure) in [
            (Scenario::Idle, Figure::BytesCopied),
            (Scenario::Join, Figure::BytesMoved),
            (Scenario::Lose, Figure::BytesMoved),
        ] {
            let values = self.values(scenario, figure, 0);
            if !values.is_empty() {
                writeln!(f, "{scenario}, {figure}: {values}")?;
            }
        }

        writeln!(f, "\n| | {} |", COLUMNS.map(|(figure, _)| figure.to_string()).join(" | "))?;
        writeln!(f, "{}|", "| --- ".repeat(1 + COLUMNS.len()))?;
        for &scenario in Scenario::value_variants() {
            if self.outcomes().any(|(_, outcome)| outcome.scenario == scenario) {
                let cells = COLUMNS.map(|(figure, decimals)| self.values(scenario, figure, decimals));
                writeln!(f, "| {scenario} | {} |", cells.join(" | "))?;
            }
        }
        for missed in self.missed_goals() {
            writeln!(f, "\nMissed: {missed}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(scenario: Scenario, longest_stall_ms: f64, p999_ms: f64, moved_bytes: u64) -> Outcome {
        Outcome {
            scenario,
            longest_stall_ms,
            p999_ms,
            missed_bytes: 0,
            catch_up_bytes: 0,
            moved_bytes,
            seconds_to_three_copies: None,
            gateway_peak_bytes: 0,
            errors: 0,
            violations: BTreeMap::new(),
        }
    }

    #[test]
    fn each_scenario_is_judged_by_its_own_goals() {
        let outcomes = vec![
            outcome(Scenario::Calm, 10.0, 2.0, 0),
            outcome(Scenario::Kill, 101.0, 5.0, 4096),
            outcome(Scenario::Gateway, 1500.0, 900.0, 0),
            outcome(Scenario::Join, 100.0, 5.0, 4096),
        ];
        let table = Table { part: Part::All, runs: vec![Run { rate: 1000.0, outcomes }], failed_runs: 0 };

        let missed = [
            "kill, longest stall, ms: 101.0 is over 100",
            "kill, times calm: 2.5 is over 2",
            "kill, bytes moved: 4096.0 is over 0",
        ];
        assert_eq!(table.missed_goals(), missed);
        assert!(!Results(vec![table]).passed());
    }
}
