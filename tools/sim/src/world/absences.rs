//! The simulator's own record of who was away and which voters restarted.
//!
//! Condition 4 of promise 7 is judged from this record. It must not ask the state which copies are unverified,
//! because a cluster that failed to wait would then excuse its own stale reads.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Departure, Event, Member, MemberState, Session, State, View};
use paddock_types::{NodeId, Time};

use super::World;
use crate::host::HostId;

#[derive(Debug, Default)]
pub(super) struct Absences {
    /// Since when the cluster has known that each node is missing writes, until it is `Up` again.
    behind_since: BTreeMap<NodeId, Time>,
    /// When each process started, and when it stopped.
    starts: BTreeMap<Session, Time>,
    stops: BTreeMap<Session, Time>,
    /// For each process of a node, when the network last delivered one of its heartbeats to each voter's process.
    heartbeats: BTreeMap<Session, BTreeMap<Session, Time>>,
    /// The processes whose departure was logged together with a mark, and until when that mark's author had heard them.
    final_marks: BTreeMap<Session, Time>,
    /// The processes that said, as they returned, that the voters remembered their predecessor.
    remembered: BTreeSet<Session>,
    /// A node, and another that returned without its data when the first may have needed it as a verifier.
    lost_verifiers: BTreeSet<(NodeId, NodeId)>,
    /// A node's last serving process, and another node that returned from a blackout without its data before that one did.
    losses_while_down: BTreeSet<(Session, NodeId)>,
}

impl World {
    pub(super) fn note_start(&mut self, session: Session) {
        self.absences.starts.insert(session, self.now());
    }

    pub(super) fn note_stop(&mut self, host: HostId) {
        self.absences.stops.insert(self.session_of(host), self.now());
    }

    pub(super) fn note_heartbeat(&mut self, of: Session, to: HostId) {
        let (voter, now) = (self.session_of(to), self.now());
        self.absences.heartbeats.entry(of).or_default().insert(voter, now);
    }

    fn session_of(&self, host: HostId) -> Session {
        *self.host(host).sessions.last().expect("it has run")
    }

    /// When the process was last heard by one of the voters' processes that `counts` picks.
    fn last_heard(&self, session: Session, counts: impl Fn(Session) -> bool) -> Option<Time> {
        let voters = self.absences.heartbeats.get(&session)?;
        voters.iter().filter(|&(&voter, _)| counts(voter)).map(|(_, &at)| at).max()
    }

    fn leads(&self, voter: Session) -> bool {
        self.nodes().any(|(host, node)| {
            let process = self.host(host).process.as_ref();
            process.is_some_and(|it| it.control.leader() == Some(node)) && self.session_of(host) == voter
        })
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
            Event::Leave { node, return_epoch, cause, mark: Some(_) } => {
                let is_current = |it: &&Member| it.return_epoch == return_epoch && it.state.is_present();
                let Some(member) = earlier.member(node).filter(is_current) else { return };
                let heard_until = match cause {
                    Departure::Goodbye => Some(self.now()),
                    Departure::Gone => self.last_heard(member.session, |voter| self.leads(voter)),
                };
                self.absences.final_marks.extend(heard_until.map(|until| (member.session, until)));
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

    /// Whether the drive with which the node returns was checked against no heartbeat from just before `time`, or later.
    ///
    /// A voter's word that it remembers the node is not enough. The network must have delivered such a heartbeat to a
    /// process that could still tell the returning one, or to the leader that logged the node's departure.
    pub(super) fn is_forgotten(&self, node: NodeId, time: Time, earlier: &State, head: &State) -> bool {
        let Some((was, is)) = earlier.member(node).zip(head.member(node)) else { return false };
        let Absences { starts, stops, final_marks, remembered, .. } = &self.absences;
        let could_tell = |voter| stops.get(&voter).is_none_or(|&stop| stop > starts[&is.session]);
        let by_voters = self.last_heard(was.session, could_tell).filter(|_| remembered.contains(&is.session));
        let heard = by_voters.max(final_marks.get(&was.session).copied());
        // Promise 7 allows a lease and a half, by clocks that may be slow.
        was.session != is.session && heard.is_none_or(|heard| time - heard > self.lease() * 13 / 8)
    }

    /// The node has returned without some of its data. After a blackout, or while another node is not `Up`, that
    /// may leave the other's drive with nobody to verify it.
    pub(super) fn note_return_with_loss(&mut self, node: NodeId, earlier: &State, head: &View) {
        let is_remembered =
            head.member(node).is_some_and(|it| self.absences.remembered.contains(&it.session));
        for (other, member) in earlier.members() {
            let is_up = member.state == MemberState::Up && !has_left_first(other, node, earlier, head);
            let host = self.host(self.host_of(other));
            let is_serving = host.is_running() && host.sessions.last() == Some(&member.session);
            // A node becomes `Up` without waiting for a copy whose verifier is `Out`.
            let was_waiting = earlier.unverified_copies().any(|(of, _, by)| (of, by) == (other, node));
            if was_waiting || !is_remembered || !is_serving || !is_up {
                self.absences.lost_verifiers.insert((other, node));
            }
            if !is_serving && self.is_forgotten(node, Time::ZERO, earlier, head) {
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

/// Whether the departure of `other` was ordered just before the return of `node`, between these two states.
fn has_left_first(other: NodeId, node: NodeId, earlier: &State, head: &View) -> bool {
    let session = head.member(node).map(|member| member.session);
    let entries = head.entries_after(earlier.position());
    let events = entries.iter().flat_map(|entry| &entry.proposals).map(|proposal| &proposal.event);
    let mut before_return = events
        .take_while(|event| !matches!(event, Event::Arrive(arrival) if Some(arrival.session) == session));
    !head.is_present(other)
        && before_return.any(|event| matches!(*event, Event::Leave { node, .. } if node == other))
}
