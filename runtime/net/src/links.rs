//! All the links of one thread, inside that thread's own event loop.
//!
//! One turn of the loop is:
//! 1. wait for events, no longer than [`Links::timeout`], and pass each to [`Links::ready`];
//! 2. call [`Links::poll`] until it returns `None`, which reads each ready link once;
//! 3. [`Links::send`] and [`Links::reply`] at will, which only queue;
//! 4. call [`Links::flush`], which gives each link one write for all its frames.

mod dial;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use paddock_credentials::Identity;
use paddock_types::{NodeId, Peer};
use tracing::{debug, warn};

use self::dial::Route;
use crate::frames::Outbox;
use crate::link::{Buffers, Link};
use crate::{Accepted, Endpoint, Lane, LinkError};

/// An open link is looked at this often, to give back its buffers and to see whether it is in use.
const REVIEW: Duration = Duration::from_secs(15);
/// A peer that does not read its replies is not read either.
const THROTTLE_BYTES: usize = 8 << 20;
/// More than a gateway has threads.
const MAX_LINKS_PER_PEER: usize = 128;

pub struct Links {
    endpoint: Arc<Endpoint>,
    lane: Lane,
    registry: Registry,
    idle_limit: Duration,
    entries: BTreeMap<LinkId, Box<Entry>>,
    routes: BTreeMap<NodeId, Route>,
    next_id: LinkId,
    deadlines: BTreeSet<(Instant, LinkId)>,
    to_read: VecDeque<LinkId>,
    /// How many of `to_read` are still due in this turn; `None` between turns.
    reads_left: Option<usize>,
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
    /// A link that the peer dialed is gone.
    Closed { link: LinkId, from: Peer },
}

struct Entry {
    side: Side,
    phase: Phase,
    outbox: Outbox,
    deadline: Instant,
    /// Zero if a frame has passed since the last review.
    idle_for: Duration,
    /// The socket may have bytes that no further event will announce.
    readable: bool,
    /// The peer has hung up, so a short read does not mean that there is nothing more to learn.
    hung_up: bool,
    in_to_read: bool,
    in_to_write: bool,
}

#[derive(Clone, Copy)]
enum Side {
    Dialed(NodeId),
    Accepted(Peer),
}

enum Phase {
    /// The last attempt failed only just now.
    Waiting,
    Connecting(TcpStream),
    Handshaking(Link),
    Open(Link, Identity),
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
            next_id: LinkId(0),
            deadlines: BTreeSet::new(),
            to_read: VecDeque::new(),
            reads_left: None,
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
        let link = self.link_to(to);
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

    /// How much waits to be written to the node, beyond what its socket holds.
    pub fn queued_bytes(&self, to: NodeId) -> usize {
        let entry = self.routes.get(&to).and_then(|route| self.entries.get(&route.link?));
        entry.map_or(0, |entry| entry.outbox.len())
    }

    /// Takes over a connection from the [`Listener`](crate::Listener).
    pub fn adopt(&mut self, accepted: Accepted) {
        let Accepted { mut link, identity, peer: from, early } = accepted;
        let same_peer = |entry: &Entry| matches!(entry.side, Side::Accepted(peer) if peer == from);
        let mut others = self.entries.iter().filter(|(_, entry)| same_peer(entry)).map(|(&id, _)| id);
        if let Some(oldest) = others.next().filter(|_| others.count() + 1 >= MAX_LINKS_PER_PEER) {
            self.fail(oldest, &LinkError::Crowded);
        }
        // It may have been revoked while it waited to be adopted.
        let revoked = self.endpoint.directory().is_revoked(&identity);
        if revoked || self.register(self.next_id, &mut link.socket).is_err() {
            return;
        }
        let id = self.insert(Side::Accepted(from), Phase::Open(link, identity), Instant::now() + REVIEW);
        self.events.extend(early.into_iter().map(|frame| LinkEvent::Request { link: id, from, frame }));
    }

