//! The fio jobs that every system gets.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use paddock_load::Uri;
use serde::{Deserialize, Serialize};

use crate::device::{DeviceWork, KernelWorkers};
use crate::error::{Error, cannot};
use crate::native::{self, Address, Load, Order};
use crate::system::{Paddock, System, process};

/// The options with which fio reaches one disk: its engine, and what that needs.
#[derive(Clone, Debug)]
pub(crate) struct Target(pub(crate) Vec<String>);

impl From<&Uri> for Target {
    fn from(uri: &Uri) -> Self {
        Self(vec!["--ioengine=nbd".to_owned(), format!("--uri={uri}")])
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Disks {
    Fio(Vec<Target>),
    /// For an interface that fio cannot speak. The native generator puts the same load on it.
    Native {
        addresses: Vec<Address>,
        bytes: u64,
    },
}

/// What a job runs on, and whose work is counted.
#[derive(Clone, Debug)]
pub(crate) struct Subject {
    pub(crate) disks: Disks,
    pub(crate) pids: Vec<i32>,
    /// The block devices that have the data, or else its folder.
    pub(crate) storage: Vec<PathBuf>,
}

impl Subject {
    pub(crate) fn over_nbd(system: &dyn System, disks: &[Uri], folder: &Path) -> Result<Self, Error> {
        Self::new(system, Disks::Fio(disks.iter().map(Target::from).collect()), folder)
    }

    /// Creates the disks too.
    pub(crate) fn over_vhost(paddock: &mut Paddock, folder: &Path) -> Result<Self, Error> {
        let disks = paddock.create_vhost_disks()?;
        Self::new(paddock, disks, folder)
    }

    fn new(system: &dyn System, disks: Disks, folder: &Path) -> Result<Self, Error> {
        let pids = system.members()?.iter().map(|member| member.pid).collect();
        Ok(Self { disks, pids, storage: vec![folder.to_owned()] })
    }

    /// Writes every disk once.
    pub(crate) fn fill(&self) -> Result<(), Error> {
        match &self.disks {
            Disks::Fio(targets) => {
                let mut fio = Command::new("fio");
                fio.args(["--thread", "--rw=write", "--bs=1m", "--iodepth=4"]);
                process::run(add_disks(&mut fio, targets)).map(drop)
            }
            Disks::Native { addresses, bytes } => native::fill(addresses, *bytes).map_err(Error::Transport),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Job {
    /// Random 4 KiB writes, one at a time
    WriteLatency,
    /// Random 4 KiB reads, one at a time
    ReadLatency,
    /// Random 4 KiB writes at random moments, 300 a second on every disk
    WritePaced,
    /// Random 4 KiB reads at random moments, 300 a second on every disk
    ReadPaced,
    /// A quiet VM on every disk: 313 requests a second of 4 to 256 KiB, 60% of them reads. Eight give each of six
    /// nodes the 417 a second of a large cluster
    MixedPaced,
    /// Random 4 KiB requests, 70% of them reads, 8 at a time on every disk
    MixedShallow,
    /// Random 4 KiB writes, 32 at a time on every disk
    WritePeak,
    /// Random 4 KiB reads, 32 at a time on every disk
    ReadPeak,
    /// As those, with 70% reads
    MixedPeak,
    /// As those, but from 4 to 256 KiB long and drawn by Zipf's law, so that some blocks are hot
    SkewedPeak,
    /// Random 4 KiB writes, 128 at a time on one disk
    WriteOneDisk,
    /// Random 4 KiB reads, 128 at a time on one disk
    ReadOneDisk,
    /// Sequential 1 MiB writes, 4 at a time on every disk
    WriteStream,
    /// Sequential 1 MiB reads, 4 at a time on every disk
    ReadStream,
    /// Sequential 1 MiB writes, 8 at a time on one disk
    WriteOneStream,
    /// Sequential 1 MiB reads, 8 at a time on one disk
    ReadOneStream,
    /// Sequential 1 MiB reads, one at a time, of data that was written in order
    ReadFresh,
    /// The same, of data that random 4 KiB writes have scattered
    ReadAged,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Figures {
    pub(crate) operations_per_second: f64,
    pub(crate) p50_us: f64,
    pub(crate) p99_us: f64,
    pub(crate) longest_ms: f64,
    /// The rate in the run's slowest tenth, as a share of that in its first. Only fio gives it.
    pub(crate) held_percent: Option<f64>,
    /// Over every process, and the client that makes the load.
    pub(crate) cpu_us_per_operation: f64,
    /// The client's part of that.
    pub(crate) client_us_per_operation: f64,
    /// No part of that, since these serve the whole machine.
    pub(crate) kernel_workers_us_per_operation: f64,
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
        self.measure(&Subject::over_nbd(system, disks, folder)?, duration)
    }

    pub(crate) fn measure(self, subject: &Subject, duration: Duration) -> Result<Figures, Error> {
        match self {
            Self::ReadFresh => subject.fill()?,
            Self::ReadAged => drop(Self::WriteOneDisk.measure(subject, 3 * duration)?),
            _ => {}
        }
        self.measure_at(self.load().depth, subject, duration)
    }

    /// With this many requests at a time on each disk, instead of the job's own number.
    pub(crate) fn measure_at(
        self,
        depth: u16,
        subject: &Subject,
        duration: Duration,
    ) -> Result<Figures, Error> {
        let load = Load { depth, ..self.load() };
        let cpu_time = || subject.pids.iter().copied().map(process::cpu_time).sum::<Duration>();
        let (workers, device_before) = (KernelWorkers::now(), DeviceWork::of(&subject.storage));
        let before = cpu_time();
        let (totals, held_percent) = match &subject.disks {
            Disks::Fio(targets) => {
                let (totals, held_percent) = run_fio(load, self.used(targets), duration)?;
                (totals, Some(held_percent))
            }
            Disks::Native { addresses, bytes } => {
                (load.run(self.used(addresses), *bytes, duration).map_err(Error::Transport)?, None)
            }
        };
        let native::Totals { operations, operations_per_second, p50_us, p99_us, longest_ms, cpu } = totals;
        let micros_each = |time: Duration| time.as_secs_f64() * 1e6 / operations as f64;
        Ok(Figures {
            operations_per_second,
            p50_us,
            p99_us,
            longest_ms,
            held_percent,
            cpu_us_per_operation: micros_each(cpu_time().saturating_sub(before) + cpu),
            client_us_per_operation: micros_each(cpu),
            kernel_workers_us_per_operation: micros_each(KernelWorkers::now().since(&workers)),
            device_work_per_operation: DeviceWork::of(&subject.storage)
                .zip(device_before)
                .map(|(work, before)| work.per_operation(operations as f64, before)),
        })
    }

    fn load(self) -> Load {
        match self {
            Self::WriteLatency => Load::LONE_WRITE,
            Self::WritePaced => Load { per_second: Some(300), ..Load::LONE_WRITE },
            Self::WritePeak => Load { depth: 32, ..Load::LONE_WRITE },
            Self::WriteOneDisk => Load { depth: 128, ..Load::LONE_WRITE },
            Self::WriteStream => Load::STREAM,
            Self::WriteOneStream => Load { depth: 8, ..Load::STREAM },
            Self::ReadLatency => Self::WriteLatency.load().reading(),
            Self::ReadPaced => Self::WritePaced.load().reading(),
            Self::ReadPeak => Self::WritePeak.load().reading(),
            Self::ReadOneDisk => Self::WriteOneDisk.load().reading(),
            Self::ReadStream => Self::WriteStream.load().reading(),
            Self::ReadOneStream => Self::WriteOneStream.load().reading(),
            Self::MixedPeak => Load { read_percent: 70, ..Self::WritePeak.load() },
            Self::MixedShallow => Load { depth: 8, ..Self::MixedPeak.load() },
            Self::MixedPaced => Load {
                read_percent: 60,
                lengths: &[(4 << 10, 64), (16 << 10, 22), (64 << 10, 12), (256 << 10, 2)],
                depth: 1,
                per_second: Some(313),
                ..Load::SKEWED
            },
            Self::SkewedPeak => Load::SKEWED,
            Self::ReadFresh | Self::ReadAged => Load { depth: 1, ..Load::STREAM }.reading(),
        }
    }

    fn used<T>(self, disks: &[T]) -> &[T] {
        match self {
            Self::WriteLatency
            | Self::ReadLatency
            | Self::WriteOneDisk
            | Self::ReadOneDisk
            | Self::WriteOneStream
            | Self::ReadOneStream
            | Self::ReadFresh
            | Self::ReadAged => &disks[..1],
            _ => disks,
        }
    }
}

/// Also returns [`Figures::held_percent`].
fn run_fio(load: Load, disks: &[Target], duration: Duration) -> Result<(native::Totals, f64), Error> {
    let Load { read_percent, lengths, order, depth, per_second, .. } = load;
    let pattern = match order {
        Order::Sequential => "rw",
        Order::Zipf => "randrw --random_distribution=zipf:0.9",
        _ => "randrw",
    };
    let weights: u32 = lengths.iter().map(|&(_, weight)| weight).sum();
    let share = |&(bytes, weight): &(u32, u32)| format!("{bytes}/{}", weight * 100 / weights);
    let lengths = Vec::from_iter(lengths.iter().map(share)).join(":");
    let options = format!(
        "--rw={pattern} --rwmixread={read_percent} --bssplit={lengths} --iodepth={depth} --group_reporting"
    );
    let mut fio = fio(duration);
    fio.args(options.split(' '));
    if let Some(rate) = per_second {
        // fio paces reads and writes apart, and takes 0 for no limit.
        let [reads, writes] = [read_percent, 100 - read_percent].map(|share| (rate * share / 100).max(1));
        fio.args([&format!("--rate_iops={reads},{writes}"), "--rate_process=poisson"]);
    }
    let logs = tempfile::tempdir().map_err(cannot("create a folder in", &std::env::temp_dir()))?;
    fio.arg(format!("--write_iops_log={}/rate", logs.path().display()));
    // A little short, because fio does not log a period that ends with the run.
    let tenth = duration * 99 / 1000;
    fio.arg(format!("--log_avg_msec={}", tenth.as_millis()));

    let [Group { mixed, job_runtime, usr_cpu, sys_cpu }] = groups_of(add_disks(&mut fio, disks))?;
    let totals = native::Totals {
        operations: mixed.total_ios,
        operations_per_second: mixed.iops,
        p50_us: mixed.lat_ns.percentile.p50 / 1e3,
        p99_us: mixed.lat_ns.percentile.p99 / 1e3,
        longest_ms: mixed.lat_ns.max / 1e6,
        cpu: Duration::from_secs_f64(job_runtime / 1e3 * (usr_cpu + sys_cpu) / 100.0),
    };
    Ok((totals, held_percent(logs.path(), tenth)?))
}

/// Runs a job with its own options on each disk, all at once, and leaves out how they start.
pub(crate) fn side_by_side<const N: usize>(
    jobs: [(&Uri, &str); N],
    duration: Duration,
) -> Result<[Pace; N], Error> {
    let mut fio = fio(duration);
    fio.arg("--ramp_time=700ms");
    for (number, (uri, options)) in jobs.into_iter().enumerate() {
        fio.arg(format!("--name=disk{number}")).args(Target::from(uri).0).args(options.split(' '));
    }
    let pace = |it: Totals| Pace { operations_per_second: it.iops, p99_us: it.lat_ns.percentile.p99 / 1e3 };
    Ok(groups_of(&mut fio)?.map(|group| pace(group.mixed)))
}

fn fio(duration: Duration) -> Command {
    let options = "--thread --time_based --norandommap --randrepeat=0 --unified_rw_reporting=1 \
                   --lat_percentiles=1 --percentile_list=50:99 --output-format=json";
    let mut fio = Command::new("fio");
    fio.args(options.split(' ')).arg(format!("--runtime={}ms", duration.as_millis()));
    fio
}

fn add_disks<'a>(fio: &'a mut Command, disks: &[Target]) -> &'a mut Command {
    for (number, Target(options)) in disks.iter().enumerate() {
        fio.arg(format!("--name=disk{number}")).args(options);
    }
    fio
}

fn groups_of<const N: usize>(fio: &mut Command) -> Result<[Group; N], Error> {
    let mut groups = process::json::<Output>(fio)?.jobs.into_iter();
    Ok(std::array::from_fn(|_| groups.next().expect("fio reports on each group")))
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
    /// In milliseconds, summed over the group's threads. It leaves out fio's start.
    job_runtime: f64,
    /// In percent of that.
    usr_cpu: f64,
    sys_cpu: f64,
}

#[derive(Deserialize)]
struct Totals {
    iops: f64,
    total_ios: u64,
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
