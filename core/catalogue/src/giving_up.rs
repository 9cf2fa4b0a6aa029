//! Whether the cluster may give a store up.
//!
//! A drive that has lost its seats can still have the last good copy of a block, and only the drive knows which old
//! copies it has. So one that runs stays until it says that it is empty. An absent one cannot speak, and
//! [`Catalogue::reason_to_keep`] speaks for it.

use paddock_topology::{BlockId, Conversion, DriveRemoval, Slot, Standing, can_serve};
use paddock_types::DriveId;

use crate::Catalogue;

impl Catalogue {
    /// Why an absent drive must not be given up, or erased. One that is present hands its copies over first.
    pub fn reason_to_keep(&self, drive: DriveId) -> Option<&'static str> {
        let runs = |other| self.is_present(other);
        let needs_it = |slot: Slot| {
            (slot.is_holder(drive) && !can_serve(slot, runs))
                || (slot.standing_of(drive) != Some(Standing::Lost)
                    && !slot.replica_set().can_fill_from(runs))
        };
        let slots = || self.slots_of(drive).chain(self.stand_in_slots(drive));
        if self.drive(drive)?.state.is_present() || self.is_given_up(drive) {
            None
        } else if self.backs_damaged_copies(drive) {
            Some("it may have the last good copy of blocks that are damaged on other drives")
        } else {
            let is_needed = slots().filter_map(|slot| self.slot(slot)).any(needs_it);
            is_needed
                .then_some("another copy of some of its data is absent or unverified, so it may be needed")
        }
    }

    /// Whether another replica lists damage in a block of which this drive may have a good copy.
    ///
    /// A full list may leave out any block. And a drive that is `Out` may have an old copy of any slot of its pool.
    pub fn backs_damaged_copies(&self, drive: DriveId) -> bool {
        let may_back = |(other, listed): (DriveId, &[BlockId])| {
            let (other, own) = (self.host_of(other), self.host_of(drive));
            let may_hide_a_block =
                listed.len() == BlockId::MAX_LISTED && self.slot_count(drive) > 0 && other.zone != own.zone;
            let may_have_old_copy = !listed.is_empty() && self.is_out(drive) && !self.is_given_up(drive);
            other.pool == own.pool && (may_hide_a_block || may_have_old_copy)
        };
        self.damage_in_slots_of(drive).any(|block| !self.damage_on(drive).contains(&block))
            || self.damage_lists().any(may_back)
    }

    /// Whether a block is lost, and the drive has gone `Out` without offering its old copies. The state does not know which
    /// slots those are.
    pub fn may_have_lost_block(&self, drive: DriveId) -> bool {
        self.is_out(drive) && !self.is_given_up(drive) && self.listed_as_lost(|_, _| false).next().is_some()
    }

    /// Whether the drive is being removed, and has handed over its last seat.
    pub fn may_retire_drive(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(|record| record.conversion.is_none())
            && self.is_drained(drive)
            && !self.may_have_lost_block(drive)
    }

    /// The drives that [may retire](Self::may_retire_drive).
    pub fn drives_to_retire(&self) -> impl Iterator<Item = DriveId> {
        self.drives_needing_care().map(|(drive, _)| drive).filter(|&drive| self.may_retire_drive(drive))
    }

    /// Whether the drive is to be converted, and the cluster can do without its seats. A drive that has drained must
    /// also have deleted its old copies.
    pub fn may_erase_drive(&self, drive: DriveId) -> bool {
        match self.drive(drive).and_then(|record| record.conversion) {
            None => false,
            Some(Conversion::AfterDraining) => self.is_drained(drive),
            Some(Conversion::InPlace) => {
                self.unreliable_peer_of(drive).is_none() && !self.backs_damaged_copies(drive)
            }
        }
    }

    fn is_drained(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(|record| record.removal == Some(DriveRemoval::Draining))
            && self.slot_count(drive) == 0
            && self.stand_in_slots(drive).next().is_none()
    }
}
