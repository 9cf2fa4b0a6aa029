//! A voter's reply to a request for the quorum's status.

use std::collections::BTreeSet;

use paddock_learner::liveness::{Fitness, LivenessTable};
use paddock_learner::{QuorumReport, RunningVoter, VoterState, majority};
use paddock_membership::State;
use paddock_types::Time;

use crate::Tuning;
use crate::log_writer::LogWriter;
use crate::raft_node::RaftNode;
use crate::voter_plan::VoterPlan;

pub(crate) fn compile(
    now: Time,
    sender: RunningVoter,
    state: &State,
    raft: &RaftNode,
    writer: &LogWriter,
    liveness: &LivenessTable,
    tuning: &Tuning,
) -> QuorumReport {
    let me = sender.node;
    let state_of = |voter| {
        if voter == me && writer.waited_for(now) > state.settings().lease {
            // Without a quorum, only a voter's word about itself counts.
            VoterState::Silent
        } else if voter == me && raft.unmet_floor().is_some() {
            // This voter votes only for a newer log than its own, and the voter that had that log may be gone
            // for good.
            VoterState::Waiting
        } else if raft.is_recovered() && raft.hears(now, voter) {
            let is_stuck = raft.is_stuck(now, voter, state.settings().lease);
            if is_stuck { VoterState::Silent } else { VoterState::Voting }
        } else if voter == me || liveness.is_recovering(voter) {
            VoterState::Waiting
        } else {
            VoterState::Silent
        }
    };
    let voters: Vec<_> = state
        .voters()
        .filter(|&voter| raft.leads() || voter == me)
        .map(|voter| (voter, state_of(voter)))
        .collect();
    let voting = voters.iter().filter(|(_, state)| *state == VoterState::Voting).count();
    let mut heard = Vec::new();
    if raft.leader(now).is_none_or(|leader| leader == me) {
        heard.extend(liveness.reports(now));
    }
    // Without a leader no process can rejoin, and nobody takes a report for proof.
    if raft.leads() {
        heard.retain(|&(peer, _)| !liveness.is_from_another_process(peer, state));
    }
    QuorumReport {
        has_quorum: raft.leads() && voting >= majority(voters.len()),
        sender,
        position: state.position(),
        last_revocation: state.last_revocation(),
        voters,
        latest_voters: raft.pending_voters().map_or_else(|| state.voters().collect(), BTreeSet::from_iter),
        written: raft.written(),
        voters_moving: raft.leads() && !VoterPlan::plan(state, |_| Fitness::Ready, tuning).is_reached(state),
        heard,
    }
}
