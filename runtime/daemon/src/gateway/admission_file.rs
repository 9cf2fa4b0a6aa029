//! Keeps the notes of which disk each client has got, from one start of a gateway to the next.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use paddock_client::AdmissionNotes;
use tokio::sync::watch;
use tokio::time::sleep;

const VERSION: u8 = 1;
/// Each save writes all notes, and a host may open thousands of disks at once.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(60);

pub(super) struct AdmissionFile(pub(super) PathBuf);

impl AdmissionFile {
    pub(super) fn load(&self) -> AdmissionNotes {
        let loaded = fs::read(&self.0).and_then(|bytes| match postcard::from_bytes(&bytes) {
            Ok((VERSION, notes)) => Ok(notes),
            _ => Err(io::Error::other("it is damaged, or from a later release")),
        });
        if let Some(error) = loaded.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            self.warn(error);
        }
        loaded.unwrap_or_default()
    }

    /// Saves the notes whenever they change.
    pub(super) async fn follow(&self, mut notes: watch::Receiver<AdmissionNotes>) {
        while notes.changed().await.is_ok() {
            let (path, latest) = (self.0.clone(), notes.borrow_and_update().clone());
            let save = move || {
                paddock_durable::replace(
                    &path,
                    postcard::to_stdvec(&(VERSION, latest)).map_err(io::Error::other)?,
                )
            };
            if let Err(error) = tokio::task::spawn_blocking(save).await.expect("a panic ends the process") {
                self.warn(&error);
                notes.mark_changed();
                sleep(RETRY_DELAY).await;
            }
            sleep(MIN_INTERVAL).await;
        }
    }

    fn warn(&self, error: &io::Error) {
        let path = self.0.display();
        tracing::warn!(
            "cannot use {path}, so stop this host's VMs before any `paddock force-quorum`: {error}"
        );
    }
}
