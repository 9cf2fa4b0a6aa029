//! Asks the voters for what the replicated state cannot say: who leads, who votes, and when each process was
//! last heard. `paddock status` shows the result, so this must work without a quorum too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{ReceivedReport, Report, Session, State};
use paddock_types::{NodeId, Peer, Position, Time};
use serde::{Deserialize, Serialize};

use crate::{Outbox, Output};

/// How long a request waits for a leader's report. After that the other voters' reports have to do.
const LEADER_TIMEOUT: Duration = Duration::from_millis(400);

/// The voters' reports, combined.
#[derive(Clone, Debug)]
pub struct QuorumStatus {
    /// `None` without a quorum.
    pub leader: Option<NodeId>,
    /// The rest describes the cluster at this position, so install the log this far before comparing it with
    /// a view.
    pub position: Position,
    /// The latest revocation that a voter who answered has applied, with or without a quorum.
    pub last_revocation: Position,
    pub voters: Vec<(NodeId, VoterState)>,
    /// How far the leader knows each voter's log to be durable. Empty without a leader.
    pub written: BTreeMap<NodeId, Position>,
    /// The voters that answered. It may leave some out if there is a leader.
    pub running: Vec<RunningVoter>,
    /// Those of them whose logs end with other voters than `voters`. A majority of those others may have gone on.
    /// Empty with a leader.
    pub know_of_other_voters: BTreeSet<NodeId>,
    /// The leader still intends to add or replace voters.
    pub voters_moving: bool,
    pub heard: Vec<Heard>,
    /// The process that asked has a lease.
    pub has_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterState {
    Voting,
    /// The voter has restarted, and cannot yet prove that its log is current (voter-recovery rule).
    Waiting,
    /// The voter does not answer, or has been unable to write its log for a lease.
    Silent,
}

/// A voter's process, as the operator sees it before forcing a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningVoter {
    pub node: NodeId,
    pub session: Session,
    /// Its log has all that it ever acknowledged, unless its drive is old.
    pub has_whole_log: bool,
}

/// A process's latest heartbeat.
#[derive(Clone, Debug)]
pub struct Heard {
    pub peer: Peer,
    /// A voter heard the heartbeat at this time or later, by the clock of the process that asked.
    pub at: Time,
    /// It was sent at most this much earlier.
    pub transit: Duration,
    pub report: Report,
}

impl Heard {
    pub fn as_of(&self, now: Time) -> ReceivedReport {
        ReceivedReport { age: now - self.at, transit: self.transit, report: self.report.clone() }
    }
}

/// One voter's reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuorumReport {
    /// The sender leads, and a majority of voters answer it.
    pub has_quorum: bool,
    pub sender: RunningVoter,
    pub position: Position,
    pub last_revocation: Position,
    /// Every voter if the sender leads, and otherwise only the sender.
    pub voters: Vec<(NodeId, VoterState)>,
    /// The voters as they would be if the sender's whole log were committed.
    pub latest_voters: BTreeSet<NodeId>,
    /// Empty unless the sender leads.
    pub written: BTreeMap<NodeId, Position>,
    pub voters_moving: bool,
    /// Each process's latest heartbeat, with its age. This is large, so it is empty if another voter leads.
    pub heard: Vec<(Peer, ReceivedReport)>,
}

/// This process's open requests, oldest first.
#[derive(Default)]
pub(crate) struct StatusRequests(VecDeque<StatusRequest>);

struct StatusRequest {
    asked: Time,
    reports: BTreeMap<NodeId, QuorumReport>,
}

impl StatusRequests {
    pub(crate) fn begin(&mut self, now: Time) {
        self.0.push_back(StatusRequest { asked: now, reports: BTreeMap::new() });
    }

    /// A reply to one request is fresh enough for every earlier request too.
    pub(crate) fn add(&mut self, from: NodeId, asked: Time, report: &QuorumReport) {
        for request in self.0.iter_mut().filter(|request| request.asked <= asked) {
            request.reports.insert(from, report.clone());
        }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, has_lease: bool, outbox: &mut Outbox) {
        while let Some(request) = self.0.front()
            && (request.leader().is_some() || now >= request.asked + LEADER_TIMEOUT)
        {
            outbox.push(Output::QuorumStatus(Arc::new(request.combine(state, has_lease))));
            self.0.pop_front();
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |request| request.asked + LEADER_TIMEOUT)
    }
}

impl StatusRequest {
    fn leader(&self) -> Option<(NodeId, &QuorumReport)> {
        self.reports.iter().find(|(_, report)| report.has_quorum).map(|(&leader, report)| (leader, report))
    }

    /// A leader's report is complete. Without one, each voter speaks for itself, and the heartbeats are those
    /// of the voter that has heard the most processes.
    fn combine(&self, state: &State, has_lease: bool) -> QuorumStatus {
        let senders = self.reports.values().map(|report| report.sender);
        let running = senders.filter(|sender| state.is_voter(sender.node)).collect();
        if let Some((leader, report)) = self.leader() {
            return QuorumStatus {
                leader: Some(leader),
                position: report.position,
                last_revocation: report.last_revocation,
                voters: report.voters.clone(),
                written: report.written.clone(),
                running,
                know_of_other_voters: BTreeSet::new(),
                voters_moving: report.voters_moving,
                heard: self.heard(report),
                has_lease,
            };
        }
        let own_state =
            |voter| self.reports.get(&voter)?.voters.iter().find(|(node, _)| *node == voter).copied();
        let voters = BTreeSet::from_iter(state.voters());
        let differing = self.reports.iter().filter(|(_, report)| report.latest_voters != voters);
        let fullest = self.reports.values().max_by_key(|report| report.heard.len());
        QuorumStatus {
            leader: None,
            position: state.position(),
            last_revocation: self
                .reports
                .values()
                .map(|report| report.last_revocation)
                .max()
                .unwrap_or_default(),
            voters: state
                .voters()
                .map(|voter| own_state(voter).unwrap_or((voter, VoterState::Silent)))
                .collect(),
            written: BTreeMap::new(),
            running,
            know_of_other_voters: differing.map(|(&voter, _)| voter).collect(),
            voters_moving: fullest.is_some_and(|report| report.voters_moving),
            heard: fullest.map(|report| self.heard(report)).unwrap_or_default(),
            has_lease,
        }
    }

    /// The voter replied after it was asked, so counting an age back from the request errs on the early side.
    fn heard(&self, report: &QuorumReport) -> Vec<Heard> {
        let heard = |&(peer, ref received): &(Peer, ReceivedReport)| {
            // This process's clock cannot name a time before its start.
            let age = received.age.min(self.asked - Time::ZERO);
            let at = Time::ZERO + ((self.asked - Time::ZERO) - age);
            Heard { peer, at, transit: received.greatest_age() - age, report: received.report.clone() }
        };
        report.heard.iter().map(heard).collect()
    }
}
