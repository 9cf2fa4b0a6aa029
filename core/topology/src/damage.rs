//! The blocks that drives report as damaged. They are shown to the operator, can start a consistency check, and
//! keep other copies from being given up. But no read depends on them.

use std::collections::BTreeSet;

use paddock_types::{BLOCK_BYTES, DriveId, ObjectId, SlotId};
use serde::{Deserialize, Serialize};

use crate::Topology;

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

impl Topology {
    /// The blocks that the drive last said were damaged, in order. There are none while it is out.
    pub fn damage_on(&self, drive: DriveId) -> &[BlockId] {
        self.damage.get(&drive).filter(|_| !self.is_out(drive)).map_or(&[], Vec::as_slice)
    }

    /// The lists of the drives that are not out.
    pub fn damage_lists(&self) -> impl Iterator<Item = (DriveId, &[BlockId])> {
        self.damage.keys().map(|&drive| (drive, self.damage_on(drive)))
    }

    /// The blocks on those lists. A block comes once for each list that has it.
    pub fn listed_blocks(&self) -> impl Iterator<Item = &BlockId> {
        self.damage_lists().flat_map(|(_, blocks)| blocks)
    }

    /// Whether this is the drive's last list, even if the drive is out.
    pub fn lists_damage(&self, drive: DriveId, blocks: &[BlockId]) -> bool {
        self.damage.get(&drive).map_or(&[][..], Vec::as_slice) == blocks
    }

    pub fn list_damage(&mut self, drive: DriveId, blocks: &[BlockId]) {
        if blocks.is_empty() {
            self.damage.remove(&drive);
        } else {
            self.damage.insert(drive, BTreeSet::from_iter(blocks.iter().copied()).into_iter().collect());
        }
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
}
