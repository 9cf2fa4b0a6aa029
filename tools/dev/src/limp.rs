//! Makes processes limp: they run often enough to keep their leases, but too seldom to be of use.
//!
//! This is the fault known as a gray failure, or fail-slow.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// The processes are paused again and again until this is dropped.
#[derive(Debug)]
pub struct Limp {
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Limp {
    /// Pauses them for nine tenths of every period.
    pub fn start(pids: impl IntoIterator<Item = i32>, period: Duration) -> io::Result<Self> {
        Self::with_turns(pids, period * 9 / 10, period / 10)
    }

    pub fn with_turns(
        pids: impl IntoIterator<Item = i32>,
        paused: Duration,
        running: Duration,
    ) -> io::Result<Self> {
        let open = |pid| {
            Ok(pidfd_open(Pid::from_raw(pid).ok_or(io::ErrorKind::InvalidInput)?, PidfdFlags::empty())?)
        };
        let processes = pids.into_iter().map(open).collect::<io::Result<Vec<OwnedFd>>>()?;
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            // Signalling fails only for a process that has exited.
            let send = |signal| {
                for process in &processes {
                    let _ = pidfd_send_signal(process, signal);
                }
            };
            let lasts = |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
            for (signal, span) in [(Signal::STOP, paused), (Signal::CONT, running)].into_iter().cycle() {
                send(signal);
                if !lasts(span) {
                    send(Signal::CONT);
                    return;
                }
            }
        });
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Limp {
    fn drop(&mut self) {
        // These fail only if the thread has panicked, which has been reported.
        let _ = self.stop.send(());
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}
