//! The file or block device under a store, locked against other processes.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use bytes::Bytes;
use paddock_durable::{Displaced, displaced, sync_name};
use paddock_store_api::{Action, Device, OpenError, Outcome};
use rustix::buffer::spare_capacity;
use rustix::fs::{FallocateFlags, FsWord, seek};
use rustix::io::{Errno, ReadWriteFlags};
use smallvec::SmallVec;

use crate::block_device;
use crate::direct::{self, AlignedBuffer};
use crate::fault::{Fault, Injector};

const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// A batch of reads is shared among threads. Fewer reads than this take less time than starting one.
const READS_A_THREAD: usize = 4;
const MAX_READ_THREADS: usize = 16;

/// Performs device operations with ordinary, blocking system calls, and [past the page cache](direct).
#[derive(Debug)]
pub struct StoreFile {
    file: File,
    path: PathBuf,
    fixed_bytes: Option<u64>,
    /// The largest size that the file or device has been seen to have.
    largest_bytes: AtomicU64,
    /// How far a block device has been found blank, before any store was opened on it.
    blank_bytes: u64,
    in_memory: bool,
    injector: Option<Injector>,
}

/// Whether a write failed only because the file system or the user's quota is full.
pub fn is_no_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("the store {} is in use by another process; stop that one first", path.display())]
    InUse { path: PathBuf },
    #[error("cannot open the store {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(
        "the drive {} is missing, or is no block device\n  \
         next:  bring the drive back, or give the node another with `paddock drive replace`, or, if it cannot start, \
         `paddock node replace-drive`",
        path.display()
    )]
    NoDevice { path: PathBuf },
    #[error("cannot use the store {}: {cause}", path.display())]
    Refused { path: PathBuf, cause: OpenError },
}

impl StoreFile {
    /// Opens a block device for a node. It creates nothing: a file in the device's place would be in memory.
    fn open_device(path: &Path) -> Result<Self, FileError> {
        if !is_block_device(path) {
            return Err(FileError::NoDevice { path: path.into() });
        }
        let device = Self::open_with(path, &crate::candidate::exclusively())?;
        crate::twins::claim(path, device).map_err(|cause| FileError::Io { path: path.into(), cause })
    }

