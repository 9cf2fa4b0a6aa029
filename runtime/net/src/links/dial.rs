//! Making a link to a node: wait, connect, shake hands, and check who answered.
//!
//! Nothing here tries again by itself. The next frame for the node starts the next attempt.

use std::mem;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use paddock_types::{NodeId, Peer};
use tracing::{debug, warn};

use super::{LinkId, Links, Phase, REVIEW, Side};
use crate::frames::Inbox;
use crate::link::Link;
use crate::session::Session;
use crate::{LinkError, socket};

const FIRST_BACKOFF: Duration = Duration::from_millis(2);
/// A refused dial costs microseconds, and every millisecond here is added to a reboot.
const MAX_BACKOFF: Duration = Duration::from_millis(50);
/// A refused credential costs both sides a handshake. One refusal may be a renewal under way; many need an operator.
const REFUSED_BACKOFF: Duration = Duration::from_secs(1);
/// A node that has not failed for this long starts with a clean record.
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);
/// Shorter than the second that TCP waits before it repeats a lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// Long, because the peer's kernel has answered: it is busy or paused, and dialing again would not help.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Node(NodeId),
    /// Any node of the cluster will do.
    Whoever(SocketAddr),
}

/// The way to one target.
#[derive(Default)]
pub(super) struct Route {
    pub(super) link: Option<LinkId>,
    /// Goes before the directory's.
    address: Option<SocketAddr>,
    last_failure: Option<Failure>,
}

#[derive(Clone, Copy)]
struct Failure {
    at: Instant,
    backoff: Duration,
}

impl Links {
    /// Dials a node with nothing to say, to learn whether it still listens.
    /// It does nothing after several failures in a row, so it may be called at every one.
    pub fn probe(&mut self, node: NodeId, address: Option<SocketAddr>) {
        let failure = self.routes.get(&Target::Node(node)).and_then(|route| route.last_failure);
        if failure
            .is_none_or(|failure| failure.backoff < MAX_BACKOFF || failure.at.elapsed() >= FORGIVEN_AFTER)
        {
            self.link_to(Target::Node(node), address);
        }
    }

    pub(super) fn link_to(&mut self, target: Target, address: Option<SocketAddr>) -> LinkId {
        let route = self.routes.entry(target).or_default();
        route.address = address;
        if let Some(id) = route.link {
            return id;
        }
        let start = route.last_failure.map_or_else(Instant::now, |failure| failure.at + failure.backoff);
        route.link = Some(self.next_id);
        self.insert(Side::Dialed(target), Phase::Waiting, start)
    }

    pub(super) fn start_connecting(&mut self, id: LinkId) -> Result<(), LinkError> {
        let address = self.address_of(self.target(id)).ok_or(LinkError::NoAddress)?;
        let mut socket = socket::dial(self.endpoint.source(), address, self.lane)?;
        self.register(id, &mut socket)?;
        self.enter(id, Phase::Connecting(socket), CONNECT_TIMEOUT);
        Ok(())
    }

    pub(super) fn finish_connecting(&mut self, id: LinkId) -> Result<(), LinkError> {
        let Phase::Connecting(socket) = self.leave(id) else { unreachable!("the link is connecting") };
        if let Some(error) = socket.take_error()? {
            return Err(error.into());
        }
        let session = Session::dialed(self.endpoint.tls().dialing(self.lane))?;
        self.enter(id, Phase::Handshaking(Link::new(socket, session, Inbox::default())), HANDSHAKE_TIMEOUT);
        Ok(())
    }

    /// Opens the link if its handshake has just ended. No frame is sent before the peer is known.
    pub(super) fn finish_handshake(&mut self, id: LinkId) -> Result<(), LinkError> {
        if !matches!(&self.entries[&id].phase, Phase::Handshaking(link) if !link.session.is_handshaking()) {
            return Ok(());
        }
        let Phase::Handshaking(link) = self.leave(id) else { unreachable!("checked above") };
        let identity = link.session.peer()?;
        let peer = match (identity.peer(), self.target(id)) {
            (Some(Peer::Node(node)), Target::Node(wanted)) if node == wanted => Peer::Node(node),
            (Some(Peer::Node(node)), Target::Whoever(_)) => Peer::Node(node),
            _ => return Err(LinkError::WrongNode(identity)),
        };
        if self.endpoint.directory().is_revoked(&identity) {
            return Err(LinkError::Revoked(identity));
        }
        self.enter(id, Phase::Open { link, identity, peer }, REVIEW);
        Ok(())
    }

    pub(super) fn back_off(&mut self, target: Target, error: &LinkError) {
        let now = Instant::now();
        let route = self.routes.entry(target).or_default();
        let before = route.last_failure.filter(|failure| now - failure.at < FORGIVEN_AFTER);
        let before = before.map(|failure| failure.backoff);
        let limit = if error.needs_an_operator() { REFUSED_BACKOFF } else { MAX_BACKOFF };
        let backoff = before.map_or(FIRST_BACKOFF, |before| 2 * before).min(limit);
        route.last_failure = Some(Failure { at: now, backoff });
        let address = self.address_of(target).map(tracing::field::display);
        if backoff == REFUSED_BACKOFF && before != Some(REFUSED_BACKOFF) {
            warn!(lane = ?self.lane, address, "cannot link to a node: {error}");
        } else if before.is_none() {
            debug!(lane = ?self.lane, address, "link down: {error}");
        }
    }

    fn address_of(&self, target: Target) -> Option<SocketAddr> {
        match target {
            Target::Node(node) => {
                self.routes[&target].address.or_else(|| self.endpoint.directory().address(node))
            }
            Target::Whoever(address) => Some(address),
        }
    }

    fn target(&self, id: LinkId) -> Target {
        match self.entries[&id].side {
            Side::Dialed(target) => target,
            Side::Accepted => unreachable!("an accepted link is open from the start"),
        }
    }

    fn leave(&mut self, id: LinkId) -> Phase {
        mem::replace(&mut self.entries.get_mut(&id).expect("the link exists").phase, Phase::Waiting)
    }

    fn enter(&mut self, id: LinkId, phase: Phase, timeout: Duration) {
        let entry = self.entries.get_mut(&id).expect("the link exists");
        entry.phase = phase;
        entry.want_write(id, &mut self.to_write);
        self.set_deadline(id, timeout);
    }
}
