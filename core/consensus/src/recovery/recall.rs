//! Checks a survey against what other nodes and their stores remember.
//!
//! A survey allows for one old drive. Two old voters vouch for each other, and would undo the entries that only they
//! had. But every node follows the log, and every store records the entries that it acts on. So a voter also asks
//! all nodes for the newest entry that they know to be committed, and goes by no survey whose logs all lack that.
//!
//! With at most one old drive, a survey finds every committed entry. So this adds only the time for the answers.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_learner::Outbox;
use paddock_learner::log::LogId;
use paddock_learner::message::{Recollection, Request};
use paddock_membership::State;
use paddock_types::{NodeId, Time};

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Recall {
    newest: LogId,
    /// The nodes that owe a complete answer, this one included.
    awaited: BTreeSet<NodeId>,
    ask_at: Time,
    /// Since when the survey has had a result.
    waiting_since: Option<Time>,
}

impl Recall {
    pub(super) fn new(state: &State) -> Self {
        let asked = state.voters().chain(state.members().map(|(node, _)| node));
        Self { newest: LogId::default(), awaited: asked.collect(), ask_at: Time::ZERO, waiting_since: None }
    }

    pub(super) fn add(&mut self, from: NodeId, Recollection { last_committed, is_complete }: Recollection) {
        self.newest = self.newest.max(last_committed);
        if is_complete {
            self.awaited.remove(&from);
        }
    }

    /// The survey's own timer sees to it that this is called often enough.
    pub(super) fn ask(&mut self, now: Time, me: NodeId, outbox: &mut Outbox) {
        if now >= self.ask_at {
            self.ask_at = now + REQUEST_INTERVAL;
            for &node in self.awaited.iter().filter(|&&node| node != me) {
                outbox.send_to_node(node, Request::Recollection);
            }
        }
    }

    /// The newest entry that is known to have been committed.
    pub(super) fn newest(&self) -> LogId {
        self.newest
    }

    /// Whether a survey that has a result now must wait for more answers. A node that is silent for a lease counts as gone.
    pub(super) fn holds_up(&mut self, now: Time, state: &State) -> bool {
        let waited = now - *self.waiting_since.get_or_insert(now);
        waited < state.settings().lease && !self.awaited.is_empty()
    }
}
