//! The file or block device under a store, locked against other processes.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use paddock_store::{Action, Device, OpenError, Outcome};
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, FallocateFlags, FsWord, OFlags};
use rustix::io::Errno;
use smallvec::SmallVec;

use crate::{Ballast, is_no_space};

const TMPFS_MAGIC: FsWord = 0x0102_1994;
pub(crate) const PUNCH_HOLE: FallocateFlags = FallocateFlags::PUNCH_HOLE.union(FallocateFlags::KEEP_SIZE);

/// Performs device operations with ordinary, blocking system calls.
#[derive(Debug)]
pub struct StoreFile {
    file: File,
    fixed_bytes: Option<u64>,
    in_memory: bool,
    ballast: Mutex<Ballast>,
    /// Ballast has been given back, and the store has not been told yet.
    has_released: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("the store {} is in use by another process; stop that one first", path.display())]
    InUse { path: PathBuf },
    #[error("cannot open the store {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("cannot use the store {}: {cause}", path.display())]
    Refused { path: PathBuf, cause: OpenError },
}

impl StoreFile {
    /// Opens the file for a node, and creates it if it is missing.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        if path.metadata().is_ok_and(|found| found.file_type().is_block_device()) {
            return Self::open_with(path, &crate::candidate::exclusively());
        }
        let mut options = OpenOptions::new();
        let file = Self::open_with(path, options.read(true).write(true).create(true).mode(0o600))?;
        // A new file's contents are durable only once its name is.
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let synced = File::open(folder).and_then(|folder| folder.sync_all());
        synced.map_err(|cause| FileError::Io { path: path.into(), cause })?;
        Ok(file)
    }

    /// Opens a stopped node's file, to inspect it.
    pub fn open_read_only(path: &Path) -> Result<Self, FileError> {
        Self::open_with(path, OpenOptions::new().read(true))
    }

    fn open_with(path: &Path, options: &OpenOptions) -> Result<Self, FileError> {
        let failed = |cause| FileError::Io { path: path.into(), cause };
        let file = options.open(path).map_err(failed)?;
        match file.try_lock() {
            Ok(()) => Self::describe(file, path).map_err(failed),
            Err(TryLockError::WouldBlock) => Err(FileError::InUse { path: path.into() }),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    fn describe(mut file: File, path: &Path) -> io::Result<Self> {
        let is_device = file.metadata()?.file_type().is_block_device();
        let fixed_bytes = is_device.then(|| file.seek(SeekFrom::End(0))).transpose()?;
        // A device's node lives on a tmpfs too, which says nothing about the device.
        let in_memory = !is_device && rustix::fs::fstatfs(&file)?.f_type == TMPFS_MAGIC;
        Ok(Self {
            file,
            fixed_bytes,
            in_memory,
            ballast: Mutex::new(Ballast::beside(path)),
            has_released: AtomicBool::new(false),
        })
    }

    pub(crate) fn ballast(&self) -> MutexGuard<'_, Ballast> {
        self.ballast.lock().expect("no holder panics")
    }

    /// Makes room for a write that got `ENOSPC`. Says whether it is worth trying again.
    pub(crate) fn release_ballast(&self, bytes: u64) -> bool {
        let is_released = self.ballast().release(bytes);
        self.has_released.fetch_or(is_released, Ordering::Relaxed);
        is_released
    }

    /// Whether any ballast has been given back since this was last asked.
    pub(crate) fn take_release(&self) -> bool {
        self.has_released.swap(false, Ordering::Relaxed)
    }

    /// Whether no operation ever waits for a disk.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.in_memory
    }

    /// From here on buffers must be aligned. Where the file system refuses, the page cache stays in use.
    pub(crate) fn bypass_page_cache(&self) {
        if rustix::fs::fcntl_setfl(&self.file, OFlags::DIRECT).is_ok() {
            let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
        }
    }

    pub(crate) fn execute(&self, action: &Action) -> io::Result<Outcome> {
        match action {
            Action::Read { offset, length } => return self.read(*offset, *length),
            Action::Write { offset, parts } => {
                while let Err(error) = self.write(*offset, parts) {
                    if !is_no_space(&error) {
                        return Err(error);
                    }
                    if !self.release_ballast(parts.iter().map(|part| part.len() as u64).sum()) {
                        return Ok(Outcome::NoSpace(action.clone()));
                    }
                }
            }
            Action::Discard { offset, length } => self.discard(*offset, *length),
            Action::Sync if self.in_memory => {}
            Action::Sync => self.file.sync_data()?,
        }
        Ok(Outcome::Done)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Outcome> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let at = offset + bytes.len() as u64;
            match rustix::io::pread(&self.file, spare_capacity(&mut bytes), at) {
                Ok(0) => break,
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return failed_read(errno),
            }
        }
        bytes.resize(length, 0);
        Ok(Outcome::Read(bytes.into()))
    }

    fn write(&self, mut offset: u64, parts: &[Bytes]) -> io::Result<()> {
        let mut slices: SmallVec<[_; 4]> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, rest, offset))?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += written as u64;
            IoSlice::advance_slices(&mut rest, written);
        }
        Ok(())
    }

    fn discard(&self, offset: u64, length: u64) {
        // Where holes cannot be punched the space stays taken, and the store reuses it all the same.

        let _ = rustix::fs::fallocate(&self.file, PUNCH_HOLE, offset, length);
    }
}

/// A bad medium costs the blocks on it. Any other error says nothing about the data, and stops the store.
pub(crate) fn failed_read(errno: Errno) -> io::Result<Outcome> {
    match errno {
        Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG => Ok(Outcome::Unreadable),
        _ => Err(errno.into()),
    }
}

impl AsFd for StoreFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Device for StoreFile {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        match self.execute(action)? {
            Outcome::NoSpace(_) => Err(Errno::NOSPC.into()),
            outcome => Ok(outcome),
        }
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.fixed_bytes
    }
}
