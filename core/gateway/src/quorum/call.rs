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
use crate::quorum::tracker::{Fate, Links};

#[derive(Debug)]
pub(crate) struct Round {
    operation: OperationId,
    epoch: Epoch,
    slot_id: SlotId,
    pub slot: Slot,
    calls: SmallVec<[Call; 4]>,
}

/// The round's dealings with one replica.
#[derive(Debug)]
struct Call {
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
    Spared {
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

impl Round {
    /// `None` if the slot is gone, because what used it was removed.
    pub(crate) fn new(cx: &Context, operation: OperationId, slot_id: SlotId) -> Option<Self> {
        let slot = cx.view.slot(slot_id)?;

        Some(Self {
            operation,
            epoch: cx.view.epoch(),
            slot_id,
            slot,
            calls: slot.all_replicas().map(Call::new).collect(),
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
        links: &mut Links,
        node: NodeId,
        ask: impl FnOnce() -> RequestBody,
    ) -> bool {
        let operation = self.operation;
        let call = self.call_mut(node);
        let due = match call.state {
            CallState::Unasked | CallState::Waiting => true,
            CallState::Asked { request, again_at } => again_at <= cx.now || links.fate(request) == Fate::Lost,
            CallState::Refused { again_at, .. } | CallState::Spared { until: again_at } => again_at <= cx.now,
            CallState::Answered => false,
        };
        if !due || !cx.view.is_present(node) {
            return false;
        }
        if let CallState::Asked { request, again_at } = &mut call.state
            && let Some(until) = links.queued_until(cx, *request)
        {
            *again_at = until;
            return false;
        }
        let Some(request) = links.send(cx, node, operation, ask()) else {
            call.state = CallState::Waiting;
            return false;
        };
        call.state = CallState::Asked { request, again_at: cx.now + backoff(cx.tuning.resend, call.tries) };
        call.first.get_or_insert(request);
        call.tries += 1;
        true
    }

    pub(crate) fn ask_all(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        ask: impl Fn(NodeId) -> RequestBody,
    ) {
        for node in self.slot.all_replicas() {
            self.ask(cx, links, node, || ask(node));
        }
    }

    /// Forgets all answers, so that the same replicas can be asked something else.
    pub(crate) fn restart(&mut self, links: &mut Links) {
        self.end(links);
        self.calls.iter_mut().for_each(|call| *call = Call::new(call.node));
    }

    /// Puts off the first question to `node`.
    pub(crate) fn spare(&mut self, node: NodeId, until: Time) {
        let call = self.call_mut(node);
        if call.state == CallState::Unasked {
            call.state = CallState::Spared { until };
        }
    }

    /// Lets a replica that has answered be asked something more.
    pub(crate) fn reopen(&mut self, node: NodeId) {
        let call = self.call_mut(node);
        if call.state == CallState::Answered {
            *call = Call::new(node);
        }
    }

    /// The same, but not before a while has passed.
    pub(crate) fn reopen_later(&mut self, cx: &Context, node: NodeId) {
        let call = self.call_mut(node);
        if call.state == CallState::Answered {
            let state = CallState::Refused { full: false, again_at: cx.now + cx.tuning.resend };
            *call = Call { state, ..Call::new(node) };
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
        let call = self.calls.iter_mut().find(|call| call.node == node)?;
        if call.first.is_none_or(|first| reply.id < first) || call.state == CallState::Answered {
            return None;
        }
        let full = reply.answer == ReplyBody::Refused(Refusal::Full);
        let answer = (reply.epoch == self.epoch).then(|| fits(reply.answer)).flatten();
        call.state = match answer {
            Some(_) => CallState::Answered,
            None => CallState::Refused { full, again_at: cx.now + backoff(cx.tuning.retry, call.tries - 1) },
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
    pub(crate) fn expects(&self, links: &Links, node: NodeId) -> bool {
        matches!(self.state(node), CallState::Asked { request, .. } if links.fate(request) == Fate::Pending)
    }

    /// When a replica may next be asked again. Only an overdue request needs a timer: the links wake
    /// the operation when one becomes overdue, and most rounds are over before that.
    pub(crate) fn wake_at(&self, now: Time, links: &Links) -> Option<Time> {
        let again_at = |call: &Call| match call.state {
            CallState::Asked { request, again_at } if links.fate(request) != Fate::Pending => Some(again_at),
            CallState::Refused { again_at, .. } | CallState::Spared { until: again_at } => Some(again_at),
            _ => None,
        };
        self.calls.iter().filter_map(again_at).filter(|&at| at > now).min()
    }

    /// Ends a round that wrote something: whoever has not stored it will get it late, or be told.
    pub(crate) fn leave_stragglers(&self, cx: &Context, links: &mut Links) {
        for call in &self.calls {
            match call.state {
                CallState::Answered => {}
                CallState::Asked { request, .. } => {
                    links.leave_behind(cx, call.node, self.slot_id, Some(request))
                }
                _ => links.leave_behind(cx, call.node, self.slot_id, None),
            }
        }
    }

    pub(crate) fn end(&self, links: &mut Links) {
        for call in self.calls.iter().filter(|call| call.state == CallState::Waiting) {
            links.stop_waiting(call.node, self.operation);
        }
    }

    fn state(&self, node: NodeId) -> CallState {
        self.calls.iter().find(|call| call.node == node).expect("only replicas are asked").state
    }

    fn call_mut(&mut self, node: NodeId) -> &mut Call {
        self.calls.iter_mut().find(|call| call.node == node).expect("only replicas are asked")
    }
}

impl Call {
    fn new(node: NodeId) -> Self {
        Self { node, first: None, state: CallState::Unasked, tries: 0 }
    }
}

fn backoff(first: Duration, tries: u32) -> Duration {
    first * (1 << tries.min(3))
}
