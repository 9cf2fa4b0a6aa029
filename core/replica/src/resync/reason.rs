//! What is resynced, why, and with which priority.

use std::ops::RangeInclusive;

use paddock_types::{NodeId, ObjectId, ReserveAccess, SlotId, whole_slot};

/// What one task brings up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    Object(ObjectId),
    Slot(SlotId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// Catch up on one object, because a read is waiting for it.
    Read,
    /// Fetch what was written during an absence. Both other replicas have every such write, so one source is
    /// enough.
    CatchUp,
    /// Restore what the store has lost. A write may survive on only one other replica, so this needs both.
    Rebuild,
    /// Give an incoming replica its copy. Each write is on two of the three old replicas, so any two sources
    /// will do.
    Backfill,
    /// Fetch a write that a gateway's hint says this node has missed, or a good copy of a damaged block.
    Repair,
    /// Compare with this replica, in case a hint was lost.
    AntiEntropy(NodeId),
}

/// Highest first. Each priority has its own sessions and its own rate, so none waits behind a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    Read,
    /// The slot is short of a copy.
    Repair,
    Move,
}

/// Where a task waits for a free session. Anti-entropy never runs out of work, so it queues behind the other
/// tasks of its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queue {
    pub priority: Priority,
    pub is_anti_entropy: bool,
}

impl Priority {
    pub(super) const COUNT: usize = 3;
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

impl Reason {
    pub(super) fn queue(self) -> Queue {
        Queue { priority: self.priority(), is_anti_entropy: matches!(self, Self::AntiEntropy(_)) }
    }

    /// How much of the store's reserve the resync may use. While this node was absent, read repairs may have
    /// used half of the other replicas' reserves for stamps (unclean-disk rule). With a smaller
    /// reserve_access for the same stamps, the node could never catch up in a full cluster.
    pub(super) fn reserve_access(self) -> ReserveAccess {
        match self {
            Self::CatchUp | Self::Rebuild | Self::Repair | Self::AntiEntropy(_) => {
                ReserveAccess::HalfReserveForMetadata
            }
            // A read can do without the resync.
            Self::Read => ReserveAccess::Ordinary,
            Self::Backfill => ReserveAccess::Backfill,
        }
    }

    pub(super) fn priority(self) -> Priority {
        match self {
            Self::Read => Priority::Read,
            Self::CatchUp | Self::Rebuild | Self::Repair | Self::AntiEntropy(_) => Priority::Repair,
            Self::Backfill => Priority::Move,
        }
    }
}
