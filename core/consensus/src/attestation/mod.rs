//! Attestation: lets one voter confirm that another's log file is current after a restart (voter-recovery
//! rule).
//!
//! Suppose that two of three voters, A and B, are killed, and only A comes back. A cannot complete a survey,
//! because B does not reply. The third voter, C, could confirm A's file if it knew the last watermark that A
//! had. But C cannot know that from what it happened to hear: A and B may have committed more while their
//! messages to C were lost.
//!
//! So each voter grants every other an *attestation lease*: for a short time, it will not vote or acknowledge
//! beyond a watermark that the other, its *attester*, has not confirmed. This is a lease in the sense of Gray
//! and Cheriton (1989), and assumes that clocks run at about the same rate.
//!
//! 1. Voters send each other announcements. Each carries the sender's durable watermark, echoes the
//!    receiver's last announcement, and renews the receiver's lease (`lease`).
//! 2. After a write, a voter holds back its votes and acknowledgements until every attester with a running
//!    lease has echoed the new watermark ([`Attester::announce`]).
//! 3. So an attester that sees a voter stop while the lease runs knows that voter's final watermark, whatever
//!    the network did (`observations`). The evidence of a stop is a closed or refused connection, or an
//!    announcement from a new process. Silence is no evidence.
//!
//! The price is that when a voter falls silent, commits wait once for its lease to end, unless a majority has
//! the entry even without the voter that waits.

mod lease;
mod observations;

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_learner::liveness::{heartbeat_interval, with_margin};
use paddock_learner::log::LogWatermark;
use paddock_learner::message::{Announcement, Attestation, FinalWatermarks, Statement};
use paddock_learner::{Outbox, majority};
use paddock_membership::{Session, State};
use paddock_types::{NodeId, Time};

use self::lease::AttestationLease;
use self::observations::Observations;

const ANNOUNCEMENTS_PER_LEASE: u32 = 8;

/// Both sides of attestation: the leases that this voter grants, and what it observes of the other voters.
pub(crate) struct Attester {
    me: NodeId,
    session: Session,
    lease_duration: Duration,
    started: Time,
    /// The watermark that this voter announces.
    watermark: Option<LogWatermark>,
    leases: BTreeMap<NodeId, AttestationLease>,
    observations: Observations,
    announce_at: Time,
    wake_at: Time,
}

impl Attester {
    pub(crate) fn new(me: NodeId, session: Session, lease_duration: Duration, now: Time) -> Self {
        Self {
            me,
            session,
            lease_duration,
            started: now,
            watermark: None,
            leases: BTreeMap::new(),
            observations: Observations::default(),
            announce_at: now,
            wake_at: Time::NEVER,
        }
    }

