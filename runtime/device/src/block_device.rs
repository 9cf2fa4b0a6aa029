//! What a block device has that a file has not: a size, a size of sector, and a command to discard.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};

use paddock_store_api::PAGE_BYTES;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

const BLKDISCARD: Opcode = opcode::none(0x12, 119);

/// A store reads and writes single pages, past the page cache, and a device can do nothing smaller than a sector.
#[derive(Debug, thiserror::Error)]
#[error(
    "its sectors have {0} bytes, and a store needs sectors of at most {PAGE_BYTES}; nothing was changed\n  \
     next:  format the drive with smaller sectors, or use another"
)]
struct LargeSectors(u32);

/// Fails with [`io::ErrorKind::Unsupported`] if no store can use the device.
pub(crate) fn check_sectors(device: &File) -> io::Result<()> {
    let bytes = rustix::fs::ioctl_blksszget(device)?;
    if bytes as usize > PAGE_BYTES {
        return Err(io::Error::new(io::ErrorKind::Unsupported, LargeSectors(bytes)));
    }
    Ok(())
}

/// The size of a block device or file. The metadata of a device does not have it.
pub(crate) fn size(mut file: &File) -> io::Result<u64> {
    file.seek(SeekFrom::End(0))
}

/// Tells the drive that it need not keep the range. Punching a hole would have it write zeroes instead.
pub(crate) fn discard(device: &File, offset: u64, length: u64) -> io::Result<()> {
    #[expect(unsafe_code, reason = "no library call discards")]
    // SAFETY: BLKDISCARD reads an offset and a length through its pointer, and writes no memory.
    unsafe { ioctl(device, Setter::<BLKDISCARD, [u64; 2]>::new([offset, length])) }?;
    Ok(())
}

/// Beyond a device's end Linux reads nothing, and refuses writes with `ENOSPC`. A store never goes beyond the size that
/// the device had, so neither may pass for a hole in a file, or for a full file system that can be waited out.
pub(crate) fn ended_early() -> io::Error {
    io::Error::other("it has lost its size, or it is thinly provisioned and its pool is full")
}
