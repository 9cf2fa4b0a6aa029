//! Keeps the list of revoked nodes from one start of a process to the next.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::{Credential, RevokedNodes, Role};
use paddock_event_loop::Views;
use paddock_net::{Directory, revocations};
use paddock_types::Position;
use tokio::time::sleep;

use crate::Config;

/// Entries can come by the thousand each second, and hardly any is a revocation.
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// Reads the list, which lies beside the credential, unless systemd provides a folder. A gateway has no log of its
/// own, and so also asks its contacts what it has missed. This blocks, for a second at most.
pub(crate) fn load(config: &Config, credential: &Credential) -> Arc<RevokedNodes> {
    let beside = || config.credential.parent().unwrap_or(Path::new("")).to_owned();
    let folder = std::env::var_os("STATE_DIRECTORY").map_or_else(beside, PathBuf::from);
    let revoked = Arc::new(RevokedNodes::load(&folder, credential.authority()));
    if credential.identity().role == Role::Gateway {
        revocations::ask_contacts(credential, &config.contacts, &revoked);
    }
    revoked
}

/// Adds each revocation of a node to the list, as the log brings it.
pub(crate) async fn follow(views: Arc<Views>, revoked: Arc<RevokedNodes>) {
    let mut position = Position(0);
    loop {
        position = views.reach(position).await.position().next();
        revocations::remember(&revoked, &views.revoked_nodes().unwrap_or_default());
        sleep(MIN_INTERVAL).await;
    }
}
