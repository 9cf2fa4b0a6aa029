//! Finds out which nodes have installed the barrier that precedes an epoch (epoch-barrier rule).
//!
//! The leader calls every node that may have a lease, and a node confirms once it has the barrier. That uses the
//! heartbeats' links, since those are the only ones that a leader has to every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use super::{heartbeat_interval, with_margin};

/// A repeated call makes a node fetch the barrier, so the voters first get this long to push it.
const FIRST_INTERVAL: Duration = Duration::from_millis(10);
const FIRST_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(250);

/// How far a roll call has come.
#[derive(Clone, Debug)]
pub struct Attendance {
    pub barrier: Position,
    /// The nodes that have not confirmed the barrier, and may still have a lease.
    pub missing: BTreeSet<NodeId>,
}

/// The leader's side. It goes on calling the missing nodes after the epoch has begun, so that later epochs need not
/// wait for them again.
#[derive(Debug, Default)]
pub(super) struct RollCall {
    /// The latest, and when it was first called.
    barrier: (Position, Time),
    /// The same for the earliest barrier that each node has not confirmed.
    /// With named grantors, its time is instead that at which they had settled it, and `Time::NEVER` until then.
    unconfirmed: BTreeMap<NodeId, (Position, Time)>,
    /// How far each named grantor has settled the log.
    settled: BTreeMap<NodeId, Position>,
    grantors_changed_at: Position,
    call_at: Time,
    interval: Duration,
    has_news: bool,
}

impl RollCall {
    /// Begins to call for the barrier, once the state has it.
    pub(super) fn follow(&mut self, now: Time, barrier: Position, state: &State) {
        // Other grantors may have settled more.
        self.has_news |= std::mem::replace(&mut self.grantors_changed_at, state.grantors_changed_at())
            != state.grantors_changed_at();
        if barrier == self.barrier.0 || barrier > state.position() {
            return;
        }
        self.barrier = (barrier, now);
        let leased = state.members().filter(|(_, member)| member.may_have_lease());
        let earliest = |node| self.unconfirmed.get(&node).copied().unwrap_or(self.awaited(state));
        self.unconfirmed = leased.map(|(node, _)| (node, earliest(node))).collect();
        let members = state.paced_nodes();
        (self.call_at, self.interval) = (now, FIRST_INTERVAL + FIRST_INTERVAL_PER_MEMBER * members);
        self.has_news = true;
    }

    /// The latest barrier, and since when a node that lacks it gets no new lease.
    fn awaited(&self, state: &State) -> (Position, Time) {
        (self.barrier.0, if state.names_grantors() { Time::NEVER } else { self.barrier.1 })
    }

    fn is_settled(&self, barrier: Position, state: &State) -> bool {
        !state.names_grantors()
            || state.by_most_grantors(|node| self.settled.get(&node).copied()) >= Some(barrier)
    }

    pub(super) fn settled(&mut self, node: NodeId, position: Position, state: &State) {
        if state.is_grantor(node) && self.settled.get(&node) < Some(&position) {
            self.has_news |= !self.is_settled(self.barrier.0, state);
            self.settled.insert(node, position);
            self.settled.retain(|&node, _| state.is_grantor(node));
        }
    }

    pub(super) fn confirmed(&mut self, node: NodeId, installed: Position, state: &State) {
        let awaited = self.awaited(state);
        if installed >= self.barrier.0 {
            self.has_news |= self.unconfirmed.remove(&node).is_some();
        } else if let Some(earliest) = self.unconfirmed.get_mut(&node).filter(|it| installed >= it.0) {
            // The node follows the log, so its lease may have been renewed.
            (*earliest, self.has_news) = (awaited, true);
        }
    }

    /// The calls to send now.
    pub(super) fn take_calls(&mut self, now: Time, state: &State) -> Vec<(NodeId, Position)> {
        if now < self.call_at {
            return Vec::new();
        }
        self.unconfirmed.retain(|&node, _| state.member(node).is_some_and(|it| it.may_have_lease()));
        self.call_at = if self.unconfirmed.is_empty() { Time::NEVER } else { now + self.interval };
        self.interval = heartbeat_interval(state).min(self.interval * 2);
        self.has_news |= !self.unconfirmed.is_empty();
        self.unconfirmed.keys().map(|&node| (node, self.barrier.0)).collect()
    }

    /// `None` unless it may have changed. A node that lacks an entry gets no new lease, so it is missed for only one.
    ///
    /// There is no attendance until the grantors have settled the barrier, since even a node that has left may have a lease.
    pub(super) fn take_attendance(&mut self, now: Time, state: &State) -> Option<Attendance> {
        if !std::mem::take(&mut self.has_news) || !self.is_settled(self.barrier.0, state) {
            return None;
        }
        for (_, since) in self.unconfirmed.values_mut() {
            *since = now.min(*since);
        }
        let lease = with_margin(state.settings().lease);
        let missing = self.unconfirmed.iter().filter(|(_, (_, since))| now - *since <= lease);
        Some(Attendance { barrier: self.barrier.0, missing: missing.map(|(&node, _)| node).collect() })
    }

    pub(super) fn deadline(&self) -> Time {
        if self.has_news { self.barrier.1 } else { self.call_at }
    }
}
