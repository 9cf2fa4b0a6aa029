//! Reads what a hypervisor shows of the time outside a virtual machine, and so of a revert or a copy with its memory.
//!
//! | Sign | After a revert | It misses |
//! | --- | --- | --- |
//! | the hardware clock | It has the hypervisor's time, while the kernel's clock goes on from the snapshot. So its lead jumps. | a short revert, a kernel's clock that is moved forward, and a clock that stops with the machine |
//! | KVM's PTP clock, in its place | The same. | the first two |
//! | the `vmclock` device | Its marker is new after each load of the machine's state. | nothing |
//!
//! A pause looks the same to the clocks, and a live migration to the marker.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use rustix::time::{ClockId, DynamicClockId, clock_gettime, clock_gettime_dynamic};

use crate::virtual_host::is_virtual;

/// In whole seconds. Anybody may read it.
const HARDWARE_CLOCK: &str = "sys/class/rtc/rtc0/since_epoch";
/// The package's rules for udev let its user read these two.
const PTP_CLOCK: &str = "dev/ptp_kvm";
const VMCLOCK: &str = "dev/vmclock0";
/// Where `disruption_marker` lies in Linux's `struct vmclock_abi`.
const MARKER_OFFSET: u64 = 16;
/// The hardware clock's resolution and a slow reading together stay below this.
const JUMP_MILLIS: u64 = 2000;
const MAX_READING_TIME: Duration = Duration::from_millis(100);
/// A reading can fail while the clock ticks.
const READING_ATTEMPTS: usize = 5;

/// Each part is `None` if it cannot be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Reading {
    /// How many milliseconds the hypervisor's clock is ahead of the kernel's.
    pub(crate) lead: Option<i64>,
    pub(crate) marker: Option<u64>,
}

pub(crate) type Clocks = Box<dyn Fn() -> Reading + Send + Sync>;

impl Reading {
    /// The clocks drift apart, so `before` should be the reading before. A sign that can no longer be read may have jumped.
    pub(crate) fn has_jumped_since(self, before: Self) -> bool {
        before.lead.is_some_and(|before| self.lead.is_none_or(|now| before.abs_diff(now) >= JUMP_MILLIS))
            || before.marker.is_some_and(|before| self.marker != Some(before))
    }

    /// Whether this is a virtual machine that shows no sign.
    pub(crate) fn is_blind(self) -> bool {
        self == Self::default() && is_virtual(Path::new("/"))
    }
}

/// A physical host cannot be reverted, and setting its clock should not restart its node. So it gets no readings.
pub(crate) fn of_host(root: &Path) -> Clocks {
    let is_virtual = is_virtual(root);
    let [hardware, ptp, vmclock] = [HARDWARE_CLOCK, PTP_CLOCK, VMCLOCK]
        .map(|file| File::open(root.join(file)).ok().filter(|_| is_virtual));
    let ptp = ptp.filter(|it| read_ptp(it).is_some());
    Box::new(move || {
        let millis = || ptp.as_ref().map_or_else(|| read_hardware(hardware.as_ref()?), read_ptp);
        let lead = (0..READING_ATTEMPTS).find_map(|_| read_lead(millis));
        Reading { lead, marker: vmclock.as_ref().and_then(read_marker) }
    })
}

fn read_lead(outside_millis: impl Fn() -> Option<i64>) -> Option<i64> {
    // Unlike the time since boot, this clock is not corrected by the hardware clock when a suspended host wakes.
    let kernel_time = || Duration::try_from(clock_gettime(ClockId::Monotonic)).ok();
    loop {
        let (before, outside) = (kernel_time()?, outside_millis()?);
        if kernel_time()? - before <= MAX_READING_TIME {
            return Some(outside - i64::try_from(before.as_millis()).ok()?);
        }
    }
}

fn read_hardware(clock: &File) -> Option<i64> {
    let mut text = [0; 24];
    let length = clock.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.trim().parse::<i64>().ok()?.checked_mul(1000)
}

fn read_ptp(clock: &File) -> Option<i64> {
    let time = clock_gettime_dynamic(DynamicClockId::Dynamic(clock.as_fd())).ok()?;
    Duration::try_from(time).ok()?.as_millis().try_into().ok()
}

fn read_marker(device: &File) -> Option<u64> {
    let mut marker = [0; 8];
    device.read_exact_at(&mut marker, MARKER_OFFSET).ok()?;
    Some(u64::from_le_bytes(marker))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_new_marker_shows_a_revert_that_no_clock_shows() {
        let root = tempfile::tempdir().unwrap();
        for folder in ["proc", "dev"] {
            fs::create_dir(root.path().join(folder)).unwrap();
        }
        fs::write(root.path().join("proc/cpuinfo"), "flags : hypervisor").unwrap();
        let write = |updates: u32, marker: u64| {
            let page =
                [&b"VCLK\0\x10\0\0\x01\0\0\0"[..], &updates.to_le_bytes(), &marker.to_le_bytes(), &[0; 80]];
            fs::write(root.path().join(VMCLOCK), page.concat()).unwrap();
        };
        write(0, 1);
        let clocks = of_host(root.path());
        let before = clocks();

        write(2, 1);
        assert!(!clocks().has_jumped_since(before));
        write(4, 2);
        assert!(clocks().has_jumped_since(before));
    }
}
