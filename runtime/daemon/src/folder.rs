//! A node's data folder: the event log and the store, locked against any other process.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use paddock_device::{Ballast, is_no_space};
use paddock_membership::{Settings, View};
use paddock_types::NodeId;

use crate::{DaemonError, NodeConfig, durable};

const LOG: &str = "events";
/// What a crash may leave of replacing it.
const NEW_LOG: &str = "events.new";
const STORE: &str = "store";

pub(crate) struct Folder {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
}

/// Founds a cluster, by writing its first state into its first node's data folder.
///
/// Nothing else ever does: a node whose folder is empty joins through its contacts, so a lost disk
/// cannot start a second cluster under the same credentials.
pub fn init(name: &str, node: &NodeConfig, settings: Settings) -> Result<(), DaemonError> {
    let folder = Folder::lock(&node.data)?;
    if [LOG, STORE].iter().any(|name| node.data.join(name).exists()) {
        return Err(DaemonError::FolderNotEmpty(node.data.clone()));
    }
    folder.replace_log(&paddock_group::genesis(settings, NodeId::of(name)))
}

/// The file or device that holds the node's blocks.
pub fn store_path(node: &NodeConfig) -> PathBuf {
    node.device.clone().unwrap_or_else(|| store_in(&node.data))
}

/// The store's file in a data folder.
pub fn store_in(data: &Path) -> PathBuf {
    data.join(STORE)
}

/// The last view that a stopped node recorded, if any.
pub fn recorded_view(data: &Path) -> Result<Option<Arc<View>>, DaemonError> {
    let path = data.join(LOG);
    let log = Folder::lock(data)?.read_log()?;
    paddock_group::recorded_view(&log).map_err(|source| DaemonError::Log { path, source })
}

/// What a node keeps in its data folder.
pub fn data_files(node: &NodeConfig) -> impl Iterator<Item = PathBuf> {
    let ballasts = [LOG, STORE].map(|name| Ballast::path_for(&node.data.join(name)));
    [LOG, NEW_LOG, STORE].into_iter().map(|name| node.data.join(name)).chain(ballasts)
}

pub fn is_running(node: &NodeConfig) -> bool {
    File::open(&node.data).is_ok_and(|folder| matches!(folder.try_lock(), Err(TryLockError::WouldBlock)))
}

impl Folder {
    /// Creates the folder if it is missing.
    pub(crate) fn lock(path: &Path) -> Result<Self, DaemonError> {
        let handle = create(path).map_err(DaemonError::file(path))?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), handle }),
            Err(TryLockError::WouldBlock) => Err(DaemonError::FolderInUse(path.into())),
            Err(TryLockError::Error(source)) => Err(DaemonError::File { path: path.into(), source }),
        }
    }

    pub(crate) fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    /// Empty if there is no log.
    pub(crate) fn read_log(&self) -> Result<Vec<u8>, DaemonError> {
        let read = || {
            // A process that was killed may have left bytes unsynced. They count as durable from here on.
            File::open(self.log_path())?.sync_data()?;
            self.handle.sync_all()?;
            fs::read(self.log_path())
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            outcome => outcome.map_err(DaemonError::file(self.log_path())),
        }
    }

    /// Says whether there was space. If not, the log is as it was.
    pub(crate) fn append_to_log(&self, bytes: &[u8]) -> Result<bool, DaemonError> {
        let append = || {
            let mut log = OpenOptions::new().append(true).open(self.log_path())?;
            let length = log.metadata()?.len();
            match log.write_all(bytes) {
                Ok(()) => log.sync_data().map(|()| true),
                // A partial frame in front of the next one would look like rot.
                Err(error) if is_no_space(&error) => log.set_len(length).map(|()| false),
                Err(error) => Err(error),
            }
        };
        append().map_err(DaemonError::file(self.log_path()))
    }

    /// Says whether there was space. If not, the log is as it was.
    pub(crate) fn try_replace_log(&self, bytes: &[u8]) -> Result<bool, DaemonError> {
        match self.replace_log(bytes) {
            Err(DaemonError::File { source, .. }) if is_no_space(&source) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    fn replace_log(&self, bytes: &[u8]) -> Result<(), DaemonError> {
        durable::replace_with_mode(&self.log_path(), bytes, 0o600).map_err(DaemonError::file(self.log_path()))
    }
}

fn create(path: &Path) -> io::Result<File> {
    if !path.exists() {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
    }
    File::open(path)
}
