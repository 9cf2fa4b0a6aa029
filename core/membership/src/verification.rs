//! What the cluster does about a drive that it cannot check for a rollback (rejoin rule).
//!
//! The voters hear each node's watermark with every heartbeat, but log it only every few seconds. After a
//! blackout no voter remembers the latest watermarks, so a drive that has lost its last writes looks like one
//! that has not.
//!
//! That matters if the third replica missed those writes. Suppose that C is away, A and B acknowledge a
//! write, the power fails, and A comes back without that write. A read from A and C would then return old
//! data. So if the cluster knows that C missed writes, A's unchecked copy is *unverified*, and B is its
//! *verifier*. Until A has resynced from B, A counts in a read only if B is heard too. The same holds for B,
//! with A as its verifier.
//!
//! An unverified copy is still a source for the other replicas' catch-ups and rebuilds. Otherwise A and B
//! would wait for each other, and a blackout after which all three rejoin would need an operator.
//!
//! The exception is a verifier that loses its data before it has verified. If B were rebuilt from A, it would
//! confirm whatever A has. So B is not rebuilt, and the slot is lost until an operator accepts that
//! (no-silent-loss rule). A loss of B's data before the blackout counts too, unless A's watermark has been
//! logged since. A proposes that as soon as it learns of the loss.

use paddock_types::{Epoch, NodeId, SlotId, Watermark};
use serde::{Deserialize, Serialize};

use crate::{Member, State};

/// How many rejoins of a node the state lists. A gateway that is cut off during more of them cannot tell
/// whether the earliest followed a rollback of the drive, and assumes that it did.
const REMEMBERED_REJOINS: usize = 4;

/// What a node's departures and rejoins show about the writes that its drive should have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuity {
    /// The epoch from which the node is known to have missed writes, until it has caught up.
    pub(crate) behind_since: Option<Epoch>,
    /// While the node is absent: it acknowledged no write in this epoch or a later one.
    pub(crate) idle_from: Epoch,
    /// The node reached the watermark that is in the log before this epoch.
    pub(crate) watermark_logged_before: Epoch,
    /// The node's departure logged the last watermark that was heard from it, so the log alone can check its
    /// drive.
    pub(crate) has_final_watermark: bool,
    /// The latest watermark that the node itself proposed for the log. No heartbeat need have carried that
    /// one.
    pub(crate) own_watermark: Option<OwnWatermark>,
    /// The epochs of the node's latest rejoins, oldest first, each with the watermark that was found on its
    /// drive. A rejoin after which the cluster trusted none of its copies is left out, because those copies
    /// are rebuilt whatever a gateway has seen.
    rejoins: Vec<(Epoch, Watermark)>,
    /// The epoch of the latest rejoin that has been dropped from that list.
    last_forgotten_rejoin: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnWatermark {
    pub(crate) watermark: Watermark,
    /// The node's [`Member::heartbeat_watermark`] at that time.
    pub(crate) replaced: Watermark,
}

impl Member {
    /// The latest watermark in the log that came from a heartbeat. A voter that has heard all the node's
    /// heartbeats has heard this one.
    ///
    /// The watermark that the node proposed itself may be later. If the voters had to have heard that one, a
    /// node that restarted before its next heartbeat would look as if it came from a blackout, and its intact
    /// copy would wait for a verifier.
    pub fn heartbeat_watermark(&self) -> Watermark {
        match self.continuity.own_watermark {
            Some(own) if own.watermark == self.watermark => own.replaced,
            _ => self.watermark,
        }
    }
}

impl Continuity {
    /// The first rejoin at which the node's drive was behind the watermark `seen`, and yet was trusted. That
    /// is a rollback which the voters missed. A rejoin that is no longer listed counts as one, since nothing
    /// shows otherwise.
    pub fn rollback_behind(&self, seen: Watermark) -> Option<Epoch> {
        if seen.boot < self.last_forgotten_rejoin {
            return Some(self.last_forgotten_rejoin);
        }
        let is_rollback = |&&(epoch, found): &&(Epoch, Watermark)| {
            epoch > seen.boot && found.store == seen.store && found < seen
        };
        self.rejoins.iter().find(is_rollback).map(|&(epoch, _)| epoch)
    }

    pub(crate) fn record_rejoin(&mut self, epoch: Epoch, found: Watermark, is_trusted: bool) {
        self.has_final_watermark = false;
        if !is_trusted {
            return;
        }
        if self.rejoins.len() == REMEMBERED_REJOINS {
            (self.last_forgotten_rejoin, _) = self.rejoins.remove(0);
        }
        self.rejoins.push((epoch, found));
    }
}

