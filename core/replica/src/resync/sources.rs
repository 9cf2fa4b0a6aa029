//! Tracks the resync queries in flight, and which sources are late or have failed.

use std::collections::BTreeMap;

use paddock_store_api::BlockStore;
use paddock_types::{NodeId, Time};
use paddock_wire::{Query, Request, RequestBody, RequestId};

use super::reason::Reason;
use crate::Output;
use crate::context::Context;
use crate::job::SessionId;

#[derive(Debug, Default)]
pub(super) struct Sources {
    /// Only the sources that have unanswered queries, or are being avoided after a failure.
    sources: BTreeMap<NodeId, Source>,
    /// Request ids rise with time, so the first entry is the oldest query.
    sent: BTreeMap<RequestId, SentQuery>,
}

#[derive(Debug, Default)]
struct Source {
    unanswered: usize,
    heard_at: Time,
    /// The source is late, and the tasks that wait for it have been woken.
    known_late: bool,
    back_off_until: Time,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SentQuery {
    pub source: NodeId,
    pub session: SessionId,
    pub reason: Reason,
    pub query: Query,
    pub at: Time,
}

impl Sources {
    pub(super) fn send(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        source: NodeId,
        session: SessionId,
        reason: Reason,
        query: Query,
    ) {
        let state = self.sources.entry(source).or_default();
        if state.unanswered == 0 {
            (state.heard_at, state.known_late) = (cx.now, false);
        }
        state.unanswered += 1;
        let id = cx.new_request_id();
        self.sent.insert(id, SentQuery { source, session, reason, query, at: cx.now });
        let request = Request {
            id,
            epoch: cx.view.epoch(),
            position: cx.view.position(),
            body: RequestBody::Resync(query),
        };
        cx.out.push_back(Output::Request { to: source, request });
    }

    pub(super) fn answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        source: NodeId,
        id: RequestId,
    ) -> Option<SentQuery> {
        if self.sent.get(&id)?.source != source {
            return None;
        }
        let state = self.sources.entry(source).or_default();
        (state.heard_at, state.known_late) = (cx.now, false);
        self.take(cx, id)
    }

    /// Removes and returns the queries that were lost with the link to `source`.
    pub(super) fn disconnect(&mut self, cx: &Context<impl BlockStore>, source: NodeId) -> Vec<SentQuery> {
        let lost: Vec<_> =
            self.sent.iter().filter(|(_, sent)| sent.source == source).map(|(&id, _)| id).collect();
        lost.into_iter().filter_map(|id| self.take(cx, id)).collect()
    }

    /// Avoids a source for a while after it has failed.
    pub(super) fn back_off(&mut self, cx: &Context<impl BlockStore>, source: NodeId) {
        self.sources.entry(source).or_default().back_off_until = cx.now + cx.tuning.retry_delay;
    }

    /// Removes and returns a query that has been unanswered for so long that it is presumed lost.
    pub(super) fn expire_one(&mut self, cx: &Context<impl BlockStore>) -> Option<SentQuery> {
        let (&id, _) =
            self.sent.first_key_value().filter(|(_, sent)| sent.at + cx.tuning.resend_interval <= cx.now)?;
        self.take(cx, id)
    }

    /// Whether any source has become late since the last call.
    pub(super) fn newly_late(&mut self, cx: &Context<impl BlockStore>) -> bool {
        let mut any_became_late = false;
        for source in self.sources.values_mut() {
            if source.late_at(cx).is_some_and(|at| at <= cx.now) {
                (source.known_late, any_became_late) = (true, true);
            }
        }
        any_became_late
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        let lost = self.sent.first_key_value().map(|(_, sent)| sent.at + cx.tuning.resend_interval);
        self.sources.values().filter_map(|source| source.late_at(cx)).chain(lost).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn is_late(&self, cx: &Context<impl BlockStore>, node: NodeId) -> bool {
        self.is_backing_off(cx, node)
            || self.sources.get(&node).is_some_and(|source| source.unanswered > 0 && source.known_late)
    }

    pub(super) fn is_backing_off(&self, cx: &Context<impl BlockStore>, node: NodeId) -> bool {
        self.sources.get(&node).is_some_and(|source| cx.now < source.back_off_until)
    }

    pub(super) fn load(&self, node: NodeId) -> usize {
        self.sources.get(&node).map_or(0, |source| source.unanswered)
    }

    /// The queries that have been sent and not answered.
    pub(super) fn unanswered(&self) -> impl Iterator<Item = &SentQuery> {
        self.sent.values()
    }

    pub(super) fn check_invariants(&self) {
        for (&node, source) in &self.sources {
            assert_eq!(source.unanswered, self.unanswered().filter(|sent| sent.source == node).count());
        }
        assert_eq!(self.sources.values().map(|source| source.unanswered).sum::<usize>(), self.sent.len());
    }

    fn take(&mut self, cx: &Context<impl BlockStore>, id: RequestId) -> Option<SentQuery> {
        let sent = self.sent.remove(&id)?;
        self.sources.entry(sent.source).or_default().unanswered -= 1;
        self.sources.retain(|_, source| source.unanswered > 0 || cx.now < source.back_off_until);
        Some(sent)
    }
}

impl Source {
    fn late_at(&self, cx: &Context<impl BlockStore>) -> Option<Time> {
        (self.unanswered > 0 && !self.known_late).then(|| self.heard_at + cx.tuning.late_after)
    }
}
