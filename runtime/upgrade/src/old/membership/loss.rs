//! What an operator gives up with `accept-loss`, and whose data that changes (no-silent-loss rule).
//!
//! A slot that [is lost](State::is_lost) waits for the operator, for one of three reasons:
//!
//! - Fewer than two copies are left that the cluster trusts. The other two may have been alone with some writes,
//!   so its data [counts as lost](State::has_lost_data), and its clients must get an error. So it does if one of
//!   two is excluded or left out, and the other may lack what that one has.
//! - A replica has acted on entries that a forced quorum gave up. The other two verify against it, and may so get its
//!   later writes into a snapshot. Its data counts as lost too, as it does if such entries may have handed it over,
//!   or if they verify against a superseded drive, which may have an orphan write that reads have ruled out.
//! - Two trusted copies are left, but one waits for a verifier that is out or has lost its data. Nothing is
//!   known to be lost. The operator vouches for the drives, and the clients go on.
//!
//! The operator also decides about a [last copy that nobody can confirm](State::unconfirmed_blocks). To accept it may
//! change that disk's snapshots, and leaves the slot's other disks alone.

use std::collections::BTreeSet;
use std::iter;

use crate::old::types::{DiskId, Epoch, LayerId, Lineage, NodeId, SlotId};
use serde::Deserialize;
use xxhash_rust::xxh3::Xxh3;

use crate::old::membership::{
    Command, Disk, Intent, PlannedMove, Refusal, ReplicaSet, Snapshot, SnapshotId, State,
};

/// When a loss was last accepted in a slot.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct AcceptedLoss {
    pub(crate) at: Epoch,
    /// The same, of the losses in which its data counted as lost.
    pub(crate) data_given_up_at: Option<Epoch>,
}

/// All that accepting a loss would do. It is shown to the operator, and carried out only if it still holds.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct LossPlan {
    /// The nodes that the operator has named. Those that are absent are removed.
    pub(crate) named: Vec<NodeId>,
    /// The nodes that are no longer waited for, because they are out, or have lost data or its checksums.
    pub(crate) given_up: BTreeSet<NodeId>,
    /// The slots in which nothing is known to be lost.
    pub(crate) unverified_slots: Vec<SlotId>,
    /// The exceptions among those: a remaining copy may have damaged blocks, or only their stamps. The copy that is given
    /// up may have had their last data.
    pub(crate) damaged_slots: Vec<SlotId>,
    /// The slots whose blocks may go back to older data or to zeroes.
    pub(crate) lost_slots: Vec<SlotId>,
    /// The lost slots that have too few nodes to go on. Nothing is given up there. Their copies may yet return, and
    /// must then meet every wait and exclusion that they left.
    pub(crate) kept_slots: Vec<SlotId>,
    /// The layers of which a replica that is left out gets to supply blocks unchecked, with the slots of those blocks.
    pub(crate) unconfirmed: BTreeSet<(LayerId, SlotId)>,
    /// The disks that show data of `lost_slots` or `unconfirmed`, in order of name.
    pub(crate) disks: Vec<DiskId>,
    /// The snapshots that do.
    pub(crate) snapshots: Vec<(DiskId, SnapshotId)>,
    /// Differs after any further loss in these slots, and if other disks or snapshots would change.
    pub(crate) fingerprint: u64,
}

impl LossPlan {
    pub(crate) fn is_empty(&self) -> bool {
        self.unverified_slots.is_empty() && self.lost_slots.is_empty() && self.unconfirmed.is_empty()
    }
}

