//! The sets of nodes that may have granted a lease which still runs (lease rule). It speaks of voters, and the same holds
//! for named grantors.
//!
//! Voters that are cut off just as a change of voters is committed never hear of the change, and go on
//! granting leases by the old majority. After one change that does no harm, because a majority of the new
//! voters meets every majority of the old ones. A second change ends those grants, because a majority has
//! then installed the first. But the last lease that the old voters granted has yet to run out. Until it has,
//! a majority of the present voters is not enough to report a process gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Time};

use super::with_margin;
use crate::majority;

type Voters = BTreeSet<NodeId>;

#[derive(Debug, Default)]
pub(super) struct Grantors {
    /// The present set of voters, and the earlier sets that are within one change of it.
    near: BTreeSet<Voters>,
    /// The sets that differ by more, each with the time since when. They are kept for one lease.
    far: BTreeMap<Voters, Time>,
    /// This process does not know who the voters were before this time.
    known_since: Option<Time>,
    lease: Duration,
}

impl Grantors {
    pub(super) fn follow(&mut self, now: Time, state: &State) {
        self.lease = with_margin(state.settings().lease);
        self.known_since.get_or_insert(now);
        self.far.retain(|_, since| now - *since <= self.lease);
        let present: Voters = state.grantors().collect();
        let far = self.near.extract_if(.., |voters| voters.symmetric_difference(&present).count() > 1);
        self.far.extend(far.map(|voters| (voters, now)));
        self.near.insert(present);
    }

    /// Whether a process that the `accusers` have not heard for a whole lease is sure to have no lease from
    /// any set of voters.
    pub(super) fn are_met_by(&self, now: Time, state: &State, accusers: &[NodeId]) -> bool {
        let meets_every_majority = |voters: &Voters| {
            accusers.iter().filter(|voter| voters.contains(voter)).count()
                > voters.len() - majority(voters.len())
        };
        accusers.len() >= majority(state.grantors().len())
            && self.known_since.is_some_and(|since| now - since > self.lease)
            && self.far.keys().all(meets_every_majority)
    }
}
