//! `paddock-bench compare`: the same fio jobs on Paddock, Ceph and the floor, back to back.

use std::fmt;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use paddock_load::Disks;
use paddock_units::parse_size;
use serde::Serialize;

use crate::device::DeviceWork;
use crate::fio::{Figures, Job};
use crate::system::{Ceph, Environment, Floor, Paddock, Role, Shape, System, process};
use crate::{Error, Findings, cores, interrupt, trace};

/// Run the same fio jobs on Paddock, on Ceph and on plain nbdkit, and count their CPU
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Examples:\n  paddock-bench compare\n  paddock-bench compare --quick --jobs write-peak,read-peak"
)]
pub(crate) struct Args {
    // Off by default, because one short run gives no range and no comparison. It gains a first figure sooner; how
    // much was not measured. Use it to try a change, and not for a figure to publish. journal/baseline.md has runs of
    // it.
    /// Change the defaults to Paddock alone, small disks and one short run
    #[arg(long)]
    quick: bool,
    /// What to measure, one after the other
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    #[arg(default_value = "paddock,ceph,floor", default_value_if("quick", "true", "paddock"))]
    system: Vec<Kind>,
    /// Which jobs to run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    jobs: Vec<Job>,
    /// How often each job runs
    #[arg(long, default_value_t = 3, default_value_if("quick", "true", "1"), value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// How long each job runs
    #[arg(long, default_value = "10s", default_value_if("quick", "true", "2s"), value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Storage nodes, in 3 zones
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    // Off by default, because it needs cores enough for every node to have its own. It shows what more cores gain a
    // node: from one to four, 63% for large reads, 33% for large writes and nothing for small operations. Use it to
    // measure that. See journal/data-threads.md.
    /// Confine each storage node to so many cores of its own
    #[arg(long, value_name = "N")]
    node_cores: Option<NonZeroUsize>,
    /// Paddock's gateways, which share the disks. Ceph has a qemu-nbd for each disk
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks, each with a fio job
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "512M", default_value_if("quick", "true", "128M"), value_parser = parse_size)]
    disk_size: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Paddock,
    /// Ceph RBD through qemu-nbd
    Ceph,
    /// nbdkit on plain files: one copy, no checksums, every write durable
    Floor,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    shape: Shape,
    cores: usize,
    seconds_per_run: f64,
    series: Vec<Series>,
}

/// One job's runs on one system.
#[derive(Debug, Serialize)]
struct Series {
    job: Job,
    system: Kind,
    runs: Vec<Figures>,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let mut series = Vec::new();
    for &kind in &args.system {
        series.extend(args.environment.with_scratch(|dir| args.measure(kind, dir))?);
    }
    series.sort_by_key(|series| series.job as u8);
    Ok(Results { shape: args.shape(), cores: cores(), seconds_per_run: args.duration.as_secs_f64(), series })
}

impl Args {
    fn shape(&self) -> Shape {
        let Self { nodes, gateways, disks, disk_size, .. } = *self;
        Shape { nodes, zones: 3, gateways: gateways.into(), disks: disks.into(), disk_bytes: disk_size }
    }

