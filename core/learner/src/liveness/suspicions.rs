//! The nodes that this voter has reported silent, for as long as a leader may count that report (lease rule).
//!
//! A leader adds up reports that voters made at different moments. If a voter renewed the lease right after its report,
//! the voters could take turns to miss a node, which would then be reported gone although its lease never ran out.

use std::collections::BTreeMap;

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Peer, Time};

use super::beat::Stay;

#[derive(Debug, Default)]
pub(super) struct Suspicions {
    /// When this voter last reported each as silent.
    reported: BTreeMap<Stay, Time>,
    /// When this process sent the latest heartbeat that each voter has answered.
    answered: BTreeMap<NodeId, Time>,
}

impl Suspicions {
    pub(super) fn report(&mut self, now: Time, silent: &[Stay], state: &State) {
        self.reported.retain(|stay, _| stay.lasts(state));
        self.answered.retain(|&voter, _| state.is_voter(voter));
        self.reported.extend(silent.iter().map(|&stay| (stay, now)));
    }

    pub(super) fn note_answer(&mut self, voter: NodeId, sent: Time) {
        let latest = self.answered.entry(voter).or_insert(sent);
        *latest = sent.max(*latest);
    }

    /// Whether this voter must not renew the process's lease yet.
    ///
    /// A later heartbeat withdraws the report. A voter that does not confirm this drops the report by itself, a quarter
    /// of a lease after it arrived. Another quarter allows for the delay on the way there.
    pub(super) fn withholds_lease(&self, now: Time, peer: Peer, session: Session, state: &State) -> bool {
        let Peer::Node(node) = peer else { return false };
        let Some(&reported) = Stay::of(peer, state).and_then(|stay| self.reported.get(&stay)) else {
            return false;
        };
        let is_same_process = state.member(node).is_some_and(|member| member.session == session);
        let has_confirmed = |voter| self.answered.get(&voter).is_some_and(|&sent| sent > reported);
        is_same_process && now - reported < state.settings().lease / 2 && !state.voters().all(has_confirmed)
    }
}
