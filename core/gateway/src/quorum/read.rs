//! A quorum read of one lineage: whom to ask, and when to ask one more (quorum-read rule).
//!
//! It takes data from one replica and versions from a second. A replica that is late is not waited
//! for: the read goes on as if it had never been asked, and takes whichever answer comes first.

use paddock_membership::MemberState;
use paddock_types::{BlockRange, Blocks, DiskId, Generation, NodeId, ObjectIndex, Time};
use paddock_wire::{Reply, ReplyBody, RequestBody, Target};
use smallvec::SmallVec;

use crate::context::Context;
use crate::operation::compose::shows_damage;
use crate::quorum::call::QuorumCall;
use crate::quorum::ranking::{self, Candidate};
use crate::quorum::resolver::{OrphanUndo, ReadPolicy, ReadRepair, ReadResolver, ReadResult, Resolution};
use crate::quorum::tracker::{Promptness, ReplicaTracker};
use crate::{IoError, Need};

#[derive(Debug)]
pub(crate) struct QuorumRead {
    pub call: QuorumCall,
    spec: ReadSpec,
    resolver: ReadResolver,
    asked_for_data: SmallVec<[NodeId; 2]>,
    /// The replicas that have answered although they have had no room to catch up.
    unresynced: SmallVec<[NodeId; 2]>,
    /// A replica that has answered has not resynced from both others since it returned or was filled.
    has_heard_uncompared: bool,
    /// Until then, the read waits for the data of every replica that is up.
    compare_until: Time,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSpec {
    /// The disk for whose sake it is asked.
    pub disk: DiskId,
    pub target: Target,
    pub index: ObjectIndex,
    pub range: BlockRange,
    pub with_data: bool,
    pub read_level: ReadLevel,
    pub may_undo_orphans: bool,
    /// The read decides whether zeroes need to be written.
    pub is_for_discard: bool,
    /// Stamps of earlier generations than this are not written back.
    pub sealed_before: Generation,
    /// A block with no good copy is an answer like any other, to be stored as it is. That ends all hope for it,
    /// so every replica must be heard first, even one that is `Out`.
    pub copies_damage: bool,
}

/// What to do about a winner of an earlier generation (unclean-disk rule).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadLevel {
    /// Nothing: the disk is clean, or the layer sealed.
    Quorum,
    /// Hear from every replica, or else rewrite it.
    All,
    Restamp,
}

impl ReadSpec {
    /// Who may read a clone's base can change between two tries of one read.
    fn target_now(self, cx: &Context) -> Target {
        match self.target {
            Target::Sealed(layer) if cx.view.is_withheld(cx.me.gateway, layer) => {
                Target::Base { clone: self.disk, layer }
            }
            target => target,
        }
    }
}

impl QuorumRead {
    pub(crate) fn new(call: QuorumCall, spec: ReadSpec) -> Self {
        Self {
            call,
            spec,
            resolver: ReadResolver::default(),
            asked_for_data: SmallVec::new(),
            unresynced: SmallVec::new(),
            has_heard_uncompared: false,
            compare_until: Time::ZERO,
        }
    }

    /// The replicas of an unreconciled layer may disagree, and its reconciliation will keep the highest of them all.
    /// A read that hears them all returns the same (reconciliation rule).
    pub(crate) fn compare_all_until(&mut self, until: Time) {
        self.compare_until = until;
    }

    pub(crate) fn wake_at(&self, now: Time, tracker: &ReplicaTracker) -> Option<Time> {
        let gives_up_at = Some(self.compare_until).filter(|&at| at > now);
        self.call.wake_at(now, tracker).into_iter().chain(gives_up_at).min()
    }

    pub(crate) fn accept(&mut self, cx: &Context, node: NodeId, reply: Reply) {
        let range = self.spec.range;
        let is_not_resynced = matches!(reply.body, ReplyBody::NotResynced(_));
        let is_uncompared = is_not_resynced || matches!(reply.body, ReplyBody::Uncompared(_));
        let fits = |answer| match answer {
            ReplyBody::Blocks(blocks) | ReplyBody::NotResynced(blocks) | ReplyBody::Uncompared(blocks)
                if blocks.range() == range =>
            {
                Some(blocks)
            }
            _ => None,
        };
        if let Some(blocks) = self.call.accept(cx, node, reply, fits) {
            self.resolver.record(node, blocks);
            self.has_heard_uncompared |= is_uncompared;
            self.unresynced.retain(|earlier| *earlier != node);
            if is_not_resynced {
                self.unresynced.push(node);
            }
        }
    }

