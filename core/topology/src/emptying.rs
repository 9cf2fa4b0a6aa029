//! What the cluster still wants of the store of a drive that is being removed or converted (emptying rule).
//!
//! A drive that has lost its seats can still have the last good copy of a block, and only the drive knows which old
//! copies it has. So without force, a store is barred or erased only on its own word that it has none.

use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch};
use serde::{Deserialize, Serialize};

use crate::{Intent, Topology};

/// That word is logged, removals are checked as they are applied, and a store that was removed without it may return.
pub const EMPTIED_STORES: Feature = Feature::since(Format::FIFTH);

/// A rejoin, or a return to service, makes them `Wanted` again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// The store may have taken copies since any word that it gave before this epoch.
    Wanted { since: Epoch },
    /// The store has offered and deleted every copy, and can get no other.
    Emptied,
    /// An operator has removed the absent drive by force.
    Abandoned,
}

impl Default for Contents {
    fn default() -> Self {
        Self::Wanted { since: Epoch::default() }
    }
}

impl Contents {
    pub fn are_wanted(self) -> bool {
        matches!(self, Self::Wanted { .. })
    }
}

impl Topology {
    /// Whether the drive, or its node, is to be emptied and given up.
    pub(crate) fn is_leaving(&self, drive: DriveId) -> bool {
        self.drive(drive)
            .is_some_and(|it| it.removal.is_some() || self.host_of(drive).intent == Intent::Remove)
    }

    pub fn has_no_seat(&self, drive: DriveId) -> bool {
        self.slot_count(drive) == 0 && self.stand_in_slots(drive).next().is_none()
    }

    /// Whether the drive is to say so once its store is empty. It can then get no further copy while it stays leaving.
    pub fn awaits_emptying(&self, drive: DriveId) -> bool {
        self.is_leaving(drive)
            && self.has(EMPTIED_STORES)
            && self.is_present(drive)
            && self.expect_drive(drive).contents.are_wanted()
            && self.has_no_seat(drive)
            && self.moves().all(|(_, moving)| moving.successor() != Some(drive))
    }

    /// Whether the drive's store may rejoin although it, or its node, was removed. It then offers its copies, and leaves again.
    pub fn may_return(&self, drive: DriveId) -> bool {
        self.has(EMPTIED_STORES)
            && self
                .drive(drive)
                .is_some_and(|it| it.contents.are_wanted() && !self.host_of(drive).is_given_up)
    }
}
