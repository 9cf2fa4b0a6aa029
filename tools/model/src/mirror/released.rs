//! How release 0.4.0 decides which site is the source: terms that are maxima, and one number for every last point.
//!
//! A pass of a runner and a command are one step each, since the known bugs need no more.

use std::ops::Deref;

use paddock_mirror::claims::{Claim, FINAL};
use paddock_mirror::{Order, Point, Side};

use super::survey::{Listing, Note, Survey, side_of};
use super::world::World;

fn last_of(term: u32) -> Point {
    Point { term, number: FINAL }
}

impl<W: Deref<Target = World>, N: Deref<Target = Listing>> Survey<W, N> {
    pub(super) fn released_shows_split(&self) -> bool {
        self.has_rival() && self.handed_over_in().is_none()
    }

    pub(super) fn released_lacks_group(&self) -> bool {
        self.members().is_empty() || self.has_ended() || (self.side() == Side::Standby && self.was_source())
    }

    fn peer(&self) -> Option<Claim> {
        self.claim_of(1 - self.site)
    }

    fn peer_term(&self) -> u32 {
        self.peer().map_or(0, |it| it.term)
    }

    fn mark_term(&self) -> u32 {
        self.mark().map_or(0, |it| it.term)
    }

    fn term(&self) -> u32 {
        let ended = self.ended_term().filter(|&it| self.side() == Side::Source && it == self.peer_term());
        let claimed = self.claim_of(self.site).map_or(1, |it| it.term);
        claimed.max(self.mark_term()).max(ended.map_or(0, |it| it + 1))
    }

    fn has_rival(&self) -> bool {
        self.side() != Side::Standby && self.peer_term() >= self.term()
    }

    fn handed_over_in(&self) -> Option<u32> {
        let mark = self.mark().filter(|it| it.side == Side::Demoted)?;
        self.peer().filter(|it| it.base == Some(last_of(mark.term))).map(|it| it.term)
    }

    fn progress(&self) -> (u32, Option<Point>) {
        let points = self.notes.iter().filter_map(|note| match *note {
            Note::Point { point, .. } | Note::Ack(point) => Some(point),
            Note::Claim { claim, .. } => claim.base,
            _ => None,
        });
        let claimed = self.claim_of(self.site).map_or(0, |it| it.term);
        (claimed.max(self.peer_term()).max(self.mark_term()), points.chain(self.point()).max())
    }

    fn ended_term(&self) -> Option<u32> {
        let (latest, newest) = self.progress();
        let holds = |it: &Note| matches!(*it, Note::End { term, point } if term >= latest && point >= newest);
        self.notes.iter().any(holds).then_some(latest)
    }

    fn has_only_copies(&self) -> bool {
        self.disks().all(|it| side_of(it.1) == Side::Standby)
    }

    fn has_ended(&self) -> bool {
        self.has_only_copies() && self.ended_term().is_some()
    }

    fn was_source(&self) -> bool {
        self.claim_of(self.site).is_some_and(|it| it.term > self.peer_term().max(self.mark_term()))
    }

    fn is_to_be_ended(&self) -> bool {
        let (latest, newest) = self.progress();
        self.has_only_copies() && self.was_source() && newest != Some(last_of(latest)) && !self.has_ended()
    }

    fn loses_nothing(&self) -> bool {
        match self.side() {
            Side::Source => true,
            Side::Demoted => !self.has_rival(),
            Side::Standby => {
                self.is_whole()
                    && self.point().is_some_and(|it| it.number == FINAL && it.term >= self.peer_term())
            }
        }
    }
}

/// Each of these returns `None` where the release fails.
impl Survey<&mut World, &mut Listing> {
    pub(super) fn carry_out_as_released(&mut self, order: Order, has_store: bool) -> Option<()> {
        match order {
            Order::Run => self.run(),
            Order::Demote => self.demote(),
            Order::Promote | Order::ForcePromote => self.promote(order == Order::ForcePromote, has_store),
            Order::Rejoin | Order::ForceRejoin => self.rejoin(order == Order::ForceRejoin),
        }
    }

