//! Keeps the voters' addresses for a gateway's next start.
//!
//! A gateway has no log of its own, and finds the cluster through its contacts. Those in its configuration are the
//! nodes of the day on which it joined, which may all have been replaced since.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use paddock_event_loop::Views;
use paddock_types::{GatewayId, Position};
use tokio::time::sleep;

use crate::seed_peers::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, SeedPeersFile};

/// Entries can come by the thousand each second, and hardly any changes the voters.
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// The configured contacts, and then the saved ones.
pub(crate) fn with_saved(configured: &[SocketAddr], file: &SeedPeersFile) -> Vec<SocketAddr> {
    let saved = file.load().into_iter().filter_map(|address| address.parse().ok());
    configured.iter().copied().chain(saved.filter(|address| !configured.contains(address))).collect()
}

/// Saves the voters' addresses whenever they change.
///
/// A gateway's first views can be as old as the cluster, and name a single voter. If it saved those and then stopped,
/// its next start would believe a node that answers alone. So it waits for a view that shows it running.
pub(crate) async fn follow(views: Arc<Views>, file: SeedPeersFile, me: GatewayId) {
    views.until(|view| view.gateway(me).is_some_and(|gateway| gateway.live)).await;
    let (mut position, mut saved, mut retry_delay) = (Position(0), file.load(), MIN_RETRY_DELAY);
    loop {
        let view = views.reach(position).await;
        let voters = view.voters().filter_map(|voter| view.member(voter));
        let addresses = Vec::from_iter(voters.map(|member| member.address.clone()));
        if !addresses.is_empty() && addresses != saved {
            if !file.save(&addresses) {
                sleep(retry_delay).await;
                retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
                continue;
            }
            (saved, retry_delay) = (addresses, MIN_RETRY_DELAY);
        }
        position = view.position().next();
        sleep(MIN_INTERVAL).await;
    }
}
