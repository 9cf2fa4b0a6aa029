//! The protocol of release 0.4.0: copies found by name, terms that are maxima, and one number for every last point.
//!
//! The functions have the names that they have in that release's `runtime/backup/src/mirror`. Each part is a full copy, so
//! there are no wishes. A pass of a runner and a command are one step each, since the known bugs need no more.

use std::collections::BTreeSet;
use std::ops::Deref;

use super::decision::{self, Order};
use super::world::{Disk, GROUPS, Group, Site, Standing, View, World, Writes};

const FINAL: u16 = u16::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Side {
    Source,
    Demoted,
    Standby,
}

/// A term and a number.
type Point = (u8, u16);
/// A disk's name, its label and its data.
type Part = (u8, Group, Snapshot);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Mark {
    group: Group,
    term: u8,
    pub(super) side: Side,
    point: Option<Point>,
    disks: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Snapshot {
    group: Group,
    point: Point,
    pub(super) data: Writes,
    time: u8,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Note {
    Claim { site: Site, term: u8, origin: Option<Point> },
    Point { site: Site, point: Point, previous: Option<Point>, parts: Vec<Part> },
    Ack(Point),
    End { term: u8, point: Option<Point> },
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Store {
    notes: [BTreeSet<Note>; GROUPS],
    /// Each site's last listing, with what it has done itself since.
    cached: [[BTreeSet<Note>; GROUPS]; 2],
}

impl Store {
    pub(super) fn count(&self, group: Group) -> usize {
        self.notes[group].len()
    }
}

/// One group at one site, with one listing.
struct Survey<W, N> {
    world: W,
    site: Site,
    group: Group,
    notes: N,
}

fn look(world: &World, site: Site, group: Group) -> Survey<&World, &BTreeSet<Note>> {
    Survey { world, site, group, notes: &world.released.notes[group] }
}

pub(super) fn members(world: &World, site: Site, group: Group) -> Vec<usize> {
    look(world, site, group).members()
}

pub(super) fn shows_split(world: &World, site: Site, group: Group) -> bool {
    let survey = look(world, site, group);
    survey.has_rival() && survey.handed_over_in().is_none()
}

pub(super) fn standing(world: &World, site: Site, group: Group) -> Standing {
    let survey = look(world, site, group);
    let members = Vec::from_iter(survey.members().into_iter().map(|it| &world.disks[site][it]));
    if members.is_empty() || survey.has_ended() || (survey.side() == Side::Standby && survey.was_source()) {
        return Standing::default();
    }
    let side = match survey.side() {
        Side::Source => decision::Side::Source,
        Side::Demoted => decision::Side::Demoted,
        Side::Standby => decision::Side::Standby,
    };
    let whole = survey.mark().filter(|it| it.side == Side::Standby && it.disks == members.len());
    let as_of = whole.and_then(|it| survey.snapshot_at(members[0], it.point?)).map(|it| it.time);
    let data = members.iter().fold(0, |all, it| all | it.data);
    Standing { side, members: members.len(), data, is_whole: as_of.is_some(), point: None, as_of }
}

/// Returns whether anything has changed.
pub(super) fn carry_out(world: &mut World, site: Site, group: Group, order: Order, view: View) -> bool {
    let before = (world.disks[site].clone(), world.released.notes[group].clone());
    let stored = world.released.notes[group].iter().cloned();
    let mut notes = match view {
        View::Fresh => stored.collect(),
        View::Old(_) => world.released.cached[site][group].clone(),
        View::Cut(place) => stored.enumerate().filter(|it| it.0 != place).map(|it| it.1).collect(),
        View::Lost => BTreeSet::new(),
    };
    let mut survey = Survey { world: &mut *world, site, group, notes: &mut notes };
    match order {
        Order::Run => survey.run(),
        Order::Demote => survey.demote(),
        Order::Promote | Order::ForcePromote => {
            survey.promote(order == Order::ForcePromote, view != View::Lost)
        }
        Order::Rejoin | Order::ForceRejoin => survey.rejoin(order == Order::ForceRejoin),
    };
    let has_changed = world.disks[site] != before.0 || world.released.notes[group] != before.1;
    if has_changed && view != View::Lost {
        world.released.cached[site][group] = notes;
    }
    has_changed
}

fn side_of(disk: &Disk) -> Side {
    disk.mark.map_or(Side::Source, |it| it.side)
}

impl<W: Deref<Target = World>, N: Deref<Target = BTreeSet<Note>>> Survey<W, N> {
    fn disks(&self) -> impl Iterator<Item = (usize, &Disk)> {
        let group_of =
            |disk: &Disk| disk.mark.filter(|it| it.side != Side::Source).map_or(disk.label, |it| it.group);
        self.world.disks[self.site].iter().enumerate().filter(move |it| group_of(it.1) == self.group)
    }

    fn disk(&self, place: usize) -> &Disk {
        &self.world.disks[self.site][place]
    }

    fn mark(&self) -> Option<Mark> {
        self.disks().filter_map(|it| it.1.mark).filter(|it| it.group == self.group).max()
    }

    fn point(&self) -> Option<Point> {
        self.mark()?.point
    }

    fn side(&self) -> Side {
        let unmarked = if self.disks().next().is_none() { Side::Standby } else { Side::Source };
        self.mark().map_or(unmarked, |it| it.side)
    }

    fn members(&self) -> Vec<usize> {
        let (side, mark) = (self.side(), self.mark());
        let is_member =
            |disk: &Disk| if side == Side::Source { side_of(disk) == side } else { disk.mark == mark };
        self.disks().filter(|it| is_member(it.1)).map(|it| it.0).collect()
    }

    fn snapshot_at(&self, disk: &Disk, point: Point) -> Option<Snapshot> {
        disk.snapshots.iter().copied().find(|it| (it.group, it.point) == (self.group, point))
    }

    /// The term and the origin of the site's latest.
    fn claim_of(&self, wanted: Site) -> Option<(u8, Option<Point>)> {
        let claim = |note: &Note| match *note {
            Note::Claim { site, term, origin } if site == wanted => Some((term, origin)),
            _ => None,
        };
        self.notes.iter().filter_map(claim).max()
    }

    fn peer(&self) -> Option<(u8, Option<Point>)> {
        self.claim_of(1 - self.site)
    }

    fn peer_term(&self) -> u8 {
        self.peer().map_or(0, |it| it.0)
    }

    fn mark_term(&self) -> u8 {
        self.mark().map_or(0, |it| it.term)
    }

    fn term(&self) -> u8 {
        let ended = self.ended_term().filter(|&it| self.side() == Side::Source && it == self.peer_term());
        let claimed = self.claim_of(self.site).map_or(1, |it| it.0);
        claimed.max(self.mark_term()).max(ended.map_or(0, |it| it + 1))
    }

    fn has_rival(&self) -> bool {
        self.side() != Side::Standby && self.peer_term() >= self.term()
    }

    fn handed_over_in(&self) -> Option<u8> {
        let mark = self.mark().filter(|it| it.side == Side::Demoted)?;
        self.peer().filter(|it| it.1 == Some((mark.term, FINAL))).map(|it| it.0)
    }

    fn acks(&self) -> impl Iterator<Item = Point> {
        self.notes.iter().filter_map(|it| if let Note::Ack(point) = it { Some(*point) } else { None })
    }

    fn progress(&self) -> (u8, Option<Point>) {
        let points = self.notes.iter().filter_map(|note| match *note {
            Note::Point { point, .. } | Note::Ack(point) => Some(point),
            Note::Claim { origin, .. } => origin,
            Note::End { .. } => None,
        });
        let claimed = self.claim_of(self.site).map_or(0, |it| it.0);
        (claimed.max(self.peer_term()).max(self.mark_term()), points.chain(self.point()).max())
    }

    fn ended_term(&self) -> Option<u8> {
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
        self.claim_of(self.site).is_some_and(|it| it.0 > self.peer_term().max(self.mark_term()))
    }

    fn is_to_be_ended(&self) -> bool {
        let (latest, newest) = self.progress();
        self.has_only_copies() && self.was_source() && newest != Some((latest, FINAL)) && !self.has_ended()
    }

    fn next_point(&self) -> Option<(Point, Vec<Part>)> {
        let reached = self.acks().chain(self.point()).chain(self.peer()?.1).max();
        self.notes.iter().find_map(|note| match note {
            Note::Point { site, point, previous, parts }
                if *site != self.site && Some(*point) > self.point() && *previous <= reached =>
            {
                Some((*point, parts.clone()))
            }
            _ => None,
        })
    }

    /// The acknowledged point, and the later ones.
    fn backlog(&self) -> (Option<Point>, Vec<Point>) {
        let snapshots = self.members().into_iter().flat_map(|it| &self.disk(it).snapshots);
        let all = BTreeSet::from_iter(snapshots.filter(|it| it.group == self.group).map(|it| it.point));
        let acknowledged = self.acks().chain(self.point()).filter(|it| all.contains(it)).max();
        (acknowledged, all.into_iter().filter(|&it| Some(it) > acknowledged).collect())
    }

    /// The release takes points by the clock. The model takes one only if the standby would gain by it.
    fn is_point_due(&self) -> bool {
        let (acknowledged, pending) = self.backlog();
        let newest = pending.last().copied().or(acknowledged);
        let has_changed = |disk: &Disk| {
            newest.and_then(|it| self.snapshot_at(disk, it)).is_none_or(|it| it.data != disk.data)
        };
        let [own, other] = [self.site, 1 - self.site].map(|it| standing(&self.world, it, self.group));
        self.members().into_iter().any(|it| has_changed(self.disk(it)))
            || (pending.is_empty() && (own.data, own.members) != (other.data, other.members))
    }

    fn loses_nothing(&self) -> bool {
        match (self.side(), self.mark()) {
            (Side::Source, _) => true,
            (Side::Demoted, _) => !self.has_rival(),
            (Side::Standby, mark) => mark.is_some_and(|mark| {
                mark.point.is_some_and(|it| it.1 == FINAL && it.0 >= self.peer_term())
                    && mark.disks == self.members().len()
            }),
        }
    }
}

/// Each of these returns `None` where the release fails.
impl Survey<&mut World, &mut BTreeSet<Note>> {
    fn note(&mut self, note: Note) {
        if self.notes.insert(note.clone()) {
            self.world.released.notes[self.group].insert(note);
        }
    }

    fn delete_notes(&mut self, is_stale: impl Fn(&Note) -> bool) {
        for note in self.notes.extract_if(.., is_stale) {
            self.world.released.notes[self.group].remove(&note);
        }
    }

    /// The log's command.
    fn set_mark(&mut self, disks: &[usize], term: u8, side: Side, point: Option<Point>) -> Option<()> {
        let mark = Mark { group: self.group, term, side, point, disks: disks.len() };
        let mut all = self.world.disks[self.site].clone();
        for &place in disks {
            let disk = &mut all[place];
            let goes_back = disk.mark.is_some_and(|old| {
                old.group == mark.group
                    && ((term, side) < (old.term, old.side)
                        || (old.side == Side::Standby && point < old.point))
            });
            (!goes_back).then_some(())?;
            if let Some(point) = point.filter(|_| side == Side::Standby || side_of(disk) == Side::Standby) {
                let snapshot = self.snapshot_at(disk, point)?;
                // `make_standby` keeps what differs from the point.
                if side_of(disk) == Side::Demoted && disk.data != snapshot.data {
                    disk.kept |= disk.data;
                }
                (disk.data, disk.snapshots) = (snapshot.data, vec![snapshot]);
            }
            disk.mark = Some(mark);
        }
        self.world.disks[self.site] = all;
        Some(())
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
        self.note(Note::Claim { site: self.site, term: self.term(), origin: self.point() });
        self.delete_notes(|it| matches!(it, Note::End { .. }));
    }

    fn send(&mut self) -> Option<()> {
        (!self.has_rival()).then_some(())?;
        self.claim();
        self.prune();
        let is_demoted = self.side() == Side::Demoted;
        if is_demoted || self.is_point_due() {
            let point = if is_demoted { (self.mark_term(), FINAL) } else { (self.term(), self.number()) };
            for disk in self.members() {
                if self.snapshot_at(self.disk(disk), point).is_none() {
                    let (time, disk) = (self.world.now, &mut self.world.disks[self.site][disk]);
                    disk.snapshots.push(Snapshot { group: self.group, point, data: disk.data, time });
                }
            }
        }
        self.mark().is_none_or(|it| !is_demoted || it.disks == self.members().len()).then_some(())?;
        let (mut previous, pending) = self.backlog();
        for point in pending {
            let is_stored = |it: &Note| matches!(*it, Note::Point { site, point: own, previous: before, .. } if (site, own, before) == (self.site, point, previous));
            if !self.notes.iter().any(is_stored) {
                let part = |disk: &Disk| Some((disk.name?, disk.label, self.snapshot_at(disk, point)?));
                let parts = self.members().into_iter().filter_map(|it| part(self.disk(it))).collect();
                self.note(Note::Point { site: self.site, point, previous, parts });
            }
            previous = Some(point);
        }
        Some(())
    }

    fn number(&mut self) -> u16 {
        self.world.new_id(self.site)
    }

    fn prune(&mut self) {
        let (Some(acknowledged), own, own_term) = (self.backlog().0, self.site, self.term()) else { return };
        for disk in self.members() {
            self.world.disks[own][disk]
                .snapshots
                .retain(|it| it.group == self.group && it.point >= acknowledged);
        }
        self.delete_notes(|note| match *note {
            Note::Claim { site, term, .. } => site == own && term < own_term,
            Note::Point { site, point, .. } => site == own && point <= acknowledged,
            Note::Ack(point) => point < acknowledged,
            Note::End { .. } => false,
        });
    }

    fn catch_up(&mut self) -> Option<()> {
        if let Some(term) = self.handed_over_in() {
            self.set_mark(&self.members(), term, Side::Standby, Some((self.mark_term(), FINAL)))?;
        }
        self.withdraw();
        loop {
            if let Some(point) = self.point().filter(|&point| self.acks().all(|it| it < point)) {
                self.note(Note::Ack(point));
            }
            let Some((point, parts)) = self.next_point() else { return Some(()) };
            self.apply_point(point, &parts)?;
            (self.side() == Side::Standby && self.point() >= Some(point)).then_some(())?;
        }
    }

    fn apply_point(&mut self, point: Point, parts: &[Part]) -> Option<()> {
        let (site, term, mut disks) = (self.site, self.peer_term().max(self.mark_term()), Vec::new());
        let mut holders = parts.iter().filter_map(|it| self.world.named(site, Some(it.0)));
        holders.all(|it| side_of(self.disk(it)) == Side::Standby).then_some(())?;
        for &(name, label, mut snapshot) in parts {
            let place = self
                .world
                .named(site, Some(name))
                .unwrap_or_else(|| self.world.add_disk(site, Some(name), label));
            if point.1 == FINAL {
                snapshot.time = self.world.now;
            }
            let disk = &mut self.world.disks[site][place];
            disk.mark.get_or_insert(Mark {
                group: self.group,
                term,
                side: Side::Standby,
                point: None,
                disks: 1,
            });
            disk.label = label;
            disk.snapshots.retain(|it| (it.group, it.point) != (self.group, point));
            disk.snapshots.push(snapshot);
            disks.push(place);
        }
        self.set_mark(&disks, term, Side::Standby, Some(point))
    }

    fn withdraw(&mut self) {
        let (own, followed) = (self.site, self.mark().map_or(self.peer_term(), |it| it.term));
        self.delete_notes(|note| {
            matches!(*note, Note::Claim { site, term, .. } | Note::Point { site, point: (term, _), .. } if site == own && term <= followed)
        });
    }

    fn close(&mut self) -> Option<()> {
        if self.side() != Side::Source {
            return Some(());
        }
        self.set_mark(&self.members(), self.term(), Side::Demoted, self.point())
    }

    fn demote(&mut self) -> Option<()> {
        let has_stray = self.side() != Side::Source && self.disks().any(|it| side_of(it.1) == Side::Source);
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
        let demoted = Vec::from_iter(self.disks().filter(|it| side_of(it.1) == Side::Demoted).map(|it| it.0));
        let has = |disk: usize, point| self.snapshot_at(self.disk(disk), point).is_some();
        let known = self.peer().and_then(|it| it.1).into_iter().chain(self.point());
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
