//! Judges the files that come with a hypervisor's message, before a worker takes any of them.
//!
//! A file on FUSE can make any call on it wait for ever, even its close, and no signal ends that. A process that has such
//! a file open cannot even free its sockets by ending. So a thread with a table of descriptors of its own looks first, by
//! calls that reach no file system. Only that thread is then stuck.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::{fs, io};

use crate::VhostError;
use crate::messages::peek_files;

/// By disk, the thread that has found a bad file, and may be stuck in closing it.
static CLOSERS: Mutex<BTreeMap<String, JoinHandle<()>>> = Mutex::new(BTreeMap::new());

/// Fails unless the first files that wait in the socket are all harmless.
pub(crate) fn screen(stream: &UnixStream, disk: &str) -> Result<(), VhostError> {
    let closers = || CLOSERS.lock().expect("nothing panics with this lock");
    closers().retain(|_, thread| !thread.is_finished());
    // A hypervisor that reconnects could otherwise use up all threads.
    if closers().contains_key(disk) {
        return Err(VhostError::ForeignFile);
    }
    let (socket, (verdict, awaited)) = (stream.as_raw_fd(), mpsc::channel());
    let look = move || match keep_only(socket).and_then(|socket| peek_files(&socket)) {
        Ok(files) => _ = verdict.send(Ok(files.iter().all(is_harmless))),
        Err(error) => _ = verdict.send(Err(error)),
    };
    let thread =
        thread::Builder::new().name("vhost-screen".into()).spawn(look).map_err(VhostError::Screening)?;
    if awaited.recv().expect("the thread always answers").map_err(VhostError::Screening)? {
        return Ok(());
    }
    closers().insert(disk.to_owned(), thread);
    Err(VhostError::ForeignFile)
}

/// Gives this thread a table of its own, in which only the socket is open. The thread must use no other file after that.
#[expect(unsafe_code, reason = "`rustix` has no `close_range`")]
fn keep_only(socket: i32) -> io::Result<OwnedFd> {
    let socket_number = socket.cast_unsigned();
    for (first, last) in [(socket_number + 1, u32::MAX), (0, socket_number - 1)] {
        // SAFETY: the flag has it close only this thread's copies, and no value of this thread owns a descriptor.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    // SAFETY: the socket was open when the table was copied, since `screen` still borrows it. Nothing else owns the copy.
    Ok(unsafe { std::os::fd::FromRawFd::from_raw_fd(socket) })
}

/// Only files on tmpfs and hugetlbfs have seals, and a memfd is one of those.
fn is_harmless(file: &OwnedFd) -> bool {
    let is_event_or_socket = |name: &str| name == "anon_inode:[eventfd]" || name.starts_with("socket:[");
    rustix::fs::fcntl_get_seals(file).is_ok()
        || fs::read_link(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))
            .is_ok_and(|name| name.to_str().is_some_and(is_event_or_socket))
}
