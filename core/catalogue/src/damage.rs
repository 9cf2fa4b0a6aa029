//! What damaged blocks mean for disks, and which drives must be kept for their sake.

use std::collections::{BTreeMap, BTreeSet};

use paddock_topology::{BlockId, Conversion, DriveRemoval, Slot, Standing, can_serve};
use paddock_types::{BLOCK_BYTES, DriveId, LayerId, Stamp};

use crate::{Catalogue, Disk};

impl Catalogue {
    /// Follows a coalesce, in which this id has become an alias.
    pub(crate) fn rename_damaged_layer(&mut self, alias: LayerId) {
        for (&drive, blocks) in &self.damage.clone() {
            if blocks.iter().any(|block| block.object.layer == alias) {
                self.topology.list_damage(drive, &self.resolve_blocks(blocks));
            }
        }
    }

    /// Whether another replica lists damage in a block of which this drive may have a good copy. A full list may
    /// leave out any block.
    pub fn backs_damaged_copies(&self, drive: DriveId) -> bool {
        let may_share_slots = |other| {
            let (other, own) = (self.host_of(other), self.host_of(drive));
            self.slot_count(drive) > 0 && other.pool == own.pool && other.zone != own.zone
        };
        self.damage_in_slots_of(drive).any(|block| !self.damage_on(drive).contains(&block))
            || self.may_have_lost_block(drive)
            || self
                .damage_lists()
                .any(|(other, it)| it.len() == BlockId::MAX_LISTED && may_share_slots(other))
    }

    /// Whether a block is lost, and the drive has gone `Out` without offering its old copies. The state does not know which
    /// slots those are.
    pub fn may_have_lost_block(&self, drive: DriveId) -> bool {
        self.is_out(drive) && !self.is_given_up(drive) && self.listed_as_lost(|_, _| false).next().is_some()
    }

    /// The disk of each block that a drive lists. A disk comes once for each such block.
    pub fn damaged_disks(&self) -> impl Iterator<Item = &Disk> {
        self.listed_blocks().filter_map(|block| self.disk_of(self.layer(block.object.layer)?.lineage))
    }

    /// Whether a drive lists a block of the disk's top layer, which is the only layer that can have an orphan
    /// write.
    pub fn has_damaged_top(&self, disk: &Disk) -> bool {
        self.listed_blocks().any(|block| block.object.layer == disk.top)
    }

    /// Whether a stamp that is a replica's newest in the layer must be that of an acknowledged write. If not,
    /// it could be an orphan write, or a write that is still under way (unclean-disk rule).
    pub fn is_acknowledged(&self, layer: LayerId, stamp: Stamp) -> bool {
        let Some(disk) = self.layer(layer).and_then(|layer| self.disk_of(layer.lineage)) else {
            return false;
        };
        let has_quiesced = disk.attachment.is_none() || stamp.generation < disk.generation;
        disk.history.transfers().next().is_none() && (layer != disk.top || (has_quiesced && !disk.unclean))
    }

    /// The clones that keep a layer's blocks, and may show them, however many clones lie in between. Purged ones are left out.
    pub fn clones_over(&self, layer: LayerId) -> Vec<&Disk> {
        let (mut clones, mut bases) = (BTreeSet::new(), vec![layer]);
        while let Some(base) = bases.pop() {
            let sealed = self.disk_of_layer(base).into_iter().flat_map(|disk| &disk.history.sealed);
            for &above in sealed.filter(|&&above| self.chain(above).any(|it| it == base)) {
                bases.extend(self.layers.clones_of(above));
                clones.extend(self.clones_of(above).map(|clone| clone.id));
            }
        }
        clones.into_iter().filter_map(|id| self.disk(id)).filter(|clone| !clone.is_purged()).collect()
    }

    /// The blocks of which no running replica has a good copy. A logged floor shows that one damaged copy is no orphan write.
    pub fn lost_blocks(&self) -> impl Iterator<Item = (&Disk, BlockId)> {
        self.listed_as_lost(|disk, block| {
            let (slot, number) = (self.slot(block.object.slot), block.offset() / BLOCK_BYTES as u64);
            let mut seats = slot.into_iter().flat_map(|it| it.seats);
            seats.any(|seat| {
                seat.standing == Standing::Lost || seat.holder().is_some_and(|it| self.is_out(it))
            }) && self.logged_floors(disk.top).any(|floor| floor.blocks.contains(&number))
        })
    }

    /// The listed blocks that `is_known_lost` takes, and those that are damaged on every running replica. At least two must
    /// list the latter, because a damaged stamp that only one has may be an orphan write, whose loss harms nobody.
    fn listed_as_lost(
        &self,
        is_known_lost: impl Fn(&Disk, BlockId) -> bool,
    ) -> impl Iterator<Item = (&Disk, BlockId)> {
        let mut listed_by: BTreeMap<BlockId, Vec<DriveId>> = BTreeMap::new();
        for (drive, blocks) in self.damage_lists() {
            for &block in blocks {
                listed_by.entry(block).or_default().push(drive);
            }
        }
        listed_by.into_iter().filter_map(move |(block, drives)| {
            let slot = self.slot(block.object.slot)?;
            let replicas = Vec::from_iter(slot.holders());
            let copies = replicas.iter().filter(|drive| drives.contains(drive)).count();
            let is_lost = !slot.replica_set().was_never_acknowledged(copies)
                && replicas.iter().all(|&drive| drives.contains(&drive) || !self.is_present(drive));
            let disk = self.disk_of(self.layer(block.object.layer)?.lineage)?;
            (is_lost || is_known_lost(disk, block)).then_some((disk, block))
        })
    }

    /// Whether the drive is being removed, and has handed over its last seat.
    pub fn may_retire_drive(&self, drive: DriveId) -> bool {
        self.is_drained(drive) && self.drive(drive).is_some_and(|record| record.conversion.is_none())
    }

    /// Whether the drive is to be converted, and the cluster can do without all that is on it.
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
            && !self.may_have_lost_block(drive)
    }

    /// The drives that [may retire](Self::may_retire_drive).
    pub fn drives_to_retire(&self) -> impl Iterator<Item = DriveId> {
        self.drives_needing_care().map(|(drive, _)| drive).filter(|&drive| self.may_retire_drive(drive))
    }

    /// Why an absent drive must not be given up, or erased. One that is present hands its copies over first.
    pub fn reason_to_keep(&self, drive: DriveId) -> Option<&'static str> {
        let runs = |other| self.is_present(other);
        let needs_it = |slot: Slot| {
            (slot.is_holder(drive) && !can_serve(slot, runs))
                || (slot.standing_of(drive) != Some(Standing::Lost)
                    && !slot.replica_set().can_fill_from(runs))
        };
        let slots = || self.slots_of(drive).chain(self.stand_in_slots(drive));
        if self.drive(drive)?.state.is_present() {
            None
        } else if self.backs_damaged_copies(drive) {
            Some("it may have the last good copy of blocks that are damaged on other drives")
        } else {
            let is_needed = slots().filter_map(|slot| self.slot(slot)).any(needs_it);
            is_needed
                .then_some("another copy of some of its data is absent or unverified, so it may be needed")
        }
    }

    /// The blocks under the ids that their layers have now, so that all drives' lists name one block alike.
    pub fn resolve_blocks(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let resolved = |&BlockId { object, block }: &BlockId| BlockId {
            object: self.resolve_object(object).unwrap_or(object),
            block,
        };
        blocks.iter().map(resolved).collect()
    }
}
