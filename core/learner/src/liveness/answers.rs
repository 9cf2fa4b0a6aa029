//! Finds the latest heartbeat that a majority of the voters has answered.
//!
//! Unlike the lease, that does not depend on how much of the log this process has installed. It shows only that
//! those voters know of no revert of this process (rejoin rule).

use std::collections::BTreeMap;

use paddock_membership::State;
use paddock_types::{NodeId, Time};

use crate::majority;

#[derive(Debug, Default)]
pub(super) struct Answers {
    /// For each voter, when the latest heartbeat was sent that it has answered.
    by_voter: BTreeMap<NodeId, Time>,
    by_majority: Time,
}

impl Answers {
    /// Notes an answer. If a majority has now answered a later heartbeat than before, returns when that was sent.
    pub(super) fn add(&mut self, voter: NodeId, sent: Time, state: &State) -> Option<Time> {
        let latest = self.by_voter.entry(voter).or_default();
        *latest = sent.max(*latest);
        self.by_voter.retain(|&voter, _| state.is_voter(voter));
        let mut times = Vec::from_iter(self.by_voter.values().copied());
        times.sort_unstable();
        let by_majority = *times.iter().rev().nth(majority(state.voters().len()) - 1)?;
        if by_majority <= self.by_majority {
            return None;
        }
        self.by_majority = by_majority;
        Some(by_majority)
    }
}
