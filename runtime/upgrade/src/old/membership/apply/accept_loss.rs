//! Carries out an operator's acceptance of a loss (no-silent-loss rule). `loss.rs` in the parent folder works
//! out what that covers.

use crate::old::types::{NodeId, SlotId};

use super::{Change, Outcome};
use crate::old::membership::loss::AcceptedLoss;
use crate::old::membership::tables::Role;
use crate::old::membership::{AssignedReplica, LossPlan, PlannedMove, Refusal};

impl Change<'_> {
    /// Refused unless the loss is still the one that the operator saw.
    pub(super) fn accept_loss(&mut self, nodes: &[NodeId], fingerprint: u64, clock: u64) -> Outcome {
        let plan = self.state.plan_loss(nodes)?;
        if plan.is_empty() {
            return Err(if !plan.kept_slots.is_empty() {
                Refusal::NoReplacements
            } else if self.state.lost_slots().is_empty() && self.state.unconfirmed_copies().next().is_none() {
                Refusal::NothingLost
            } else {
                Refusal::LossNotCovered
            });
        }
        if plan.fingerprint != fingerprint {
            return Err(Refusal::LossChanged);
        }
        for &node in nodes {
            if !self.state.is_present(node) {
                // Not by force: it may have the last good copy of a block in a slot that the plan does not cover.
                self.remove_node(node, false, clock).expect("the plan has tried that");
            }
        }
        for &slot in &plan.unverified_slots {
            self.give_up_verifiers(slot);
        }
        for &slot in &plan.lost_slots {
            // The trusted copies must have all that an abandoned one has before they are read, or it must be discarded.
            let is_discarded = self.state.abandoned_copies(slot).any(|node| self.state.is_out(node));
            if is_discarded || self.state.lacks_trusted_copies(slot) {
                self.rebuild_from_what_is_left(slot);
            } else {
                self.give_up_verifiers(slot);
            }
        }
        for &(layer, _) in &plan.unconfirmed {
            self.believe_left_out_data(layer);
        }
        self.cut_off_clients(&plan);
        self.review_transfers_after_loss(
            &plan.unverified_slots.iter().chain(&plan.lost_slots).copied().collect(),
        );
        Ok(())
    }

    /// Ends the acceptance in the slots of a node that is going out. The operator gave up the copies that were
    /// missing then, and this one may be the last.
    pub(super) fn withdraw_acceptances(&mut self, node: NodeId) {
        let is_replica = |slot: &SlotId| self.state.slots.nodes(*slot).is_some_and(|it| it.contains(&node));
        for slot in Vec::from_iter(self.state.loss_accepted.iter().copied().filter(is_replica)) {
            self.state.loss_accepted.remove(&slot);
        }
    }

    /// Stops waiting for a verifier that is out. One that has lost data goes on verifying with what it has
    /// left, because the write that another drive lacks may be among that.
    fn give_up_verifiers(&mut self, slot: SlotId) {
        let out = self.state.slots.nodes(slot).into_iter().flatten().find(|&node| self.state.is_out(node));
        self.state.update_verifiers(slot, |_, by, role| {
            if role == Role::None || Some(by) == out { Role::None } else { Role::Verifier }
        });
        let loss = AcceptedLoss { at: self.epoch, data_given_up_at: self.state.data_given_up_at(slot) };
        self.state.accepted_losses.insert(slot, loss);
        self.makes_epoch = true;
    }

    /// Replaces the replicas that are out, and lets each untrusted one rebuild from all that are not.
    fn rebuild_from_what_is_left(&mut self, slot: SlotId) {
        self.call_off(slot);
        let third = self.untrusted_third(slot);
        for PlannedMove { outgoing_replica, incoming_replica, .. } in self.state.replacements(slot) {
            self.assign_empty(slot, outgoing_replica, incoming_replica);
        }
        // A rebuilt copy has what any verifier had. But two trusted copies answer reads without one, so they go on
        // waiting for what the third has left.
        self.state.update_verifiers(slot, |_, by, role| {
            if role != Role::None && Some(by) == third { Role::Verifier } else { Role::None }
        });
        // A copy that was given up must not return with its writes, under clients that have gone on without.
        let replicas = self.state.slots.nodes(slot).expect("the plan lists slots in use");
        if let Some(node) = replicas.into_iter().find(|&node| self.state.is_out(node)) {
            self.assign_empty(slot, node, node);
        }
        self.state.loss_accepted.insert(slot);
        self.state
            .accepted_losses
            .insert(slot, AcceptedLoss { at: self.epoch, data_given_up_at: Some(self.epoch) });
        self.makes_epoch = true;
    }

    /// The slot's only untrusted replica, if none is out.
    fn untrusted_third(&self, slot: SlotId) -> Option<NodeId> {
        let replicas = self.state.slots.nodes(slot)?;
        let mut missed = replicas.into_iter().filter(|&node| !self.state.has_trusted_copy(node, slot));
        missed.next().filter(|&node| !self.state.is_out(node) && missed.next().is_none())
    }

    /// Gives the outgoing replica's place to a node that begins with no data, which may be the same node.
    fn assign_empty(&mut self, slot: SlotId, outgoing: NodeId, incoming: NodeId) {
        self.replace(slot, outgoing, AssignedReplica { node: incoming, assignment: self.epoch });
        self.distrust_copy(incoming, slot);
    }

    /// No client may carry on as if its data were still there.
    fn cut_off_clients(&mut self, plan: &LossPlan) {
        for &disk in &plan.disks {
            self.end_all_claims(disk);
            // The copies that are left may disagree, as after any attachment that did not quiesce (unclean-disk
            // rule).
            self.fence_attachment(disk);
            // A snapshot that was asked for before the loss would be taken after it, with nothing to show that.
            if self.disk_mut(disk).history.pending.take().is_some() {
                self.review_layers(disk);
            }
        }
        for &(id, snapshot) in &plan.snapshots {
            let disk = self.disk_mut(id);
            let listed = disk.history.snapshots.iter_mut().find(|it| it.id == snapshot);
            let listed = listed.expect("the plan lists snapshots that exist");
            listed.has_lost_data = true;
            let export = format!("{}@{}", disk.name, listed.name);
            self.end_reader_claims(&export, snapshot);
        }
    }
}
