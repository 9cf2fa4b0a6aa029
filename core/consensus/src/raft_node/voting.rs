//! Elections and replication, within what the voter-recovery rule allows.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_learner::log::LogId;
use paddock_learner::message::{RaftKind, RaftMessage};
use paddock_types::{NodeId, Position, Time};

use super::RaftNode;
use super::library::RaftRole;

/// The period of Raft's logical clock. A leader sends Raft's heartbeat once a tick.
const TICK: Duration = Duration::from_millis(100);
/// A voter that has not been heard for this long is not counted as running.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(450);

/// How far voter recovery lets this node take part in Raft. The `recovery` module decides, and this one
/// enforces it.
#[derive(Clone, Copy)]
pub(super) enum Participation {
    /// The node ignores every Raft message, so it neither votes nor acknowledges entries.
    Recovering,
    /// The node takes part whenever it is a voter. It votes only for a log that ends in `floor` or later, as
    /// though its own log still had the entries that it may have lost.
    Recovered { floor: LogId },
}

impl RaftNode {
    pub(crate) fn is_voter(&self) -> bool {
        self.library.is_voter()
    }

    /// Whether the voter-recovery rule lets this node vote whenever it is a voter.
    pub(crate) fn is_recovered(&self) -> bool {
        matches!(self.participation, Participation::Recovered { .. })
    }

    pub(crate) fn votes(&self) -> bool {
        self.is_voter() && self.is_recovered()
    }

    pub(crate) fn leads(&self) -> bool {
        self.library.role() == RaftRole::Leader
    }

    /// The leader, if it is this node or was heard lately.
    pub(crate) fn leader(&self, now: Time) -> Option<NodeId> {
        self.library.leader().filter(|&leader| self.hears(now, leader))
    }

    /// Whether the voter is this node or was heard lately. Only the leader hears all the voters that take
    /// part.
    pub(crate) fn hears(&self, now: Time, voter: NodeId) -> bool {
        voter == self.me || self.heard.get(&voter).is_some_and(|&at| now - at < SILENCE_TIMEOUT)
    }

    /// How far each voter has acknowledged the log. Empty unless this node leads.
    pub(crate) fn written(&self) -> BTreeMap<NodeId, Position> {
        let voters = self.voters.iter().filter(|_| self.leads());
        voters.map(|&voter| (voter, self.library.acknowledged(voter))).collect()
    }

    /// Whether the voter has answered this leader for a whole `lease`, without acknowledging an entry that it owes.
    pub(crate) fn is_stuck(&self, now: Time, voter: NodeId, lease: Duration) -> bool {
        self.leads() && self.write_progress.waited_for(now, voter) > lease
    }

    /// The floor, for as long as this node's own log is behind it.
    pub(crate) fn unmet_floor(&self) -> Option<LogId> {
        match self.participation {
            Participation::Recovered { floor } if floor > self.log().last_id() => Some(floor),
            _ => None,
        }
    }

    pub(crate) fn set_floor(&mut self, floor: LogId) {
        assert!(self.is_recovered(), "only a recovered voter has a floor");
        self.participation = Participation::Recovered { floor };
    }

    /// Lets this node vote: in terms above both `term` and its own, and for logs that end in `floor` or
    /// later.
    pub(crate) fn allow_voting(&mut self, now: Time, term: u64, floor: LogId) {
        self.raise_term(term);
        // An earlier process may have voted in this very term.
        self.library.spend_vote();
        self.participation = Participation::Recovered { floor };
        self.election_timer.expire_soon(now);
    }

    /// The node takes no part until it has recovered again.
    pub(crate) fn stop_voting(&mut self) {
        self.library.step_down(self.term());
        self.participation = Participation::Recovering;
    }

    /// Gives up an election, or the lead.
    pub(crate) fn stop_leading(&mut self) {
        if self.library.role() != RaftRole::Follower {
            self.library.step_down(self.term());
        }
    }

