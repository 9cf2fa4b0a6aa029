//! The blocks that drives report as damaged. They are shown to the operator, can start a consistency check, and
//! keep other copies from being given up. But no read depends on them.

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::{BLOCK_BYTES, DriveId, LayerId, ObjectId, SlotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Disk, Standing, State};

/// One block of one layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    pub object: ObjectId,
    pub block: u16,
}

impl BlockId {
    /// The most blocks that one drive lists. It keeps the state small, however badly a drive fails.
    pub const MAX_LISTED: usize = 64;

    pub fn offset(self) -> u64 {
        self.object.index.offset() + u64::from(self.block) * BLOCK_BYTES as u64
    }
}

impl State {
    /// The blocks that the drive last said were damaged, in order. There are none while it is out.
    pub fn damage_on(&self, drive: DriveId) -> &[BlockId] {
        self.damage.get(&drive).filter(|_| !self.is_out(drive)).map_or(&[], Vec::as_slice)
    }

    /// The lists of the drives that are not out.
    pub(crate) fn damage_lists(&self) -> impl Iterator<Item = (DriveId, &[BlockId])> {
        self.damage.keys().map(|&drive| (drive, self.damage_on(drive)))
    }

    /// The blocks on those lists. A block comes once for each list that has it.
    pub(crate) fn listed_blocks(&self) -> impl Iterator<Item = &BlockId> {
        self.damage_lists().flat_map(|(_, blocks)| blocks)
    }

    /// Whether this is the drive's last list, even if the drive is out.
    pub fn lists_damage(&self, drive: DriveId, blocks: &[BlockId]) -> bool {
        self.damage.get(&drive).map_or(&[][..], Vec::as_slice) == blocks
    }

    pub(crate) fn list_damage(&mut self, drive: DriveId, blocks: &[BlockId]) {
        if blocks.is_empty() {
            self.damage.remove(&drive);
        } else {
            let resolved = |&BlockId { object, block }: &BlockId| BlockId {
                object: self.resolve_object(object).unwrap_or(object),
                block,
            };
            self.damage.insert(drive, BTreeSet::from_iter(blocks.iter().map(resolved)).into_iter().collect());
        }
    }

    /// Follows a coalesce, in which this id has become an alias.
    pub(crate) fn rename_damaged_layer(&mut self, alias: LayerId) {
        for (&drive, blocks) in &self.damage.clone() {
            if blocks.iter().any(|block| block.object.layer == alias) {
                self.list_damage(drive, blocks);
            }
        }
    }

    /// Whether another replica lists damage in a block of which this drive may have a good copy. A full list may
    /// leave out any block.
    pub fn backs_damaged_copies(&self, drive: DriveId) -> bool {
        let may_share_slots =
            |other| self.slot_count(drive) > 0 && self.host_of(other).zone != self.host_of(drive).zone;
        self.damage_in_slots_of(drive).any(|block| !self.damage_on(drive).contains(&block))
            || self.may_have_lost_block(drive)
            || self
                .damage_lists()
                .any(|(other, it)| it.len() == BlockId::MAX_LISTED && may_share_slots(other))
    }

    /// Whether a block is lost, and the drive has gone `Out` without offering its old copies. The state does not know which
    /// slots those are.
    pub(crate) fn may_have_lost_block(&self, drive: DriveId) -> bool {
        self.is_out(drive) && !self.is_given_up(drive) && self.listed_as_lost(|_, _| false).next().is_some()
    }

    pub(crate) fn has_full_list(&self, drive: DriveId) -> bool {
        self.damage_on(drive).len() == BlockId::MAX_LISTED
    }

    /// The blocks that any replica lists in the drive's slots.
    pub fn damage_in_slots_of(&self, drive: DriveId) -> impl Iterator<Item = BlockId> {
        self.listed_blocks().copied().filter(move |block| {
            self.slots.drives(block.object.slot).is_some_and(|replicas| replicas.contains(&drive))
        })
    }

    /// The slots with a damaged block that a running replica may yet repair. A full list may leave out any block.
    pub fn slots_to_repair(&self) -> BTreeSet<SlotId> {
        let may_be_repaired = |block: &&BlockId| {
            self.slots.drives(block.object.slot).into_iter().flatten().any(|drive| {
                let listed = self.damage_on(drive);
                self.is_present(drive) && listed.len() < BlockId::MAX_LISTED && !listed.contains(block)
            })
        };
        self.listed_blocks().filter(may_be_repaired).map(|block| block.object.slot).collect()
    }

    /// The disk of each block that a drive lists. A disk comes once for each such block.
    pub(crate) fn damaged_disks(&self) -> impl Iterator<Item = &Disk> {
        self.listed_blocks().filter_map(|block| self.disk_of(self.layer(block.object.layer)?.lineage))
    }

    /// Whether a drive lists a block of the disk's top layer, which is the only layer that can have an orphan
    /// write.
    pub(crate) fn has_damaged_top(&self, disk: &Disk) -> bool {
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
}
