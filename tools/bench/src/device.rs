//! What the block device under a folder has done, as the kernel counts it: for all processes, file system included.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::Serialize;

const SECTOR_KIB: f64 = 0.5;

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct DeviceWork {
    pub(crate) reads: f64,
    pub(crate) read_kib: f64,
    pub(crate) writes: f64,
    pub(crate) written_kib: f64,
    pub(crate) flushes: f64,
}

impl DeviceWork {
    /// Since the machine started. None if there is no device, as for a folder in memory.
    pub(crate) fn under(folder: &Path) -> Option<Self> {
        let device = fs::metadata(folder).ok()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let stat = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
        // The kernel's Documentation/block/stat.rst lists the fields.
        let field = |number| stat.split_whitespace().nth(number)?.parse::<f64>().ok();
        Some(Self {
            reads: field(0)?,
            read_kib: field(2)? * SECTOR_KIB,
            writes: field(4)?,
            written_kib: field(6)? * SECTOR_KIB,
            flushes: field(15)?,
        })
    }

    /// What each of the operations that were done since `earlier` has cost.
    pub(crate) fn per_operation(self, operations: f64, earlier: Self) -> Self {
        let share = |count: fn(Self) -> f64| (count(self) - count(earlier)) / operations;
        Self {
            reads: share(|work| work.reads),
            read_kib: share(|work| work.read_kib),
            writes: share(|work| work.writes),
            written_kib: share(|work| work.written_kib),
            flushes: share(|work| work.flushes),
        }
    }
}
