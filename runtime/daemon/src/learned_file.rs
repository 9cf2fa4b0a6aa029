//! The file in which a node or gateway keeps the voters' addresses, outside any data folder.
//!
//! The contacts in its configuration are the nodes of the day on which it joined, which may all have been replaced since.
//! `paddock-contacts` says when the file counts.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use paddock_consensus::Learned;
use paddock_credentials::Credential;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::Config;
use crate::former_addresses::FormerAddresses;

/// A renumbering changes an address in each entry.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// After a save has failed. The folder may be read-only for good, and each try logs a warning.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

pub(crate) struct LearnedFile {
    path: PathBuf,
    contacts: Vec<String>,
}

impl LearnedFile {
    /// The file's name contains the cluster's fingerprint, since the host may found another cluster later.
    pub(crate) fn of(config: &Config, credential: &Credential) -> Self {
        let path = config.state_folder().join(format!("voters-{:.16}", credential.authority().to_string()));
        Self { path, contacts: config.contacts.iter().map(ToString::to_string).collect() }
    }

    pub(crate) fn load(&self, former: &FormerAddresses) -> Learned {
        let text = fs::read_to_string(&self.path).unwrap_or_default();
        Learned::from_file(&text, &self.contacts, &former.earlier_contacts())
    }

    /// Saves what the process learns. A save that fails is repeated, less and less often.
    pub(crate) async fn follow(self, mut latest: watch::Receiver<Learned>) {
        let (mut saved, mut retry_delay) = (fs::read_to_string(&self.path).ok(), MIN_RETRY_DELAY);
        loop {
            let text_of = |learned: &Learned| learned.to_file(&self.contacts);
            let is_new = |it: &Learned| !it.addresses.is_empty() && Some(text_of(it)) != saved;
            let Ok(text) = latest.wait_for(is_new).await.map(|it| text_of(&it)) else { return };
            let (path, contents) = (self.path.clone(), text.clone());
            let outcome = spawn_blocking(move || paddock_durable::replace(&path, contents)).await;
            if let Err(error) = outcome.expect("a panic ends the process") {
                warn!(
                    "cannot write {}: {error}; list other nodes under `contacts` instead",
                    self.path.display()
                );
                sleep(retry_delay).await;
                retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
            } else {
                (saved, retry_delay) = (Some(text), MIN_RETRY_DELAY);
                sleep(MIN_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voters(addresses: &[&str]) -> Learned {
        Learned { addresses: addresses.iter().map(ToString::to_string).collect(), ..Learned::default() }
    }

    #[tokio::test]
    async fn the_file_stays_until_the_process_has_learned_and_follows_each_change_of_the_voters() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("voters");
        let file = || LearnedFile { path: path.clone(), contacts: Vec::new() };
        let (text, old) = (|| fs::read_to_string(&path).unwrap(), voters(&["a:1", "b:1"]).to_file(&[]));
        fs::write(&path, &old).unwrap();

        let (_, nothing) = watch::channel(Learned::default());
        file().follow(nothing).await;
        assert_eq!(text(), old);

        let (sender, latest) = watch::channel(Learned::default());
        tokio::spawn(file().follow(latest));
        for learned in [voters(&["a:1", "c:1"]), voters(&["d:1"])] {
            sender.send_replace(learned.clone());
            let saved = async {
                while text() != learned.to_file(&[]) {
                    sleep(MIN_INTERVAL).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), saved).await.expect("the file was not replaced");
        }
    }
}
