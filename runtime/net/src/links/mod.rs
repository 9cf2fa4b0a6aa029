//! All the links of one thread, inside that thread's own event loop.
//!
//! One turn of the loop is:
//! 1. wait for events, no longer than [`Links::timeout`], and pass each to [`Links::ready`];
//! 2. call [`Links::poll`] until it returns `None`, which reads each ready link once, within each gateway's share;
//! 3. [`Links::send`] and [`Links::reply`] at will, which only queue;
//! 4. call [`Links::flush`], which gives each link one write for all its frames.

mod accept;
mod dial;
mod entry;
mod share;
mod turns;

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_credentials::Serial;
use paddock_types::{DriveId, NodeId, Peer, Whereabouts};
use rustc_hash::FxHashMap;
use tracing::{debug, warn};

use self::dial::{Route, Target};
use self::entry::{Entry, Phase, Side};
pub(crate) use self::share::Share;
use self::share::Shares;
use self::turns::Turns;
pub use self::turns::Urgency;
use crate::link::Buffers;
use crate::{Endpoint, Lane, LinkError, Loss};

/// This often, an open link's buffers are shrunk, and the link is closed if it has been idle for too long.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(15);

pub struct Links {
    endpoint: Arc<Endpoint>,
    lane: Lane,
    registry: Registry,
    idle_timeout: Duration,
    max_queued_bytes: usize,
    entries: FxHashMap<LinkId, Box<Entry>>,
    routes: FxHashMap<Target, Route>,
    turns: Turns,
    /// The links that each peer dialed.
    accepted_by_peer: BTreeSet<(Peer, LinkId)>,
    /// The link that brought each peer's latest frame.
    last_heard_on: FxHashMap<Peer, LinkId>,
    next_id: LinkId,
    /// Every link has exactly one deadline, whose meaning depends on its phase.
    deadlines: BTreeSet<(Instant, LinkId)>,
    to_read: VecDeque<LinkId>,
    /// How many of `to_read` are still due in this turn; `None` between turns.
    reads_left: Option<usize>,
    shares: Shares,
    /// Links that were due in this turn, but whose gateway had used its share.
    postponed: Vec<LinkId>,
    to_write: Vec<LinkId>,
    events: VecDeque<LinkEvent>,
    buffers: Buffers,
    /// The endpoint's count of changes to its directory, when the links were last checked.
    directory_changes: u64,
}

/// Never reused, so a late reply cannot reach the wrong peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A frame on a link that the peer dialed. `serial` is that of the credential which it showed.
    Request { link: LinkId, from: Peer, serial: Serial, frame: Bytes },
    /// A frame on a link that this thread dialed to a node.
    Reply { from: NodeId, serial: Serial, frame: Bytes },
    /// A frame on a link that this thread dialed to a drive.
    DriveReply { from: DriveId, frame: Bytes },
    /// A link to the drive failed or could not be made. Frames sent before this event may be lost.
    Down(DriveId),
    /// The link on which the peer was last heard is gone, whichever side dialed it, or a dial failed. This is
    /// input for the failure detector.
    Lost { peer: Peer, loss: Loss },
    /// The node's host has accepted or refused [a knock](Links::knock).
    Reached(NodeId),
}

impl Links {
    /// Links use this token and those above it. The rest are free for the loop's other sources.
    pub const FIRST_TOKEN: Token = Token(1 << 62);

