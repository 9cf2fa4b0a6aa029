//! The fio jobs that every system gets, over NBD.

use std::process::Command;
use std::time::Duration;

use paddock_load::Uri;
use serde::{Deserialize, Serialize};

use crate::Error;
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
    /// Over every process but fio.
    pub(crate) cpu_us_per_operation: f64,
}

impl Job {
    pub(crate) fn run(
        self,
        system: &dyn System,
        disks: &[Uri],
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
        let options = format!(
            "--ioengine=nbd --rw={pattern} --rwmixread=70 {blocks} --iodepth={depth} --runtime={}ms --time_based \
             --norandommap --randrepeat=0 --group_reporting --unified_rw_reporting=1 --lat_percentiles=1 \
             --percentile_list=50:99 --output-format=json",
            duration.as_millis()
        );
        let mut fio = Command::new("fio");
        fio.args(options.split(' '));
        for (number, uri) in disks.iter().enumerate() {
            fio.arg(format!("--name=disk{number}")).arg(format!("--uri={uri}"));
        }

        let members = system.members()?;
        let cpu_time = || members.iter().map(|member| process::cpu_time(member.pid)).sum::<Duration>();
        let before = cpu_time();
        let Output { jobs: [Group { mixed: totals }] } = process::json(&mut fio)?;
        Ok(Figures {
            operations_per_second: totals.iops,
            p50_us: totals.lat_ns.percentile.p50 / 1e3,
            p99_us: totals.lat_ns.percentile.p99 / 1e3,
            cpu_us_per_operation: cpu_time().saturating_sub(before).as_secs_f64() * 1e6 / totals.total_ios,
        })
    }
}

#[derive(Deserialize)]
struct Output {
    jobs: [Group; 1],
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
    percentile: Percentiles,
}

#[derive(Deserialize)]
struct Percentiles {
    #[serde(rename = "50.000000")]
    p50: f64,
    #[serde(rename = "99.000000")]
    p99: f64,
}
