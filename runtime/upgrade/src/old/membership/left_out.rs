//! Replicas that a reconciliation has gone on without (reconciliation rule).
//!
//! A gateway may have given such a replica blocks that the others lack. So the reconciliation puts every block of
//! the layer on both other replicas, and its end *leaves the third out* of that layer. That replica then behaves as
//! if it had missed all the layer's writes: it shows none of its blocks to a read, a listing or a resync, and
//! acknowledges no write to it. Every other rule already allows for a replica that has missed writes.
//!
//! The other two are then the only ones that count, and no write is checked against the third. So the end also logs
//! their watermarks: a trusted drive has the whole layer, even if it is unverified.
//!
//! The third keeps its copy all the same, and catches up as usual. The others repair damage from it if their checksums
//! confirm its data. An *inspection* takes it back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::old::types::{Epoch, Generation, LayerId, NodeId, Position, SlotId};
use serde::Deserialize;

use crate::old::membership::{
    AssignedReplica, BlockId, Continuity, Disk, State, Transfer, TransferSource, Writers,
};

/// The replicas that are left out of one layer.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct LeftOut {
    /// The generations of the stamps that those replicas have on a gateway's word.
    pub(crate) generations: Range<Generation>,
    /// Who could write those stamps.
    pub(crate) writers: Writers,
    /// The position of the reconciliation's end, which a replica records before it answers a read that relies on it.
    pub(crate) logged_at: Position,
    /// A replica that has lost data in this epoch or a later one, or is assigned in one, is not as that end found it.
    pub(crate) since: Epoch,
    /// The operator has accepted that the layer may change to data which only those replicas have.
    pub(crate) is_believed: bool,
    /// An entry means nothing once its assignment has ended.
    pub(crate) replicas: BTreeMap<SlotId, AssignedReplica>,
}

/// The replica of a slot that a reconciliation does without, or that an inspection examines.
///
/// A node becomes present, and loses trust, only by rejoining. So if two states give equal values, the replica was
/// absent all the time between them, or untrusted all the time.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Outsider {
    pub(crate) slot: SlotId,
    pub(crate) node: NodeId,
    pub(crate) rejoin_epoch: Option<Epoch>,
    pub(crate) is_present: bool,
    /// For a reconciliation, the last rejoin of the other replicas. One that rejoins may have lost what it showed.
    pub(crate) last_other_rejoin: Option<Epoch>,
}

impl State {
    /// The replica of the slot whose copy of the layer does not count.
    pub(crate) fn left_out(&self, layer: LayerId, slot: SlotId) -> Option<NodeId> {
        let disk = self.disk_of(self.layer(layer)?.lineage)?;
        let AssignedReplica { node, assignment } = *disk.history.left_out.get(&layer)?.replicas.get(&slot)?;
        (self.slot(slot)?.assignment(node) == Some(assignment)).then_some(node)
    }

    /// The replicas of the slot that are left out of any of the disk's layers.
    pub(crate) fn left_out_of_disk(&self, disk: &Disk, slot: SlotId) -> impl Iterator<Item = NodeId> {
        disk.history.left_out.keys().filter_map(move |&layer| self.left_out(layer, slot))
    }

    /// Whether the node is left out of any layer in the slot. This looks at every disk with a background job.
    pub(crate) fn is_left_out_in(&self, node: NodeId, slot: SlotId) -> bool {
        let mut disks = self.background_jobs.iter().filter_map(|&disk| self.disk(disk));
        disks.any(|disk| self.left_out_of_disk(disk, slot).any(|it| it == node))
    }

    /// Whether a gateway may have given the layer's replicas different data under one stamp, and the snapshot must not
    /// change for that. It may once the operator has accepted that, or the loss of the slot's data.
    pub(crate) fn may_have_forged_data(&self, layer: LayerId, slot: SlotId) -> bool {
        let Some(it) = self.layer(layer) else { return false };
        let left_out = self.disk_of(it.lineage).and_then(|disk| disk.history.left_out.get(&layer));
        it.writers != Writers::None
            || left_out.is_some_and(|left_out| {
                left_out.writers != Writers::None
                    && !left_out.is_believed
                    && self.data_given_up_at(slot) < Some(left_out.since)
            })
    }

    /// Whether the node still has the very copy of the layer that the reconciliation compared, and so a checksum for
    /// each block that had data then.
    pub(crate) fn has_reconciled_copy(&self, node: NodeId, layer: LayerId, slot: SlotId) -> bool {
        let disk = self.layer(layer).and_then(|layer| self.disk_of(layer.lineage));
        let Some(&LeftOut { since, .. }) = disk.and_then(|disk| disk.history.left_out.get(&layer)) else {
            return false;
        };
        self.slot(slot).and_then(|slot| slot.assignment(node)).is_some_and(|assignment| assignment < since)
            && self.expect_member(node).continuity.lost_at < since
    }

    /// The blocks of which only a replica that is left out has a copy, which no checksum is left to confirm. Each comes
    /// with its disk and the layer of which that replica is left out. Its inspection waits for the operator.
    pub(crate) fn unconfirmed_blocks(&self) -> impl Iterator<Item = (&Disk, LayerId, BlockId)> {
        BTreeSet::from_iter(self.listed_blocks()).into_iter().filter_map(|&block| {
            let disk = self.disk_of(self.layer(block.object.layer)?.lineage)?;
            let layer = disk.history.left_out.keys().find(|&&layer| self.is_unconfirmed(layer, block))?;
            Some((disk, *layer, block))
        })
    }

