//! The founder's note that it has had company (voter-recovery rule).
//!
//! A founder has no contacts. If its data folder were put back to when it was the only voter, nothing would keep it from
//! beginning a second history. So it notes the other voters' addresses outside that folder, and takes them for contacts.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use paddock_credentials::Credential;
use paddock_event_loop::Views;
use tracing::warn;

pub(crate) struct Company(PathBuf);

impl Company {
    /// Beside the credential, unless systemd has made that read-only and provides a folder. The name
    /// is the cluster's, since the host may found another one later.
    pub(crate) fn of(credential: &Credential, credential_file: &Path) -> Self {
        let beside = || credential_file.parent().unwrap_or(Path::new("")).to_owned();
        let folder = std::env::var_os("STATE_DIRECTORY").map_or_else(beside, PathBuf::from);
        Self(folder.join(format!("voters-{:.16}", credential.authority().to_string())))
    }

    pub(crate) fn contacts(&self) -> Vec<SocketAddr> {
        let text = fs::read_to_string(&self.0).unwrap_or_default();
        text.lines().filter_map(|line| line.parse().ok()).collect()
    }

    /// Notes the voters once there are several.
    pub(crate) async fn note(self, views: Arc<Views>) {
        let view = views.until(|view| view.voters().len() > 1).await;
        let voters = view.voters().filter_map(|voter| view.member(voter));
        let text: String = voters.map(|member| member.address.clone() + "\n").collect();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = paddock_durable::replace(&self.0, text) {
                warn!(
                    "cannot write {}: {error}; list other nodes under `contacts` instead",
                    self.0.display()
                );
            }
        });
    }
}
