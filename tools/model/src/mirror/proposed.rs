//! What surrounds the [decision](super::decision): the log that applies its changes, the store, and the processes.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Flaw;
use super::decision::{Change, Facts, Id, Order, Part, Permits, Point, Record, Side, Step, next};
use super::world::{Disk, GROUPS, Group, Site, Standing, View, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Role {
    #[default]
    Free,
    /// It admits guests while its group's record says so, whatever its labels.
    Member {
        group: Group,
        id: Id,
    },
    OldCopy,
}

/// A runner or a command, with the step that it has decided.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Process {
    order: Order,
    group: Group,
    permits: Permits,
    record: Rc<Record>,
    step: Step,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Proposed {
    pub(super) records: [[Rc<Record>; GROUPS]; 2],
    /// Each site's, oldest first. The model deletes only those that the other site would ignore.
    pub(super) notes: [[Vec<Rc<Record>>; GROUPS]; 2],
    permits: BTreeSet<(Id, Site)>,
    paused: [Option<Process>; 2],
}

impl Proposed {
    pub(super) fn opens(&self, site: Site, role: Role) -> bool {
        match role {
            Role::Free => true,
            Role::Member { group, .. } => self.records[site][group].side == Side::Source,
            Role::OldCopy => false,
        }
    }

    /// The other site's.
    pub(super) fn note(&self, site: Site, group: Group, view: View) -> Option<&Record> {
        let mut notes = self.notes[1 - site][group].iter().rev().map(|it| &**it);
        match view {
            View::Fresh => notes.next(),
            View::Old(age) => notes.nth(age),
            View::Cut(_) | View::Lost => None,
        }
    }

    pub(super) fn paused_group(&self, site: Site) -> Option<Group> {
        self.paused[site].as_ref().map(|it| it.group)
    }

    pub(super) fn paused_order(&self, site: Site) -> Option<Order> {
        self.paused[site].as_ref().map(|it| it.order)
    }

    /// That takes two promotions which overlap.
    pub(super) fn has_lost_both_permits(&self, group: Group) -> bool {
        let demoted = self.records.iter().map(|it| &it[group]).filter(|it| it.side == Side::Demoted);
        demoted.filter_map(|it| it.newest()).any(|id| (0..2).all(|site| !self.permits.contains(&(id, site))))
    }
}

fn member_of(disk: &Disk, wanted: Group) -> Option<Id> {
    match disk.role {
        Role::Member { group, id } if group == wanted => Some(id),
        _ => None,
    }
}

impl World {
    pub(super) fn parts(&self, site: Site, group: Group) -> Vec<Part> {
        let part = |it: &Disk| Some(Part { member: member_of(it, group)?, name: it.name, checksum: it.data });
        self.disks[site].iter().filter_map(part).collect()
    }

    fn is_whole(&self, site: Site, group: Group) -> bool {
        let has = |part: &Part| self.disks[site].iter().any(|it| member_of(it, group) == Some(part.member));
        self.proposed.records[site][group].points.last().is_some_and(|it| it.parts.iter().all(has))
    }

    pub(super) fn proposed_standing(&self, site: Site, group: Group) -> Standing {
        let record = &self.proposed.records[site][group];
        let members = self.disks[site].iter().filter(|it| member_of(it, group).is_some());
        let point = record.points.last().filter(|_| record.side == Side::Standby);
        Standing {
            side: record.side,
            members: members.clone().count(),
            data: members.fold(0, |all, it| all | it.data),
            is_whole: point.is_some() && self.is_whole(site, group),
            point: point.map(|it| it.id),
            as_of: point.filter(|_| self.is_whole(site, group)).and_then(|it| it.time),
        }
    }

    fn decide(
        &self,
        site: Site,
        group: Group,
        order: Order,
        permits: Permits,
        view: View,
    ) -> Option<Process> {
        let record = &self.proposed.records[site][group];
        let labelled = self.disks[site].iter().filter(|it| it.label == group && self.is_open(site, it));
        // The product takes points by the clock. The model takes only those that say something new.
        let is_point_due = order == Order::Run
            && record.side == Side::Source
            && (record.forced == Some(record.points.len())
                || record.points.last().is_none_or(|it| it.parts != self.parts(site, group))
                || self.disks[site]
                    .iter()
                    .filter(|it| self.is_open(site, it))
                    .any(|it| (it.label == group) != member_of(it, group).is_some()));
        let facts = Facts {
            record,
            note: self.proposed.note(site, group, view),
            is_published: self.proposed.notes[site][group].last() == Some(record),
            labelled: labelled.map(|it| it.id).collect(),
            is_whole: self.is_whole(site, group),
            is_point_due,
            time: self.now,
            permits,
        };
        let step = next(order, facts, self.flaw).ok()??;
        Some(Process { order, group, permits, record: record.clone(), step })
    }

    /// A runner takes one step at a time, and a command all of its steps.
    pub(super) fn carry_out(&mut self, site: Site, group: Group, order: Order, view: View) -> Option<()> {
        let mut process = self.decide(site, group, order, Permits::Untouched, view);
        if view == View::Lost {
            process = process.filter(|it| it.step != Step::Publish);
        }
        let mut process = process?;
        let progress =
            |it: &Proposed| (it.records[site][group].version, it.notes[site][group].len(), it.permits.len());
        let before = progress(&self.proposed);
        while let Some(later) = self.perform(site, process, view).filter(|_| view != View::Lost) {
            process = later;
        }
        (progress(&self.proposed) != before).then_some(())
    }

    pub(super) fn begin(&mut self, site: Site, group: Group, order: Order, view: View) -> Option<()> {
        (!self.is_released(site, group)).then_some(())?;
        self.proposed.paused[site] = Some(self.decide(site, group, order, Permits::Untouched, view)?);
        Some(())
    }

    pub(super) fn resume(&mut self, site: Site, view: View) -> Option<()> {
        let process = self.proposed.paused[site].take()?;
        self.proposed.paused[site] = self.perform(site, process, view);
        Some(())
    }

    /// Takes the step, and returns the process with its next one.
    fn perform(&mut self, site: Site, process: Process, view: View) -> Option<Process> {
        let Process { order, group, mut permits, record, step } = process;
        match step {
            Step::Publish => {
                if let (Side::Demoted, Some(id), true) =
                    (record.side, record.newest(), self.has(Flaw::WritesPermitsAgain))
                {
                    self.proposed.permits.extend([(id, 0), (id, 1)]);
                }
                let notes = &mut self.proposed.notes[site][group];
                if let Err(place) = notes.binary_search_by_key(&record.version, |it| it.version) {
                    notes.insert(place, record);
                }
            }
            Step::WritePermits => {
                let id = self.new_id(site);
                self.proposed.permits.extend([(id, 0), (id, 1)]);
                permits = Permits::Written(id);
            }
            Step::ReadOwnPermit(id) => {
                let is_cached = self.has(Flaw::StoreServesDeleted) && view != View::Fresh;
                permits = match permits {
                    _ if !self.proposed.permits.contains(&(id, site)) && !is_cached => Permits::OwnMissing,
                    Permits::OtherDeleted(deleted) if deleted == id => Permits::Won(id),
                    _ => Permits::OwnSeen(id),
                };
            }
            Step::DeleteOtherPermit(id) => {
                self.proposed.permits.remove(&(id, 1 - site));
                permits = Permits::OtherDeleted(id);
            }
            Step::Propose { replaces, heard, change } => {
                if matches!(permits, Permits::Written(_)) {
                    permits = Permits::Untouched;
                }
                let mut record = Record::clone(&self.proposed.records[site][group]);
                let is_current = record.version == replaces || self.has(Flaw::IgnoresVersion);
                if is_current && self.has_listed_disks(site, group, &change) {
                    (record.version, record.heard) = (record.version + 1, heard);
                    self.change(site, group, &mut record, change);
                    self.proposed.records[site][group] = Rc::new(record);
                    if !self.has(Flaw::TrustsOlderNotes) {
                        self.proposed.notes[1 - site][group].retain(|it| it.version >= heard);
                    }
                }
            }
        }
        if order == Order::Run { None } else { self.decide(site, group, order, permits, view) }
    }

    /// What the log's `apply` does.
    fn change(&mut self, site: Site, group: Group, record: &mut Record, change: Change) {
        match change {
            Change::Take { disks, last, time } => {
                let time = if self.has(Flaw::DatesBySnapshot) { self.now } else { time };
                self.enrol(site, group, &disks);
                let id = last.unwrap_or_else(|| self.new_id(site));
                record.points.push(Point { id, time: Some(time), parts: self.parts(site, group) });
                record.side = if last.is_some() { Side::Demoted } else { Side::Source };
            }
            Change::Acknowledge(id) => {
                let earlier = record.points.iter().position(|it| it.id == id).unwrap_or(0);
                record.points.drain(..earlier);
                let is_forced = |&left: &usize| left > 0 && !self.has(Flaw::AnyAcknowledgementEndsForce);
                record.forced = record.forced.map(|it| it.saturating_sub(earlier)).filter(is_forced);
            }
            Change::Follow(at) => self.follow(site, group, record, at),
            Change::Yield(at) => {
                if !self.has(Flaw::RejoinKeepsNothing) {
                    for disk in self.disks[site].iter_mut().filter(|it| member_of(it, group).is_some()) {
                        disk.kept |= disk.data;
                    }
                }
                self.follow(site, group, record, at);
                if let Some(point) = record.points.last_mut().filter(|_| !self.has(Flaw::RejoinKeepsTime)) {
                    point.time = None;
                }
            }
            Change::CloseStrays(strays) => {
                for disk in self.places(site, &strays) {
                    self.end_membership(site, disk);
                    self.disks[site][disk].role = Role::OldCopy;
                }
            }
            Change::Apply { mut point, descends } => {
                self.apply_point(site, group, &point, descends || self.has(Flaw::IgnoresDescent));
                if self.has(Flaw::DatesByArrival) {
                    point.time = Some(self.now);
                }
                record.points = vec![point];
            }
            Change::Open { is_forced } => {
                if record.side == Side::Standby {
                    record.base = record.newest();
                }
                if is_forced {
                    record.forced = Some(record.points.len());
                }
                record.side = Side::Source;
            }
        }
    }

    fn follow(&mut self, site: Site, group: Group, record: &mut Record, at: Option<Id>) {
        record.points.retain(|it| Some(it.id) == at);
        (record.side, record.forced) = (Side::Standby, None);
        for disk in &mut self.disks[site] {
            let Some(member) = member_of(disk, group) else { continue };
            match record.points.iter().flat_map(|it| &it.parts).find(|it| it.member == member) {
                Some(part) => disk.data = part.checksum,
                None => disk.role = Role::OldCopy,
            }
        }
    }

    fn places(&self, site: Site, ids: &[Id]) -> Vec<usize> {
        (0..self.disks[site].len()).filter(|&it| ids.contains(&self.disks[site][it].id)).collect()
    }

    /// Whether the disks that the change names are still there and open, with the labels that they were listed with.
    fn has_listed_disks(&self, site: Site, group: Group, change: &Change) -> bool {
        let (Change::Take { disks, .. } | Change::CloseStrays(disks)) = change else { return true };
        let is_as_listed = |disk: &Disk| {
            self.is_open(site, disk) && (disk.label == group || self.has(Flaw::EnrolsRelabelledDisk))
        };
        disks.iter().all(|&id| self.disks[site].iter().any(|it| it.id == id && is_as_listed(it)))
    }

    fn enrol(&mut self, site: Site, group: Group, ids: &[Id]) {
        for disk in 0..self.disks[site].len() {
            let is_member = member_of(&self.disks[site][disk], group).is_some();
            let is_listed = ids.contains(&self.disks[site][disk].id);
            if is_listed && !is_member {
                self.end_membership(site, disk);
                self.disks[site][disk].role = Role::Member { group, id: self.new_id(site) };
            } else if is_member && !is_listed {
                self.disks[site][disk].role = Role::Free;
            }
        }
    }

    /// It is part of the event that removes the disk, changes its project or enrols it elsewhere. A closed disk stays so.
    pub(super) fn end_membership(&mut self, site: Site, disk: usize) {
        let Role::Member { group, .. } = self.disks[site][disk].role else { return };
        let record = Rc::make_mut(&mut self.proposed.records[site][group]);
        record.version += 1;
        self.disks[site][disk].role = if record.side == Side::Source { Role::Free } else { Role::OldCopy };
    }

    fn apply_point(&mut self, site: Site, group: Group, point: &Point, descends: bool) {
        for disk in &mut self.disks[site] {
            if member_of(disk, group)
                .is_some_and(|id| !descends || point.parts.iter().all(|it| it.member != id))
            {
                disk.role = Role::OldCopy;
            }
        }
        for part in &point.parts {
            let holder = self.named(site, part.name);
            let by_name = holder
                .filter(|&it| self.has(Flaw::FindsCopyByName) && self.disks[site][it].role == Role::OldCopy);
            let copy = self.disks[site].iter().position(|it| member_of(it, group) == Some(part.member));
            let copy = copy.or(by_name).unwrap_or_else(|| self.add_disk(site, None, group));
            // An old copy gives its name up. While any other disk has the name, the copy goes without it.
            if let Some(holder) = holder.filter(|&it| self.disks[site][it].role == Role::OldCopy) {
                self.disks[site][holder].name = None;
            }
            if self.named(site, part.name).is_none() {
                self.disks[site][copy].name = part.name;
            }
            let copy = &mut self.disks[site][copy];
            (copy.label, copy.data, copy.role) =
                (group, part.checksum, Role::Member { group, id: part.member });
        }
    }
}
