//! Asks the other voters how far their logs have come, and works out what their replies prove.
//!
//! Any vote or committed entry that the restarted voter X has forgotten involved a majority. So X needs
//! replies from enough *other* voters to meet every majority: both others out of three voters, or three
//! others out of five. It asks them in two rounds.
//!
//! 1. The first replies bound the terms in which X can have voted. No election is more than one term ahead of
//!    a majority (see `RaftNode::prepare_for`), so the bound is one above the highest term in the replies.
//!    This is the *recovery term*.
//! 2. X asks again, and each voter moves to the recovery term before it replies. The newest log among these
//!    replies is the *floor*.
//!
//! One round would not do. Suppose that of five voters, the leader L sends an entry only to X, gets X's
//! acknowledgement and is paused. X is wiped, and hears the other three, none of which has the entry. L
//! wakes, reaches one of those three, and commits the entry with X's forgotten acknowledgement as the third.
//! X and the last two then elect a leader without the entry. The second round prevents this, because voters
//! that have moved to the recovery term reject L's appends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_learner::log::{LogId, LogWatermark};
use paddock_learner::message::{FinalWatermarks, RecoveryReply, RecoveryRequest, Statement};
use paddock_learner::{Outbox, Output, majority};
use paddock_membership::{Session, State};
use paddock_types::{NodeId, Position, Time};

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// An old reply is still true. But its sender may be gone, and with it the only log that reaches the floor.
const MAX_REPLY_AGE: Duration = Duration::from_secs(2);

/// A survey is about one set of installed voters. If those change, a new survey begins.
pub(super) struct Survey {
    me: NodeId,
    voters: Vec<NodeId>,
    /// Other sets of voters that include this node, and that may be in force. Each comes from a change that
    /// ends some voter's log, and that may have been committed without that voter's knowledge.
    pending_voters: Vec<Vec<NodeId>>,
    round: Round,
    /// Each node's latest reply, and when it came.
    replies: BTreeMap<NodeId, (Time, RecoveryReply)>,
    ask_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    First,
    Second { recovery_term: u64 },
}

/// The limits within which a voter can vote safely, whatever it has forgotten.
pub(super) struct Proof {
    pub(super) recovery_term: u64,
    pub(super) floor: LogId,
}

impl Survey {
    pub(super) fn new(me: NodeId, state: &State, now: Time) -> Self {
        let voters = state.voters().collect();
        Self {
            me,
            voters,
            pending_voters: Vec::new(),
            round: Round::First,
            replies: BTreeMap::new(),
            ask_at: now,
        }
    }

    pub(super) fn is_about(&self, state: &State) -> bool {
        state.voters().eq(self.voters.iter().copied())
    }

    pub(super) fn is_sole_voter(&self) -> bool {
        self.voters.len() == 1
    }

    /// A sole voter asks its contacts by address, and so does not know who will reply.
    pub(super) fn expects(&self, from: NodeId) -> bool {
        self.is_sole_voter() || self.other_voters().contains(&from)
    }

    pub(super) fn add(&mut self, now: Time, from: NodeId, reply: RecoveryReply) {
        self.replies.insert(from, (now, reply));
    }

    /// Drops old replies, and collects the pending changes of voters from the other replies and this node's
    /// own log.
    pub(super) fn refresh(&mut self, now: Time, own_pending_voters: Option<Vec<NodeId>>) {
        self.replies.retain(|_, (at, _)| now - *at < MAX_REPLY_AGE);
        let reported = self.replies().filter_map(|reply| reply.pending_voters.clone());
        self.pending_voters = reported
            .chain(own_pending_voters)
            .filter(|voters| voters.len() > 1 && voters.contains(&self.me))
            .collect();
    }

