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

use paddock_types::{Epoch, Generation, LayerId, NodeId, Position, SlotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Disk, Event, MemberState, State, StoreReport};

/// What a consistency check has found that had to do without some nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// The nodes that were absent throughout the check, in order.
    pub nodes: Vec<NodeId>,
    /// The epoch in which the check began.
    pub since: Epoch,
    /// The epoch in which the last of the nodes left. Each replica that the check has heard had recorded it.
    pub left_at: Epoch,
    /// The generation in which it ran. The other replicas have every version of an earlier one that counts.
    pub generation: Generation,
    /// The position of its entry, which a replica records before it answers a read that may rely on it.
    pub logged_at: Position,
}

impl Exclusion {
    /// Bounds the state. It is more than a zone of a large cluster.
    pub const MAX_NODES: usize = 512;
}

/// What an exclusion means for one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExcludedCopy {
    pub node: NodeId,
    /// The generations of which the copy may have orphan writes that must not show.
    pub generations: Range<Generation>,
}

impl ExcludedCopy {
    /// Whether the copy's stamp must be ignored, given the stamp that the block has elsewhere.
    pub fn rules_out(&self, stamp: Stamp, elsewhere: Stamp) -> bool {
        stamp > elsewhere && self.generations.contains(&stamp.generation)
    }
}

impl State {
    /// The excluded copy of a layer in one slot, if there is one.
    ///
    /// A copy that was assigned later began empty, and so has no orphans. After an accepted loss, the excluded copy
    /// may be the last one of an acknowledged write, and counts again. Not so if the operator has only given up a
    /// verifier, and vouched for the other drives: the disk's clients then go on, and must not see an orphan.
    pub fn excluded_copy(&self, layer: LayerId, slot: SlotId) -> Option<ExcludedCopy> {
        let disk = self.disk_of(self.layer(layer)?.lineage).filter(|disk| disk.top == layer)?;
        self.excluded_copy_of(disk, slot)
    }

    /// The same for the disk's top layer, which is the only one that can have orphan writes.
    pub fn excluded_copy_of(&self, disk: &Disk, slot: SlotId) -> Option<ExcludedCopy> {
        let Exclusion { nodes, since, generation, .. } = disk.history.exclusion.as_ref()?;
        if self.data_given_up_at(slot) > Some(*since) {
            return None;
        }
        let mut replicas = self.slot(slot)?.seats.into_iter().filter(|seat| seat.since <= *since);
        let node = replicas.find_map(|seat| seat.holder().filter(|node| nodes.contains(node)))?;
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

    /// Whether the event is an exclusion for which a replica has yet to report its record of the departure. A drive
    /// without that record would pass for an old one, so no gateway's word for it is enough.
    pub fn is_premature_exclusion(
        &self,
        event: &Event,
        report_of: impl Fn(NodeId) -> Option<StoreReport>,
    ) -> bool {
        let &Event::Excluded { disk, since, ref nodes, .. } = event else { return false };
        if since > self.epoch() || !nodes.iter().all(|&node| self.has_stayed_absent(node, since)) {
            return true;
        }
        let left_at = self.last_departure_of(nodes, since);
        // A node that has rejoined since records that epoch before it answers anything.
        let has_recorded = |node| {
            self.expect_member(node).rejoin_epoch >= left_at
                || report_of(node).is_some_and(|store| store.recorded >= left_at)
        };
        let slots = self.disk(disk).into_iter().flat_map(Disk::slots).filter_map(|slot| self.slot(slot));
        slots.filter(|slot| slot.holders().any(|node| nodes.contains(&node))).any(|slot| {
            let was_heard =
                |node: &NodeId| !nodes.contains(node) && slot.assignment(*node).is_some_and(|it| it <= since);
            !slot.all_replicas().filter(was_heard).all(has_recorded)
        })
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
    pub fn has_stayed_absent(&self, node: NodeId, since: Epoch) -> bool {
        self.member(node).is_some_and(|it| !it.state.is_present() && it.rejoin_epoch <= since)
    }

    /// Whether the disk has an exclusion whose nodes are all back or replaced, so that a check can end it.
    pub fn may_end_exclusion(&self, disk: &Disk) -> bool {
        let is_awaited = |&node: &NodeId| match self.member(node).map(|member| member.state) {
            Some(MemberState::Away) => true,
            Some(MemberState::Out) => self.slot_count(node) > 0,
            _ => false,
        };
        disk.history.exclusion.as_ref().is_some_and(|it| !it.nodes.iter().any(is_awaited))
    }

    /// The disks of which an excluded copy may have an orphan write in place of an acknowledged one.
    pub fn disks_with_exclusions(&self) -> impl Iterator<Item = &Disk> {
        let disks = self.background_jobs.iter().filter_map(|&disk| self.disk(disk));
        disks.filter(|disk| disk.history.exclusion.is_some())
    }
}
