//! All the links of one thread, inside that thread's own event loop.
//!
//! One turn of the loop is:
//! 1. wait for events, no longer than [`Links::timeout`], and pass each to [`Links::ready`];
//! 2. call [`Links::poll`] until it returns `None`, which reads each ready link once, within each gateway's share;
//! 3. [`Links::send`] and [`Links::reply`] at will, which only queue;
//! 4. call [`Links::flush`], which gives each link one write for all its frames.

mod dial;
mod entry;
mod share;
mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use paddock_types::{NodeId, Peer};
use tracing::{debug, warn};

use self::dial::{Route, Target};
use self::entry::{Entry, Phase, Side};
pub(crate) use self::share::Share;
use self::share::Shares;
pub use self::transfer::Released;
use crate::link::Buffers;
use crate::{Endpoint, Lane, LinkError, Loss};

/// An open link is looked at this often, to give back its buffers and to see whether it is in use.
const REVIEW: Duration = Duration::from_secs(15);

pub struct Links {
    endpoint: Arc<Endpoint>,
    lane: Lane,
    registry: Registry,
    idle_limit: Duration,
    entries: BTreeMap<LinkId, Box<Entry>>,
    routes: BTreeMap<Target, Route>,
    /// The links that each peer dialed.
    by_caller: BTreeSet<(Peer, LinkId)>,
    last_heard_on: BTreeMap<Peer, LinkId>,
    next_id: LinkId,
    deadlines: BTreeSet<(Instant, LinkId)>,
    to_read: VecDeque<LinkId>,
    /// How many of `to_read` are still due in this turn; `None` between turns.
    reads_left: Option<usize>,
    shares: Shares,
    /// Links that were due in this turn, but whose gateway had used its share.
    passed_over: Vec<LinkId>,
    to_write: Vec<LinkId>,
    events: VecDeque<LinkEvent>,
    buffers: Buffers,
    revocations: u64,
}

/// Never reused, so a late reply cannot reach the wrong peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub u64);

#[derive(Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A frame on a link that the peer dialed.
    Request { link: LinkId, from: Peer, frame: Bytes },
    /// A frame on a link that this thread dialed.
    Reply { from: NodeId, frame: Bytes },
    /// A link to the node failed or could not be made. Frames sent before this event may be lost.
    Down(NodeId),
    /// The link on which the peer was last heard is gone, whichever side dialed it, or a dial failed.
    Lost { peer: Peer, loss: Loss },
}

impl Links {
    /// Links use this token and those above it. The rest are free for the loop's other sources.
    pub const FIRST_TOKEN: Token = Token(1 << 62);