    /// Hangs up on a peer that has sent what it should not. No event reports that.
    pub fn close(&mut self, link: LinkId) {
        self.remove(link);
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
            Phase::Handshaking(link) | Phase::Open(link, _) => {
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
        entry.in_to_read = false;
        let (Phase::Handshaking(link) | Phase::Open(link, _)) = &mut entry.phase else { return Ok(()) };
        let (side, earlier) = (entry.side, self.events.len());
        let more = link.read(&mut self.buffers, |frame| {
            self.events.push_back(match side {
                Side::Dialed(from) => LinkEvent::Reply { from, frame },
                Side::Accepted(from) => LinkEvent::Request { link: id, from, frame },
            });
        });
        let must_write = !link.session.unsent.is_empty();
        if matches!(entry.phase, Phase::Handshaking(_)) && self.events.len() > earlier {
            // Nobody has been asked anything yet, nor has the speaker been checked.
            self.events.truncate(earlier);
            return Err(LinkError::Garbled);
        }
        entry.readable = more? || entry.hung_up;
        entry.idle_for = Duration::ZERO;
        entry.want_read(id, &mut self.to_read);
        if must_write {
            entry.want_write(id, &mut self.to_write);
        }
        self.finish_handshake(id)
    }

    fn write(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        entry.in_to_write = false;
        match &mut entry.phase {
            Phase::Waiting | Phase::Connecting(_) => {}
            Phase::Handshaking(link) => link.write_unsent()?,
            Phase::Open(link, _) => link.write(&mut entry.outbox, &mut self.buffers)?,
        }
        entry.want_read(id, &mut self.to_read);
        Ok(())
    }

    fn expire(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        match &mut entry.phase {
            Phase::Waiting => return self.start_connecting(id),
            Phase::Connecting(_) | Phase::Handshaking(_) => return Err(LinkError::Silent),
            Phase::Open(..) if entry.idle_for >= self.idle_limit && matches!(entry.side, Side::Dialed(_)) => {
                self.remove(id);
            }
            Phase::Open(link, _) => {
                link.session.shrink();
                entry.outbox.shrink();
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
            Phase::Open(_, peer) if self.endpoint.directory().is_revoked(peer) => Some((id, peer.clone())),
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
        match entry.side {
            Side::Dialed(node) => {
                self.back_off(node, error);
                self.events.push_back(LinkEvent::Down(node));
            }
            Side::Accepted(from) => {
                match &entry.phase {
                    Phase::Open(_, peer) if error.needs_an_operator() => {
                        warn!(lane = ?self.lane, "cut off {peer}: {error}")
                    }
                    _ => debug!(lane = ?self.lane, ?from, "link closed: {error}"),
                }
                self.events.push_back(LinkEvent::Closed { link: id, from });
            }
        }
    }

    fn insert(&mut self, side: Side, phase: Phase, deadline: Instant) -> LinkId {
        let id = self.next_id;
        self.next_id.0 += 1;
        let entry = Entry {
            side,
            phase,
            outbox: Outbox::default(),
            deadline,
            idle_for: Duration::ZERO,
            readable: false,
            hung_up: false,
            in_to_read: false,
            in_to_write: false,
        };
        self.entries.insert(id, Box::new(entry));
        self.deadlines.insert((deadline, id));
        id
    }

    fn remove(&mut self, id: LinkId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&id)?;
        self.deadlines.remove(&(entry.deadline, id));
        if let Side::Dialed(node) = entry.side {
            self.routes.entry(node).and_modify(|route| route.link = None);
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

impl Entry {
    fn want_read(&mut self, id: LinkId, to_read: &mut VecDeque<LinkId>) {
        // Only one end of a link may hold back, or each could wait for the other.
        let throttled = matches!(self.side, Side::Accepted(_)) && self.outbox.len() > THROTTLE_BYTES;
        if self.readable && !self.in_to_read && (self.hung_up || !throttled) {
            self.in_to_read = true;
            to_read.push_back(id);
        }
    }

    fn want_write(&mut self, id: LinkId, to_write: &mut Vec<LinkId>) {
        if !self.in_to_write {
            self.in_to_write = true;
            to_write.push(id);
        }
    }
}
