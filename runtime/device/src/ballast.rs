//! The ballast: a file that holds nothing, and is shortened when its file system is full.
//!
//! The overflow area helps only where allocated space can be overwritten in place. ZFS needs a new block for every
//! write, and so does btrfs after a snapshot. There the node must hand space back to the file system before it can
//! write at all. A running node's store and event log each give up only half of what they find, so that the node can
//! start again, and a start takes what it needs. Another program may take that space first.
//!
//! A node works without a ballast, so no failure here is an error.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, FsWord, Mode, OFlags};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Setter, opcode};
use xxhash_rust::xxh3::xxh3_128;

const BTRFS_MAGIC: u32 = 0x9123_683e;
const ZFS_MAGIC: u32 = 0x2fc1_2fc1;
/// The inode number of the root of every btrfs subvolume.
const SUBVOLUME_INODE: u64 = 256;
const FILE_IN_SUBVOLUME: &str = "ballast";
/// The ballast is allocated and given up in steps of this size. btrfs frees an allocation only as a whole.
const STEP_BYTES: u64 = 1 << 20;
/// Allocating this many steps holds up the event loop for a few milliseconds.
const MAX_STEPS_AT_ONCE: usize = 32;
/// The least time between two releases by a running node, so that the write that waits can use the first.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// How much is written at a time where space cannot be allocated. It holds up the event loop.
const WRITE_BYTES: u64 = 256 << 10;

/// One writer's handle on a store's ballast. The store and the event log each have one.
#[derive(Debug)]
pub struct Ballast {
    path: PathBuf,
    /// The ballast's greatest length at any of this writer's releases.
    peak_bytes: u64,
    released_at: Option<Instant>,
}

impl Ballast {
    /// The ballast of the store in this file. It need not exist yet.
    pub fn beside(store: &Path) -> Self {
        Self { path: store.with_added_extension("ballast"), peak_bytes: 0, released_at: None }
    }

    /// The paths that the ballast may have: a file, or a subvolume and the file in it.
    pub fn paths(&self) -> [PathBuf; 2] {
        [self.path.clone(), self.path.join(FILE_IN_SUBVOLUME)]
    }

