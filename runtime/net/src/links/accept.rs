//! Taking over a link that a peer dialed, from the listener.

use std::time::Instant;

use paddock_types::Peer;

use super::{IDLE_CHECK_INTERVAL, LinkEvent, LinkId, Links, Phase, Side};
use crate::{Accepted, LinkError};

impl Links {
    /// Takes over a connection from the [`Listener`](crate::Listener).
    pub fn add_accepted(&mut self, Accepted { link, identity, peer, early, .. }: Accepted) {
        let (id, serial) = (self.next_id, identity.serial);
        // The peer may have been revoked while the link belonged to no thread. No event is lost by the move, since
        // registering a socket reports again what it is ready for.
        if self.endpoint.directory().is_revoked(&identity) || self.register(id, &link.socket).is_err() {
            return;
        }
        let oldest = self.accepted_from(peer).next();
        if let Some(oldest) = oldest
            && self.accepted_from(peer).count() >= self.lane.max_links(peer)
        {
            self.fail(oldest, &LinkError::TooManyLinks);
        }
        self.insert(
            Side::Accepted,
            Phase::Open { link, identity, peer },
            Instant::now() + IDLE_CHECK_INTERVAL,
        );
        self.accepted_by_peer.insert((peer, id));
        let entry = self.entries.get_mut(&id).expect("it was just inserted");
        // Without a frame, the owner has had no chance to disown the link.
        if !self.last_heard_on.contains_key(&peer) || (matches!(peer, Peer::Node(_)) && !early.is_empty()) {
            entry.heard(id, peer, &mut self.last_heard_on);
        }
        entry.schedule_write(id, &mut self.to_write);
        let request = |frame| LinkEvent::Request { link: id, from: peer, serial, frame };
        match peer {
            Peer::Gateway(_) => entry.waiting.extend(early),
            Peer::Node(_) => self.events.extend(early.into_iter().map(request)),
        }
    }

    pub(super) fn accepted_from(&self, peer: Peer) -> impl Iterator<Item = LinkId> {
        self.accepted_by_peer.range((peer, LinkId(0))..=(peer, LinkId(u64::MAX))).map(|&(_, id)| id)
    }
}
