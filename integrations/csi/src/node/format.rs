//! Formats a disk that is blank, or whose formatting was interrupted, and no other.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::process::Command;

use paddock_types::BLOCK_BYTES;

use super::device::Device;
use super::failed;
use super::mounts::run;
use crate::access::FileSystem;
use crate::services::Outcome;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Any file system that this driver makes has data within so many bytes of its start.
const START_BYTES: u64 = 64 << 20;
const READ_BYTES: u64 = 4 << 20;

/// A disk that `was_unwritten` when it was attached has only what this node has written since. Any other without a
/// signature is read until data is found, which takes minutes for a large blank one.
pub(super) fn format_if_blank(device: &Device, kind: FileSystem, was_unwritten: bool) -> Outcome<()> {
    let bytes = device.bytes()?;
    if !is_unfinished_xfs(device)? {
        if !has_no_signature(device)? {
            return clear_mark_after_ext4(device);
        }
        if !was_unwritten || last_data(device, 0..bytes.min(START_BYTES))?.is_some() {
            match last_data(device, 0..bytes)? {
                Some(block) if is_marked(device, block)? => return format(device, kind, block),
                Some(_) => return Ok(()),
                None => {}
            }
        }
    }
    format(device, kind, (bytes / BLOCK).saturating_sub(1) * BLOCK)
}

/// An ext4 ends before the block `marked`, until staging grows it. A new disk has nothing to discard.
fn format(device: &Device, kind: FileSystem, marked: u64) -> Outcome<()> {
    match kind {
        FileSystem::Ext4 => {
            write(device, marked, &mark(marked))?;
            let size = format!("{}k", marked >> 10);
            run(Command::new("mkfs.ext4").args(["-qF", "-m0", "-E", "nodiscard"]).arg(&device.0).arg(size))?;
        }
        FileSystem::Xfs => run(Command::new("mkfs.xfs").args(["-qf", "-K"]).arg(&device.0))?,
    }
    clear_mark(device, marked)
}

/// The last block with data, while `mkfs.ext4` runs. That writes the superblock last, and what it has written before
/// looks just like a file system that has lost its superblock, and could be repaired.
fn mark(offset: u64) -> Vec<u8> {
    let mut block = format!("paddock-csi is formatting the {offset} bytes before this").into_bytes();
    block.resize(BLOCK_BYTES, 0);
    block
}

fn is_marked(device: &Device, offset: u64) -> Outcome<bool> {
    Ok(offset.saturating_add(BLOCK) <= device.bytes()? && read(device, offset, BLOCK_BYTES)? == mark(offset))
}

fn clear_mark(device: &Device, offset: u64) -> Outcome<()> {
    if is_marked(device, offset)? { write(device, offset, &[0; BLOCK_BYTES]) } else { Ok(()) }
}

/// A plugin that died just after `mkfs.ext4` has left its mark, which must be gone before there are files.
fn clear_mark_after_ext4(device: &Device) -> Outcome<()> {
    /// `mkfs.ext4` leaves out a last group of blocks that is too short for its tables.
    const MAX_UNUSED_BYTES: u64 = 32 << 20;
    let Some(end) = device.ext4_bytes()? else { return Ok(()) };
    let last = last_data(device, end..end.saturating_add(MAX_UNUSED_BYTES).min(device.bytes()?))?;
    last.map_or(Ok(()), |block| clear_mark(device, block))
}

/// `mkfs.xfs` writes the superblock first, and clears its field `sb_inprogress` last. Linux mounts none before that.
fn is_unfinished_xfs(device: &Device) -> Outcome<bool> {
    Ok(matches!(read(device, 0, 127)?[..], [b'X', b'F', b'S', b'B', .., 1]))
}

/// The offset of the last block that begins in the range and is not all zeroes.
fn last_data(device: &Device, range: Range<u64>) -> Outcome<Option<u64>> {
    let (first, mut end) = (range.start.min(range.end).next_multiple_of(BLOCK), range.end);
    while end > first {
        let start = first.max((end - 1) / READ_BYTES * READ_BYTES);
        let bytes = read(device, start, (end - start).try_into().map_err(failed)?)?;
        if let Some(index) = bytes.chunks(BLOCK_BYTES).rposition(|it| *it != [0; BLOCK_BYTES][..it.len()]) {
            return Ok(Some(start + index as u64 * BLOCK));
        }
        end = start;
    }
    Ok(None)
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
    use tempfile::NamedTempFile;

    use super::*;

    const BYTES: u64 = 80 << 20;
    const LAST_BLOCK: u64 = BYTES - BLOCK;
    const MAGIC_AT: u64 = 1080;
    const UUID_AT: u64 = 1128;

    fn blank() -> (NamedTempFile, Device) {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(BYTES).unwrap();
        let device = Device(file.path().into());
        (file, device)
    }

    fn is_formatted(device: &Device, was_unwritten: bool) -> bool {
        let before = read(device, UUID_AT, 16).unwrap();
        format_if_blank(device, FileSystem::Ext4, was_unwritten).unwrap();
        read(device, UUID_AT, 16).unwrap() != before
    }

    #[test]
    fn a_disk_with_one_byte_of_data_anywhere_is_not_formatted() {
        let (_file, device) = &blank();
        for offset in [5000, START_BYTES, BYTES - 1] {
            write(device, offset, &[1]).unwrap();
            assert!(!is_formatted(device, false), "{offset}");
            write(device, offset, &[0]).unwrap();
        }
        assert!(is_formatted(device, false));
    }

    #[test]
    fn a_marked_disk_is_formatted_only_if_it_has_no_file_system() {
        let (_file, device) = &blank();
        assert!(is_formatted(device, true));
        write(device, LAST_BLOCK, &mark(LAST_BLOCK)).unwrap();
        assert!(!is_formatted(device, true), "a whole file system was formatted");

        write(device, MAGIC_AT, &[0, 0]).unwrap();
        assert!(!is_formatted(device, true), "a used file system was formatted once its superblock was lost");
    }

    #[test]
    fn an_interrupted_formatting_is_repeated_although_the_disk_has_grown() {
        let (file, device) = &blank();
        assert!(is_formatted(device, true));
        for bytes in [BYTES, 2 * BYTES] {
            write(device, LAST_BLOCK, &mark(LAST_BLOCK)).unwrap();
            write(device, MAGIC_AT, &[0, 0]).unwrap();
            file.as_file().set_len(bytes).unwrap();
            assert!(is_formatted(device, true), "{bytes}");
        }
    }
}
