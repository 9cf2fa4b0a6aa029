//! What damaged blocks mean for disks.

use std::collections::{BTreeMap, BTreeSet};

use paddock_topology::{BlockId, Standing};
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
    pub(crate) fn listed_as_lost(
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

    /// The blocks under the ids that their layers have now, so that all drives' lists name one block alike.
    pub fn resolve_blocks(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let resolved = |&BlockId { object, block }: &BlockId| BlockId {
            object: self.resolve_object(object).unwrap_or(object),
            block,
        };
        blocks.iter().map(resolved).collect()
    }
}
