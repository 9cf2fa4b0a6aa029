//! Taking over a link that a peer dialed: from the listener, or from another thread.
//!
//! A link that changes threads keeps its id and all that it has yet to send, and its peer notices nothing.

use std::cmp::Reverse;
use std::mem;
use std::time::Instant;

use paddock_types::Peer;

use super::{Entry, IDLE_CHECK_INTERVAL, LinkEvent, LinkId, Links, Phase, Side};
use crate::{Accepted, LinkError};

/// A link on its way from one thread to another.
pub struct Released {
    pub id: LinkId,
    entry: Box<Entry>,
}

impl Links {
    /// Takes over a connection from the [`Listener`](crate::Listener).
    pub fn add_accepted(&mut self, Accepted { link, identity, peer: from, mut early }: Accepted) {
        let (id, serial) = (self.next_id, identity.serial);
        self.next_id.0 += 1;
        let mut entry = Entry::new(
            Side::Accepted,
            Phase::Open { link, identity, peer: from },
            Instant::now() + IDLE_CHECK_INTERVAL,
        );
        if let Peer::Gateway(_) = from {
            entry.waiting.extend(early.drain(..));
        }
        self.take_over(Released { id, entry: Box::new(entry) });
        if self.has(id) {
            self.events.extend(early.into_iter().map(|frame| LinkEvent::Request {
                link: id,
                from,
                serial,
                frame,
            }));
        }
    }

    /// Takes a link that another thread has [released](Self::release). To keep ids unique, only one of the threads
    /// that exchange links may dial or call [`add_accepted`](Self::add_accepted).
    pub fn take_over(&mut self, Released { id, mut entry }: Released) {
        let Phase::Open { link, identity, peer } = &mut entry.phase else {
            unreachable!("an accepted link is open from the start")
        };
        // The peer may have been revoked while the link belonged to no thread. No event is lost by the move, since
        // registering a socket reports again what it is ready for.
        if self.endpoint.directory().is_revoked(identity) || self.register(id, &mut link.socket).is_err() {
            return;
        }
        let peer = *peer;
        let oldest = self.accepted_from(peer).next();
        if let Some(oldest) = oldest
            && self.accepted_from(peer).count() >= self.lane.max_links(peer)
        {
            self.fail(oldest, &LinkError::TooManyLinks);
        }
        (entry.in_to_read, entry.in_to_write) = (false, false);
        entry.schedule_write(id, &mut self.to_write);
        self.accepted_by_peer.insert((peer, id));
        self.deadlines.insert((entry.deadline, id));
        self.last_heard_on.insert(peer, id);
        self.entries.insert(id, entry);
    }

    /// Gives up an accepted link, for another thread to take over. Call this between turns,
    /// when every frame that was read has been polled.
    pub fn release(&mut self, id: LinkId) -> Option<Released> {
        let mut entry = self.remove(id)?;
        let (Side::Accepted, Phase::Open { link, .. }) = (entry.side, &mut entry.phase) else {
            panic!("released a link that this thread dialed")
        };
        self.registry.deregister(&mut link.socket).ok()?;
        Some(Released { id, entry })
    }

    /// The links that peers dialed, oldest first.
    pub fn accepted(&self) -> impl Iterator<Item = LinkId> {
        self.entries.iter().filter(|(_, entry)| matches!(entry.side, Side::Accepted)).map(|(&id, _)| id)
    }

    pub(super) fn accepted_from(&self, peer: Peer) -> impl Iterator<Item = LinkId> {
        self.accepted_by_peer.range((peer, LinkId(0))..=(peer, LinkId(u64::MAX))).map(|&(_, id)| id)
    }

    pub fn has(&self, id: LinkId) -> bool {
        self.entries.contains_key(&id)
    }

    /// The accepted links that have brought frames since the last call, and how many. The busiest is first.
    pub fn take_traffic(&mut self) -> Vec<(LinkId, usize)> {
        let accepted = self.entries.iter_mut().filter(|(_, entry)| matches!(entry.side, Side::Accepted));
        let mut traffic: Vec<_> = accepted.map(|(&id, entry)| (id, mem::take(&mut entry.frames))).collect();
        traffic.retain(|&(_, frames)| frames > 0);
        traffic.sort_by_key(|&(_, frames)| Reverse(frames));
        traffic
    }
}
