use paddock_types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// Who holds a slot in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// The old holders: the only ones that decide a read or count as a source.
    pub holders: [Holder; 3],
    pub moving: Option<Move>,
    /// An operator accepted the loss (R12): a holder that is not trusted rebuilds from whatever the
    /// other present holders have, trusted or not.
    pub loss_accepted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub node: NodeId,
    /// The epoch since which the node has been an old or new holder without a break.
    pub tenure: Epoch,
}

/// One holder being replaced by another (R11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Names the move, and is the newcomer's tenure.
    pub epoch: Epoch,
    pub leaver: NodeId,
    pub newcomer: NodeId,
    pub filled: bool,
}

impl Slot {
    pub fn old_holders(&self) -> [NodeId; 3] {
        self.holders.map(|holder| holder.node)
    }

    /// The old holders and the newcomer: everyone that a write goes to.
    pub fn all_holders(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.old_holders().into_iter().chain(self.moving.map(|moving| moving.newcomer))
    }

    pub fn is_old_holder(&self, node: NodeId) -> bool {
        self.old_holders().contains(&node)
    }

    /// `None` unless the node is an old or new holder.
    pub fn tenure(&self, node: NodeId) -> Option<Epoch> {
        let old = self.holders.iter().find(|holder| holder.node == node).map(|holder| holder.tenure);
        old.or(self.moving.filter(|moving| moving.newcomer == node).map(|moving| moving.epoch))
    }

    /// Whether the nodes that `counts` picks are 2 of the old holders and, in a move, 2 of the new.
    pub fn is_write_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let two_of = |nodes: [NodeId; 3]| nodes.into_iter().filter(|&node| counts(node)).count() >= 2;
        let new_holders = |moving: Move| {
            self.old_holders().map(|node| if node == moving.leaver { moving.newcomer } else { node })
        };
        two_of(self.old_holders()) && self.moving.map(new_holders).is_none_or(two_of)
    }
}
