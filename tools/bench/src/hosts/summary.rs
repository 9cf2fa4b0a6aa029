//! `paddock-bench summary`: the figures of a benchmark on separate machines, over all its hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use super::ACTIONS_FILE;
use super::epochs::{Epochs, time_of};
use crate::error::{Error, cannot};
use crate::{Findings, entries};

/// Sum up what `paddock-bench host` has recorded on all hosts
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench summary all-logs")]
pub(crate) struct Args {
    /// A folder that holds a copy of each host's logs folder
    folder: PathBuf,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Summary {
    /// By label, each host's load. One that failed or was cut short is `None`.
    loads: BTreeMap<String, Vec<Option<HostLoad>>>,
    /// By label, how busy each host's cores were.
    busy_percent: BTreeMap<String, Vec<f64>>,
    /// Epochs, starts and stops, in order of time.
    timeline: Vec<String>,
}

/// The fields of `paddock-bench load --json` that are summed up.
#[derive(Debug, Serialize, Deserialize)]
struct HostLoad {
    operations_per_second: f64,
    errors: u64,
    violations: BTreeMap<String, u64>,
    stalled_disks: u64,
    p50_ms: f64,
    p999_ms: f64,
    longest_stall_ms: f64,
    generator_lag_p999_ms: f64,
}

pub(crate) fn run(Args { folder }: &Args) -> Result<Summary, Error> {
    fs::read_dir(folder).map_err(cannot("list", folder))?;
    let (mut summary, mut epochs, mut timeline) = (Summary::default(), Epochs::default(), Vec::new());
    for (host, logs) in entries(folder).iter().enumerate() {
        for path in entries(logs) {
            let read = || fs::read_to_string(&path).map_err(cannot("read", &path));
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("json") => {
                    summary.loads.entry(stem(&path)).or_default().push(serde_json::from_str(&read()?).ok())
                }
                Some("cpu") => {
                    if let Some(percent) = busy_percent(&read()?) {
                        summary.busy_percent.entry(stem(&path)).or_default().push(percent);
                    }
                }
                Some("log") => epochs.read_log(host, &read()?),
                None if path.ends_with(ACTIONS_FILE) => {
                    let action = |line: &str| {
                        Some((time_of(line)?, format!("{}: {}", stem(logs), line.split_once(' ')?.1)))
                    };
                    timeline.extend(read()?.lines().filter_map(action));
                }
                _ => {}
            }
        }
    }
    timeline.extend(epochs.timeline());
    timeline.sort();
    for (at, text) in timeline {
        let time = SystemTime::UNIX_EPOCH + Duration::from_micros(at.unsigned_abs());
        summary.timeline.push(format!("{} {text}", humantime::format_rfc3339_millis(time)));
    }
    Ok(summary)
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

/// From two copies of the first line of /proc/stat.
fn busy_percent(lines: &str) -> Option<f64> {
    // The first eight counts add up to all of the time. The fourth and fifth are idle time: see proc_stat(5).
    let idle_and_total = |line: &str| {
        let ticks: Vec<f64> = line.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
        Some((ticks.get(3)? + ticks.get(4)?, ticks.iter().sum::<f64>()))
    };
    let (before, after) = lines.split_once('\n')?;
    let ((idle_before, total_before), (idle, total)) = (idle_and_total(before)?, idle_and_total(after)?);
    Some(100.0 * (1.0 - (idle - idle_before) / (total - total_before)))
}

fn median_and_max(values: impl Iterator<Item = f64>) -> (f64, f64) {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let count = values.len();
    (f64::midpoint(values[(count - 1) / 2], values[count / 2]), values[count - 1])
}

fn write_loads(f: &mut fmt::Formatter<'_>, label: &str, loads: &[&HostLoad]) -> fmt::Result {
    let total = |count: fn(&HostLoad) -> u64| loads.iter().copied().map(count).sum::<u64>();
    let spread = |figure: fn(&HostLoad) -> f64| {
        let (median, max) = median_and_max(loads.iter().copied().map(figure));
        format!("{median:.1} to {max:.1} ms")
    };
    writeln!(
        f,
        "{label}: {} hosts, {:.0} operations a second, {} errors, {} wrong answers, {} disks stalled",
        loads.len(),
        loads.iter().map(|load| load.operations_per_second).sum::<f64>(),
        total(|load| load.errors),
        total(|load| load.violations.values().sum()),
        total(|load| load.stalled_disks),
    )?;
    writeln!(
        f,
        "  median to worst host: p50 {}, p99.9 {}, longest stall {}, generator's lag p99.9 {}",
        spread(|load| load.p50_ms),
        spread(|load| load.p999_ms),
        spread(|load| load.longest_stall_ms),
        spread(|load| load.generator_lag_p999_ms),
    )
}

impl Findings for Summary {}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, loads) in &self.loads {
            let finished: Vec<_> = loads.iter().flatten().collect();
            match loads.len() - finished.len() {
                0 => write_loads(f, label, &finished)?,
                failed => writeln!(f, "{label}: failed or was cut short on {failed} hosts")?,
            }
        }
        for (label, shares) in &self.busy_percent {
            let (median, max) = median_and_max(shares.iter().copied());
            writeln!(f, "{label}: the median host was {median:.0}% busy, and the busiest {max:.0}%")?;
        }
        for line in &self.timeline {
            writeln!(f, "{line}")?;
        }
        Ok(())
    }
}
