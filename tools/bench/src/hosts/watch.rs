//! Samples where one host's time goes, twice a second, for as long as a benchmark runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use super::echo::{Delays, Echo};
use super::records::{Micros, Records, now};
use super::{HOLD_HOME, LOAD_HOME, WATCH_HOME, processes};
use crate::error::Error;
use crate::system::process;
use crate::{entries, interrupt};

pub(super) const INTERVAL: Duration = Duration::from_millis(500);
/// A core is always in one of these.
pub(super) const CORE_STATES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];

/// What happened in the interval that ends `at`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) at: Micros,
    /// By kind, the threads of the host's nodes, gateways and load.
    pub(super) threads: BTreeMap<String, ThreadTime>,
    /// By name, the host's nodes and gateways.
    pub(super) processes: BTreeMap<String, ProcessUse>,
    /// How much each of the kernel's [counters] has grown.
    pub(super) kernel: BTreeMap<String, u64>,
    pub(super) delays: Delays,
}

/// Microseconds on a core, and microseconds ready to run but waiting for a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ThreadTime(pub(super) u64, pub(super) u64);

/// Milliseconds on a core: of the control thread, and of all. Then resident MiB.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ProcessUse(pub(super) u64, pub(super) u64, pub(super) u64);

/// Runs until SIGTERM. Every folder in `dir` with a process id is watched.
pub(super) fn run(dir: &Path, echo: &Echo, mut records: Records) -> Result<(), Error> {
    interrupt::catch()?;
    let (mut threads, mut counts) = (BTreeMap::new(), counters());
    while interrupt::sleep(INTERVAL).is_ok() {
        let mut sample = Sample { at: now(), delays: echo.take_delays(), ..Sample::default() };
        let earlier = std::mem::take(&mut threads);
        for home in entries(dir) {
            let Some(pid) = processes::recorded_pid(&home) else { continue };
            let name = home.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let (mut control, mut all) = (0, 0);
            for (path, total) in threads_of(pid) {
                let (kind, before) =
                    earlier.get(&path).copied().unwrap_or_else(|| (kind_of(&name, &path), ThreadTime(0, 0)));
                let spent = ThreadTime(total.0.saturating_sub(before.0), total.1.saturating_sub(before.1));
                let sum = sample.threads.entry(kind.to_owned()).or_default();
                *sum = ThreadTime(sum.0 + spent.0, sum.1 + spent.1);
                control += if kind == "control" { spent.0 } else { 0 };
                all += spent.0;
                threads.insert(path, (kind, total));
            }
            let memory = process::memory_bytes(pid.as_raw_nonzero().get()) >> 20;
            sample.processes.insert(name, ProcessUse(control / 1000, all / 1000, memory));
        }
        let before = std::mem::replace(&mut counts, counters());
        for (name, count) in &counts {
            sample.kernel.insert(name.clone(), count.saturating_sub(before.get(name).copied().unwrap_or(0)));
        }
        records.add(&sample)?;
    }
    Ok(())
}

/// The folder and times of each thread. A thread that ends between two samples loses its last interval.
fn threads_of(pid: Pid) -> impl Iterator<Item = (PathBuf, ThreadTime)> {
    entries(Path::new(&format!("/proc/{}/task", pid.as_raw_nonzero()))).into_iter().filter_map(|path| {
        let times = fs::read_to_string(path.join("schedstat")).ok()?;
        let mut micros = times.split(' ').flat_map(str::parse::<u64>).map(|nanos| nanos / 1000);
        Some((path, ThreadTime(micros.next()?, micros.next()?)))
    })
}

fn kind_of(process: &str, thread: &Path) -> &'static str {
    let name = fs::read_to_string(thread.join("comm")).unwrap_or_default();
    match name.trim_end().split('-').next().unwrap_or_default() {
        _ if [LOAD_HOME, HOLD_HOME].contains(&process) => "load",
        _ if process == WATCH_HOME => "sampler",
        "control" => "control",
        "liveness" => "liveness",
        "drive" => "drive",
        "gateway" => "gateway",
        "log" => "log",
        "supervisor" => "supervisor",
        "paddock" | "tokio" => "main",
        _ => "other",
    }
}

/// The host's cores' milliseconds in each state, and what TCP has done, by the names of proc_stat(5) and RFC 4022.
fn counters() -> BTreeMap<String, u64> {
    const OF_TCP: [&str; 3] = ["PassiveOpens", "OutSegs", "RetransSegs"];

    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let (stat, snmp) = (read("/proc/stat"), read("/proc/net/snmp"));
    let ticks = stat.split_whitespace().skip(1).flat_map(str::parse::<u64>);
    let millis = ticks.map(|ticks| ticks * 1000 / rustix::param::clock_ticks_per_second());
    let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let tcp = tcp.next().into_iter().flatten().zip(tcp.next().into_iter().flatten());
    let tcp = tcp.filter(|(name, _)| OF_TCP.contains(name));
    let tcp = tcp.filter_map(|(name, count)| Some((name, count.parse().ok()?)));
    CORE_STATES.into_iter().zip(millis).chain(tcp).map(|(name, count)| (name.to_owned(), count)).collect()
}