    pub fn new(endpoint: Arc<Endpoint>, lane: Lane, registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            revocations: endpoint.revocations(),
            endpoint,
            lane,
            registry: registry.try_clone()?,
            idle_limit: 2 * REVIEW,
            entries: BTreeMap::new(),
            routes: BTreeMap::new(),
            by_caller: BTreeSet::new(),
            last_heard_on: BTreeMap::new(),
            next_id: LinkId(0),
            deadlines: BTreeSet::new(),
            to_read: VecDeque::new(),
            reads_left: None,
            shares: Shares::new(),
            passed_over: Vec::new(),
            to_write: Vec::new(),
            events: VecDeque::new(),
            buffers: Buffers::new(),
        })
    }

    /// How long a link that this thread dialed may go unused before it is closed. No event reports that.
    #[must_use]
    pub fn closing_idle_after(self, idle_limit: Duration) -> Self {
        Self { idle_limit, ..self }
    }

    /// Queues a frame for a node, and dials if need be. `encode` appends the frame's head and returns its payload.
    pub fn send(&mut self, to: NodeId, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let link = self.link_to(Target::Node(to), None);
        self.reply(link, encode);
    }

    /// Queues a frame on the link on which the peer was last heard, whichever side dialed it.
    /// Without such a link, a node is dialed at `address`, and a gateway cannot be reached.
    pub fn tell(
        &mut self,
        to: Peer,
        address: Option<SocketAddr>,
        encode: impl FnOnce(&mut Vec<u8>) -> Bytes,
    ) {
        let link = match (self.last_heard_on.get(&to), to) {
            (Some(&link), _) => link,
            (None, Peer::Node(node)) => self.link_to(Target::Node(node), address),
            (None, Peer::Gateway(_)) => return,
        };
        self.reply(link, encode);
    }

    /// Queues a frame for whichever node listens at the address.
    pub fn contact(&mut self, address: SocketAddr, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let link = self.link_to(Target::Whoever(address), Some(address));
        self.reply(link, encode);
    }

    /// Queues a frame on a link that a peer dialed. If the link is gone, so is the frame.
    pub fn reply(&mut self, link: LinkId, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let Some(entry) = self.entries.get_mut(&link) else { return };
        if entry.outbox.len() > self.lane.max_queued_bytes() {
            return self.fail(link, &LinkError::Overflow);
        }
        entry.outbox.push(encode);
        entry.idle_for = Duration::ZERO;
        entry.want_write(link, &mut self.to_write);
    }

    /// How many peers have been heard on links that are still open.
    pub fn callers(&self) -> usize {
        self.last_heard_on.len()
    }

    /// How much waits to be sent, on all links together.
    pub fn queued_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.outbox.len()).sum()
    }

    /// Hangs up on the peer that was heard just now, for a frame that made no sense.
    pub fn expel(&mut self, peer: Peer, reason: &dyn fmt::Display) {
        if let Some(&link) = self.last_heard_on.get(&peer) {
            self.fail(link, &LinkError::BadFrame(reason.to_string()));
        }
    }

    /// Returns whether the event was for one of these links.
    pub fn ready(&mut self, event: &Event) -> bool {
        let Some(id) = event.token().0.checked_sub(Self::FIRST_TOKEN.0) else { return false };
        let id = LinkId(id as u64);
        let Some(entry) = self.entries.get_mut(&id) else { return true };
        entry.hung_up |= event.is_read_closed() || event.is_error();
        entry.readable |= event.is_readable() || entry.hung_up;
        match &mut entry.phase {
            Phase::Waiting => {}
            Phase::Connecting(_) => self.attempt(id, Self::finish_connecting),
            Phase::Handshaking(link) | Phase::Open { link, .. } => {
                if link.blocked && event.is_writable() {
                    link.blocked = false;
                    entry.want_write(id, &mut self.to_write);
                }
                entry.want_read(id, &mut self.to_read);
            }
        }
        true
    }

    pub fn poll(&mut self) -> Option<LinkEvent> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Some(event);
            }
            match self.reads_left {
                None => {
                    self.cut_revoked();
                    self.reads_left = Some(self.to_read.len());
                }
                Some(0) => {
                    self.reads_left = None;
                    self.end_turn();
                    return None;
                }
                Some(left) => {
                    self.reads_left = Some(left - 1);
                    let id = self.to_read.pop_front().expect("no more are due than are queued");
                    self.attempt(id, Self::read);
                }
            }
        }
    }

    pub fn flush(&mut self) {
        // Deadlines come after reading, so that a process that was paused does not blame its peers.
        let now = Instant::now();
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.attempt(id, Self::expire);
        }
        for next in 0..self.to_write.len() {
            self.attempt(self.to_write[next], Self::write);
        }
        self.to_write.clear();
    }

    /// How long the loop may sleep. `None` if only an event can bring work.
    pub fn timeout(&self) -> Option<Duration> {
        if self.events.is_empty() && self.to_read.is_empty() && self.to_write.is_empty() {
            self.deadlines.first().map(|(deadline, _)| deadline.saturating_duration_since(Instant::now()))
        } else {
            Some(Duration::ZERO)
        }
    }

    fn read(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        if let Some(Peer::Gateway(gateway)) = entry.peer() {
            return self.read_gateway(id, gateway);
        }
        entry.in_to_read = false;
        let (link, from) = match &mut entry.phase {
            Phase::Waiting | Phase::Connecting(_) => return Ok(()),
            Phase::Handshaking(link) => (link, None),
            Phase::Open { link, peer, .. } => (link, Some(*peer)),
        };
        let earlier = self.events.len();
        let more = link.read(&mut self.buffers, |frame| {
            // Until the handshake is over nobody has been asked anything, and the speaker is not known.
            self.events.push_back(match (entry.side, from.ok_or(LinkError::Garbled)?) {
                (Side::Dialed(_), Peer::Node(from)) => LinkEvent::Reply { from, frame },
                (_, from) => LinkEvent::Request { link: id, from, frame },
            });
            Ok(())
        })?;
        if !link.session.unsent.is_empty() {
            entry.want_write(id, &mut self.to_write);
        }
        entry.readable = more || entry.hung_up;
        entry.want_read(id, &mut self.to_read);
        let Some(from) = from else { return self.finish_handshake(id) };
        if self.events.len() > earlier {
            entry.heard(self.events.len() - earlier);
            self.last_heard_on.insert(from, id);
        }
        Ok(())
    }

    fn write(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        entry.in_to_write = false;
        match &mut entry.phase {
            Phase::Waiting | Phase::Connecting(_) => {}
            Phase::Handshaking(link) => link.write_unsent()?,
            Phase::Open { link, .. } => link.write(&mut entry.outbox, &mut self.buffers)?,
        }
        entry.want_read(id, &mut self.to_read);
        Ok(())
    }

    fn expire(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        match &mut entry.phase {
            Phase::Waiting => return self.start_connecting(id),
            Phase::Connecting(_) | Phase::Handshaking(_) => return Err(LinkError::Silent),
            Phase::Open { .. }
                if entry.idle_for >= self.idle_limit && matches!(entry.side, Side::Dialed(_)) =>
            {
                self.remove(id);
            }
            Phase::Open { link, .. } => {
                link.session.shrink();
                entry.outbox.shrink();
                entry.waiting.shrink_to_fit();
                entry.idle_for += REVIEW;
                self.set_deadline(id, REVIEW);
            }
        }
        Ok(())
    }

    fn cut_revoked(&mut self) {
        let revocations = self.endpoint.revocations();
        if revocations == self.revocations {
            return;
        }
        self.revocations = revocations;
        let revoked = |id: LinkId, entry: &Entry| match &entry.phase {
            Phase::Open { identity, .. } if self.endpoint.directory().is_revoked(identity) => {
                Some((id, identity.clone()))
            }
            _ => None,
        };
        for (id, peer) in
            self.entries.iter().filter_map(|(&id, entry)| revoked(id, entry)).collect::<Vec<_>>()
        {
            self.fail(id, &LinkError::Revoked(peer));
        }
    }

    /// Takes one step on a link that may be gone by now, and gives the link up if the step fails.
    fn attempt(&mut self, id: LinkId, step: impl FnOnce(&mut Self, LinkId) -> Result<(), LinkError>) {
        if self.entries.contains_key(&id)
            && let Err(error) = step(self, id)
        {
            self.fail(id, &error);
        }
    }

    fn fail(&mut self, id: LinkId, error: &LinkError) {
        let Some(mut entry) = self.remove(id) else { return };
        if let Phase::Handshaking(link) = &mut entry.phase {
            // The alert is a courtesy: the link is over whether or not it gets through.
            let _ = link.write_unsent();
        }
        match (entry.side, &entry.phase) {
            (Side::Dialed(target), _) => self.back_off(target, error),
            (Side::Accepted, Phase::Open { identity, .. }) if error.needs_an_operator() => {
                warn!(lane = ?self.lane, "cut off {identity}: {error}");
            }
            (Side::Accepted, _) => debug!(lane = ?self.lane, "link closed: {error}"),
        }
        if let Side::Dialed(Target::Node(node)) = entry.side {
            self.events.push_back(LinkEvent::Down(node));
        }
        if let Some(peer) = entry.peer().filter(|peer| !self.last_heard_on.contains_key(peer)) {
            self.events.push_back(LinkEvent::Lost { peer, loss: error.loss() });
        }
    }

    fn insert(&mut self, side: Side, phase: Phase, deadline: Instant) -> LinkId {
        let id = self.next_id;
        self.next_id.0 += 1;
        self.entries.insert(id, Box::new(Entry::new(side, phase, deadline)));
        self.deadlines.insert((deadline, id));
        id
    }

    fn remove(&mut self, id: LinkId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&id)?;
        self.deadlines.remove(&(entry.deadline, id));
        if let Side::Dialed(target) = entry.side {
            self.routes.entry(target).and_modify(|route| route.link = None);
        }
        if let Some(peer) = entry.peer() {
            self.by_caller.remove(&(peer, id));
            if self.last_heard_on.get(&peer) == Some(&id) {
                self.last_heard_on.remove(&peer);
            }
        }
        Some(entry)
    }

    fn set_deadline(&mut self, id: LinkId, after: Duration) {
        let entry = self.entries.get_mut(&id).expect("only a link has a deadline");
        self.deadlines.remove(&(entry.deadline, id));
        entry.deadline = Instant::now() + after;
        self.deadlines.insert((entry.deadline, id));
    }

    fn register(&self, id: LinkId, socket: &mut TcpStream) -> io::Result<()> {
        let token = Token(Self::FIRST_TOKEN.0 + usize::try_from(id.0).expect("a 64-bit machine"));
        self.registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }
}