    fn run(&mut self) -> Option<()> {
        if self.is_to_be_ended() {
            let (term, point) = self.progress();
            self.note(Note::End { term, point });
            Some(())
        } else if self.side() == Side::Standby || self.handed_over_in().is_some() {
            self.catch_up()
        } else {
            self.send()
        }
    }

    fn claim(&mut self) {
        self.note(Note::Claim { site: self.site, claim: Claim { term: self.term(), base: self.point() } });
        self.delete_notes(|it| matches!(it, Note::End { .. }));
    }

    fn send(&mut self) -> Option<()> {
        (!self.has_rival()).then_some(())?;
        self.claim();
        let (own, term) = (self.site, self.term());
        self.delete_notes(
            |it| matches!(*it, Note::Claim { site, claim } if site == own && claim.term < term),
        );
        self.send_points(term, Some(last_of(self.mark_term())))
    }

    fn catch_up(&mut self) -> Option<()> {
        if let Some(term) = self.handed_over_in() {
            self.set_mark(&self.members(), term, Side::Standby, Some(last_of(self.mark_term())))?;
        }
        self.withdraw();
        self.apply_points(self.peer_term().max(self.mark_term()))
    }

    fn withdraw(&mut self) {
        let (own, followed) = (self.site, self.mark().map_or(self.peer_term(), |it| it.term));
        self.delete_notes(|note| {
            matches!(*note, Note::Claim { site, claim: Claim { term, .. } } | Note::Point { site, point: Point { term, .. }, .. } if site == own && term <= followed)
        });
    }

    fn close(&mut self) -> Option<()> {
        if self.side() != Side::Source {
            return Some(());
        }
        self.set_mark(&self.members(), self.term(), Side::Demoted, self.point())
    }

    fn demote(&mut self) -> Option<()> {
        let has_stray = self.side() != Side::Source && !self.disks_at(Side::Source).is_empty();
        (!has_stray && self.side() != Side::Standby).then_some(())?;
        self.close()?;
        if self.handed_over_in().is_some() { Some(()) } else { self.send() }
    }

    fn promote(&mut self, force: bool, has_store: bool) -> Option<()> {
        (self.side() != Side::Source && !self.has_ended()).then_some(())?;
        if has_store && (self.side() == Side::Standby || self.handed_over_in().is_some()) {
            self.catch_up().or(force.then_some(()))?;
        }
        ((force || self.loses_nothing()) && (self.side() == Side::Demoted || self.point().is_some()))
            .then_some(())?;
        self.set_mark(&self.members(), self.term().max(self.peer_term()) + 1, Side::Source, self.point())?;
        if has_store {
            self.claim();
        }
        Some(())
    }

    fn rejoin(&mut self, force: bool) -> Option<()> {
        (self.side() == Side::Standby || self.has_rival() || (force && self.peer().is_some()))
            .then_some(())?;
        self.close()?;
        if self.handed_over_in().is_some() {
            return self.catch_up();
        }
        let demoted = self.disks_at(Side::Demoted);
        let has = |disk: usize, point| self.snapshot_at(self.disk(disk), point).is_some();
        let known = self.peer().and_then(|it| it.base).into_iter().chain(self.point());
        let common = known.filter(|&point| demoted.iter().any(|&disk| has(disk, point))).max();
        let (based, others): (Vec<_>, Vec<_>) =
            demoted.iter().partition(|&&disk| common.is_some_and(|it| has(disk, it)));
        for place in demoted {
            let disk = &mut self.world.disks[self.site][place];
            disk.kept |= disk.data;
        }
        let term = self.peer_term().max(self.mark_term());
        self.set_mark(&based, term, Side::Standby, common)?;
        self.set_mark(&others, term, Side::Standby, None)?;
        self.withdraw();
        Some(())
    }
}
