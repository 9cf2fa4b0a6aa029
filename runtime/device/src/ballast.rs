//! A file that holds nothing but allocated space, to give back when a write beside it gets `ENOSPC`.
//!
//! Another program can fill a file system at any moment. A node must then still finish the writes that it has
//! accepted, start again, and record that a disk is removed, and each of these needs a few new blocks.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;
use rustix::io::Errno;

/// The program that filled the file system may take whatever a write leaves over, so little is given back at a time.
const MOST_RELEASED_BYTES: u64 = 64 << 10;
const BLOCK_BYTES: u64 = 4096;
/// The file grows in steps, so that it gets back a part of its space if there is no room for all.
const STEP_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub struct Ballast {
    path: PathBuf,
    /// `None` until the file could be created.
    file: Option<File>,
    bytes: u64,
}

/// Whether a write failed only because the file system or the user's quota is full.
pub fn is_no_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Ballast {
    /// Where the ballast of this file lies.
    pub fn path_for(path: &Path) -> PathBuf {
        path.with_added_extension("ballast")
    }

    /// Takes up the ballast that an earlier process has left for this file, if any.
    pub fn beside(path: &Path) -> Self {
        let path = Self::path_for(path);
        let file = OpenOptions::new().write(true).open(&path).ok();
        // A copy of the file may have holes in place of the space.
        let found = file.as_ref().and_then(|file| file.metadata().ok());
        let bytes = found.filter(|found| found.blocks() * 512 >= found.len()).map_or(0, |found| found.len());
        Self { path, file, bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Brings the ballast as close to this size as the file system allows. Says whether space was lacking.
    ///
    /// Any other failure, such as that of a file system that cannot allocate ahead, only leaves it smaller.
    #[must_use]
    pub fn resize(&mut self, wanted: u64) -> bool {
        if wanted < self.bytes {
            self.truncate(wanted);
        }
        self.grow(wanted).is_err_and(|error| is_no_space(&error))
    }

    /// Gives back room for a write of this size, or for a part of it. Says whether there was any to give.
    /// The caller tries its write again, and comes back if that was not enough.
    #[must_use]
    pub fn release(&mut self, bytes: u64) -> bool {
        let released = bytes.clamp(1, MOST_RELEASED_BYTES).next_multiple_of(BLOCK_BYTES);
        self.bytes > 0 && self.truncate(self.bytes.saturating_sub(released))
    }

    fn grow(&mut self, wanted: u64) -> io::Result<()> {
        while self.bytes < wanted {
            let file = match &mut self.file {
                Some(file) => file,
                absent => absent.insert(
                    OpenOptions::new()
                        .write(true)
                        .create(true)
                        .truncate(true)
                        .mode(0o600)
                        .open(&self.path)?,
                ),
            };
            let step = STEP_BYTES.min(wanted - self.bytes);
            match rustix::fs::fallocate(&*file, FallocateFlags::empty(), self.bytes, step) {
                Ok(()) => self.bytes += step,
                Err(Errno::INTR) => {}
                Err(errno) => {
                    // A step that fails may keep what it got, which would then be neither free nor counted.
                    self.truncate(self.bytes);
                    return Err(errno.into());
                }
            }
        }
        Ok(())
    }

    fn truncate(&mut self, bytes: u64) -> bool {
        let is_done = self.file.as_ref().is_some_and(|file| file.set_len(bytes).is_ok());
        if is_done {
            self.bytes = bytes;
        }
        is_done
    }
}
