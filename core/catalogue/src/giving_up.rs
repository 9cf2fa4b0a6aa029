//! Whether the cluster may give a store up (emptying rule).
//!
//! A drive that runs stays until it says that its store [is empty](Contents). An absent one cannot speak, and
//! [`Catalogue::reason_to_keep`] speaks for it. That rests on lists of damage, which are short and late. So the removal of an
//! absent drive can end, but its store [may return](paddock_topology::Topology::may_return).

use paddock_state_base::{Outcome, Refusal};
use paddock_topology::{
    BlockId, Contents, Conversion, DriveRemoval, EMPTIED_STORES, Slot, Standing, StoreReport, can_serve,
};
use paddock_types::{DriveId, NodeId};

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

    /// Guards each command that would give the drive up without force.
    pub fn check_loss_of_drive(&self, drive: DriveId) -> Outcome {
        let Some(cause) = self.reason_to_keep(drive) else { return Ok(()) };
        let next = "paddock status; if the drive is gone for good, remove or replace it with --force";
        Err(Refusal::MayBeNeeded { what: self.drive_label(drive), cause: cause.into(), next: next.into() })
    }

    /// The same for all drives of a node.
    pub fn check_loss_of_node(&self, node: NodeId) -> Outcome {
        let kept = self.drives_of(node).find_map(|(drive, _)| Some((drive, self.reason_to_keep(drive)?)));
        let Some((drive, cause)) = kept else { return Ok(()) };
        let next = format!(
            "start it first; if it is gone for good, paddock node remove {} --force",
            self.name_of(node)
        );
        Err(Refusal::MayBeNeeded { what: self.drive_name(drive), cause: cause.into(), next })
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

    /// Whether the removal of a drive without seats, or of its node, may end.
    pub fn may_go(&self, drive: DriveId) -> bool {
        self.is_given_up(drive) || (self.is_out(drive) && self.reason_to_keep(drive).is_none())
    }

    /// Before format 5, only such a drive brings a removed node back, and only such a one cannot retire. This goes when
    /// no log of format 4 needs to be replayed.
    pub fn may_rescue_in_format_4(&self, drive: DriveId) -> bool {
        !self.has(EMPTIED_STORES)
            && self.is_out(drive)
            && !self.is_given_up(drive)
            && self.listed_as_lost(|_, _| false).next().is_some()
    }

    /// Whether the drive is being removed, and has handed over its last seat.
    pub fn may_retire_drive(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(|record| record.conversion.is_none())
            && self.is_drained(drive)
            && !self.may_rescue_in_format_4(drive)
    }

    /// The drives that [may retire](Self::may_retire_drive).
    pub fn drives_to_retire(&self) -> impl Iterator<Item = DriveId> {
        self.drives_needing_care().map(|(drive, _)| drive).filter(|&drive| self.may_retire_drive(drive))
    }

    /// Whether the node is to close the drive's store, in order to erase it. `store` is what its replica reports.
    pub fn may_close_for_erasing(&self, drive: DriveId, store: &StoreReport) -> bool {
        let Some(record) = self.drive(drive).filter(|_| self.may_erase_drive(drive)) else { return false };
        let is_empty = !store.has_copies && store.epoch >= self.epoch();
        record.state.is_present()
            && record.watermark.store == store.watermark.store
            && (is_empty || record.conversion == Some(Conversion::InPlace))
    }

    /// Whether the drive is to be converted, and the cluster can do without its store. A conversion in place is an override.
    /// Before format 5, only [`Self::may_close_for_erasing`] knows that a drained store is empty.
    pub fn may_erase_drive(&self, drive: DriveId) -> bool {
        let Some(record) = self.drive(drive) else { return false };
        match record.conversion {
            None | Some(Conversion::Refilling) => false,
            Some(Conversion::AfterDraining) => {
                self.is_drained(drive) && (record.contents == Contents::Emptied || !self.has(EMPTIED_STORES))
            }
            Some(Conversion::InPlace) => {
                self.unreliable_peer_of(drive).is_none() && !self.backs_damaged_copies(drive)
            }
        }
    }

    fn is_drained(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(|record| record.removal == Some(DriveRemoval::Draining))
            && self.has_no_seat(drive)
    }
}
