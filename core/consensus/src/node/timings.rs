//! Keeps a voter without a leader from following or electing one that was reverted (voter-recovery rule).
//!
//! A voter that has a leader has the entries too, so only one without needs this.

use paddock_learner::liveness::Timing;
use paddock_membership::VoterBoot;
use paddock_types::{NodeId, Time};

use super::NodeControl;

impl NodeControl {
    pub(super) fn voter_timed(&mut self, now: Time, voter: NodeId, timing: Timing) {
        let state = self.learner.applied.state();
        self.sound_until.retain(|&it, _| it != voter && state.is_voter(it));
        match timing {
            Timing::SoundUntil(until) => _ = self.sound_until.insert(voter, until),
            // It may have voted in the time that it has lost, just as a copy of it may. So it must recover again.
            Timing::LostTime if self.raft.leader(now).is_none() => {
                let latest = self.recovery.boots().latest(voter, state);
                let next = VoterBoot { number: latest.number.saturating_add(1), ..latest };
                self.recovery.heard_of(voter, next, state, &mut self.raft);
            }
            Timing::LostTime | Timing::Unknown => {}
        }
    }

    /// Whether Raft must ignore the voter until it has answered a heartbeat.
    pub(super) fn awaits_timing(&self, now: Time, voter: NodeId) -> bool {
        self.raft.is_voter()
            && self.raft.leader(now).is_none()
            && self.learner.state().is_voter(voter)
            && self.sound_until.get(&voter).is_some_and(|&until| until <= now)
    }
}