    /// The layers and slots that have such blocks, with their disks. They include those that only may have one, because
    /// the other replicas' lists of damaged blocks are all full.
    pub(crate) fn unconfirmed_copies(&self) -> impl Iterator<Item = (&Disk, LayerId, SlotId)> {
        let listed = self.unconfirmed_blocks().map(|(disk, layer, block)| (disk, layer, block.object.slot));
        let disks = self.background_jobs.iter().filter_map(|&disk| self.disk(disk));
        let left_out = disks.flat_map(|disk| {
            let layers = disk.history.left_out.iter();
            layers.flat_map(move |(&layer, it)| it.replicas.keys().map(move |&slot| (disk, layer, slot)))
        });
        listed.chain(left_out.filter(|&(_, layer, slot)| self.has_no_checksum(layer, slot, |_| false)))
    }

    fn is_unconfirmed(&self, layer: LayerId, block: BlockId) -> bool {
        let (slot, lists_it) = (block.object.slot, |node| self.damage_on(node).contains(&block));
        self.left_out(layer, slot).is_some_and(|node| !lists_it(node))
            && self.chain(layer).any(|it| it == block.object.layer)
            && self.has_no_checksum(layer, slot, lists_it)
    }

    /// Whether a replica is left out of the layer, and each other is new and may have a block's stamp alone. It may if it
    /// `lists_it` as damaged, or can list no more.
    fn has_no_checksum(&self, layer: LayerId, slot: SlotId, lists_it: impl Fn(NodeId) -> bool) -> bool {
        let Some(left_out) = self.left_out(layer, slot) else { return false };
        let may_be_damaged = |node| lists_it(node) || self.damage_on(node).len() == BlockId::MAX_LISTED;
        let replicas = self.slots.nodes(slot).into_iter().flatten();
        let others = Vec::from_iter(replicas.filter(|&node| node != left_out && !self.is_out(node)));
        self.may_have_forged_data(layer, slot)
            && self.is_source(left_out, slot)
            && !others.is_empty()
            && others
                .into_iter()
                .all(|node| may_be_damaged(node) && !self.has_reconciled_copy(node, layer, slot))
    }

    /// Whether a replica that is left out may have the last data in the slot, because no other has more than stamps.
    /// Its copy could then be checked against nothing.
    pub(crate) fn may_leave_out_last_data(&self, slot: SlotId) -> bool {
        let has_data = |node| self.has_trusted_copy(node, slot) && !self.may_have_only_stamps(node, slot);
        let replicas = || self.slots.nodes(slot).into_iter().flatten();
        replicas().any(|node| {
            self.has_trusted_copy(node, slot)
                && !replicas().any(|other| other != node && has_data(other))
                && self.is_left_out_in(node, slot)
        })
    }

    /// A rebuild that has stored only stamps leaves its copy unverified for all epochs. So does a forced quorum, but
    /// that takes no data away.
    pub(crate) fn may_have_only_stamps(&self, node: NodeId, slot: SlotId) -> bool {
        let Continuity { complete_before, lost_at, .. } = self.expect_member(node).continuity;
        !self.is_verified(node, slot) && complete_before == Epoch::default() && lost_at >= self.forced_at()
    }

    /// The replicas that can be the transfer's outsider in the slot. A coalesce or a flattening has none.
    pub(crate) fn outsiders(&self, transfer: Transfer, slot: SlotId) -> impl Iterator<Item = Outsider> {
        let is_outsider = move |&node: &NodeId| match transfer.from {
            TransferSource::Replicas(_) => !self.is_source(node, slot),
            TransferSource::LeftOut(layer) => self.left_out(layer, slot) == Some(node),
            TransferSource::Layer(_) | TransferSource::Base(_) => false,
        };
        let replicas = move || self.slots.nodes(slot).into_iter().flatten();
        let rejoin_epoch = |node| self.member(node).map(|member| member.rejoin_epoch);
        let is_reconciliation = matches!(transfer.from, TransferSource::Replicas(_));
        replicas().filter(is_outsider).map(move |node| Outsider {
            slot,
            node,
            rejoin_epoch: rejoin_epoch(node),
            is_present: self.is_present(node),
            last_other_rejoin: replicas()
                .filter(|&other| is_reconciliation && other != node)
                .filter_map(rejoin_epoch)
                .max(),
        })
    }

    /// Whether work on the slot that was begun with this outsider, or with none, may go on.
    pub(crate) fn is_still_outsider(
        &self,
        transfer: Transfer,
        slot: SlotId,
        outsider: Option<Outsider>,
    ) -> bool {
        let mut outsiders = self.outsiders(transfer, slot);
        match outsider {
            Some(outsider) => outsiders.any(|it| it == outsider),
            None => outsiders.next().is_none(),
        }
    }

    /// Whether a layer with older stamps lies on this one, as after a reopening. The layer's own chain then does
    /// not show what any reader sees.
    pub(crate) fn lies_under_reopened(&self, layer: LayerId) -> bool {
        self.reopened_above(layer).is_some()
    }

    /// The layer with older stamps that lies on this one. Every reader of this one reads through it.
    pub(crate) fn reopened_above(&self, layer: LayerId) -> Option<LayerId> {
        let disk = self.disk_of(self.layer(layer)?.lineage)?;
        let mut older = disk.history.sealed.iter().copied().chain([disk.top]).filter(|&other| other < layer);
        older.find(|&other| self.layer(other).is_some_and(|other| other.parent == Some(layer)))
    }
}
