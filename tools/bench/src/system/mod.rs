//! The systems under test. Each lives in a scratch folder, on loopback, until it is dropped.

mod ceph;
mod floor;
mod loop_device;
mod paddock;
pub(crate) mod process;
mod silence;
mod vitastor;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::Ipv4Addr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use paddock_dev::{Cluster, DriveMounts, Lifetime, Options};
use paddock_load::{Client, Uri};
use serde::Serialize;

pub(crate) use self::ceph::Ceph;
pub(crate) use self::floor::Floor;
pub(crate) use self::loop_device::WriteThrough;
pub(crate) use self::paddock::{Paddock, gauge, scrape};
pub(crate) use self::silence::{Dead, addresses, names};
pub(crate) use self::vitastor::Vitastor;
use crate::error::{Error, cannot};
use crate::interrupt;
use crate::slow_drives::{self, SlowDrives};

pub(crate) const MIB: f64 = (1 << 20) as f64;
pub(crate) const BLOCK_BYTES: u64 = 4 << 10;
pub(crate) const OBJECT_BYTES: u64 = 4 << 20;
/// A typical disk of 50 GB, for the benchmarks that create very many and write little to each.
pub(crate) const LARGE_DISK_BYTES: u64 = 50_000_000_000_u64.next_multiple_of(OBJECT_BYTES);

/// Serves disks over NBD.
pub(crate) trait System: Sync {
    fn create_disks(&mut self) -> Result<Vec<Uri>, Error>;

    /// Every process that is running.
    fn members(&self) -> Result<Vec<Member>, Error>;
}

/// Keeps three copies in three zones.
pub(crate) trait Replicated: System {
    fn apply(&self, action: Action, members: &[Member]) -> Result<(), Error>;

    /// Waits until everything has three good copies in the right place.
    fn settle(&self) -> Result<(), Error>;

    /// What each node has counted since it started, by its process id.
    fn copied(&self) -> Result<BTreeMap<i32, Copied>, Error>;

    /// How many copies of these blocks belong on these nodes.
    fn copies_on(&self, nodes: &[Member], blocks: &BTreeSet<Block>) -> Result<u64, Error>;

    fn as_paddock(&self) -> Option<&Paddock> {
        None
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Member {
    pub(crate) name: String,
    pub(crate) pid: i32,
    pub(crate) address: Ipv4Addr,
    pub(crate) role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Node { zone: String },
    Gateway,
    Monitor,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Stop,
    Kill,
    Start,
    Pause,
    Resume,
}

/// A 4 KiB block of the disk with this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Block {
    pub(crate) disk: usize,
    pub(crate) offset: u64,
}

/// Bytes that went from node to node.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Copied {
    /// Received by nodes that had missed writes, in a catch-up or a repair.
    pub(crate) catch_up_bytes: u64,
    /// Received by incoming replicas.
    pub(crate) moved_bytes: u64,
}

/// The size of a system and of its disks.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Shape {
    pub(crate) nodes: usize,
    pub(crate) zones: usize,
    pub(crate) gateways: usize,
    pub(crate) disks: usize,
    pub(crate) disk_bytes: u64,
}

/// Where a benchmark sets its systems up.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Environment {
    /// Keep the data in a scratch folder under this one. The default is in memory
    #[arg(long, default_value = "/dev/shm", value_name = "FOLDER")]
    dir: PathBuf,
    /// How many drives each of Paddock's nodes has
    #[arg(long, default_value = "1", value_name = "N", value_parser = paddock_dev::parse_drives)]
    pub(crate) drives: NonZeroU16,
    /// The size of each. A loop device comes to take up all of that, if enough is overwritten
    #[arg(long = "drive-size", default_value = "256G", value_name = "SIZE", value_parser = paddock_units::parse_size)]
    capacity_bytes: u64,
    // Off by default, because it needs root. It gives each store a block device, with direct I/O and real syncs, as in
    // production. Use it for figures that are to be published. See journal/dev-cluster.md.
    /// Put each of them on a loop device; needs root
    #[arg(long = "loop")]
    pub(crate) on_loop_devices: bool,
    #[command(flatten)]
    pub(crate) slow_drives: slow_drives::Args,
    #[command(flatten)]
    program: Program,
}

/// The `paddock` binary that a benchmark runs.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Program {
    /// The build of Paddock to measure [default: the `paddock` in this program's folder]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

impl Program {
    pub(crate) fn path(&self) -> Result<PathBuf, Error> {
        let path = self.program.clone().map_or_else(Self::sibling, Ok)?;
        path.canonicalize().map_err(|_| Error::NoProgram(path))
    }

