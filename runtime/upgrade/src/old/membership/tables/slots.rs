//! The replicas of every slot in use, and the open moves.

use std::array;

use crate::old::types::{Epoch, NodeId, SlotId};
use imbl::OrdMap;
use serde::{Deserialize, Deserializer};

use crate::old::membership::{AssignedReplica, Move};

#[derive(Clone, Deserialize)]
pub(crate) struct Slots {
    #[serde(deserialize_with = "unpack")]
    rows: Rows,
    moves: OrdMap<SlotId, Move>,
    /// Of how many slots each node is an old replica.
    counts: OrdMap<NodeId, u32>,
    _digest: [u8; 8],
}

/// How many lineages use each slot, and its replicas.
type Rows = OrdMap<SlotId, (u32, [AssignedReplica; 3])>;

#[derive(Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of nodes in order of first mention.
    nodes: [usize; 3],
    first_mentions: Vec<NodeId>,
    assignments: [Epoch; 3],
}

fn unpack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Rows, D::Error> {
    let (mut rows, mut mentioned, mut next) = (Rows::new(), Vec::new(), 0);
    for PackedRow { gap, users, nodes, first_mentions, assignments } in Vec::deserialize(deserializer)? {
        mentioned.extend(first_mentions);
        let replica = |i: usize| AssignedReplica { node: mentioned[nodes[i]], assignment: assignments[i] };
        rows.insert(SlotId(next + gap), (users, array::from_fn(replica)));
        next += gap + 1;
    }
    Ok(rows)
}

impl Slots {
    pub(crate) fn slot_count(&self, node: NodeId) -> u32 {
        self.counts.get(&node).copied().unwrap_or(0)
    }

    pub(crate) fn nodes(&self, slot: SlotId) -> Option<[NodeId; 3]> {
        Some(self.replicas(slot)?.map(|replica| replica.node))
    }

    pub(crate) fn replicas(&self, slot: SlotId) -> Option<[AssignedReplica; 3]> {
        self.rows.get(&slot).map(|&(_, replicas)| replicas)
    }

    pub(crate) fn starting_at(&self, first: SlotId) -> impl Iterator<Item = (SlotId, [NodeId; 3])> {
        self.rows.range(first..).map(|(&slot, (_, replicas))| (slot, replicas.map(|replica| replica.node)))
    }

    /// The slots of which the node is an old replica, in order.
    pub(crate) fn of(&self, node: NodeId) -> Vec<SlotId> {
        self.starting_at(SlotId(0)).filter(|(_, nodes)| nodes.contains(&node)).map(|(slot, _)| slot).collect()
    }

    /// Counts one more disk as using each slot. A slot's first disk brings it into use, with the replicas
    /// that `first` names.
    pub(crate) fn acquire(
        &mut self,
        slots: &[SlotId],
        assignment: Epoch,
        first: impl Fn(SlotId) -> [NodeId; 3],
    ) {
        for &slot in slots {
            let row = self.rows.entry(slot).or_insert_with(|| {
                let nodes = first(slot);
                nodes.into_iter().for_each(|node| *self.counts.entry(node).or_insert(0) += 1);
                (0, nodes.map(|node| AssignedReplica { node, assignment }))
            });
            row.0 += 1;
        }
    }

    /// Counts one disk less as using each slot. Forgets the slots that no other disk uses, and returns them
    /// with their replicas.
    pub(crate) fn release(&mut self, slots: &[SlotId]) -> Vec<(SlotId, [NodeId; 3])> {
        let mut forgotten = Vec::new();
        for slot in slots {
            let (users, replicas) = self.rows.remove(slot).expect("a disk's slots are in use");
            if users > 1 {
                self.rows.insert(*slot, (users - 1, replicas));
            } else {
                replicas.iter().for_each(|replica| self.counts[&replica.node] -= 1);
                self.moves.remove(slot);
                forgotten.push((*slot, replicas.map(|replica| replica.node)));
            }
        }
        forgotten
    }

    pub(crate) fn replace(&mut self, slot: SlotId, outgoing: NodeId, incoming: AssignedReplica) {
        let place = self.rows[&slot].1.iter_mut().find(|replica| replica.node == outgoing);
        *place.expect("the outgoing replica is an old replica") = incoming;
        self.counts[&outgoing] -= 1;
        *self.counts.entry(incoming.node).or_insert(0) += 1;
    }

    pub(crate) fn moving(&self, slot: SlotId) -> Option<Move> {
        self.moves.get(&slot).copied()
    }

    pub(crate) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.moves.iter().map(|(&slot, &moving)| (slot, moving))
    }

    pub(crate) fn set_move(&mut self, slot: SlotId, moving: Option<Move>) {
        match moving {
            Some(moving) => self.moves.insert(slot, moving),
            None => self.moves.remove(&slot),
        };
    }
}
