//! This gateway's own evidence that a node's drive has rolled back, and what its reads do about that (rejoin
//! rule).
//!
//! The voters know a node's watermark as of its last heartbeat, or after a blackout only as of the last one
//! that they logged. A drive that has lost less than that passes for intact. But every reply carries the
//! node's watermark too, so the gateway knows the watermark of each write that it has counted.
//!
//! Suppose that A and B acknowledge a write that C misses, and that A then rejoins behind the watermark of
//! its reply. The write may now be on B alone, and a read from A and C would miss it. The gateway does not
//! know which writes are affected, nor which of B and C has them. So it makes both *required* for every read
//! in the slots that A has of its disks. It keeps asking the replicas whom they have resynced from, and B
//! stops being required once another replica has resynced the slot from B.
//!
//! A gateway may lie, so the cluster takes no action on this evidence. It changes only this gateway's own
//! reads.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::Slot;
use paddock_types::{DiskId, Epoch, NodeId, SlotId, Time, Watermark};
use paddock_wire::{Reply, RequestBody, RequestId};

use crate::context::Context;

const MAX_SLOTS_PER_QUERY: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Rollbacks {
    seen: BTreeMap<NodeId, Seen>,
    /// The replicas that a read of the slot must hear, because each may have the only copy of a write.
    required: BTreeMap<(SlotId, NodeId), Rollback>,
    /// For each required replica, an epoch in which it had the copy that matters. A node that leaves the slot
    /// and is assigned it again starts empty, and its answers then prove nothing.
    held_at: BTreeMap<(SlotId, NodeId), Epoch>,
    /// The slots in which this host's guests may have lost a write. The other slots in `required` belong to
    /// disks that were attached only in the background.
    guest_slots: BTreeSet<SlotId>,
    /// When to ask the replicas again whom they have resynced from.
    ask_at: Time,
    has_lifted: bool,
}

/// The highest watermark in a node's replies since its latest rejoin.
#[derive(Clone, Copy, Debug)]
struct Seen {
    watermark: Watermark,
    /// Requests from this one on were sent after the watermark was seen, so their replies cannot have a lower
    /// one.
    next_request: RequestId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rollback {
    /// A resync that begins in this epoch or later is known to begin after the rollback.
    since: Epoch,
    node: NodeId,
}

/// Asks a replica whether it has resynced some slots from `source`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ResyncQuery {
    source: NodeId,
    since: Epoch,
    held_at: Epoch,
}

impl Rollbacks {
    /// Notes the reply's watermark. A watermark that falls within one process shows a host that was reverted
    /// with its memory.
    pub(crate) fn hear(
        cx: &mut Context,
        node: NodeId,
        reply: &Reply,
        next_request: RequestId,
    ) -> Option<Rollback> {
        let latest = Seen { watermark: reply.watermark, next_request };
        let Some(seen) = cx.rollbacks.seen.get_mut(&node) else {
            // An answer from before or after that rejoin is never counted, so nothing depends on its
            // watermark.
            if cx.view.member(node).is_some_and(|member| member.rejoin_epoch == reply.watermark.boot) {
                cx.rollbacks.seen.insert(node, latest);
            }
            return None;
        };
        if reply.watermark.boot != seen.watermark.boot || reply.body.is_refusal() {
            return None;
        }
        if reply.watermark > seen.watermark {
            *seen = latest;
        } else if reply.watermark < seen.watermark && reply.id >= seen.next_request {
            *seen = latest;
            return Some(Rollback { since: cx.view.epoch().next(), node });
        }
        None
    }

    /// Finds the nodes that have rejoined behind a watermark that this gateway has seen. Call this in each
    /// new epoch.
    pub(crate) fn install(cx: &mut Context) -> Vec<Rollback> {
        let (view, mut found) = (&cx.view, Vec::new());
        cx.rollbacks.seen.retain(|&node, seen| {
            let Some(member) = view.member(node) else { return false };
            if let Some(since) = member.continuity.rollback_behind(seen.watermark) {
                found.push(Rollback { since, node });
            }
            seen.watermark.boot >= member.rejoin_epoch
        });
        found
    }

    /// Drops the slots that are no longer in use, or whose loss was accepted. Call this for each new view,
    /// because removing a disk makes no epoch, and no replica would ever report a resync of its slots.
    pub(crate) fn forget_obsolete(cx: &mut Context) {
        let view = &cx.view;
        cx.rollbacks.required.retain(|&(slot, _), rollback| {
            view.slot(slot).is_some() && view.loss_accepted_at(slot).is_none_or(|at| at < rollback.since)
        });
        let Self { required, held_at, guest_slots, .. } = &mut cx.rollbacks;
        held_at.retain(|key, _| required.contains_key(key));
        guest_slots
            .retain(|&slot| required.range((slot, NodeId(0))..=(slot, NodeId(u32::MAX))).next().is_some());
    }

    /// Drops the slots that were protected only for a background attachment, unless one of these disks still
    /// uses them. No guest of this host wrote there, and after a move the gateway could go on reporting the
    /// rollback for ever.
    pub(crate) fn forget_background_slots(cx: &mut Context, disks: impl Iterator<Item = DiskId>) {
        if cx.rollbacks.required.is_empty() {
            return;
        }
        let used =
            BTreeSet::from_iter(disks.filter_map(|disk| cx.view.disk(disk)).flat_map(|disk| disk.slots()));
        let Self { required, guest_slots, .. } = &mut cx.rollbacks;
        required.retain(|(slot, _), _| guest_slots.contains(slot) || used.contains(slot));
        Self::forget_obsolete(cx);
    }

