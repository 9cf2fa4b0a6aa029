//! A node's data folder, which contains the event log and perhaps stores. A lock keeps any other process out of it.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use paddock_audit_log::AuditFiles;
use paddock_credentials::Credential;
use paddock_durable::{Displaced, displaced};
use paddock_membership::{Settings, View};
use paddock_types::{ClusterId, DriveId, NodeId};
use rustix::fs::{IFlags, XattrFlags};
use tracing::warn;

use crate::event_log::{self, EventLog};
use crate::notes::{self, Notes};
use crate::{DaemonError, NodeConfig};

const STORE: &str = "store";
const TRAIL: &str = "heartbeats";
const HEARD: &str = "heard";

pub(crate) struct DataFolder {
    path: PathBuf,
    /// The folder stays locked for as long as this is open.
    handle: File,
}

/// Founds a cluster, by writing its initial state into its first node's data folder.
///
/// Nothing else ever founds one. A node whose folder is empty joins through its contacts, so a node that has lost its
/// drive cannot start a second cluster under the same credentials.
///
/// The founder's first start needs the note that this writes, so a copy of the host from before that start founds
/// nothing.
pub fn init(credential: &Credential, node: &NodeConfig, settings: Settings) -> Result<(), DaemonError> {
    let folder = DataFolder::lock(&node.data)?;
    check_unused(node)?;
    let settings = Settings { cluster: credential.cluster(), ..settings };
    let founder = NodeId::of(&credential.identity().name);
    let mut note = folder.open_notes(node.notes.as_deref(), credential, None)?.voter;
    note.write(Some(paddock_consensus::GENESIS_NOTE))?;
    if note.read().is_none() {
        notes::founder::write(credential)?;
    }
    let genesis = paddock_consensus::genesis(settings, founder);
    folder.open_log()?.replace(&genesis).map_err(DaemonError::file(folder.log_path()))
}

/// Removes what [`init`] has written, unless the node has run since.
pub fn undo_init(node: &NodeConfig) -> Result<(), DaemonError> {
    if !node.data.exists() || store_in(&node.data).exists() {
        return Ok(());
    }
    let folder = DataFolder::lock(&node.data)?;
    let log = folder.open_log()?;
    let is_genesis =
        |view: Arc<View>| view.position() == paddock_consensus::GENESIS_NOTE.watermark.last.position;
    let view = paddock_consensus::recorded_view(log.contents());
    if log.contents().is_empty() || view.is_ok_and(|view| view.is_some_and(is_genesis)) {
        log.remove().map_err(DaemonError::file(folder.log_path()))?;
        if let Some(notes) = &node.notes {
            notes::remove(notes);
        }
    }
    Ok(())
}

/// Fails if the data folder holds anything of an earlier node, which may have belonged to another cluster.
pub fn check_unused(node: &NodeConfig) -> Result<(), DaemonError> {
    if data_files(node).any(|file| file.symlink_metadata().is_ok()) {
        return Err(DaemonError::FolderNotEmpty(node.data.clone()));
    }
    Ok(())
}

/// The store's file in a data folder.
pub fn store_in(data: &Path) -> PathBuf {
    data.join(STORE)
}

/// The file in a data folder for any drive.
pub fn numbered_store_in(data: &Path, number: u16) -> PathBuf {
    if number == 1 { store_in(data) } else { data.join(format!("{STORE}-{number}")) }
}

/// The stores' files in a data folder. If there is none, this has the path of the first.
pub fn stores_in(data: &Path) -> Vec<PathBuf> {
    let paths = (1..=DriveId::MAX_NUMBER).map(|number| numbered_store_in(data, number));
    let found = Vec::from_iter(paths.filter(|path| path.exists()));
    if found.is_empty() { vec![store_in(data)] } else { found }
}

/// The last view that a stopped node recorded, if any.
pub fn recorded_view(data: &Path) -> Result<Option<Arc<View>>, DaemonError> {
    let path = data.join(event_log::CURRENT);
    let log = DataFolder::lock(data)?.open_log()?;
    paddock_consensus::recorded_view(log.contents()).map_err(|source| DaemonError::Log { path, source })
}

/// The paths of all files that a node may keep in its data folder.
pub fn data_files(node: &NodeConfig) -> impl Iterator<Item = PathBuf> {
    let store = store_in(&node.data);
    let [log, spare, trail, heard] =
        [event_log::CURRENT, event_log::SPARE, TRAIL, HEARD].map(|name| node.data.join(name));
    [heard, trail, spare, log, store].into_iter().chain(AuditFiles::paths_in(&node.data))
}

/// Whether some process has the node's data folder locked.
pub fn is_running(node: &NodeConfig) -> bool {
    File::open(&node.data).is_ok_and(|folder| matches!(folder.try_lock(), Err(TryLockError::WouldBlock)))
}

/// The event log of a stopped node. The node cannot start for as long as this exists.
pub struct StoppedLog {
    folder: DataFolder,
    log: EventLog,
}

impl StoppedLog {
    pub fn open(node: &NodeConfig) -> Result<Self, DaemonError> {
        let folder = DataFolder::lock(&node.data)?;
        Ok(Self { log: folder.open_log()?, folder })
    }

    pub fn path(&self) -> &Path {
        self.log.path()
    }

    pub fn contents(&self) -> &[u8] {
        self.log.contents()
    }

