//! The replicas of every slot in use, and the open moves.

use std::array;

use crate::old::types::{Digest, Epoch, NodeId, SlotId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::rows::{Assignment, Row, Rows};
use super::share;
use crate::old::membership::{AssignedReplica, Move};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slots {
    rows: Rows,
    moves: OrdMap<SlotId, Move>,
    /// Of how many slots each node is an old replica.
    counts: OrdMap<NodeId, u32>,
    digest: Digest,
}

impl Slots {
    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn slot_count(&self, node: NodeId) -> u32 {
        self.counts.get(&node).copied().unwrap_or(0)
    }

    pub(crate) fn nodes(&self, slot: SlotId) -> Option<[NodeId; 3]> {
        self.rows.get(slot).map(|row| row.nodes)
    }

    pub(crate) fn replicas(&self, slot: SlotId) -> Option<[AssignedReplica; 3]> {
        self.rows.get(slot).map(replicas_in)
    }

    pub(crate) fn starting_at(&self, first: SlotId) -> impl Iterator<Item = (SlotId, [NodeId; 3])> {
        self.rows.starting_at(first).map(|(slot, row)| (slot, row.nodes))
    }

    /// Counts one more disk as using each slot. A slot's first disk brings it into use, with the replicas
    /// that `first` names.
    pub(crate) fn acquire(
        &mut self,
        slots: &[SlotId],
        assignment: Epoch,
        first: impl Fn(SlotId) -> [NodeId; 3],
    ) {
        let unused = self.rows.change_users(slots, |users| {
            *users += 1;
            true
        });
        for slot in unused {
            let row = Row { users: 1, nodes: first(slot), assignments: [Assignment::since(assignment); 3] };
            for replica in replicas_in(&row) {
                self.add_replica(slot, replica);
            }
            self.rows.set(slot, row);
        }
    }

    /// Counts one disk less as using each slot. Forgets the slots that no other disk uses, and returns them
    /// with their replicas.
    pub(crate) fn release(&mut self, slots: &[SlotId]) -> Vec<(SlotId, [NodeId; 3])> {
        let unshared = self.rows.change_users(slots, |users| {
            let is_shared = *users > 1;
            *users -= u32::from(is_shared);
            is_shared
        });
        let mut forgotten = Vec::new();
        for slot in unshared {
            let row = *self.rows.get(slot).expect("a disk's slots are in use");
            self.rows.set(slot, Row { users: 0, ..row });
            for replica in replicas_in(&row) {
                self.remove_replica(slot, replica);
            }
            self.set_move(slot, None);
            forgotten.push((slot, row.nodes));
        }
        forgotten
    }

    pub(crate) fn replace(
        &mut self,
        slot: SlotId,
        outgoing_replica: NodeId,
        incoming_replica: AssignedReplica,
    ) {
        let mut row = *self.rows.get(slot).expect("only slots in use change hands");
        assert!(
            incoming_replica.node == outgoing_replica || !row.nodes.contains(&incoming_replica.node),
            "a node would hold two copies of slot {slot}"
        );
        let i = row
            .nodes
            .iter()
            .position(|&node| node == outgoing_replica)
            .expect("the outgoing replica is an old replica");
        self.remove_replica(slot, replicas_in(&row)[i]);
        self.add_replica(slot, incoming_replica);
        (row.nodes[i], row.assignments[i]) =
            (incoming_replica.node, Assignment::since(incoming_replica.assignment));
        self.rows.set(slot, row);
    }

    fn add_replica(&mut self, slot: SlotId, replica: AssignedReplica) {
        self.digest += share_of(slot, replica);
        *self.counts.entry(replica.node).or_insert(0) += 1;
    }

    fn remove_replica(&mut self, slot: SlotId, replica: AssignedReplica) {
        self.digest -= share_of(slot, replica);
        self.counts[&replica.node] -= 1;
    }

    pub(crate) fn moving(&self, slot: SlotId) -> Option<Move> {
        self.moves.get(&slot).copied()
    }

    pub(crate) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.moves.iter().map(|(&slot, &moving)| (slot, moving))
    }

    pub(crate) fn set_move(&mut self, slot: SlotId, moving: Option<Move>) {
        let share_of =
            |moving: Option<Move>| moving.map_or(Digest::EMPTY, |moving| share_of_move(slot, moving));
        let before = match moving {
            Some(moving) => self.moves.insert(slot, moving),
            None => self.moves.remove(&slot),
        };
        self.digest += share_of(moving) - share_of(before);
    }
}

fn replicas_in(row: &Row) -> [AssignedReplica; 3] {
    array::from_fn(|i| AssignedReplica { node: row.nodes[i], assignment: row.assignments[i].epoch() })
}

fn share_of(slot: SlotId, replica: AssignedReplica) -> Digest {
    share([slot.0.into(), replica.node.0.into(), replica.assignment.0])
}

fn share_of_move(slot: SlotId, Move { epoch, outgoing_replica, incoming_replica, .. }: Move) -> Digest {
    share([slot.0.into(), epoch.0, outgoing_replica.0.into(), incoming_replica.0.into()])
}
