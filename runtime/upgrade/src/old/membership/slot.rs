//! One slot's replicas, and the move that replaces one of them.

use crate::old::types::{Epoch, NodeId};
use serde::Deserialize;

/// The nodes that store a slot in one epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slot {
    /// The *old replicas*: the three that have the slot's data, a move's outgoing replica among them. Only
    /// they decide a read or serve as the source of a resync.
    pub(crate) replicas: [AssignedReplica; 3],
    pub(crate) moving: Option<Move>,
    /// An operator accepted the loss (no-silent-loss rule): a replica that is not trusted rebuilds from
    /// whatever the other present replicas have, trusted or not.
    pub(crate) loss_accepted: bool,
}

/// A replica of a slot.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct AssignedReplica {
    pub(crate) node: NodeId,
    /// The epoch since which the node has stored the slot without a break. A node that is given the same slot
    /// again has another assignment, and starts empty, because what it had may be out of date.
    pub(crate) assignment: Epoch,
}

/// One replica being replaced by another (joint-quorum rule).
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Move {
    /// Names the move, and is the incoming replica's assignment.
    pub(crate) epoch: Epoch,
    pub(crate) outgoing_replica: NodeId,
    pub(crate) incoming_replica: NodeId,
    /// The incoming replica has said that it has copied the slot, so the slot may be handed over.
    pub(crate) backfilled: bool,
}

impl Slot {
    pub(crate) fn old_replicas(&self) -> [NodeId; 3] {
        self.replicas.map(|replica| replica.node)
    }

    /// `None` unless the node is an old replica or the incoming one.
    pub(crate) fn assignment(&self, node: NodeId) -> Option<Epoch> {
        let old = self.replicas.iter().find(|replica| replica.node == node).map(|replica| replica.assignment);
        old.or(self.moving.filter(|moving| moving.incoming_replica == node).map(|moving| moving.epoch))
    }
}