    pub(crate) fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        announcement: &Announcement,
        state: &State,
        outbox: &mut Outbox,
    ) {
        let echo = announcement.echo.filter(|echo| echo.session == self.session && echo.sent <= now);
        let lease_until = echo.and_then(|echo| echo.lease_from).map(|from| from + self.lease_duration);
        let (duration, are_both_voters) =
            (self.lease_duration, state.is_voter(self.me) && state.is_voter(from));
        let lease = self.lease(from, state);
        let was_running = lease.is_running(now);
        if !lease.receive(announcement, echo) {
            return;
        }
        // An attester that hears this voter late, or not at all, gets no renewal, so that it cannot go on
        // delaying commits.
        if are_both_voters && echo.is_some_and(|echo| now - echo.sent < duration / 3) {
            lease.renew(now, with_margin(duration));
        }
        if lease.is_running(now) && !was_running {
            self.announce_at = now;
        }
        self.observations.receive(now, self.me, from, announcement, echo.map(|echo| echo.sent), lease_until);
        if announcement.wants_reply || echo.is_none() {
            self.send(now, from, false, state, outbox);
        }
    }

    /// No process of the node was running at time `at`.
    pub(crate) fn closed(&mut self, at: Time, node: NodeId, state: &State) {
        if state.is_voter(node) || self.leases.contains_key(&node) {
            self.lease(node, state).release(at);
            self.observations.closed(at, node, at + self.initial_lease(state));
        }
    }

    /// Tells the attesters of this voter's durable watermark, or with `None` that it does not vote. Returns
    /// whether the voter may act on that watermark.
    pub(crate) fn announce(
        &mut self,
        now: Time,
        watermark: Option<LogWatermark>,
        state: &State,
        outbox: &mut Outbox,
    ) -> bool {
        let is_voter = state.is_voter(self.me);
        self.leases.retain(|&node, lease| is_voter && (state.is_voter(node) || lease.is_running(now)));
        self.observations.retain(|node| is_voter && state.is_voter(node));
        for voter in state.voters() {
            if is_voter && voter != self.me && !self.leases.contains_key(&voter) {
                self.lease(voter, state);
                self.announce_at = now;
            }
        }
        if std::mem::replace(&mut self.watermark, watermark) != watermark || now >= self.announce_at {
            self.announce_at = now + self.lease_duration / ANNOUNCEMENTS_PER_LEASE;
            for (&node, lease) in &self.leases {
                self.send(now, node, lease.awaits_confirmation(now, watermark), state, outbox);
            }
        }
        let awaited = self.leases.values().filter(|lease| lease.awaits_confirmation(now, watermark));
        let free_at = awaited.map(AttestationLease::until).max();
        let announce_at = if self.leases.is_empty() { Time::NEVER } else { self.announce_at };
        self.wake_at = announce_at.min(free_at.unwrap_or(Time::NEVER));
        free_at.is_none() || self.is_redundant(state)
    }

    /// Whether a majority has this voter's entries without this voter, in the current term. It would then do
    /// no harm if this voter forgot them, so it need not wait for its attesters.
    fn is_redundant(&self, state: &State) -> bool {
        let has_them = |voter: &NodeId| {
            let watermarks =
                self.watermark.zip(self.leases.get(voter).and_then(|lease| lease.echo()?.watermark));
            watermarks.is_some_and(|(own, its)| {
                [own.last.term, its.last.term] == [own.term; 2] && its.last >= own.last
            })
        };
        state.voters().filter(has_them).count() >= majority(state.voters().len())
    }

    pub(crate) fn check_invariants(&self) {
        assert!(!self.leases.contains_key(&self.me), "a voter is its own attester");
    }

    pub(crate) fn deadline(&self) -> Time {
        self.wake_at
    }

    /// Returns what this voter knows of the restarted `asker`, and the final watermarks of other voters that
    /// have stopped.
    pub(crate) fn attest(&mut self, now: Time, asker: NodeId) -> (Option<Attestation>, FinalWatermarks) {
        self.observations.attest(now, asker)
    }

    /// How long the lease lasts that every process grants every voter from its start, unasked. An attester
    /// takes a refused connection to mean that the node will act on no unconfirmed watermark for this long,
    /// even if the node starts a moment later. It is long enough to reach the attester's next attempt to
    /// connect.
    fn initial_lease(&self, state: &State) -> Duration {
        self.lease_duration.max(heartbeat_interval(state) * 3)
    }

    /// The lease of `to`, which begins as the initial lease.
    fn lease(&mut self, to: NodeId, state: &State) -> &mut AttestationLease {
        let until = self.started + with_margin(self.initial_lease(state));
        self.leases.entry(to).or_insert_with(|| AttestationLease::new(until))
    }

    fn send(&self, now: Time, to: NodeId, wants_reply: bool, state: &State, outbox: &mut Outbox) {
        let attesters = self.leases.iter().filter(|(_, lease)| lease.is_running(now)).map(|(&node, _)| node);
        let announcement = Announcement {
            session: self.session,
            sent: now,
            watermark: self.watermark,
            committed: state.position(),
            attesters: attesters.collect(),
            wants_reply,
            echo: self.leases[&to].echo(),
        };
        outbox.send_to_node(to, Statement::Announcement(announcement));
    }
}
