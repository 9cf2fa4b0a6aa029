//! One host's peak, with a core of its own for each drive.
//!
//! The other hosts, the gateways, the load and the loop devices need the same machine, and take over four times the CPU of
//! the host that is measured. So the load comes by the cheapest way, vhost-user-blk, and each peak is measured twice: with
//! three hosts, and with one of them stopped. The other two then serve every request, and the load has the third's cores.
//! If a host kept fewer cores busy than it had, something else was the limit.

use std::cmp;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;

use super::Args;
use crate::fio::{Job, Subject};
use crate::system::{
    Action, BLOCK_BYTES, Environment, Paddock, Replicated, Role, System, WriteThrough, process,
};
use crate::{Error, cores, spread};

const HOSTS: [usize; 2] = [3, 2];
const JOBS: [Job; 2] = [Job::WritePeak, Job::ReadPeak];
/// The peak is the higher rate of those with so many requests on each disk. Many drives need a deeper queue than one.
const DEPTHS: [u16; 2] = [32, 256];
/// A gateway takes further threads, and those dial their links, only under load.
const WARM_UP: Duration = Duration::from_secs(1);
/// All data is first overwritten this often. Until then a store keeps taking new pages, for which a loop device in
/// memory can take more CPU than the host does.
const OVERWRITES: u64 = 2;

#[derive(Debug, Serialize)]
pub(super) struct Peak {
    job: Job,
    hosts: usize,
    drives: u16,
    cores: usize,
    depth: u16,
    operations_per_second: f64,
    busy_cores: f64,
    /// By all hosts, the gateways, the load and the kernel's workers together.
    all_busy_cores: f64,
}

pub(super) fn measure(args: &Args, environment: &Environment, dir: &Path) -> Result<Vec<Peak>, Error> {
    let mut paddock = Paddock::up(dir, environment, args.shape(HOSTS[0]))?;
    if let Some(workers) = args.workers {
        paddock.set_workers(workers)?;
    }
    let subject = Subject::over_vhost(&mut paddock, dir)?;
    let _caches = WriteThrough::set_all(&paddock.loop_devices()?)?;
    subject.fill()?;
    let (drives, mut peaks) = (environment.drives.get(), Vec::new());
    let each = (cores() / (HOSTS[0] + 1)).clamp(1, drives.into());
    let (gateways, nodes): (Vec<_>, Vec<_>) =
        paddock.members()?.into_iter().partition(|it| it.role == Role::Gateway);
    for (first, node) in (0..).step_by(each).zip(&nodes) {
        process::confine(node.pid, first..=first + each - 1)?;
    }
    let mut writes_left = (OVERWRITES * u64::from(args.disks) * args.disk_size / BLOCK_BYTES) as f64;
    while writes_left > 0.0 {
        writes_left -=
            Job::WritePeak.measure(&subject, WARM_UP)?.operations_per_second * WARM_UP.as_secs_f64();
    }
    for hosts in HOSTS {
        let (running, stopped) = nodes.split_at(hosts);
        paddock.apply(Action::Stop, stopped)?;
        for gateway in &gateways {
            process::confine(gateway.pid, hosts * each..=(cores() - 1).max(hosts * each))?;
        }
        let cpu_time = || running.iter().map(|host| process::cpu_time(host.pid)).sum::<Duration>();
        let measure = |job: Job, depth| {
            let before = cpu_time();
            let figures = job.measure_at(depth, &subject, args.peak_time)?;
            let operations_per_second = figures.operations_per_second;
            let all_micros = figures.cpu_us_per_operation + figures.kernel_workers_us_per_operation;
            let all_busy_cores = all_micros * operations_per_second / 1e6;
            let busy_cores = (cpu_time() - before).div_duration_f64(args.peak_time) / hosts as f64;
            Ok::<_, Error>(Peak {
                job,
                hosts,
                drives,
                cores: each,
                depth,
                operations_per_second,
                busy_cores,
                all_busy_cores,
            })
        };
        for job in JOBS {
            job.measure(&subject, WARM_UP.min(args.peak_time))?;
            let (shallow, deep) = (measure(job, DEPTHS[0])?, measure(job, DEPTHS[1])?);
            peaks.push(cmp::max_by(shallow, deep, |a, b| {
                a.operations_per_second.total_cmp(&b.operations_per_second)
            }));
        }
    }
    Ok(peaks)
}

pub(super) fn table(peaks: &[Peak]) -> comfy_table::Table {
    let many = peaks.iter().map(|peak| peak.drives).max().unwrap_or(1);
    let row = |hosts: usize, job: Job, drives: u16| {
        let runs =
            |drives| peaks.iter().filter(move |it| (it.hosts, it.job, it.drives) == (hosts, job, drives));
        let gains =
            runs(drives).zip(runs(1)).map(|(it, one)| it.operations_per_second / one.operations_per_second);
        vec![
            job.to_string(),
            hosts.to_string(),
            drives.to_string(),
            runs(drives).next().map_or(0, |peak| peak.cores).to_string(),
            spread(runs(drives).map(|peak| peak.busy_cores), 1),
            spread(runs(drives).map(|peak| peak.all_busy_cores), 1),
            spread(runs(drives).map(|peak| peak.operations_per_second), 0),
            spread(runs(drives).map(|peak| peak.busy_cores * 1e6 / peak.operations_per_second), 1),
            spread(gains, 1),
        ]
    };
    let header = [
        "a host's peak",
        "hosts up",
        "drives",
        "cores",
        "of them busy",
        "busy in all",
        "ops/s",
        "its CPU for each, µs",
        "times (goal 5)",
    ];
    let rows = HOSTS.map(|hosts| JOBS.map(|job| [row(hosts, job, 1), row(hosts, job, many)]));
    crate::table(1, &header, rows.into_iter().flatten().flatten())
}
