//! Keeps the list of revoked nodes from one start of a process to the next.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::{Credential, MIN_VOTERS_FOR_TWO_WITNESSES, RevokedNodes};
use paddock_event_loop::Views;
use paddock_net::Directory;
use paddock_net::revocations::{self, Inquiry};
use paddock_types::Position;
use tokio::time::sleep;

use crate::Config;

/// Entries can come by the thousand each second, and hardly any is a revocation.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Between the rounds of an inquiry. Contacts that are down end each round at once.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Reads the list, which lies beside the credential, unless systemd provides a folder.
pub(crate) fn load(config: &Config, credential: &Credential) -> Arc<RevokedNodes> {
    let beside = || config.credential.parent().unwrap_or(Path::new("")).to_owned();
    let folder = std::env::var_os("STATE_DIRECTORY").map_or_else(beside, PathBuf::from);
    Arc::new(RevokedNodes::load(&folder, credential.authority()))
}

/// Finds out what a gateway has missed, which has no log of its own. If it knows of enough nodes, this waits until two
/// agree: one that answers alone can serve no disk, or is revoked.
pub(crate) async fn catch_up(mut inquiry: Inquiry, known_nodes: usize) {
    loop {
        let round = tokio::task::spawn_blocking(move || (inquiry.run_round(), inquiry));
        let (is_conclusive, rest) = round.await.expect("a panic ends the process");
        if is_conclusive || known_nodes < MIN_VOTERS_FOR_TWO_WITNESSES {
            return;
        }
        inquiry = rest;
        sleep(RETRY_DELAY).await;
    }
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
