//! The queries in flight, and which sources are answering them.

use std::collections::BTreeMap;

use paddock_store_api::BlockStore;
use paddock_types::{NodeId, Time};
use paddock_wire::{Query, Request, RequestBody, RequestId};

use super::reason::Aim;
use crate::Output;
use crate::context::Context;
use crate::job::PassId;

#[derive(Debug, Default)]
pub(super) struct Sources {
    /// Those that owe answers, or are shunned.
    sources: BTreeMap<NodeId, Source>,
    /// Ids rise with time, so the oldest comes first.
    asked: BTreeMap<RequestId, Asked>,
}

#[derive(Debug, Default)]
struct Source {
    owes: usize,
    heard_at: Time,
    /// Whether the goals that wait for it have been told that it is late.
    known_late: bool,
    shunned_until: Time,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Asked {
    pub source: NodeId,
    pub pass: PassId,
    pub aim: Aim,
    pub query: Query,
    pub at: Time,
}

impl Sources {
    pub(super) fn ask(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        source: NodeId,
        pass: PassId,
        aim: Aim,
        query: Query,
    ) {
        let state = self.sources.entry(source).or_default();
        if state.owes == 0 {
            (state.heard_at, state.known_late) = (cx.now, false);
        }
        state.owes += 1;
        let id = cx.new_request_id();
        self.asked.insert(id, Asked { source, pass, aim, query, at: cx.now });
        let request = Request {
            id,
            epoch: cx.view.epoch(),
            position: cx.view.position(),
            ask: RequestBody::Resync(query),
        };
        cx.out.push_back(Output::Request { to: source, request });
    }

    pub(super) fn answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        source: NodeId,
        id: RequestId,
    ) -> Option<Asked> {
        self.asked.get(&id).filter(|asked| asked.source == source)?;
        let state = self.sources.entry(source).or_default();
        (state.heard_at, state.known_late) = (cx.now, false);
        self.take(cx, id)
    }

    /// The queries that were lost with the link to `source`.
    pub(super) fn disconnect(&mut self, cx: &Context<impl BlockStore>, source: NodeId) -> Vec<Asked> {
        let lost: Vec<_> =
            self.asked.iter().filter(|(_, asked)| asked.source == source).map(|(&id, _)| id).collect();
        lost.into_iter().filter_map(|id| self.take(cx, id)).collect()
    }

    pub(super) fn shun(&mut self, cx: &Context<impl BlockStore>, source: NodeId) {
        self.sources.entry(source).or_default().shunned_until = cx.now + cx.tuning.retry_delay;
    }

    /// A query that has gone unanswered for so long that it is taken for lost.
    pub(super) fn expire_one(&mut self, cx: &Context<impl BlockStore>) -> Option<Asked> {
        let (&id, _) = self
            .asked
            .first_key_value()
            .filter(|(_, asked)| asked.at + cx.tuning.resend_interval <= cx.now)?;
        self.take(cx, id)
    }

    /// Whether any source has become late since this was last asked.
    pub(super) fn newly_late(&mut self, cx: &Context<impl BlockStore>) -> bool {
        let late =
            self.sources.values_mut().filter(|source| source.late_at(cx).is_some_and(|at| at <= cx.now));
        late.map(|source| source.known_late = true).count() > 0
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        let lost = self.asked.first_key_value().map(|(_, asked)| asked.at + cx.tuning.resend_interval);
        self.sources.values().filter_map(|source| source.late_at(cx)).chain(lost).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn is_late(&self, cx: &Context<impl BlockStore>, node: NodeId) -> bool {
        self.is_shunned(cx, node)
            || self.sources.get(&node).is_some_and(|source| source.owes > 0 && source.known_late)
    }

    pub(super) fn is_shunned(&self, cx: &Context<impl BlockStore>, node: NodeId) -> bool {
        self.sources.get(&node).is_some_and(|source| cx.now < source.shunned_until)
    }

    pub(super) fn load(&self, node: NodeId) -> usize {
        self.sources.get(&node).map_or(0, |source| source.owes)
    }

    fn take(&mut self, cx: &Context<impl BlockStore>, id: RequestId) -> Option<Asked> {
        let asked = self.asked.remove(&id)?;
        self.sources.entry(asked.source).or_default().owes -= 1;
        self.sources.retain(|_, source| source.owes > 0 || cx.now < source.shunned_until);
        Some(asked)
    }
}

impl Source {
    fn late_at(&self, cx: &Context<impl BlockStore>) -> Option<Time> {
        (self.owes > 0 && !self.known_late).then(|| self.heard_at + cx.tuning.late_after)
    }
}
