//! A mapped disk, and the file system on it.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_mapper::Mapping;
use rustix::fs::{StatVfsMountFlags, major, minor};
use tonic::Status;

use super::failed;
use super::mounts::{ask, run};
use crate::services::Outcome;

/// A path such as `/dev/nvme1n1`.
pub(super) struct Device(pub(super) PathBuf);

impl Device {
    /// The device that a volume's path is, or whose file system it is on.
    pub(super) fn at(path: &Path) -> Outcome<Self> {
        let mut all = Mapping::all().filter_map(|mapping| mapping.device().map(Self));
        all.find(|it| it.is_at(path) || it.view_at(path).is_some())
            .ok_or_else(|| Status::not_found(format!("there is no volume at {}", path.display())))
    }

    pub(super) fn is_at(&self, path: &Path) -> bool {
        let number =
            |file: fs::Metadata| if file.file_type().is_block_device() { file.rdev() } else { file.dev() };
        matches!([&*self.0, path].map(|it| fs::metadata(it).map(number)), [Ok(own), Ok(found)] if own == found)
    }

    pub(super) fn bytes(&self) -> Outcome<u64> {
        File::open(&self.0).and_then(|mut device| device.seek(SeekFrom::End(0))).map_err(failed)
    }

    /// Makes a *view*: a read-only loop device. A read-only mount of a device's file does not keep anybody from writing it.
    pub(super) fn new_view(&self) -> Outcome<Self> {
        let path = ask(Command::new("losetup").args(["--find", "--show", "--read-only"]).arg(&self.0))?;
        Ok(Self(path.trim_end().into()))
    }

    /// The kubelet has loop devices of its own on a published volume, which it removes before it unpublishes that.
    pub(super) fn views(&self) -> impl Iterator<Item = Self> {
        paddock_mapper::loop_devices_on(&self.0).into_iter().map(Self)
    }

    pub(super) fn view_at(&self, path: &Path) -> Option<Self> {
        self.views().find(|view| view.is_at(path))
    }

    /// The view that is bound to the path, even if its volume has been detached since.
    pub(super) fn loop_at(path: &Path) -> Option<Self> {
        let number = fs::metadata(path).ok().filter(|it| it.file_type().is_block_device())?.rdev();
        let folder = fs::canonicalize(format!("/sys/dev/block/{}:{}", major(number), minor(number))).ok()?;
        folder.join("loop").exists().then_some(Self(Path::new("/dev").join(folder.file_name()?)))
    }

    pub(super) fn remove_view(view: &Self) -> Outcome<()> {
        run(Command::new("losetup").arg("--detach").arg(&view.0))
    }

    pub(super) fn grow_views(&self) -> Outcome<()> {
        self.views().try_for_each(|view| run(Command::new("losetup").arg("--set-capacity").arg(view.0)))
    }

    /// The size of the device's ext4, if it has one.
    pub(super) fn ext4_bytes(&self) -> Outcome<Option<u64>> {
        let mut superblock = [[0; 4]; 256];
        let file = File::open(&self.0).map_err(failed)?;
        file.read_exact_at(superblock.as_flattened_mut(), 1024).map_err(failed)?;
        let [magic, low_blocks, high_blocks, block_shift] =
            [0x38, 0x4, 0x150, 0x18].map(|at| u64::from(u32::from_le_bytes(superblock[at / 4])));
        let bytes = (high_blocks << 32 | low_blocks).saturating_mul(1024 << block_shift.min(6));
        Ok((magic & 0xffff == 0xef53).then_some(bytes))
    }

    /// Repairs an ext4 that has recorded errors, as a boot does. XFS checks itself when it is mounted.
    pub(super) fn check_file_system(&self) -> Outcome<()> {
        const ERRORS_REMAIN: i32 = 4;
        if self.ext4_bytes()?.is_none() {
            return Ok(());
        }
        // Any other failure means that nothing was checked, as if the file system is newer than the program.
        let check = Command::new("e2fsck").arg("-p").arg(&self.0).output().map_err(failed)?;
        if check.status.code() != Some(ERRORS_REMAIN) {
            return Ok(());
        }
        let said = String::from_utf8_lossy(&check.stdout);
        Err(failed(format!(
            "the file system is damaged; take a snapshot, and repair it with e2fsck: {}",
            said.trim()
        )))
    }

    /// Makes the file system that is mounted in `folder` fill the device, unless it is read-only.
    pub(super) fn grow_file_system(&self, folder: &Path) -> Outcome<()> {
        const XFS: rustix::fs::FsWord = 0x5846_5342;
        if rustix::fs::statvfs(folder).map_err(failed)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
            Ok(())
        } else if rustix::fs::statfs(folder).map_err(failed)?.f_type == XFS {
            run(Command::new("xfs_growfs").arg(folder))
        } else {
            run(Command::new("resize2fs").arg(&self.0))
        }
    }
}
