//! A drive that is put back intact after its node has run on another (rejoin rule).
//!
//! Its copies are untrusted, since the other drive may have acknowledged writes. If a second replica of a slot is
//! untrusted too, the usual rebuild lacks a source. But two untrusted replicas never acknowledge a write together.
//! So each write was stored by a copy that was trusted at the time, and the slot is whole if all such copies are
//! here. The drive is then rebuilt from those, and no operator is needed.

use std::cmp::Ordering;

use crate::old::types::{Epoch, Losses, NodeId, SlotId, Watermark};
use serde::Deserialize;

use crate::old::membership::{Arrival, State};

/// The drive that a node had, verified in every slot, when it rejoined with another.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct ReplacedDrive {
    /// The highest watermark that the drive is known to have had.
    pub(crate) watermark: Watermark,
    /// The node's last rejoin with the drive.
    pub(crate) rejoin_epoch: Epoch,
    /// The epoch in which the node stopped serving with it.
    pub(crate) left_at: Epoch,
    /// Its first rejoin without it.
    pub(crate) replaced_at: Epoch,
    /// The node has rejoined with the drive again, which has been proven complete at each rejoin since.
    pub(crate) is_back: bool,
}

impl ReplacedDrive {
    /// Whether the node comes with this drive, and proves that it is as its last process left it.
    pub(crate) fn is_proven_by(&self, arrival: &Arrival) -> bool {
        let found = arrival.drive_watermark;
        // The note of a later rejoin is a replacement's, even if that was a copy of this store. It proves nothing, and
        // refutes nothing. A note of the drive's own rejoin can do both.
        let is_proof = |last: Watermark| match last.boot.cmp(&self.rejoin_epoch) {
            Ordering::Less => false,
            Ordering::Equal => found.covers(last),
            Ordering::Greater => arrival.proof.is_closed,
        };
        arrival.losses == Losses::None
            && found.covers(self.watermark)
            && found.boot == self.rejoin_epoch
            && arrival.proof.last.is_some_and(is_proof)
    }
}

impl State {
    /// Whether the node's untrusted copy has everything that the node acknowledged while it was trusted.
    pub(crate) fn has_returned_copy(&self, node: NodeId, slot: SlotId) -> bool {
        self.returned_drive(node, slot).is_some()
    }

    /// The replicas from which a returned copy is rebuilt. `None` unless they and the copy have every acknowledged
    /// write between them.
    pub(crate) fn sources_of_returned_copy(&self, node: NodeId, slot: SlotId) -> Option<Vec<NodeId>> {
        self.returned_drive(node, slot)?;
        let replicas @ [a, b, c] = self.slots.nodes(slot)?;
        let is_source =
            |&it: &NodeId| it != node && (self.trusts(it, slot) || self.has_returned_copy(it, slot));
        let sources = Vec::from_iter(replicas.into_iter().filter(is_source));
        let is_whole = [(a, b), (a, c), (b, c)].into_iter().all(|pair| self.have_shared_writes(pair, slot));
        // The operator must learn that a snapshot may change.
        let is_whole = is_whole && self.abandoned_copies(slot).next().is_none();
        // A source that waits for this node may lack the very write that the other drive took with it.
        (is_whole && !sources.iter().any(|&it| self.has_lost_verifier(it, slot, node))).then_some(sources)
    }

    /// Whether each write that these two replicas have acknowledged together is on one of their present drives.
    fn have_shared_writes(&self, (one, other): (NodeId, NodeId), slot: SlotId) -> bool {
        // A partner that had lost its own data before this drive was replaced shared no write with the replacement.
        let has_all = |node, partner| {
            let partner_lost_at = self.trusted_until(partner, slot);
            self.returned_drive(node, slot).is_some_and(|drive| partner_lost_at <= drive.replaced_at)
        };
        self.trusts(one, slot)
            || self.trusts(other, slot)
            || (self.has_returned_copy(one, slot) && self.has_returned_copy(other, slot))
            || has_all(one, other)
            || has_all(other, one)
    }

    /// The untrusted node has served no trusted copy of the slot in this epoch or a later one. Losing a copy that was
    /// untrusted already does not change that.
    fn trusted_until(&self, node: NodeId, slot: SlotId) -> Epoch {
        let continuity = &self.expect_member(node).continuity;
        let drive = continuity.replaced_drive.filter(|drive| self.was_last_trusted_with(node, slot, drive));
        drive.map_or(continuity.lost_at, |drive| drive.left_at)
    }

    fn returned_drive(&self, node: NodeId, slot: SlotId) -> Option<ReplacedDrive> {
        let drive = self.member(node)?.continuity.replaced_drive.filter(|drive| drive.is_back)?;
        // Untrusted replicas do acknowledge writes together after an accepted loss.
        let is_undisturbed =
            self.loss_accepted_at(slot) < Some(drive.rejoin_epoch) && self.forced_at() <= drive.rejoin_epoch;
        (is_undisturbed && self.was_last_trusted_with(node, slot, &drive)).then_some(drive)
    }

    /// Whether the node has been untrusted with the slot ever since the drive was replaced, and was trusted before.
    pub(crate) fn was_last_trusted_with(&self, node: NodeId, slot: SlotId, drive: &ReplacedDrive) -> bool {
        self.distrusted.get(&(node, slot)) == Some(&drive.rejoin_epoch)
    }
}