    /// Replaces the log atomically. First it removes the node's notes and its records of heartbeats, which speak of
    /// the former log. The `note` takes their place (voter-recovery rule).
    pub fn replace(
        &mut self,
        (node, credential): (&NodeConfig, &Credential),
        contents: &[u8],
        note: Option<paddock_consensus::Note>,
    ) -> io::Result<()> {
        node.notes.iter().for_each(|folder| notes::remove(folder));
        if note.is_some() {
            let notes = self.folder.open_notes(node.notes.as_deref(), credential, None);
            notes.map_err(io::Error::other)?.voter.write(note)?;
        }
        for name in [TRAIL, HEARD] {
            match rustix::fs::unlinkat(&self.folder.handle, name, rustix::fs::AtFlags::empty()) {
                Err(rustix::io::Errno::NOENT) => {}
                outcome => outcome?,
            }
        }
        self.folder.handle.sync_all()?;
        self.log.replace(contents)
    }
}

impl DataFolder {
    /// Creates the folder if it is missing.
    pub(crate) fn lock(path: &Path) -> Result<Self, DaemonError> {
        let handle = create(path).map_err(DaemonError::file(path))?;
        match handle.try_lock() {
            Ok(()) => {
                forbid_copy_on_write(&handle);
                Ok(Self { path: path.into(), handle })
            }
            Err(TryLockError::WouldBlock) => Err(DaemonError::FolderInUse(path.into())),
            Err(TryLockError::Error(source)) => Err(DaemonError::File { path: path.into(), source }),
        }
    }

    /// Opens the node's notes, and removes those that it last kept elsewhere. They would go stale, and be believed if
    /// the configuration were changed back.
    ///
    /// Their place is recorded twice. A file in the `state` folder outlasts an exchange of the drive, and needs no
    /// extended attributes. An attribute of the data folder is also found by a process with another `state` folder.
    pub(crate) fn open_notes(
        &self,
        notes: Option<&Path>,
        credential: &Credential,
        state: Option<&Path>,
    ) -> Result<Notes, DaemonError> {
        let name = &credential.identity().name;
        let place = notes.map_or([].as_slice(), |notes| notes.as_os_str().as_bytes());
        let remove = |former: &[u8]| {
            let former = Path::new(OsStr::from_bytes(former));
            if notes::is_in_memory(former) {
                notes::remove(former);
            }
        };

        let attribute = format!("user.paddock.notes.{name}");
        let mut buffer = [0; 4096];
        let length = rustix::fs::fgetxattr(&self.handle, &attribute, &mut buffer).unwrap_or(0);
        if buffer[..length] != *place {
            remove(&buffer[..length]);
            // Not every file system has extended attributes.
            _ = rustix::fs::fsetxattr(&self.handle, &attribute, place, XattrFlags::empty());
        }

        if let Some(state) = state {
            let file = state.join(format!("notes-{name}-{:016x}", credential.cluster().0));
            let former = fs::read(&file).unwrap_or_default();
            if former != place {
                remove(&former);
                if let Err(error) = paddock_durable::replace(&file, place) {
                    warn!(
                        "cannot write {}: {error}; if you change `notes`, delete the former folder",
                        file.display()
                    );
                }
            }
        }
        Notes::open(notes, credential)
    }

    pub(crate) fn unlock(&self) {
        _ = self.handle.unlock();
    }

    pub(crate) fn displaced(&self) -> Result<Option<Displaced>, DaemonError> {
        displaced(&self.handle, &self.path).map_err(DaemonError::file(&self.path))
    }

    pub(crate) fn log_path(&self) -> PathBuf {
        self.path.join(event_log::CURRENT)
    }

    /// Where a clean stop saves the trail of heartbeats.
    pub(crate) fn trail_path(&self) -> PathBuf {
        self.path.join(TRAIL)
    }

    /// Where a voter saves what it has heard from the other nodes.
    pub(crate) fn heard_path(&self) -> PathBuf {
        self.path.join(HEARD)
    }

    /// Fails if the log is of another cluster or format.
    pub(crate) fn check_log(&self, cluster: ClusterId) -> Result<(), DaemonError> {
        paddock_consensus::check_header(self.open_log()?.contents(), cluster)
            .map_err(|source| DaemonError::Log { path: self.log_path(), source })
    }

    /// The log is empty if it has no file yet.
    pub(crate) fn open_log(&self) -> Result<EventLog, DaemonError> {
        EventLog::open(&self.path).map_err(DaemonError::file(self.log_path()))
    }
}

impl Drop for DataFolder {
    /// Closing is not enough while a child that another thread has just forked shares the descriptor.
    fn drop(&mut self) {
        self.unlock();
    }
}

/// Has btrfs overwrite in place the files that are made in this folder. Otherwise every overwrite needs a new block,
/// and a node on a full file system could not use the space that it has allocated. Other file systems refuse the flag.
fn forbid_copy_on_write(folder: &File) {
    if let Ok(flags) = rustix::fs::ioctl_getflags(folder)
        && !flags.contains(IFlags::NOCOW)
    {
        let _ = rustix::fs::ioctl_setflags(folder, flags | IFlags::NOCOW);
    }
}

/// Opens the folder, after creating it durably if it is missing.
fn create(path: &Path) -> io::Result<File> {
    if !path.exists() {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
    }
    File::open(path)
}
