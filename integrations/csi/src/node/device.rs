//! A mapped disk, and the file system on it.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_mapper::Mapping;
use rustix::fs::StatVfsMountFlags;
use tonic::Status;

use super::failed;
use super::mounts::run;
use crate::access::FileSystem;
use crate::services::Outcome;

/// A path such as `/dev/nvme1n1`.
pub(super) struct Device(pub(super) PathBuf);

impl Device {
    /// The device that a volume's path is, or whose file system it is on.
    pub(super) fn at(path: &Path) -> Outcome<Self> {
        let mut all = Mapping::all().filter_map(|mapping| mapping.device().map(Self));
        all.find(|it| it.is_at(path))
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

    /// `blkid` also finds nothing if it cannot read, or if the data is of a kind that it does not know. So a disk counts
    /// as blank only if its first block also reads as zeroes.
    pub(super) fn format_if_blank(&self, kind: FileSystem) -> Outcome<()> {
        const NOTHING_FOUND: i32 = 2;
        let mut first_block = [0; paddock_types::BLOCK_BYTES];
        File::open(&self.0).and_then(|mut device| device.read_exact(&mut first_block)).map_err(failed)?;
        let probe = || Command::new("blkid").arg("--probe").arg(&self.0).output().map_err(failed);
        if first_block.iter().any(|&byte| byte != 0) || probe()?.status.code() != Some(NOTHING_FOUND) {
            return Ok(());
        }
        // A new disk has nothing to discard.
        match kind {
            FileSystem::Ext4 => {
                run(Command::new("mkfs.ext4").args(["-q", "-m0", "-E", "nodiscard"]).arg(&self.0))
            }
            FileSystem::Xfs => run(Command::new("mkfs.xfs").args(["-q", "-K"]).arg(&self.0)),
        }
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
