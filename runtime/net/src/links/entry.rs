//! One link's state in its thread's loop: its phase, its queued frames, and whether it is due to be read or written.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use paddock_credentials::Identity;
use paddock_types::{Origin, Peer, Whereabouts};
use rustc_hash::FxHashMap;

use super::dial::Target;
use super::{LinkId, Urgency};
use crate::Lane;
use crate::frames::Outbox;
use crate::link::Link;

/// Back-pressure: while a peer leaves this much of its replies unread, its requests are not read either.
const THROTTLE_BYTES: usize = 8 << 20;

pub(super) struct Entry {
    pub(super) side: Side,
    pub(super) phase: Phase,
    /// Of the most urgent frame that waits for the link to be dialed.
    pub(super) urgency: Urgency,
    /// Only of a link that a node has dialed.
    pub(super) origin: Option<Origin>,
    pub(super) whereabouts: Whereabouts,
    pub(super) outbox: Outbox,
    /// A gateway's frames that were read, and wait for its share of a turn.
    pub(super) waiting: VecDeque<Bytes>,
    /// The link on which the peer had been heard last, before it was heard on this one.
    pub(super) displaced: Option<LinkId>,
    pub(super) deadline: Instant,
    /// Zero if a frame has been sent or received since the last idle check.
    pub(super) idle_for: Duration,
    /// The socket may have bytes that no further event will announce.
    pub(super) readable: bool,
    /// The peer has hung up, so reading must go on after a short read, until it reports the close.
    pub(super) hung_up: bool,
    /// Whether the link is in the queues of these names, each of which holds it at most once.
    pub(super) in_to_read: bool,
    pub(super) in_to_write: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    Dialed(Target),
    Accepted,
}

pub(super) enum Phase {
    /// Not dialed yet. That happens in its turn, and after the back-off if the last attempt failed.
    Waiting,
    Connecting(TcpStream),
    Handshaking(Link),
    Open {
        link: Link,
        identity: Identity,
        peer: Peer,
    },
}

impl Entry {
    pub(super) fn new(side: Side, phase: Phase, deadline: Instant) -> Self {
        Self {
            side,
            phase,
            urgency: Urgency::Background,
            origin: None,
            whereabouts: Whereabouts::InPlace,
            outbox: Outbox::default(),
            waiting: VecDeque::new(),
            displaced: None,
            deadline,
            idle_for: Duration::ZERO,
            readable: false,
            hung_up: false,
            in_to_read: false,
            in_to_write: false,
        }
    }

    /// Who is, or is meant to be, at the other end.
    pub(super) fn peer(&self) -> Option<Peer> {
        match (&self.phase, self.side) {
            (Phase::Open { peer, .. }, _) => Some(*peer),
            (_, Side::Dialed(target)) => target.node().map(Peer::Node),
            (_, Side::Accepted) => None,
        }
    }

    /// Such a link stays open, since its dialer would otherwise dial again and again.
    pub(super) fn is_ignored(&self, lane: Lane) -> bool {
        self.whereabouts == Whereabouts::Elsewhere && lane != Lane::Control
    }

    pub(super) fn heard(&mut self, id: LinkId, peer: Peer, last_heard_on: &mut FxHashMap<Peer, LinkId>) {
        self.idle_for = Duration::ZERO;
        if self.whereabouts == Whereabouts::Elsewhere {
            return;
        }
        let before = last_heard_on.insert(peer, id);
        if before != Some(id) {
            self.displaced = before;
        }
    }

    pub(super) fn schedule_read(&mut self, id: LinkId, to_read: &mut VecDeque<LinkId>) {
        // Only the accepting end may stop reading. If both did, each could wait for the other for ever.
        let throttled = matches!(self.side, Side::Accepted) && self.outbox.len() > THROTTLE_BYTES;
        let has_more = self.readable || !self.waiting.is_empty();
        if has_more && !self.in_to_read && (self.hung_up || !throttled) {
            self.in_to_read = true;
            to_read.push_back(id);
        }
    }

    pub(super) fn schedule_write(&mut self, id: LinkId, to_write: &mut Vec<LinkId>) {
        if !self.in_to_write {
            self.in_to_write = true;
            to_write.push(id);
        }
    }
}