impl State {
    /// What accepting a loss would do now. If no node is named, that covers every lost slot. Otherwise it covers
    /// the slots that miss a named node's copy, and can go on without giving up any other node that is out.
    pub(crate) fn plan_loss(&self, named: &[NodeId]) -> Result<LossPlan, Refusal> {
        let mut state = self.clone();
        for &node in named.iter().filter(|&&node| !self.is_present(node)) {
            state = state.dry_run_alone(&Command::SetIntent { node, intent: Intent::Remove })?;
        }
        let is_covered = |slot, replicas: [NodeId; 3]| {
            named.is_empty()
                || (replicas.iter().any(|&node| named.contains(&node) && state.is_missed(node, slot))
                    && replicas.iter().all(|node| named.contains(node) || !state.is_out(*node)))
        };
        let mut plan = LossPlan { named: named.to_vec(), ..LossPlan::default() };
        let mut numbers = Vec::new();
        for (slot, replicas) in
            state.slots().filter(|&(slot, it)| is_covered(slot, it) && state.is_lost(slot))
        {
            if !state.can_go_on_after_loss(slot, replicas) {
                plan.kept_slots.push(slot);
                continue;
            }
            let is_data_lost = state.has_lost_data(slot);
            if is_data_lost { &mut plan.lost_slots } else { &mut plan.unverified_slots }.push(slot);
            let is_damaged = |node| !state.is_missed(node, slot) && state.may_lack_data(node, slot);
            if !is_data_lost && replicas.into_iter().any(is_damaged) {
                plan.damaged_slots.push(slot);
            }
            let accepted_at = state.loss_accepted_at(slot).unwrap_or_default();
            numbers.extend([slot.0.into(), is_data_lost.into(), accepted_at.0]);
            for node in replicas.into_iter().filter(|&node| state.is_missed(node, slot)) {
                plan.given_up.insert(node);
                // These epochs tell this absence or loss of the node from any later one.
                let continuity = &state.expect_member(node).continuity;
                let left_at = if state.is_out(node) { continuity.left_at.0 } else { 0 };
                numbers.extend([node.0.into(), left_at, continuity.lost_at.0]);
            }
        }
        let mut lineages = state.lineages_in(&plan.lost_slots);
        for (disk, layer, slot) in state.unconfirmed_copies().filter(|_| named.is_empty()) {
            if plan.unconfirmed.insert((layer, slot)) {
                lineages.insert(disk.lineage);
                let others = state.slots.nodes(slot).into_iter().flatten();
                plan.given_up.extend(others.filter(|&node| Some(node) != state.left_out(layer, slot)));
                numbers.extend([layer.0, slot.0.into()]);
            }
        }
        for disk in state.disks().filter(|_| !lineages.is_empty()) {
            if state.shows_any_of(disk.top, &lineages) {
                plan.disks.push(disk.id);
            }
            let is_changed = |snapshot: &&Snapshot| state.shows_any_of(snapshot.layer, &lineages);
            plan.snapshots
                .extend(disk.history.snapshots.iter().filter(is_changed).map(|it| (disk.id, it.id)));
        }
        // A named node that was running when the plan was shown was not going to be removed.
        numbers.extend(named.iter().map(|&node| u64::from(self.is_present(node))));
        numbers.extend(plan.disks.iter().map(|disk| disk.0));
        numbers.extend(plan.snapshots.iter().map(|(_, snapshot)| snapshot.0));
        let mut hasher = Xxh3::new();
        for number in numbers {
            hasher.update(&number.to_le_bytes());
        }
        Ok(LossPlan { fingerprint: hasher.digest(), ..plan })
    }

    /// Whether the node's copy may have a block's stamp without its data. Its list of damage comes late, and is bounded.
    /// So every copy counts that may stem from a rebuild of stamps alone, which is not recorded after an accepted loss.
    fn may_lack_data(&self, node: NodeId, slot: SlotId) -> bool {
        self.damage_on(node).iter().any(|it| it.object.slot == slot)
            || self.has_full_list(node)
            || self.may_have_only_stamps(node, slot)
            || self.data_given_up_at(slot).is_some()
    }

    /// Whether the slot has enough nodes that are not out, once those that can be replaced have been.
    fn can_go_on_after_loss(&self, slot: SlotId, replicas: [NodeId; 3]) -> bool {
        let steps = self.replacements(slot);
        let is_replaced = |node| steps.iter().any(|step| step.outgoing_replica == node);
        ReplicaSet::new(replicas).has_enough_copies(|node| !self.is_out(node) || is_replaced(node))
    }

