use paddock_types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// Who holds a slot in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// The old replicas: the only ones that decide a read or count as a source.
    pub replicas: [AssignedReplica; 3],
    pub moving: Option<Move>,
    /// An operator accepted the loss (no-silent-loss rule): a replica that is not trusted rebuilds from whatever the
    /// other present replicas have, trusted or not.
    pub loss_accepted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedReplica {
    pub node: NodeId,
    /// The epoch since which the node has been an old or new replica without a break.
    pub assignment: Epoch,
}

/// One replica being replaced by another (joint-quorum rule).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Names the move, and is the incoming replica's assignment.
    pub epoch: Epoch,
    pub outgoing_replica: NodeId,
    pub incoming_replica: NodeId,
    pub filled: bool,
}

impl Slot {
    pub fn old_replicas(&self) -> [NodeId; 3] {
        self.replicas.map(|replica| replica.node)
    }

    /// The old replicas and the incoming replica: everyone that a write goes to.
    pub fn all_replicas(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.old_replicas().into_iter().chain(self.moving.map(|moving| moving.incoming_replica))
    }

    pub fn is_old_replica(&self, node: NodeId) -> bool {
        self.old_replicas().contains(&node)
    }

    /// `None` unless the node is an old or new replica.
    pub fn assignment(&self, node: NodeId) -> Option<Epoch> {
        let old = self.replicas.iter().find(|replica| replica.node == node).map(|replica| replica.assignment);
        old.or(self.moving.filter(|moving| moving.incoming_replica == node).map(|moving| moving.epoch))
    }

    /// Whether the nodes that `counts` picks are 2 of the old replicas and, in a move, 2 of the new.
    pub fn is_write_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let two_of = |nodes: [NodeId; 3]| nodes.into_iter().filter(|&node| counts(node)).count() >= 2;
        let new_replicas = |moving: Move| {
            self.old_replicas()
                .map(|node| if node == moving.outgoing_replica { moving.incoming_replica } else { node })
        };
        two_of(self.old_replicas()) && self.moving.map(new_replicas).is_none_or(two_of)
    }
}
