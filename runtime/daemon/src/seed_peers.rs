//! The file in which a gateway, or a cluster's first node, keeps the voters' addresses, outside any data folder.
//!
//! For the node, `paddock_process` decides when the file is read and written, and explains why it is needed. For a
//! gateway, `contacts.rs` does.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use paddock_credentials::Credential;
use tokio::time::sleep;
use tracing::warn;

use crate::config::state_folder;

/// After a save has failed. The folder may be read-only for good, and each try logs a warning.
pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(crate) struct SeedPeersFile(PathBuf);

impl SeedPeersFile {
    /// The file's name contains the cluster's fingerprint, since the host may found another cluster later.
    pub(crate) fn of(credential: &Credential, credential_file: &Path) -> Self {
        let folder = state_folder(credential_file);
        Self(folder.join(format!("voters-{:.16}", credential.authority().to_string())))
    }

    /// Empty if there is no file. Lines that are not addresses are skipped.
    pub(crate) fn load(&self) -> Vec<String> {
        let text = fs::read_to_string(&self.0).unwrap_or_default();
        text.lines().filter(|line| line.parse::<SocketAddr>().is_ok()).map(str::to_owned).collect()
    }

    /// Returns whether it succeeded, and logs why not.
    pub(crate) fn save(&self, addresses: &[String]) -> bool {
        let saved = paddock_durable::replace(&self.0, addresses.join("\n") + "\n");
        if let Err(error) = &saved {
            warn!("cannot write {}: {error}; list other nodes under `contacts` instead", self.0.display());
        }
        saved.is_ok()
    }

    /// Repeats a save that has failed, less and less often, until it succeeds.
    pub(crate) async fn retry(self, addresses: Vec<String>) {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            sleep(delay).await;
            if self.save(&addresses) {
                return;
            }
            delay = (delay * 2).min(MAX_RETRY_DELAY);
        }
    }
}
