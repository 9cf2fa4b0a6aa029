//! Keeps the notes of which disk each client has got, from one start of a gateway to the next.
//!
//! A new client waits for its note, and a sync can take long. So the notes go at once to a second file that is never
//! synced. That outlasts the process, and the first outlasts a power cut.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use paddock_client::{AdmissionNotes, Notes};
use tokio::sync::watch;
use tokio::time::sleep;

const VERSION: u8 = 1;
/// Each save writes all notes, and a host may open thousands of disks at once.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(60);

pub(super) struct AdmissionFile(pub(super) PathBuf);

impl AdmissionFile {
    pub(super) fn load(&self) -> Notes {
        let loaded = read(&self.0);
        if let Some(error) = loaded.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            self.warn(error);
        }
        let mut notes = loaded.unwrap_or_default();
        // A power cut may have left anything of that file.
        notes.merge(read(&self.unsynced()).unwrap_or_default());
        Notes::from_file(notes)
    }

    /// Saves the notes whenever they change. `changes` has seen only those that were loaded.
    pub(super) async fn follow(&self, notes: &watch::Sender<Notes>, changes: &watch::Receiver<Notes>) {
        tokio::join!(self.follow_at_once(notes, changes.clone()), self.follow_durably(changes.clone()));
    }

    async fn follow_at_once(&self, notes: &watch::Sender<Notes>, mut changes: watch::Receiver<Notes>) {
        while changes.changed().await.is_ok() {
            let (latest, version) = changes.borrow_and_update().latest();
            // The other file's failure is logged, and no wait would help the clients.
            _ = save(self.unsynced(), latest, replace_unsynced).await;
            notes.send_if_modified(|notes| {
                notes.set_written(version);
                false
            });
        }
    }

    async fn follow_durably(&self, mut changes: watch::Receiver<Notes>) {
        while changes.changed().await.is_ok() {
            let (latest, _) = changes.borrow_and_update().latest();
            if let Err(error) = save(self.0.clone(), latest, paddock_durable::replace).await {
                self.warn(&error);
                changes.mark_changed();
                sleep(RETRY_DELAY).await;
            }
            sleep(MIN_SYNC_INTERVAL).await;
        }
    }

    fn unsynced(&self) -> PathBuf {
        self.0.with_added_extension("latest")
    }

    fn warn(&self, error: &io::Error) {
        let path = self.0.display();
        tracing::warn!(
            "cannot use {path}, so stop this host's VMs before any `paddock force-quorum`: {error}"
        );
    }
}

fn read(path: &Path) -> io::Result<AdmissionNotes> {
    match postcard::from_bytes(&fs::read(path)?) {
        Ok((VERSION, notes)) => Ok(notes),
        _ => Err(io::Error::other("it is damaged, or from a later release")),
    }
}

async fn save(
    path: PathBuf,
    notes: AdmissionNotes,
    replace: fn(&Path, Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let save = move || replace(&path, postcard::to_stdvec(&(VERSION, notes)).map_err(io::Error::other)?);
    tokio::task::spawn_blocking(save).await.expect("a panic ends the process")
}

fn replace_unsynced(path: &Path, contents: Vec<u8>) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, contents)?;
    fs::rename(draft, path)
}
