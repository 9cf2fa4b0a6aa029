//! A block device that is being offered to a node, before any store is on it.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use crate::block_device;
use crate::direct::{ALIGNMENT, AlignedBuffer};

/// Partition tables, file systems, RAID and volume managers all leave their signatures this near an end.
pub(crate) const END_BYTES: usize = 1 << 20;
/// Shows that the operator has given the device to a node. Nothing else tells it from one that is blank only at its ends.
pub(crate) const MARK: &[u8] = b"This device is set aside for a Paddock store.";
/// Just beyond the part in which a store is looked for.
pub(crate) const MARK_OFFSET: usize = 128 << 10;
/// A hard disk reads this much in a second or two.
const STEP_BYTES: u64 = 256 << 20;
/// Enough for a store's own records and a little data.
pub const MIN_DEVICE_BYTES: u64 = 256 << 20;

/// While this value exists, nothing can mount the device and no node can open it.
#[derive(Debug)]
pub struct Candidate {
    path: PathBuf,
    file: File,
    bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum CandidateError {
    #[error("{0} is not a block device\n  next:  to store in a file, name its folder instead")]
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
        let file = exclusively().open(path).map_err(failed)?;
        block_device::check(&file).map_err(failed)?;
        let file = crate::twins::claim(path, file).map_err(failed)?;
        let bytes = block_device::size(&file).map_err(failed)?;
        if bytes < MIN_DEVICE_BYTES {
            return Err(CandidateError::TooSmall(path.into()));
        }
        Ok(Self { path: path.into(), file, bytes })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_blank(&self) -> Result<bool, CandidateError> {
        let ends = read_ends(&self.file, self.bytes).map_err(|cause| self.failed(cause))?;
        Ok(ends != Ends::Used)
    }

    /// Zeroes both ends of the device, and leaves the mark that lets a node format it. The rest stays until it is
    /// overwritten, and no store reads it.
    pub fn set_aside(&self) -> Result<(), CandidateError> {
        let (mut first, last) = (vec![0; END_BYTES], vec![0; END_BYTES]);
        first[MARK_OFFSET..][..MARK.len()].copy_from_slice(MARK);
        let mut parts = [first, last].into_iter().zip(ends(self.bytes));
        let written = parts.try_for_each(|(end, offset)| self.file.write_all_at(&end, offset));
        written.and_then(|()| self.file.sync_all()).map_err(|cause| self.failed(cause))
    }

    fn failed(&self, cause: io::Error) -> CandidateError {
        CandidateError::Io { path: self.path.clone(), cause }
    }
}

/// What the two ends of a device hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ends {
    Blank,
    /// Nothing but [`MARK`].
    Marked,
    Used,
}

/// Whether the operator has set the device aside for a store, or else it holds nothing at all. Its first `blank_bytes`
/// have been read already.
pub(crate) fn may_be_formatted(device: &File, bytes: u64, blank_bytes: u64) -> io::Result<bool> {
    match read_ends(device, bytes)? {
        Ends::Blank => is_blank(device, blank_bytes..bytes),
        ends => Ok(ends == Ends::Marked),
    }
}

/// Reads one step further into a device that is blank at both ends. Returns how many bytes are then known to be blank,
/// or `None` if [`may_be_formatted`] has little left to do. That also reports any error.
pub(crate) fn extend_blank_part(device: &File, bytes: u64, blank_bytes: u64) -> Option<u64> {
    if read_ends(device, bytes).ok()? != Ends::Blank {
        return None;
    }
    if blank_bytes == 0 {
        tracing::warn!(
            "the device was not set aside for a store, so all of it is read to see that it is empty; to skip that, \
             run paddock drive replace or, on a node with one drive, paddock node replace-drive"
        );
    }
    let end = blank_bytes + STEP_BYTES;
    (end <= bytes && is_blank(device, blank_bytes..end).ok()?).then_some(end)
}

/// Reads whole MiB only. A device's last end covers what is left over.
fn is_blank(device: &File, range: Range<u64>) -> io::Result<bool> {
    let mut part = AlignedBuffer::zeroed(END_BYTES);
    for number in range.start / END_BYTES as u64..range.end / END_BYTES as u64 {
        device.read_exact_at(&mut part, number * END_BYTES as u64)?;
        if !is_zero(&part) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_ends(device: &File, bytes: u64) -> io::Result<Ends> {
    let (mut end, mut found) = (AlignedBuffer::zeroed(END_BYTES), Ends::Blank);
    for offset in ends(bytes) {
        device.read_exact_at(&mut end, offset)?;
        let mark = &mut end[MARK_OFFSET..][..MARK.len()];
        if offset == 0 && mark == MARK {
            mark.fill(0);
            found = Ends::Marked;
        }
        if !is_zero(&end) {
            return Ok(Ends::Used);
        }
    }
    Ok(found)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(ALIGNMENT).all(|page| page == &[0; ALIGNMENT][..page.len()])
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