    pub(super) fn ask(
        &mut self,
        now: Time,
        session: Session,
        committed: Position,
        contacts: &BTreeSet<String>,
        outbox: &mut Outbox,
    ) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + REQUEST_INTERVAL;
        let recovery_term = match self.round {
            Round::First => None,
            Round::Second { recovery_term } => Some(recovery_term),
        };
        let request = Statement::RecoveryRequest(RecoveryRequest { session, recovery_term, committed });
        for voter in self.other_voters() {
            outbox.send_to_node(voter, request.clone());
        }
        if self.is_sole_voter() {
            for address in contacts {
                outbox.push(Output::Contact { address: address.clone(), message: request.clone().into() });
            }
        }
    }

    /// Begins the second round, if the first has enough replies. `stopped` stands in for voters that cannot
    /// reply.
    pub(super) fn try_second_round(&mut self, now: Time, recovery_term: u64, stopped: &FinalWatermarks) {
        if self.round == Round::First && self.meets_every_majority(stopped, 0) {
            self.round = Round::Second { recovery_term };
            self.ask_at = now;
        }
    }

    /// `Some` once the second round has enough replies. A stopped voter need not move to the recovery term,
    /// because it accepts no appends at all.
    pub(super) fn proof(&self, stopped: &FinalWatermarks) -> Option<Proof> {
        let Round::Second { recovery_term } = self.round else { return None };
        if !self.meets_every_majority(stopped, recovery_term) {
            return None;
        }
        let moved = self.watermarks().filter(|watermark| watermark.term >= recovery_term);
        let logs = moved.chain(stopped.values().copied()).map(|watermark| watermark.last);
        Some(Proof { recovery_term, floor: logs.max().expect("a majority cannot be met by nobody") })
    }

    /// The attested final watermarks of those voters that have not replied themselves.
    pub(super) fn stopped_voters(&self) -> FinalWatermarks {
        let attested = self.replies().flat_map(|reply| &reply.final_watermarks);
        attested
            .filter(|(voter, _)| !self.replies.contains_key(voter))
            .map(|(&voter, &watermark)| (voter, watermark))
            .collect()
    }

    /// Whether some voter is sure of the watermark with which this node's last process stopped.
    pub(super) fn has_final_attestation(&self) -> bool {
        self.replies().any(|reply| reply.attestation.is_some_and(|attestation| attestation.is_final))
    }

    pub(super) fn highest_term(&self, stopped: &FinalWatermarks) -> u64 {
        self.watermarks().chain(stopped.values().copied()).map(|watermark| watermark.term).max().unwrap_or(0)
    }

    pub(super) fn newest_log(&self) -> LogId {
        self.watermarks().map(|watermark| watermark.last).max().unwrap_or_default()
    }

    pub(super) fn replies(&self) -> impl Iterator<Item = &RecoveryReply> {
        self.replies.values().map(|(_, reply)| reply)
    }

    pub(super) fn deadline(&self) -> Time {
        self.ask_at
    }

    pub(super) fn check_invariants(&self) {
        assert!(
            self.voter_sets().all(|voters| voters.contains(&self.me)),
            "a survey is about other nodes' quorum"
        );
        assert!(!self.replies.contains_key(&self.me), "a voter counts its own log as evidence about itself");
    }

    /// Whether the voters that have replied from `term` or later, together with the stopped ones, include a
    /// member of every majority of every set of voters that may be in force.
    fn meets_every_majority(&self, stopped: &FinalWatermarks, term: u64) -> bool {
        self.voter_sets().all(|voters| {
            let replies: Vec<_> = voters.iter().filter_map(|voter| self.replies.get(voter)).collect();
            let watermarks = || replies.iter().filter_map(|(_, reply)| reply.watermark);
            let reached = watermarks().filter(|watermark| watermark.term >= term).count();
            let stopped = voters.iter().filter(|voter| stopped.contains_key(voter)).count();
            // A pending voter with a damaged file has no watermark. It does not know that it is a voter
            // either, so it will never recover and get one. To wait for more than a reply from every pending
            // voter would be to wait for ever.
            let has_all_there_is = *voters != self.voters
                && replies.len() + 1 == voters.len()
                && reached == watermarks().count();
            (reached + stopped > voters.len() - majority(voters.len())) || has_all_there_is
        })
    }

    fn voter_sets(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        self.pending_voters.iter().chain([&self.voters])
    }

    fn other_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets().flatten().copied().filter(|&voter| voter != self.me).collect()
    }

    fn watermarks(&self) -> impl Iterator<Item = LogWatermark> {
        self.replies().filter_map(|reply| reply.watermark)
    }
}
