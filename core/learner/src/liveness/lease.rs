//! A process's lease (lease rule). It runs from when a heartbeat was sent, so no delay can lengthen it.
//!
//! An answer counts only once the process has installed all that any voter had named by then. Until it
//! has, the lease stays as it was: a fresh epoch interrupts nothing unless it fails to arrive.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Peer, Position, Time, Watermark};

use super::beat::{Answer, Memory};
use super::beat_gap;
use crate::voters::majority;

const MOST_WAITING: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Lease {
    /// When the latest heartbeat that each voter answered was sent.
    answered: BTreeMap<NodeId, Time>,
    waiting: VecDeque<(Position, NodeId, Time)>,
    named: Position,
    earlier_watermark: Option<Watermark>,
    /// The voters that remember heartbeats of the node's last serving process.
    remembering: BTreeSet<NodeId>,
    /// The node's earlier processes that some voter heard until they ended.
    heard_until_end: BTreeSet<Session>,
    /// Voters whose process has ended, and so has forgotten what it heard.
    closed: BTreeSet<NodeId>,
    first_granted: Option<Time>,
    until: Time,
    has_all_watermarks: bool,
}

/// What a majority of voters have granted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Grant {
    pub(crate) until: Time,
    /// The highest watermark in their answers (rejoin rule).
    pub(crate) earlier_watermark: Option<Watermark>,
    /// That watermark is from the last moments in which the node's previous process could serve.
    pub(crate) is_remembered: bool,
    /// No further answer that is worth waiting for could show a higher one.
    pub(crate) has_all_watermarks: bool,
}

impl Lease {
    pub(super) fn until(&self) -> Time {
        self.until
    }

    pub(super) fn has_all_watermarks(&self) -> bool {
        self.has_all_watermarks
    }

    pub(super) fn is_answered_by(&self, voter: NodeId) -> bool {
        self.answered.contains_key(&voter)
    }

    pub(super) fn add(&mut self, voter: NodeId, answer: &Answer) {
        self.named = self.named.max(answer.position);
        self.earlier_watermark = self.earlier_watermark.max(answer.earlier_watermark);
        if answer.memory != Memory::Nothing {
            self.remembering.insert(voter);
        }
        if let Memory::UntilEnd(session) = answer.memory {
            self.heard_until_end.insert(session);
        }
        // A voter withholds its renewal so that no node is reported gone whose lease never ran out. Once it has run
        // out, the node would only keep guests waiting, for half a lease if some voter is paused.
        let had_run_out = self.until <= answer.sent;
        if !answer.renews_lease && !had_run_out {
            return;
        }
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back((self.named, voter, answer.sent));
    }

    pub(super) fn closed(&mut self, voter: NodeId) {
        self.closed.insert(voter);
    }

    /// Yields the grant if it has grown.
    pub(super) fn renew(&mut self, now: Time, me: Peer, state: &State) -> Option<Grant> {
        while let Some(&(_, voter, sent)) =
            self.waiting.front().filter(|(needs, ..)| *needs <= state.position())
        {
            self.answered.entry(voter).and_modify(|latest| *latest = sent.max(*latest)).or_insert(sent);
            self.waiting.pop_front();
        }
        self.answered.retain(|&voter, _| state.is_voter(voter));
        let mut times: Vec<_> = self.answered.values().copied().collect();
        times.sort_unstable();
        let until = *times.iter().rev().nth(majority(state.voters().len()) - 1)? + state.settings().lease;
        let waited = now - *self.first_granted.get_or_insert(now);
        let is_remembered = self.is_remembered(me, state);
        let is_decided = is_remembered || !self.may_yet_be_remembered(me, state);
        let has_all_watermarks = self.has_all_watermarks
            || (self.has_heard_enough(me, state) && is_decided)
            || waited > beat_gap(state) * 2;
        (until > self.until || has_all_watermarks != self.has_all_watermarks).then(|| {
            (self.until, self.has_all_watermarks) = (self.until.max(until), has_all_watermarks);
            let Self { until, earlier_watermark, .. } = *self;
            Grant { until, earlier_watermark, is_remembered, has_all_watermarks }
        })
    }

    /// Whether some voter that has answered must have heard the last serving process for as long as it held a lease.
    ///
    /// One voter that merely remembers the process is not enough. It may have been cut off long before a write, and
    /// its old watermark would then pass a drive that has lost that write.
    fn is_remembered(&self, me: Peer, state: &State) -> bool {
        let Peer::Node(node) = me else { return false };
        state.member(node).is_some_and(|member| self.heard_until_end.contains(&member.session))
            || meets_every_majority(state, |voter| self.remembering.contains(&voter))
    }

    fn may_yet_be_remembered(&self, me: Peer, state: &State) -> bool {
        meets_every_majority(state, |voter| {
            let is_awaited =
                Peer::Node(voter) != me && !self.is_answered_by(voter) && self.may_answer(voter, state);
            self.remembering.contains(&voter) || is_awaited
        })
    }

    fn may_answer(&self, voter: NodeId, state: &State) -> bool {
        !self.closed.contains(&voter) && state.is_present(voter)
    }

    /// A voter has forgotten its own watermark, so the others alone must meet every majority that heard it, if they can.
    fn has_heard_enough(&self, me: Peer, state: &State) -> bool {
        let others = state.voters().filter(|&voter| Peer::Node(voter) != me);
        let unheard: Vec<_> = others.filter(|voter| !self.answered.contains_key(voter)).collect();
        let own = usize::from(matches!(me, Peer::Node(node) if state.is_voter(node)));
        unheard.len() + own < majority(state.voters().len())
            || unheard.iter().all(|&voter| !self.may_answer(voter, state))
    }
}

fn meets_every_majority(state: &State, is_included: impl Fn(NodeId) -> bool) -> bool {
    state.voters().filter(|&voter| !is_included(voter)).count() < majority(state.voters().len())
}
