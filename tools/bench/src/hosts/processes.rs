//! The nodes and gateways of one host. They outlive the step that starts them, so each has a file with its
//! process id in its *home*, the folder that also holds its configuration.

use std::fs;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::error::{Error, cannot};
use crate::system::process;

const PID_FILE: &str = "pid";

#[derive(Clone, Copy, Debug, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "UPPERCASE")]
pub(super) enum StopSignal {
    Term,
    Kill,
}

/// Does nothing if the process was launched already, and has not been stopped since.
pub(super) fn launch(command: &mut Command, home: &Path, log: &Path) -> Result<(), Error> {
    if recorded_pid(home).is_some() {
        return Ok(());
    }
    record_pid(home, process::spawn_logged(command, log)?.id())
}

/// Removes a file with this process's id when it is dropped, so that no later step signals a stranger who has that id.
pub(super) struct OwnPidFile(PathBuf);

impl Drop for OwnPidFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// Makes this process the one of `home`.
pub(super) fn adopt_self(home: &Path) -> Result<OwnPidFile, Error> {
    fs::create_dir_all(home).map_err(cannot("create", home))?;
    record_pid(home, std::process::id())?;
    Ok(OwnPidFile(home.join(PID_FILE)))
}

/// Returns those of the processes that were running.
pub(super) fn signal(homes: &[PathBuf], signal: Signal) -> Result<Vec<OwnedFd>, Error> {
    let pids = homes.iter().filter_map(|home| recorded_pid(home));
    let running: Vec<_> = pids.filter_map(|pid| pidfd_open(pid, PidfdFlags::empty()).ok()).collect();
    for pidfd in &running {
        match pidfd_send_signal(pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(errno) => return Err(Error::Signal(errno.into())),
        }
    }
    Ok(running)
}

/// Signals all the processes first, so that they stop together, and then waits until every one has exited.
pub(super) fn stop(homes: &[PathBuf], how: StopSignal) -> Result<(), Error> {
    let signal = match how {
        StopSignal::Term => Signal::TERM,
        StopSignal::Kill => Signal::KILL,
    };
    let running = self::signal(homes, signal)?;
    for pidfd in &running {
        let await_exit = || poll(&mut [PollFd::new(pidfd, PollFlags::IN)], None);
        rustix::io::retry_on_intr(await_exit).map_err(|errno| Error::Signal(errno.into()))?;
    }
    for pid_file in homes.iter().map(|home| home.join(PID_FILE)).filter(|path| path.exists()) {
        fs::remove_file(&pid_file).map_err(cannot("remove", &pid_file))?;
    }
    Ok(())
}

/// Leaves the processes 40% of one core between them, so that they reach their limit well before the network
/// does. They are moved to the last core, and this process spins there at real-time priority for the other 60%.
pub(super) fn confine(homes: &[PathBuf], duration: Duration) -> Result<(), Error> {
    const PERIOD: Duration = Duration::from_micros(2500);
    const SPIN: Duration = Duration::from_micros(1500);

    let (core, own_pid) = (crate::cores() - 1, rustix::process::getpid());
    for pid in homes.iter().filter_map(|home| recorded_pid(home)).chain([own_pid]) {
        process::confine(pid.as_raw_nonzero().get(), core..=core)?;
    }
    process::run(Command::new("chrt").args(["--fifo", "--pid", "1", &std::process::id().to_string()]))?;
    let mut period_start = Instant::now();
    let end = period_start + duration;
    while period_start < end {
        while Instant::now() < period_start + SPIN {
            std::hint::spin_loop();
        }
        period_start += PERIOD;
        std::thread::sleep(period_start.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

pub(super) fn record_pid(home: &Path, pid: u32) -> Result<(), Error> {
    let pid_file = home.join(PID_FILE);
    fs::write(&pid_file, pid.to_string()).map_err(cannot("write", &pid_file))
}

pub(super) fn recorded_pid(home: &Path) -> Option<Pid> {
    Pid::from_raw(fs::read_to_string(home.join(PID_FILE)).ok()?.parse().ok()?)
}
