//! Finds the latest heartbeat that a majority of the grantors has answered.
//!
//! Unlike the lease, that does not depend on how much of the log this process has installed. It shows only that
//! those grantors know of no revert of this process (rejoin rule).
//!
//! The answers also show whether a node would keep its lease without the grantors that are reserved for maintenance.

use std::collections::BTreeMap;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use crate::majority;

#[derive(Debug, Default)]
pub(super) struct Answers {
    /// For each voter, when the latest heartbeat was sent that it has answered.
    by_voter: BTreeMap<NodeId, Time>,
    by_majority: Time,
    /// The latest maintenance reservation, and when this process learned of it.
    reservation: Option<(Position, Time)>,
    outlasted: Position,
}

impl Answers {
    /// Notes an answer. If a majority has now answered a later heartbeat than before, returns when that was sent.
    pub(super) fn add(&mut self, voter: NodeId, sent: Time, state: &State) -> Option<Time> {
        let latest = self.by_voter.entry(voter).or_default();
        *latest = sent.max(*latest);
        self.by_voter.retain(|&voter, _| state.is_listener(voter));
        let by_majority = state.by_most_grantors(|grantor| self.by_voter.get(&grantor).copied())?;
        if by_majority <= self.by_majority {
            return None;
        }
        self.by_majority = by_majority;
        Some(by_majority)
    }

    /// Returns whether there is a new reservation. Only heartbeats that are sent from now on count for it.
    pub(super) fn follow_reservations(&mut self, now: Time, state: &State) -> bool {
        let latest = state.last_reservation();
        let new = latest.filter(|&latest| self.reservation.is_none_or(|(known, _)| known != latest));
        self.reservation = new.map(|since| (since, now)).or(self.reservation).filter(|_| latest.is_some());
        new.is_some()
    }

    /// Returns whether enough grantors have only just answered to do without those that are reserved.
    pub(super) fn review_reservation(&mut self, state: &State) -> bool {
        let Some((since, learned)) = self.reservation.filter(|&(since, _)| since != self.outlasted) else {
            return false;
        };
        let stays = |&voter: &NodeId| state.member(voter).is_some_and(|it| it.maintenance.is_none());
        let has_answered = |voter: &NodeId| self.by_voter.get(voter).is_some_and(|&sent| sent >= learned);
        let is_enough =
            state.grantors().filter(stays).filter(has_answered).count() >= majority(state.grantors().len());
        if is_enough {
            self.outlasted = since;
        }
        is_enough
    }

    pub(super) fn outlasted_reservation(&self) -> Position {
        self.outlasted
    }
}
