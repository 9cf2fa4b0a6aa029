//! The tables of `paddock-bench compare`.

use std::fmt;

use serde::Serialize;

use crate::Findings;
use crate::device::DeviceWork;
use crate::fio::{Figures, Job};
use crate::system::Shape;

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    pub(super) shape: Shape,
    pub(super) cores: usize,
    pub(super) seconds_per_run: f64,
    /// By job, and each job has the systems in the same order.
    pub(super) series: Vec<Series>,
}

/// One job's runs on one system.
#[derive(Debug, Serialize)]
pub(super) struct Series {
    pub(super) job: Job,
    pub(super) system: String,
    pub(super) runs: Vec<Figures>,
}

type Figure = fn(&Figures) -> f64;

const RATE: Figure = |run| run.operations_per_second;
const P50: Figure = |run| run.p50_us;
const CPU: Figure = |run| run.cpu_us_per_operation;

/// Each with the ratio to Vitastor that it asks for. docs/benchmarks.md says on which drives.
const GOALS: [(&str, Job, Figure, &str); 12] = [
    ("a 4 KiB write's CPU", Job::WritePeak, CPU, "at most 0.5"),
    ("a 4 KiB read's CPU", Job::ReadPeak, CPU, "at most 0.5"),
    ("the skewed load's CPU", Job::SkewedPeak, CPU, "at most 0.5"),
    ("a lone write's p50", Job::WriteLatency, P50, "at most 0.5, or 0.6 with flushes"),
    ("a lone read's p50", Job::ReadLatency, P50, "at most 0.5"),
    ("the rate of 70% reads at depth 8", Job::MixedShallow, RATE, "at least 2 with flushes"),
    ("the rate of 1 MiB writes", Job::WriteStream, RATE, "at least 1.5 with flushes"),
    ("a fresh 1 MiB read's p50", Job::ReadFresh, P50, "at most 0.7"),
    ("an aged 1 MiB read's p50", Job::ReadAged, P50, "at most 1.0"),
    ("the CPU of quiet VMs", Job::MixedPaced, CPU, "at most 0.85"),
    ("one disk's rate of 4 KiB reads", Job::ReadOneDisk, RATE, ""),
    ("one disk's rate of 4 KiB writes", Job::WriteOneDisk, RATE, ""),
];

impl Series {
    fn sorted(&self, figure: Figure) -> Vec<f64> {
        let mut values: Vec<_> = self.runs.iter().map(figure).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    fn median(&self, figure: Figure) -> f64 {
        self.sorted(figure)[self.runs.len() / 2]
    }

    fn row(&self) -> Vec<String> {
        let ranged = [RATE, P50, |run| run.p99_us, CPU].map(|figure| {
            crate::spread(self.runs.iter().map(figure), usize::from(self.median(figure) < 100.0))
        });
        let plain: [Figure; 2] =
            [|run| run.client_us_per_operation, |run| run.kernel_workers_us_per_operation];
        let plain = plain.map(|figure| format!("{:.1}", self.median(figure)));
        [self.job.to_string(), self.system.clone()].into_iter().chain(ranged).chain(plain).collect()
    }

    /// The worst of the runs, and the device's work in the last. None if no device was used.
    fn device_row(&self) -> Option<Vec<String>> {
        let DeviceWork { reads, read_kib, writes, written_kib, flushes } =
            self.runs.last()?.device_work_per_operation?;
        let (longest, held) = (
            self.sorted(|run| run.longest_ms).pop()?,
            self.sorted(|run| run.held_percent.unwrap_or(f64::NAN))[0],
        );
        let held = if held.is_nan() { String::new() } else { format!("{held:.0}%") };
        let worst = [self.job.to_string(), self.system.clone(), format!("{longest:.0}"), held];
        let work = [reads, read_kib, writes, written_kib, flushes].map(|share| format!("{share:.2}"));
        Some(worst.into_iter().chain(work).collect())
    }
}

impl Results {
    /// The first system's figures divided by each other's, run by run. None if there is nothing to compare.
    fn goals(&self) -> Option<comfy_table::Table> {
        let of = |job| Vec::from_iter(self.series.iter().filter(|series| series.job == job));
        let row = |(name, job, figure, goal): (&str, Job, Figure, &str)| {
            let all = of(job);
            let (first, others) = all.split_first().filter(|(_, others)| !others.is_empty())?;
            let ratios = |other: &&Series| {
                crate::spread(
                    first.runs.iter().zip(&other.runs).map(|(own, its)| figure(own) / figure(its)),
                    2,
                )
            };
            Some(
                [name.to_owned()]
                    .into_iter()
                    .chain(others.iter().map(ratios))
                    .chain([goal.to_owned()])
                    .collect(),
            )
        };
        let rows = Vec::from_iter(GOALS.into_iter().filter_map(row));
        let systems = of(self.series[0].job);
        let divisors = Vec::from_iter(systems[1..].iter().map(|other| format!("÷ {}", other.system)));
        let header = [&systems[0].system].into_iter().chain(&divisors).map(String::as_str);
        let header = Vec::from_iter(header.chain(["goal ÷ Vitastor"]));
        (!rows.is_empty()).then(|| crate::table(1, &header, rows.into_iter()))
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "job",
            "system",
            "ops/s",
            "p50, µs",
            "p99, µs",
            "CPU µs an op",
            "of it the client",
            "kernel workers",
        ];
        writeln!(f, "On {} cores. Each cell: median (range).\n", self.cores)?;
        writeln!(f, "{}\n", crate::table(2, &header, self.series.iter().map(Series::row)).trim_fmt())?;
        let rows: Vec<_> = self.series.iter().filter_map(Series::device_row).collect();
        if !rows.is_empty() {
            let header = [
                "job",
                "system",
                "longest, ms",
                "held",
                "reads",
                "KiB read",
                "writes",
                "KiB written",
                "flushes",
            ];
            writeln!(f, "The worst run's steadiness, and the device's work for each operation.\n")?;
            writeln!(f, "{}\n", crate::table(2, &header, rows.into_iter()).trim_fmt())?;
        }
        if let Some(goals) = self.goals() {
            writeln!(f, "{}\n", goals.trim_fmt())?;
        }
        // One line for scripts.
        write!(f, "{}:", self.series[0].system)?;
        for series in self.series.iter().filter(|series| series.system == self.series[0].system) {
            let (job, [rate, p50, cpu]) = (series.job, [RATE, P50, CPU].map(|figure| series.median(figure)));
            match job {
                Job::WriteLatency | Job::ReadLatency | Job::ReadFresh | Job::ReadAged => {
                    write!(f, " {job}_p50_us={p50:.0}")?
                }
                _ => write!(f, " {job}_ops={rate:.0} {job}_cpu_us={cpu:.1}")?,
            }
        }
        Ok(())
    }
}
