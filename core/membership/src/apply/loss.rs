//! Applies the events about lost data: untrusted and unverified copies (rejoin rule), and the operator's
//! acceptance of a loss (no-silent-loss rule). `verification.rs` explains verifiers.

use paddock_types::{Epoch, Losses, NodeId, SlotId, Watermark};

use super::{Change, Outcome, apply_each, require};
use crate::ReplicaSet;
use crate::verification::OwnWatermark;
use crate::{AssignedReplica, PlannedMove, Refusal};

impl Change<'_> {
    /// Marks the node's copies of these slots as untrusted, so that they are rebuilt before they count again.
    pub(super) fn distrust(&mut self, node: NodeId, lost: &Losses) {
        let is_replica =
            |slot: &SlotId| self.state.slots.nodes(*slot).is_some_and(|nodes| nodes.contains(&node));
        let slots: Vec<_> = match lost {
            Losses::None => return,
            Losses::Slots(slots) => slots.iter().copied().filter(is_replica).collect(),
            Losses::All => self.state.slots_of(node).collect(),
        };
        for slot in slots {
            if self.state.trusts(node, slot) {
                self.distrust_copy(node, slot);
                // The operator accepted the earlier loss, not this one.
                self.state.loss_accepted.remove(&slot);
            }
            self.record_lost_verifier(node, slot);
        }
    }

    /// Records which other copies of the slot `verifier` can no longer verify, because it has lost data.
    ///
    /// They include copies that are not unverified yet, since nodes rejoin after a blackout in any order. A
    /// node that counts as running may be dead already, or may lose power before a watermark that covers the
    /// shared writes is logged.
    fn record_lost_verifier(&mut self, verifier: NodeId, slot: SlotId) {
        let replicas = self.state.slots.nodes(slot).expect("the node is a replica of the slot");
        let others = || replicas.into_iter().filter(|&other| other != verifier);
        for (node, third) in others().zip(others().rev()) {
            let state = &*self.state;
            let will_need_verifier = state.has_missed_writes_of(third, [node, verifier]);
            if will_need_verifier || state.verifiers(node, slot).any(|it| it == verifier) {
                self.state.lost_verifiers.insert((slot, verifier, node));
            }
        }
    }

    pub(super) fn watermark_after_loss(
        &mut self,
        node: NodeId,
        watermark: Watermark,
        epoch: Epoch,
    ) -> Outcome {
        let member = self.current(node, watermark.boot)?;
        let is_newer = member.is_newer_watermark(watermark);
        require(is_newer || member.watermark.covers(watermark))?;
        if is_newer {
            let own_watermark = OwnWatermark { watermark, replaced: member.heartbeat_watermark() };
            self.watermark(node, watermark)?;
            self.state.members.update(node, |member| member.continuity.own_watermark = Some(own_watermark));
        }
        self.waive_verification(node, epoch);
        Ok(())
    }

    /// The node's drive has been checked, or the log can check it, for the writes that it had before `epoch`.
    /// So the node needs no verifier for the writes that it shared with a replica that had rejoined without
    /// its data by then.
    pub(super) fn waive_verification(&mut self, node: NodeId, epoch: Epoch) {
        let state = &*self.state;
        let needless = state
            .losses_awaiting_watermark(node)
            .filter(|&(_, by)| state.expect_member(by).rejoin_epoch <= epoch);
        for (slot, by) in Vec::from_iter(needless) {
            self.state.lost_verifiers.remove(&(slot, by, node));
        }
    }

    fn distrust_copy(&mut self, node: NodeId, slot: SlotId) {
        self.state.distrusted.insert((node, slot), self.state.expect_member(node).rejoin_epoch);
        // A rebuild resyncs from both other replicas, which includes any verifier.
        self.state.forget_verifiers(node, slot);
    }

    /// The node's drive cannot be checked. So in each slot where one other replica missed writes, the node
    /// must resync from the remaining one.
    pub(super) fn require_verification(&mut self, node: NodeId) {
        let state = &*self.state;
        let mut unverified = Vec::new();
        for (slot, replicas) in state.slots().filter(|(_, replicas)| replicas.contains(&node)) {
            // A slot that came into use in this very entry has had no writes, and the node will not catch up
            // on it.
            let is_new = state.slot(slot).and_then(|slot| slot.assignment(node)) == Some(self.epoch);
            if is_new || !state.trusts(node, slot) {
                continue;
            }
            let others = || replicas.into_iter().filter(|&other| other != node);
            for (verifier, third) in others().zip(others().rev()) {
                if state.has_missed_writes_of(third, [node, verifier]) {
                    unverified.push((node, slot, verifier));
                }
            }
        }
        self.state.unverified.extend(unverified);
    }

    pub(super) fn rebuilt(&mut self, node: NodeId, rejoin_epoch: Epoch, slots: &[SlotId]) -> Outcome {
        self.current(node, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            if self.state.forget_verifiers(node, slot) {
                self.causes.count("slot", "verified");
                return Ok(());
            }
            require(self.state.distrusted.remove(&(node, slot)).is_some())?;
            let replicas = self.state.slots.nodes(slot).expect("only replicas are distrusted");
            let is_intact = |node| !self.state.is_out(node) && self.state.trusts(node, slot);
            if ReplicaSet::new(replicas).has_enough_copies(is_intact) {
                self.state.loss_accepted.remove(&slot);
            }
            self.causes.count("slot", "rebuilt");
            Ok(())
        })
    }

    /// The data that the node lacks may be on either other replica alone, so both become its verifiers. The
    /// node then backfills no incoming replica, and the slot stalls if either verifier is lost, just as it
    /// would have while the node was untrusted (promise 1).
    pub(super) fn rebuilt_stamps(&mut self, node: NodeId, rejoin_epoch: Epoch, slots: &[SlotId]) -> Outcome {
        self.current(node, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            let replicas = self.state.slots.nodes(slot).into_iter().flatten();
            let others = Vec::from_iter(replicas.filter(|&other| other != node));
            // A replica that has lost its data since the resync can no longer supply what is missing.
            require(others.iter().all(|&other| self.state.trusts(other, slot)))?;
            require(self.state.distrusted.remove(&(node, slot)).is_some())?;
            self.state.unverified.extend(others.into_iter().map(|other| (node, slot, other)));
            self.causes.count("slot", "rebuilt without data");
            Ok(())
        })
    }

    pub(super) fn accept_loss(&mut self, slots: &[SlotId]) -> Outcome {
        let lost: Vec<_> = slots.iter().copied().filter(|&slot| self.state.is_lost(slot)).collect();
        if lost.is_empty() {
            return Err(Refusal::NothingLost);
        }
        for &slot in &lost {
            self.causes.count("slot", "accepted as lost");
            self.state.accepted_losses.insert(slot, self.epoch);
            for node in self.state.slots.nodes(slot).into_iter().flatten() {
                self.state.forget_verifiers(node, slot);
            }
            // With its unverified copies taken as they are, the slot may recover as after any failure.
            if !self.state.is_lost(slot) {
                continue;
            }
            self.call_off(slot);
            while let Some(PlannedMove { outgoing_replica, incoming_replica, .. }) = self.replacement(slot) {
                self.replace(
                    slot,
                    outgoing_replica,
                    AssignedReplica { node: incoming_replica, assignment: self.epoch },
                );
                self.distrust_copy(incoming_replica, slot);
            }
            self.state.loss_accepted.insert(slot);
        }
        // Guests must not carry on as if their writes were still there. The copies that are left may also
        // disagree, as after any attachment that did not quiesce (unclean-disk rule).
        for disk in self.state.disks_using(&lost).iter().map(|disk| disk.id).collect::<Vec<_>>() {
            self.end_all_claims(disk);
            self.fence_attachment(disk);
        }
        Ok(())
    }

    /// A running node of the target to put in place of a replica that is `Out`, if there are both.
    fn replacement(&self, slot: SlotId) -> Option<PlannedMove> {
        let (target, replicas) = (self.state.placement().target(slot)?, self.state.slots.nodes(slot)?);
        let dead = replicas.into_iter().filter(|&node| self.state.is_out(node));
        dead.flat_map(|outgoing_replica| {
            target.map(|incoming_replica| PlannedMove { slot, outgoing_replica, incoming_replica })
        })
        .find(|&step| {
            self.state.is_present(step.incoming_replica) && self.state.leads_to(target, replicas, step)
        })
    }
}
