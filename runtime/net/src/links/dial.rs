//! Making a link to a node: back off, wait for a turn, connect, run the TLS handshake, and check who answered.
//!
//! Nothing here retries by itself. The next frame for the node starts the next attempt.

use std::mem;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use paddock_types::{DriveId, NodeId, Peer};
use tracing::{debug, warn};

use super::{IDLE_CHECK_INTERVAL, LinkEvent, LinkId, Links, Phase, Side, Urgency};
use crate::frames::Inbox;
use crate::link::Link;
use crate::session::Session;
use crate::{LinkError, socket};

const MIN_BACKOFF: Duration = Duration::from_millis(2);
/// Short, because a refused dial costs only microseconds, whereas this delay is added to the time that a rebooted
/// node stays unused.
const MAX_BACKOFF: Duration = Duration::from_millis(50);
/// The limit for failures that need an operator, such as a refused credential, which costs both sides a handshake.
/// The back-off still starts short, since a single refusal may only be a renewal under way.
const MAX_REJECTED_BACKOFF: Duration = Duration::from_secs(1);
/// The back-off starts over for a node that has not failed for this long.
const BACKOFF_RESET_AFTER: Duration = Duration::from_secs(5);
/// Shorter than the second that TCP waits before it repeats a lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// Of so many failed dials in a row, the second gets [`SLOW_CONNECT_TIMEOUT`], in case the round trip is that long. If
/// all did, each partition would last longer.
const DIALS_PER_SLOW_DIAL: u32 = 16;
const SLOW_CONNECT_TIMEOUT: Duration = Duration::from_millis(950);
/// Long, because the peer's kernel has answered: the process is busy or paused, and dialing again would not help.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Target {
    Node(NodeId),
    Drive(DriveId),
    /// Any node of the cluster will do.
    AnyNodeAt(SocketAddr),
    /// For a knock, which ends before any handshake.
    HostOf(NodeId),
}

impl Target {
    pub(super) fn node(self) -> Option<NodeId> {
        match self {
            Self::Node(node) | Self::HostOf(node) => Some(node),
            Self::Drive(drive) => Some(drive.host()),
            Self::AnyNodeAt(_) => None,
        }
    }
}

/// The link to one target, if there is one, and what is needed to dial it again.
#[derive(Default)]
pub(super) struct Route {
    pub(super) link: Option<LinkId>,
    /// An address that the caller gave, which takes precedence over the directory's.
    address: Option<SocketAddr>,
    last_failure: Option<Failure>,
}

#[derive(Clone, Copy)]
struct Failure {
    at: Instant,
    backoff: Duration,
    in_a_row: u32,
}

impl Links {
    /// Dials a node without sending a frame, to learn whether it still listens. This does nothing after several
    /// failures in a row, so calling it after every failure does not make an endless loop.
    pub fn probe(&mut self, node: NodeId, address: Option<SocketAddr>) {
        let failure = self.routes.get(&Target::Node(node)).and_then(|route| route.last_failure);
        if failure.is_none_or(|failure| {
            failure.backoff < MAX_BACKOFF || failure.at.elapsed() >= BACKOFF_RESET_AFTER
        }) {
            self.link_to(Target::Node(node), address, Urgency::Now);
        }
    }

    /// Finds out whether packets get to the node's host and back, at next to no cost to the node. The answer is
    /// [`LinkEvent::Reached`], or none. An earlier knock at that host is given up.
    pub fn knock(&mut self, node: NodeId, address: Option<SocketAddr>) {
        if let Some(id) = self.dialed(Target::HostOf(node)) {
            self.close(id);
        }
        self.link_to(Target::HostOf(node), address, Urgency::Now);
    }

    pub(super) fn end_knock(&mut self, node: NodeId, is_answered: bool) {
        self.routes.remove(&Target::HostOf(node));
        self.events.extend(is_answered.then_some(LinkEvent::Reached(node)));
    }

    /// Gives up a dial that the node's host has not answered, with its frames, so that the next frame waits for no timeout.
    /// A handshake that is under way always goes on. No event reports any of this.
    pub fn redial(&mut self, node: NodeId, drops_open_links: bool) {
        let heard_on = self.last_heard_on.get(&Peer::Node(node)).copied();
        for id in heard_on.into_iter().chain(self.dialed(Target::Node(node))) {
            match self.entries.get(&id).map(|entry| &entry.phase) {
                Some(Phase::Waiting | Phase::Connecting(_)) => self.close(id),
                Some(Phase::Open { .. }) if drops_open_links => self.close(id),
                _ => {}
            }
        }
    }

    fn dialed(&self, target: Target) -> Option<LinkId> {
        self.routes.get(&target)?.link
    }

    /// Closes a link that was dialed to the node at another address.
    pub(super) fn leave_former_address(&mut self, node: NodeId, address: SocketAddr) {
        let route = self.routes.get(&Target::Node(node));
        if let Some(id) =
            route.filter(|it| it.address.is_some_and(|dialed| dialed != address)).and_then(|it| it.link)
        {
            self.close(id);
        }
    }