    /// Opens a file or block device for a node, and creates a file if there is neither.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        if is_block_device(path) {
            return Self::open_device(path);
        }
        let mut options = OpenOptions::new();
        let file = Self::open_with(path, options.read(true).write(true).create(true).mode(0o600))?;
        sync_name(path).map_err(|cause| FileError::Io { path: path.into(), cause })?;
        Ok(file)
    }

    /// Like [`Self::open`], but creates nothing: the file's drive may not be mounted.
    pub fn open_existing(path: &Path) -> Result<Self, FileError> {
        if path.is_file() {
            return Self::open_with(path, OpenOptions::new().read(true).write(true));
        }
        Self::open_device(path)
    }

    /// Opens a file or block device to see whose it is. It takes no lock, so a store may be running on it.
    pub fn peek(path: &Path) -> io::Result<Self> {
        // Merely opening a pipe can block, and opening a watchdog arms it.
        if !path.is_file() && !is_block_device(path) {
            return Err(io::ErrorKind::NotFound.into());
        }
        Self::describe(File::open(path)?, path)
    }

    /// Lets [`Fault::set`] make this file fail.
    pub fn obey_faults(&mut self) {
        self.injector = Some(Injector::new(&self.path));
    }

    pub(crate) fn fault(&self) -> Option<Fault> {
        self.injector.as_ref()?.fault()
    }

    /// The size that a block device has now. `None` for a file.
    pub fn device_bytes(&self) -> io::Result<Option<u64>> {
        self.fixed_bytes.map(|_| block_device::size(&self.file)).transpose()
    }

    /// `None` if the drive cannot read it.
    pub fn first_page(&self) -> io::Result<Option<Bytes>> {
        self.page_at(0)
    }

    /// Tries pages all over the file or device, to tell a drive that can read nothing from one with bad sectors.
    pub fn has_readable_data(&self) -> io::Result<bool> {
        // The offsets double, since a new store has all its data near its start.
        let size = block_device::size(&self.file)?;
        for start in (0..).map(|power| (direct::ALIGNMENT as u64) << power).take_while(|&start| start < size)
        {
            // A file's holes are read without its drive.
            let data = self
                .fixed_bytes
                .map_or_else(|| seek(&self.file, rustix::fs::SeekFrom::Data(start)), |_| Ok(start));
            if let Ok(offset) = data
                && self.page_at(offset - offset % direct::ALIGNMENT as u64)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn page_at(&self, offset: u64) -> io::Result<Option<Bytes>> {
        Ok(match self.execute(&Action::Read { offset, length: direct::ALIGNMENT })? {
            Outcome::Read(bytes) => Some(bytes),
            _ => None,
        })
    }

    /// Opens a stopped node's file, to inspect it.
    pub fn open_read_only(path: &Path) -> Result<Self, FileError> {
        Self::open_with(path, crate::candidate::exclusively().write(false))
    }

    /// A block device that was not set aside is formatted only if all of it is blank, and that can take hours to read.
    /// This does one short step of that read ahead of the recovery. Returns whether to call it again.
    pub fn read_on_while_blank(&mut self) -> bool {
        let extend = |bytes| crate::candidate::extend_blank_part(&self.file, bytes, self.blank_bytes);
        let Some(blank_bytes) = self.fixed_bytes.and_then(extend) else { return false };
        self.blank_bytes = blank_bytes;
        true
    }

    /// Counts what was found blank through another handle, if that is of the same device.
    pub fn adopt_blank_part(&mut self, other: &Self) {
        // A device that is pulled loses its size, even if another gets its number.
        let identity =
            |it: &Self| Some((it.file.metadata().ok()?.rdev(), block_device::size(&it.file).ok()?));
        if identity(self).is_some_and(|own| identity(other) == Some(own)) {
            self.blank_bytes = other.blank_bytes;
        }
    }

    /// Whether the next start would not find this file. Fails if the file or device has shrunk, which no
    /// store makes it do.
    pub fn displaced(&self) -> io::Result<Option<Displaced>> {
        let bytes = block_device::size(&self.file)?;
        let largest = self.largest_bytes.fetch_max(bytes, Ordering::Relaxed);
        if bytes < self.fixed_bytes.unwrap_or(largest) {
            return Err(io::Error::other(format!(
                "{} has shrunk from {largest} to {bytes} bytes",
                self.path.display()
            )));
        }
        displaced(&self.file, &self.path)
    }

    /// Empties a file that was truncated to nothing under its store, which must have been closed since. What the store
    /// wrote before it noticed would otherwise pass for a stranger's data.
    pub fn drop_writes_after_truncation(&self) -> io::Result<()> {
        let has_shrunk = block_device::size(&self.file)? < self.largest_bytes.load(Ordering::Relaxed);
        if self.fixed_bytes.is_none()
            && has_shrunk
            && self.first_page()?.is_some_and(|page| page.iter().all(|&byte| byte == 0))
        {
            self.file.set_len(0)?;
        }
        Ok(())
    }

    /// Whether this is a file that the next start would not find. A device keeps its data wherever it is.
    pub fn has_left_its_place(&self) -> io::Result<bool> {
        Ok(self.fixed_bytes.is_none() && displaced(&self.file, &self.path)?.is_some())
    }

    fn open_with(path: &Path, options: &OpenOptions) -> Result<Self, FileError> {
        let failed = |cause| FileError::Io { path: path.into(), cause };
        let file = options.open(path).map_err(|cause| match cause.kind() {
            io::ErrorKind::ResourceBusy => FileError::InUse { path: path.into() },
            _ => failed(cause),
        })?;
        // A device is opened exclusively instead. A lock on it would hold up udev, and so every `udevadm settle`.
        let is_device = file.metadata().map_err(failed)?.file_type().is_block_device();
        match if is_device { Ok(()) } else { file.try_lock() } {
            Ok(()) => Self::describe(file, path).map_err(failed),
            Err(TryLockError::WouldBlock) => Err(FileError::InUse { path: path.into() }),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    fn describe(file: File, path: &Path) -> io::Result<Self> {
        let is_device = file.metadata()?.file_type().is_block_device();
        if is_device {
            block_device::check(&file)?;
        }
        let bytes = block_device::size(&file)?;
        // A device's node lives on a tmpfs too, which says nothing about the device.
        let in_memory = !is_device && rustix::fs::fstatfs(&file)?.f_type == TMPFS_MAGIC;
        if !in_memory {
            direct::bypass_page_cache(&file)?;
        }
        Ok(Self {
            file,
            fixed_bytes: is_device.then_some(bytes),
            largest_bytes: AtomicU64::new(bytes),
            blank_bytes: 0,
            in_memory,
            injector: None,
            path: path.into(),
        })
    }

    /// Why a write has failed. A store writes only where it has been granted space, so it cannot wait for more.
    pub(crate) fn failed_write(&self, error: io::Error) -> io::Error {
        match (is_no_space(&error), self.fixed_bytes) {
            (false, _) => error,
            (true, Some(_)) => block_device::ended_early(),
            (true, None) => io::Error::other(
                "its file system is full, and refuses even the space that it has granted; free some",
            ),
        }
    }

    /// How a read ends that has filled this much of a zeroed buffer.
    pub(crate) fn finish_read(&self, buffer: AlignedBuffer, count: usize) -> io::Result<Outcome> {
        if self.fixed_bytes.is_some() && count < buffer.len() {
            return Err(block_device::ended_early());
        }
        Ok(Outcome::Read(buffer.into()))
    }

    /// Whether the file is on a tmpfs, so that no operation ever waits for a drive.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.in_memory
    }

    /// Never true of a file, whose file system may have to record each durable write.
    pub(crate) fn is_write_through(&self) -> bool {
        self.fixed_bytes.is_some() && block_device::is_write_through(&self.file)
    }

    pub(crate) fn as_file(&self) -> &File {
        &self.file
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Like [`Device::perform`], from any thread. A lack of space is an outcome here, and no error.
    pub fn execute(&self, action: &Action) -> io::Result<Outcome> {
        if self.injector.as_ref().is_some_and(Injector::fails) {
            return if matches!(action, Action::Read { .. }) {
                failed_read(Errno::IO)
            } else {
                Err(Errno::IO.into())
            };
        }
        match action {
            Action::Read { offset, length } => return self.read(*offset, *length),
            Action::Write { offset, parts, is_durable } => {
                self.write(*offset, parts, *is_durable).map_err(|error| self.failed_write(error))?;
            }
            Action::Grow { offset, length } => return self.grow(*offset..offset + length, true),
            // A drive that cannot discard keeps the bytes, and the store reuses their space all the same.
            Action::Discard { offset, length } => _ = block_device::discard(&self.file, *offset, *length),
            Action::Sync if self.in_memory => {}
            Action::Sync => self.file.sync_data()?,
        }
        Ok(Outcome::Done)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Outcome> {
        if !self.in_memory {
            let found = direct::read_counted(&self.file, offset, length)?;
            return found.map_or(Ok(Outcome::Unreadable), |(buffer, count)| self.finish_read(buffer, count));
        }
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

    fn write(&self, mut offset: u64, parts: &[Bytes], is_durable: bool) -> io::Result<()> {
        let aligned = (!self.in_memory).then(|| direct::aligned(parts));
        let mut slices: SmallVec<[_; 4]> =
            aligned.as_deref().unwrap_or(parts).iter().map(|part| IoSlice::new(part)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = rustix::io::retry_on_intr(|| {
                rustix::io::pwritev2(&self.file, rest, offset, write_flags(is_durable))
            })?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += written as u64;
            IoSlice::advance_slices(&mut rest, written);
        }
        Ok(())
    }

    /// Allocates one part of a growth.
    ///
    /// A refused `fallocate` keeps what it has got, which is all that the file system had. So the file gets its new size
    /// only after the last part, and what lies beyond the old one is given back otherwise.
    pub(crate) fn grow(&self, part: Range<u64>, is_last: bool) -> io::Result<Outcome> {
        let (size, length) = (block_device::size(&self.file)?, part.end - part.start);
        let allocate = || rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, part.start, length);
        let allocated = rustix::io::retry_on_intr(allocate);
        if part.end > size && (is_last || allocated.is_err()) {
            self.file.set_len(if allocated.is_ok() { part.end } else { size })?;
        }
        match allocated {
            Ok(()) => Ok(Outcome::Done),
            Err(errno) if is_no_space(&errno.into()) => Ok(Outcome::NoSpace),
            Err(Errno::OPNOTSUPP) => {
                Err(io::Error::other("its file system cannot allocate space ahead; use ext4 or XFS"))
            }
            Err(errno) => Err(errno.into()),
        }
    }
}

pub(crate) fn write_flags(is_durable: bool) -> ReadWriteFlags {
    if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() }
}

pub fn is_block_device(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| found.file_type().is_block_device())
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
            Outcome::NoSpace => Err(Errno::NOSPC.into()),
            outcome => Ok(outcome),
        }
    }

    fn read_all(&mut self, ranges: &[Range<u64>]) -> io::Result<Vec<Outcome>> {
        let read = |share: &[Range<u64>]| -> Vec<_> {
            share.iter().map(|it| self.execute(&Action::read(it))).collect()
        };
        if self.in_memory || ranges.len() <= READS_A_THREAD {
            return read(ranges).into_iter().collect();
        }
        thread::scope(|scope| {
            let shares = ranges.chunks(ranges.len().div_ceil(MAX_READ_THREADS).max(READS_A_THREAD));
            let spawn = |share| thread::Builder::new().spawn_scoped(scope, move || read(share));
            let threads = shares.map(spawn).collect::<io::Result<Vec<_>>>()?;
            threads.into_iter().flat_map(|thread| thread.join().expect("a read does not panic")).collect()
        })
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.fixed_bytes
    }

    /// After a reboot the device's name may lead to another drive than the one that was offered.
    fn may_be_formatted(&self) -> io::Result<bool> {
        self.fixed_bytes
            .map_or(Ok(true), |bytes| crate::candidate::may_be_formatted(&self.file, bytes, self.blank_bytes))
    }

    /// Found by bisection, since `lseek` refuses an offset beyond it.
    fn max_file_bytes(&self) -> u64 {
        let is_allowed = |&offset: &u64| (&self.file).seek(SeekFrom::Start(offset)).is_ok();
        (0..63).rev().fold(0, |found, bit| Some(found | 1 << bit).filter(is_allowed).unwrap_or(found))
    }
}
