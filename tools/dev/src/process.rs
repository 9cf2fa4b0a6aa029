//! Finding, signalling and awaiting processes that may have been started or killed by anyone.
//!
//! A process is known by its arguments, and signalled through a pidfd. So an id that the kernel has
//! reused is never signalled, and a zombie that nobody reaps counts as gone.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};

use crate::error::cannot;
use crate::{Error, Lifetime, Process};

/// One run of a process.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub(crate) name: String,
    pub(crate) pid: i32,
    pub(crate) started: u64,
}

/// The kernel cuts a process's name to this length.
const MAX_NAME_BYTES: usize = 15;

/// The machine's Paddock processes at one moment, by their arguments. The program's path is left out, since
/// someone may have started a node with another build.
pub(crate) struct ProcessTable(BTreeMap<Vec<u8>, i32>);

impl ProcessTable {
    /// Takes in the processes that are named like one of `programs`, or `paddock`. Reading a process's arguments
    /// waits for the lock on its memory, which a compiler on a busy machine can hold for half a second. Reading its
    /// name does not.
    pub(crate) fn read<'a>(programs: impl Iterator<Item = &'a str>) -> Self {
        let names = BTreeSet::from_iter(programs.chain(["paddock"]).map(|program| {
            let name = program.rsplit('/').next().unwrap_or(program).as_bytes();
            &name[..name.len().min(MAX_NAME_BYTES)]
        }));
        let arguments_of = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.ok()?;
            let pid = entry.file_name().to_str()?.parse().ok()?;
            if !names.contains(fs::read(entry.path().join("comm")).ok()?.trim_ascii_end()) {
                return None;
            }
            let mut command = fs::read(entry.path().join("cmdline")).ok()?;
            let program_end = command.iter().position(|&byte| byte == 0)?;
            Some((command.split_off(program_end + 1), pid))
        };
        Self(fs::read_dir("/proc").into_iter().flatten().filter_map(arguments_of).collect())
    }

    pub(crate) fn find(&self, process: &Process) -> Option<Run> {
        let recorded = Run::recorded(process);
        if let Some(signal) = recorded.as_ref().and_then(Run::fatal_signal) {
            // It could not say so itself. The line is only a help, so a failure to write it is ignored.
            let log = File::options().append(true).open(&process.log);
            let _ = log.and_then(|mut log| writeln!(log, "{} was ended by signal {signal}", process.name));
        }
        // A process shows no arguments while it is starting or dying, so the recorded run comes first.
        recorded.filter(|run| !run.has_ended()).or_else(|| {
            let arguments = process.command.iter().skip(1).flat_map(|argument| argument.bytes().chain([0]));
            Run::of(&process.name, *self.0.get(&arguments.collect::<Vec<u8>>())?)
        })
    }
}

impl Run {
    /// Starts the process with its output in its log, so that it holds none of the caller's pipes.
    pub(crate) fn launch(process: &Process, lifetime: Lifetime) -> Result<Option<Self>, Error> {
        let open_log = || File::options().create(true).append(true).open(&process.log);
        let open_log = || open_log().map_err(cannot("open", &process.log));
        let (program, arguments) = process.command.split_first().expect("a command names its program");
        let mut command = Command::new(program);
        command.args(arguments).current_dir("/").env_remove("NOTIFY_SOCKET").env(crate::TRIAL_VARIABLE, "1");
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        if lifetime == Lifetime::Detached {
            leave_session(&mut command);
        }
        let child = command.spawn().map_err(cannot("run", program.as_ref()))?;
        Ok(Self::of(&process.name, child.id().cast_signed()))
    }

    pub(crate) fn recorded(process: &Process) -> Option<Self> {
        Some(Self { name: process.name.clone(), pid: process.pid?, started: process.started? })
    }

    fn of(name: &str, pid: i32) -> Option<Self> {
        Some(Self { name: name.to_owned(), pid, started: start_time(pid)? })
    }

    /// `None` once the process has been reaped.
    fn pidfd(&self) -> Option<OwnedFd> {
        let pidfd = pidfd_open(Pid::from_raw(self.pid)?, PidfdFlags::empty()).ok()?;
        // Checked after opening: from here on the id cannot come to mean another process.
        (start_time(self.pid) == Some(self.started)).then_some(pidfd)
    }

    pub(crate) fn signal(&self, signal: Signal) -> Result<(), Error> {
        match self.pidfd().map(|pidfd| pidfd_send_signal(pidfd, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(errno)) => Err(Error::Signal { name: self.name.clone(), source: errno.into() }),
        }
    }

    /// The signal that has ended the process, if it is a child of ours that has not been reaped.
    fn fatal_signal(&self) -> Option<i32> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::PidFd(self.pidfd()?.as_fd()), options).ok()??.terminating_signal()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.ends_by(Instant::now())
    }

    /// Waits until every thread has exited, and so has let go of its files and sockets.
    pub(crate) fn ends_by(&self, deadline: Instant) -> bool {
        let Some(pidfd) = self.pidfd() else { return true };
        let ended = loop {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            match poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], timeout.as_ref()) {
                Err(Errno::INTR) => {}
                ready => break ready == Ok(1),
            }
        };
        if ended {
            // This fails unless the process is our child, and then there is nothing to reap.
            let _ = waitid(WaitId::PidFd(pidfd.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        }
        ended
    }

    /// Waits, briefly, until SIGSTOP has reached every thread: until then they may still answer.
    pub(crate) fn await_pause(&self) {
        let deadline = Instant::now() + Duration::from_secs(2);
        let is_running = |thread: fs::DirEntry| {
            let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            matches!(stat_field(&stat, STATE), Some("R" | "S" | "D"))
        };
        let threads = || fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        while threads().any(is_running) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[expect(unsafe_code, reason = "the standard library cannot start a session yet")]
fn leave_session(command: &mut Command) {
    // SAFETY: between fork and exec this makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
}

// Fields of /proc/PID/stat, numbered as in proc(5).
const STATE: usize = 3;
const START_TIME: usize = 22;

fn stat_field(stat: &str, number: usize) -> Option<&str> {
    // The second field is the program's name in brackets, and may itself hold spaces and brackets.
    stat.rsplit_once(") ")?.1.split(' ').nth(number - STATE)
}

fn start_time(pid: i32) -> Option<u64> {
    stat_field(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?, START_TIME)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_arguments_of_other_programs_are_not_read() {
        let this_test = std::env::current_exe().unwrap();
        let table = |program: &str| ProcessTable::read([program].into_iter()).0;
        let arguments = Vec::from_iter(std::env::args().skip(1).flat_map(|it| (it + "\0").into_bytes()));
        // Another run of this test may have the same arguments, and take this one's place in the table.
        assert!(table(this_test.to_str().unwrap()).contains_key(&arguments));
        assert!(table("/usr/bin/paddock").values().all(|&pid| pid != std::process::id().cast_signed()));
    }
}
