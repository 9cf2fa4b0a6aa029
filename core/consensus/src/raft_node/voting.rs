//! A voter's part in the order: elections and replication, within what the voter-recovery rule allows.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};

use super::message::Kind;
use super::{LOYAL_TICKS, Order, RaftMessage, TICK, Tip, node_of, raft_id};

/// A voter that was heard this lately is taken to be running.
const LATELY: Duration = Duration::from_millis(450);

impl Order {
    pub(crate) fn is_voter(&self) -> bool {
        self.raft.promotable()
    }

    /// Whether the voter-recovery rule lets this process vote whenever it has a voter.
    pub(crate) fn is_cleared(&self) -> bool {
        self.floor.is_some()
    }

    pub(crate) fn votes(&self) -> bool {
        self.is_voter() && self.is_cleared()
    }

    pub(crate) fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// The leader, if it is this voter or was heard lately.
    pub(crate) fn leader(&self, now: Time) -> Option<NodeId> {
        let leader = (self.raft.leader_id != INVALID_ID).then(|| node_of(self.raft.leader_id));
        leader.filter(|&leader| self.hears(now, leader))
    }

    /// On the leader: whether the voter takes part.
    pub(crate) fn hears(&self, now: Time, voter: NodeId) -> bool {
        raft_id(voter) == self.raft.id || self.heard.get(&voter).is_some_and(|&at| now - at < LATELY)
    }

    /// The oldest log that this voter votes for, if that is newer than its own.
    pub(crate) fn unmet_floor(&self) -> Option<Tip> {
        self.floor.filter(|&floor| floor > self.log().tip())
    }

    pub(crate) fn set_floor(&mut self, floor: Tip) {
        assert!(self.is_cleared(), "only a cleared voter has a floor");
        self.floor = Some(floor);
    }

    /// Lets this process vote: in terms above `term` and its own, and for logs as new as `floor`.
    pub(crate) fn clear(&mut self, now: Time, term: u64, floor: Tip) {
        self.raise_term(term);
        if self.raft.vote == INVALID_ID {
            // It may have voted in this term and forgotten. A vote for itself is one that nobody counts.
            self.raft.vote = self.raft.id;
        }
        self.floor = Some(floor);
        self.election.hurry(now);
    }

    pub(crate) fn raise_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
    }

    pub(crate) fn step(&mut self, now: Time, from: NodeId, message: &RaftMessage) {
        if !self.admits(message) {
            return;
        }
        self.prepare_for(from, message);
        let ballot = self.ballot();
        self.raft.step(message.to_library(raft_id(from), self.raft.id)).expect("only proposals can fail");
        if message.term == self.raft.term {
            match message.kind {
                Kind::Append | Kind::Heartbeat => {
                    self.election.leader_heard(now);
                    self.heard.insert(from, now);
                }
                Kind::AppendReply | Kind::HeartbeatReply => drop(self.heard.insert(from, now)),
                _ => {}
            }
        }
        if self.ballot() != ballot && self.raft.vote != INVALID_ID {
            self.election.voted(now);
        }
        self.absorb(&message.entries);
    }

    fn admits(&self, message: &RaftMessage) -> bool {
        let Some(floor) = self.floor.filter(|_| message.is_valid()) else { return false };
        match message.kind {
            Kind::PreVote | Kind::Vote => {
                Tip { term: message.log_term, position: Position(message.index) } >= floor
            }
            Kind::TakeOver => self.may_stand(),
            _ => true,
        }
    }

    fn prepare_for(&mut self, from: NodeId, message: &RaftMessage) {
        let loyal = self.raft.leader_id != INVALID_ID && self.raft.election_elapsed < LOYAL_TICKS;
        let (base, tip) = (self.log().base().0, self.log().tip().position.0);
        match message.kind {
            // So no candidate is ever more than one term ahead of a majority, which `restart` relies on.
            Kind::PreVote if !loyal => self.raise_term(message.term - 1),
            // The leader counts on entries that this disk has lost. Only a new term makes it forget that.
            Kind::Heartbeat if message.commit > tip => self.raise_term(message.term + 1),
            // The voter needed compacted entries, and may have fetched a snapshot by now.
            Kind::HeartbeatReply if self.leads() => {
                let progress = self.raft.mut_prs().get_mut(raft_id(from));
                if let Some(progress) = progress.filter(|progress| progress.next_idx <= base) {
                    progress.become_probe();
                    progress.next_idx = base + 1;
                }
            }
            _ => {}
        }
    }

    /// The library requires a new leader's log to be durable.
    fn may_stand(&self) -> bool {
        self.votes()
            && self.unmet_floor().is_none()
            && self.raft.raft_log.persisted == self.log().tip().position.0
    }

    /// The leader's process has probably ended, so there is no reason to wait for it.
    pub(crate) fn disconnected(&mut self, now: Time, node: NodeId) {
        self.heard.remove(&node);
        if self.raft.leader_id == raft_id(node) && !self.leads() {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.election.hurry(now);
        }
    }

    pub(crate) fn hand_over(&mut self, successor: NodeId) {
        self.command(MessageType::MsgTransferLeader, raft_id(successor));
    }

    pub(crate) fn tick(&mut self, now: Time) {
        if !self.votes() {
            return;
        }
        if self.leads() {
            // Otherwise a leader that hands over would at once stand against its successor.
            self.election.leader_heard(now);
        }
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.raft.tick();
            self.absorb(&[]);
        }
        if !self.leads() && now >= self.election.due() {
            self.election.hurry(now);
            if self.may_stand() {
                self.command(MessageType::MsgHup, self.raft.id);
            }
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        match (self.votes(), self.leads()) {
            (false, _) => Time::NEVER,
            (true, true) => self.tick_at,
            (true, false) => self.tick_at.min(self.election.due()),
        }
    }

    fn command(&mut self, msg_type: MessageType, from: u64) {
        self.raft.step(Message { msg_type, from, ..Default::default() }).expect("only proposals can fail");
        self.absorb(&[]);
    }
}
