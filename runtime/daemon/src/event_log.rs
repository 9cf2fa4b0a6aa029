//! The event log on the drive: a current file and a spare one.
//!
//! Both keep their space allocated. A full file system is often cured by removing a disk, and that removal must be
//! logged before it frees anything.
//!
//! A snapshot is written over the spare file, and the two files then exchange their names. Truncating a file would hand
//! its blocks to whichever program is filling the file system, so the rest of its old contents is overwritten with
//! padding instead.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use paddock_consensus::padding;
use rustix::fs::{Advice, CWD, FallocateFlags, RenameFlags};
use rustix::io::Errno;

/// More than the log grows between two snapshots. Each file is allocated this much, plus twice the last snapshot.
const GROWTH_BYTES: u64 = 5 << 20;
const PAGE_BYTES: usize = 4096;

pub(crate) struct EventLog {
    path: PathBuf,
    /// What the file must contain, without its padding. A scrub compares the file with this.
    contents: Vec<u8>,
    snapshot_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Scrubbed {
    Intact,
    Repaired,
}

/// The log without its padding. Empty if there is no log.
fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        outcome => outcome?,
    };
    // A process that was killed may have left bytes unsynced. The caller treats all that it reads as durable.
    File::open(path)?.sync_data()?;
    paddock_durable::sync_name(path)?;
    let last = (0..bytes.len()).rfind(|&offset| bytes[offset] != padding(offset));
    bytes.truncate(last.map_or(0, |last| last + 1));
    Ok(bytes)
}

pub(crate) fn spare_path(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

impl EventLog {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let contents = read(&path)?;
        Ok(Self { path, snapshot_bytes: contents.len() as u64, contents })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn contents(&self) -> &[u8] {
        &self.contents
    }

    /// Allocates space beyond the end of both files, as far as the file system allows.
    pub(crate) fn preallocate(&self) {
        let wanted = GROWTH_BYTES + 2 * self.snapshot_bytes;
        let files = [OpenOptions::new().write(true).open(&self.path), self.open_spare()];
        for file in files.into_iter().flatten() {
            if file.metadata().is_ok_and(|found| found.blocks() * 512 < wanted) {
                let _ = rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, wanted);
            }
        }
    }

    /// After `ENOSPC` the log may end in a torn frame. The caller must then repeat the same call, which overwrites it.
    pub(crate) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(&self.path)?;
        file.write_all_at(bytes, self.contents.len() as u64)?;
        // A failed sync may have lost anything. Wrapping the error keeps it from passing for an `ENOSPC` to be retried.
        file.sync_data().map_err(io::Error::other)?;
        self.contents.extend(bytes);
        Ok(())
    }

    /// Replaces the whole log atomically: after a power cut it is the old log or the new one. After `ENOSPC` it is the old.
    pub(crate) fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.rewrite(bytes)?;
        (self.contents, self.snapshot_bytes) = (bytes.to_vec(), bytes.len() as u64);
        Ok(())
    }

    /// Reads the log back from the drive, and writes it again if it is damaged or unreadable.
    ///
    /// Nothing else reads the file while the node runs. Without scrubs, damage would build up on one voter after another.
    /// It would show only when a power cut restarts them all, too late for any of them to repair the others.
    pub(crate) fn scrub(&self) -> io::Result<Scrubbed> {
        if let Ok(file) = File::open(&self.path) {
            let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
        }
        if read(&self.path).is_ok_and(|found| found == self.contents) {
            return Ok(Scrubbed::Intact);
        }
        self.rewrite(&self.contents).map(|()| Scrubbed::Repaired)
    }

    fn rewrite(&self, bytes: &[u8]) -> io::Result<()> {
        let (file, spare) = (self.open_spare()?, spare_path(&self.path));
        let old_length = file.metadata()?.len().try_into().map_err(io::Error::other)?;
        // To write a part of a page the kernel reads it first, which fails if it is the page that a scrub found bad.
        let length = bytes.len().max(old_length).next_multiple_of(PAGE_BYTES);
        let padded: Vec<u8> = bytes.iter().copied().chain((bytes.len()..length).map(padding)).collect();
        file.write_all_at(&padded, 0)?;
        file.sync_all()?;
        match rustix::fs::renameat_with(CWD, &spare, CWD, &self.path, RenameFlags::EXCHANGE) {
            // There is no log yet, or the file system cannot exchange names.
            Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => fs::rename(&spare, &self.path)?,
            outcome => outcome?,
        }
        // This error must not be retried either. The drive may still have the old names, so a second attempt would
        // overwrite the file that a restart would take for the log.
        paddock_durable::sync_name(&self.path).map_err(io::Error::other)
    }

    fn open_spare(&self) -> io::Result<File> {
        OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(spare_path(&self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scrub_repairs_a_log_that_was_damaged_while_it_was_open() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events");
        let mut log = EventLog::open(path.clone()).unwrap();
        log.replace(&[1; 100]).unwrap();
        log.append(&[2; 100]).unwrap();
        for offset in [0, 150, 250] {
            assert_eq!(log.scrub().unwrap(), Scrubbed::Intact);
            OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&[7], offset).unwrap();
            assert_eq!(log.scrub().unwrap(), Scrubbed::Repaired);
        }
        log.append(&[3; 100]).unwrap();
        assert_eq!(read(&path).unwrap(), [[1; 100], [2; 100], [3; 100]].concat());
    }

    #[test]
    fn a_last_sector_that_rots_to_zeroes_or_ones_does_not_pass_for_padding() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events");
        for rot in [0, 0xFF] {
            EventLog::open(path.clone()).unwrap().replace(&[1; 700]).unwrap();
            OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&[rot; 512], 512).unwrap();
            assert!(read(&path).unwrap().len() > 700);
        }
    }

    #[test]
    fn a_shorter_snapshot_shows_nothing_of_an_older_log_and_frees_no_block() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events");
        let mut log = EventLog::open(path.clone()).unwrap();
        log.replace(&[1; 9000]).unwrap();
        log.preallocate();
        for (snapshot, length) in [(2, 7000), (3, 10), (4, 5)] {
            log.replace(&vec![snapshot; length]).unwrap();
            log.append(&[padding(length), 0]).unwrap();
            log = EventLog::open(path.clone()).unwrap();
            log.append(&[9]).unwrap();
            assert_eq!(read(&path).unwrap(), [vec![snapshot; length], vec![padding(length), 0, 9]].concat());
            for file in [&path, &spare_path(&path)] {
                assert!(file.metadata().unwrap().blocks() * 512 >= GROWTH_BYTES);
            }
        }
    }
}
