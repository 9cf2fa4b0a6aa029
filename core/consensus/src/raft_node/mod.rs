//! The total order: the Raft library, and all that is needed to drive it.
//!
//! Every process has an [`Order`], and keeps its log there. On most it only ever learns committed
//! entries from others. So taking a voter needs no learner phase and no transfer: the log is there already.
//! The voters are whatever the installed state says that the voters are, and change one at a time, but for the first two that join the founder.

mod election;
mod log;
mod message;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{Entry, Event, Proposal, State};
use paddock_types::{NodeId, Position, Time};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, HardState};
use raft::{INVALID_ID, Raft, RaftState, StateRole};
use serde::{Deserialize, Serialize};

use self::election::ElectionTimer;
pub(crate) use self::log::{Log, Tip};
use self::log::{RaftStore, outline};
pub(crate) use self::message::RaftMessage;
use crate::{Config, Tuning};

/// A leader heartbeats once a tick.
const TICK: Duration = Duration::from_millis(100);
/// For this long a voter stands by a silent leader, and a leader by a silent majority.
const LOYAL_TICKS: usize = 6;

/// How many times its usual bounds the log may reach while a snapshot is being fetched.
const FETCH_ALLOWANCE: usize = 16;

pub(crate) struct Order {
    raft: Raft<RaftStore>,
    tuning: Tuning,
    voters: Vec<NodeId>,
    /// `None` until the voter-recovery rule lets this process vote; then the oldest log that it may vote for.
    floor: Option<Tip>,
    election: ElectionTimer,
    tick_at: Time,
    /// When each voter last spoke as leader or answered this one as leader.
    heard: BTreeMap<NodeId, Time>,
    outgoing: Vec<(NodeId, RaftMessage)>,
}

/// Raft's term, and the vote given in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub(crate) term: u64,
    pub(crate) vote: u64,
}

impl Ballot {
    pub(crate) fn at_least(self, term: u64) -> Self {
        if term > self.term { Self { term, vote: INVALID_ID } } else { self }
    }
}

/// How far a voter's disk has come. Comparing watermarks reveals a disk that was rolled back (voter-recovery rule).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogWatermark {
    pub(crate) term: u64,
    pub(crate) tip: Tip,
}

impl LogWatermark {
    pub(crate) fn covers(self, earlier: Self) -> bool {
        self.term >= earlier.term && self.tip >= earlier.tip
    }

    /// The least watermark that covers both.
    pub(crate) fn join(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), tip: self.tip.max(other.tip) }
    }
}

impl Order {
    /// `state` is what the committed part of the log implies.
    pub(crate) fn new(config: &Config, log: Log, ballot: Ballot, state: &State) -> Self {
        // A gateway's id is none that a node can have, so it is never a voter.
        let id = config.node().map_or(u64::MAX, raft_id);
        Self {
            raft: start_raft(id, log, ballot, state, &config.tuning),
            tuning: config.tuning,
            voters: state.voters().collect(),
            floor: None,
            election: ElectionTimer::new(config.session.0),
            tick_at: Time::ZERO,
            heard: BTreeMap::new(),
            outgoing: Vec::new(),
        }
    }

