//! Applies the events about lost data: untrusted and unverified copies (rejoin rule). `verification.rs`
//! explains verifiers.

use crate::old::types::{Epoch, Losses, NodeId, SlotId};

use super::{Change, Outcome, apply_each, require};
use crate::old::membership::tables::Role;
use crate::old::membership::{AssignedReplica, Member, ReplicaSet};

impl Change<'_> {
    /// Marks the node's copies of these slots as untrusted, so that they are rebuilt before they count again.
    pub(super) fn distrust(&mut self, node: NodeId, lost: &Losses) {
        let is_replica =
            |slot: &SlotId| self.state.slots.nodes(*slot).is_some_and(|nodes| nodes.contains(&node));
        let slots: Vec<_> = match lost {
            Losses::None => return,
            Losses::Slots(slots) => slots.iter().copied().filter(is_replica).collect(),
            Losses::All => self.state.slots.of(node),
        };
        for slot in slots {
            if self.state.trusts(node, slot) {
                self.distrust_copy(node, slot);
            }
            // The operator accepted the earlier loss, not this one. Even an untrusted copy acknowledges writes.
            self.state.loss_accepted.remove(&slot);
            self.record_lost_verifier(node, slot);
        }
    }

    /// Records which other copies of the slot `verifier` can no longer verify, because it has lost data.
    fn record_lost_verifier(&mut self, verifier: NodeId, slot: SlotId) {
        self.state.update_verifiers(slot, |_, by, role| {
            if by == verifier && role == Role::Verifier { Role::LostVerifier } else { role }
        });
    }

    pub(super) fn distrust_copy(&mut self, node: NodeId, slot: SlotId) {
        self.state.distrusted.insert((node, slot), self.state.expect_member(node).rejoin_epoch);
        // A rebuild resyncs from both other replicas, which includes any verifier.
        self.state.forget_verifiers(node, slot);
    }

    /// The node's drive may lack writes of the epoch `since` and later ones. So the node must resync from each
    /// replica that can have shared such a write.
    pub(super) fn require_verification(&mut self, node: NodeId, since: Epoch) {
        let was_unverified = self.state.has_unverified_copies(node);
        self.state.members.update(node, |member| {
            let before = &mut member.continuity.complete_before;
            *before = if was_unverified { since.min(*before) } else { since };
        });

        for slot in self.state.slots.of(node) {
            let replicas = self.state.slots.replicas(slot).expect("the node's slots are in use");
            // A slot that came into use in this very entry has had no writes, and the node will not catch up
            // on it.
            let is_new = replicas.iter().any(|it| it.node == node && it.assignment == self.epoch);
            if is_new || !self.state.trusts(node, slot) {
                continue;
            }
            let roles = replicas.map(|other| (other.node, self.role_of(other.node, slot, since)));
            let needed =
                |by| roles.iter().find(|&&(other, _)| other == by).map_or(Role::None, |&(_, role)| role);
            self.state.update_verifiers(
                slot,
                |copy, by, role| if copy == node { role.max(needed(by)) } else { role },
            );
        }
    }

    /// How the replica stands towards a copy that may lack writes of the epoch `since` and later ones.
    fn role_of(&self, replica: NodeId, slot: SlotId, since: Epoch) -> Role {
        let Member { state, continuity, .. } = self.state.expect_member(replica);
        let may_share_a_write = state.is_present() || continuity.left_at > since;
        if !may_share_a_write {
            Role::None
        } else if !self.state.trusts(replica, slot) && continuity.lost_at > since {
            Role::LostVerifier
        } else {
            Role::Verifier
        }
    }

    pub(super) fn rebuilt(
        &mut self,
        node: NodeId,
        rejoin_epoch: Epoch,
        as_of: Epoch,
        slots: &[SlotId],
    ) -> Outcome {
        self.current(node, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            self.require_same_copy(node, slot, as_of)?;
            if self.state.forget_verifiers(node, slot) {
                self.log_boot(node);
                self.makes_epoch = true;
                return Ok(());
            }
            let superseded = self.state.superseded_copies(slot).find(|&other| other != node);
            require(self.state.distrusted.remove(&(node, slot)).is_some())?;
            self.log_boot(node);
            // That copy was kept only because this one was untrusted. Its orphan writes must not spread now.
            if let Some(other) = superseded.filter(|&it| self.state.can_do_without_superseded_copy(it, slot))
            {
                self.empty_superseded_copy(other, slot);
            }
            let replicas = self.state.slots.nodes(slot).expect("only replicas are distrusted");
            let is_intact = |node| self.state.has_trusted_copy(node, slot);
            if ReplicaSet::new(replicas).has_enough_copies(is_intact) {
                self.state.loss_accepted.remove(&slot);
            }
            self.makes_epoch = true;
            Ok(())
        })
    }

    /// Gives the node the slot anew. None of its drives has been trusted under that assignment.
    fn empty_superseded_copy(&mut self, node: NodeId, slot: SlotId) {
        self.call_off(slot);
        self.replace(slot, node, AssignedReplica { node, assignment: self.epoch });
        self.state.distrusted.insert((node, slot), Epoch::default());
        self.state.members.update(node, |member| member.continuity.lost_at = self.epoch);
        self.record_lost_verifier(node, slot);
    }

    /// The data that the node lacks may be on either other replica alone, so both become its verifiers. The
    /// node then backfills no incoming replica, and the slot stalls if either verifier is lost, just as it
    /// would have while the node was untrusted (promise 1).
    pub(super) fn rebuilt_stamps(
        &mut self,
        node: NodeId,
        rejoin_epoch: Epoch,
        as_of: Epoch,
        slots: &[SlotId],
    ) -> Outcome {
        self.current(node, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            self.require_same_copy(node, slot, as_of)?;
            let replicas = self.state.slots.nodes(slot).into_iter().flatten();
            let others = Vec::from_iter(replicas.filter(|&other| other != node));
            // A replica that has lost its data since the resync can no longer supply what is missing.
            require(others.iter().all(|&other| self.state.trusts(other, slot)))?;
            require(self.state.distrusted.remove(&(node, slot)).is_some())?;
            self.log_boot(node);
            self.state.members.update(node, |member| member.continuity.complete_before = Epoch::default());
            self.state
                .update_verifiers(slot, |copy, _, role| if copy == node { Role::Verifier } else { role });
            self.makes_epoch = true;
            Ok(())
        })
    }

    /// The cluster now relies on what the node has resynced, so a drive from before that must be noticed.
    fn log_boot(&mut self, node: NodeId) {
        if !self.state.expect_member(node).is_boot_logged() {
            self.state.members.update(node, Member::log_boot);
        }
    }

    /// An accepted loss may have given the node this slot anew, without the data that a report is about.
    fn require_same_copy(&self, node: NodeId, slot: SlotId, as_of: Epoch) -> Outcome {
        let assignment = self.state.slot(slot).and_then(|slot| slot.assignment(node));
        require(assignment.is_some_and(|assignment| assignment <= as_of))
    }
}