    /// The running nodes of the slot's target to put in place of its replicas that are out, in the order of the steps.
    pub(crate) fn replacements(&self, slot: SlotId) -> Vec<PlannedMove> {
        let Some((target, mut replicas)) = self.placement().target(slot).zip(self.slots.nodes(slot)) else {
            return Vec::new();
        };
        let next_step = || {
            let out = replicas.into_iter().filter(|&node| self.is_out(node));
            let mut steps = out.flat_map(|outgoing_replica| {
                target.map(|incoming_replica| PlannedMove { slot, outgoing_replica, incoming_replica })
            });
            let step = steps.find(|&step| {
                self.is_present(step.incoming_replica) && self.leads_to(target, replicas, step)
            })?;
            replicas =
                replicas.map(|node| if node == step.outgoing_replica { step.incoming_replica } else { node });
            Some(step)
        };
        iter::from_fn(next_step).collect()
    }

    /// Whether accepting the slot's loss may change what its disks and snapshots show.
    pub(crate) fn has_lost_data(&self, slot: SlotId) -> bool {
        self.lacks_trusted_copies(slot)
            || (self.is_lost(slot)
                && (self.abandoned_copies(slot).next().is_some()
                    || self.superseded_copies(slot).next().is_some()
                    || self.may_miss_write_after_handover(slot)))
    }

    /// Whether a replica is missed that may have shared a write with an incoming one alone, after a handover that a forced
    /// quorum gave up. No other store need have recorded that.
    fn may_miss_write_after_handover(&self, slot: SlotId) -> bool {
        let Some(&outgoing) = self.moves_when_forced.get(&slot) else { return false };
        let replicas = || self.slots.nodes(slot).into_iter().flatten();
        let is_unverified_since_forced = |node| {
            !self.is_verified(node, slot)
                && self.expect_member(node).continuity.complete_before == Epoch::default()
        };
        replicas().any(|node| node != outgoing && self.is_missed(node, slot))
            && replicas().any(is_unverified_since_forced)
    }

    /// Whether the slot is lost even if every drive that the cluster has no evidence against is intact, or can get its
    /// data only from a copy that does not count.
    pub(crate) fn lacks_trusted_copies(&self, slot: SlotId) -> bool {
        let counts = |node| !self.is_out(node) && (self.trusts(node, slot) || self.is_accepted(slot));
        self.slots.nodes(slot).is_some_and(|replicas| !ReplicaSet::new(replicas).has_enough_copies(counts))
            || (self.is_lost(slot)
                && (self.may_rule_out_last_copy(slot) || self.may_leave_out_last_data(slot)))
    }

    pub(crate) fn has_trusted_copy(&self, node: NodeId, slot: SlotId) -> bool {
        !self.is_out(node) && self.trusts(node, slot)
    }

    /// Whether the replica is out, or lacks data that the slot is waiting for.
    fn is_missed(&self, node: NodeId, slot: SlotId) -> bool {
        let mut replicas = self.slots.nodes(slot).into_iter().flatten();
        !self.has_trusted_copy(node, slot) || replicas.any(|copy| self.has_lost_verifier(copy, slot, node))
    }

    /// The lineages that store objects in any of these slots.
    fn lineages_in(&self, slots: &[SlotId]) -> BTreeSet<Lineage> {
        let slots = BTreeSet::from_iter(slots);
        let uses_one = |disk: &&Disk| !slots.is_empty() && disk.slots().iter().any(|it| slots.contains(it));
        self.disks().filter(uses_one).map(|disk| disk.lineage).collect()
    }

    /// Whether a read of the layer can return data of one of these lineages.
    fn shows_any_of(&self, layer: LayerId, lineages: &BTreeSet<Lineage>) -> bool {
        iter::successors(Some(layer), |&layer| self.base(layer))
            .any(|layer| self.layer(layer).is_some_and(|layer| lineages.contains(&layer.lineage)))
    }
}
