//! Fetches a position that somebody is known to have, from one node after another, while I/O waits.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::message::Request;
use crate::output::Outbox;

const PATIENCE: Duration = Duration::from_millis(3);
/// Longer than a source holds back entries that make no epoch, and than a pull usually takes.
const POSTPONEMENT: Duration = Duration::from_millis(100);
const LONGEST_PATIENCE: Duration = Duration::from_millis(200);
/// Enough to have asked the hint and every voter.
const QUICK_ATTEMPTS: usize = 8;
/// The position may be a gateway's invention.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// A chase this young is left to run its course.
const YOUNG: Duration = Duration::from_millis(50);

pub(super) struct Chase {
    wanted: Position,
    hint: Option<NodeId>,
    began: Time,
    attempts: usize,
    patience: Duration,
    due: Time,
}

impl Chase {
    pub(super) fn new(now: Time, wanted: Position, hint: Option<NodeId>) -> Self {
        Self { wanted, hint, began: now, attempts: 0, patience: PATIENCE, due: now }
    }

    pub(super) fn postponed(self) -> Self {
        Self { due: self.due + POSTPONEMENT, ..self }
    }

    pub(super) fn covers(&self, now: Time, wanted: Position) -> bool {
        let is_under_way = self.attempts > 0 || self.due <= now;
        wanted <= self.wanted && is_under_way && now - self.began < YOUNG
    }

    pub(super) fn is_over(&self, now: Time, installed: Position) -> bool {
        installed >= self.wanted || now - self.began > GIVE_UP_AFTER
    }

    /// Whether it is about to ask again, having asked every voter in vain.
    pub(super) fn is_repeating(&self, now: Time) -> bool {
        self.attempts >= QUICK_ATTEMPTS && now >= self.due
    }

    /// Returns whether the first node that was asked has just turned out to be late.
    pub(super) fn poll(
        &mut self,
        now: Time,
        installed: Position,
        voter: impl Fn(usize) -> Option<NodeId>,
        outbox: &mut Outbox,
    ) -> bool {
        if now < self.due {
            return false;
        }
        // The source comes last: if it were well, it would have pushed the entries.
        let hint = self.hint.filter(|_| self.attempts.is_multiple_of(QUICK_ATTEMPTS));
        if let Some(node) = hint.or_else(|| voter(self.attempts + 1)) {
            outbox.tell(node, Request::Fetch { after: installed, follow: false });
        }
        self.attempts += 1;
        if self.attempts >= QUICK_ATTEMPTS {
            self.patience = LONGEST_PATIENCE.min(self.patience * 2);
        }
        self.due = now + self.patience;
        self.attempts == 2
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
