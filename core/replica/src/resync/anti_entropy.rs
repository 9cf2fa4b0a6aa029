//! Anti-entropy: slowly compares every slot with each of its other replicas, to find the writes whose hints
//! were lost.
//!
//! It visits one peer at a time, so that a node of a large cluster has few links open. A cycle visits every
//! peer.

use paddock_store_api::BlockStore;
use paddock_types::{DriveId, SlotId, Time};

use crate::context::Context;

pub(super) const SLOTS_PER_VISIT: usize = 1024;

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
    pub(super) fn visit(&mut self, cx: &Context<impl BlockStore>) -> Vec<(DriveId, SlotId)> {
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
        visit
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
