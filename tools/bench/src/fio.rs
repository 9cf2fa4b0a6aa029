//! The fio jobs that every system gets, over NBD.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use paddock_load::Uri;
use serde::{Deserialize, Serialize};

use crate::device::DeviceWork;
use crate::error::{Error, cannot};
use crate::system::{System, process};

const SKEWED: &str = "--bssplit=4k/70:16k/20:64k/9:256k/1 --random_distribution=zipf:0.9";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Job {
    /// Random 4 KiB writes, one at a time
    WriteLatency,
    /// Random 4 KiB reads, one at a time
    ReadLatency,
    /// Random 4 KiB writes, 32 at a time on every disk
    WritePeak,
    /// Random 4 KiB reads, 32 at a time on every disk
    ReadPeak,
    /// As those, with 70% reads
    MixedPeak,
    /// As those, but from 4 to 256 KiB long and drawn by Zipf's law, so that some blocks are hot
    SkewedPeak,
    /// Random 4 KiB reads, 128 at a time on one disk
    ReadOneDisk,
    /// Sequential 1 MiB writes, 4 at a time on every disk
    WriteStream,
    /// Sequential 1 MiB reads, 4 at a time on every disk
    ReadStream,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Figures {
    pub(crate) operations_per_second: f64,
    pub(crate) p50_us: f64,
    pub(crate) p99_us: f64,
    pub(crate) longest_ms: f64,
    /// The rate in the run's slowest tenth, as a share of that in its first.
    pub(crate) held_percent: f64,
    /// Over every process but fio.
    pub(crate) cpu_us_per_operation: f64,
    pub(crate) device_work_per_operation: Option<DeviceWork>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Pace {
    pub(crate) operations_per_second: f64,
    pub(crate) p99_us: f64,
}

impl Job {
    pub(crate) fn run(
        self,
        system: &dyn System,
        disks: &[Uri],
        folder: &Path,
        duration: Duration,
    ) -> Result<Figures, Error> {
        let (pattern, blocks, depth, disks) = match self {
            Self::WriteLatency => ("randwrite", "--bs=4k", 1, &disks[..1]),
            Self::ReadLatency => ("randread", "--bs=4k", 1, &disks[..1]),
            Self::WritePeak => ("randwrite", "--bs=4k", 32, disks),
            Self::ReadPeak => ("randread", "--bs=4k", 32, disks),
            Self::MixedPeak => ("randrw", "--bs=4k", 32, disks),
            Self::SkewedPeak => ("randrw", SKEWED, 32, disks),
            Self::ReadOneDisk => ("randread", "--bs=4k", 128, &disks[..1]),
            Self::WriteStream => ("write", "--bs=1m", 4, disks),
            Self::ReadStream => ("read", "--bs=1m", 4, disks),
        };
        let mut fio = fio(duration);
        fio.args(
            format!("--rw={pattern} --rwmixread=70 {blocks} --iodepth={depth} --group_reporting").split(' '),
        );
        let logs = tempfile::tempdir().map_err(cannot("create a folder in", &std::env::temp_dir()))?;
        fio.arg(format!("--write_iops_log={}/rate", logs.path().display()));
        // A little short, because fio does not log a period that ends with the run.
        let tenth = duration * 99 / 1000;
        fio.arg(format!("--log_avg_msec={}", tenth.as_millis()));
        for (number, uri) in disks.iter().enumerate() {
            fio.arg(format!("--name=disk{number}")).arg(format!("--uri={uri}"));
        }

        let members = system.members()?;
        let cpu_time = || members.iter().map(|member| process::cpu_time(member.pid)).sum::<Duration>();
        let (before, device_before) = (cpu_time(), DeviceWork::under(folder));
        let [totals] = totals_of(&mut fio)?;
        Ok(Figures {
            operations_per_second: totals.iops,
            p50_us: totals.lat_ns.percentile.p50 / 1e3,
            p99_us: totals.lat_ns.percentile.p99 / 1e3,
            longest_ms: totals.lat_ns.max / 1e6,
            held_percent: held_percent(logs.path(), tenth)?,
            device_work_per_operation: DeviceWork::under(folder)
                .zip(device_before)
                .map(|(work, before)| work.per_operation(totals.total_ios, before)),
            cpu_us_per_operation: cpu_time().saturating_sub(before).as_secs_f64() * 1e6 / totals.total_ios,
        })
    }
}

/// Runs a job with its own options on each disk, all at once, and leaves out how they start.
pub(crate) fn side_by_side<const N: usize>(
    jobs: [(&Uri, &str); N],
    duration: Duration,
) -> Result<[Pace; N], Error> {
    let mut fio = fio(duration);
    fio.arg("--ramp_time=700ms");
    for (number, (uri, options)) in jobs.into_iter().enumerate() {
        fio.arg(format!("--name=disk{number}")).arg(format!("--uri={uri}")).args(options.split(' '));
    }
    let pace = |it: Totals| Pace { operations_per_second: it.iops, p99_us: it.lat_ns.percentile.p99 / 1e3 };
    Ok(totals_of(&mut fio)?.map(pace))
}

fn fio(duration: Duration) -> Command {
    let options = "--ioengine=nbd --time_based --norandommap --randrepeat=0 --unified_rw_reporting=1 \
                   --lat_percentiles=1 --percentile_list=50:99 --output-format=json";
    let mut fio = Command::new("fio");
    fio.args(options.split(' ')).arg(format!("--runtime={}ms", duration.as_millis()));
    fio
}

fn totals_of<const N: usize>(fio: &mut Command) -> Result<[Totals; N], Error> {
    let mut groups = process::json::<Output>(fio)?.jobs.into_iter();
    Ok(std::array::from_fn(|_| groups.next().expect("fio reports on each group").mixed))
}

/// Each line of fio's logs starts with the end of a tenth, in milliseconds, and one disk's rate in it.
fn held_percent(logs: &Path, tenth: Duration) -> Result<f64, Error> {
    let (mut rates, tenth) = (BTreeMap::new(), tenth.as_millis().max(1));
    for log in fs::read_dir(logs).map_err(cannot("list", logs))?.flatten() {
        let text = fs::read_to_string(log.path()).map_err(cannot("read", &log.path()))?;
        for mut fields in text.lines().map(|line| line.split(", ").flat_map(str::parse::<u128>)) {
            let (Some(end), Some(rate)) = (fields.next(), fields.next()) else { continue };
            *rates.entry((end + tenth / 2) / tenth).or_insert(0) += rate;
        }
    }
    let rate = |nth| rates.get(&nth).map_or(0.0, |&rate| rate as f64);
    Ok((1..=10).map(rate).fold(f64::INFINITY, f64::min) / rate(1) * 100.0)
}

#[derive(Deserialize)]
struct Output {
    jobs: Vec<Group>,
}

#[derive(Deserialize)]
struct Group {
    mixed: Totals,
}

#[derive(Deserialize)]
struct Totals {
    iops: f64,
    total_ios: f64,
    lat_ns: Latency,
}

#[derive(Deserialize)]
struct Latency {
    max: f64,
    percentile: Percentiles,
}

#[derive(Deserialize)]
struct Percentiles {
    #[serde(rename = "50.000000")]
    p50: f64,
    #[serde(rename = "99.000000")]
    p99: f64,
}
