//! The key of the node's drives.
//!
//! It comes with the credential. A node that joined before its cluster knew encrypted drives asks for it by itself. The
//! package's node cannot write its credential, so it keeps that key in a file of its own, apart from its data folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use paddock_credentials::{Credential, node_key};
use paddock_membership::ENCRYPTED_DRIVES;
use paddock_net::enrolment;
use paddock_types::NodeKey;
use tokio::time::sleep;
use tracing::{info, warn};

use super::Drives;
use crate::config::state_folder;
use crate::{Config, DaemonError, Handle};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const MAX_RETRY: Duration = Duration::from_secs(60);

pub(crate) struct KeyKeeper {
    /// Set only once a cold start would find the key.
    key: OnceLock<NodeKey>,
    /// The configuration keeps the way back to a release that cannot open encrypted drives.
    is_held_back: bool,
    credential_file: PathBuf,
    own_file: PathBuf,
    contacts: Vec<SocketAddr>,
}

/// The key of the node that has this credential, and keeps its state in that folder.
pub fn node_key_of(credential: &Credential, state_folder: &Path) -> Option<NodeKey> {
    credential.node_key().or_else(|| node_key::load(&own_file(credential, state_folder)).ok())
}

/// The commands of release 0.3.0 write credentials without the key. If such a one replaces the only file that had the
/// key, the node could not open its drives at its next start.
pub(crate) fn keep_key_that_is_dropped(old: &Credential, new: &Credential, credential_file: &Path) {
    let (Some(key), None) = (old.node_key(), new.node_key()) else { return };
    if let Err(error) = node_key::save(key, &own_file(new, &state_folder(credential_file))) {
        warn!(
            "the new credential lacks the key of this node's drives, which cannot be saved: {error}; \
             run `paddock credential renew {}` before the node restarts",
            credential_file.display()
        );
    }
}

/// The host may join another cluster later, or under another name.
fn own_file(credential: &Credential, state_folder: &Path) -> PathBuf {
    let (name, cluster) = (&credential.identity().name, credential.authority().to_string());
    state_folder.join(format!("key-{name}-{cluster:.16}.pem"))
}

impl Drives {
    /// The key for a blank drive, which is `None` only in a cluster that cannot encrypt drives yet. There is no answer
    /// while the node must hear the cluster's format first. Its view is recent enough for that once it has a lease.
    ///
    /// To have the key does not show the format, since `credential issue` gives it whenever it cannot learn that.
    pub(super) fn key_for_new_store(&self) -> Option<Result<Option<NodeKey>, DaemonError>> {
        let (keeper, is_heard) = (&self.host.key, self.lease() > self.host.clock.now());
        let key = keeper.get();
        if (key.is_some() && !keeper.is_held_back) || self.handle.get()?.view().has(ENCRYPTED_DRIVES) {
            Some(key.map(Some).ok_or_else(|| DaemonError::NoNodeKey(keeper.credential_file.clone())))
        } else {
            is_heard.then_some(Ok(None))
        }
    }
}

impl KeyKeeper {
    pub(crate) fn new(config: &Config, credential: &Credential) -> Self {
        let folder = state_folder(&config.credential);
        Self {
            key: node_key_of(credential, &folder).map(OnceLock::from).unwrap_or_default(),
            is_held_back: config.format() < ENCRYPTED_DRIVES.format(),
            credential_file: config.credential.clone(),
            own_file: own_file(credential, &folder),
            contacts: config.contacts.clone(),
        }
    }

    pub(super) fn get(&self) -> Option<NodeKey> {
        self.key.get().copied()
    }

    /// Returns once the node has its key.
    pub(super) async fn obtain(&self, handle: &Handle) {
        if self.get().is_some() {
            return;
        }
        handle.0.plane.views.until(|view| view.has(ENCRYPTED_DRIVES)).await;
        let mut pause = FIRST_RETRY;
        while self.get().is_none() {
            match self.try_to_obtain(handle).await {
                Ok(key) => _ = self.key.set(key),
                Err(cause) => {
                    if pause < MAX_RETRY && 2 * pause >= MAX_RETRY {
                        warn!(
                            "this node has no key, and so cannot encrypt drives: {cause}; \
                             run `paddock credential renew {}` on its host",
                            self.credential_file.display()
                        );
                    }
                    // All nodes of a cluster begin to ask at the same moment.
                    sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
                    pause = (2 * pause).min(MAX_RETRY);
                }
            }
        }
        info!("this node has its key now, and encrypts every new drive");
    }

    async fn try_to_obtain(&self, handle: &Handle) -> Result<NodeKey, String> {
        let credential = Credential::load(&self.credential_file).map_err(|error| error.to_string())?;
        if credential.cluster() != handle.0.credential.cluster()
            || credential.identity().name != handle.name()
        {
            return Err("its credential's file is another node's now".into());
        }
        if let Some(key) = credential.node_key() {
            return Ok(key);
        }
        let own = handle.0.authority.get().map(|authority| authority.node_key(handle.name()));
        let (contacts, file) = (self.contacts.clone(), self.own_file.clone());
        let fetch = move || {
            let ask = |&contact| enrolment::renew(&credential, contact).ok()?.node_key();
            let key = own.or_else(|| contacts.iter().find_map(ask));
            let key = key.ok_or("none of its contacts that keeps the authority has answered")?;
            node_key::save(key, &file).map(|()| key).map_err(|error| error.to_string())
        };
        // A contact that is down costs seconds, and the few threads for blocking work serve admins.
        let (answer, answered) = tokio::sync::oneshot::channel();
        std::thread::Builder::new()
            .name("key".into())
            .spawn(move || answer.send(fetch()))
            .map_err(|it| it.to_string())?;
        answered.await.expect("a panic ends the process")
    }
}
