//! The event log's two files. Both stay allocated, because removing a disk must be logged before it frees anything.
//!
//! A snapshot is written over the spare file, and the two then exchange their names. Truncating a file would hand
//! its blocks to whichever program is filling the file system, so what is left of its old contents is padded instead.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use paddock_group::PADDING;
use rustix::fs::{CWD, FallocateFlags, RenameFlags};
use rustix::io::Errno;

use crate::durable;

/// More than the log grows between two snapshots. Each file has room for a snapshot of twice the size besides.
const GROWTH_BYTES: u64 = 5 << 20;

pub(crate) struct EventLog {
    path: PathBuf,
    /// Where the next append goes.
    end: u64,
    snapshot_bytes: u64,
}

/// The log without its padding. Empty if there is no log.
pub(crate) fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        outcome => outcome?,
    };
    // A process that was killed may have left bytes unsynced. They count as durable from here on.
    File::open(path)?.sync_data()?;
    durable::sync_name(path)?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte != PADDING).map_or(0, |last| last + 1));
    Ok(bytes)
}

pub(crate) fn spare_path(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

impl EventLog {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let end = read(&path)?.len() as u64;
        Ok(Self { path, end, snapshot_bytes: end })
    }

    /// Allocates room beyond the end of both files, as far as the file system allows.
    pub(crate) fn reserve(&self) {
        let wanted = GROWTH_BYTES + 2 * self.snapshot_bytes;
        let files = [OpenOptions::new().write(true).open(&self.path), self.open_spare()];
        for file in files.into_iter().flatten() {
            if file.metadata().is_ok_and(|found| found.blocks() * 512 < wanted) {
                let _ = rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, wanted);
            }
        }
    }

    /// After `ENOSPC` the log ends in a torn frame, and only the same call may follow.
    pub(crate) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(&self.path)?;
        file.write_all_at(bytes, self.end)?;
        // Nobody knows what a failed sync has lost, so it must not pass for a lack of space that can be waited out.
        file.sync_data().map_err(io::Error::other)?;
        self.end += bytes.len() as u64;
        Ok(())
    }

    /// In one step, so that the log is the old or the new whenever the power goes. After `ENOSPC` it is the old.
    pub(crate) fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (file, spare) = (self.open_spare()?, spare_path(&self.path));
        let mut padded = bytes.to_vec();
        padded.resize(bytes.len().max(file.metadata()?.len().try_into().map_err(io::Error::other)?), PADDING);
        file.write_all_at(&padded, 0)?;
        file.sync_all()?;
        match rustix::fs::renameat_with(CWD, &spare, CWD, &self.path, RenameFlags::EXCHANGE) {
            // There is no log yet, or the file system cannot exchange names.
            Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => fs::rename(&spare, &self.path)?,
            outcome => outcome?,
        }
        // A second try would overwrite the file that the drive may still know as the log.
        durable::sync_name(&self.path).map_err(io::Error::other)?;
        (self.end, self.snapshot_bytes) = (bytes.len() as u64, bytes.len() as u64);
        Ok(())
    }

    fn open_spare(&self) -> io::Result<File> {
        OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(spare_path(&self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shorter_snapshot_shows_nothing_of_an_older_log_and_frees_no_block() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events");
        let mut log = EventLog::open(path.clone()).unwrap();
        log.replace(&[1; 9000]).unwrap();
        log.reserve();
        for (snapshot, length) in [(2, 7000), (3, 10), (4, 5)] {
            log.replace(&vec![snapshot; length]).unwrap();
            log.append(&[PADDING, 0]).unwrap();
            log = EventLog::open(path.clone()).unwrap();
            log.append(&[9]).unwrap();
            assert_eq!(read(&path).unwrap(), [vec![snapshot; length], vec![PADDING, 0, 9]].concat());
            for file in [&path, &spare_path(&path)] {
                assert!(file.metadata().unwrap().blocks() * 512 >= GROWTH_BYTES);
            }
        }
    }
}