    /// Gives up an election or a term in which the voter's word so far could still decide something.
    pub(crate) fn stop_counting_on(&mut self, voter: NodeId) {
        if self.library.counts_on(voter) {
            self.library.step_down(self.term());
        }
    }

    pub(crate) fn raise_term(&mut self, term: u64) {
        if term > self.term() {
            self.library.step_down(term);
        }
    }

    pub(crate) fn step(&mut self, now: Time, from: NodeId, message: &RaftMessage) {
        if !self.admits(message) {
            return;
        }
        self.prepare_for(from, message);
        let before = self.term_and_vote();
        self.library.step(from, message);
        if message.term == self.term() {
            match message.kind {
                RaftKind::Append | RaftKind::Heartbeat => {
                    self.election_timer.leader_heard(now);
                    self.heard.insert(from, now);
                }
                RaftKind::AppendReply | RaftKind::HeartbeatReply => {
                    self.heard.insert(from, now);
                }
                _ => {}
            }
        }
        if self.term_and_vote() != before && self.term_and_vote().has_voted() {
            self.election_timer.voted(now);
        }
    }

    /// A message that is not admitted is dropped, which Raft cannot tell from a loss in the network.
    fn admits(&self, message: &RaftMessage) -> bool {
        let Participation::Recovered { floor } = self.participation else { return false };
        message.is_valid()
            && match message.kind {
                RaftKind::PreVote | RaftKind::Vote => {
                    LogId { term: message.log_term, position: Position(message.index) } >= floor
                }
                RaftKind::TimeoutNow => self.may_campaign(),
                _ => true,
            }
    }

    /// Paddock's three additions to the handling of a message.
    fn prepare_for(&mut self, from: NodeId, message: &RaftMessage) {
        match message.kind {
            // A pre-vote names the term after the candidate's. Whoever might grant it first adopts the
            // candidate's term, so no election is ever more than one term ahead of a majority. The recovery
            // term depends on that.
            RaftKind::PreVote if !self.library.has_recent_leader() => self.raise_term(message.term - 1),
            // The leader believes that this voter has entries which its file has lost, and the library would
            // panic. A leader never lowers what it believes of a follower within a term, so this voter ends
            // the term.
            RaftKind::Heartbeat if message.committed() > self.log().last_id().position => {
                self.raise_term(message.term + 1);
            }
            RaftKind::HeartbeatReply if self.leads() => self.library.resume_after_snapshot(from),
            _ => {}
        }
    }

    /// A candidate votes for itself, so its own log must reach its floor. And the library requires that a new
    /// leader's whole log is durable.
    fn may_campaign(&self) -> bool {
        self.votes()
            && self.unmet_floor().is_none()
            && self.library.durable() == self.log().last_id().position
    }

    /// If the link was the leader's, that process has probably ended, so the election need not wait for a
    /// timeout.
    pub(crate) fn disconnected(&mut self, now: Time, node: NodeId) {
        self.heard.remove(&node);
        if self.library.leader() == Some(node) && !self.leads() {
            self.library.step_down(self.term());
            self.election_timer.expire_soon(now);
        }
    }

    pub(crate) fn transfer_leadership(&mut self, successor: NodeId) {
        self.library.transfer_leadership(successor);
    }

    pub(crate) fn tick(&mut self, now: Time) {
        if !self.votes() {
            return;
        }
        if self.leads() {
            // Otherwise the timer would expire during the term, and a leader that transfers its leadership
            // would at once campaign against its successor.
            self.election_timer.leader_heard(now);
        }
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.library.tick();
            let mut written = self.written();
            written.retain(|&voter, _| self.hears(now, voter));
            self.write_progress.update(now, self.log().last_id().position, written);
        }
        if !self.leads() && now >= self.election_timer.due() {
            self.election_timer.expire_soon(now);
            if self.may_campaign() {
                self.library.campaign();
            }
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        match (self.votes(), self.leads()) {
            (false, _) => Time::NEVER,
            (true, true) => self.tick_at,
            (true, false) => self.tick_at.min(self.election_timer.due()),
        }
    }
}
