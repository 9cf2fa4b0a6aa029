//! Keeps the list of revoked nodes from one start of a process to the next.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::{Credential, Identity, MIN_VOTERS_FOR_TWO_WITNESSES, RevokedNode, RevokedNodes};
use paddock_event_loop::Views;
use paddock_net::Directory;
use paddock_net::revocations::{self, Inquiry};
use paddock_types::{NodeId, Position};
use tokio::time::sleep;
use tracing::warn;

use crate::Config;

/// Entries can come by the thousand each second, and hardly any is a revocation.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Between the rounds of an inquiry. Contacts that are down end each round at once.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn load(config: &Config, credential: &Credential) -> Arc<RevokedNodes> {
    Arc::new(RevokedNodes::load(&config.state_folder(), credential.authority()))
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

/// Says again and again if the node's id is revoked under another name. The other nodes then drop all that it sends, so
/// no refusal can reach it. It goes by any one node's word, and so acts on nothing: `heard` is the inquiry's own list.
pub(crate) async fn warn_of_collision(
    mut inquiry: Inquiry,
    heard: &RevokedNodes,
    me: &Identity,
    every: Duration,
) -> Infallible {
    let collides = |other: &RevokedNode| {
        other.name != me.name
            && NodeId::of(&other.name) == NodeId::of(&me.name)
            && me.serial.0 <= other.through
    };
    loop {
        sleep(every).await;
        let round = tokio::task::spawn_blocking(move || (inquiry.run_round(), inquiry));
        (_, inquiry) = round.await.expect("a panic ends the process");
        if let Some(RevokedNode { name: other, .. }) = heard.all().into_iter().find(collides) {
            let name = &me.name;
            warn!(
                "{name} cannot join with this credential, because its name has the same hash as {other}, which was \
                 revoked; choose another name, or run `paddock credential issue node {name}`"
            );
        }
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
