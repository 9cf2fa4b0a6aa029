//! The safety conditions of slots: when a slot may move (joint-quorum rule), when it is stalled or lost
//! (no-silent-loss rule), and which nodes may stop together.
//!
//! The balancer plans by these conditions and `apply` enforces them, so the two cannot disagree.

use std::collections::{BTreeMap, BTreeSet};

use crate::old::types::{Epoch, NodeId, SlotId};

use crate::old::membership::member::host_of;
use crate::old::membership::{Intent, Member, MemberState, PlannedMove, ReplicaSet, State, UnsafeToStop};

impl State {
    /// Whether the old replica is running with an intact copy, so that others can resync from it.
    pub(crate) fn is_source(&self, node: NodeId, slot: SlotId) -> bool {
        self.is_present(node) && self.trusts(node, slot)
    }

    /// Whether an incoming replica may count the old replica among its two sources. An unverified copy may
    /// lack a write.
    pub(crate) fn is_verified_source(&self, node: NodeId, slot: SlotId) -> bool {
        self.is_source(node, slot) && self.is_verified(node, slot)
    }

    /// Whether too few trusted copies are running for the slot to answer reads.
    pub(crate) fn is_stalled(&self, slot: SlotId) -> bool {
        !self.has_two_usable_copies(slot, |node| self.is_present(node))
    }

    /// Whether the slot would stay stalled even if every node that is `Away` came back.
    pub(crate) fn is_lost(&self, slot: SlotId) -> bool {
        !self.has_two_usable_copies(slot, |node| !self.is_out(node))
    }

    /// Whether the node has been trusted with the slot since it last used a drive with this `boot`.
    pub(crate) fn is_superseded(&self, node: NodeId, slot: SlotId, boot: Epoch) -> bool {
        self.distrusted.get(&(node, slot)).is_some_and(|&superseded_at| boot < superseded_at)
    }

    /// Whether two other replicas have every acknowledged write that a superseded drive of the node can have.
    fn others_have_writes_of(&self, node: NodeId, slot: SlotId) -> bool {
        let superseded_at = self.distrusted[&(node, slot)];
        // An unverified copy counts only if all that it may have lost is too new to be on this drive.
        let counts = |it| {
            let is_complete = self.expect_member(it).continuity.complete_before >= superseded_at;
            self.trusts(it, slot) && (is_complete || self.verifiers(it, slot).all(|by| by != node))
        };
        self.slots.nodes(slot).is_some_and(|replicas| ReplicaSet::new(replicas).has_enough_copies(counts))
    }

    /// The replicas whose superseded drives may have kept the slot for the last copy of a write, and so their orphan
    /// writes too.
    pub(crate) fn superseded_copies(&self, slot: SlotId) -> impl Iterator<Item = NodeId> {
        self.slots.nodes(slot).into_iter().flatten().filter(move |&node| {
            self.expect_member(node).continuity.superseded_drive.is_some_and(|drive| {
                self.is_superseded(node, slot, drive.boot)
                    && self.distrusted[&(node, slot)] < drive.returned_at
                    && !self.others_have_writes_of(node, slot)
            })
        })
    }

    /// Whether such a copy has nothing that is still wanted. After an accepted loss of data it may have, even once
    /// the acceptance has lapsed: it has acknowledged writes that the rebuild of the other replica may have missed.
    pub(crate) fn can_do_without_superseded_copy(&self, node: NodeId, slot: SlotId) -> bool {
        let drive = self.expect_member(node).continuity.superseded_drive;
        self.others_have_writes_of(node, slot)
            && self.data_given_up_at(slot) < drive.map(|drive| drive.returned_at)
            && self.wanted_versions(node, slot).is_empty()
            && !self.may_back_unlisted_damage(node, slot)
    }

    /// Whether two copies of the slot could answer reads, if the nodes that `runs` picks were running.
    fn has_two_usable_copies(&self, slot: SlotId, runs: impl Fn(NodeId) -> bool) -> bool {
        let can_be_restored =
            |node| self.sources_of_returned_copy(node, slot).is_some_and(|it| it.into_iter().all(&runs));
        let is_intact =
            |node| runs(node) && (self.trusts(node, slot) || self.is_accepted(slot) || can_be_restored(node));
        // A verifier that was already being rebuilt keeps what it has acknowledged since, and verifies
        // afterwards.
        let is_usable = |node| is_intact(node) && self.is_backed(node, slot, &runs);
        self.slots.nodes(slot).is_none_or(|replicas| ReplicaSet::new(replicas).has_enough_copies(is_usable))
    }

    /// The slots that wait for an operator. See [`State::plan_loss`].
    pub(crate) fn lost_slots(&self) -> Vec<SlotId> {
        self.slots().map(|(slot, _)| slot).filter(|&slot| self.is_lost(slot)).collect()
    }

    /// Whether the step leads to the slot's present target.
    pub(crate) fn is_wanted(&self, step: PlannedMove) -> bool {
        let places = self.placement().target(step.slot).zip(self.slots.nodes(step.slot));
        places.is_some_and(|(target, replicas)| self.leads_to(target, replicas, step))
    }

