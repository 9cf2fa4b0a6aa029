//! What is resynced, why, and how urgently.

use std::ops::RangeInclusive;

use paddock_types::{Allowance, NodeId, ObjectId, SlotId, whole_slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    Object(ObjectId),
    Slot(SlotId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aim {
    /// Catch up on one object, because a read is waiting for it.
    Read,
    /// Get what was written during an absence. Both other replicas have it, so one source is enough.
    CatchUp,
    /// Get back what the store lost. Each write may be on just one other replica, so it takes both.
    Rebuild,
    /// Get an incoming replica its copy. Each write is on two of the three old replicas, so it takes two.
    Fill,
    /// Get a write that a gateway says we missed, or a good copy of a damaged block.
    Repair,
    /// Compare with this replica, in case a hint was lost.
    AntiEntropy(NodeId),
}

/// Each urgency has its own passes and its own pace, so that none waits behind a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Read,
    /// The slot is short of a copy.
    Copy,
    Move,
}

/// Where a goal waits for room. The anti-entropy never runs out of slots, so it waits behind all that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queue {
    pub urgency: Urgency,
    pub is_anti_entropy: bool,
}

impl Scope {
    pub(super) fn slot(self) -> SlotId {
        match self {
            Self::Object(object) => object.slot,
            Self::Slot(slot) => slot,
        }
    }

    pub(super) fn objects(self) -> RangeInclusive<ObjectId> {
        match self {
            Self::Object(object) => object..=object,
            Self::Slot(slot) => whole_slot(slot),
        }
    }
}

impl Aim {
    pub(super) fn queue(self) -> Queue {
        Queue { urgency: self.urgency(), is_anti_entropy: matches!(self, Self::AntiEntropy(_)) }
    }

    /// While this node was absent, reads may have stored stamps in half of the other replicas' reserves (unclean-disk rule).
    /// With less than that for the same stamps, it would never catch up in a full cluster.
    pub(super) fn allowance(self) -> Allowance {
        match self {
            Self::CatchUp | Self::Rebuild | Self::Repair | Self::AntiEntropy(_) => {
                Allowance::HalfReserveForMetadata
            }
            // A read can do without the resync, and a move can wait.
            Self::Read | Self::Fill => Allowance::Ordinary,
        }
    }

    pub(super) fn urgency(self) -> Urgency {
        match self {
            Self::Read => Urgency::Read,
            Self::CatchUp | Self::Rebuild | Self::Repair | Self::AntiEntropy(_) => Urgency::Copy,
            Self::Fill => Urgency::Move,
        }
    }
}