    /// Asks whoever must be asked now. `None` until the read is decided. Damage counts only where it
    /// shows through `above`.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        above: Option<&Blocks>,
    ) -> Option<Result<ReadResult, IoError>> {
        let awaits_more = cx.now < self.compare_until && self.ask_every_replica_that_is_up(cx, tracker);
        if !self.has_quorum(cx, tracker) {
            self.ask_for_quorum(cx, tracker);
            // Asking is what shows that a replica has fallen silent.
            if !self.has_quorum(cx, tracker) {
                return None;
            }
        }
        if awaits_more {
            return None;
        }
        if self.spec.is_for_discard && self.may_be_stale() {
            self.ask_for_quorum(cx, tracker);
        }
        match self.resolver.resolve(self.policy(cx)) {
            Resolution::Decided(resolved)
                if self.needs_good_copy() && shows_damage(above, &resolved.blocks) =>
            {
                if self.has_heard_every_copy(cx) {
                    // A clone's base may yet have what a read needs.
                    return Some(if self.spec.copies_damage { Err(IoError::Damaged) } else { Ok(resolved) });
                }
                self.seek_good_copy(cx, tracker);
            }
            Resolution::Decided(resolved) if self.may_avoid_restamp(cx, tracker, &resolved) => {}
            Resolution::Decided(resolved) => return Some(Ok(resolved)),
            Resolution::NeedsData(replicas) => {
                self.ask_for_data(cx, tracker, |node| replicas.contains(&node));
                // A dead writer's write may be on one replica alone, which falls silent after naming it.
                let all_late = replicas.iter().all(|&node| !self.call.expects(tracker, node));
                let other = |node| self.resolver.has_heard(node) && !replicas.contains(&node);
                if all_late && self.call.replicas().is_read_quorum(other) {
                    for node in replicas {
                        self.resolver.forget(node);
                    }
                    return self.advance(cx, tracker, above);
                }
            }
        }
        None
    }

    /// A replica that could not catch up (catch-up rule) may lack a write that it once acknowledged, if its disk was rolled
    /// back too little to notice. So it counts only when there is nobody else left to hear, and if its
    /// copy is unverified, only together with its verifiers (rejoin rule).
    fn has_quorum(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        let (slot, replicas) = (self.call.slot_id(), self.call.replicas());
        if self.missing_last_copy(cx).is_some() {
            return false;
        }
        if replicas.is_read_quorum(|node| self.has_current_answer(node)) {
            return true;
        }
        let has_heard = |node| self.resolver.has_heard(node);
        let is_backed = |node| {
            self.has_current_answer(node) || (has_heard(node) && cx.view.is_backed(node, slot, has_heard))
        };
        let is_silent = |node| !tracker.may_answer(cx, node) || self.call.is_untrusted(cx, node);
        replicas.is_read_quorum(is_backed)
            && replicas.is_every_replica(|node| has_heard(node) || is_silent(node))
    }

    /// A replica that may have the last copy of a write, by this gateway's evidence of a rollback, and that has not
    /// answered from that copy. One that has been backfilled anew since never will.
    fn missing_last_copy(&self, cx: &Context) -> Option<NodeId> {
        let slot = self.call.slot_id();
        cx.rollbacks.required(slot).find(|&node| {
            !self.resolver.has_heard(node) || cx.rollbacks.is_replaced(slot, &self.call.slot, node)
        })
    }

    /// What keeps [`Self::advance`] from deciding the read.
    pub(crate) fn need(&self, cx: &Context, above: Option<&Blocks>) -> Need {
        let slot = self.call.slot_id();
        if let Some(node) = self.missing_last_copy(cx) {
            return Need::LastCopy(node);
        }
        if !self.call.replicas().is_read_quorum(|node| self.has_current_answer(node)) {
            let mut unheard = self.call.slot.all_replicas().filter(|&node| !self.resolver.has_heard(node));
            return unheard
                .find(|&node| cx.view.is_verifier(node, slot))
                .map_or(Need::ReadQuorum, Need::Verifier);
        }
        match self.resolver.resolve(self.policy(cx)) {
            Resolution::NeedsData(_) => Need::Data,
            Resolution::Decided(resolved) if shows_damage(above, &resolved.blocks) => Need::GoodCopy,
            Resolution::Decided(_) => Need::EveryReplica,
        }
    }

    /// Whether the read cannot end before a silent replica answers, or a rebuild or an operator intervenes.
    pub(crate) fn is_stalled(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        let (call, id) = (&self.call, self.call.slot_id());
        let is_missing = |node| !self.resolver.has_heard(node) && tracker.has_failed(cx, node);
        let has_lost_its_copy =
            |node| call.slot.assignment(node).is_none() || cx.rollbacks.is_replaced(id, &call.slot, node);
        let may_count =
            |node| call.has_answered(node) || (!tracker.has_failed(cx, node) && !call.is_untrusted(cx, node));
        // This is a read that looks for a good copy of a damaged block.
        let has_nobody_left =
            call.replicas().is_every_replica(|node| call.has_answered(node) || is_missing(node));
        has_nobody_left
            || !call.replicas().is_read_quorum(may_count)
            || call.slot.all_replicas().any(|node| is_missing(node) && self.must_hear(cx, node))
            || cx.rollbacks.required(id).any(has_lost_its_copy)
    }

    /// Whether the replica may have the last copy of a write that another's drive has lost (rejoin rule).
    fn must_hear(&self, cx: &Context, node: NodeId) -> bool {
        let slot = self.call.slot_id();
        cx.view.is_verifier(node, slot) || cx.rollbacks.required(slot).any(|required| required == node)
    }

    fn has_current_answer(&self, node: NodeId) -> bool {
        self.resolver.has_heard(node) && !self.unresynced.contains(&node)
    }

    fn policy<'a>(&self, cx: &'a Context) -> ReadPolicy<'a> {
        let restamp_before = match (self.spec.target, self.spec.read_level) {
            (Target::Sealed(_) | Target::Layer(_) | Target::Base { .. }, _) | (_, ReadLevel::Quorum) => None,
            (_, ReadLevel::All) if self.has_heard_all() => None,
            (Target::Disk(token), _) => Some(token.generation),
        };
        let may_undo_orphans =
            self.spec.may_undo_orphans && self.has_heard_all() && !self.suspects_rollback(cx);
        let undo = may_undo_orphans.then_some(OrphanUndo { abandoned: &cx.abandoned });
        let all_are_current = self.has_heard_all() && self.unresynced.is_empty();
        ReadPolicy {
            replicas: self.call.replicas(),
            with_data: self.spec.with_data,
            restamp_before,
            sealed_before: self.spec.sealed_before,
            all_are_current,
            may_be_stale: self.may_be_stale(),
            undo,
        }
    }

    /// Whether a replica may have lost an acknowledged write, of which one other has the last copy (rejoin rule).
    ///
    /// A stamp on just one replica may then be that write, or may have replaced it there. The value on the other two
    /// would be older than the write in both cases, so the stamp must not be buried under it.
    fn suspects_rollback(&self, cx: &Context) -> bool {
        let slot = self.call.slot_id();
        self.unresynced.iter().any(|&node| !cx.view.is_verified(node, slot))
            || cx.rollbacks.required(slot).next().is_some()
    }

    fn may_be_stale(&self) -> bool {
        self.has_heard_uncompared && !self.has_heard_all()
    }

    /// Whether to ask every replica, although a quorum would do, because its answer may save a write.
    fn wants_every_replica(&self) -> bool {
        self.spec.read_level != ReadLevel::Quorum || (self.spec.is_for_discard && self.has_heard_uncompared)
    }

    /// Whether every replica not yet heard is about to answer, which may spare a rewrite.
    fn may_avoid_restamp(&self, cx: &Context, tracker: &ReplicaTracker, resolved: &ReadResult) -> bool {
        let imminent =
            |node| self.call.expects(tracker, node) && tracker.promptness(cx.now, node) == Promptness::Prompt;
        let would_write = resolved.repairs.contains(&ReadRepair::Restamp)
            || (self.spec.is_for_discard && resolved.may_be_stale);
        self.wants_every_replica()
            && would_write
            && !self.has_heard_all()
            && self.call.replicas().is_every_replica(|node| self.resolver.has_heard(node) || imminent(node))
    }

    fn needs_good_copy(&self) -> bool {
        self.spec.with_data && !(self.spec.copies_damage && self.has_heard_all())
    }

    fn has_heard_all(&self) -> bool {
        self.call.replicas().is_every_replica(|node| self.resolver.has_heard(node))
    }

    fn has_heard_every_copy(&self, cx: &Context) -> bool {
        let gone = |node| {
            cx.view.member(node).is_none_or(|member| member.state == MemberState::Out)
                || (!cx.view.trusts(node, self.call.slot_id()) && !self.may_have_last_data(cx, node))
        };
        self.call.replicas().is_every_replica(|node| self.resolver.has_heard(node) || gone(node))
    }

    /// After an accepted loss, two replicas that had room only for the stamps may end their rebuilds before the
    /// untrusted one that has the data. To fail the read then would give up a block that still exists.
    fn may_have_last_data(&self, cx: &Context, node: NodeId) -> bool {
        let slot = self.call.slot_id();
        !cx.view.trusts(node, slot) && cx.view.loss_accepted_at(slot).is_some()
    }

    /// Says whether any of them has yet to answer, and may.
    fn ask_every_replica_that_is_up(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> bool {
        let mut awaits_any = false;
        for node in self.call.slot.all_replicas() {
            let is_up = cx.view.member(node).is_some_and(|member| member.state == MemberState::Up);
            if is_up && !self.resolver.has_heard(node) {
                self.ask(cx, tracker, node, self.spec.with_data);
                awaits_any |= tracker.may_answer(cx, node);
            }
        }
        awaits_any
    }

    fn ask_for_quorum(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) {
        let is_expected = |read: &Self, tracker: &ReplicaTracker, node| {
            read.has_current_answer(node) || read.call.expects(tracker, node)
        };
        let asks_all =
            self.wants_every_replica() || cx.rollbacks.required(self.call.slot_id()).next().is_some();
        let enough = |read: &Self, tracker: &ReplicaTracker| {
            !asks_all && read.call.replicas().is_read_quorum(|node| is_expected(read, tracker, node))
        };
        if enough(self, tracker) {
            return;
        }
        for Candidate { node, .. } in self.best_first(cx, tracker) {
            let data_is_coming = self.asked_for_data.iter().any(|&asked| is_expected(self, tracker, asked));
            self.ask(cx, tracker, node, self.spec.with_data && !data_is_coming);
            if enough(self, tracker) {
                break;
            }
        }
    }

    /// Asks the replicas that have not answered, and now and then the others, whose copies may have been mended.
    fn seek_good_copy(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) {
        self.ask_for_data(cx, tracker, |_| false);
        for node in self.call.slot.all_replicas() {
            if self.resolver.has_heard(node) {
                self.call.reopen_later(cx, node);
                self.ask(cx, tracker, node, true);
            } else if cx.view.is_present(node) && self.may_have_last_data(cx, node) {
                // It refuses, but then ends its rebuild without waiting for room.
                self.ask(cx, tracker, node, true);
            }
        }
    }

    /// Gets data on its way from a replica that `has_it`, or else from one that has not answered and may.
    fn ask_for_data(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        has_it: impl Fn(NodeId) -> bool,
    ) {
        let mut replicas = self.best_first(cx, tracker);
        replicas.retain(|&mut Candidate { node, .. }| has_it(node) || !self.resolver.has_heard(node));
        replicas.sort_by_key(|&Candidate { node, promptness, .. }| (promptness, !has_it(node)));
        let coming = |&Candidate { node, .. }: &Candidate| {
            self.asked_for_data.contains(&node) && self.call.expects(tracker, node)
        };
        if replicas.iter().any(coming) {
            return;
        }
        for Candidate { node, .. } in replicas {
            self.call.reopen(node);
            if self.ask(cx, tracker, node, true) {
                break;
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker, node: NodeId, with_data: bool) -> bool {
        if self.can_postpone(cx, tracker, node) {
            self.call.postpone(node, cx.now + cx.tuning.catch_up_delay);
        }
        let (ReadSpec { index, range, .. }, target) = (self.spec, self.spec.target_now(cx));
        let asked =
            self.call.ask(cx, tracker, node, || RequestBody::Read { target, index, range, with_data });
        if asked {
            self.asked_for_data.retain(|earlier| *earlier != node);
            if with_data {
                self.asked_for_data.push(node);
            }
        }
        asked
    }

    /// A replica that is catching up must resync the whole object before it answers, ahead of its pace (catch-up rule). That
    /// work would make the others later still, so it is spared while they may yet suffice.
    fn can_postpone(&self, cx: &Context, tracker: &ReplicaTracker, node: NodeId) -> bool {
        let is = |node, state| cx.view.member(node).is_some_and(|member| member.state == state);
        let may_answer = |other| is(other, MemberState::Up) && tracker.may_answer(cx, other);
        is(node, MemberState::CatchingUp)
            && !self.wants_every_replica()
            && !self.must_hear(cx, node)
            && self.call.replicas().is_read_quorum(may_answer)
    }

    fn best_first(&self, cx: &Context, tracker: &ReplicaTracker) -> SmallVec<[Candidate; 4]> {
        // An untrusted replica refuses reads. One that must be heard is asked all the same, because that tells it that
        // reads wait for its rebuild, which then no longer waits for space.
        let is_eligible = |node| !self.call.is_untrusted(cx, node) || self.must_hear(cx, node);
        ranking::best_first(cx, tracker, &self.call, self.spec, is_eligible)
    }
}
