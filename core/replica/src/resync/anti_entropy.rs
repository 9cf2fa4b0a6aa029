//! Anti-entropy: slowly compares every slot with each of its other replicas, to find the writes whose hints
//! were lost.
//!
//! It visits one peer at a time, so that a node of a large cluster has few links open. A cycle visits every
//! peer.
//!
//! So most visits need a new link, whose first request waits for a heartbeat (rejoin rule). If each hastened one, the drives of
//! a large cluster would send the listeners many times as many heartbeats as its hosts do. So a visit also opens the link for the
//! next one, and the peer's regular heartbeat comes in between.

use paddock_membership::DISK_SERVICE;
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, SlotId, Time};
use paddock_wire::{Class, RequestBody};

use super::goal::Need;
use super::sources::request;
use crate::context::Context;

pub(super) const SLOTS_PER_VISIT: usize = 1024;
/// Fewer drives than this hasten too few heartbeats to matter, and keep many of their links.
const MANY_DRIVES: usize = 64;

#[derive(Debug)]
pub(super) struct AntiEntropy {
    /// The comparisons left in this cycle, grouped by peer, the next one last.
    remaining: Vec<(DriveId, SlotId)>,
    pub due: Time,
}

impl AntiEntropy {
    pub(super) fn new(cx: &Context<impl BlockStore>) -> Self {
        Self { remaining: Vec::new(), due: cx.now + cx.tuning.anti_entropy_rest }
    }

    pub(super) fn is_between_cycles(&self) -> bool {
        self.remaining.is_empty()
    }

    /// The next slots to compare, all with the same peer.
    pub(super) fn visit(&mut self, cx: &mut Context<impl BlockStore>) -> Vec<(DriveId, SlotId)> {
        if self.is_between_cycles() {
            self.plan(cx);
        }
        let peer = self.remaining.last().map(|&(peer, _)| peer);
        let shared =
            self.remaining.iter().rev().take(SLOTS_PER_VISIT).take_while(|&&(other, _)| Some(other) == peer);
        let visit = self.remaining.split_off(self.remaining.len() - shared.count());
        self.due = cx.now
            + if self.remaining.is_empty() {
                cx.tuning.anti_entropy_rest
            } else {
                cx.tuning.anti_entropy_step
            };
        self.open_next_link(cx);
        visit
    }

    /// Nobody awaits the answer.
    fn open_next_link(&self, cx: &mut Context<impl BlockStore>) {
        let Some(&(peer, _)) = self.remaining.last() else { return };
        if cx.view.paced_drives() >= MANY_DRIVES && cx.view.has(DISK_SERVICE) && cx.view.is_present(peer) {
            let (id, body) = (cx.new_request_id(), RequestBody::AwaitHeartbeat { round: 0 });
            request(cx, (peer, Need::Background), id, Class::Background, body);
        }
    }

    fn plan(&mut self, cx: &Context<impl BlockStore>) {
        for slot in cx.view.slots_of(cx.me) {
            let replicas = cx.view.slot(slot).into_iter().flat_map(|slot| slot.holders());
            self.remaining.extend(
                replicas
                    .filter(|&peer| peer != cx.me && cx.view.stand_in_of(slot) != Some(peer))
                    .map(|peer| (peer, slot)),
            );
        }
        // Each node visits its peers in a different sequence. Otherwise all would visit the same peer at
        // once.
        self.remaining.sort_unstable_by_key(|&(peer, slot)| (peer.to_bits() ^ cx.me.to_bits(), slot));
    }
}
