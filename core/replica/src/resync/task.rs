//! How many sources each aim takes, and which is asked next (catch-up, rejoin and joint-quorum rules).

use paddock_membership::{MemberState, ReplicaSet, Slot};
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, NodeId, SlotId};
use smallvec::SmallVec;

use super::reason::Aim;
use super::sources::Sources;
use crate::context::Context;
use crate::job::PassId;

/// All of a goal's passes begin after it does, and so under its return epoch or its move's, or later.
#[derive(Debug)]
pub(super) struct Goal {
    pub aim: Aim,
    pub assignment: Epoch,
    /// The sources of the passes that have ended well.
    pub resynced: SmallVec<[NodeId; 3]>,
    pub running: SmallVec<[(NodeId, PassId); 2]>,
    /// The sources that have shown a damaged block with a higher stamp than ours.
    pub damaged: SmallVec<[NodeId; 3]>,
    /// One of those stamps is of a write that is known to have been acknowledged.
    pub saw_acknowledged_damage: bool,
    /// Which such stamps to store, over our good data. See [`Goal::damage_to_copy`].
    pub copies_damage: CopiedDamage,
    /// Whether to store stamps without their data. See [`Goal::may_leave_data`].
    pub leaves_data: bool,
    /// The rebuild has done so, and now waits for room for the data.
    pub has_all_stamps: bool,
    /// This node has refused a read of the slot, because it is not trusted.
    pub has_waiting_read: bool,
    /// A hint came too late for this goal's passes.
    pub repair_after: bool,
    /// The anti-entropy came by while the slot was busy, as it may on every round.
    pub anti_entropy_after: Option<NodeId>,
}

/// Which of a source's damaged stamps a pass stores, fewest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopiedDamage {
    None,
    Acknowledged,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Next {
    Reached,
    Pass(NodeId),
    /// For a pass to end, or its source to be late.
    AwaitPass,
    AwaitSource,
}

impl Goal {
    pub(super) fn new(aim: Aim, assignment: Epoch) -> Self {
        let (resynced, running, damaged) = Default::default();
        Self {
            aim,
            assignment,
            resynced,
            running,
            damaged,
            saw_acknowledged_damage: false,
            copies_damage: CopiedDamage::None,
            leaves_data: false,
            has_all_stamps: false,
            has_waiting_read: false,
            repair_after: false,
            anti_entropy_after: None,
        }
    }

    /// A damaged stamp that only one replica has may never have been acknowledged, and must not destroy the good copies
    /// of the write before it. One that two replicas have, or may have had, must not be forgotten, or a read
    /// would return that earlier write. Then the passes are made again, to copy it.
    ///
    /// An unverified copy may itself have had the stamp that its verifier shows, and lost it in a rollback (rejoin rule).
    /// So may a copy whose rollback nobody noticed, if the write is known to have been acknowledged.
    pub(super) fn damage_to_copy(&self, cx: &Context<impl BlockStore>, id: SlotId) -> CopiedDamage {
        let may_have_had_it = || cx.view.verifiers(cx.me, id).any(|node| self.damaged.contains(&node));
        let unknown = match self.aim {
            Aim::Fill | Aim::Rebuild => ReplicaSet::COPIES.saturating_sub(self.resynced.len()),
            Aim::Read | Aim::CatchUp => usize::from(may_have_had_it()),
            Aim::Repair | Aim::AntiEntropy(_) => 0,
        };
        let may_be_acknowledged =
            |slot: Slot| !slot.replica_set().was_never_acknowledged(self.damaged.len() + unknown);
        let has_heard_all_others = self.resynced.len() == ReplicaSet::COPIES - 1;
        if !self.damaged.is_empty() && cx.view.slot(id).is_some_and(may_be_acknowledged) {
            CopiedDamage::All
        } else if self.aim == Aim::Repair && has_heard_all_others && self.saw_acknowledged_damage {
            CopiedDamage::Acknowledged
        } else {
            CopiedDamage::None
        }
    }

