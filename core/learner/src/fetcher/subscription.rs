//! The voter that pushes entries to this process. Processes spread evenly over the voters.

use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use crate::message::Request;
use crate::output::Outbox;

/// Well within [`FOLLOW_FOR`](crate::feed::FOLLOW_FOR).
const RENEW_EVERY: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_millis(200);
/// After a failed link. It doubles with each voter that fails in a row.
const MOVE_ON_AFTER: Duration = Duration::from_millis(5);

pub(super) struct Source {
    turn: usize,
    current: Option<NodeId>,
    /// When to ask again: the same voter if it has answered, and otherwise the next.
    due: Time,
    answered: bool,
    misses: u32,
    /// What this process had when it last asked, and the time before. A voter below the latter is cut off.
    asked_after: [Position; 2],
}

impl Source {
    pub(super) fn new(turn: usize) -> Self {
        Self {
            turn,
            current: None,
            due: Time::NEVER,
            answered: true,
            misses: 0,
            asked_after: Default::default(),
        }
    }

    pub(super) fn voter(&self, state: &State, me: Option<NodeId>, nth: usize) -> Option<NodeId> {
        let others = || state.voters().filter(|&voter| Some(voter) != me);
        others().nth((self.turn + nth).checked_rem(others().count())?)
    }

    pub(super) fn answered(&mut self, now: Time, from: NodeId, head: Position) {
        if self.current == Some(from) && !self.answered && head >= self.asked_after[1] {
            (self.answered, self.misses, self.due) = (true, 0, now + RENEW_EVERY);
        }
    }

    /// Finds out soon whether the source still answers.
    pub(super) fn renew(&mut self, now: Time) {
        if self.current.is_some() && self.answered {
            self.due = now;
        }
    }

    pub(super) fn disconnected(&mut self, now: Time, node: NodeId) {
        if self.current == Some(node) {
            self.answered = false;
            self.due = self.due.min(now + MOVE_ON_AFTER * (1 << self.misses.min(6)));
        }
    }

    /// Returns whether the source has changed.
    pub(super) fn poll(
        &mut self,
        now: Time,
        state: &State,
        me: Option<NodeId>,
        needed: bool,
        outbox: &mut Outbox,
    ) -> bool {
        if now >= self.due && !self.answered {
            (self.turn, self.misses) = (self.turn + 1, self.misses + 1);
        }
        let wanted = self.voter(state, me, 0).filter(|_| needed);
        let changed = std::mem::replace(&mut self.current, wanted) != wanted;
        match wanted {
            Some(voter) if changed || now >= self.due => {
                outbox.tell(voter, Request::Fetch { after: state.position(), follow: true });
                self.asked_after = [state.position(), self.asked_after[0]];
                (self.answered, self.due) = (false, now + ANSWER_WITHIN * (1 + self.misses.min(12) / 4));
            }
            Some(_) => {}
            None => (self.answered, self.due) = (true, Time::NEVER),
        }
        changed
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
