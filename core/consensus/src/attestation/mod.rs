//! What lets one voter vouch for another's disk after a restart (voter-recovery rule).
//!
//! Voters pass each other **notes**. In them a voter **pledges** that, for a short while, it will neither
//! vote nor acknowledge beyond a watermark that the other has not confirmed. So a **attester** that sees it stop
//! within that while knows its last watermark exactly, whatever the network did. The price is that ordering
//! waits once, for as long as a pledge lasts, when a voter falls silent and no other can be spared.

pub(crate) mod note;
mod pledge;
pub(crate) mod sightings;

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Time};

use self::note::Note;
use self::pledge::Pledge;
use self::sightings::{LastWords, Sighting, Sightings};
use crate::liveness::{beat_gap, with_margin};
use crate::message::Statement;
use crate::order::LogWatermark;
use crate::output::Outbox;
use crate::voters::majority;

const NOTES_A_PLEDGE: u32 = 8;

pub(crate) struct Attester {
    me: NodeId,
    session: Session,
    pledge_lasts: Duration,
    started: Time,
    /// What the notes say.
    watermark: Option<LogWatermark>,
    pledges: BTreeMap<NodeId, Pledge>,
    sightings: Sightings,
    note_at: Time,
    wake_at: Time,
}

impl Attester {
    pub(crate) fn new(me: NodeId, session: Session, pledge_lasts: Duration, now: Time) -> Self {
        Self {
            me,
            session,
            pledge_lasts,
            started: now,
            watermark: None,
            pledges: BTreeMap::new(),
            sightings: Sightings::default(),
            note_at: now,
            wake_at: Time::NEVER,
        }
    }

    pub(crate) fn hear(&mut self, now: Time, from: NodeId, note: &Note, state: &State, outbox: &mut Outbox) {
        let echo = note.echo.filter(|echo| echo.session == self.session && echo.sent <= now);
        let pledged_until = echo.and_then(|echo| echo.pledged).map(|from| from + self.pledge_lasts);
        let (lasts, both_vote) = (self.pledge_lasts, state.is_voter(self.me) && state.is_voter(from));
        let pledge = self.pledge(from, state);
        let was_binding = pledge.binds(now);
        if !pledge.hear(note, echo) {
            return;
        }
        // One that hears this voter late, or not at all, must not go on holding it up.
        if both_vote && echo.is_some_and(|echo| now - echo.sent < lasts / 3) {
            pledge.renew(now, with_margin(lasts));
        }
        if pledge.binds(now) && !was_binding {
            self.note_at = now;
        }
        self.sightings.hear(now, self.me, from, note, echo.map(|echo| echo.sent), pledged_until);
        if note.asks || echo.is_none() {
            self.send(now, from, false, state, outbox);
        }
    }

    /// No process of the node was running at that time.
    pub(crate) fn closed(&mut self, at: Time, node: NodeId, state: &State) {
        if state.is_voter(node) || self.pledges.contains_key(&node) {
            self.pledge(node, state).release(at);
            self.sightings.closed(at, node, at + self.quiet_start(state));
        }
    }

    /// Tells the attesters of this voter's durable watermark, or that it does not vote. Returns whether it may act on that.
    pub(crate) fn announce(
        &mut self,
        now: Time,
        watermark: Option<LogWatermark>,
        state: &State,
        outbox: &mut Outbox,
    ) -> bool {
        let seated = state.is_voter(self.me);
        self.pledges.retain(|&node, pledge| seated && (state.is_voter(node) || pledge.binds(now)));
        self.sightings.keep(|node| seated && state.is_voter(node));
        for voter in state.voters().filter(|_| seated) {
            if voter != self.me && !self.pledges.contains_key(&voter) {
                self.pledge(voter, state);
                self.note_at = now;
            }
        }
        if std::mem::replace(&mut self.watermark, watermark) != watermark || now >= self.note_at {
            self.note_at = now + self.pledge_lasts / NOTES_A_PLEDGE;
            for (&node, pledge) in &self.pledges {
                self.send(now, node, pledge.awaits(now, watermark), state, outbox);
            }
        }
        let awaited = self.pledges.values().filter(|pledge| pledge.awaits(now, watermark));
        let free_at = awaited.map(Pledge::until).max();
        let note_at = if self.pledges.is_empty() { Time::NEVER } else { self.note_at };
        self.wake_at = note_at.min(free_at.unwrap_or(Time::NEVER));
        free_at.is_none() || self.is_redundant(state)
    }

    /// Whether a majority has the same entries without this voter, so that it would do no harm to forget them.
    fn is_redundant(&self, state: &State) -> bool {
        let has_them = |voter: &NodeId| {
            let watermarks =
                self.watermark.zip(self.pledges.get(voter).and_then(|pledge| pledge.echo()?.watermark));
            watermarks
                .is_some_and(|(own, its)| [own.tip.term, its.tip.term] == [own.term; 2] && its.tip >= own.tip)
        };
        state.voters().filter(has_them).count() >= majority(state.voters().len())
    }

    pub(crate) fn deadline(&self) -> Time {
        self.wake_at
    }

    /// What this voter knows of one that has restarted, and of the others that have stopped.
    pub(crate) fn testify(&mut self, now: Time, asker: NodeId) -> (Option<Sighting>, LastWords) {
        self.sightings.testify(now, asker)
    }

    /// A attester takes a refused dial to mean that the node promises nothing for this long, which spans the gap
    /// to the next dial. So a process begins pledged to every voter.
    fn quiet_start(&self, state: &State) -> Duration {
        self.pledge_lasts.max(beat_gap(state) * 3)
    }

    fn pledge(&mut self, to: NodeId, state: &State) -> &mut Pledge {
        let until = self.started + with_margin(self.quiet_start(state));
        self.pledges.entry(to).or_insert_with(|| Pledge::new(until))
    }

    fn send(&self, now: Time, to: NodeId, asks: bool, state: &State, outbox: &mut Outbox) {
        let attesters = self.pledges.iter().filter(|(_, pledge)| pledge.binds(now)).map(|(&node, _)| node);
        let note = Note {
            session: self.session,
            sent: now,
            watermark: self.watermark,
            committed: state.position(),
            attesters: attesters.collect(),
            asks,
            echo: self.pledges[&to].echo(),
        };
        outbox.tell(to, Statement::Note(note));
    }
}
