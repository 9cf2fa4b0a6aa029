//! Formats a disk that is blank, or whose formatting was interrupted, and no other.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use paddock_types::BLOCK_BYTES;

use super::device::Device;
use super::failed;
use super::mounts::run;
use crate::access::FileSystem;
use crate::services::Outcome;

/// How much of a disk's start must be zeroes. Reading all of a large disk would take hours.
const BLANK_BYTES: u64 = 64 << 20;
/// Begins a disk's last block while `mkfs.ext4` runs. What that has written so far looks just like a file system that
/// has lost its superblock, and could be repaired.
const MARK: &[u8] = b"paddock-csi is formatting this disk";

pub(super) fn format_if_blank(device: &Device, kind: FileSystem) -> Outcome<()> {
    let last_block = device.bytes()?.saturating_sub(BLOCK_BYTES as u64);
    if !(read(device, last_block, MARK.len())? == MARK || is_unfinished_xfs(device)? || is_blank(device)?) {
        return Ok(());
    }
    // A new disk has nothing to discard.
    match kind {
        FileSystem::Ext4 => {
            write(device, last_block, MARK)?;
            // The file system leaves the last block out, until staging grows it.
            let size = format!("{}k", last_block >> 10);
            run(Command::new("mkfs.ext4").args(["-qF", "-m0", "-E", "nodiscard"]).arg(&device.0).arg(size))?;
            write(device, last_block, &[0; MARK.len()])
        }
        FileSystem::Xfs => run(Command::new("mkfs.xfs").args(["-qf", "-K"]).arg(&device.0)),
    }
}

/// `mkfs.xfs` writes the superblock first, and clears its field `sb_inprogress` last. Linux mounts none before that.
fn is_unfinished_xfs(device: &Device) -> Outcome<bool> {
    Ok(matches!(read(device, 0, 127)?[..], [b'X', b'F', b'S', b'B', .., 1]))
}

/// `blkid` also finds nothing if it cannot read, or if the data is of a kind that it does not know.
fn is_blank(device: &Device) -> Outcome<bool> {
    const NOTHING_FOUND: i32 = 2;
    let start = read(device, 0, device.bytes()?.min(BLANK_BYTES).try_into().map_err(failed)?)?;
    let probe = Command::new("blkid").arg("--probe").arg(&device.0).output().map_err(failed)?;
    Ok(start.iter().all(|&byte| byte == 0) && probe.status.code() == Some(NOTHING_FOUND))
}

fn read(device: &Device, offset: u64, length: usize) -> Outcome<Vec<u8>> {
    let mut bytes = vec![0; length];
    File::open(&device.0).and_then(|file| file.read_exact_at(&mut bytes, offset)).map_err(failed)?;
    Ok(bytes)
}

fn write(device: &Device, offset: u64, bytes: &[u8]) -> Outcome<()> {
    let file = File::options().write(true).open(&device.0).map_err(failed)?;
    file.write_all_at(bytes, offset).and_then(|()| file.sync_all()).map_err(failed)
}
