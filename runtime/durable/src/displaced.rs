//! Finds out that a path no longer leads to the file that was opened through it.
//!
//! Reads and writes of an open file go on working after it is deleted, renamed, replaced or mounted over. Only the next
//! start would notice.

use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::{fmt, io, process};

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags, statx};

/// No times are asked for, since Linux would then record that of the file's very next write.
const FIELDS: StatxFlags = StatxFlags::TYPE.union(StatxFlags::INO).union(StatxFlags::NLINK);

/// An open file, folder or block device that its path does not lead to. It displays what to do about that.
#[derive(Debug, PartialEq, Eq)]
pub struct Displaced {
    path: PathBuf,
    kind: Kind,
}

#[derive(Debug, PartialEq, Eq)]
enum Kind {
    Moved,
    DeletedFolder,
    /// Its contents last for as long as this descriptor is open.
    DeletedFile(RawFd),
}

/// Fails only if the open file itself cannot be examined.
pub fn displaced(file: &File, path: &Path) -> io::Result<Option<Displaced>> {
    let open = statx(file, "", AtFlags::EMPTY_PATH, FIELDS)?;
    if statx(CWD, path, AtFlags::empty(), FIELDS).is_ok_and(|found| identity(&found) == identity(&open)) {
        return Ok(None);
    }
    let kind = match (open.stx_nlink, type_of(&open)) {
        (0, FileType::Directory) => Kind::DeletedFolder,
        (0, FileType::RegularFile) => Kind::DeletedFile(file.as_raw_fd()),
        _ => Kind::Moved,
    };
    Ok(Some(Displaced { path: path.into(), kind }))
}

/// A block device is the same through any of its nodes.
fn identity(found: &Statx) -> (u32, u32, Option<u64>) {
    if type_of(found) == FileType::BlockDevice {
        (found.stx_rdev_major, found.stx_rdev_minor, None)
    } else {
        (found.stx_dev_major, found.stx_dev_minor, Some(found.stx_ino))
    }
}

fn type_of(found: &Statx) -> FileType {
    FileType::from_raw_mode(found.stx_mode.into())
}

impl fmt::Display for Displaced {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.path.display();
        match self.kind {
            Kind::Moved => write!(f, "{path} was moved, replaced or mounted over; undo that"),
            Kind::DeletedFolder => write!(f, "{path} was deleted; make it again"),
            Kind::DeletedFile(descriptor) => write!(
                f,
                "{path} was deleted; to keep its contents, copy /proc/{}/fd/{descriptor} there, and only then restart",
                process::id()
            ),
        }
    }
}
