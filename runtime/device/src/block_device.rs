//! What a block device has that a file has not: a size, a size of sector, and a command to discard.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use paddock_store_api::PAGE_BYTES;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

use crate::serial::sys_folder;

/// The model that a gateway names over NVMe/TCP.
const MAPPED_MODEL: &str = "Paddock";
const BLKDISCARD: Opcode = opcode::none(0x12, 119);

/// A store reads and writes single pages, past the page cache, and a device can do nothing smaller than a sector.
#[derive(Debug, thiserror::Error)]
#[error(
    "its sectors have {0} bytes, and a store needs sectors of at most {PAGE_BYTES}; nothing was changed\n  \
     next:  format the drive with smaller sectors, or use another"
)]
struct LargeSectors(u32);

/// Fails with [`io::ErrorKind::Unsupported`] if no store can use the device.
pub(crate) fn check(device: &File) -> io::Result<()> {
    check_model(&sys_folder(device.metadata()?.rdev()))?;
    let bytes = rustix::fs::ioctl_blksszget(device)?;
    if bytes as usize > PAGE_BYTES {
        return Err(io::Error::new(io::ErrorKind::Unsupported, LargeSectors(bytes)));
    }
    Ok(())
}

/// A mapped disk may get the name of a drive that has been pulled, and a new one is as blank as a replacement.
fn check_model(folder: &Path) -> io::Result<()> {
    let is_mapped = |file| fs::read_to_string(folder.join(file)).is_ok_and(|it| it.trim() == MAPPED_MODEL);
    // A partition has the model of its whole device.
    if is_mapped("device/model") || is_mapped("../device/model") {
        let message = "it is a mapped disk of Paddock's, and no drive; nothing was changed";
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok(())
}

/// Whether the kernel sends this block device no flushes, because its finished writes are durable.
pub(crate) fn is_write_through(device: &File) -> bool {
    let Ok(folder) = device.metadata().map(|found| sys_folder(found.rdev())) else { return false };
    // A partition has the queue of its whole device.
    let setting = |queue| fs::read_to_string(folder.join(queue).join("write_cache"));
    setting("queue").or_else(|_| setting("../queue")).is_ok_and(|mode| mode.trim() == "write through")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapped_disk_is_no_drive() {
        let sys = tempfile::tempdir().unwrap();
        fs::create_dir(sys.path().join("device")).unwrap();
        let partition = sys.path().join("nvme0n1p1");
        fs::create_dir(&partition).unwrap();
        check_model(sys.path()).unwrap();
        for (model, is_drive) in [("Paddock    \n", false), ("QEMU NVMe Ctrl\n", true)] {
            fs::write(sys.path().join("device/model"), model).unwrap();
            assert_eq!(check_model(sys.path()).is_ok(), is_drive);
            assert_eq!(check_model(&partition).is_ok(), is_drive);
        }
    }
}
