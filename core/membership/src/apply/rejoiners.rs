//! Finds the slots of all the nodes that rejoin in one entry, in one pass over the slots.
//!
//! The state has no index from a node to its slots. With a pass for each rejoin, a blackout would cost every process
//! the number of nodes times the number of slots.

use paddock_types::{Digest, NodeId, SlotId};
use rustc_hash::FxHashMap;

use crate::tables::Slots;
use crate::{Entry, Event};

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

#[cfg(test)]
mod tests {
    use paddock_types::{DriveProof, Epoch, Losses, Position, Watermark};

    use super::*;
    use crate::{Arrival, Proposal, ProposalId, Session};

    fn rejoin(name: &str) -> Proposal {
        let arrival = Arrival {
            name: name.into(),
            zone: name.into(),
            weight: 1,
            address: format!("{name}:7400"),
            session: Session(2),
            previous_rejoin: Some(Epoch(1)),
            drive_watermark: Watermark::default(),
            heard_watermark: None,
            losses: Losses::None,
            serial: 0,
            proof: DriveProof::default(),
        };
        Proposal { id: ProposalId(NodeId::of(name).0.into()), event: Event::Arrive(Box::new(arrival)) }
    }

    #[test]
    fn one_pass_serves_all_rejoins_of_an_entry_until_the_slots_change() {
        let [a, b, c, d] = ["a", "b", "c", "d"].map(NodeId::of);
        let mut all = Slots::default();
        all.acquire(&[SlotId(7)], Epoch(1), |_| [a, b, c]);
        let entry = Entry { position: Position(1), term: 1, proposals: vec![rejoin("a"), rejoin("b")] };
        let mut rejoiners = Rejoiners::of(&entry);

        assert_eq!(rejoiners.slots_of(a, &all), [SlotId(7)]);
        assert!(!rejoiners.needs_a_pass(b, &all));

        all.acquire(&[SlotId(5)], Epoch(2), |_| [b, c, d]);
        assert_eq!(rejoiners.slots_of(b, &all), [SlotId(5), SlotId(7)]);
        assert_eq!(rejoiners.slots_of(d, &all), [SlotId(5)], "a dry run has no entry that names the node");
    }
}
