//! The simulator's own record of who was away and which voters restarted.
//!
//! Condition 4 of promise 7 is judged from this record. It must not ask the state which copies are unverified,
//! because a cluster that failed to wait would then excuse its own stale reads.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Event, MemberState, Session, State};
use paddock_types::{NodeId, Time};

use super::World;
use crate::host::HostId;

#[derive(Debug, Default)]
pub(super) struct Absences {
    /// Since when the cluster has known that each node is missing writes, until it is `Up` again.
    behind_since: BTreeMap<NodeId, Time>,
    /// The voters' processes that were running when each process started, and when it stopped.
    voters_at_start: BTreeMap<Session, BTreeSet<Session>>,
    voters_at_stop: BTreeMap<Session, BTreeSet<Session>>,
    /// When each process started, and on which host.
    starts: BTreeMap<Session, (HostId, Time)>,
    /// When a process's last delayed heartbeat reaches each host.
    delayed_heartbeats: BTreeMap<(Session, HostId), Time>,
    /// The processes whose departure was logged together with a mark.
    left_a_mark: BTreeSet<Session>,
    /// The processes that a voter told, as they returned, that it remembered their predecessor.
    remembered: BTreeSet<Session>,
    /// A node, and another that returned without its data when the first may have needed it as a verifier.
    lost_verifiers: BTreeSet<(NodeId, NodeId)>,
    /// A node's last serving process, and another node that returned from a blackout without its data before that one did.
    losses_while_down: BTreeSet<(Session, NodeId)>,
}

impl World {
    pub(super) fn note_start(&mut self, host: HostId, session: Session) {
        self.absences.starts.insert(session, (host, self.now()));
        self.absences.voters_at_start.insert(session, self.running_voters());
    }

    pub(super) fn note_stop(&mut self, host: HostId) {
        let session = *self.host(host).sessions.last().expect("it has run");
        self.absences.voters_at_stop.insert(session, self.running_voters());
    }

    pub(super) fn note_delayed_heartbeat(&mut self, from: HostId, to: HostId, due: Time) {
        let Some(&session) = self.host(from).sessions.last() else { return };
        let last = self.absences.delayed_heartbeats.entry((session, to)).or_insert(due);
        *last = due.max(*last);
    }

    /// Whether a delayed heartbeat of the process has reached this process of a voter.
    fn has_reached_late(&self, session: Session, voter: Session) -> bool {
        let (host, started) = self.absences.starts[&voter];
        let due = self.absences.delayed_heartbeats.get(&(session, host));
        due.is_some_and(|due| (started..=self.now()).contains(due))
    }

    fn running_voters(&self) -> BTreeSet<Session> {
        let voters =
            self.nodes().filter(|&(host, node)| self.host(host).is_running() && self.head().is_seat(node));
        voters.filter_map(|(host, _)| self.host(host).sessions.last().copied()).collect()
    }

    /// Call this after the epoch's returns have been judged.
    pub(super) fn follow_absences(&mut self, earlier: &State, head: &State) {
        let now = self.now();
        for (node, member) in head.members() {
            if member.state == MemberState::Up {
                self.absences.behind_since.remove(&node);
            } else if earlier.is_present(node) && !member.state.is_present() {
                self.absences.behind_since.entry(node).or_insert(now);
            }
        }
    }

    pub(super) fn note_absence(&mut self, earlier: &State, head: &State, event: &Event) {
        match *event {
            Event::Leave { node, mark: Some(_), .. } => {
                self.absences.left_a_mark.extend(earlier.member(node).map(|member| member.session));
            }
            // A node that restarts while the cluster runs on misses writes, even if it is never reported gone.
            Event::Arrive(ref arrival) if arrival.is_remembered && arrival.heard.is_some() => {
                let (node, now) = (NodeId::of(&arrival.name), self.now());
                let returns = earlier.member(node).zip(head.member(node));
                if returns.is_some_and(|(was, is)| was.return_epoch != is.return_epoch) {
                    self.absences.behind_since.entry(node).or_insert(now);
                    self.absences.remembered.insert(arrival.session);
                }
            }
            _ => {}
        }
    }

    /// Whether the node was known to be away or catching up at `time`, and has not been `Up` since.
    pub(super) fn was_known_behind(&self, node: NodeId, time: Time) -> bool {
        self.absences.behind_since.get(&node).is_some_and(|&since| since < time)
    }

    /// Whether every voter that heard the node has restarted before this return, and none logged its last mark.
    pub(super) fn is_forgotten(&self, node: NodeId, earlier: &State, head: &State) -> bool {
        let Some((was, is)) = earlier.member(node).zip(head.member(node)) else { return false };
        let Absences { voters_at_start, voters_at_stop, left_a_mark, .. } = &self.absences;
        let voters = voters_at_stop.get(&was.session).zip(voters_at_start.get(&is.session));
        // A heartbeat may be delivered after its sender has died, to a voter that has restarted since.
        let sessions = &self.host(self.host_of(node)).sessions;
        // If a process that never returned ran in between, the voter's word is not enough: it may have heard only that.
        let has_reached = |&voter: &Session| self.has_reached_late(was.session, voter);
        let was_heard_late = self.absences.remembered.contains(&is.session)
            && (sessions.windows(2).any(|pair| pair == [was.session, is.session])
                || voters.is_some_and(|(_, after)| after.iter().any(has_reached)));
        was.session != is.session
            && !was_heard_late
            && !left_a_mark.contains(&was.session)
            && voters.is_some_and(|(before, after)| before.is_disjoint(after))
    }

    /// The node has returned without some of its data. After a blackout, or while another node is not `Up`, that
    /// may leave the other's drive with nobody to verify it.
    pub(super) fn note_return_with_loss(&mut self, node: NodeId, earlier: &State, head: &State) {
        let is_remembered =
            head.member(node).is_some_and(|it| self.absences.remembered.contains(&it.session));
        for (other, member) in earlier.members() {
            let host = self.host(self.host_of(other));
            let is_serving = host.is_running() && host.sessions.last() == Some(&member.session);
            // A node becomes `Up` without waiting for a copy whose verifier is `Out`.
            let was_waiting = earlier.unverified_copies().any(|(of, _, by)| (of, by) == (other, node));
            if was_waiting || !is_remembered || !is_serving || member.state != MemberState::Up {
                self.absences.lost_verifiers.insert((other, node));
            }
            if !is_serving && self.is_forgotten(node, earlier, head) {
                self.absences.losses_while_down.insert((member.session, node));
            }
        }
    }

    /// Whether `partner` returned from a blackout without its data while the node, which returns now, was still down.
    pub(super) fn has_returned_first_with_loss(
        &self,
        partner: NodeId,
        node: NodeId,
        earlier: &State,
    ) -> bool {
        earlier
            .member(node)
            .is_some_and(|it| self.absences.losses_while_down.contains(&(it.session, partner)))
    }

    /// Whether `verifier` has lost data at a time when the node may have needed it to verify its drive.
    pub(crate) fn may_have_lost_verifier(&self, node: NodeId, verifier: NodeId) -> bool {
        self.absences.lost_verifiers.contains(&(node, verifier))
    }
}
