//! Tells a store how much its file may still grow, since the file system can fill up before the store does.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use paddock_store_api::{BlockStore, Device};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::StoreFile;

const BUSY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// A thirty-second of the file system, up to this much, is left for the event log and for other programs.
const MAX_LEFT_BYTES: u64 = 1 << 30;

#[derive(Debug)]
pub(crate) struct SpaceMonitor {
    due: Instant,
    alarm: OwnedFd,
}

impl SpaceMonitor {
    pub(crate) fn new() -> io::Result<Self> {
        let alarm = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { due: Instant::now(), alarm })
    }

    /// Becomes readable when [`Self::update`] has not been called for a while.
    pub(crate) fn alarm(&self) -> RawFd {
        self.alarm.as_raw_fd()
    }

    /// Does nothing if it has just been called.
    pub(crate) fn update(&mut self, file: &StoreFile, store: &mut impl BlockStore) -> io::Result<()> {
        let now = Instant::now();
        if now < self.due {
            return Ok(());
        }
        self.due = now + BUSY_PERIOD;
        let it_value = IDLE_PERIOD.try_into().expect("the period is short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)?;
        if let Some(free_bytes) = available_bytes(file) {
            store.set_file_system_space(free_bytes);
        }
        Ok(())
    }
}

/// How much of the file system's free space the store may take. Some file systems do not say, and a device has none.
fn available_bytes(file: &StoreFile) -> Option<u64> {
    let space = file.fixed_bytes().is_none().then(|| rustix::fs::fstatvfs(file).ok())??;
    let [all, free] = [space.f_blocks, space.f_bavail].map(|blocks| blocks.saturating_mul(space.f_frsize));
    (all > 0).then(|| free.saturating_sub((all / 32).min(MAX_LEFT_BYTES)))
}
