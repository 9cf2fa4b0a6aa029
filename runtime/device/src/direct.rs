//! Direct I/O, which goes past the page cache.
//!
//! The page cache misleads in two ways. Linux keeps a page that it has failed to write, marked as clean, so a
//! later process would read what the drive never got. And it reads many pages at once, so one bad sector
//! would fail its neighbours too.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use rustix::fs::{Advice, OFlags};
use smallvec::SmallVec;

/// Direct I/O wants its memory, offsets and lengths aligned as the device's blocks are.
pub const ALIGNMENT: usize = 4096;
const MIN_UNCOPIED_BYTES: usize = 16 << 10;

/// Makes the file durable, and has every later read show what the drive holds.
///
/// Where the file system refuses direct I/O, the cache is emptied and reads no further ahead instead.
pub fn bypass_page_cache(file: &File) -> io::Result<()> {
    // A process that was killed may have left writes in the page cache, or in the drive's.
    file.sync_data()?;
    let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
    for advice in [Advice::DontNeed, Advice::Random] {
        let _ = rustix::fs::fadvise(file, 0, None, advice);
    }
    Ok(())
}

/// The same bytes, in pieces that direct I/O accepts. Each part must be whole pages.
///
/// A part that is aligned stays where it is, if it is long or stands alone. The others are copied together, which takes the kernel less time than
/// many short pieces would.
pub(crate) fn aligned(parts: &[Bytes]) -> SmallVec<[Bytes; 1]> {
    let piece = |parts: &[Bytes]| match parts {
        [part] if is_aligned(part) => part.clone(),
        _ => AlignedBuffer::concat(parts).into(),
    };
    parts.chunk_by(|one, next| !needs_no_copy(one) && !needs_no_copy(next)).map(piece).collect()
}

pub(crate) fn needs_no_copy(part: &Bytes) -> bool {
    part.len() >= MIN_UNCOPIED_BYTES && is_aligned(part)
}

pub(crate) fn is_aligned(part: &Bytes) -> bool {
    part.as_ptr().addr().is_multiple_of(ALIGNMENT)
}

/// A buffer that direct I/O accepts.
#[derive(Debug, Default)]
pub struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn zeroed(length: usize) -> Self {
        Self::with_capacity(length).padded(length)
    }

    fn concat(parts: &[Bytes]) -> Self {
        let mut buffer = Self::with_capacity(parts.iter().map(Bytes::len).sum());
        for part in parts {
            buffer.bytes.extend_from_slice(part);
        }
        buffer
    }

    /// Empty, with room for `length` bytes.
    pub(crate) fn with_capacity(length: usize) -> Self {
        let mut bytes: Vec<u8> = Vec::with_capacity(length + ALIGNMENT);
        let start = bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        bytes.resize(start, 0);
        Self { bytes, start }
    }

    /// Where the next bytes go.
    pub(crate) fn end(&mut self) -> *mut u8 {
        self.bytes.spare_capacity_mut().as_mut_ptr().cast()
    }

    /// # Safety
    ///
    /// So many bytes must have been written at [`Self::end`].
    #[expect(unsafe_code, reason = "zeroing a buffer takes as long as checking what is read into it")]
    pub(crate) unsafe fn extend_over(&mut self, count: usize) {
        // SAFETY: the caller vouches for those bytes.
        unsafe { self.bytes.set_len(self.bytes.len() + count) }
    }

    /// Fills the buffer up with zeroes, to at most the length that it has room for.
    pub(crate) fn padded(mut self, length: usize) -> Self {
        self.bytes.resize(self.start + length, 0);
        self
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

impl From<AlignedBuffer> for Bytes {
    fn from(buffer: AlignedBuffer) -> Self {
        Self::from(buffer.bytes).slice(buffer.start..)
    }
}

/// Reads whole pages. What lies beyond the end of the file reads as zeroes. `None` if the medium is bad there.
pub fn read_pages(file: &File, offset: u64, length: usize) -> io::Result<Option<AlignedBuffer>> {
    Ok(read_counted(file, offset, length)?.map(|(buffer, _)| buffer))
}

/// Like [`read_pages`], and also says how many bytes the file had there.
pub(crate) fn read_counted(
    file: &File,
    offset: u64,
    length: usize,
) -> io::Result<Option<(AlignedBuffer, usize)>> {
    let (mut buffer, mut done) = (AlignedBuffer::zeroed(length), 0);
    while done < length {
        match rustix::io::retry_on_intr(|| rustix::io::pread(file, &mut buffer[done..], offset + done as u64))
        {
            Ok(count) if count == 0 || count % ALIGNMENT != 0 => return Ok(Some((buffer, done + count))),
            Ok(count) => done += count,
            Err(errno) => return crate::file::failed_read(errno).map(|_| None),
        }
    }
    Ok(Some((buffer, done)))
}