impl State {
    /// The replicas from which the node must resync the slot before its copy counts. There are none if it is
    /// verified.
    pub fn verifiers(&self, node: NodeId, slot: SlotId) -> impl Iterator<Item = NodeId> {
        let entries = self.unverified.range((node, slot, NodeId(0))..=(node, slot, NodeId(u32::MAX)));
        entries.map(|&(.., verifier)| verifier)
    }

    pub fn is_verified(&self, node: NodeId, slot: SlotId) -> bool {
        // Every read asks this, and nearly always the set is empty.
        self.unverified.is_empty() || self.verifiers(node, slot).next().is_none()
    }

    /// Whether another replica's copy of the slot waits to be resynced from this node.
    pub fn is_verifier(&self, node: NodeId, slot: SlotId) -> bool {
        let waits_for_it = |other| self.verifiers(other, slot).any(|verifier| verifier == node);
        self.slots.nodes(slot).is_some_and(|replicas| replicas.into_iter().any(waits_for_it))
    }

    /// Whether the node's copy waits for `verifier`, which has lost the writes that it was to supply.
    pub fn has_lost_verifier(&self, node: NodeId, slot: SlotId, verifier: NodeId) -> bool {
        self.lost_verifiers.contains(&(slot, verifier, node))
            && self.unverified.contains(&(node, slot, verifier))
    }

    /// Whether the node must have its watermark logged, because it has writes whose only other copy is lost.
    pub fn needs_watermark_of(&self, node: NodeId) -> bool {
        self.losses_awaiting_watermark(node).next().is_some()
    }

    /// The slots that would be lost if the node's drive could not be checked now, each with the replica that
    /// has lost its data there.
    pub(crate) fn losses_awaiting_watermark(&self, node: NodeId) -> impl Iterator<Item = (SlotId, NodeId)> {
        let of_node = self.lost_verifiers.iter().filter(move |&&(.., of)| of == node);
        of_node
            .map(|&(slot, by, _)| (slot, by))
            .filter(move |&(slot, by)| !self.has_lost_verifier(node, slot, by))
    }

    /// Whether every verifier of the node's copy is among those that `answers` picks, and still has its
    /// writes.
    pub fn is_backed(&self, node: NodeId, slot: SlotId, answers: impl Fn(NodeId) -> bool) -> bool {
        self.verifiers(node, slot).all(|it| answers(it) && !self.has_lost_verifier(node, slot, it))
    }

    /// Each unverified copy, as its node and slot, with a replica that it waits for.
    pub fn unverified_copies(&self) -> impl Iterator<Item = (NodeId, SlotId, NodeId)> {
        self.unverified.iter().copied()
    }

    /// The epoch in which an operator last accepted a loss in the slot (no-silent-loss rule).
    pub fn loss_accepted_at(&self, slot: SlotId) -> Option<Epoch> {
        self.accepted_losses.get(&slot).copied()
    }

    /// Whether a write may have been acknowledged by the `pair` while the cluster knew that `third` was
    /// missing it.
    ///
    /// Nodes that die in one blackout are reported gone in one epoch, so none of them counts as having missed
    /// writes.
    pub(crate) fn has_missed_writes_of(&self, third: NodeId, pair: [NodeId; 2]) -> bool {
        let Some(since) = self.expect_member(third).continuity.behind_since else { return false };
        pair.into_iter()
            .all(|node| self.is_present(node) || self.expect_member(node).continuity.idle_from > since)
    }

    /// Forgets all verification in the slot that involves this node, because its copy is complete or is given
    /// up. Returns whether the copy was unverified.
    pub(crate) fn forget_verifiers(&mut self, node: NodeId, slot: SlotId) -> bool {
        let of_slot = self
            .lost_verifiers
            .range((slot, NodeId(0), NodeId(0))..=(slot, NodeId(u32::MAX), NodeId(u32::MAX)));
        for entry in Vec::from_iter(of_slot.copied().filter(|&(_, by, of)| by == node || of == node)) {
            self.lost_verifiers.remove(&entry);
        }
        let verifiers = Vec::from_iter(self.verifiers(node, slot));
        for &verifier in &verifiers {
            self.unverified.remove(&(node, slot, verifier));
        }
        !verifiers.is_empty()
    }
}
