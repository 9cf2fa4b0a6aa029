//! One question put to a slot's replicas, and who has answered it.
//!
//! A round belongs to one epoch. When the next is installed, its operation starts a new round, so a
//! quorum is never made of answers from different epochs (quorum-write rule).

use std::time::Duration;

use paddock_membership::{MemberState, ReplicaSet, Slot};
use paddock_types::{Epoch, NodeId, SlotId, Time};
use paddock_wire::{Refusal, Reply, ReplyBody, RequestBody, RequestId};
use smallvec::SmallVec;

use crate::context::{Context, OperationId};
use crate::quorum::tracker::{ReplicaTracker, RequestStatus};
use crate::{CallStatus, Need, WaitReason};

#[derive(Debug)]
pub(crate) struct QuorumCall {
    operation: OperationId,
    epoch: Epoch,
    slot_id: SlotId,
    pub slot: Slot,
    entries: SmallVec<[ReplicaCall; 4]>,
}

/// The round's dealings with one replica.
#[derive(Debug)]
struct ReplicaCall {
    node: NodeId,
    /// Replies to earlier requests were for another round, or for less than is wanted now.
    first: Option<RequestId>,
    state: CallState,
    tries: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CallState {
    Unasked,
    /// The link is closed, and will wake the operation when it opens.
    Waiting,
    /// It is asked only if the others have not sufficed by then.
    Postponed {
        until: Time,
    },
    Asked {
        request: RequestId,
        again_at: Time,
    },
    Refused {
        full: bool,
        again_at: Time,
    },
    Answered,
}

impl QuorumCall {
    /// `None` if the slot is gone, because what used it was removed.
    pub(crate) fn new(cx: &Context, operation: OperationId, slot_id: SlotId) -> Option<Self> {
        let slot = cx.view.slot(slot_id)?;

        Some(Self {
            operation,
            epoch: cx.view.epoch(),
            slot_id,
            slot,
            entries: slot.all_replicas().map(ReplicaCall::new).collect(),
        })
    }

    pub(crate) fn replicas(&self) -> ReplicaSet {
        self.slot.replica_set()
    }

    pub(crate) fn slot_id(&self) -> SlotId {
        self.slot_id
    }

    /// Asks `node`, unless it is absent, has answered, or was asked too recently, or has yet to reach the request.
    /// Says whether it did.
    pub(crate) fn ask(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        node: NodeId,
        ask: impl FnOnce() -> RequestBody,
    ) -> bool {
        let operation = self.operation;
        let entry = self.entry_mut(node);
        let due = match entry.state {
            CallState::Unasked | CallState::Waiting => true,
            CallState::Asked { request, again_at } => {
                again_at <= cx.now || tracker.status(request) == RequestStatus::Lost
            }
            CallState::Refused { again_at, .. } | CallState::Postponed { until: again_at } => {
                again_at <= cx.now
            }
            CallState::Answered => false,
        };
        if !due || !cx.view.is_present(node) {
            return false;
        }
        if let CallState::Asked { request, again_at } = &mut entry.state
            && let Some(until) = tracker.queued_until(cx, *request)
        {
            *again_at = until;
            return false;
        }
        let Some(request) = tracker.send(cx, node, operation, ask()) else {
            entry.state = CallState::Waiting;
            return false;
        };
        entry.state = CallState::Asked { request, again_at: cx.now + backoff(cx.tuning.resend, entry.tries) };
        entry.first.get_or_insert(request);
        entry.tries += 1;
        true
    }

    pub(crate) fn ask_all(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        ask: impl Fn(NodeId) -> RequestBody,
    ) {
        for node in self.slot.all_replicas() {
            self.ask(cx, tracker, node, || ask(node));
        }
    }

    /// Forgets all answers, so that the same replicas can be asked something else.
    pub(crate) fn restart(&mut self, tracker: &mut ReplicaTracker) {
        self.end(tracker);
        for entry in &mut self.entries {
            *entry = ReplicaCall::new(entry.node);
        }
    }

    /// Puts off the first question to `node`.
    pub(crate) fn postpone(&mut self, node: NodeId, until: Time) {
        let entry = self.entry_mut(node);
        if entry.state == CallState::Unasked {
            entry.state = CallState::Postponed { until };
        }
    }

    /// Lets a replica that has answered be asked something more.
    pub(crate) fn reopen(&mut self, node: NodeId) {
        let entry = self.entry_mut(node);
        if entry.state == CallState::Answered {
            *entry = ReplicaCall::new(node);
        }
    }

    /// The same, but not before a while has passed.
    pub(crate) fn reopen_later(&mut self, cx: &Context, node: NodeId) {
        let entry = self.entry_mut(node);
        if entry.state == CallState::Answered {
            let state = CallState::Refused { full: false, again_at: cx.now + cx.tuning.resend };
            *entry = ReplicaCall { state, ..ReplicaCall::new(node) };
        }
    }

