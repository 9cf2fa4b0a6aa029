//! Checks a survey against what other nodes and their stores remember.
//!
//! A survey allows for one old drive. Two old voters vouch for each other, and would undo the entries that only they
//! had. But every node follows the log, and every store records the entries that it acts on. So a voter also asks
//! some nodes for the newest entry that they know to be committed, and goes by no survey whose logs all lack that.
//!
//! With at most one old drive, a survey finds every committed entry. So this adds only the time for the answers.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_learner::Outbox;
use paddock_learner::log::LogId;
use paddock_learner::message::{Recollection, Request};
use paddock_membership::State;
use paddock_types::{NodeId, Time};

/// Every running node has nearly all entries, so a few will do. Each costs a link, just when all nodes are starting.
const MAX_OTHER_NODES: usize = 8;
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// How long a survey's result waits for nodes that have not answered. They may be gone for good.
const PATIENCE: Duration = Duration::from_millis(500);

pub(super) struct Recall {
    newest: LogId,
    /// The nodes that owe a complete answer, this one included, and whether each has given a partial one.
    awaited: BTreeMap<NodeId, bool>,
    ask_at: Time,
    /// Since when the survey has had a result.
    waiting_since: Option<Time>,
}

impl Recall {
    /// Each voter asks the nodes that follow it in the circular list of members, so together they ask many.
    pub(super) fn new(me: NodeId, state: &State) -> Self {
        let members = state.members().map(|(node, _)| node);
        let mut others = Vec::from_iter(members.filter(|&it| !state.is_voter(it) && !state.is_host_out(it)));
        others.sort_by_key(|&node| (!state.is_host_present(node), node < me));
        let asked = state.voters().chain(others.into_iter().take(MAX_OTHER_NODES));
        let awaited = asked.filter(|&node| node == me || state.records_lost_entries());
        Self {
            newest: LogId::default(),
            awaited: awaited.map(|node| (node, false)).collect(),
            ask_at: Time::ZERO,
            waiting_since: None,
        }
    }

    pub(super) fn add(&mut self, from: NodeId, Recollection { last_committed, is_complete }: Recollection) {
        self.newest = self.newest.max(last_committed);
        if is_complete {
            self.awaited.remove(&from);
        } else if let Some(has_answered) = self.awaited.get_mut(&from) {
            *has_answered = true;
        }
    }

    /// The survey's own timer sees to it that this is called often enough.
    pub(super) fn ask(&mut self, now: Time, me: NodeId, outbox: &mut Outbox) {
        if now >= self.ask_at {
            self.ask_at = now + REQUEST_INTERVAL;
            for &node in self.awaited.keys().filter(|&&node| node != me) {
                outbox.send_to_node(node, Request::Recollection);
            }
        }
    }

    /// The newest entry that is known to have been committed.
    pub(super) fn newest(&self) -> LogId {
        self.newest
    }

    /// Whether a survey that has a result now must wait for more answers. A store that is being opened gets as long as
    /// its node's rejoin gives it.
    pub(super) fn holds_up(&mut self, now: Time, lease: Duration) -> bool {
        let waited = now - *self.waiting_since.get_or_insert(now);
        self.awaited.values().any(|&has_answered| waited < PATIENCE || (has_answered && waited < lease / 2))
    }
}
