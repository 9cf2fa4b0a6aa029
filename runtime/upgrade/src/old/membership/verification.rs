//! What the cluster does about a drive that it cannot check for a rollback (rejoin rule).
//!
//! A drive that is not proven complete may have lost writes of the epoch that it last recorded, and of later
//! ones. Each such write is on a replica that was present in one of those epochs. Those replicas are the copy's
//! *verifiers*, and the copy is *unverified* until it has resynced from them.
//!
//! An unverified copy is still a source for the other replicas' catch-ups and rebuilds. Otherwise A and B
//! would wait for each other, and a blackout after which all three rejoin would need an operator.
//!
//! The exception is a verifier that loses its data before it has verified. If B were rebuilt from A, it would
//! confirm whatever A has. So B is not rebuilt, and the slot is lost until an operator accepts that
//! (no-silent-loss rule).

use crate::old::types::{Epoch, NodeId, SlotId, Watermark};
use serde::Deserialize;

use crate::old::membership::tables::Role;
use crate::old::membership::{HeartbeatId, ReplacedDrive, Session, State};

/// When a node last left, when it last rejoined without some of its data, and what else its drive is judged by.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Continuity {
    /// The node's unverified copies have everything that it acknowledged before this epoch.
    pub(crate) complete_before: Epoch,
    pub(crate) left_at: Epoch,
    pub(crate) lost_at: Epoch,
    /// The last rejoin with a store that had acted on entries which a forced quorum gave up.
    pub(crate) abandoned_at: Epoch,
    pub(crate) replaced_drive: Option<ReplacedDrive>,
    pub(crate) superseded_drive: Option<SupersededDrive>,
    /// The logged watermark of the last drive that an empty one has followed, and the epoch in which it stopped serving.
    pub(crate) former_drive: Option<(Watermark, Epoch)>,
    /// The last heartbeat that was logged, and the process that sent it.
    pub(crate) heartbeat: Option<(Session, HeartbeatId)>,
}

/// The last drive with which the node came back, after it had been trusted with a later one.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct SupersededDrive {
    /// The last rejoin that the drive had recorded.
    pub(crate) boot: Epoch,
    /// The rejoin at which it took another drive's place. Zero if it only missed the record of a rejoin.
    pub(crate) returned_at: Epoch,
    /// When any such drive first came back to this node.
    pub(crate) first_returned_at: Epoch,
}

impl State {
    /// A heartbeat that this process of the node has sent, and so must remember.
    pub(crate) fn logged_heartbeat(&self, node: NodeId, session: Session) -> Option<HeartbeatId> {
        let (sender, id) = self.member(node)?.continuity.heartbeat?;
        (sender == session).then_some(id)
    }

    /// The replicas from which the node must resync the slot before its copy counts. There are none if it is
    /// verified.
    pub(crate) fn verifiers(&self, node: NodeId, slot: SlotId) -> impl Iterator<Item = NodeId> {
        self.waits_in(slot).filter(move |&(of, ..)| of == node).map(|(_, verifier, _)| verifier)
    }

    pub(crate) fn is_verified(&self, node: NodeId, slot: SlotId) -> bool {
        // Every read asks this, and nearly always the table is empty.
        self.unverified.is_empty() || self.verifiers(node, slot).next().is_none()
    }

    pub(crate) fn has_unverified_copies(&self, node: NodeId) -> bool {
        self.unverified.has_copies_of(node)
    }

    /// Whether the node's copy waits for `verifier`, which has lost the writes that it was to supply.
    pub(crate) fn has_lost_verifier(&self, node: NodeId, slot: SlotId, verifier: NodeId) -> bool {
        self.waits_in(slot).any(|wait| wait == (node, verifier, Role::LostVerifier))
    }

    /// Whether every verifier of the node's copy is among those that `answers` picks, and still has its
    /// writes.
    pub(crate) fn is_backed(&self, node: NodeId, slot: SlotId, answers: impl Fn(NodeId) -> bool) -> bool {
        self.verifiers(node, slot).all(|it| answers(it) && !self.has_lost_verifier(node, slot, it))
    }

    /// The epoch in which an operator last accepted a loss in the slot (no-silent-loss rule).
    pub(crate) fn loss_accepted_at(&self, slot: SlotId) -> Option<Epoch> {
        self.accepted_losses.get(&slot).map(|loss| loss.at)
    }

    /// The same, of the losses that left the slot with fewer than two trusted copies.
    pub(crate) fn data_given_up_at(&self, slot: SlotId) -> Option<Epoch> {
        self.accepted_losses.get(&slot)?.data_given_up_at
    }

    /// Ends the waits of this node's copy, because it is complete or is given up. It is then no longer a lost
    /// verifier either. Returns whether the copy was unverified.
    pub(crate) fn forget_verifiers(&mut self, node: NodeId, slot: SlotId) -> bool {
        let was_unverified = !self.is_verified(node, slot);
        self.update_verifiers(slot, |copy, by, role| match role {
            _ if copy == node => Role::None,
            Role::LostVerifier if by == node => Role::Verifier,
            _ => role,
        });
        was_unverified
    }

    /// See [`Verifiers::update`](crate::old::membership::tables::Verifiers::update).
    pub(crate) fn update_verifiers(&mut self, slot: SlotId, change: impl Fn(NodeId, NodeId, Role) -> Role) {
        if let Some(replicas) = self.slots.nodes(slot) {
            self.unverified.update((slot, replicas), change);
        }
    }

    fn waits_in(&self, slot: SlotId) -> impl Iterator<Item = (NodeId, NodeId, Role)> {
        self.slots.nodes(slot).into_iter().flat_map(move |replicas| self.unverified.waits((slot, replicas)))
    }
}