    fn measure(&self, kind: Kind, dir: &Path) -> Result<Vec<Series>, Error> {
        eprintln!("starting {kind}");
        let mut system: Box<dyn System> = match kind {
            Kind::Paddock => Box::new(Paddock::up(dir, &self.environment, self.shape())?),
            Kind::Ceph => Box::new(Ceph::up(dir, self.shape())?),
            Kind::Floor => Box::new(Floor::up(dir, self.shape())?),
        };
        let uris = system.create_disks()?;
        if let Some(each) = self.node_cores.map(usize::from) {
            let nodes = system.members()?.into_iter().filter(|it| matches!(it.role, Role::Node { .. }));
            for (first, node) in (0..).step_by(each).zip(nodes) {
                process::confine(node.pid, first..=first + each - 1)?;
            }
        }
        let mut disks = Disks::blank(uris.clone());
        disks.options.threads = cores().div_ceil(8);
        trace::prepare("filling", disks.start_fill()?)?;

        let jobs = if self.jobs.is_empty() { Job::value_variants() } else { &self.jobs };
        let mut all: Vec<_> =
            jobs.iter().map(|&job| Series { job, system: kind, runs: Vec::new() }).collect();
        for number in 1..=self.runs {
            for Series { job, runs, .. } in &mut all {
                interrupt::sleep(Duration::from_millis(100))?;
                let figures = job.run(&*system, &uris, dir, self.duration)?;
                eprintln!("{kind}, run {number}: {job}: {:.0} ops/s", figures.operations_per_second);
                runs.push(figures);
            }
        }
        Ok(all)
    }
}

type Figure = fn(&Figures) -> f64;

const FIGURES: [Figure; 4] =
    [|run| run.operations_per_second, |run| run.p50_us, |run| run.p99_us, |run| run.cpu_us_per_operation];

impl Series {
    fn sorted(&self, figure: Figure) -> Vec<f64> {
        let mut values: Vec<_> = self.runs.iter().map(figure).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    fn median(&self, figure: Figure) -> f64 {
        self.sorted(figure)[self.runs.len() / 2]
    }

    /// The median, the range, and how many times better than Ceph's the median is.
    fn cell(&self, column: usize, ceph: Option<&Self>) -> String {
        let figure = FIGURES[column];
        let median = self.median(figure);
        let decimals = usize::from(median < 100.0);
        let mut cell = format!("{median:.decimals$}");
        if let [least, .., most] = self.sorted(figure)[..] {
            cell += &format!(" ({least:.decimals$}-{most:.decimals$})");
        }
        if let Some(ceph) = ceph.filter(|_| self.system != Kind::Ceph) {
            let ratio = median / ceph.median(figure);
            cell += &format!(" {:.1}x", if column == 0 { ratio } else { ratio.recip() });
        }
        cell
    }

    /// The worst of the runs, and the device's work in the last. None if no device was used.
    fn device_row(&self) -> Option<Vec<String>> {
        let DeviceWork { reads, read_kib, writes, written_kib, flushes } =
            self.runs.last()?.device_work_per_operation?;
        let (longest, held) =
            (self.sorted(|run| run.longest_ms).pop()?, self.sorted(|run| run.held_percent)[0]);
        let worst =
            [self.job.to_string(), self.system.to_string(), format!("{longest:.0}"), format!("{held:.0}%")];
        let work = [reads, read_kib, writes, written_kib, flushes].map(|share| format!("{share:.2}"));
        Some(worst.into_iter().chain(work).collect())
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |series: &Series| {
            let ceph = self.series.iter().find(|other| (other.job, other.system) == (series.job, Kind::Ceph));
            let cells = (0..FIGURES.len()).map(|column| series.cell(column, ceph));
            [series.job.to_string(), series.system.to_string()].into_iter().chain(cells).collect()
        };
        let header = ["job", "system", "ops/s", "p50, µs", "p99, µs", "CPU µs an op"];
        writeln!(f, "On {} cores. Each cell: median (range), and times better than Ceph.\n", self.cores)?;
        writeln!(f, "{}\n", crate::table(2, &header, self.series.iter().map(row)).trim_fmt())?;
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
        // One line for scripts.
        write!(f, "{}:", self.series[0].system)?;
        for series in self.series.iter().filter(|series| series.system == self.series[0].system) {
            let (job, [rate, p50, _, cpu]) = (series.job, FIGURES.map(|figure| series.median(figure)));
            match job {
                Job::WriteLatency | Job::ReadLatency => write!(f, " {job}_p50_us={p50:.0}")?,
                _ => write!(f, " {job}_ops={rate:.0} {job}_cpu_us={cpu:.1}")?,
            }
        }
        Ok(())
    }
}
