//! The seatings that may have granted a lease which still runs (lease rule).
//!
//! Voters that are cut off just as a change is committed never hear of it, and go on granting leases by the old majority.
//! That does no harm after one change, since a majority of the new voters meets every majority of the old. The second
//! change puts an end to it, since a majority has then installed the first. But the last such lease has yet to run out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Time};

use super::with_margin;
use crate::voters::majority;

type Voters = BTreeSet<NodeId>;

#[derive(Debug, Default)]
pub(super) struct Grantors {
    /// The present voters, and those within one change of them.
    near: BTreeSet<Voters>,
    /// With when each ceased to be near.
    far: BTreeMap<Voters, Time>,
    /// Nothing is known of the voters before then.
    known_since: Option<Time>,
    lease: Duration,
}

impl Grantors {
    pub(super) fn follow(&mut self, now: Time, state: &State) {
        self.lease = with_margin(state.settings().lease);
        self.known_since.get_or_insert(now);
        self.far.retain(|_, since| now - *since <= self.lease);
        let present: Voters = state.voters().collect();
        let far = self.near.extract_if(.., |voters| voters.symmetric_difference(&present).count() > 1);
        self.far.extend(far.map(|voters| (voters, now)));
        self.near.insert(present);
    }

    /// Whether no lease is left to a process that these voters have not heard for so long.
    pub(super) fn are_met_by(&self, now: Time, state: &State, deaf: &[NodeId]) -> bool {
        let meets_every_majority = |voters: &Voters| {
            deaf.iter().filter(|voter| voters.contains(voter)).count() > voters.len() - majority(voters.len())
        };
        deaf.len() >= majority(state.voters().len())
            && self.known_since.is_some_and(|since| now - since > self.lease)
            && self.far.keys().all(meets_every_majority)
    }
}
