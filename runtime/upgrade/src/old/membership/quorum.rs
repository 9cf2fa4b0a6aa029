//! Quorum arithmetic: the only place that knows that a slot has three replicas, and that two of them decide.
//!
//! Every acknowledged write is on two of the three replicas, and any two sets of two share a replica. So
//! whoever hears two replicas sees every acknowledged write (Gifford, "Weighted voting for replicated data",
//! 1979).
//!
//! Several questions below have the same answer today. They have separate names because callers ask them for
//! different reasons, and a replica that is not a full copy would count for some and not for others. Ask the
//! question that states your reason. Whether a node is present, trusted or verified is the caller's to
//! decide, in the predicate.

use crate::old::types::NodeId;

/// How many of a slot's replicas make a majority.
const MAJORITY: usize = ReplicaSet::COPIES / 2 + 1;

/// The nodes that store one slot in one epoch, and which subsets of them are enough for what.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaSet {
    /// The replicas that have the slot's data. In a move they include the outgoing replica.
    current: [NodeId; Self::COPIES],
}

impl ReplicaSet {
    /// How many copies of each slot the cluster keeps, each in another zone.
    pub(crate) const COPIES: usize = 3;

    /// The replicas of a slot that is not moving, or whose move does not matter to the question.
    pub(crate) fn new(current: [NodeId; Self::COPIES]) -> Self {
        Self { current }
    }

    /// Whether the copies on these nodes hold every acknowledged write between them, so that the slot is
    /// neither stalled nor lost (no-silent-loss rule). An incoming replica is not a copy until the handover.
    pub(crate) fn has_enough_copies(self, has_copy: impl Fn(NodeId) -> bool) -> bool {
        is_majority(self.current, has_copy)
    }

    /// Whether a node that starts empty has every acknowledged write after resyncing from these sources
    /// (joint-quorum rule). Only the current replicas count.
    pub(crate) fn can_backfill_from(self, is_source: impl Fn(NodeId) -> bool) -> bool {
        is_majority(self.current, is_source)
    }
}

fn is_majority(replicas: [NodeId; ReplicaSet::COPIES], counts: impl Fn(NodeId) -> bool) -> bool {
    replicas.into_iter().filter(|&node| counts(node)).count() >= MAJORITY
}