    pub(crate) fn log(&self) -> &Log {
        &self.raft.store().log
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log {
        &mut self.raft.mut_store().log
    }

    pub(crate) fn ballot(&self) -> Ballot {
        Ballot { term: self.raft.term, vote: self.raft.vote }
    }

    pub(crate) fn watermark(&self) -> LogWatermark {
        LogWatermark { term: self.raft.term, tip: self.log().tip() }
    }

    pub(crate) fn committed(&self) -> Position {
        Position(self.raft.raft_log.committed)
    }

    /// The voters as they would be if the whole log were committed, unless they are the present ones.
    pub(crate) fn coming_voters(&self) -> Option<Vec<NodeId>> {
        let mut voters = self.voters.clone();
        let open = self.log().slice(self.committed(), self.log().tip().position, usize::MAX);
        for proposal in open.flat_map(|entry| &entry.proposals) {
            match proposal.event {
                Event::AddVoter(node) if !voters.contains(&node) => voters.push(node),
                Event::RemoveVoter(node) => voters.retain(|&voter| voter != node),
                _ => {}
            }
        }
        (voters != self.voters).then_some(voters)
    }

    /// Takes in an entry that another node knows to be committed, if it is the next one.
    pub(crate) fn learn(&mut self, entry: &Arc<Entry>) {
        let previous = self.raft.raft_log.committed;
        if entry.position.0 != previous + 1 {
            return;
        }
        let is_new = !self.raft.raft_log.match_term(entry.position.0, entry.term);
        // Neither a leader's log nor a candidate's may change under it.
        if entry.term > self.raft.term || (is_new && self.raft.state != StateRole::Follower) {
            self.raft.become_follower(entry.term.max(self.raft.term), INVALID_ID);
        }
        let log = &mut self.raft.raft_log;
        let previous_term = log.term(previous).expect("the log reaches back to its last committed entry");
        log.maybe_append(previous, previous_term, entry.position.0, &[outline(entry)]);
        self.absorb(std::slice::from_ref(entry));
    }

    /// Takes in a committed snapshot that ends at `tip`. Returns false if the log has those entries
    /// already: they are then committed one by one, and what follows them, which may have been
    /// acknowledged, is kept.
    pub(crate) fn skip_to(&mut self, tip: Tip, state: &State) -> bool {
        if self.raft.raft_log.match_term(tip.position.0, tip.term) {
            self.raft.raft_log.commit_to(tip.position.0);
            return false;
        }
        let ballot = self.ballot().at_least(tip.term);
        self.raft = start_raft(self.raft.id, Log::new(tip), ballot, state, &self.tuning);
        self.voters = state.voters().collect();
        true
    }

    /// Must follow each entry's installation, before anything else is done.
    pub(crate) fn installed(&mut self, now: Time, state: &State) {
        if state.voters().eq(self.voters.iter().copied()) {
            return;
        }
        let was_voter = self.is_voter();
        let before = std::mem::replace(&mut self.voters, state.voters().collect());
        let added = state
            .voters()
            .filter(|voter| !before.contains(voter))
            .map(|voter| (voter, ConfChangeType::AddNode));
        let removed = before
            .iter()
            .filter(|&&voter| !state.is_voter(voter))
            .map(|&voter| (voter, ConfChangeType::RemoveNode));
        for (voter, change_type) in added.chain(removed) {
            let change = ConfChangeSingle { change_type, node_id: raft_id(voter), ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one voter always stays");
        }
        // Votes gathered among the former voters must not be counted among these.
        let campaigns = matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate);
        if campaigns || !self.is_voter() {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        } else if !was_voter {
            self.election.leader_heard(now);
        }
        self.heard.retain(|voter, _| state.is_voter(*voter));
        self.absorb(&[]);
    }

    /// The log is durable up to `tip`.
    pub(crate) fn persisted(&mut self, tip: Tip) {
        self.raft.on_persist_entries(tip.position.0, tip.term);
        self.absorb(&[]);
    }

    /// Forgets old entries. Everything committed must have been installed.
    ///
    /// Those after a snapshot that is being `fetched` stay for much longer. Otherwise a slow fetch would
    /// end with the log out of reach again, every time.
    pub(crate) fn trim(&mut self, fetched: Option<Position>) {
        let done = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
        self.raft.commit_apply(done);
        let Tuning { log_entries, log_bytes, .. } = self.tuning;
        let done = Position(done);
        self.log_mut().trim(fetched.map_or(done, |fetched| fetched.min(done)), log_entries, log_bytes);
        self.log_mut().trim(done, log_entries * FETCH_ALLOWANCE, log_bytes * FETCH_ALLOWANCE);
    }

    /// Whether this voter leads and has nothing in flight. One entry at a time makes batches grow with
    /// the load, and is also what makes a change of voters safe.
    pub(crate) fn can_append(&self) -> bool {
        self.leads() && self.raft.lead_transferee.is_none() && self.committed() == self.log().tip().position
    }

    pub(crate) fn append(&mut self, proposals: Vec<Proposal>) {
        assert!(self.can_append(), "only a leader with nothing in flight appends");
        let entry = Entry { position: self.committed().next(), term: self.raft.term, proposals };
        assert!(self.raft.append_entry(&mut [outline(&entry)]), "no limit is set on uncommitted entries");
        self.absorb(&[Arc::new(entry)]);
        self.raft.bcast_append();
        self.absorb(&[]);
    }

    pub(crate) fn take_outgoing(&mut self) -> Vec<(NodeId, RaftMessage)> {
        std::mem::take(&mut self.outgoing)
    }

    /// Moves the library's new entries into the log, with their contents, and collects its messages.
    fn absorb(&mut self, contents: &[Arc<Entry>]) {
        let new: Vec<_> =
            self.raft.raft_log.unstable_entries().iter().map(|new| (new.index, new.term)).collect();
        for &(index, term) in &new {
            let entry = match contents.binary_search_by_key(&index, |entry| entry.position.0) {
                Ok(found) => contents[found].clone(),
                // The empty entry with which a leader begins its term.
                Err(_) => Arc::new(Entry { position: Position(index), term, proposals: Vec::new() }),
            };
            self.log_mut().put(entry);
        }
        if let Some(&(index, term)) = new.last() {
            self.raft.raft_log.stable_entries(index, term);
        }
        for message in std::mem::take(&mut self.raft.msgs) {
            self.outgoing.push((node_of(message.to), RaftMessage::from_library(&message, self.log())));
        }
    }
}

fn start_raft(id: u64, log: Log, ballot: Ballot, state: &State, tuning: &Tuning) -> Raft<RaftStore> {
    let commit = state.position().0;
    let initial = RaftState {
        hard_state: HardState { term: ballot.term, vote: ballot.vote, commit, ..Default::default() },
        conf_state: ConfState::from((state.voters().map(raft_id), [])),
    };
    let config = raft::Config {
        id,
        applied: commit,
        pre_vote: true,
        check_quorum: true,
        heartbeat_tick: 1,
        election_tick: LOYAL_TICKS,
        // The library's own election timer never fires; see `ElectionTimer`.
        min_election_tick: usize::MAX - 1,
        max_election_tick: usize::MAX,
        max_size_per_msg: raft::NO_LIMIT,
        max_inflight_msgs: 8,
        ..Default::default()
    };
    let store = RaftStore { log, initial, batch_bytes: tuning.batch_bytes };
    Raft::new(&config, store, &slog::Logger::root(slog::Discard, slog::o!())).expect("the settings are valid")
}

/// The library reserves zero.
fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn node_of(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1).try_into().expect("only nodes speak Raft"))
}
