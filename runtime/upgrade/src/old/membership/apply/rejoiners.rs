//! Finds the slots of all the nodes that rejoin in one entry, in one pass over the slots.
//!
//! The state has no index from a node to its slots. With a pass for each rejoin, a blackout would cost every process
//! the number of nodes times the number of slots.

use crate::old::types::{Digest, NodeId, SlotId};
use rustc_hash::FxHashMap;

use crate::old::membership::tables::Slots;
use crate::old::membership::{Entry, Event};

#[derive(Default)]
pub(super) struct Rejoiners {
    slots: FxHashMap<NodeId, Vec<SlotId>>,
    /// The digest of the slots at the last pass. Another event of the entry may have changed them since.
    as_of: Option<Digest>,
}

impl Rejoiners {
    pub(super) fn of(entry: &Entry) -> Self {
        let nodes = entry.proposals.iter().filter_map(|proposal| match &proposal.event {
            Event::Arrive(arrival) => Some((NodeId::of(&arrival.name), Vec::new())),
            _ => None,
        });
        Self { slots: nodes.collect(), as_of: None }
    }

    /// The slots of which the node is an old replica, in order.
    pub(super) fn slots_of(&mut self, node: NodeId, all: &Slots) -> Vec<SlotId> {
        if self.needs_a_pass(node, all) {
            self.slots.entry(node).or_default();
            self.find_slots(all);
        }
        self.slots[&node].clone()
    }

    fn needs_a_pass(&self, node: NodeId, all: &Slots) -> bool {
        self.as_of != Some(all.digest()) || !self.slots.contains_key(&node)
    }

    fn find_slots(&mut self, all: &Slots) {
        self.as_of = Some(all.digest());
        self.slots.values_mut().for_each(Vec::clear);
        all.starting_at(SlotId(0)).for_each(|(slot, replicas)| {
            for replica in replicas {
                if let Some(slots) = self.slots.get_mut(&replica) {
                    slots.push(slot);
                }
            }
        });
    }
}
