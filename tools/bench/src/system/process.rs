//! Running other programs, and asking the kernel what a process has used.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::de::DeserializeOwned;

use crate::error::{Error, cannot};

/// A child that is killed when this is dropped.
pub(super) struct Daemon(Child);

impl Daemon {
    pub(super) fn launch(command: &mut Command, log: &Path) -> Result<Self, Error> {
        spawn_logged(command, log).map(Self)
    }

    pub(super) fn pid(&self) -> i32 {
        self.0.id().cast_signed()
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<(), Error> {
        rustix::process::kill_process(Pid::from_child(&self.0), signal)
            .map_err(|errno| Error::Signal(errno.into()))
    }

    pub(super) fn await_exit(mut self) -> Result<(), Error> {
        self.0.wait().map(drop).map_err(Error::Signal)
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // These fail only if it has ended already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Starts a command in the background, with all its output appended to `log`.
pub(crate) fn spawn_logged(command: &mut Command, log: &Path) -> Result<Child, Error> {
    let log = || File::options().create(true).append(true).open(log).map_err(cannot("open", log));
    let child = command.stdin(Stdio::null()).stdout(log()?).stderr(log()?).spawn();
    child.map_err(cannot_launch(command))
}

/// Runs a command without capturing its output, and returns whether it exited with 0.
pub(crate) fn succeeds(command: &mut Command) -> Result<bool, Error> {
    command.status().map(|status| status.success()).map_err(cannot_launch(command))
}

pub(crate) fn own_path() -> Result<PathBuf, Error> {
    std::env::current_exe().map_err(cannot("find", Path::new("this program")))
}

/// Runs a command that must succeed, and returns what it printed.
pub(crate) fn run(command: &mut Command) -> Result<Vec<u8>, Error> {
    let output = output(command)?;
    if output.status.success() {
        return Ok(output.stdout);
    }
    let complaint = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).trim().to_owned();
    Err(Error::Command { command: spell(command), status: output.status, complaint })
}

/// Runs a command, whatever it exits with.
pub(crate) fn output(command: &mut Command) -> Result<Output, Error> {
    command.stdin(Stdio::null()).output().map_err(cannot_launch(command))
}

/// Reads the JSON that a command prints, after any chatter.
pub(crate) fn json<T: DeserializeOwned>(command: &mut Command) -> Result<T, Error> {
    let printed = run(command)?;
    let start = printed.iter().position(|byte| b"{[".contains(byte)).unwrap_or(0);
    serde_json::from_slice(&printed[start..])
        .map_err(|source| Error::Output { command: spell(command), source })
}

fn cannot_launch(command: &Command) -> impl FnOnce(std::io::Error) -> Error {
    |source| Error::Launch { program: command.get_program().to_string_lossy().into_owned(), source }
}

fn spell(command: &Command) -> String {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ")
}

/// In user and kernel mode, over all threads. Zero if the process is gone.
pub(crate) fn cpu_time(pid: i32) -> Duration {
    cpu_time_in(&fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default())
}

/// The id, name and processor time of each thread.
pub(crate) fn threads(pid: i32) -> Vec<(i32, String, Duration)> {
    let read = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let (id, name) = stat.rsplit_once(") ")?.0.split_once(" (")?;
        Some((id.parse().ok()?, name.to_owned(), cpu_time_in(&stat)))
    };
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(read).collect()
}

fn cpu_time_in(stat: &str) -> Duration {
    // After the name in brackets come the state, ten other fields, utime and stime: see proc(5).
    let fields = stat.rsplit_once(") ").unwrap_or_default().1.split(' ').skip(11).take(2);
    let ticks: u64 = fields.filter_map(|field| field.parse::<u64>().ok()).sum();
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// Keeps every thread of a process to these cores, counted among those that this program may use.
pub(crate) fn confine(pid: i32, cores: RangeInclusive<usize>) -> Result<(), Error> {
    let list = core_list(cores)?;
    run(Command::new("taskset").args(["--all-tasks", "--pid", "--cpu-list", &list, &pid.to_string()]))
        .map(drop)
}

/// The kernel's numbers of such cores, with commas between them.
pub(crate) fn core_list(cores: RangeInclusive<usize>) -> Result<String, Error> {
    let own = sched_getaffinity(None).map_err(|errno| Error::Signal(errno.into()))?;
    let own = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| own.is_set(core)));
    Ok(Vec::from_iter(cores.map(|index| own[index % own.len()].to_string())).join(","))
}

/// Makes [`peak_memory_bytes`] start again from what the process holds now.
pub(crate) fn forget_peak_memory(pid: i32) {
    // If the kernel cannot, the peak since the process started is still an upper bound.
    let _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
}

pub(crate) fn peak_memory_bytes(pid: i32) -> u64 {
    bytes_in_status(pid, "VmHWM:")
}

/// All that is resident, the program's shared pages included.
pub(crate) fn memory_bytes(pid: i32) -> u64 {
    bytes_in_status(pid, "VmRSS:")
}

fn bytes_in_status(pid: i32, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let kib = |line: &str| line.strip_prefix(field)?.split_whitespace().next()?.parse::<u64>().ok();
    status.lines().find_map(kib).unwrap_or(0) << 10
}

/// From files, whether by system calls or by direct I/O on a ring.
pub(crate) fn read_bytes(pid: i32) -> u64 {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    count("rchar:").max(count("read_bytes:")).unwrap_or(0)
}
