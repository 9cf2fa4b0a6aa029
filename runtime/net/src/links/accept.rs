//! Taking over a link that a peer dialed, from the listener.

use std::time::Instant;

use paddock_credentials::Identity;
use paddock_types::{Origin, Peer, Whereabouts};
use tracing::warn;

use super::{IDLE_CHECK_INTERVAL, LinkEvent, LinkId, Links, Phase, Side};
use crate::{Accepted, Lane, LinkError};

impl Links {
    /// Takes over a connection from the [`Listener`](crate::Listener).
    pub fn add_accepted(&mut self, Accepted { link, identity, peer, origin, early, .. }: Accepted) {
        let (id, serial) = (self.next_id, identity.serial);
        // The peer may have been revoked while the link belonged to no thread. No event is lost by the move, since
        // registering a socket reports again what it is ready for.
        if self.endpoint.directory().is_revoked(&identity) || self.register(id, &link.socket).is_err() {
            return;
        }
        let whereabouts = self.judge(&identity, origin.as_ref());
        if whereabouts == Whereabouts::Elsewhere && self.lane == Lane::Control {
            warn_of_misplaced(&identity, origin.as_ref());
        }
        // A copy's links must not push the original's out.
        let alike = || self.accepted_from(peer).filter(|it| self.entries[it].whereabouts == whereabouts);
        let oldest = alike().next();
        if let Some(oldest) = oldest
            && alike().count() >= self.lane.max_links(peer)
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
        (entry.origin, entry.whereabouts) = (origin, whereabouts);
        // Without a frame, the owner has had no chance to disown the link.
        if !self.last_heard_on.contains_key(&peer) || (matches!(peer, Peer::Node(_)) && !early.is_empty()) {
            entry.heard(id, peer, &mut self.last_heard_on);
        }
        entry.schedule_write(id, &mut self.to_write);
        let request = |frame| LinkEvent::Request { link: id, from: peer, serial, frame };
        match peer {
            Peer::Gateway(_) => entry.waiting.extend(early),
            Peer::Node(_) if entry.is_ignored(self.lane) => {}
            Peer::Node(_) => self.events.extend(early.into_iter().map(request)),
        }
    }

    /// Who is believed to be at the other end of a link that a peer has dialed. Only the control lane delivers the
    /// frames of one that is [`Whereabouts::Elsewhere`], and nothing but replies is ever sent on it.
    pub fn whereabouts(&self, link: LinkId) -> Whereabouts {
        self.entries.get(&link).map_or(Whereabouts::Elsewhere, |entry| entry.whereabouts)
    }

    pub(super) fn judge(&self, identity: &Identity, origin: Option<&Origin>) -> Whereabouts {
        origin.map_or(Whereabouts::Unrecorded, |it| self.endpoint.directory().whereabouts(identity, it))
    }

    pub(super) fn accepted_from(&self, peer: Peer) -> impl Iterator<Item = LinkId> {
        self.accepted_by_peer.range((peer, LinkId(0))..=(peer, LinkId(u64::MAX))).map(|&(_, id)| id)
    }
}

fn warn_of_misplaced(identity: &Identity, origin: Option<&Origin>) {
    let name = &identity.name;
    match origin {
        Some(Origin::Listening { address, .. }) => warn!(
            "ignoring {identity} at {address}, which is not its recorded address; if it has moved there, and is no \
             copy, run `paddock node address {name} {address}`"
        ),
        _ => warn!("ignoring a copy of {identity}, which is not the process at that node's address"),
    }
}
