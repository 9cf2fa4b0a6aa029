//! What block devices have done, as the kernel counts it: for all processes, file system included.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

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
    /// The sum since the machine started. Each path is a block device, or a folder on one. None for a folder in memory.
    pub(crate) fn of(paths: &[PathBuf]) -> Option<Self> {
        let stat = |path| {
            let found = fs::metadata(path).ok()?;
            let device = if found.file_type().is_block_device() { found.rdev() } else { found.dev() };
            let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
            fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()
        };
        let stats = paths.iter().map(stat).collect::<Option<Vec<_>>>()?;
        // The kernel's Documentation/block/stat.rst lists the fields.
        let field = |number| -> Option<f64> {
            stats.iter().map(|stat| stat.split_whitespace().nth(number)?.parse::<f64>().ok()).sum()
        };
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

/// The CPU time so far of each of the kernel's unbound workers. They serve every loop device of the machine.
pub(crate) struct KernelWorkers(BTreeMap<PathBuf, Duration>);

impl KernelWorkers {
    pub(crate) fn now() -> Self {
        let time = |task: PathBuf| {
            fs::read_to_string(task.join("comm")).ok().filter(|name| name.starts_with("kworker/u"))?;
            let nanos = fs::read_to_string(task.join("schedstat")).ok()?.split(' ').next()?.parse().ok()?;
            Some((task, Duration::from_nanos(nanos)))
        };
        Self(crate::entries(Path::new("/proc")).into_iter().filter_map(time).collect())
    }

    pub(crate) fn since(&self, earlier: &Self) -> Duration {
        let before = |task| earlier.0.get(task).copied().unwrap_or_default();
        self.0.iter().map(|(task, time)| time.saturating_sub(before(task))).sum()
    }
}
