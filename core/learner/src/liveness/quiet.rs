//! The nodes whose next heartbeat is overdue at this voter (stand-in rule).
//!
//! Each voter reports them, and the leader suspects a node that a majority reports. That comes long before a lease has
//! run out, and has no bearing on any lease.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Session, State, UNPLANNED_STAND_INS};
use paddock_types::{Epoch, NodeId, Time};

use super::heartbeat_interval;

/// How late a heartbeat or a pulse may be, unless the lease is very short. It allows for a lost packet, which TCP sends
/// again after 200 ms.
const PATIENCE: Duration = Duration::from_millis(400);
/// When this many of a large cluster's nodes, and one in so many, have lately been heard late, the cause is a load that they
/// share. Their stand-ins would only add to it. So a node may then be this many times as late.
const LARGE_CLUSTER_NODES: u32 = 50;
const MIN_LATE_NODES: usize = 3;
const NODES_PER_LATE_ONE: usize = 20;
const OVERLOAD_FACTOR: u32 = 5;
/// The least time between two reviews, since each visits every node and may cause a heartbeat.
const REVIEW_GAP: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct QuietNodes {
    /// A node that this process has never heard is left out, so that a cold start suspects nobody.
    heard: BTreeMap<NodeId, (Session, Time)>,
    /// In order, each with the epoch of its rejoin.
    listed: Vec<(NodeId, Epoch)>,
    /// When each node was last heard after half of its patience had run out, if that was within a lease.
    heard_late: BTreeMap<NodeId, Time>,
    reviewed_at: Time,
    due: Option<Time>,
}

impl QuietNodes {
    /// Only the process that has rejoined counts. Its successor serves nothing yet.
    pub(super) fn hear(&mut self, now: Time, node: NodeId, session: Session, state: &State) {
        if !state.has(UNPLANNED_STAND_INS) || state.member(node).is_none_or(|it| it.session != session) {
            return;
        }
        let before = self.heard.insert(node, (session, now)).filter(|&(earlier, _)| earlier == session);
        if before.is_some_and(|(_, at)| now - at > heartbeat_interval(state) + patience(state) / 2) {
            self.heard_late.insert(node, now);
        }
        let wait =
            if self.is_listed(node) { Duration::ZERO } else { heartbeat_interval(state) + patience(state) };
        self.due = Some(self.deadline().min((now + wait).max(self.reviewed_at + REVIEW_GAP)));
    }

    /// Call this at the deadline. Returns whether the list has changed.
    pub(super) fn review(&mut self, now: Time, state: &State) -> bool {
        // This voter has been held up, and what it misses may be waiting in its sockets.
        let excuse = if now - self.deadline() > REVIEW_GAP { PATIENCE / 2 } else { Duration::ZERO };
        self.heard_late.retain(|_, at| now - *at < state.settings().lease);
        let (mut listed, mut due, factor) =
            (Vec::new(), None, if self.is_overloaded(state) { OVERLOAD_FACTOR } else { 1 });
        for (&node, &(session, at)) in &self.heard {
            let member = state.member(node).filter(|it| it.state.is_present() && it.session == session);
            let Some(member) = member else { continue };
            let allowed = patience(state) * if self.is_listed(node) { 1 } else { factor };
            let overdue_at = (at + heartbeat_interval(state) + allowed).max(now + excuse);
            if overdue_at <= now || (self.is_listed(node) && overdue_at == now + excuse) {
                listed.push((node, member.rejoin_epoch));
            } else {
                due = Some(overdue_at.min(due.unwrap_or(Time::NEVER)).max(now + REVIEW_GAP));
            }
        }
        (self.reviewed_at, self.due) = (now, due);
        std::mem::replace(&mut self.listed, listed) != self.listed
    }

    pub(super) fn listed(&self) -> Vec<(NodeId, Epoch)> {
        self.listed.clone()
    }

    pub(super) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    fn is_overloaded(&self, state: &State) -> bool {
        state.paced_nodes() >= LARGE_CLUSTER_NODES
            && self.heard_late.len() >= MIN_LATE_NODES.max(self.heard.len() / NODES_PER_LATE_ONE)
    }

    fn is_listed(&self, node: NodeId) -> bool {
        self.listed.binary_search_by_key(&node, |&(it, _)| it).is_ok()
    }
}

fn patience(state: &State) -> Duration {
    PATIENCE.min(state.settings().lease / 4)
}