    /// Where Cargo puts the `paddock` of the same tree and profile as this program.
    fn sibling() -> Result<PathBuf, Error> {
        Ok(process::own_path()?.with_file_name("paddock"))
    }
}

impl Environment {
    /// Runs `work` in a scratch folder. If it fails, the logs in that folder are kept.
    pub(crate) fn with_scratch<T>(&self, work: impl FnOnce(&Path) -> Result<T, Error>) -> Result<T, Error> {
        let scratch = tempfile::Builder::new().prefix("paddock-bench-").tempdir_in(&self.dir);
        let scratch = scratch.map_err(cannot("create a folder in", &self.dir))?;
        // Otherwise the kernel would write back what a build left in the page cache at some time during the
        // run, and stall the drive.
        let flushed = fs::File::open(&self.dir).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
        flushed.map_err(cannot("flush the file system of", &self.dir))?;
        work(scratch.path()).map_err(|error| match error {
            Error::Interrupted => error,
            _ => {
                let logs = scratch.keep();
                remove_all_but_logs(&logs);
                Error::WithLogs { source: error.into(), logs }
            }
        })
    }

    /// Each node has one drive, which is as large as all of its drives here.
    pub(crate) fn with_one_drive(&self) -> Self {
        let capacity_bytes = self.capacity_bytes.saturating_mul(self.drives.get().into());
        Self { drives: NonZeroU16::MIN, capacity_bytes, ..self.clone() }
    }

    pub(crate) fn with_program(&self, program: &Path) -> Self {
        Self { program: Program { program: Some(program.to_owned()) }, ..self.clone() }
    }

    pub(crate) fn options(&self, nodes: usize, zones: usize, gateways: usize) -> Options {
        let Self { drives, capacity_bytes, on_loop_devices, .. } = *self;
        Options { nodes, zones, gateways, drives, capacity_bytes, on_loop_devices, ..Options::default() }
    }

    /// Founds a cluster with this build's files, and returns once it serves.
    pub(crate) fn cluster_up(&self, dir: &Path, options: &Options) -> Result<Cluster, Error> {
        let (cluster, _) = self.launch(dir, options)?;
        cluster.await_service()?;
        Ok(cluster)
    }

    fn launch(&self, dir: &Path, options: &Options) -> Result<(Cluster, Option<Arc<SlowDrives>>), Error> {
        let drives = self.slow_drives.speed().map(SlowDrives::new).transpose()?.map(Arc::new);
        let mounts = drives.clone().map(|drives| drives as Arc<dyn DriveMounts>);
        Ok((Cluster::launch_on(dir, &self.program()?, options, Lifetime::Handle, mounts)?, drives))
    }

    pub(crate) fn program(&self) -> Result<PathBuf, Error> {
        self.program.path()
    }
}

/// Ignores failures, because the error that led here is the one to report.
fn remove_all_but_logs(folder: &Path) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() && !path.is_symlink() {
            remove_all_but_logs(&path);
            let _ = fs::remove_dir(path);
        } else if !path.to_string_lossy().ends_with("log") {
            let _ = fs::remove_file(path);
        }
    }
}

pub(crate) fn disk_name(number: usize) -> String {
    format!("vm-{}", number + 1)
}

/// Maps `items` on a few threads, since each mostly waits for a command. The order is kept.
pub(crate) fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<R, Error> + Sync,
) -> Result<Vec<R>, Error> {
    std::thread::scope(|scope| {
        let work = &work;
        let spawn =
            |part| scope.spawn(move || <[T]>::iter(part).map(work).collect::<Result<Vec<R>, Error>>());
        let threads: Vec<_> = items.chunks(items.len().div_ceil(16).max(1)).map(spawn).collect();
        let parts = threads.into_iter().map(|thread| thread.join().expect("no command's thread panics"));
        Ok(parts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
    })
}

/// Gives each object of a disk of [`LARGE_DISK_BYTES`] a stamp, and no data.
pub(crate) fn zero_large_disk(uri: &Uri) -> Result<(), Error> {
    const ZEROING_BYTES: u32 = 256 << 20;
    let mut disk = Client::open(uri, interrupt::CLUSTER_TIMEOUT)?;
    for offset in (0..LARGE_DISK_BYTES).step_by(ZEROING_BYTES as usize) {
        interrupt::sleep(Duration::ZERO)?;
        disk.zero(offset, u32::try_from(LARGE_DISK_BYTES - offset).unwrap_or(u32::MAX).min(ZEROING_BYTES))?;
    }
    Ok(())
}
