//! The nodes that this voter has reported silent, for as long as a leader may count that report (lease rule).
//!
//! A leader adds up reports that voters made at different moments. Suppose that voter A misses a node while B
//! and C hear it, and that A hears it again just as B begins to miss it. If A renewed the lease at once, the
//! node would always have a majority. Yet the leader could hold both A's and B's reports, and report the node
//! gone while its lease runs. So A does not renew the lease until its report can no longer be counted.

use std::collections::BTreeMap;

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Peer, Time};

use super::message::Incarnation;

#[derive(Debug, Default)]
pub(super) struct Suspicions {
    /// When this voter last reported each incarnation as silent.
    reported: BTreeMap<Incarnation, Time>,
    /// When this process sent the latest heartbeat that each voter has answered.
    answered: BTreeMap<NodeId, Time>,
}

impl Suspicions {
    pub(super) fn report(&mut self, now: Time, silent: &[Incarnation], state: &State) {
        self.reported.retain(|incarnation, _| incarnation.is_current(state));
        self.answered.retain(|&voter, _| state.is_voter(voter));
        self.reported.extend(silent.iter().map(|&incarnation| (incarnation, now)));
    }

    pub(super) fn reply_received(&mut self, voter: NodeId, sent: Time) {
        let latest = self.answered.entry(voter).or_insert(sent);
        *latest = sent.max(*latest);
    }

    /// Whether this voter must not renew the process's lease yet.
    ///
    /// This voter's next heartbeat withdraws the report, and the other voters' replies confirm the
    /// withdrawal. A voter that does not confirm it drops the report by itself, a quarter of a lease after
    /// the report arrived. Another quarter allows for the report's delay on the way there.
    pub(super) fn withholds_lease(&self, now: Time, peer: Peer, session: Session, state: &State) -> bool {
        let Peer::Node(node) = peer else { return false };
        let Some(&reported) =
            Incarnation::of(peer, state).and_then(|incarnation| self.reported.get(&incarnation))
        else {
            return false;
        };
        let is_same_process = state.member(node).is_some_and(|member| member.session == session);
        let has_confirmed = |voter| self.answered.get(&voter).is_some_and(|&sent| sent > reported);
        is_same_process && now - reported < state.settings().lease / 2 && !state.voters().all(has_confirmed)
    }
}
