//! One group at one site, with one listing: its disks, and how its points are sent and applied.
//!
//! The functions have the names that they have in `runtime/backup/src/mirror`. Each part is a full copy, so there are no
//! wishes, and a runner sends or applies all its points in one step.

use std::collections::BTreeSet;
use std::ops::Deref;

use paddock_mirror::claims::{Claim, FINAL};
use paddock_mirror::{Mark, Point, Record, Side};

use super::Flaw;
use super::world::{Disk, GROUPS, Group, Id, Protocol, Site, View, World, Writes, project_of};

/// A disk's name, its label, its data and its original.
type Part = (Id, Group, Snapshot, Id);
pub(super) type Listing = BTreeSet<Note>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Snapshot {
    group: Group,
    point: Point,
    pub(super) data: Writes,
    pub(super) time: u8,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Note {
    Claim {
        site: Site,
        claim: Claim,
    },
    Point {
        site: Site,
        point: Point,
        previous: Option<Point>,
        parts: Vec<Part>,
    },
    Ack(Point),
    End {
        term: u32,
        point: Option<Point>,
    },
    /// Release 0.4.0 ignores these two.
    Record {
        site: Site,
        record: Record,
    },
    Permit(Point, Side),
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Store {
    pub(super) notes: [Listing; GROUPS],
    /// Each site's last listing, with what it has done itself since.
    pub(super) cached: [[Listing; GROUPS]; 2],
    /// Each site's records that have been published, oldest first, unless the other site would ignore them.
    pub(super) past: [[Vec<Record>; GROUPS]; 2],
}

impl Store {
    pub(super) fn forget_the_past(&mut self) {
        (self.cached, self.past) = Default::default();
    }

    pub(super) fn list(&self, site: Site, group: Group, view: View) -> Listing {
        let stored = self.notes[group].iter().cloned();
        match view {
            View::Fresh => stored.collect(),
            View::Old(0) => self.cached[site][group].clone(),
            View::Old(age) => {
                let record = self.past[1 - site][group].iter().rev().nth(age).copied();
                let others =
                    stored.filter(|it| !matches!(*it, Note::Record { site: own, .. } if own != site));
                others.chain(record.map(|record| Note::Record { site: 1 - site, record })).collect()
            }
            View::Cut(place) => stored.enumerate().filter(|it| it.0 != place).map(|it| it.1).collect(),
            View::Lost => Listing::new(),
        }
    }
}

pub(super) struct Survey<W, N> {
    pub(super) world: W,
    pub(super) site: Site,
    pub(super) group: Group,
    pub(super) notes: N,
    /// `None` at a site that runs release 0.4.0.
    pub(super) record: Option<Record>,
}

pub(super) fn side_of(disk: &Disk) -> Side {
    disk.mark.map_or(Side::Source, |it| it.side)
}

pub(super) fn group_of(mark: &Mark) -> Group {
    mark.group.try_into().expect("there are few")
}

impl<W: Deref<Target = World>, N: Deref<Target = Listing>> Survey<W, N> {
    pub(super) fn disks(&self) -> impl Iterator<Item = (usize, &Disk)> {
        let own = |disk: &Disk| {
            disk.mark.filter(|it| it.side != Side::Source).map_or(disk.label, |it| group_of(&it))
        };
        self.world.disks[self.site].iter().enumerate().filter(move |it| own(it.1) == self.group)
    }

    pub(super) fn disks_at(&self, side: Side) -> Vec<usize> {
        self.disks().filter(|it| side_of(it.1) == side).map(|it| it.0).collect()
    }

    pub(super) fn disk(&self, place: usize) -> &Disk {
        &self.world.disks[self.site][place]
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        self.disks().filter_map(|it| it.1.mark).filter(|it| group_of(it) == self.group)
    }

    pub(super) fn latest_mark(&self) -> Option<Mark> {
        self.marks().max_by_key(|it| (it.term, it.side, it.point))
    }

    pub(super) fn mark(&self) -> Option<Mark> {
        let Some(record) = self.record else { return self.latest_mark() };
        let (side, is_bound) = (self.side(), matches!(record.side, Some(Side::Demoted | Side::Standby)));
        self.marks()
            .filter(|it| it.side == side && (!is_bound || it.term >= record.term))
            .max_by_key(|it| (it.point, it.term))
    }

    pub(super) fn point(&self) -> Option<Point> {
        match self.record {
            Some(record) if self.side() != Side::Standby => record.base,
            _ => self.mark()?.point,
        }
    }

    pub(super) fn side(&self) -> Side {
        let unknown = if self.disks_at(Side::Source).is_empty() { Side::Standby } else { Side::Source };
        self.record.map_or_else(|| self.latest_mark().map(|it| it.side), |it| it.side).unwrap_or(unknown)
    }

    pub(super) fn members(&self) -> Vec<usize> {
        let (side, mark, mut members) = (self.side(), self.mark(), self.disks_at(self.side()));
        members.retain(|&it| side == Side::Source || self.disk(it).mark == mark);
        members
    }

    /// Whether it is a standby that has every disk of its point.
    pub(super) fn is_whole(&self) -> bool {
        self.mark().is_some_and(|it| {
            it.side == Side::Standby && it.point.is_some() && it.disks == self.members().len()
        })
    }

    pub(super) fn snapshot_at(&self, disk: &Disk, point: Point) -> Option<Snapshot> {
        disk.snapshots.iter().copied().find(|it| (it.group, it.point) == (self.group, point))
    }

    /// The site's latest.
    pub(super) fn claim_of(&self, wanted: Site) -> Option<Claim> {
        let claim = |note: &Note| match *note {
            Note::Claim { site, claim } if site == wanted => Some(claim),
            _ => None,
        };
        self.notes.iter().filter_map(claim).max()
    }

    pub(super) fn acks(&self) -> impl Iterator<Item = Point> {
        self.notes.iter().filter_map(|it| if let Note::Ack(point) = it { Some(*point) } else { None })
    }

    /// The base of the other site, unless that follows.
    fn peer_base(&self) -> Option<Option<Point>> {
        match self.record {
            Some(_) => self.standing().other().filter(|it| it.side != Some(Side::Standby)).map(|it| it.base),
            None => self.claim_of(1 - self.site).map(|it| it.base),
        }
    }

    pub(super) fn next_point(&self) -> Option<(Point, Vec<Part>)> {
        let (own, reached) = (self.point(), self.acks().chain(self.point()).chain(self.peer_base()?).max());
        self.notes.iter().find_map(|note| match note {
            Note::Point { site, point, previous, parts }
                if *site != self.site && Some(*point) > own && *previous <= reached =>
            {
                Some((*point, parts.clone()))
            }
            _ => None,
        })
    }

    /// The acknowledged point, and the later ones.
    fn backlog(&self) -> (Option<Point>, Vec<Point>) {
        let members = self.members();
        let snapshots = members.iter().flat_map(|&it| &self.disk(it).snapshots);
        let is_true = |it: &&Snapshot| {
            it.group == self.group && self.record.is_none_or(|own| it.point.term <= own.term)
        };
        let all = BTreeSet::from_iter(snapshots.filter(is_true).map(|it| it.point));
        let acknowledged = self.acks().chain(self.point()).filter(|it| all.contains(it)).max();
        let is_stored = |wanted| {
            self.notes.iter().any(
                |it| matches!(*it, Note::Point { site, point, .. } if (site, point) == (self.site, wanted)),
            )
        };
        let is_whole = |point| {
            self.record.is_none()
                || is_stored(point)
                || members.iter().all(|&it| self.snapshot_at(self.disk(it), point).is_some())
        };
        (acknowledged, all.into_iter().filter(|&it| Some(it) > acknowledged && is_whole(it)).collect())
    }

    /// The product takes points by the clock. The model takes one only if the standby would gain by it.
    fn is_point_due(&self) -> bool {
        let (acknowledged, pending) = self.backlog();
        let newest = pending.last().copied().or(acknowledged);
        let has_changed = |disk: &Disk| {
            newest.and_then(|it| self.snapshot_at(disk, it)).is_none_or(|it| it.data != disk.data)
        };
        let [own, other] = [self.site, 1 - self.site].map(|it| self.world.state(it, self.group));
        let differs = (own.data, own.members) != (other.data, other.members) || !other.is_whole;
        self.members().into_iter().any(|it| has_changed(self.disk(it)))
            || self.record.is_some_and(|own| newest.is_none_or(|it| it.term < own.term))
            || (pending.is_empty() && differs)
    }
}

/// Each of these returns `None` where the product fails.
impl Survey<&mut World, &mut Listing> {
    pub(super) fn note(&mut self, note: Note) {
        if self.notes.insert(note.clone()) {
            self.world.store.notes[self.group].insert(note);
        }
    }

    pub(super) fn delete_notes(&mut self, is_stale: impl Fn(&Note) -> bool) {
        for note in self.notes.extract_if(.., is_stale) {
            self.world.store.notes[self.group].remove(&note);
        }
    }

    /// The log's command.
    pub(super) fn set_mark(
        &mut self,
        disks: &[usize],
        term: u32,
        side: Side,
        point: Option<Point>,
    ) -> Option<()> {
        let mark = Mark {
            group: self.group as u64,
            term,
            side,
            point,
            disks: disks.len(),
            taken_ms: None,
            original: None,
        };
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
                if side_of(disk) == Side::Demoted
                    && disk.data != snapshot.data
                    && !self.world.has(Flaw::RejoinKeepsNothing)
                {
                    disk.kept |= disk.data;
                }
                (disk.data, disk.snapshots) = (snapshot.data, vec![snapshot]);
            }
            disk.mark = Some(mark);
        }
        self.world.disks[self.site] = all;
        Some(())
    }

    /// `last` is a demoted group's last point.
    pub(super) fn send_points(&mut self, term: u32, last: Option<Point>) -> Option<()> {
        let is_demoted = self.side() == Side::Demoted;
        self.prune();
        let due = if is_demoted {
            last
        } else {
            self.is_point_due().then(|| Point { term, number: self.world.new_id(self.site).into() })
        };
        for disk in self.members() {
            if let Some(point) = due.filter(|&it| self.snapshot_at(self.disk(disk), it).is_none()) {
                let (time, disk) = (self.world.now, &mut self.world.disks[self.site][disk]);
                disk.snapshots.push(Snapshot { group: self.group, point, data: disk.data, time });
            }
        }
        self.mark().is_none_or(|it| !is_demoted || it.disks == self.members().len()).then_some(())?;
        let (mut previous, pending) = self.backlog();
        for point in pending {
            let is_stored = |it: &Note| matches!(*it, Note::Point { site, point: own, previous: before, .. } if (site, own, before) == (self.site, point, previous));
            if !self.notes.iter().any(is_stored) {
                let part = |disk: &Disk| {
                    Some((disk.name, disk.label, self.snapshot_at(disk, point)?, disk.original))
                };
                let parts = self.members().into_iter().filter_map(|it| part(self.disk(it))).collect();
                self.note(Note::Point { site: self.site, point, previous, parts });
            }
            previous = Some(point);
        }
        Some(())
    }

    fn prune(&mut self) {
        let (Some(acknowledged), own) = (self.backlog().0, self.site) else { return };
        for disk in self.members() {
            self.world.disks[own][disk]
                .snapshots
                .retain(|it| it.group == self.group && it.point >= acknowledged);
        }
        self.delete_notes(|note| match *note {
            Note::Point { site, point, .. } => site == own && point <= acknowledged,
            Note::Ack(point) => point < acknowledged,
            _ => false,
        });
    }

    /// Copies get this term at least.
    pub(super) fn apply_points(&mut self, term: u32) -> Option<()> {
        loop {
            if let Some(point) = self.point().filter(|&point| self.acks().all(|it| it < point)) {
                self.note(Note::Ack(point));
            }
            let Some((point, parts)) = self.next_point() else { return Some(()) };
            self.apply_point(term, point, &parts)?;
            (self.side() == Side::Standby && self.point() >= Some(point)).then_some(())?;
        }
    }

    /// The runner renames another disk's or group's copy. For any other disk it waits until the operator has done so.
    fn set_aside(&mut self, &(name, label, _, original): &Part) {
        let Some(place) = self.world.named(self.site, name) else { return };
        let holder = self.disk(place);
        let is_needed = holder.mark.is_some_and(|it| group_of(&it) != self.group && it.point.is_some());
        let is_other_disk = holder.original != original && holder.mark.is_some_and(|it| it.point.is_some());
        if side_of(holder) != Side::Standby
            || (is_other_disk && !self.world.has(Flaw::FindsCopyByName))
            || (is_needed && !self.world.has(Flaw::OverwritesOtherGroupsCopy))
            || (project_of(holder.label) != project_of(label)
                && !self.world.has(Flaw::OverwritesOtherProjectsCopy))
        {
            self.world.disks[self.site][place].name = self.world.new_id(self.site);
        }
    }

    fn apply_point(&mut self, term: u32, point: Point, parts: &[Part]) -> Option<()> {
        let (site, mut disks) = (self.site, Vec::new());
        if self.world.protocol != Protocol::Released {
            parts.iter().for_each(|it| self.set_aside(it));
        }
        let mut holders = parts.iter().filter_map(|it| self.world.named(site, it.0));
        holders.all(|it| side_of(self.disk(it)) == Side::Standby).then_some(())?;
        for &(name, label, mut snapshot, original) in parts {
            let place =
                self.world.named(site, name).unwrap_or_else(|| self.world.add_disk(site, name, label));
            if (point.number == FINAL && self.world.protocol == Protocol::Released)
                || self.world.has(Flaw::DatesByArrival)
            {
                snapshot.time = self.world.now;
            }
            let (group, disk) = (self.group as u64, &mut self.world.disks[site][place]);
            disk.mark.get_or_insert(Mark {
                group,
                term,
                side: Side::Standby,
                point: None,
                disks: 1,
                taken_ms: None,
                original: None,
            });
            (disk.label, disk.original) = (label, original);
            disk.snapshots.retain(|it| (it.group, it.point) != (self.group, point));
            disk.snapshots.push(snapshot);
            disks.push(place);
        }
        let term = self.marks().map(|it| it.term).fold(term.max(point.term), u32::max);
        self.set_mark(&disks, term, Side::Standby, Some(point))
    }
}
