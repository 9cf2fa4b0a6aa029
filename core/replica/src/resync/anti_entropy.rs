//! The slow round: compares every slot with each of its other replicas, to find what hints missed.
//!
//! It visits one peer at a time, so that a node of a large cluster has few links open.

use paddock_store_api::BlockStore;
use paddock_types::{NodeId, SlotId, Time};

use crate::context::Context;

const SLOTS_PER_VISIT: usize = 1024;

#[derive(Debug)]
pub(super) struct AntiEntropy {
    /// What is left of this round, by peer.
    route: Vec<(NodeId, SlotId)>,
    pub due: Time,
}

impl AntiEntropy {
    pub(super) fn new(cx: &Context<impl BlockStore>) -> Self {
        Self { route: Vec::new(), due: cx.now + cx.tuning.anti_entropy_rest }
    }

    pub(super) fn is_between_rounds(&self) -> bool {
        self.route.is_empty()
    }

    pub(super) fn visit(&mut self, cx: &Context<impl BlockStore>) -> Vec<(NodeId, SlotId)> {
        if self.is_between_rounds() {
            self.plan(cx);
        }
        let peer = self.route.last().map(|&(peer, _)| peer);
        let shared =
            self.route.iter().rev().take(SLOTS_PER_VISIT).take_while(|&&(other, _)| Some(other) == peer);
        let visit = self.route.split_off(self.route.len() - shared.count());
        self.due = cx.now
            + if self.route.is_empty() { cx.tuning.anti_entropy_rest } else { cx.tuning.anti_entropy_step };
        visit
    }

    fn plan(&mut self, cx: &Context<impl BlockStore>) {
        for slot in cx.view.slots_of(cx.me) {
            let replicas = cx.view.slot(slot).into_iter().flat_map(|slot| slot.old_replicas());
            self.route.extend(replicas.filter(|&peer| peer != cx.me).map(|peer| (peer, slot)));
        }
        // Each node has an order of its own, or all would call on the same peer at once.
        self.route.sort_unstable_by_key(|&(peer, slot)| (peer.0 ^ cx.me.0, slot));
    }
}