    /// Reads may have to wait for a rebuild: after an accepted loss, if this node is another replica's verifier, or if
    /// a gateway has evidence of a rollback (rejoin rule). If the data does not fit, they would wait until somebody makes room.
    /// So the rebuild stores the stamps alone, as those of damaged blocks: a read then knows which version is the
    /// newest, and waits for the replica that has its data.
    ///
    /// Any other rebuild waits for room, because the stamps could take the place of older data that is still of use.
    pub(super) fn may_leave_data(&self, cx: &Context<impl BlockStore>, id: SlotId) -> bool {
        let is_awaited = self.has_waiting_read || cx.view.is_verifier(cx.me, id);
        let is_accepted = cx.view.slot(id).is_some_and(|slot| slot.loss_accepted);
        !self.leaves_data && self.aim == Aim::Rebuild && (is_accepted || is_awaited && !self.has_all_stamps)
    }

    /// Sources are resynced one after another, so that each block comes from one of them. Only when one
    /// is late does the next start beside it.
    pub(super) fn next(
        &self,
        cx: &Context<impl BlockStore>,
        id: SlotId,
        slot: Slot,
        sources: &Sources,
    ) -> Next {
        let eligible = |node: NodeId| match self.aim {
            Aim::AntiEntropy(peer) => node == peer && cx.view.is_source(node, id),
            Aim::Rebuild if slot.loss_accepted => cx.view.is_present(node),
            // That copy may lack the very write that ours has lost, and ours would then verify it.
            Aim::Rebuild if cx.view.has_lost_verifier(node, id, cx.me) => false,
            Aim::Fill => cx.view.is_verified_source(node, id),
            Aim::Read | Aim::CatchUp | Aim::Rebuild | Aim::Repair => cx.view.is_source(node, id),
        };
        let others = slot.old_replicas().into_iter().filter(|&node| node != cx.me);
        let (resynced, unresynced): (SmallVec<[_; 3]>, SmallVec<[_; 3]>) =
            others.partition(|node| self.resynced.contains(node));
        let candidates = || unresynced.iter().copied().filter(|&node| eligible(node));
        let none_prompt = candidates().all(|node| sources.is_late(cx, node));
        let is_out = |node| cx.view.member(node).is_none_or(|member| member.state == MemberState::Out);
        let replicas = slot.replica_set();
        let reached = match self.aim {
            // Only both other replicas together can say what becomes of a damaged stamp.
            Aim::Repair if !self.damaged.is_empty() => {
                replicas.can_catch_up_from(&self.resynced) && candidates().next().is_none()
            }
            // This node's drive could not be checked, and only a verifier has the writes that it may have lost.
            Aim::Read | Aim::CatchUp if cx.view.verifiers(cx.me, id).any(|it| !resynced.contains(&it)) => {
                false
            }
            // The second source is for slack: it covers a disk that was rolled back too little to notice.
            Aim::Read | Aim::CatchUp | Aim::Repair => {
                replicas.can_catch_up_from(&self.resynced) && none_prompt
            }
            // A peer that is merely slow is waited for, or a slow network would never be patrolled at all.
            Aim::AntiEntropy(_) => candidates().all(|node| sources.is_shunned(cx, node)),
            Aim::Rebuild if slot.loss_accepted => unresynced.iter().all(|&node| is_out(node)),
            Aim::Rebuild => replicas.can_rebuild_from(cx.me, |node| resynced.contains(&node)),
            // The only good copy of a damaged block may be the third, which the handover may delete.
            Aim::Fill => {
                replicas.can_backfill_from(|node| resynced.contains(&node))
                    && (self.damaged.is_empty()
                        || unresynced.iter().all(|&node| is_out(node) || !cx.view.trusts(node, id)))
            }
        };
        if reached {
            return Next::Reached;
        }
        if self.running.iter().any(|&(node, _)| !sources.is_late(cx, node)) {
            return Next::AwaitPass;
        }
        // An anti-entropy must not fill the room for passes with a source that may be dead, nor skip one that is slow.
        if matches!(self.aim, Aim::AntiEntropy(_)) && none_prompt {
            return Next::AwaitSource;
        }
        let idle = |node: &NodeId| {
            self.running.iter().all(|(running, _)| running != node) && !sources.is_shunned(cx, *node)
        };
        // The slot breaks ties, so that the first source, which sends the data, is not always the same node.
        let rank =
            |&node: &NodeId| (sources.is_late(cx, node), sources.load(node), (node.0 ^ id.0).reverse_bits());
        candidates().filter(idle).min_by_key(rank).map_or(Next::AwaitSource, Next::Pass)
    }
}
