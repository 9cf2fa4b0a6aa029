//! The blocks that nodes report as damaged. They are shown to the operator, can start a consistency check, and
//! keep other copies from being given up. But no read depends on them.

use std::collections::BTreeSet;

use crate::old::types::{NodeId, ObjectId, SlotId, Stamp};
use serde::Deserialize;

use crate::old::membership::{Disk, State};

/// One block of one layer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct BlockId {
    pub(crate) object: ObjectId,
    pub(crate) block: u16,
}

impl BlockId {
    /// The most blocks that one node lists. It keeps the state small, however badly a drive fails.
    pub(crate) const MAX_LISTED: usize = 64;
}

impl State {
    /// The blocks that the node last said were damaged, in order. There are none while it is out.
    pub(crate) fn damage_on(&self, node: NodeId) -> &[BlockId] {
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

    /// The node's last list, with the stamps. That of a node that is out counts here until the node is removed, since it
    /// may be all that keeps a replaced drive from deleting a last good copy.
    pub(crate) fn stamped_damage_on(&self, node: NodeId) -> impl Iterator<Item = (BlockId, Stamp)> {
        let stamps = self.damaged_stamps.get(&node).into_iter().flatten();
        self.damage.get(&node).into_iter().flatten().copied().zip(stamps.copied())
    }

    pub(crate) fn list_damage(&mut self, node: NodeId, blocks: &[(BlockId, Stamp)]) {
        if blocks.is_empty() {
            self.damage.remove(&node);
            self.damaged_stamps.remove(&node);
        } else {
            let (blocks, stamps) = blocks.iter().copied().unzip();
            self.damage.insert(node, blocks);
            self.damaged_stamps.insert(node, stamps);
        }
    }

    /// The versions that are damaged on another replica of the slot. The third may list nothing only because it has
    /// missed the write. Any check sees their stamps, so a copy of one is no orphan write that was ruled out.
    pub(crate) fn wanted_versions(&self, node: NodeId, slot: SlotId) -> BTreeSet<(BlockId, Stamp)> {
        let is_wanted = |lister, block: &BlockId| {
            let layer = block.object.layer;
            block.object.slot == slot
                && self.excluded_copy(layer, slot).is_none_or(|copy| copy.node != lister)
                && self.left_out(layer, slot) != Some(lister)
        };
        let listed_by = |it| self.stamped_damage_on(it).filter(move |(block, _)| is_wanted(it, block));
        self.other_replicas(node, slot).flat_map(listed_by).collect()
    }

    /// Whether the node may have the last good copy of a block in the slot that no list has room for.
    pub(crate) fn may_back_unlisted_damage(&self, node: NodeId, slot: SlotId) -> bool {
        self.other_replicas(node, slot).any(|it| self.has_full_list(it))
            && self.other_replicas(node, slot).all(|it| self.has_full_list(it) || !self.is_present(it))
    }

    pub(crate) fn has_full_list(&self, node: NodeId) -> bool {
        self.damage_on(node).len() == BlockId::MAX_LISTED
    }

    fn other_replicas(&self, node: NodeId, slot: SlotId) -> impl Iterator<Item = NodeId> {
        self.slots.nodes(slot).into_iter().flatten().filter(move |&other| other != node)
    }

    /// Whether a node lists a block of the disk's top layer, which is the only layer that can have an orphan
    /// write.
    pub(crate) fn has_damaged_top(&self, disk: &Disk) -> bool {
        self.listed_blocks().any(|block| block.object.layer == disk.top)
    }
}
