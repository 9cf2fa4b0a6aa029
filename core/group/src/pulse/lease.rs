//! A process's lease (R2). It runs from when a heartbeat was sent, so no delay can lengthen it.
//!
//! An answer counts only once the process has installed all that any seat had named by then. Until it
//! has, the lease stays as it was: a fresh epoch interrupts nothing unless it fails to arrive.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_membership::{Session, State};
use paddock_types::{Mark, NodeId, Peer, Position, Time};

use super::beat::{Answer, Memory};
use super::beat_gap;
use crate::seats::majority;

const MOST_WAITING: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Lease {
    /// When the latest heartbeat that each seat answered was sent.
    answered: BTreeMap<NodeId, Time>,
    waiting: VecDeque<(Position, NodeId, Time)>,
    named: Position,
    earlier_mark: Option<Mark>,
    /// The voters that remember heartbeats of the node's last serving process.
    remembering: BTreeSet<NodeId>,
    /// The node's earlier processes that some voter heard until they ended.
    heard_until_end: BTreeSet<Session>,
    /// Seats whose process has ended, and so has forgotten what it heard.
    closed: BTreeSet<NodeId>,
    first_granted: Option<Time>,
    until: Time,
    has_all_marks: bool,
}

/// What a majority of seats have granted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Grant {
    pub(crate) until: Time,
    /// The highest mark in their answers (R10).
    pub(crate) earlier_mark: Option<Mark>,
    /// That mark is from the last moments in which the node's previous process could serve.
    pub(crate) is_remembered: bool,
    /// No further answer that is worth waiting for could show a higher one.
    pub(crate) has_all_marks: bool,
}

impl Lease {
    pub(super) fn until(&self) -> Time {
        self.until
    }

    pub(super) fn has_all_marks(&self) -> bool {
        self.has_all_marks
    }

    pub(super) fn is_answered_by(&self, seat: NodeId) -> bool {
        self.answered.contains_key(&seat)
    }

    pub(super) fn add(&mut self, seat: NodeId, answer: &Answer) {
        self.named = self.named.max(answer.position);
        self.earlier_mark = self.earlier_mark.max(answer.earlier_mark);
        if answer.memory != Memory::Nothing {
            self.remembering.insert(seat);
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
        self.waiting.push_back((self.named, seat, answer.sent));
    }

    pub(super) fn closed(&mut self, seat: NodeId) {
        self.closed.insert(seat);
    }

    /// Yields the grant if it has grown.
    pub(super) fn renew(&mut self, now: Time, me: Peer, state: &State) -> Option<Grant> {
        while let Some(&(_, seat, sent)) =
            self.waiting.front().filter(|(needs, ..)| *needs <= state.position())
        {
            self.answered.entry(seat).and_modify(|latest| *latest = sent.max(*latest)).or_insert(sent);
            self.waiting.pop_front();
        }
        self.answered.retain(|&seat, _| state.is_seat(seat));
        let mut times: Vec<_> = self.answered.values().copied().collect();
        times.sort_unstable();
        let until = *times.iter().rev().nth(majority(state.seats().len()) - 1)? + state.settings().lease;
        let waited = now - *self.first_granted.get_or_insert(now);
        let is_remembered = self.is_remembered(me, state);
        let is_decided = is_remembered || !self.may_yet_be_remembered(me, state);
        let has_all_marks = self.has_all_marks
            || (self.has_heard_enough(me, state) && is_decided)
            || waited > beat_gap(state) * 2;
        (until > self.until || has_all_marks != self.has_all_marks).then(|| {
            (self.until, self.has_all_marks) = (self.until.max(until), has_all_marks);
            let Self { until, earlier_mark, .. } = *self;
            Grant { until, earlier_mark, is_remembered, has_all_marks }
        })
    }

    /// Whether some voter that has answered must have heard the last serving process for as long as it held a lease.
    ///
    /// One voter that merely remembers the process is not enough. It may have been cut off long before a write, and
    /// its old mark would then pass a drive that has lost that write.
    fn is_remembered(&self, me: Peer, state: &State) -> bool {
        let Peer::Node(node) = me else { return false };
        state.member(node).is_some_and(|member| self.heard_until_end.contains(&member.session))
            || meets_every_majority(state, |seat| self.remembering.contains(&seat))
    }

    fn may_yet_be_remembered(&self, me: Peer, state: &State) -> bool {
        meets_every_majority(state, |seat| {
            let is_awaited =
                Peer::Node(seat) != me && !self.is_answered_by(seat) && self.may_answer(seat, state);
            self.remembering.contains(&seat) || is_awaited
        })
    }

    fn may_answer(&self, seat: NodeId, state: &State) -> bool {
        !self.closed.contains(&seat) && state.is_present(seat)
    }

    /// A seat has forgotten its own mark, so the others alone must meet every majority that heard it, if they can.
    fn has_heard_enough(&self, me: Peer, state: &State) -> bool {
        let others = state.seats().filter(|&seat| Peer::Node(seat) != me);
        let unheard: Vec<_> = others.filter(|seat| !self.answered.contains_key(seat)).collect();
        let own = usize::from(matches!(me, Peer::Node(node) if state.is_seat(node)));
        unheard.len() + own < majority(state.seats().len())
            || unheard.iter().all(|&seat| !self.may_answer(seat, state))
    }
}

fn meets_every_majority(state: &State, is_included: impl Fn(NodeId) -> bool) -> bool {
    state.seats().filter(|&seat| !is_included(seat)).count() < majority(state.seats().len())
}
