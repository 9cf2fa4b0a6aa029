//! The clock guard, by which a node in a virtual machine notices that its host was reverted or copied with its memory.
//!
//! Such a host has old notes that agree with its old drive. But its hardware clock shows the hypervisor's time, while
//! the kernel's clock goes on from the snapshot. So the hardware clock's lead jumps. The node then ends, and its next
//! start removes the notes, which makes the revert an old drive after a loss of power. A false alarm, as after a pause
//! of the virtual machine, costs only a verification.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::Note;
use crate::virtual_host::is_virtual;

/// In whole seconds. Anybody may read it.
const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";
/// The hardware clock's resolution and a slow reading together stay below this.
const JUMP_MILLIS: u64 = 2000;
const MAX_READING_TIME: Duration = Duration::from_millis(100);
/// A reading can fail while the clock ticks.
const READING_ATTEMPTS: usize = 5;

/// Reads how many milliseconds the hardware clock is ahead of the kernel's. `None` if it cannot.
pub(super) type Lead = Box<dyn Fn() -> Option<i64> + Send + Sync>;

pub(crate) struct ClockGuard {
    lead: Lead,
    /// The lead at the last reading that showed no jump. The note has it too.
    last: Mutex<Option<i64>>,
    note: Note,
}

impl ClockGuard {
    /// Calls `forget` unless the note shows that the clock has not jumped since the other notes were written.
    pub(super) fn open(note: Note, lead: Lead, forget: impl FnOnce() -> io::Result<()>) -> io::Result<Self> {
        let now = lead();
        if let Some(now) = now {
            if note.read().is_none_or(|[noted]| is_jump(noted.cast_signed(), now)) {
                forget()?;
            }
            note.write([now.cast_unsigned()])?;
        } else if note.read::<1>().is_some() {
            forget()?;
            note.empty()?;
        }
        Ok(Self { lead, last: Mutex::new(now), note })
    }

    /// Whether this is a virtual machine whose hardware clock cannot be read.
    pub(crate) fn is_blind(&self) -> bool {
        self.last.lock().expect("a panic ends the process").is_none() && is_virtual(Path::new("/"))
    }

    /// Call this between reading messages and answering them. After a jump the note keeps the earlier lead, so that the
    /// node's next process sees the jump too. A clock that can no longer be read may have jumped.
    pub(crate) fn has_jumped(&self) -> bool {
        let mut last = self.last.lock().expect("a panic ends the process");
        let Some(now) = (self.lead)() else { return last.is_some() };
        if last.is_some_and(|last| is_jump(last, now)) {
            return true;
        }
        // The two clocks drift apart, so each reading is compared with the one before.
        *last = Some(now);
        // An earlier or missing note can only raise a false alarm.
        _ = self.note.write([now.cast_unsigned()]);
        false
    }
}

fn is_jump(before: i64, after: i64) -> bool {
    before.abs_diff(after) >= JUMP_MILLIS
}

/// A physical host cannot be reverted, and setting its clock should not restart its node. So it gets no readings.
pub(super) fn lead_of_this_host() -> Lead {
    let clock = File::open(HARDWARE_CLOCK).ok().filter(|_| is_virtual(Path::new("/")));
    Box::new(move || (0..READING_ATTEMPTS).find_map(|_| read_lead(clock.as_ref()?)))
}

fn read_lead(clock: &File) -> Option<i64> {
    // Unlike the time since boot, this clock is not corrected by the hardware clock when a suspended host wakes.
    let kernel_time = || Duration::try_from(clock_gettime(ClockId::Monotonic)).ok();
    loop {
        let (before, mut text) = (kernel_time()?, [0; 24]);
        let length = clock.read_at(&mut text, 0).ok()?;
        if kernel_time()? - before <= MAX_READING_TIME {
            let seconds: i64 = str::from_utf8(&text[..length]).ok()?.trim().parse().ok()?;
            return Some(seconds.checked_mul(1000)? - i64::try_from(before.as_millis()).ok()?);
        }
    }
}
