//! A process's lease (R2). It runs from when a heartbeat was sent, so no delay can lengthen it.
//!
//! An answer counts only once the process has installed all that any seat had named by then. Until it
//! has, the lease stays as it was: a fresh epoch interrupts nothing unless it fails to arrive.

use std::collections::{BTreeMap, VecDeque};

use paddock_membership::State;
use paddock_types::{Mark, NodeId, Position, Time};

use super::beat::Answer;
use crate::seats::majority;

const MOST_WAITING: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Lease {
    /// When the latest heartbeat that each seat answered was sent.
    answered: BTreeMap<NodeId, Time>,
    waiting: VecDeque<(Position, NodeId, Time)>,
    named: Position,
    earlier_mark: Option<Mark>,
    until: Time,
}

/// What a majority of seats have granted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Grant {
    pub(crate) until: Time,
    /// The highest mark in their answers (R10).
    pub(crate) earlier_mark: Option<Mark>,
}

impl Lease {
    pub(super) fn until(&self) -> Time {
        self.until
    }

    pub(super) fn is_answered_by(&self, seat: NodeId) -> bool {
        self.answered.contains_key(&seat)
    }

    pub(super) fn add(&mut self, seat: NodeId, answer: &Answer) {
        self.named = self.named.max(answer.position);
        self.earlier_mark = self.earlier_mark.max(answer.earlier_mark);
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back((self.named, seat, answer.sent));
    }

    /// Yields the lease if it has grown.
    pub(super) fn renew(&mut self, state: &State) -> Option<Grant> {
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
        (until > self.until).then(|| {
            self.until = until;
            Grant { until, earlier_mark: self.earlier_mark }
        })
    }
}
