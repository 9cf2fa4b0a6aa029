//! Sends a process's heartbeats: which are due, to whom they go, and what they say.

use paddock_membership::{Report, State, UNPLANNED_STAND_INS};
use paddock_types::{NodeId, Peer, Position, Time};

use super::checks::REVERT_CHECKS;
use super::intervals::skippable_heartbeats;
use super::message::{Body, Check, Heartbeat};
use super::{
    HeartbeatNote, Incarnation, Liveness, LivenessOutput, LivenessUpdate, Note, Timing, heartbeat_interval,
};

/// The number of a process's latest heartbeat, once it has sent `count`.
///
/// A gateway's heartbeats are numbered by its clock alone, so two may share a number. Its successor has the same session and
/// a clock that is not behind, and so seems to have forgotten only those that a revert has taken.
pub(super) fn number(sender: Peer, now: Time, count: u64) -> u64 {
    match sender {
        Peer::Node(_) => count,
        Peer::Gateway(_) => now.as_micros() / 1000,
    }
}

impl Liveness {
    /// The work of one heartbeat interval.
    pub(super) fn round(&mut self, now: Time, state: &State) {
        self.next_interval = if self.is_leased(now) {
            heartbeat_interval(state)
        } else {
            heartbeat_interval(state).min(self.next_interval)
        };
        self.heartbeat_at = now + self.next_interval;
        self.next_interval *= 2;
        self.detector.follow_voters(now, state);
        self.detector.forget_departed(now, state);
        // A cluster that has shrunk to its voters may have had evidence on other nodes.
        if self.status.is_current && state.grantors_changed_at() > Position(0) {
            for event in self.detector.evidence(now, state) {
                self.tell_control(LivenessUpdate::Evidence(event));
            }
        }
        if self.skips_heartbeat(now, state) {
            if matches!(self.me, Peer::Node(_)) && !self.is_stuck && state.has(UNPLANNED_STAND_INS) {
                for voter in state.voters() {
                    self.send(now, Peer::Node(voter), Body::Pulse(self.session));
                }
            }
            return;
        }
        self.send_round(now, &state.listeners().collect::<Vec<_>>(), state);
        self.lacked = Position(0);
        if self.status.is_voter() {
            self.table_at = now;
        }
    }

    /// Sends a revert check, if that is enough. A heartbeat takes the place of the next regular round if it goes to all
    /// listeners. A voter's table, which is costly, is made no sooner for that.
    pub(super) fn hastened_round(&mut self, now: Time, state: &State) {
        let needs_heartbeat = self.hastening.begin(now, self.report.stores.values().count(), state);
        if let Peer::Node(me) = self.me
            && !needs_heartbeat
            && state.has(REVERT_CHECKS)
        {
            self.hastening.check_sent();
            let grantors = self.checks.begin(now, me, self.hastening.round_trip(), state);
            return self.send_check(now, now, &grantors);
        }
        let voters = self.hastening.prompt_listeners(now, state);
        self.may_skip = 0;
        if voters.len() < state.listeners().count() {
            return self.send_round(now, &voters, state);
        }
        let table_at = self.table_at.min(self.heartbeat_at);
        self.round(now, state);
        if self.status.is_voter() {
            self.table_at = table_at;
        }
    }

    /// Asks the grantors that the open check has left out. If those fail too, the next regular heartbeat has to do.
    pub(super) fn widen_check(&mut self, now: Time) {
        if let Some((sent, grantors)) = self.checks.widen(now) {
            self.may_skip = 0;
            self.send_check(now, sent, &grantors);
        }
    }

    fn send_check(&mut self, now: Time, sent: Time, grantors: &[NodeId]) {
        if self.is_stuck {
            return;
        }
        let check = Check { session: self.session, sent, installed: self.installed };
        self.await_answers(now, grantors);
        for &grantor in grantors {
            self.send(now, Peer::Node(grantor), Body::Check(check));
        }
    }

    fn send_round(&mut self, now: Time, voters: &[NodeId], state: &State) {
        self.hastening.sent(now, voters, state);
        self.send_with_silent(now, voters, state);
    }

    /// A grantor's heartbeat without its list of silent processes would withdraw the last one.
    pub(super) fn send_with_silent(&mut self, now: Time, voters: &[NodeId], state: &State) {
        let mut silent = Vec::new();
        if self.status.grants(self.me, state) {
            silent = self.detector.silent(now, state);
        }
        self.suspicions.report(now, &silent, state);
        self.send_heartbeats(now, voters, &silent);
    }

    fn skips_heartbeat(&mut self, now: Time, state: &State) -> bool {
        let was_answered =
            self.lease.until() >= self.last_round + state.settings().lease && self.lease.has_all_watermarks();
        let skips = self.may_skip > 0
            && was_answered
            && !self.status.is_voter()
            && !self.status.grants(self.me, state);
        if skips {
            self.may_skip -= 1;
        } else {
            (self.last_round, self.may_skip) = (now, skippable_heartbeats(state));
        }
        skips
    }

    pub(super) fn send_heartbeats(&mut self, now: Time, voters: &[NodeId], silent: &[Incarnation]) {
        if self.is_stuck {
            for &voter in voters {
                self.tell_control(LivenessUpdate::Timed(voter, Timing::Unknown));
            }
            return;
        }
        let Self { session, status, .. } = *self;
        let report = Report {
            outlasts_reservation: self.answers.outlasted_reservation(),
            settled: self.settled(now),
            quiet: self.quiet.listed(),
            ..self.report.clone()
        };
        self.heartbeats = number(self.me, now, self.heartbeats + 1);
        self.watermarks.raise_to(&report.stores.map(|store| store.watermark));
        let commits = report.stores.values().map(|store| store.watermark.commits).fold(0, u64::wrapping_add);
        self.trail.extend(now, commits, self.lease.until());
        let trail = self.trail.clone();
        if matches!(self.note, Note::Own) {
            let note = HeartbeatNote { session, trail: trail.clone(), watermarks: self.watermarks.clone() };
            self.outputs.push_back(LivenessOutput::Note(note));
        }
        let heartbeat = Heartbeat {
            session,
            sent: now,
            status,
            report,
            silent: silent.to_vec(),
            boot: self.boots.own,
            number: self.heartbeats,
            trail,
            predecessor: self.predecessor().map(|note| note.session),
            echo: None,
            installed: Some(self.installed),
        };
        self.await_answers(now, voters);
        for &voter in voters {
            let echo = self.echoes.for_voter(now, voter, now - self.reported_at);
            let heartbeat = Box::new(Heartbeat { echo, ..heartbeat.clone() });
            self.send(now, Peer::Node(voter), Body::Heartbeat(heartbeat));
        }
    }
}
