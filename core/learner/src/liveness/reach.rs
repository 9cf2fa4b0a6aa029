//! What a node does while most grantors leave it unanswered.
//!
//! Heartbeats are far apart, and so are the dials that they cause. Left to those, a node would notice only after a second
//! that a cut has healed, and guests would wait for it. So it *knocks*: it asks a listener's host for a bare connection,
//! which takes no handshake and no work of the listener's process. A host that answers at once is merely slow, and is left
//! alone. The others are *lost*, and get one knock after another, so a node's knocks are as many in any cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Peer, Time};

use super::{LinkOrder, Liveness, LivenessOutput, LivenessUpdate, heartbeat_interval};

/// A heartbeat, a check or a knock is overdue after this long, or after so many of the latest round trips.
const MIN_PATIENCE: Duration = Duration::from_millis(100);
const PATIENT_ROUND_TRIPS: u32 = 4;
/// The time between two knocks at lost hosts. It is added to the guests' stall.
const KNOCK_GAP: Duration = Duration::from_millis(20);
/// A host that has answered a knock gets no other for so many heartbeat intervals.
const RESTING_INTERVALS: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Reach {
    /// The listeners that owe an answer.
    paths: BTreeMap<NodeId, Path>,
    last_asked: Time,
    /// Counts the knocks at lost hosts.
    turn: usize,
    /// On a very slow network every knock is answered late. Links must then be left time to be of use.
    redials_from: Time,
    due: Option<Time>,
}

#[derive(Debug)]
struct Path {
    /// When the first heartbeat or check was sent that the listener has not answered.
    asked_at: Time,
    knock: Knock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Knock {
    NotBefore(Time),
    Sent(Time),
    Lost,
}

impl Reach {
    pub(super) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(super) fn answered(&mut self, listener: NodeId, sent: Time) {
        if self.paths.get(&listener).is_some_and(|it| it.asked_at <= sent) {
            self.paths.remove(&listener);
        }
    }

    /// Spares a healthy node a wake-up after each heartbeat.
    pub(super) fn answered_by_majority(&mut self, sent: Time) {
        if self.last_asked <= sent {
            self.rest_until(None);
        }
    }

    fn rest_until(&mut self, due: Option<Time>) {
        self.paths.values_mut().for_each(|it| it.knock = Knock::NotBefore(Time::ZERO));
        self.due = due;
    }

    fn lost(&self) -> Vec<NodeId> {
        self.paths.iter().filter(|(_, it)| it.knock == Knock::Lost).map(|(&node, _)| node).collect()
    }
}

impl Liveness {
    /// Call this before sending a heartbeat or a check. A node that has never had a lease is left out: it repeats its
    /// heartbeats quickly anyway, and in a cold start the listeners have enough connections to accept.
    pub(super) fn await_answers(&mut self, now: Time, listeners: &[NodeId]) {
        if matches!(self.me, Peer::Gateway(_)) || self.lease.until() == Time::ZERO || listeners.is_empty() {
            return;
        }
        let Some(patience) = self.view.as_ref().map(|view| self.patience(view)) else { return };
        let reach = &mut self.reach;
        for &node in listeners.iter().filter(|&&it| Peer::Node(it) != self.me) {
            reach.paths.entry(node).or_insert(Path { asked_at: now, knock: Knock::NotBefore(now) });
        }
        (reach.last_asked, reach.due) = (now, Some(reach.deadline().min(now + patience)));
    }

    /// The listener's host has accepted or refused a knock's connection.
    pub fn reached(&mut self, now: Time, listener: NodeId) {
        let Some(view) = self.wake(now) else { return };
        let rest = Knock::NotBefore(now + heartbeat_interval(&view) * RESTING_INTERVALS);
        let Some(path) = self.reach.paths.get_mut(&listener) else { return };
        match path.knock {
            Knock::Sent(_) => path.knock = rest,
            // The cut has probably healed for all of them.
            Knock::Lost if self.reach.redials_from <= now => {
                let nodes = self.reach.lost();
                self.reach.paths.values_mut().for_each(|it| it.knock = rest);
                self.reach.redials_from = now + view.settings().lease;
                self.order(LinkOrder::Redial { nodes, drops_open_links: !self.is_leased(now) });
                self.tell_control(LivenessUpdate::Reconnected);
                (self.heartbeat_at, self.may_skip) = (now, 0);
            }
            Knock::Lost | Knock::NotBefore(_) => {}
        }
    }

    pub(super) fn review_reach(&mut self, now: Time, state: &State) {
        if now < self.reach.deadline() {
            return;
        }
        let (patience, reach) = (self.patience(state), &mut self.reach);
        reach.paths.retain(|&node, _| state.is_listener(node));
        let overdue_at = |node| Some(reach.paths.get(&node).map_or(Time::NEVER, |it| it.asked_at + patience));
        let unheard_at = state.by_most_grantors(overdue_at).filter(|&at| at != Time::NEVER);
        if unheard_at.is_none_or(|at| now < at) {
            return reach.rest_until(unheard_at);
        }
        let mut knocks = Vec::new();
        for (&node, path) in reach.paths.iter_mut().filter(|(_, it)| it.asked_at + patience <= now) {
            match path.knock {
                Knock::NotBefore(at) if at <= now => {
                    path.knock = Knock::Sent(now);
                    knocks.push(node);
                }
                Knock::Sent(at) if at + patience <= now => path.knock = Knock::Lost,
                _ => {}
            }
        }
        let lost = reach.lost();
        knocks.extend(reach.turn.checked_rem(lost.len()).map(|nth| lost[nth]));
        (reach.turn, reach.due) = (reach.turn + 1, Some(now + KNOCK_GAP));
        for node in knocks {
            self.order(LinkOrder::Knock(node));
        }
    }

    fn patience(&self, state: &State) -> Duration {
        MIN_PATIENCE.max(self.hastening.round_trip() * PATIENT_ROUND_TRIPS).min(heartbeat_interval(state))
    }

    fn order(&mut self, order: LinkOrder) {
        self.outputs.push_back(LivenessOutput::Links(order));
    }
}
