//! The blocks that nodes report as damaged. They are shown to the operator, can start a consistency check, and
//! keep other copies from being given up. But no read depends on them.

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::{BLOCK_BYTES, LayerId, NodeId, ObjectId, SlotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Disk, State};

/// One block of one layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    pub object: ObjectId,
    pub block: u16,
}

impl BlockId {
    /// The most blocks that one node lists. It keeps the state small, however badly a drive fails.
    pub const MAX_LISTED: usize = 64;

    pub fn offset(self) -> u64 {
        self.object.index.offset() + u64::from(self.block) * BLOCK_BYTES as u64
    }
}

impl State {
    /// The blocks that the node last said were damaged, in order. There are none while it is out.
    pub fn damage_on(&self, node: NodeId) -> &[BlockId] {
        self.damage.get(&node).filter(|_| !self.is_out(node)).map_or(&[], Vec::as_slice)
    }

    /// The lists of the nodes that are not out.
    pub(crate) fn damage_lists(&self) -> impl Iterator<Item = (NodeId, &[BlockId])> {
        self.damage.keys().map(|&node| (node, self.damage_on(node)))
    }

    /// The blocks on those lists. A block comes once for each list that has it.
    pub(crate) fn listed_blocks(&self) -> impl Iterator<Item = &BlockId> {
        self.damage_lists().flat_map(|(_, blocks)| blocks)
    }

    /// Whether this is the node's last list, even if the node is out.
    pub fn lists_damage(&self, node: NodeId, blocks: &[BlockId]) -> bool {
        self.damage.get(&node).map_or(&[][..], Vec::as_slice) == blocks
    }

    pub(crate) fn list_damage(&mut self, node: NodeId, blocks: &[BlockId]) {
        if blocks.is_empty() {
            self.damage.remove(&node);
        } else {
            self.damage.insert(node, blocks.to_vec());
        }
    }

    /// Whether another replica lists damage in a block of which this node may have a good copy. A full list may
    /// leave out any block.
    pub fn backs_damaged_copies(&self, node: NodeId) -> bool {
        let may_share_slots = |other| {
            self.slot_count(node) > 0 && self.expect_member(other).zone != self.expect_member(node).zone
        };
        self.damage_in_slots_of(node).any(|block| !self.damage_on(node).contains(&block))
            || self.may_have_lost_block(node)
            || self
                .damage_lists()
                .any(|(other, it)| it.len() == BlockId::MAX_LISTED && may_share_slots(other))
    }

    /// Whether a block is lost, and the node has gone `Out` without offering its old copies. The state does not know which
    /// slots those are.
    pub(crate) fn may_have_lost_block(&self, node: NodeId) -> bool {
        self.is_out(node) && !self.expect_member(node).is_given_up && self.lost_blocks().next().is_some()
    }

    pub(crate) fn has_full_list(&self, node: NodeId) -> bool {
        self.damage_on(node).len() == BlockId::MAX_LISTED
    }

    /// The blocks that any replica lists in the node's slots.
    pub fn damage_in_slots_of(&self, node: NodeId) -> impl Iterator<Item = BlockId> {
        self.listed_blocks().copied().filter(move |block| {
            self.slots.nodes(block.object.slot).is_some_and(|replicas| replicas.contains(&node))
        })
    }

    /// The slots with a damaged block that a running replica may yet repair. A full list may leave out any block.
    pub fn slots_to_repair(&self) -> BTreeSet<SlotId> {
        let may_be_repaired = |block: &&BlockId| {
            self.slots.nodes(block.object.slot).into_iter().flatten().any(|node| {
                let listed = self.damage_on(node);
                self.is_present(node) && listed.len() < BlockId::MAX_LISTED && !listed.contains(block)
            })
        };
        self.listed_blocks().filter(may_be_repaired).map(|block| block.object.slot).collect()
    }

    /// The disk of each block that a node lists. A disk comes once for each such block.
    pub(crate) fn damaged_disks(&self) -> impl Iterator<Item = &Disk> {
        self.listed_blocks().filter_map(|block| self.disk_of(self.layer(block.object.layer)?.lineage))
    }

    /// Whether a node lists a block of the disk's top layer, which is the only layer that can have an orphan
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

    /// The blocks that are damaged on every running replica. At least two replicas must list a block, because
    /// a damaged stamp that only one has may be an orphan write, whose loss harms nobody.
    pub fn lost_blocks(&self) -> impl Iterator<Item = (&Disk, BlockId)> {
        let mut listed_by: BTreeMap<BlockId, Vec<NodeId>> = BTreeMap::new();
        for (node, blocks) in self.damage_lists() {
            for &block in blocks {
                listed_by.entry(block).or_default().push(node);
            }
        }
        listed_by.into_iter().filter_map(|(block, nodes)| {
            let slot = self.slot(block.object.slot)?;
            let replicas = Vec::from_iter(slot.holders());
            let copies = replicas.iter().filter(|node| nodes.contains(node)).count();
            let is_lost = !slot.replica_set().was_never_acknowledged(copies)
                && replicas.iter().all(|&node| nodes.contains(&node) || !self.is_present(node));
            let disk = self.disk_of(self.layer(block.object.layer)?.lineage)?;
            is_lost.then_some((disk, block))
        })
    }
}
