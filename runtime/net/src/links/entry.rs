//! One link's place in its thread's loop.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use paddock_credentials::Identity;
use paddock_types::Peer;

use super::LinkId;
use super::dial::Target;
use crate::frames::Outbox;
use crate::link::Link;

/// A peer that leaves this much of its replies unread is not read either.
const THROTTLE_BYTES: usize = 8 << 20;

pub(super) struct Entry {
    pub(super) side: Side,
    pub(super) phase: Phase,
    pub(super) outbox: Outbox,
    /// A gateway's frames that were read, and wait for its share of a turn.
    pub(super) waiting: VecDeque<Bytes>,
    pub(super) deadline: Instant,
    /// Zero if a frame has passed since the last review.
    pub(super) idle_for: Duration,
    /// Received since the traffic was last taken.
    pub(super) frames: usize,
    /// The socket may have bytes that no further event will announce.
    pub(super) readable: bool,
    /// The peer has hung up, so a short read does not mean that there is nothing more to learn.
    pub(super) hung_up: bool,
    pub(super) in_to_read: bool,
    pub(super) in_to_write: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    Dialed(Target),
    Accepted,
}

pub(super) enum Phase {
    /// For the next flush, or longer if the last attempt failed only just now.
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
            outbox: Outbox::default(),
            waiting: VecDeque::new(),
            deadline,
            idle_for: Duration::ZERO,
            frames: 0,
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
            (_, Side::Dialed(Target::Node(node))) => Some(Peer::Node(node)),
            _ => None,
        }
    }

    pub(super) fn heard(&mut self, frames: usize) {
        self.idle_for = Duration::ZERO;
        self.frames += frames;
    }

    pub(super) fn want_read(&mut self, id: LinkId, to_read: &mut VecDeque<LinkId>) {
        // Only one end of a link may hold back, or each could wait for the other.
        let throttled = matches!(self.side, Side::Accepted) && self.outbox.len() > THROTTLE_BYTES;
        let has_more = self.readable || !self.waiting.is_empty();
        if has_more && !self.in_to_read && (self.hung_up || !throttled) {
            self.in_to_read = true;
            to_read.push_back(id);
        }
    }

    pub(super) fn want_write(&mut self, id: LinkId, to_write: &mut Vec<LinkId>) {
        if !self.in_to_write {
            self.in_to_write = true;
            to_write.push(id);
        }
    }
}
