//! Drives that take time, for a cluster whose files are in memory. Each store's file is covered with a FUSE mount of itself.
//!
//! Only the stores are slowed. A node's event log stays in the scratch folder. See journal/slow-drives.md.

mod file;
mod queue;

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use paddock_dev::{Drive, DriveMounts};
use paddock_units::{parse_size, size};
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::UnshareFlags;
use serde::Serialize;

use self::queue::Queue;
pub(crate) use self::queue::{Speed, Work};
use crate::Error;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    // Off by default, because it needs root and FUSE, and costs processor time that a real drive does not. It shows what
    // waits for a drive, which a file in memory hides. Use it for catch-ups, levellings and rebuilds. See
    // journal/slow-drives.md.
    /// Make every read and write of Paddock's drives take this long, with any number in flight; needs root
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "on_loop_devices")]
    drive_latency: Option<Duration>,
    /// The most requests a second that such a drive serves
    #[arg(long, default_value = "50000", value_name = "N", requires = "drive_latency")]
    drive_iops: NonZeroU32,
    /// The most bytes a second that it reads and writes
    #[arg(long, default_value = "500M", value_name = "SIZE", value_parser = parse_throughput, requires = "drive_latency")]
    drive_throughput: u64,
}

fn parse_throughput(text: &str) -> Result<u64, String> {
    parse_size(text).ok().filter(|&bytes| bytes > 0).ok_or("give a size above 0, such as 500M".to_owned())
}

impl Args {
    pub(crate) fn speed(&self) -> Option<Speed> {
        let (requests_per_second, bytes_per_second) = (self.drive_iops, self.drive_throughput);
        self.drive_latency.map(|latency| Speed { latency, requests_per_second, bytes_per_second })
    }
}

/// The drives of one cluster, by their names.
#[derive(Debug)]
pub(crate) struct SlowDrives {
    speed: Speed,
    drives: Mutex<BTreeMap<String, SlowDrive>>,
    made: Instant,
}

#[derive(Debug)]
struct SlowDrive {
    /// It outlasts a wipe, so that its counts never go back.
    queue: Arc<Queue>,
    mount: Option<fuser::BackgroundSession>,
}

/// What each drive had done at one moment.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    at: Instant,
    work: BTreeMap<String, Work>,
}

/// What one drive has done between two readings.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Usage {
    pub(crate) requests: u64,
    pub(crate) bytes: u64,
    /// The share of the time in which it had a request.
    pub(crate) busy: f64,
    /// The share that it has used of what its limits allow.
    pub(crate) utilisation: f64,
}

impl SlowDrives {
    /// Call it from the thread that starts the cluster's processes, since only its descendants see the mounts.
    pub(crate) fn new(speed: Speed) -> Result<Self, Error> {
        enter_mount_namespace().map_err(Error::SlowDrives)?;
        Ok(Self { speed, drives: Mutex::default(), made: Instant::now() })
    }

    pub(crate) fn read(&self) -> Reading {
        let work = self.drives().iter().map(|(name, drive)| (name.clone(), drive.queue.work())).collect();
        Reading { at: Instant::now(), work }
    }

    fn drives(&self) -> MutexGuard<'_, BTreeMap<String, SlowDrive>> {
        self.drives.lock().expect("mounting does not panic")
    }
}

impl DriveMounts for SlowDrives {
    fn mount(&self, drive: &Drive) -> io::Result<()> {
        let new = || SlowDrive { queue: Arc::new(Queue::new(self.speed)), mount: None };
        let mut drives = self.drives();
        let SlowDrive { queue, mount } = drives.entry(drive.name.clone()).or_insert_with(new);
        if mount.is_none() {
            *mount = Some(file::cover(&drive.path, queue.clone())?);
        }
        Ok(())
    }

    fn unmount(&self, drive: &Drive) {
        if let Some(drive) = self.drives().get_mut(&drive.name) {
            drive.mount = None;
        }
    }
}

impl Drop for SlowDrives {
    fn drop(&mut self) {
        let all = self.read().since(&Reading { at: self.made, work: BTreeMap::new() });
        let Some((name, most)) = all.iter().max_by(|a, b| a.1.utilisation.total_cmp(&b.1.utilisation)) else {
            return;
        };
        eprintln!(
            "{} drives served {} requests and {}; {name} was busy {:.0}% of the time, at {:.0}% of its limits",
            all.len(),
            all.values().map(|it| it.requests).sum::<u64>(),
            size(all.values().map(|it| it.bytes).sum()),
            100.0 * most.busy,
            100.0 * most.utilisation,
        );
    }
}

impl Reading {
    pub(crate) fn since(&self, before: &Self) -> BTreeMap<String, Usage> {
        // A request's whole time is counted when it arrives, so a short span can seem to be overfull.
        let share = |time: Duration| time.div_duration_f64(self.at - before.at).min(1.0);
        let usage = |(name, now): (&String, &Work)| {
            let then = before.work.get(name).copied().unwrap_or_default();
            let usage = Usage {
                requests: now.requests - then.requests,
                bytes: now.bytes - then.bytes,
                busy: share(now.busy - then.busy),
                utilisation: share(now.service - then.service),
            };
            (name.clone(), usage)
        };
        self.work.iter().map(usage).collect()
    }
}

/// The kernel removes a namespace's mounts with its last process, so not even a killed benchmark leaves one behind.
fn enter_mount_namespace() -> io::Result<()> {
    static HAS_ENTERED: AtomicBool = AtomicBool::new(false);
    if HAS_ENTERED.swap(true, Ordering::Relaxed) {
        return Ok(());
    }
    #[expect(unsafe_code, reason = "the call is unsafe for another of its flags")]
    // SAFETY: the table of open files stays shared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
    Ok(mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}
