//! One slot's replicas, and the move that replaces one of them.

use paddock_types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

use crate::ReplicaSet;

/// The nodes that store a slot in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// The *old replicas*: the three that have the slot's data, a move's outgoing replica among them. Only
    /// they decide a read or serve as the source of a resync.
    pub replicas: [AssignedReplica; 3],
    pub moving: Option<Move>,
    /// An operator accepted the loss (no-silent-loss rule): a replica that is not trusted rebuilds from
    /// whatever the other present replicas have, trusted or not.
    pub loss_accepted: bool,
}

/// A replica of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedReplica {
    pub node: NodeId,
    /// The epoch since which the node has stored the slot without a break. A node that is given the same slot
    /// again has another assignment, and starts empty, because what it had may be out of date.
    pub assignment: Epoch,
}

/// One replica being replaced by another (joint-quorum rule).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Names the move, and is the incoming replica's assignment.
    pub epoch: Epoch,
    pub outgoing_replica: NodeId,
    pub incoming_replica: NodeId,
    /// The incoming replica has said that it has copied the slot, so the slot may be handed over.
    pub backfilled: bool,
}

impl Slot {
    pub fn old_replicas(&self) -> [NodeId; 3] {
        self.replicas.map(|replica| replica.node)
    }

    /// The old replicas and the incoming replica: everyone that a write goes to.
    pub fn all_replicas(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.replica_set().every_replica()
    }

    pub fn is_old_replica(&self, node: NodeId) -> bool {
        self.old_replicas().contains(&node)
    }

    /// `None` unless the node is an old replica or the incoming one.
    pub fn assignment(&self, node: NodeId) -> Option<Epoch> {
        let old = self.replicas.iter().find(|replica| replica.node == node).map(|replica| replica.assignment);
        old.or(self.moving.filter(|moving| moving.incoming_replica == node).map(|moving| moving.epoch))
    }

    /// The slot's replicas, to ask whether some of them are a quorum.
    pub fn replica_set(&self) -> ReplicaSet {
        let current = ReplicaSet::new(self.old_replicas());
        self.moving
            .map_or(current, |moving| current.with_move(moving.outgoing_replica, moving.incoming_replica))
    }
}