    /// Whether the step leads to the target and keeps three zones.
    pub(crate) fn leads_to(&self, target: [NodeId; 3], replicas: [NodeId; 3], step: PlannedMove) -> bool {
        let shares_zone =
            |&node: &NodeId| self.expect_member(node).zone == self.expect_member(step.incoming_replica).zone;
        replicas.contains(&step.outgoing_replica)
            && !target.contains(&step.outgoing_replica)
            && target.contains(&step.incoming_replica)
            && !replicas.contains(&step.incoming_replica)
            && !replicas.iter().filter(|&&node| node != step.outgoing_replica).any(shares_zone)
    }

    /// Whether a step that leads to the target may begin now.
    pub(crate) fn may_open(&self, replicas: [NodeId; 3], step: PlannedMove) -> bool {
        let incoming_replica = self.expect_member(step.incoming_replica);
        incoming_replica.state.is_present()
            && incoming_replica.maintenance.is_none()
            && replicas.iter().all(|&node| node == step.outgoing_replica || self.is_present(node))
            && ReplicaSet::new(replicas).can_backfill_from(|node| self.is_verified_source(node, step.slot))
    }

    pub(crate) fn may_retire(&self, node: NodeId) -> bool {
        self.expect_member(node).intent == Intent::Remove && !self.is_out(node) && self.slot_count(node) == 0
    }

    /// Checks that every slot keeps a quorum without the wave, the slots of disks yet to be created included.
    pub(crate) fn check_wave(&self, wave: &BTreeSet<NodeId>, renews: bool) -> Result<(), UnsafeToStop> {
        let Some(first) = wave.first().map(|&node| self.expect_member(node)) else { return Ok(()) };
        for (id, other) in self.members() {
            let (node, peer) = (first.name.clone(), other.name.clone());
            let elsewhere = other.zone != first.zone;
            match other.state {
                _ if elsewhere && wave.contains(&id) => return Err(UnsafeToStop::SpansZones { node, peer }),
                _ if other.maintenance.is_some() && (elsewhere || (wave.contains(&id) && !renews)) => {
                    return Err(UnsafeToStop::Reserved { node, peer });
                }
                MemberState::Away if elsewhere => return Err(UnsafeToStop::PeerAway { node, peer }),
                MemberState::CatchingUp if !wave.contains(&id) => {
                    return Err(UnsafeToStop::PeerCatchingUp { node, peer });
                }
                _ => {}
            }
        }
        // Every node makes this check just before the wave's epoch, and I/O waits for the slowest. So the
        // usual case must not visit every slot.
        if self.has_three_copies_in_three_zones() { Ok(()) } else { self.check_quorums_without(wave) }
    }

    /// Whether every slot would have three intact copies in three zones, if the nodes that are away came
    /// back.
    fn has_three_copies_in_three_zones(&self) -> bool {
        self.zone_conflicts.is_empty()
            && self.distrusted.is_empty()
            && self.unverified.is_empty()
            && self
                .members()
                .all(|(node, member)| member.state != MemberState::Out || self.slot_count(node) == 0)
    }

    /// Finds the slots with two replicas in one zone, by visiting every slot. Only a change of a node's zone
    /// can make such a slot.
    pub(crate) fn find_zone_conflicts(&mut self) {
        let mut numbers = BTreeMap::new();
        let mut number = |zone| {
            let next = numbers.len();
            *numbers.entry(zone).or_insert(next)
        };
        let zones: BTreeMap<_, _> =
            self.members().map(|(node, member)| (node, number(&member.zone))).collect();
        let zone_conflicts =
            self.slots().filter(|(_, replicas)| has_duplicate(replicas.map(|node| zones.get(&node))));
        self.zone_conflicts = zone_conflicts.map(|(slot, _)| slot).collect();
    }

    /// The zone of the nodes that already run on the host of this address.
    pub(crate) fn zone_at(&self, address: &str) -> Option<&String> {
        let host = host_of(address)?;
        let mut members = self.members().map(|(_, member)| member);
        members.find(|it| it.state != MemberState::Out && it.host() == Some(host)).map(|it| &it.zone)
    }

    pub(crate) fn has_zone_conflict(&self, slot: SlotId) -> bool {
        self.slots
            .nodes(slot)
            .is_some_and(|replicas| has_duplicate(replicas.map(|node| &self.expect_member(node).zone)))
    }

    fn check_quorums_without(&self, wave: &BTreeSet<NodeId>) -> Result<(), UnsafeToStop> {
        let stays = |node, slot| {
            !wave.contains(&node)
                && self.is_verified_source(node, slot)
                && self.expect_member(node).maintenance.is_none()
        };
        let mut endangered = self.slots().filter_map(|(slot, replicas)| {
            let node = replicas.into_iter().find(|node| wave.contains(node))?;
            Some((node, replicas.into_iter().find(|&peer| peer != node && !stays(peer, slot))?))
        });
        let Some((node, peer)) = endangered.next() else { return Ok(()) };
        let slots = 1 + endangered.count();
        Err(UnsafeToStop::LosesQuorum { node: self.name_of(node), peer: self.name_of(peer), slots })
    }

    pub(crate) fn expect_member(&self, node: NodeId) -> &Member {
        self.member(node).expect("replicas and targets are members, and members are never forgotten")
    }

    pub(crate) fn is_out(&self, node: NodeId) -> bool {
        self.expect_member(node).state == MemberState::Out
    }

    pub(crate) fn is_accepted(&self, slot: SlotId) -> bool {
        self.loss_accepted.contains(&slot)
    }
}

fn has_duplicate<T: Eq>([a, b, c]: [T; 3]) -> bool {
    a == b || a == c || b == c
}
