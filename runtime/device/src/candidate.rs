//! A block device that is being offered to a node, before any store is on it.

use std::fs::{File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use crate::direct::AlignedBuffer;

/// Partition tables, file systems, RAID and volume managers all leave their signatures this near an end.
const END_BYTES: usize = 1 << 20;
/// Enough for a store's own records and a little data.
const MIN_BYTES: u64 = 256 << 20;

/// While this value exists, nothing can mount the device and no node can open it.
#[derive(Debug)]
pub struct Candidate {
    path: PathBuf,
    file: File,
    bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum CandidateError {
    #[error("{0} is not a block device\n  next:  to store in a file, name a folder with --data instead")]
    NotADevice(PathBuf),
    #[error(
        "{0} is in use\n  cause: it is mounted, part of an array, or a running node's\n  next:  lsblk {0}"
    )]
    InUse(PathBuf),
    #[error("{0} is too small\n  next:  use a device of at least 256 MiB")]
    TooSmall(PathBuf),
    #[error("cannot use {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

impl Candidate {
    pub fn open(path: &Path) -> Result<Self, CandidateError> {
        let failed = |cause: io::Error| match cause.kind() {
            io::ErrorKind::ResourceBusy | io::ErrorKind::WouldBlock => CandidateError::InUse(path.into()),
            _ => CandidateError::Io { path: path.into(), cause },
        };
        if !path.metadata().map_err(failed)?.file_type().is_block_device() {
            return Err(CandidateError::NotADevice(path.into()));
        }
        let mut file = exclusively().open(path).map_err(failed)?;
        let bytes = file.seek(SeekFrom::End(0)).map_err(failed)?;
        if bytes < MIN_BYTES {
            return Err(CandidateError::TooSmall(path.into()));
        }
        Ok(Self { path: path.into(), file, bytes })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_blank(&self) -> Result<bool, CandidateError> {
        has_blank_ends(&self.file, self.bytes).map_err(|cause| self.failed(cause))
    }

    /// Makes the device blank by zeroing both its ends. The rest stays until it is overwritten, and no store
    /// reads it.
    pub fn erase(&self) -> Result<(), CandidateError> {
        let zeroes = vec![0; END_BYTES];
        let written =
            ends(self.bytes).into_iter().try_for_each(|offset| self.file.write_all_at(&zeroes, offset));
        written.and_then(|()| self.file.sync_all()).map_err(|cause| self.failed(cause))
    }

    fn failed(&self, cause: io::Error) -> CandidateError {
        CandidateError::Io { path: self.path.clone(), cause }
    }
}

pub(crate) fn has_blank_ends(device: &File, bytes: u64) -> io::Result<bool> {
    let mut end = AlignedBuffer::zeroed(END_BYTES);
    for offset in ends(bytes) {
        device.read_exact_at(&mut end, offset)?;
        if end.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn ends(bytes: u64) -> [u64; 2] {
    [0, bytes.saturating_sub(END_BYTES as u64)]
}

/// The kernel refuses such an open of a block device that is mounted or opened so already.
pub(crate) fn exclusively() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).custom_flags(OFlags::EXCL.bits().cast_signed());
    options
}
