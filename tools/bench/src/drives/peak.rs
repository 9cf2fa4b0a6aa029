//! One host's peak. Each of three hosts stores every write, and has a core of its own for each drive.
//!
//! The load and the loop devices need the same machine, so the load comes by the cheapest way, vhost-user-blk. The table
//! also shows how many cores a host kept busy: if that is fewer than it had, something else was the limit.

use std::path::Path;
use std::time::Duration;

use serde::Serialize;

use super::Args;
use crate::fio::{Job, Subject};
use crate::system::{Environment, Paddock, Role, System, WriteThrough, process};
use crate::{Error, cores, spread};

const HOSTS: usize = 3;
const JOBS: [Job; 2] = [Job::WritePeak, Job::ReadPeak];

#[derive(Debug, Serialize)]
pub(super) struct Peak {
    job: Job,
    drives: u16,
    cores: usize,
    operations_per_second: f64,
    busy_cores: f64,
    /// By all hosts, the gateways, the load and the kernel's workers together.
    all_busy_cores: f64,
}

pub(super) fn measure(args: &Args, environment: &Environment, dir: &Path) -> Result<Vec<Peak>, Error> {
    let mut paddock = Paddock::up(dir, environment, args.shape(HOSTS))?;
    let subject = Subject::over_vhost(&mut paddock, dir)?;
    let _caches = WriteThrough::set_all(&paddock.loop_devices()?)?;
    subject.fill()?;
    let drives = environment.drives.get();
    let each = (cores() / (HOSTS + 1)).clamp(1, drives.into());
    let hosts =
        Vec::from_iter(paddock.members()?.into_iter().filter(|it| matches!(it.role, Role::Node { .. })));
    for (first, host) in (0..).step_by(each).zip(&hosts) {
        process::confine(host.pid, first..=first + each - 1)?;
    }
    let cpu_time = || hosts.iter().map(|host| process::cpu_time(host.pid)).sum::<Duration>();
    let measure = |job: Job| {
        let before = cpu_time();
        let figures = job.measure(&subject, args.peak_time)?;
        let operations_per_second = figures.operations_per_second;
        let all_micros = figures.cpu_us_per_operation + figures.kernel_workers_us_per_operation;
        let all_busy_cores = all_micros * operations_per_second / 1e6;
        let busy_cores = (cpu_time() - before).div_duration_f64(args.peak_time) / HOSTS as f64;
        Ok(Peak { job, drives, cores: each, operations_per_second, busy_cores, all_busy_cores })
    };
    JOBS.into_iter().map(measure).collect()
}

pub(super) fn table(peaks: &[Peak]) -> comfy_table::Table {
    let many = peaks.iter().map(|peak| peak.drives).max().unwrap_or(1);
    let runs = |job, drives| peaks.iter().filter(move |peak| peak.job == job && peak.drives == drives);
    let row = |job: Job, drives: u16| {
        let gains = runs(job, drives)
            .zip(runs(job, 1))
            .map(|(it, one)| it.operations_per_second / one.operations_per_second);
        vec![
            job.to_string(),
            drives.to_string(),
            runs(job, drives).next().map_or(0, |peak| peak.cores).to_string(),
            spread(runs(job, drives).map(|peak| peak.busy_cores), 1),
            spread(runs(job, drives).map(|peak| peak.all_busy_cores), 1),
            spread(runs(job, drives).map(|peak| peak.operations_per_second), 0),
            spread(runs(job, drives).map(|peak| peak.busy_cores * 1e6 / peak.operations_per_second), 1),
            spread(gains, 1),
        ]
    };
    let header = [
        "a host's peak",
        "drives",
        "cores",
        "of them busy",
        "busy in all",
        "ops/s",
        "its CPU for each, µs",
        "times (goal 5)",
    ];
    crate::table(1, &header, JOBS.into_iter().flat_map(|job| [row(job, 1), row(job, many)]))
}
