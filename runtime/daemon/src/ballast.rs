//! The ballast: space in a data folder on btrfs that a node hands back when it starts on a full file system.
//!
//! After a snapshot, btrfs needs new blocks even to overwrite a file, and a start must write. The ballast lies in a
//! subvolume, which snapshots leave out. Otherwise they would keep its blocks too.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::ioctl::{Opcode, Setter, opcode};
use tracing::warn;

const NAME: &str = "ballast";
const BYTES: u64 = 32 << 20;
/// btrfs frees an allocation only as a whole.
const STEP_BYTES: u64 = 1 << 20;
const BTRFS_MAGIC: u32 = 0x9123_683e;
/// The inode number of every subvolume's root.
const SUBVOLUME_INODE: u64 = 256;

/// Gives up half of the folder's ballast if its file system is full, and makes a whole one if there is much space.
pub(crate) fn review(data: &Path) -> io::Result<()> {
    let folder = File::open(data)?;
    if u32::try_from(rustix::fs::fstatfs(&folder)?.f_type) != Ok(BTRFS_MAGIC) {
        return Ok(());
    }
    let space = rustix::fs::fstatvfs(&folder)?;
    let free_bytes = space.f_bavail * space.f_frsize;
    if free_bytes < 4 * STEP_BYTES {
        let file = open(&folder, OFlags::empty())?;
        file.set_len(file.metadata()?.len() / 2 / STEP_BYTES * STEP_BYTES)?;
        // The blocks can be used again only after the next transaction.
        rustix::fs::syncfs(&file)?;
        warn!(
            "the data folder's file system is full, so the node has handed back some spare space; free more"
        );
    } else if free_bytes >= 4 * BYTES {
        make_subvolume(&folder, &data.join(NAME))?;
        let file = open(&folder, OFlags::CREATE)?;
        for step in file.metadata()?.len() / STEP_BYTES..BYTES / STEP_BYTES {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), step * STEP_BYTES, STEP_BYTES)?;
        }
    }
    Ok(())
}

fn open(folder: &File, flags: OFlags) -> io::Result<File> {
    let always = OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let subvolume = rustix::fs::openat(folder, NAME, always | OFlags::DIRECTORY, Mode::empty())?;
    Ok(rustix::fs::openat(subvolume, NAME, always | flags | OFlags::WRONLY, Mode::RUSR | Mode::WUSR)?.into())
}

#[expect(unsafe_code, reason = "only an ioctl makes a subvolume")]
fn make_subvolume(folder: &File, path: &Path) -> io::Result<()> {
    /// `struct btrfs_ioctl_vol_args`.
    #[repr(C)]
    struct Arguments {
        descriptor: i64,
        name: [u8; 4088],
    }
    const SUBVOLUME_CREATE: Opcode = opcode::write::<Arguments>(0x94, 14);

    match path.symlink_metadata() {
        Ok(found) if found.ino() == SUBVOLUME_INODE => return Ok(()),
        // A copy or a snapshot of the data folder has a plain folder here.
        Ok(found) if found.is_dir() => fs::remove_dir_all(path)?,
        _ => {}
    }
    let mut arguments = Arguments { descriptor: 0, name: [0; 4088] };
    arguments.name[..NAME.len()].copy_from_slice(NAME.as_bytes());
    // SAFETY: the opcode and `Arguments` are as in `linux/btrfs.h`, the name ends in a zero, and the kernel only reads.
    Ok(unsafe { rustix::ioctl::ioctl(folder, Setter::<SUBVOLUME_CREATE, Arguments>::new(arguments)) }?)
}