    pub fn new(endpoint: Arc<Endpoint>, lane: Lane, registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            directory_changes: endpoint.directory_changes(),
            endpoint,
            lane,
            registry: registry.try_clone()?,
            idle_timeout: 2 * IDLE_CHECK_INTERVAL,
            max_queued_bytes: lane.max_queued_bytes(),
            entries: FxHashMap::default(),
            routes: FxHashMap::default(),
            turns: Turns::default(),
            accepted_by_peer: BTreeSet::new(),
            last_heard_on: FxHashMap::default(),
            next_id: LinkId(0),
            deadlines: BTreeSet::new(),
            to_read: VecDeque::new(),
            reads_left: None,
            shares: Shares::new(),
            postponed: Vec::new(),
            to_write: Vec::new(),
            events: VecDeque::new(),
            buffers: Buffers::new(),
        })
    }

    /// How long a link that this thread dialed may go unused before it is closed. No event reports that.
    #[must_use]
    pub fn closing_idle_after(self, idle_timeout: Duration) -> Self {
        Self { idle_timeout, ..self }
    }

    /// Lets a link queue as much as so many senders could on links of their own.
    #[must_use]
    pub fn shared_by(self, senders: usize) -> Self {
        Self { max_queued_bytes: senders * self.max_queued_bytes, ..self }
    }

    /// Queues a frame for a drive, and dials if need be. `encode` appends the frame's head and returns its payload.
    pub fn send(&mut self, to: DriveId, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        self.send_in_turn(to, Urgency::Now, encode);
    }

    /// The same, where more urgent dials go first.
    pub fn send_in_turn(
        &mut self,
        to: DriveId,
        urgency: Urgency,
        encode: impl FnOnce(&mut Vec<u8>) -> Bytes,
    ) {
        let link = self.link_to(Target::Drive(to), None, urgency);
        self.reply(link, encode);
    }

    /// Closes the links that this thread has dialed, but for the newest. No event reports that, so no reply may be awaited.
    pub fn close_all_but(&mut self, newest: usize) {
        let mut dialed = Vec::from_iter(self.routes.values().filter_map(|route| route.link));
        dialed.sort_unstable();
        for &id in dialed.iter().rev().skip(newest) {
            self.close(id);
        }
    }

    /// Queues a frame on the link on which the peer was last heard, whichever side dialed it.
    /// Without such a link, a node is dialed at `address`, and a gateway cannot be reached.
    pub fn send_to_peer(
        &mut self,
        to: Peer,
        address: Option<SocketAddr>,
        encode: impl FnOnce(&mut Vec<u8>) -> Bytes,
    ) {
        if let (Peer::Node(node), Some(address)) = (to, address) {
            self.leave_former_address(node, address);
        }
        let link = match (self.last_heard_on.get(&to), to) {
            (Some(&link), _) => link,
            (None, Peer::Node(node)) => self.link_to(Target::Node(node), address, Urgency::Now),
            (None, Peer::Gateway(_)) => return,
        };
        self.reply(link, encode);
    }

    /// Queues a frame for whichever node listens at the address.
    pub fn send_to_address(&mut self, address: SocketAddr, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let link = self.link_to(Target::AnyNodeAt(address), Some(address), Urgency::Now);
        self.reply(link, encode);
    }

    /// Queues a frame on a link that a peer dialed. If the link is gone, so is the frame.
    pub fn reply(&mut self, link: LinkId, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let Some(entry) = self.entries.get_mut(&link) else { return };
        if entry.outbox.len() > self.max_queued_bytes {
            return self.fail(link, &LinkError::Overflow);
        }
        entry.outbox.push(encode);
        entry.idle_for = Duration::ZERO;
        entry.schedule_write(link, &mut self.to_write);
    }

    /// The frame just received on this link is from another host of the peer's name. So frames for the peer go on the
    /// link that they went on before, or on a new one.
    pub fn disown(&mut self, link: LinkId) {
        let Some(entry) = self.entries.get(&link) else { return };
        let Some(peer) = entry.peer().filter(|peer| self.last_heard_on.get(peer) == Some(&link)) else {
            return;
        };
        match entry.displaced.filter(|before| self.entries.contains_key(before)) {
            Some(before) => self.last_heard_on.insert(peer, before),
            None => self.last_heard_on.remove(&peer),
        };
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.entries.contains_key(&link)
    }

    /// How many peers have been heard on links that are still open.
    pub fn peer_count(&self) -> usize {
        self.last_heard_on.len()
    }

    /// How much waits to be sent, on all links together.
    pub fn queued_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.outbox.len()).sum()
    }

    /// Closes the link on which `peer` was last heard, because the frame just received on it could not be decoded.
    pub fn disconnect(&mut self, peer: Peer, reason: &dyn fmt::Display) {
        if let Some(&link) = self.last_heard_on.get(&peer) {
            self.fail(link, &LinkError::BadFrame(reason.to_string()));
        }
    }

    /// Takes an event from the loop. Returns false if the event is not for a link.
    pub fn ready(&mut self, event: &Event) -> bool {
        let Some(id) = event.token().0.checked_sub(Self::FIRST_TOKEN.0) else { return false };
        let id = LinkId(id as u64);
        let Some(entry) = self.entries.get_mut(&id) else { return true };
        entry.hung_up |= event.is_read_closed() || event.is_error();
        entry.readable |= event.is_readable() || entry.hung_up;
        match &mut entry.phase {
            Phase::Waiting => {}
            Phase::Connecting(_) => self.try_step(id, Self::finish_connecting),
            Phase::Handshaking(link) | Phase::Open { link, .. } => {
                if link.blocked && event.is_writable() {
                    link.blocked = false;
                    entry.schedule_write(id, &mut self.to_write);
                }
                entry.schedule_read(id, &mut self.to_read);
            }
        }
        true
    }

    /// The next frame or failure. After `None`, the next call begins a new turn.
    pub fn poll(&mut self) -> Option<LinkEvent> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Some(event);
            }
            match self.reads_left {
                None => {
                    self.follow_directory();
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
                    self.try_step(id, Self::read);
                }
            }
        }
    }

    /// Runs the timers, which also starts dials, and writes what is queued.
    pub fn flush(&mut self) {
        // Deadlines are checked after reading. Otherwise a process that was paused would time out peers whose
        // answers are waiting in its sockets.
        let now = Instant::now();
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.try_step(id, Self::expire);
        }
        while let Some(id) = self.turns.next(now) {
            self.try_step(id, Self::start_connecting);
        }
        for next in 0..self.to_write.len() {
            self.try_step(self.to_write[next], Self::write);
        }
        self.to_write.clear();
    }

    /// How long the loop may sleep. `None` if only an event can bring work.
    pub fn timeout(&self) -> Option<Duration> {
        if self.events.is_empty() && self.to_read.is_empty() && self.to_write.is_empty() {
            let deadlines = self.deadlines.first().map(|&(deadline, _)| deadline).into_iter();
            let first = deadlines.chain(self.turns.deadline()).min();
            first.map(|deadline| deadline.saturating_duration_since(Instant::now()))
        } else {
            Some(Duration::ZERO)
        }
    }

    fn read(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `try_step`");
        if let Some(Peer::Gateway(gateway)) = entry.peer() {
            return self.read_gateway(id, gateway);
        }
        entry.in_to_read = false;
        let is_ignored = entry.is_ignored(self.lane);
        let (link, from) = match &mut entry.phase {
            Phase::Waiting | Phase::Connecting(_) => return Ok(()),
            Phase::Handshaking(link) => (link, None),
            Phase::Open { link, peer, identity } => (link, Some((*peer, identity.serial))),
        };
        let earlier = self.events.len();
        let more = link.read(&mut self.buffers, |frame| {
            // A frame before the handshake's end is an error: nothing has been sent to the peer yet, and its
            // identity has not been checked.
            let (from, serial) = from.ok_or(LinkError::Malformed)?;
            if is_ignored {
                return Ok(());
            }
            self.events.push_back(match (entry.side, from) {
                (Side::Dialed(Target::Drive(from)), _) => LinkEvent::DriveReply { from, frame },
                (Side::Dialed(_), Peer::Node(from)) => LinkEvent::Reply { from, serial, frame },
                (_, from) => LinkEvent::Request { link: id, from, serial, frame },
            });
            Ok(())
        })?;
        if !link.session.unsent.is_empty() {
            entry.schedule_write(id, &mut self.to_write);
        }
        entry.readable = more || entry.hung_up;
        entry.schedule_read(id, &mut self.to_read);
        let Some((from, _)) = from else { return self.finish_handshake(id) };
        if self.events.len() > earlier {
            entry.heard(id, from, &mut self.last_heard_on);
        }
        Ok(())
    }

    fn write(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `try_step`");
        entry.in_to_write = false;
        match &mut entry.phase {
            Phase::Waiting | Phase::Connecting(_) => {}
            Phase::Handshaking(link) => link.write_unsent()?,
            Phase::Open { link, .. } => link.write(&mut entry.outbox, &mut self.buffers)?,
        }
        entry.schedule_read(id, &mut self.to_read);
        Ok(())
    }

    /// Acts on a link whose deadline has come.
    fn expire(&mut self, id: LinkId) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `try_step`");
        match &mut entry.phase {
            Phase::Waiting => {
                self.turns.wait(id, entry.urgency);
                self.set_deadline(id, IDLE_CHECK_INTERVAL);
            }
            // This thread was too busy to see that in time.
            Phase::Connecting(socket) if socket.peer_addr().is_ok() => return self.finish_connecting(id),
            Phase::Connecting(_) | Phase::Handshaking(_) => return Err(LinkError::TimedOut),
            Phase::Open { .. }
                if entry.idle_for >= self.idle_timeout && matches!(entry.side, Side::Dialed(_)) =>
            {
                self.close(id);
            }
            Phase::Open { link, .. } => {
                link.session.shrink();
                entry.outbox.shrink();
                entry.waiting.shrink_to_fit();
                entry.idle_for += IDLE_CHECK_INTERVAL;
                self.set_deadline(id, IDLE_CHECK_INTERVAL);
            }
        }
        Ok(())
    }

    /// Closes the links of revoked peers and those to former addresses, and judges again where the others come from.
    fn follow_directory(&mut self) {
        let changes = self.endpoint.directory_changes();
        if changes == self.directory_changes {
            return;
        }
        self.directory_changes = changes;
        for id in BTreeSet::from_iter(self.entries.keys().copied()) {
            let entry = &self.entries[&id];
            let Phase::Open { identity, link, .. } = &entry.phase else { continue };
            if self.endpoint.directory().is_revoked(identity) {
                self.fail(id, &LinkError::Revoked(identity.clone()));
            } else if let Side::Dialed(target) = entry.side {
                // In a copy of the cluster, the node's former address has the original, which ignores this link for good.
                let recorded = target.node().and_then(|node| self.endpoint.directory().address(node));
                if recorded
                    .zip(link.socket.peer_addr().ok())
                    .is_some_and(|(recorded, dialed)| recorded != dialed)
                {
                    self.fail(id, &LinkError::Moved);
                }
            } else if entry.origin.is_some() {
                let whereabouts = self.judge(identity, entry.origin.as_ref());
                // A new link tells the dialer that its frames were lost, and keeps no route to the wrong host.
                if (whereabouts == Whereabouts::Elsewhere) != (entry.whereabouts == Whereabouts::Elsewhere) {
                    self.fail(id, &LinkError::Closed);
                } else {
                    self.entries.get_mut(&id).expect("it was just read").whereabouts = whereabouts;
                }
            }
        }
    }

    /// Takes one step on a link that may be gone by now, and gives the link up if the step fails.
    fn try_step(&mut self, id: LinkId, step: impl FnOnce(&mut Self, LinkId) -> Result<(), LinkError>) {
        if self.entries.contains_key(&id)
            && let Err(error) = step(self, id)
        {
            self.fail(id, &error);
        }
    }

    fn fail(&mut self, id: LinkId, error: &LinkError) {
        let Some(mut entry) = self.remove(id) else { return };
        if let Side::Dialed(Target::HostOf(node)) = entry.side {
            return self.end_knock(node, error.loss() == Loss::Refused);
        }
        if let Phase::Handshaking(link) = &mut entry.phase {
            // Try to send the TLS alert that says why. The link is closed whether or not the alert gets through.
            let _ = link.write_unsent();
        }
        // Only an open link's peer is known to be a node of the cluster.
        if matches!((entry.side, &entry.phase), (Side::Dialed(_), Phase::Open { .. }))
            && error.calls_us_replaced()
        {
            self.endpoint.called_replaced();
        }
        match (entry.side, &entry.phase) {
            (Side::Dialed(target), _) => self.back_off(target, error),
            (Side::Accepted, Phase::Open { identity, .. }) if error.needs_an_operator() => {
                warn!(lane = ?self.lane, "disconnected {identity}: {error}");
            }
            (Side::Accepted, _) => debug!(lane = ?self.lane, "link closed: {error}"),
        }
        if let Side::Dialed(Target::Drive(drive)) = entry.side {
            self.events.push_back(LinkEvent::Down(drive));
        }
        let peer = entry.peer().filter(|_| entry.whereabouts != Whereabouts::Elsewhere);
        if let Some(peer) = peer.filter(|peer| !self.last_heard_on.contains_key(peer)) {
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

    /// Gives up a dialed link that has not failed. Its route has nothing to remember.
    fn close(&mut self, id: LinkId) {
        if let Some(Side::Dialed(target)) = self.remove(id).map(|entry| entry.side) {
            self.routes.remove(&target);
        }
    }

    fn remove(&mut self, id: LinkId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&id)?;
        self.deadlines.remove(&(entry.deadline, id));
        self.turns.forget(id, entry.urgency);
        if let Side::Dialed(target) = entry.side
            && let Some(route) = self.routes.get_mut(&target)
        {
            route.link = None;
        }
        if let Some(peer) = entry.peer() {
            self.accepted_by_peer.remove(&(peer, id));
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

    fn register(&self, id: LinkId, socket: &TcpStream) -> io::Result<()> {
        let token = Token(Self::FIRST_TOKEN.0 + usize::try_from(id.0).expect("a 64-bit machine"));
        self.registry.register(
            &mut SourceFd(&socket.as_raw_fd()),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )
    }
}
