//! Makes room for a process's file descriptors, of which each client and each link takes one.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A table up to this descriptor takes half a MiB of the kernel's memory.
const HIGHEST_PREPARED: u16 = u16::MAX;

/// Raises the soft limit, which is usually only 1,024, and grows the kernel's table. Call this before any thread starts.
///
/// Linux doubles the table whenever it is full. In a process with threads, it then waits for an RCU grace period, and so
/// does every thread that opens a socket meanwhile. That takes tens of milliseconds, and a wave makes all nodes dial at once.
pub(crate) fn prepare() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = u16::try_from(limit.saturating_sub(1)).unwrap_or(HIGHEST_PREPARED);
    // The table never shrinks. A failure only leaves it to grow later.
    _ = fcntl_dupfd_cloexec(io::stderr(), highest.into());
}

/// Call this just before starting a program, which then inherits only its standard streams.
///
/// The `vhost` crate receives a hypervisor's files without that flag. A program that inherited a guest's memory would not
/// know of it, and so would never free it.
#[expect(unsafe_code, reason = "`rustix` has no `close_range`")]
pub(crate) fn close_all_on_exec() {
    // SAFETY: with this flag the call closes nothing, and it touches no memory.
    if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) } != 0 {
        let error = io::Error::last_os_error();
        tracing::warn!(%error, "the new process may keep the memory of VMs that have ended");
    }
}
