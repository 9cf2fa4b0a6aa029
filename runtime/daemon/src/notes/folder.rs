//! The folder of a node's notes, and what makes it fit for them.

use std::fs::{self, DirBuilder, File, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, Uid};
use rustix::io::Errno;
use tracing::warn;

use super::{NO_NOTES, VOTER, is_drive_note, is_note, store_note};
use crate::DaemonError;

/// A process that was just killed may let go of its data folder a moment before it lets go of its notes.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_INTERVAL: Duration = Duration::from_millis(10);

/// Chooses the folder for a new node's notes: in `$PADDOCK_VOLATILE`, or else in `parent`. The name is random, so
/// that no two nodes share it and nobody can take it in advance.
pub fn new_folder(parent: &Path, node: &str) -> PathBuf {
    // Unset by default, because /run and /dev/shm suit an ordinary host. It keeps the notes through a restart of a
    // container, which gets a new /dev/shm. Set it there, to a folder of the host's tmpfs. The gain was not measured.
    // No journal entry covers the variable; journal/voter-recovery.md covers the notes.
    let parent = std::env::var_os("PADDOCK_VOLATILE").map_or(parent.to_owned(), PathBuf::from);
    let folder = parent.join(format!("paddock-notes-{node}-{:08x}", rand::random::<u32>()));
    std::path::absolute(&folder).unwrap_or(folder)
}

/// The notes in a folder that vouch for the node's first drive and for its event log.
pub fn paths(folder: &Path) -> [PathBuf; 2] {
    [path_for_drive(folder, 1), folder.join(VOTER)]
}

pub fn path_for_drive(folder: &Path, number: u16) -> PathBuf {
    folder.join(store_note(number))
}

/// Whether the path is on a tmpfs. From any other file system a note could come back old after a loss of power.
pub fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|found| found.f_type == libc::TMPFS_MAGIC)
}

/// Removes the notes and their folder, as a loss of power does. That is safe at any time.
pub fn remove(folder: &Path) {
    if let Ok(handle) = open_folder(folder) {
        _ = remove_notes(&handle);
        _ = fs::remove_dir(folder);
    }
}

/// As root, makes the folder for the user who will run the node, or hands over the one that `paddock init` made.
pub fn give_to(folder: &Path, user: u32) -> io::Result<()> {
    create(folder);
    let Ok(handle) = open_folder(folder) else { return Ok(()) };
    let found = handle.metadata()?;
    // In any other folder, root could be tricked into giving away a file that is no note.
    if !is_private(&found, 0) || !is_in_memory(folder) {
        return Ok(());
    }
    // The path may lead elsewhere by now, if the user can write the folder's parent.
    for name in names(&handle, is_note)? {
        match rustix::fs::chownat(&handle, name, Some(Uid::from_raw(user)), None, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(()) | Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
    }
    fchown(&handle, Some(user), None)
}

/// A folder that is fit for notes, locked against the node's other processes.
pub(super) struct Folder {
    path: PathBuf,
    handle: File,
}

impl Folder {
    /// Creates the folder if it is missing. Returns `None` if it is unfit, and holds no notes that would go stale.
    pub(super) fn lock(path: &Path) -> Result<Option<Self>, DaemonError> {
        create(path);
        let me = rustix::process::geteuid().as_raw();
        // No other user can have made such a folder, so it may hold notes that a later process believes.
        let is_trusted = path.symlink_metadata().is_ok_and(|it| it.is_dir() && [0, me].contains(&it.uid()));
        let go_without = |reason: &str, emptied: io::Result<()>| match emptied {
            Err(source) if is_trusted && is_in_memory(path) => {
                Err(DaemonError::StaleNotes { path: path.into(), source })
            }
            _ => {
                warn!("{NO_NOTES}: {} {reason}", path.display());
                Ok(None)
            }
        };
        let handle = match open_folder(path) {
            Ok(handle) => handle,
            Err(error) => return go_without("cannot be opened as a folder on a tmpfs", Err(error)),
        };
        if !is_in_memory(path) {
            return go_without("is not on a tmpfs", Ok(()));
        }
        if !is_private(&handle.metadata()?, me) || can_be_moved(path, me) {
            return go_without("is not private to this user", remove_notes(&handle));
        }
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match handle.try_lock() {
                Ok(()) => return Ok(Some(Self { path: path.into(), handle })),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(LOCK_INTERVAL),
                Err(TryLockError::WouldBlock) => return Err(DaemonError::NotesInUse(path.into())),
                Err(TryLockError::Error(source)) => return Err(DaemonError::file(path)(source)),
            }
        }
    }

    /// Removes the notes of all drives but the first.
    pub(super) fn remove_drive_notes(&self) -> io::Result<()> {
        remove_all(&self.handle, is_drive_note)
    }

    pub(super) fn unlock(&self) {
        _ = self.handle.unlock();
    }

    /// Creates the note if it is missing. Returns `None` if there is none, and none can be made.
    pub(super) fn open(&self, name: &str) -> Result<Option<(File, PathBuf)>, DaemonError> {
        let path = self.path.join(name);
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(&self.handle, name, flags, Mode::RUSR | Mode::WUSR) {
            Ok(file) => Ok(Some((file.into(), path))),
            Err(error) => {
                warn!("{NO_NOTES}: cannot open {}: {error}", path.display());
                let stale = |source| DaemonError::StaleNotes { path: self.path.clone(), source };
                remove_note(&self.handle, name).map(|()| None).map_err(stale)
            }
        }
    }
}

/// Whoever opens the folder next learns of a failure.
fn create(path: &Path) {
    if path.parent().is_some_and(is_in_memory) {
        _ = DirBuilder::new().mode(0o700).create(path);
    }
}

fn open_folder(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)
}

fn is_private(folder: &Metadata, user: u32) -> bool {
    folder.uid() == user && folder.mode() & 0o077 == 0
}

/// Whether another user could move the folder aside, and put it back once its notes are stale.
fn can_be_moved(path: &Path, me: u32) -> bool {
    let is_safe = |parent: Metadata| {
        [0, me].contains(&parent.uid()) && (parent.mode() & 0o022 == 0 || parent.mode() & libc::S_ISVTX != 0)
    };
    !path.parent().is_some_and(|parent| parent.metadata().is_ok_and(is_safe))
}

fn remove_notes(folder: &File) -> io::Result<()> {
    remove_all(folder, is_note)
}

/// One failure does not keep the others from being removed.
fn remove_all(folder: &File, is_wanted: fn(&str) -> bool) -> io::Result<()> {
    Vec::from_iter(names(folder, is_wanted)?.iter().map(|name| remove_note(folder, name)))
        .into_iter()
        .collect()
}

fn names(folder: &File, is_wanted: fn(&str) -> bool) -> io::Result<Vec<String>> {
    let entries = rustix::fs::Dir::read_from(folder)?.collect::<Result<Vec<_>, _>>()?;
    let names = entries.iter().filter_map(|entry| entry.file_name().to_str().ok());
    Ok(names.filter(|name| is_wanted(name)).map(str::to_owned).collect())
}

fn remove_note(folder: &File, name: &str) -> io::Result<()> {
    match rustix::fs::unlinkat(folder, name, AtFlags::empty()) {
        Ok(()) | Err(Errno::NOENT) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