    /// The reply's answer, if it counts in this round and `fits` the question.
    pub(crate) fn accept<T>(
        &mut self,
        cx: &Context,
        node: NodeId,
        reply: Reply,
        fits: impl FnOnce(ReplyBody) -> Option<T>,
    ) -> Option<T> {
        let entry = self.entries.iter_mut().find(|entry| entry.node == node)?;
        if entry.first.is_none_or(|first| reply.id < first) || entry.state == CallState::Answered {
            return None;
        }
        let full = reply.body == ReplyBody::Refused(Refusal::Full);
        let answer = (reply.epoch == self.epoch).then(|| fits(reply.body)).flatten();
        entry.state = match answer {
            Some(_) => CallState::Answered,
            None => CallState::Refused { full, again_at: cx.now + backoff(cx.tuning.retry, entry.tries - 1) },
        };
        answer
    }

    pub(crate) fn has_answered(&self, node: NodeId) -> bool {
        self.state(node) == CallState::Answered
    }

    pub(crate) fn all_have_answered(&self) -> bool {
        self.replicas().is_every_replica(|node| self.has_answered(node))
    }

    /// Work that needs every replica asks nobody until this holds. Otherwise each epoch of a reboot would
    /// have all of it ask the other replicas again.
    pub(crate) fn all_are_up(&self, cx: &Context) -> bool {
        let is_up = |node| cx.view.member(node).is_some_and(|member| member.state == MemberState::Up);
        self.replicas().is_every_replica(is_up)
    }

    /// Whether `node` has yet to be rebuilt (rejoin rule).
    pub(crate) fn is_untrusted(&self, cx: &Context, node: NodeId) -> bool {
        self.slot.is_old_replica(node) && !cx.view.trusts(node, self.slot_id)
    }

    pub(crate) fn is_full(&self, node: NodeId) -> bool {
        matches!(self.state(node), CallState::Refused { full: true, .. })
    }

    /// Whether an answer from `node` is on its way, and not yet late.
    pub(crate) fn expects(&self, tracker: &ReplicaTracker, node: NodeId) -> bool {
        matches!(self.state(node), CallState::Asked { request, .. } if tracker.status(request) == RequestStatus::Pending)
    }

    /// When a replica may next be asked again. Only an overdue request needs a timer: the links wake
    /// the operation when one becomes overdue, and most rounds are over before that.
    pub(crate) fn wake_at(&self, now: Time, tracker: &ReplicaTracker) -> Option<Time> {
        let again_at = |entry: &ReplicaCall| match entry.state {
            CallState::Asked { request, again_at } if tracker.status(request) != RequestStatus::Pending => {
                Some(again_at)
            }
            CallState::Refused { again_at, .. } | CallState::Postponed { until: again_at } => Some(again_at),
            _ => None,
        };
        self.entries.iter().filter_map(again_at).filter(|&at| at > now).min()
    }

    /// Ends a round that wrote something: whoever has not stored it will get it late, or be told.
    pub(crate) fn hand_off_unanswered(&self, cx: &Context, tracker: &mut ReplicaTracker) {
        for entry in &self.entries {
            match entry.state {
                CallState::Answered => {}
                CallState::Asked { request, .. } => {
                    tracker.hand_off(cx, entry.node, self.slot_id, Some(request))
                }
                _ => tracker.hand_off(cx, entry.node, self.slot_id, None),
            }
        }
    }

    pub(crate) fn end(&self, tracker: &mut ReplicaTracker) {
        for entry in self.entries.iter().filter(|entry| entry.state == CallState::Waiting) {
            tracker.stop_waiting(entry.node, self.operation);
        }
    }

    pub(crate) fn wait_reason(&self, cx: &Context, need: Need) -> WaitReason {
        let status = |entry: &ReplicaCall| match entry.state {
            CallState::Answered => CallStatus::Answered,
            _ if !cx.view.is_present(entry.node) => CallStatus::Absent,
            CallState::Asked { .. } | CallState::Waiting => CallStatus::Unanswered,
            CallState::Refused { full: true, .. } => CallStatus::Full,
            // An entry that has not been tried has been reopened, after an answer.
            CallState::Refused { .. } if entry.tries == 0 => CallStatus::Answered,
            CallState::Refused { .. } => CallStatus::Refused,
            CallState::Unasked | CallState::Postponed { .. } => CallStatus::NotAsked,
        };
        let replicas = self.entries.iter().map(|entry| (entry.node, status(entry))).collect();
        WaitReason::Replicas { need, slot: self.slot_id, replicas }
    }

    fn state(&self, node: NodeId) -> CallState {
        self.entries.iter().find(|entry| entry.node == node).expect("only replicas are asked").state
    }

    fn entry_mut(&mut self, node: NodeId) -> &mut ReplicaCall {
        self.entries.iter_mut().find(|entry| entry.node == node).expect("only replicas are asked")
    }

    pub(crate) fn check_invariants(&self, cx: &Context) {
        assert_eq!(self.epoch, cx.view.epoch(), "a quorum call has outlived its epoch");
        for entry in &self.entries {
            if let CallState::Asked { request, .. } = entry.state {
                assert!(
                    entry.first.is_some_and(|first| first <= request),
                    "the awaited reply would be ignored"
                );
            }
        }
    }
}

impl ReplicaCall {
    fn new(node: NodeId) -> Self {
        Self { node, first: None, state: CallState::Unasked, tries: 0 }
    }
}

fn backoff(first: Duration, tries: u32) -> Duration {
    first * (1 << tries.min(3))
}
