//! The order in which the tasks of one queue begin.
//!
//! The objects for which guests wait come first, the oldest request first. Then come those for which background work waits.
//! Slots go by their numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use paddock_types::Time;

use crate::resync::goal::Scope;

#[derive(Debug, Default)]
pub(super) struct Line {
    order: BTreeSet<(Turn, Scope)>,
    /// Those that a request has asked for, until their tasks end. A task that was parked gets its turn back.
    turns: BTreeMap<Scope, Turn>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    pub is_background: bool,
    pub since: Time,
}

impl Line {
    pub(super) fn insert(&mut self, scope: Scope) {
        self.order.insert(self.entry(scope));
    }

    pub(super) fn remove(&mut self, scope: Scope) -> bool {
        self.order.remove(&self.entry(scope))
    }

    pub(super) fn contains(&self, scope: Scope) -> bool {
        self.order.contains(&self.entry(scope))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Scope> {
        self.order.iter().map(|&(_, scope)| scope)
    }

    pub(super) fn is_background(&self, scope: Scope) -> bool {
        self.turns.get(&scope).is_some_and(|turn| turn.is_background)
    }

    pub(super) fn is_background_next(&self) -> bool {
        self.order.first().is_some_and(|(turn, _)| turn.is_background)
    }

    /// Takes the first, or with `last` the first after that one if there is any.
    pub(super) fn pop(&mut self, last: Option<Scope>) -> Option<Scope> {
        let after = |last| self.order.range((Bound::Excluded(self.entry(last)), Bound::Unbounded)).next();
        let entry = *last.and_then(after).or(self.order.first())?;
        self.order.take(&entry).map(|(_, scope)| scope)
    }

    /// Gives the scope this turn, unless it has a better one.
    pub(super) fn claim(&mut self, scope: Scope, turn: Turn) {
        if self.turns.get(&scope).is_none_or(|&earlier| turn < earlier) {
            let is_queued = self.remove(scope);
            self.turns.insert(scope, turn);
            if is_queued {
                self.insert(scope);
            }
        }
    }

    /// The scope's task has ended.
    pub(super) fn forget(&mut self, scope: Scope) {
        if let Some(turn) = self.turns.remove(&scope) {
            self.order.remove(&(turn, scope));
        }
    }

    fn entry(&self, scope: Scope) -> (Turn, Scope) {
        (self.turns.get(&scope).copied().unwrap_or_default(), scope)
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::SlotId;
    use paddock_wire::WholeObject;

    use super::*;

    #[test]
    fn guests_go_by_their_age_and_before_background_work_whatever_their_slots() {
        let mut line = Line::default();
        let asked = [(1, true), (2, true), (9, false), (3, false), (2, false), (9, false), (3, true)];
        for (micros, (slot, is_background)) in (0..).zip(asked) {
            let scope = Scope::Object(SlotId(slot), WholeObject::FIRST);
            line.insert(scope);
            line.claim(scope, Turn { is_background, since: Time::from_micros(micros) });
        }

        let order = Vec::from_iter(std::iter::from_fn(|| line.pop(None)).map(|it| it.slot().0));
        assert_eq!(order, [9, 3, 2, 1]);
    }
}