    /// Brings the ballast closer to this length, unless it would take more than a quarter of `free_bytes`.
    pub(crate) fn grow(&mut self, wanted_bytes: u64, free_bytes: u64) -> io::Result<()> {
        let length = fs::symlink_metadata(self.file_path()).map_or(0, |found| found.len());
        let wanted_bytes = wanted_bytes / STEP_BYTES * STEP_BYTES;
        if length >= wanted_bytes || wanted_bytes - length > free_bytes / 4 {
            return Ok(());
        }
        let folder =
            File::open(self.path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new(".")))?;
        let file_system = rustix::fs::fstatfs(&folder)?.f_type;
        if length == 0 && is(file_system, BTRFS_MAGIC) {
            // Without the subvolume it still helps until there is a snapshot.
            _ = self.make_subvolume(&folder);
        }
        let file = self.open(OFlags::CREATE)?;
        // ZFS pretends to allocate.
        let allocated = if is(file_system, ZFS_MAGIC) {
            Err(Errno::OPNOTSUPP)
        } else {
            let steps = length / STEP_BYTES..wanted_bytes / STEP_BYTES;
            let allocate =
                |step| rustix::fs::fallocate(&file, FallocateFlags::empty(), step * STEP_BYTES, STEP_BYTES);
            steps.take(MAX_STEPS_AT_ONCE).try_for_each(allocate)
        };
        match allocated {
            Err(Errno::OPNOTSUPP) => file.write_all_at(&incompressible(length), length),
            outcome => Ok(outcome?),
        }
    }

    /// Gives up a step for a running node's write that has found no space, unless it has just done so.
    pub fn release_for_write(&mut self) {
        if self.released_at.is_none_or(|at| at.elapsed() >= RELEASE_INTERVAL) {
            _ = self.release(|peak_bytes| peak_bytes / 2 / STEP_BYTES * STEP_BYTES);
            self.released_at = Some(Instant::now());
        }
    }

    /// Gives up a step, for a node that cannot start otherwise. Says whether there was one to give.
    pub(crate) fn release_for_start(&mut self) -> bool {
        // A copy-on-write file system reuses the blocks only after its next transaction. A start does not wait for
        // that as a running node does, and would give up the whole ballast.
        matches!(self.release(|_| 0), Ok(Some(file)) if rustix::fs::syncfs(&file).is_ok())
    }

    /// Returns the ballast's file, if it was shortened.
    fn release(&mut self, kept_bytes: impl Fn(u64) -> u64) -> io::Result<Option<File>> {
        let file = self.open(OFlags::empty())?;
        let length = file.metadata()?.len();
        self.peak_bytes = self.peak_bytes.max(length);
        let shorter = length.saturating_sub(1) / STEP_BYTES * STEP_BYTES;
        if length == 0 || shorter < kept_bytes(self.peak_bytes) {
            return Ok(None);
        }
        file.set_len(shorter)?;
        Ok(Some(file))
    }

    /// On btrfs the ballast is in a subvolume of its own, which snapshots leave out. A snapshot would otherwise keep
    /// its blocks, and shortening it would free nothing.
    fn file_path(&self) -> PathBuf {
        if self.path.is_dir() { self.path.join(FILE_IN_SUBVOLUME) } else { self.path.clone() }
    }

    fn open(&self, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::open(self.file_path(), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    #[expect(unsafe_code, reason = "only an ioctl makes a subvolume")]
    fn make_subvolume(&self, folder: &File) -> io::Result<()> {
        /// `struct btrfs_ioctl_vol_args`.
        #[repr(C)]
        struct Arguments {
            descriptor: i64,
            name: [u8; 4088],
        }
        const SUBVOLUME_CREATE: Opcode = opcode::write::<Arguments>(0x94, 14);

        // A snapshot that was restored has an empty folder in the subvolume's place, in which nothing can be made.
        if self.path.metadata().is_ok_and(|found| found.is_dir() && found.ino() != SUBVOLUME_INODE) {
            fs::remove_dir(&self.path)?;
        }
        let name = self.path.file_name().ok_or(io::ErrorKind::InvalidFilename)?.as_bytes();
        let mut arguments = Arguments { descriptor: 0, name: [0; 4088] };
        arguments.name[..255]
            .get_mut(..name.len())
            .ok_or(io::ErrorKind::InvalidFilename)?
            .copy_from_slice(name);
        // SAFETY: the opcode and `Arguments` are as in `linux/btrfs.h`, the name ends in a zero, and the kernel only reads.
        Ok(unsafe { rustix::ioctl::ioctl(folder, Setter::<SUBVOLUME_CREATE, Arguments>::new(arguments)) }?)
    }
}

fn is(found: FsWord, magic: u32) -> bool {
    u32::try_from(found) == Ok(magic)
}

/// Bytes for this offset that neither compression nor deduplication makes smaller.
fn incompressible(offset: u64) -> Vec<u8> {
    (offset..offset + WRITE_BYTES)
        .step_by(16)
        .flat_map(|at| xxh3_128(&at.to_le_bytes()).to_le_bytes())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_writer_leaves_half_of_the_ballast_for_a_start() {
        let folder = tempfile::tempdir().unwrap();
        let mut ballast = Ballast::beside(&folder.path().join("store"));
        let length = |ballast: &Ballast| ballast.file_path().metadata().map_or(0, |found| found.len());
        ballast.grow(4 * STEP_BYTES, 8 * STEP_BYTES).unwrap();
        assert_eq!(length(&ballast), 0, "the ballast took space that is scarce");
        while length(&ballast) < 4 * STEP_BYTES {
            ballast.grow(4 * STEP_BYTES, u64::MAX).unwrap();
        }

        for _ in 0..4 {
            ballast.released_at = None;
            ballast.release_for_write();
        }
        assert_eq!(length(&ballast), 2 * STEP_BYTES);
        while ballast.release_for_start() {}
        assert_eq!(length(&ballast), 0);
    }
}
