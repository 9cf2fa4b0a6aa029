//! Watches the free space of the file system under a store, and sizes the overflow area and the ballast. The store's file is
//! sparse, so the file system can fill up before the store does.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use paddock_store_api::{BlockStore, Device};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::{Ballast, StoreFile, is_no_space};

const BUSY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// The pause between two steps of emptying the overflow area.
const COPY_PERIOD: Duration = Duration::from_millis(10);
/// A thirty-second of the file system, up to this much, is left for the consensus log and for other programs.
const MAX_LEFT_BYTES: u64 = 1 << 30;
/// The overflow area follows the store's backlog in steps of this size. Its least size covers the remainder.
const BACKLOG_STEP_BYTES: u64 = 4 << 20;
/// It shrinks only when the backlog has been smaller for this long, so that it is not resized with every
/// checkpoint.
const BACKLOG_PEAK_TIMEOUT: Duration = Duration::from_secs(10);
/// The ballast takes at most a sixty-fourth of the file system, because guests cannot use that space.
const MAX_BALLAST_DIVISOR: u64 = 64;

#[derive(Debug)]
pub(crate) struct SpaceMonitor {
    /// `None` on a block device, and in memory.
    ballast: Option<Ballast>,
    due: Instant,
    /// The largest recent backlog, and when it was seen.
    peak: (u64, Instant),
    alarm: OwnedFd,
}

impl SpaceMonitor {
    pub(crate) fn new(file: &StoreFile) -> io::Result<Self> {
        let alarm = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let ballast =
            (file.fixed_bytes().is_none() && !file.is_in_memory()).then(|| Ballast::beside(file.path()));
        let now = Instant::now();
        Ok(Self { ballast, due: now, peak: (0, now), alarm })
    }

    /// Becomes readable when [`Self::update`] has not been called for a while.
    pub(crate) fn alarm(&self) -> RawFd {
        self.alarm.as_raw_fd()
    }

    /// Resizes and empties the overflow area, and tells the store how much its file may still grow. Does
    /// nothing if that has just been done.
    pub(crate) fn update(&mut self, file: &StoreFile, store: &mut impl BlockStore) -> io::Result<()> {
        let now = Instant::now();
        let is_due = now >= self.due;
        let has_grown = self.track_backlog(now, store);
        // Do not wait for the next period if the overflow area is being used, or a fast guest would exhaust
        // it first.
        if !file.take_overflowed() && !is_due && !has_grown {
            return Ok(());
        }
        if is_due {
            let has_copied = file.is_overflowing() && file.copy_back()?;
            self.due = Instant::now() + if has_copied { COPY_PERIOD } else { BUSY_PERIOD };
            self.set_alarm(if has_copied { COPY_PERIOD } else { IDLE_PERIOD })?;
        }
        // A quota, or space that the file system has set aside, shows only when an allocation fails. Any
        // other failure, such as that of a file system that cannot allocate ahead, only leaves the area
        // smaller.
        let wanted_bytes = store.wanted_overflow_bytes() + self.peak.0;
        let resized = file.resize_overflow(wanted_bytes);
        let is_full = resized.is_err_and(|error| is_no_space(&error)) || file.is_overflowing();
        let (size, available) = size_and_available_bytes(file);
        let free_bytes = if is_full { 0 } else { available };
        if let Some(ballast) = self.ballast.as_mut().filter(|_| is_due) {
            if store.waits_for_space() {
                ballast.release_for_write();
            } else {
                _ = ballast.grow(wanted_bytes.min(size / MAX_BALLAST_DIVISOR), free_bytes);
            }
        }
        store.set_file_system_space(paddock_store_api::FileSystemSpace {
            free_bytes,
            overflow_bytes: file.free_overflow_bytes(),
        });
        Ok(())
    }

    /// Says whether the area must grow. If the file system filled while the backlog was larger than the area,
    /// the store could never finish its checkpoint, and the node could not start again.
    fn track_backlog(&mut self, now: Instant, store: &impl BlockStore) -> bool {
        let bytes = store.backlog_bytes() / BACKLOG_STEP_BYTES * BACKLOG_STEP_BYTES;
        let (peak_bytes, seen_at) = self.peak;
        if bytes >= peak_bytes || now - seen_at > BACKLOG_PEAK_TIMEOUT {
            self.peak = (bytes, now);
        }
        bytes > peak_bytes
    }

    fn set_alarm(&self, after: Duration) -> io::Result<()> {
        let it_value = after.try_into().expect("the periods are short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }
}

/// The size of the file's file system, and how much of its free space the store may take.
fn size_and_available_bytes(file: &StoreFile) -> (u64, u64) {
    // Some file systems do not say how large they are.
    let Some(space) = rustix::fs::fstatvfs(file).ok().filter(|space| space.f_blocks > 0) else {
        return (u64::MAX, u64::MAX);
    };
    let [all, free] = [space.f_blocks, space.f_bavail].map(|blocks| blocks.saturating_mul(space.f_frsize));
    (all, free.saturating_sub((all / 32).min(MAX_LEFT_BYTES)))
}