    pub(super) fn link_to(
        &mut self,
        target: Target,
        address: Option<SocketAddr>,
        urgency: Urgency,
    ) -> LinkId {
        let route = self.routes.entry(target).or_default();
        route.address = address;
        let id = *route.link.get_or_insert(self.next_id);
        if id == self.next_id {
            let start = route.last_failure.map_or_else(Instant::now, |failure| failure.at + failure.backoff);
            self.insert(Side::Dialed(target), Phase::Waiting, start);
        }
        let entry = self.entries.get_mut(&id).expect("a route's link exists");
        if urgency < entry.urgency {
            self.turns.raise(id, mem::replace(&mut entry.urgency, urgency), urgency);
        }
        id
    }

    pub(super) fn start_connecting(&mut self, id: LinkId) -> Result<(), LinkError> {
        let address = self.address_of(self.target(id)).ok_or(LinkError::NoAddress)?;
        let socket = socket::dial(self.endpoint.source(), address, self.lane)?;
        self.register(id, &socket)?;
        let failures = self.routes[&self.target(id)].last_failure.map_or(0, |failure| failure.in_a_row);
        let is_slow = failures % DIALS_PER_SLOW_DIAL == 1 || matches!(self.target(id), Target::HostOf(_));
        let timeout = if is_slow { SLOW_CONNECT_TIMEOUT } else { CONNECT_TIMEOUT };
        self.enter_phase(id, Phase::Connecting(socket), timeout);
        Ok(())
    }

    pub(super) fn finish_connecting(&mut self, id: LinkId) -> Result<(), LinkError> {
        let Phase::Connecting(socket) = self.take_phase(id) else { unreachable!("the link is connecting") };
        if let Some(error) = socket.take_error()? {
            return Err(error.into());
        }
        if let Target::HostOf(node) = self.target(id) {
            self.remove(id);
            self.end_knock(node, true);
            return Ok(());
        }
        self.turns.connected(Instant::now(), id);
        let drive = if let Target::Drive(drive) = self.target(id) { Some(drive.number()) } else { None };
        let session = Session::dialed(self.endpoint.tls().dialing(self.lane), drive)?;
        self.enter_phase(
            id,
            Phase::Handshaking(Link::new(socket, session, Inbox::default())),
            HANDSHAKE_TIMEOUT,
        );
        Ok(())
    }

    /// Opens the link if its handshake has just ended. No frame is sent before the peer is known.
    pub(super) fn finish_handshake(&mut self, id: LinkId) -> Result<(), LinkError> {
        if !matches!(&self.entries[&id].phase, Phase::Handshaking(link) if !link.session.is_handshaking()) {
            return Ok(());
        }
        let Phase::Handshaking(link) = self.take_phase(id) else { unreachable!("checked above") };
        let identity = link.session.peer();
        let peer = match identity.peer() {
            Some(Peer::Node(node)) if self.target(id).node().is_none_or(|wanted| node == wanted) => {
                Peer::Node(node)
            }
            _ => return Err(LinkError::WrongNode(identity)),
        };
        if self.endpoint.directory().is_revoked(&identity) {
            return Err(LinkError::Revoked(identity));
        }
        self.turns.opened(Instant::now(), id);
        self.enter_phase(id, Phase::Open { link, identity, peer }, IDLE_CHECK_INTERVAL);
        Ok(())
    }

    pub(super) fn back_off(&mut self, target: Target, error: &LinkError) {
        let now = Instant::now();
        let route = self.routes.entry(target).or_default();
        let before = route.last_failure.filter(|failure| now - failure.at < BACKOFF_RESET_AFTER);
        let in_a_row = before.map_or(1, |failure| failure.in_a_row.wrapping_add(1));
        let before = before.map(|failure| failure.backoff);
        let limit = if error.needs_an_operator() { MAX_REJECTED_BACKOFF } else { MAX_BACKOFF };
        let backoff = before.map_or(MIN_BACKOFF, |before| 2 * before).min(limit);
        route.last_failure = Some(Failure { at: now, backoff, in_a_row });
        let address = self.address_of(target).map(tracing::field::display);
        if backoff == MAX_REJECTED_BACKOFF && before != Some(MAX_REJECTED_BACKOFF) {
            warn!(lane = ?self.lane, address, "cannot link to a node: {error}");
        } else if before.is_none() {
            debug!(lane = ?self.lane, address, "link down: {error}");
        }
    }

    fn address_of(&self, target: Target) -> Option<SocketAddr> {
        match target {
            Target::Node(node) | Target::HostOf(node) => {
                self.routes[&target].address.or_else(|| self.endpoint.directory().address(node))
            }
            Target::Drive(drive) => self.endpoint.directory().address(drive.host()),
            Target::AnyNodeAt(address) => Some(address),
        }
    }

    fn target(&self, id: LinkId) -> Target {
        match self.entries[&id].side {
            Side::Dialed(target) => target,
            Side::Accepted => unreachable!("an accepted link is open from the start"),
        }
    }

    fn take_phase(&mut self, id: LinkId) -> Phase {
        mem::replace(&mut self.entries.get_mut(&id).expect("the link exists").phase, Phase::Waiting)
    }

    fn enter_phase(&mut self, id: LinkId, phase: Phase, timeout: Duration) {
        let entry = self.entries.get_mut(&id).expect("the link exists");
        entry.phase = phase;
        entry.schedule_write(id, &mut self.to_write);
        self.set_deadline(id, timeout);
    }
}
