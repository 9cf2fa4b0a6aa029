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
    if !(is_unfinished_ext4(device, last_block)? || is_unfinished_xfs(device)? || is_blank(device)?) {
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

/// `mkfs.ext4` writes the superblock last. The mark alone proves nothing: it can outlive that, or be in a pod's file.
fn is_unfinished_ext4(device: &Device, last_block: u64) -> Outcome<bool> {
    Ok(read(device, last_block, MARK.len())? == MARK && has_no_signature(device)?)
}

/// `mkfs.xfs` writes the superblock first, and clears its field `sb_inprogress` last. Linux mounts none before that.
fn is_unfinished_xfs(device: &Device) -> Outcome<bool> {
    Ok(matches!(read(device, 0, 127)?[..], [b'X', b'F', b'S', b'B', .., 1]))
}

fn is_blank(device: &Device) -> Outcome<bool> {
    let start = read(device, 0, device.bytes()?.min(BLANK_BYTES).try_into().map_err(failed)?)?;
    Ok(start.iter().all(|&byte| byte == 0) && has_no_signature(device)?)
}

/// `blkid` also finds nothing if it cannot read, or if the data is of a kind that it does not know.
fn has_no_signature(device: &Device) -> Outcome<bool> {
    const NOTHING_FOUND: i32 = 2;
    let probe = Command::new("blkid").arg("--probe").arg(&device.0).output().map_err(failed)?;
    Ok(probe.status.code() == Some(NOTHING_FOUND))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_disk_is_formatted_only_if_it_has_no_file_system() {
        const BYTES: u64 = 16 << 20;
        const MAGIC_AT: u64 = 1080;
        const UUID_AT: u64 = 1128;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(BYTES).unwrap();
        let device = &Device(file.path().into());
        let mark_and_stage = || {
            write(device, BYTES - BLOCK_BYTES as u64, MARK).unwrap();
            format_if_blank(device, FileSystem::Ext4).unwrap();
            read(device, UUID_AT, 16).unwrap()
        };
        let first = mark_and_stage();
        assert_eq!(mark_and_stage(), first, "a whole file system was formatted");

        write(device, MAGIC_AT, &[0, 0]).unwrap();
        assert_ne!(mark_and_stage(), first, "an interrupted formatting was not repeated");
    }
}
