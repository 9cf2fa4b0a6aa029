//! What the event loops of one process share: a clock, mailboxes, the latest view of the cluster, and a way
//! to write metrics.
//!
//! Both the daemon and the client library stand on this crate. It starts no thread, and decides nothing.

mod clock;
mod event_loop;
mod exposition;
mod mailbox;
mod poller;
mod views;

use rustix::io::Errno;

pub use clock::{Clock, unix_time};
pub use event_loop::{EventLoop, LoopHandle, Stopwatch, wait};
pub use exposition::Exposition;
pub use mailbox::Mailbox;
pub use poller::Poller;
pub use views::{Subscription, Views, caller_of};

/// Whether the process or the system has no descriptor to spare. That passes, and says nothing about the file.
pub fn is_out_of_descriptors(error: &std::io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// A switch of a trial, which another process may change at any time. Those from 32 on are counters.
#[expect(unsafe_code, reason = "a trial")]
pub fn switch(n: usize) -> &'static std::sync::atomic::AtomicU64 {
    use std::os::fd::IntoRawFd;
    use std::sync::atomic::AtomicU64;
    unsafe extern "C" {
        fn mmap(at: usize, length: usize, protection: i32, flags: i32, fd: i32, offset: i64) -> &'static [AtomicU64; 64];
    }
    static NONE: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];
    static ALL: std::sync::LazyLock<&[AtomicU64; 64]> = std::sync::LazyLock::new(|| {
        let path = std::env::var("SWITCHES").unwrap_or_default();
        let Ok(file) = std::fs::File::options().read(true).write(true).open(path) else { return &NONE };
        // SAFETY: the file is a page long.
        unsafe { mmap(0, 4096, 3, 1, file.into_raw_fd(), 0) }
    });
    &ALL[n]
}
pub fn knob(n: usize) -> u64 {
    switch(n).load(std::sync::atomic::Ordering::Relaxed)
}
pub fn micros(n: usize) -> std::time::Duration {
    std::time::Duration::from_micros(knob(n))
}
pub fn count(n: usize, by: usize) {
    if knob(31) > 0 {
        switch(32 + n).fetch_add(by as u64, std::sync::atomic::Ordering::Relaxed);
    }
}
