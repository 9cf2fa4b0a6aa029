//! `paddock-bench recovery`: how soon and how fast lost copies are made again, and what that costs the guests.
//!
//! Each run founds a cluster, fills some disks, and takes copies away. The guests use other disks, which reach every
//! node and store little. All data is read back at the end.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use paddock_dev::{Cluster, Fault, Options};
use paddock_load::units::milliseconds;
use paddock_load::{Area, Disks, Load, Mix, Pace, Uri, Workload};
use paddock_units::parse_size;
use serde::Serialize;

use crate::system::{BLOCK_BYTES, Environment, MIB, OBJECT_BYTES, disk_name, in_parallel, process, scrape};
use crate::{Error, Findings, interrupt, spread, trace};

/// A disk of this size has an object in each of its slots.
const DISK_BYTES: u64 = 16 * OBJECT_BYTES;
const GUESTS: usize = 16;
const CALM: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const VICTIM: &str = "n2";

/// Lose a drive or a node, at rest and under load, and time the return to three copies
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench recovery --nodes 12 --losses lost-node --runs 1")]
pub(crate) struct Args {
    /// What is lost [default: each in turn]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    losses: Vec<Loss>,
    /// Storage nodes, each in a zone of its own
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(4..))]
    nodes: u16,
    /// How much data each node holds
    #[arg(long, default_value = "2G", value_name = "SIZE", value_parser = parse_size)]
    data: u64,
    /// The guests' operations a second, for each node. Each rate gets runs of its own, and is compared with the first
    #[arg(long, value_delimiter = ',', value_name = "LIST", default_value = "0,417")]
    rates: Vec<u32>,
    /// How often each loss is measured at each rate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Loss {
    /// A node comes back empty, and is filled in place
    WipedNode,
    /// A node dies, and its grace of a lease ends
    LostNode,
    /// One of a node's drives fails every operation
    FailedDrive,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

#[derive(Debug, Serialize)]
struct Run {
    loss: Loss,
    rate: u32,
    /// How fast all drives together took the data from guests, which is what drives and links are known to carry.
    filled_mib_per_second: f64,
    #[serde(flatten)]
    recovery: Recovery,
    is_clean: bool,
}

#[derive(Debug, Serialize)]
struct Recovery {
    /// From the loss until a twentieth has been copied.
    began_seconds: f64,
    /// From the loss until everything has three copies.
    ended_seconds: f64,
    /// Between the first twentieth and the last.
    mib_per_second: f64,
    copied_per_held: f64,
    /// The time that status gave when half had been copied, against what the rest took.
    estimate_per_actual: Option<f64>,
    calm_p99_ms: f64,
    /// While data was being copied.
    p99_ms: f64,
    /// From the loss on.
    longest_ms: f64,
}

/// How far a recovery had come, and what the guests have seen since the last sample.
struct Sample {
    seconds: f64,
    copied: u64,
    seconds_left: Option<u64>,
    latencies: paddock_load::Latencies,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let mut runs = Vec::new();
    for &loss in if args.losses.is_empty() { Loss::value_variants() } else { &args.losses } {
        for &rate in &args.rates {
            for _ in 0..args.runs {
                runs.push(args.environment.with_scratch(|dir| args.measure(dir, loss, rate))?);
            }
        }
    }
    Ok(Results(runs))
}

impl Args {
    fn measure(&self, dir: &Path, loss: Loss, rate: u32) -> Result<Run, Error> {
        let (nodes, grace) = (self.nodes.into(), Options::default().lease);
        let options = Options { grace, ..self.environment.options(nodes, nodes, 2) };
        let cluster = self.environment.cluster_up(dir, &options)?;
        let count = (self.data * u64::from(self.nodes)).div_ceil(3 * DISK_BYTES);
        let mut uris = self.create_disks(&cluster, GUESTS + usize::try_from(count).unwrap_or(0))?;
        let (mut stored, mut guests) = (Disks::blank(uris.split_off(GUESTS)), Disks::blank(uris));
        guests.options.area = Area::first(DISK_BYTES).thinned_to(16 * BLOCK_BYTES);
        let filling = trace::prepare("filling", stored.start_fill()?)?;
        trace::prepare("filling", guests.start_fill()?)?;
        cluster.client()?.wait(interrupt::CLUSTER_TIMEOUT, |_| {})?;

        let pace = Pace::PerSecond(f64::from(rate) * f64::from(self.nodes));
        let workload = Workload {
            pace,
            mix: Mix { skew: 0.0, ..Mix::default() },
            duration: Duration::from_secs(1 << 30),
            seed: 1,
        };
        let load = (rate > 0).then(|| guests.start(&workload)).transpose()?;
        let recovery = recover(&cluster, loss, load.as_ref())?;
        let mut report = load.map(Load::stop).unwrap_or_default();
        report.add(&guests.read_back()?);
        report.add(&stored.read_back()?);
        let filled_mib_per_second = (3 * count * DISK_BYTES) as f64 / MIB / filling.seconds;
        Ok(Run { loss, rate, filled_mib_per_second, recovery, is_clean: report.is_clean() })
    }

    fn create_disks(&self, cluster: &Cluster, count: usize) -> Result<Vec<Uri>, Error> {
        let (names, program) = (Vec::from_iter((0..count).map(disk_name)), self.environment.program()?);
        in_parallel(&names, |name| {
            let mut command = std::process::Command::new(&program);
            command.args(["disk", "create", name, &DISK_BYTES.to_string()]);
            process::run(command.env("PADDOCK_CONFIG", cluster.admin_config()))
        })?;
        let gateways = cluster.manifest()?.gateways;
        Ok(gateways.iter().cycle().zip(names).map(|(it, name)| Uri::unix(&it.socket, name)).collect())
    }
}

