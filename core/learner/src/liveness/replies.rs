//! What a process does with the voters' replies: it renews its lease, or finds that it was reverted (rejoin rule).

use paddock_membership::{State, Watermarks};
use paddock_types::{NodeId, Peer, Time, Watermark};

use super::message::{CheckReply, HeartbeatReply, Progress, ReplyStamp};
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
        if self.stops_after(now, voter, &reply.furthest, reply.stamp(), state) {
            return;
        }
        if self.status.is_voter()
            && state.is_voter(voter)
            && let Some(timing) = self.voter_clocks.time(now, voter, &reply, state)
        {
            self.tell_control(LivenessUpdate::Timed(voter, timing));
        }
        if !self.counts(now, voter, reply.stamp(), state) {
            return;
        }
        self.echoes.note_reply(now, voter, reply.replied, state);
        self.suspicions.reply_received(voter, reply.sent);
        self.hastening.answered_by(voter, reply.sent);
        self.reach.answered(voter, reply.sent);
        let heard = self.answers.add(voter, reply.sent, state);
        if let Some(sent) = heard {
            self.trail.drop_answered(sent);
        }
        let checked = self.checks.add(voter, reply.sent, state);
        self.tell_drives(now, heard, checked);
        let outlasts_reservation = self.answers.review_reservation(state);
        if let Some(forgotten) = self.forgotten_by_predecessor(&reply) {
            reply.earlier_watermarks.raise_to(&forgotten);
        }
        self.lease.add(voter, &reply);
        self.renew_lease(now, state);
        // An operator waits for that. Every node says it at once, and only the leader needs to hear it.
        if outlasts_reservation {
            self.send_with_silent(now, &Vec::from_iter(state.voters()), state);
        }
    }

    pub(super) fn check_reply_received(
        &mut self,
        now: Time,
        grantor: NodeId,
        reply: &CheckReply,
        state: &State,
    ) {
        if reply.session != self.session || self.is_reverted {
            return;
        }
        if reply.logged.is_some_and(|id| !self.trail.covers(id)) {
            return self.stop_reverted();
        }
        if !self.stops_after(now, grantor, &reply.furthest, reply.stamp, state)
            && self.counts(now, grantor, reply.stamp, state)
            && !self.checks.is_forgotten(reply.stamp.sent)
        {
            self.reach.answered(grantor, reply.stamp.sent);
            let checked = self.checks.add(grantor, reply.stamp.sent, state);
            self.tell_drives(now, None, checked);
        }
    }

    /// Stops the process if the reply shows that it was reverted, or may have been.
    fn stops_after(
        &mut self,
        now: Time,
        voter: NodeId,
        heard: &Progress,
        reply: ReplyStamp,
        state: &State,
    ) -> bool {
        if !self.remembers(heard) {
            self.stop_reverted();
        } else if matches!(self.me, Peer::Node(_))
            && self.peer_clocks.show_lost_time(now, voter, reply, state)
        {
            self.stop(LivenessUpdate::LostTime);
        }
        self.is_reverted
    }

    /// Whether the reply is of this process's history. Has control fetch what the voter has more of that.
    fn counts(&mut self, now: Time, voter: NodeId, reply: ReplyStamp, state: &State) -> bool {
        // A voter of another history must not keep this process serving.
        let is_forked = reply.position <= state.position() && reply.era != state.era_at(reply.position);
        if reply.sent > now || is_forked {
            return false;
        }
        if reply.position > state.position() {
            self.tell_control(LivenessUpdate::VoterAhead { voter, position: reply.position });
        }
        // The lease would wait for that position, which this history may never reach.
        reply.position <= state.position() || reply.era >= state.era()
    }

    /// Takes when the heartbeat and the check were sent that a majority has only just answered, if any.
    fn tell_drives(&mut self, now: Time, heartbeat: Option<Time>, check: Option<Time>) {
        if let Some(sent) = check {
            self.hastening.answered_by_majority(now, sent);
            self.reach.answered_by_majority(sent);
        }
        let before = self.answered;
        self.answered.heartbeat = heartbeat.unwrap_or(before.heartbeat);
        self.answered.check = check.unwrap_or(before.check);
        if self.answered != before {
            self.outputs.push_back(LivenessOutput::Answered(self.answered));
        }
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

#[cfg(test)]
mod tests {
    use paddock_membership::Session;
    use paddock_types::ClusterId;

    use super::*;
    use crate::{Config, Role, Tuning};

    #[test]
    fn a_successor_remembers_all_that_its_predecessor_sent_in_the_millisecond_of_its_start() {
        let config = Config {
            cluster: ClusterId(1),
            name: "g1".into(),
            role: Role::Gateway,
            session: Session(7),
            serial: 1,
            contacts: Vec::new(),
            tuning: Tuning::default(),
        };
        let (mut old, now) = (Liveness::new(&config, Time::ZERO), Time::from_micros(5_000_000));
        for _ in 0..3 {
            old.send_heartbeats(now, &[], &[]);
        }
        let last = old.trail.last().unwrap();
        let heard = Progress { heartbeats: old.heartbeats, last, ..Progress::default() };

        assert!(Liveness::new(&config, now).remembers(&heard));
        assert!(!Liveness::new(&config, Time::from_micros(4_000_000)).remembers(&heard));
    }
}