    /// Makes the other replicas required, in each slot of these disks that the rolled-back node had.
    pub(crate) fn protect(cx: &mut Context, rollback: Rollback, disks: impl Iterator<Item = DiskId>) {
        let Rollback { since, node } = rollback;
        let disks = disks.filter_map(|disk| cx.view.disk(disk));
        for (disk, id) in disks.flat_map(|disk| disk.slots().into_iter().map(move |id| (disk, id))) {
            let Some(slot) = cx.view.slot(id) else { continue };
            let was_replica =
                slot.replicas.iter().any(|replica| replica.node == node && replica.assignment < since);
            // A copy that the cluster does not trust is rebuilt from both other replicas before it answers.
            let is_handled =
                !cx.view.trusts(node, id) || cx.view.loss_accepted_at(id).is_some_and(|at| at >= since);
            if was_replica && !is_handled {
                if disk.ownership.claims().any(|claim| claim.by == cx.me) {
                    cx.rollbacks.guest_slots.insert(id);
                }
                for other in slot.old_replicas().into_iter().filter(|&other| other != node) {
                    // Once this replica has been backfilled anew, no resync can make up for an earlier
                    // rollback. The gateway's report must go on naming the node of that rollback, or an
                    // operator would wait for resyncs that cannot end the stall.
                    let node = match cx.rollbacks.required.get(&(id, other)) {
                        Some(earlier) if cx.rollbacks.is_replaced(id, &slot, other) => earlier.node,
                        _ => node,
                    };
                    cx.rollbacks.required.insert((id, other), Rollback { since, node });
                    cx.rollbacks.held_at.entry((id, other)).or_insert(cx.view.epoch());
                }
            }
        }
    }

    pub(crate) fn required(&self, slot: SlotId) -> impl Iterator<Item = NodeId> {
        self.required.range((slot, NodeId(0))..=(slot, NodeId(u32::MAX))).map(|(&(_, node), _)| node)
    }

    /// Whether a required replica has been given the slot anew, so that its copy says nothing about the lost
    /// writes.
    pub(crate) fn is_replaced(&self, id: SlotId, slot: &Slot, node: NodeId) -> bool {
        self.held_at
            .get(&(id, node))
            .zip(slot.assignment(node))
            .is_some_and(|(&held_at, assignment)| assignment > held_at)
    }

    /// One of the nodes whose rollback still constrains reads.
    pub(crate) fn rolled_back(&self) -> Option<NodeId> {
        self.required.values().next().map(|rollback| rollback.node)
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.required.is_empty() { Time::NEVER } else { self.ask_at }
    }

    /// The queries that are due, each with the replica to send it to.
    pub(crate) fn due_queries(cx: &mut Context) -> Vec<(NodeId, ResyncQuery, RequestBody)> {
        if cx.now < cx.rollbacks.deadline() {
            return Vec::new();
        }
        cx.rollbacks.ask_at = cx.now + cx.tuning.resend;
        let mut wanted: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (&(slot, source), &Rollback { since, .. }) in &cx.rollbacks.required {
            let query = ResyncQuery { source, since, held_at: cx.rollbacks.held_at[&(slot, source)] };
            for node in cx.view.slot(slot).into_iter().flat_map(|slot| slot.old_replicas()) {
                if node != source && cx.view.is_source(node, slot) {
                    wanted.entry((node, query)).or_default().insert(slot);
                }
            }
        }
        let request = |((node, query), slots): ((NodeId, ResyncQuery), BTreeSet<SlotId>)| {
            let slots = slots.into_iter().take(MAX_SLOTS_PER_QUERY).collect();
            let ResyncQuery { source, since, held_at } = query;
            (node, query, RequestBody::ResyncedFrom { source, since, slots, held_at })
        };
        wanted.into_iter().map(request).collect()
    }

    /// Takes in that `node` has resynced these slots from the query's source. The source's writes are then on
    /// two replicas, where any read quorum finds them, provided that both nodes remain replicas.
    pub(crate) fn resynced(
        cx: &mut Context,
        node: NodeId,
        ResyncQuery { source, since, .. }: ResyncQuery,
        slots: &[SlotId],
    ) {
        let (view, rollbacks) = (&cx.view, &mut cx.rollbacks);
        for &id in slots {
            let (Some(slot), Some(&rollback)) = (view.slot(id), rollbacks.required.get(&(id, source))) else {
                continue;
            };
            // The incoming replica may have been backfilled from the two stale replicas, so the handover
            // would leave one copy again.
            let loses_a_copy =
                slot.moving.is_some_and(|moving| [node, source].contains(&moving.outgoing_replica));
            if rollback.since > since || loses_a_copy || !slot.is_old_replica(node) {
                continue;
            }
            if slot.is_old_replica(source) && rollbacks.is_replaced(id, &slot, source) {
                continue;
            }
            rollbacks.required.remove(&(id, source));
            rollbacks.held_at.remove(&(id, source));
            rollbacks.has_lifted = true;
            if !slot.is_old_replica(source) {
                // The source's copy is deleted, so `node` may have the only one. It stopped resyncing from
                // the source when it installed the handover, so a resync from it that begins in this epoch
                // finds everything.
                let inherited = Rollback { since: view.epoch(), ..rollback };
                let required = rollbacks.required.entry((id, node)).or_insert(inherited);
                *required = inherited.max(*required);
                rollbacks.held_at.entry((id, node)).or_insert(view.epoch());
            }
        }
    }

    /// Whether reads have stopped needing some replica since the last call.
    pub(crate) fn take_lifted(&mut self) -> bool {
        mem::take(&mut self.has_lifted)
    }

    pub(crate) fn check_invariants(&self) {
        assert!(
            self.required.keys().eq(self.held_at.keys()),
            "a required replica has no epoch, or the reverse"
        );
    }
}
