//! Holds very many disks open, as idle VMs do. A process may have only so many open files, so child processes share them.
//!
//! Each child is this program with the hidden subcommand `hold`. It reads its URIs from its input, one a line, up to an
//! empty line. It prints a line when it has written them all, and another after each check that a further line asks for.
//! At the end of its input it closes all its disks, so no holder outlives the benchmark.

pub(crate) mod child;

use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use paddock_load::Uri;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::system::process;
use crate::{Error, interrupt};

const DISKS_A_PROCESS: usize = 10_000;
/// How many disks are being opened, written or checked at once, by all the processes together.
const DISKS_AT_ONCE: usize = 2000;

/// Which blocks of 4 KiB each disk gets.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Writes {
    /// The first block of its first objects, which puts one into each of its slots.
    EverySlot,
    /// The first block of so many objects, from all over the disk.
    Scattered(u32),
}

/// Dropping it closes all the disks at once.
pub(crate) struct Holders(Vec<Child>);

impl Holders {
    /// Returns once every disk is open and written.
    pub(crate) fn open(uris: &[Uri], writes: Writes) -> Result<Self, Error> {
        Self::open_in_turns(uris, writes, DISKS_AT_ONCE)
    }

    pub(crate) fn open_in_turns(uris: &[Uri], writes: Writes, at_once: usize) -> Result<Self, Error> {
        let processes = uris.len().div_ceil(DISKS_A_PROCESS);
        let mut holders = Self(Vec::new());
        for share in uris.chunks(uris.len().div_ceil(processes.max(1)).max(1)) {
            let mut command = Command::new(process::own_path()?);
            command.args(["hold", "--at-once", &at_once.div_ceil(processes).to_string()]);
            if let Writes::Scattered(count) = writes {
                command.args(["--scattered", &count.to_string()]);
            }
            let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
            holders.0.push(child.map_err(|_| Error::Holder)?);
            let lines = String::from_iter(share.iter().map(|uri| format!("{uri}\n")));
            tell(holders.0.last_mut().expect("it was just added"), &lines)?;
        }
        holders.await_answers().map(|()| holders)
    }

    /// Reads back all that was written, on the same connections.
    pub(crate) fn check(&mut self) -> Result<(), Error> {
        self.0.iter_mut().try_for_each(|child| tell(child, "check"))?;
        self.await_answers()
    }

    fn await_answers(&mut self) -> Result<(), Error> {
        for child in &mut self.0 {
            let output = child.stdout.as_mut().expect("it is piped");
            // The child gives up by itself if its disks stop answering.
            while !is_readable(output) {
                interrupt::sleep(Duration::from_millis(10))?;
            }
            if !BufReader::new(output).read_line(&mut String::new()).is_ok_and(|length| length > 0) {
                return Err(Error::Holder);
            }
        }
        Ok(())
    }
}

impl Drop for Holders {
    fn drop(&mut self) {
        for child in &mut self.0 {
            child.stdin = None;
        }
        for child in &mut self.0 {
            // This fails only if the child has been waited for.
            let _ = child.wait();
        }
    }
}

fn tell(child: &mut Child, text: &str) -> Result<(), Error> {
    writeln!(child.stdin.as_mut().expect("it is piped"), "{text}").map_err(|_| Error::Holder)
}

/// Also true once the other end has closed.
fn is_readable(pipe: &impl AsFd) -> bool {
    poll(&mut [PollFd::new(pipe, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}
