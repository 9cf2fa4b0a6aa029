//! A process's lease (R2). It runs from when a heartbeat was sent, so no delay can lengthen it.
//!
//! An answer counts only once the process has installed all that any seat had named by then. Until it
//! has, the lease stays as it was: a fresh epoch interrupts nothing unless it fails to arrive.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_membership::State;
use paddock_types::{Mark, NodeId, Peer, Position, Time};

use super::beat::Answer;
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
    is_remembered: bool,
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
    /// One of them remembers the heartbeats of the node's previous process.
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
        self.is_remembered |= answer.is_remembered;
        if !answer.renews_lease {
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
        let has_all_marks =
            self.has_all_marks || self.has_heard_enough(me, state) || waited > beat_gap(state) * 2;
        (until > self.until || has_all_marks != self.has_all_marks).then(|| {
            (self.until, self.has_all_marks) = (self.until.max(until), has_all_marks);
            let Self { until, earlier_mark, is_remembered, .. } = *self;
            Grant { until, earlier_mark, is_remembered, has_all_marks }
        })
    }

    /// A seat has forgotten its own mark, so the others alone must meet every majority that heard it, if they can.
    fn has_heard_enough(&self, me: Peer, state: &State) -> bool {
        let others = state.seats().filter(|&seat| Peer::Node(seat) != me);
        let unheard: Vec<_> = others.filter(|seat| !self.answered.contains_key(seat)).collect();
        let own = usize::from(matches!(me, Peer::Node(node) if state.is_seat(node)));
        unheard.len() + own < majority(state.seats().len())
            || unheard.iter().all(|&seat| self.closed.contains(&seat) || !state.is_present(seat))
    }
}
