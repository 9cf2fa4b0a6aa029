//! Rules out the orphan writes of replicas that are absent, without copying any data (unclean-disk rule).
//!
//! Suppose that a gateway has died, and that replica C is away. The next gateway makes A and B agree on the top
//! layer. Every acknowledged write was on one of them, so it is now on both, and so is everything that a read has
//! returned. Whatever C has beyond that, of an earlier generation, is an orphan write. An [`Exclusion`] records this.
//!
//! Reads then need not hear C, nor restamp what they return. In exchange, neither a read nor a resync takes such a
//! version from C. That lasts until a consistency check of all replicas has outranked C's orphans.
//!
//! An exclusion is logged only while its nodes are still absent. So every process has installed it before it takes
//! another answer from one of them.

use std::ops::Range;

use crate::old::types::{Epoch, Generation, LayerId, NodeId, Position, SlotId};
use serde::Deserialize;

use crate::old::membership::{Disk, MemberState, State};

/// What a consistency check has found that had to do without some nodes.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Exclusion {
    /// The nodes that were absent throughout the check, in order.
    pub(crate) nodes: Vec<NodeId>,
    /// The epoch in which the check began.
    pub(crate) since: Epoch,
    /// The epoch in which the last of the nodes left. Each replica that the check has heard had recorded it.
    pub(crate) left_at: Epoch,
    /// The generation in which it ran. The other replicas have every version of an earlier one that counts.
    pub(crate) generation: Generation,
    /// The position of its entry, which a replica records before it answers a read that may rely on it.
    pub(crate) logged_at: Position,
}

/// What an exclusion means for one slot.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct ExcludedCopy {
    pub(crate) node: NodeId,
    /// The generations of which the copy may have orphan writes that must not show.
    pub(crate) generations: Range<Generation>,
}

impl State {
    /// The excluded copy of a layer in one slot, if there is one.
    ///
    /// A copy that was assigned later began empty, and so has no orphans. After an accepted loss, the excluded copy
    /// may be the last one of an acknowledged write, and counts again. Not so if the operator has only given up a
    /// verifier, and vouched for the other drives: the disk's clients then go on, and must not see an orphan.
    pub(crate) fn excluded_copy(&self, layer: LayerId, slot: SlotId) -> Option<ExcludedCopy> {
        let disk = self.disk_of(self.layer(layer)?.lineage).filter(|disk| disk.top == layer)?;
        self.excluded_copy_of(disk, slot)
    }

    /// The same for the disk's top layer, which is the only one that can have orphan writes.
    pub(crate) fn excluded_copy_of(&self, disk: &Disk, slot: SlotId) -> Option<ExcludedCopy> {
        let Exclusion { nodes, since, generation, .. } = disk.history.exclusion.as_ref()?;
        if self.data_given_up_at(slot) > Some(*since) {
            return None;
        }
        let mut replicas = self.slot(slot)?.replicas.into_iter();
        let node = replicas.find(|it| it.assignment <= *since && nodes.contains(&it.node))?.node;
        Some(ExcludedCopy { node, generations: self.oldest_writable_generation(disk)..*generation })
    }

    /// The slots in which an exclusion relies on more than the node's drive has, if that is complete only before this
    /// epoch. Such a drive has gone back, perhaps to before a write that it shared with the excluded replica alone. It
    /// could not verify itself against that one, whose copy would be ruled out.
    pub(crate) fn slots_behind_exclusions(&self, node: NodeId, complete_before: Epoch) -> Vec<SlotId> {
        let member = self.expect_member(node);
        let mut slots = Vec::new();
        for disk in self.disks_with_exclusions() {
            let Some(&Exclusion { since, left_at, .. }) = disk.history.exclusion.as_ref() else { continue };
            if complete_before < left_at && (member.state.is_present() || member.continuity.left_at > since) {
                let was_heard = |&slot: &SlotId| {
                    let assignment = self.slot(slot).and_then(|slot| slot.assignment(node));
                    assignment.is_some_and(|assignment| assignment <= since)
                        && self.excluded_copy_of(disk, slot).is_some_and(|copy| copy.node != node)
                };
                slots.extend(disk.slots().into_iter().filter(was_heard));
            }
        }
        slots
    }

    /// The epoch in which the last of these nodes left, for an exclusion whose check began in `since`.
    pub(crate) fn last_departure_of(&self, nodes: &[NodeId], since: Epoch) -> Epoch {
        let members = nodes.iter().filter_map(|&node| self.member(node));
        members.map(|member| member.continuity.left_at.min(since)).max().unwrap_or_default()
    }

    /// Whether an excluded replica may have the last copy of a write in the slot, because no other is known to be whole.
    pub(crate) fn may_rule_out_last_copy(&self, slot: SlotId) -> bool {
        let has_last_copy = |ExcludedCopy { node, .. }| {
            let mut others = self.slots.nodes(slot).into_iter().flatten().filter(|&other| other != node);
            self.has_trusted_copy(node, slot)
                && !others.any(|other| self.has_trusted_copy(other, slot) && self.is_verified(other, slot))
        };
        self.disks_with_exclusions().any(|disk| {
            self.excluded_copy_of(disk, slot).is_some_and(has_last_copy) && disk.slots().contains(&slot)
        })
    }

    /// Whether the node is absent, and has been ever since that epoch if it was then.
    pub(crate) fn has_stayed_absent(&self, node: NodeId, since: Epoch) -> bool {
        self.member(node).is_some_and(|it| !it.state.is_present() && it.rejoin_epoch <= since)
    }

    /// Whether the disk has an exclusion whose nodes are all back or replaced, so that a check can end it.
    pub(crate) fn may_end_exclusion(&self, disk: &Disk) -> bool {
        let is_awaited = |&node: &NodeId| match self.member(node).map(|member| member.state) {
            Some(MemberState::Away) => true,
            Some(MemberState::Out) => self.slot_count(node) > 0,
            _ => false,
        };
        disk.history.exclusion.as_ref().is_some_and(|it| !it.nodes.iter().any(is_awaited))
    }

    /// The disks of which an excluded copy may have an orphan write in place of an acknowledged one.
    pub(crate) fn disks_with_exclusions(&self) -> impl Iterator<Item = &Disk> {
        let disks = self.background_jobs.iter().filter_map(|&disk| self.disk(disk));
        disks.filter(|disk| disk.history.exclusion.is_some())
    }
}
