//! Bounds how much of one gateway's input a thread takes in one turn of its loop.
//!
//! A frame of a few bytes can ask for milliseconds of work, one read can bring tens of thousands of frames, and a
//! gateway can open many links. Nodes are trusted not to do that, but gateways are not. So a gateway gets a bounded
//! share of each turn, over all its links together, and the rest of its frames wait. A flood then cannot make turns
//! long, and every other peer is served in each turn.

use std::collections::BTreeMap;

use paddock_types::{GatewayId, Peer};

use super::{LinkEvent, LinkId, Links, Phase};
use crate::LinkError;

/// What is left of each gateway's share of this turn.
pub(super) type Shares = BTreeMap<GatewayId, Share>;

#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub(crate) reads: usize,
    pub(crate) frames: usize,
}

impl Links {
    /// Passes on as many of a gateway's frames as its share allows. The socket is read only if no frame from an
    /// earlier read still waits, which bounds memory.
    pub(super) fn read_gateway(&mut self, id: LinkId, gateway: GatewayId) -> Result<(), LinkError> {
        let from = Peer::Gateway(gateway);
        if !self.shares.contains_key(&gateway) {
            self.limit_unread_replies(from);
        }
        let share = self.shares.entry(gateway).or_insert(self.lane.gateway_share());
        let Some(entry) = self.entries.get_mut(&id) else { return Ok(()) };
        if share.reads == 0 || share.frames == 0 {
            self.postponed.push(id);
            return Ok(());
        }
        share.reads -= 1;
        entry.in_to_read = false;
        let Phase::Open { link, identity, .. } = &mut entry.phase else {
            unreachable!("a gateway's link is open")
        };
        let (serial, mut outcome) = (identity.serial, Ok(()));
        if entry.waiting.is_empty() {
            let max_bytes = self.lane.max_gateway_frame_bytes();
            let read = link.read(&mut self.buffers, |frame| {
                if frame.len() > max_bytes {
                    return Err(LinkError::BadFrame(format!("it has {} bytes", frame.len())));
                }
                entry.waiting.push_back(frame);
                Ok(())
            });
            match read {
                Ok(more) => entry.readable = more || entry.hung_up,
                // The frames that came before the error are still passed on.
                Err(error) => outcome = Err(error),
            }
        }
        if !link.session.unsent.is_empty() {
            entry.schedule_write(id, &mut self.to_write);
        }
        let count = entry.waiting.len().min(share.frames);
        share.frames -= count;
        self.events.extend(entry.waiting.drain(..count).map(|frame| LinkEvent::Request {
            link: id,
            from,
            serial,
            frame,
        }));
        if count > 0 {
            entry.heard(id, from, &mut self.last_heard_on);
        }
        entry.schedule_read(id, &mut self.to_read);
        outcome
    }

    /// The links that had no share left go first in the next turn, or the same links would always use up the share.
    pub(super) fn end_turn(&mut self) {
        self.shares.clear();
        while let Some(id) = self.postponed.pop() {
            self.to_read.push_front(id);
        }
    }

    /// The bound on what waits to be sent holds for all of a gateway's links together. Otherwise a gateway that
    /// reads no reply could fill the node's memory by opening more.
    fn limit_unread_replies(&mut self, peer: Peer) {
        let unread = |id: &LinkId| self.entries[id].outbox.len();
        if self.accepted_from(peer).map(|id| unread(&id)).sum::<usize>() > self.lane.max_queued_bytes()
            && let Some(fullest) = self.accepted_from(peer).max_by_key(unread)
        {
            self.fail(fullest, &LinkError::Overflow);
        }
    }
}
