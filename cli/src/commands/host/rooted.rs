//! Opens paths for root in folders that the service's user may be able to change.
//!
//! That user can replace any name in its own folders by a link. If root followed one, and handed its target over,
//! a node that is broken into could take any file of the host. So a path is walked one name at a time, by
//! descriptors, and only root's own links are followed.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, Gid, Mode, OFlags, Uid};
use rustix::io::Errno;

/// As in the kernel.
const MAX_LINKS: usize = 40;
const FOREIGN_LINK: &str = "is a symbolic link that root has not made";

/// Makes the user the owner of the file, folder or device.
pub(super) fn give(path: &Path, user: Uid, group: Gid) -> io::Result<()> {
    let target = Walk { creates: false, links: 0 }.open(path)?;
    Ok(rustix::fs::chownat(target, "", Some(user), Some(group), AtFlags::EMPTY_PATH)?)
}

/// The path without its links. What does not exist is taken as it is written, since its drive may not be mounted yet.
pub(super) fn resolve(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        match follow_first_link(&path)? {
            Followed::Link(next) => path = next,
            Followed::Nothing(resolved) => return Ok(resolved),
        }
    }
    Err(Errno::LOOP.into())
}

enum Followed {
    Link(PathBuf),
    Nothing(PathBuf),
}

fn follow_first_link(path: &Path) -> io::Result<Followed> {
    let (mut walked, mut rest) = (PathBuf::new(), path.components());
    while let Some(name) = rest.next() {
        if name == Component::ParentDir {
            walked.pop();
            continue;
        }
        let next = walked.join(name);
        match next.symlink_metadata().ok().filter(Metadata::is_symlink) {
            Some(link) if link.uid() == 0 => {
                return Ok(Followed::Link(walked.join(next.read_link()?).join(rest)));
            }
            Some(_) => return Err(io::Error::other(format!("{} {FOREIGN_LINK}", next.display()))),
            None => walked = next,
        }
    }
    Ok(Followed::Nothing(walked))
}

/// Creates the folder durably, with any that are missing above it.
pub(super) fn create_folder(path: &Path) -> io::Result<()> {
    Walk { creates: true, links: 0 }.open(path).map(drop)
}

struct Walk {
    creates: bool,
    links: usize,
}

impl Walk {
    fn open(mut self, path: &Path) -> io::Result<OwnedFd> {
        self.open_from(rustix::fs::openat(CWD, ".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, path)
    }

    fn open_from(&mut self, start: OwnedFd, path: &Path) -> io::Result<OwnedFd> {
        path.iter().try_fold(start, |folder, name| self.step(folder, name))
    }

    fn step(&mut self, folder: OwnedFd, name: &OsStr) -> io::Result<OwnedFd> {
        let open = |name, flags| rustix::fs::openat(&folder, name, flags | OFlags::CLOEXEC, Mode::empty());
        let entry = match open(name, OFlags::PATH | OFlags::NOFOLLOW) {
            Err(Errno::NOENT) if self.creates => {
                rustix::fs::mkdirat(&folder, name, Mode::from(0o755))?;
                rustix::fs::fsync(open(".".as_ref(), OFlags::RDONLY)?)?;
                open(name, OFlags::PATH | OFlags::NOFOLLOW)?
            }
            entry => entry?,
        };
        self.follow(folder, name, entry)
    }

    /// Checks the entry that was opened under this name, and follows it if it is a symbolic link.
    fn follow(&mut self, folder: OwnedFd, name: &OsStr, entry: OwnedFd) -> io::Result<OwnedFd> {
        let found = rustix::fs::fstat(&entry)?;
        let refusal = |what| Err(io::Error::other(format!("{} {what}", name.display())));
        match FileType::from_raw_mode(found.st_mode) {
            FileType::Directory => Ok(entry),
            _ if found.st_nlink > 1 => refusal("has further hard links"),
            _ if !has_kept_name(&folder, name, &entry)? => {
                refusal("was moved or removed just as it was opened")
            }
            FileType::Symlink if found.st_uid != 0 => refusal(FOREIGN_LINK),
            FileType::Symlink if self.links == MAX_LINKS => Err(Errno::LOOP.into()),
            FileType::Symlink => {
                self.links += 1;
                let target = rustix::fs::readlinkat(&entry, "", Vec::new())?;
                // A link's target is never created: it may lie on a drive that is not mounted.
                let creates = std::mem::replace(&mut self.creates, false);
                let target = self.open_from(folder, OsStr::from_bytes(target.as_bytes()).as_ref());
                self.creates = creates;
                target
            }
            _ => Ok(entry),
        }
    }
}

/// A hard link that was removed after it had been opened no longer shows in its file's count of links.
fn has_kept_name(folder: &OwnedFd, name: &OsStr, entry: &OwnedFd) -> io::Result<bool> {
    let [folder, entry] =
        [folder, entry].map(|it| PathBuf::from(format!("/proc/self/fd/{}", it.as_raw_fd())));
    // A removal lowers the count before it takes the name away, and keeps readers out of the folder meanwhile.
    fs::read_dir(&folder)?.next().transpose()?;
    Ok(entry.read_link()? == folder.read_link()?.join(name))
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    #[test]
    fn a_hard_link_is_refused_although_it_is_removed_just_after_it_was_opened() {
        let folder = tempfile::tempdir().unwrap();
        let [secret, link] = ["secret", "link"].map(|name| folder.path().join(name));
        let open = |path: &Path| OwnedFd::from(File::open(path).unwrap());
        let follow = |name: &str, entry| {
            Walk { creates: false, links: 0 }.follow(open(folder.path()), name.as_ref(), entry)
        };
        fs::write(&secret, "").and_then(|()| fs::hard_link(&secret, &link)).unwrap();
        let entry = open(&link);

        fs::remove_file(link).unwrap();

        assert!(follow("link", entry).is_err());
        follow("secret", open(&secret)).unwrap();
    }
}
