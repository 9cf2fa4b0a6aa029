//! The folder of vhost-user sockets: whether it is still at its path, and which of its files the gateway may replace.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_socket_file::{is_live, is_same_file};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Flock, FlockType, fcntl_getlk};

use crate::StartError;

pub(crate) struct Folder {
    pub(crate) path: PathBuf,
    /// An inotify watch.
    changes: OwnedFd,
    /// Keeps a second gateway from replacing this one's sockets.
    pub(crate) lock: File,
}

impl Folder {
    /// `token` gets an event whenever the folder changes. `lock` is the open folder, if a predecessor has locked it.
    pub(crate) fn open(
        path: &Path,
        lock: Option<File>,
        registry: &Registry,
        token: Token,
    ) -> Result<Self, StartError> {
        let cannot = |source| StartError::Listen { path: path.to_owned(), source };
        let lock = lock
            .map_or_else(|| fs::create_dir_all(path).and_then(|()| File::open(path)), Ok)
            .map_err(cannot)?;
        lock.try_lock().map_err(|_| StartError::FolderInUse(path.to_owned()))?;
        let changes = watch(path).map_err(cannot)?;
        registry.register(&mut SourceFd(&changes.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { path: path.to_owned(), changes, lock })
    }

    pub(crate) fn is_in_place(&self) -> bool {
        matches!((self.path.metadata(), self.lock.metadata()), (Ok(found), Ok(own)) if is_same_file(&found, &own))
    }

    pub(crate) fn list(&self) -> io::Result<BTreeMap<String, Metadata>> {
        // The events only say that something has changed, so they are discarded.
        while rustix::io::read(&self.changes, &mut [0; 4096]).is_ok() {}
        let files = fs::read_dir(&self.path)?.filter_map(|entry| {
            let entry = entry.ok()?;
            Some((entry.file_name().into_string().ok()?, entry.metadata().ok()?))
        });
        Ok(files.collect())
    }

    /// Whether another program listens on the socket, or has locked the empty file.
    pub(crate) fn is_another_program_s(&self, name: &str, file: &Metadata) -> io::Result<bool> {
        if file.file_type().is_socket() {
            // The whole path may be too long to connect to.
            let socket = rustix::fs::openat(&self.lock, name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            return is_live(format!("/proc/self/fd/{}", socket.as_raw_fd()).as_ref());
        }
        match File::open(self.path.join(name)) {
            Ok(file) => Ok(file.try_lock_shared().is_err()
                || fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.is_some()),
            // Root's `touch` may make a file that the gateway cannot read.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            Err(error) => Err(error),
        }
    }
}

fn watch(path: &Path) -> io::Result<OwnedFd> {
    let changes = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
    inotify::add_watch(&changes, path, WatchFlags::CLOSE_WRITE | WatchFlags::DELETE | WatchFlags::MOVE)?;
    Ok(changes)
}