impl Loss {
    /// Returns how many bytes were lost.
    fn inflict(self, cluster: &Cluster) -> Result<u64, Error> {
        let mut drives = cluster.client()?.drives()?.into_iter().filter(|drive| drive.node == VICTIM);
        if self == Self::FailedDrive {
            let victim = drives.next().expect("the cluster has a second node");
            cluster.fail_drive(&victim.name, Some(Fault::Errors))?;
            return Ok(victim.used_bytes.unwrap_or_default());
        }
        let held = drives.filter_map(|drive| drive.used_bytes).sum();
        cluster.wipe(&[VICTIM])?;
        if self == Self::WipedNode {
            cluster.start(&[VICTIM])?;
        }
        Ok(held)
    }
}

fn recover(cluster: &Cluster, loss: Loss, load: Option<&Load>) -> Result<Recovery, Error> {
    let latencies = || load.map(Load::take_latencies).unwrap_or_default();
    interrupt::sleep(trace::WARM_UP)?;
    latencies();
    interrupt::sleep(CALM)?;
    let calm_p99_ms = milliseconds(latencies().latency(0.99));

    let (admin, before, lost_at) = (cluster.client()?, copied(cluster)?, Instant::now());
    let (held, mut samples) = (loss.inflict(cluster)?, Vec::new());
    interrupt::until("everything has three copies again", || {
        interrupt::sleep(SAMPLE_INTERVAL)?;
        let (copied, seconds) = (copied(cluster)?.saturating_sub(before), lost_at.elapsed().as_secs_f64());
        let status = admin.status().ok();
        let seconds_left = status.as_ref().and_then(|it| it.seconds_to_move);
        samples.push(Sample { seconds, copied, seconds_left, latencies: latencies() });
        Ok(copied > held / 2 && status.is_some_and(|it| it.slots.degraded + it.slots.moving == 0))
    })?;
    Ok(Recovery::of(&samples, held, calm_p99_ms))
}

/// What the running nodes have received from resyncs. One that is just starting has received nothing.
fn copied(cluster: &Cluster) -> Result<u64, Error> {
    let counts = cluster.manifest()?.nodes.into_iter().filter_map(|node| scrape(node.process.metrics).ok());
    Ok(counts.map(|it| it.catch_up_bytes + it.moved_bytes).sum())
}

impl Recovery {
    fn of(samples: &[Sample], held: u64, calm_p99_ms: f64) -> Self {
        let end = samples.last().expect("a sample has shown the end");
        let reaching =
            |twentieths: u64| samples.partition_point(|it| it.copied < end.copied / 20 * twentieths);
        let (first, half, last) = (reaching(1).saturating_sub(1), &samples[reaching(10)], reaching(19));
        let mut copying = paddock_load::Latencies::default();
        for sample in &samples[first + 1..=last] {
            copying.add(&sample.latencies);
        }
        let (first, last) = (&samples[first], &samples[last]);
        Self {
            began_seconds: first.seconds,
            ended_seconds: end.seconds,
            mib_per_second: (last.copied - first.copied) as f64 / MIB / (last.seconds - first.seconds),
            copied_per_held: end.copied as f64 / held as f64,
            estimate_per_actual: half.seconds_left.map(|left| left as f64 / (end.seconds - half.seconds)),
            calm_p99_ms,
            p99_ms: milliseconds(copying.latency(0.99)),
            longest_ms: milliseconds(samples.iter().map(|it| it.latencies.longest).max().unwrap_or_default()),
        }
    }
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.0.iter().all(|run| run.is_clean)
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = Vec::new();
        for of_loss in self.0.chunk_by(|a, b| a.loss == b.loss) {
            for runs in of_loss.chunk_by(|a, b| a.rate == b.rate) {
                let column = |decimals, figure: &dyn Fn(&Run, &Run) -> Option<f64>| {
                    let figures = runs.iter().zip(of_loss).filter_map(|(run, first)| figure(run, first));
                    if figures.clone().next().is_some() { spread(figures, decimals) } else { "-".into() }
                };
                let of_guests = |run: &Run, figure: f64| (run.rate > 0).then_some(figure);
                rows.push(vec![
                    runs[0].loss.to_string(),
                    runs[0].rate.to_string(),
                    column(1, &|it, _| Some(it.recovery.began_seconds)),
                    column(0, &|it, _| Some(it.recovery.mib_per_second)),
                    column(0, &|it, _| Some(100.0 * it.recovery.mib_per_second / it.filled_mib_per_second)),
                    column(0, &|it, first| {
                        Some(100.0 * it.recovery.mib_per_second / first.recovery.mib_per_second)
                    }),
                    column(2, &|it, _| Some(it.recovery.copied_per_held)),
                    column(1, &|it, _| it.recovery.estimate_per_actual),
                    column(1, &|it, _| of_guests(it, it.recovery.p99_ms)),
                    column(1, &|it, _| of_guests(it, it.recovery.p99_ms / it.recovery.calm_p99_ms)),
                    column(0, &|it, _| of_guests(it, it.recovery.longest_ms)),
                ]);
            }
        }
        let header = [
            "median (range)",
            "ops/s",
            "begins, s",
            "MiB/s",
            "% of filling",
            "% of first",
            "copied/held",
            "estimate/actual",
            "p99, ms",
            "times calm",
            "longest, ms",
        ];
        write!(f, "{}", crate::table(1, &header, rows.into_iter()).trim_fmt())?;
        if self.passed() { Ok(()) } else { write!(f, "\nSome request failed, or got a wrong answer.") }
    }
}
