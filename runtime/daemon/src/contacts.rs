//! Keeps the voters' addresses for a gateway's next start.
//!
//! A gateway has no log of its own, and finds the cluster through its contacts. Those in its configuration are the
//! nodes of the day on which it joined, which may all have been replaced since.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use paddock_event_loop::Views;
use paddock_membership::Session;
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
/// its next start would believe a node that answers alone. So it waits for a view that shows this very process running.
pub(crate) async fn follow(views: Arc<Views>, file: SeedPeersFile, me: GatewayId, session: Session) {
    views.until(|view| view.gateway(me).is_some_and(|gateway| gateway.session == session)).await;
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

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use paddock_credentials::{Authority, Role};
    use paddock_membership::{Arrival, Entry, Event, Proposal, ProposalId, Settings, State, View};
    use paddock_types::NodeId;

    use super::*;

    fn arrival(address: &str) -> Arrival {
        Arrival {
            name: "n1".to_owned(),
            zone: String::new(),
            weight: 1,
            address: address.to_owned(),
            session: Session(9),
            previous_rejoin: None,
            drives: Vec::new(),
            serial: 1,
            pool: None,
        }
    }

    fn hello(session: u64) -> Event {
        Event::GatewayHello { name: "g1".to_owned(), session: Session(session), serial: None }
    }

    fn apply(view: &mut View, event: Event) {
        let position = view.position().next();
        let proposals = vec![Proposal { id: ProposalId(position.0.into()), event }];
        view.apply(Arc::new(Entry { position, term: 1, proposals }));
    }

    #[tokio::test]
    async fn a_gateway_saves_no_voters_from_a_view_that_is_older_than_its_start() {
        let folder = tempfile::tempdir().unwrap();
        let credential = Authority::generate().unwrap().issue(Role::Gateway, "g1").unwrap();
        let file = SeedPeersFile::of(&credential, &folder.path().join("gateway.pem"));
        let three = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"].map(str::to_owned);
        assert!(file.save(&three));
        let views = Arc::new(Views::default());
        let mut following = Box::pin(follow(views.clone(), file.clone(), GatewayId::of("g1"), Session(2)));
        let mut saved_after = |view: &View| {
            views.install(Arc::new(view.clone()));
            assert!(following.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            file.load()
        };

        let mut view = View::new(State::genesis(Settings::default()));
        apply(&mut view, Event::AddVoter(NodeId::of("n1")));
        apply(&mut view, Event::Arrive(Box::new(arrival(&three[0]))));
        assert_eq!(saved_after(&view), three, "a view from before the gateway joined was saved");
        apply(&mut view, hello(1));
        assert_eq!(saved_after(&view), three, "a view from an earlier start was saved");
        apply(&mut view, hello(2));
        assert_eq!(saved_after(&view), three[..1]);
    }
}
