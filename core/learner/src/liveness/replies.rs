//! What a process does with the voters' replies: it renews its lease, or finds that it was reverted (rejoin rule).

use paddock_membership::{State, Watermarks};
use paddock_types::{NodeId, Peer, Time, Watermark};

use super::message::{HeartbeatReply, Progress};
use super::{HeartbeatNote, Liveness, LivenessOutput, LivenessUpdate, Note};

impl Liveness {
    pub(super) fn reply_received(
        &mut self,
        now: Time,
        voter: NodeId,
        mut reply: HeartbeatReply,
        state: &State,
    ) {
        if reply.session != self.session || self.is_reverted {
            return;
        }
        if !self.remembers(&reply.furthest) {
            return self.stop_reverted();
        }
        if matches!(self.me, Peer::Node(_)) && self.peer_clocks.show_lost_time(now, voter, &reply, state) {
            return self.stop(LivenessUpdate::LostTime);
        }
        if self.status.is_voter()
            && state.is_voter(voter)
            && let Some(timing) = self.voter_clocks.time(now, voter, &reply, state)
        {
            self.tell_control(LivenessUpdate::Timed(voter, timing));
        }
        // A voter of another history must not keep this process serving.
        let is_forked = reply.position <= state.position() && reply.era != state.era_at(reply.position);
        if reply.sent > now || is_forked {
            return;
        }
        if reply.position > state.position() {
            self.tell_control(LivenessUpdate::VoterAhead { voter, position: reply.position });
        }
        // The lease would wait for that position, which this history may never reach.
        if reply.position > state.position() && reply.era < state.era() {
            return;
        }
        self.echoes.note_reply(now, voter, reply.replied, state);
        self.suspicions.reply_received(voter, reply.sent);
        self.hastening.answered_by(voter, reply.sent);
        if let Some(sent) = self.answers.add(voter, reply.sent, state) {
            self.hastening.answered_by_majority(now, sent);
            self.trail.drop_answered(sent);
            if matches!(self.me, Peer::Node(_)) {
                self.outputs.push_back(LivenessOutput::Answered(sent));
            }
        }
        if self.answers.review_reservation(state) {
            (self.heartbeat_at, self.may_skip) = (now, 0);
        }
        if let Some(forgotten) = self.forgotten_by_predecessor(&reply) {
            reply.earlier_watermarks.raise_to(&forgotten);
        }
        self.lease.add(voter, &reply);
        self.renew_lease(now, state);
    }

    fn remembers(&self, heard: &Progress) -> bool {
        self.heartbeats >= heard.heartbeats
            && self.watermarks.has_reached(&heard.watermarks)
            && self.trail.covers(heard.last)
    }

    pub(super) fn predecessor(&self) -> Option<&HeartbeatNote> {
        if let Note::Predecessor(note) = &self.note { Some(note) } else { None }
    }

    /// If the reply shows that the predecessor was reverted, a watermark that each drive cannot have reached, however
    /// far it came afterwards. It is of the predecessor's own rejoin, so it counts only until the next.
    fn forgotten_by_predecessor(&self, reply: &HeartbeatReply) -> Option<Watermarks> {
        let note = self.predecessor()?;
        let was_reverted = reply.predecessor_heard.iter().any(|&id| !note.trail.covers(id));
        was_reverted.then(|| note.watermarks.map(|&it| Watermark { commits: u64::MAX, ..it }))
    }

    /// The host was put back to an earlier moment together with its memory, so this process has forgotten
    /// writes, votes and stamps without restarting. The voter-recovery, quorum-write and rejoin rules allow
    /// for such a loss only at a restart, so the process gives up its lease and exits.
    fn stop_reverted(&mut self) {
        self.stop(LivenessUpdate::Reverted);
    }

    fn stop(&mut self, cause: LivenessUpdate) {
        self.is_reverted = true;
        self.outputs.push_back(LivenessOutput::Lease(Time::ZERO));
        self.tell_control(cause);
    }

    pub(super) fn renew_lease(&mut self, now: Time, state: &State) {
        if self.is_reverted {
            return;
        }
        if let Some(mut grant) = self.lease.renew(now, self.me, state) {
            // A drive may be exchanged for an old copy while this process runs.
            grant.earlier_watermarks.raise_to(&self.watermarks);
            self.outputs.push_back(LivenessOutput::Lease(grant.until));
            self.tell_control(LivenessUpdate::Grant(grant));
        }
    }
}
