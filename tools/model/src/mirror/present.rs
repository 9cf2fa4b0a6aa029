//! What surrounds the product's [`next`]: the facts, the log that applies its changes, and the processes.

use std::ops::Deref;

use paddock_mirror::claims::{self, Claim, FINAL, Traces};
use paddock_mirror::{Disks, Facts, Marks, Order, Permits, Point, Record, Side, Standing, Step, next};

use super::Flaw;
use super::survey::{Listing, Note, Survey, side_of};
use super::world::{Group, Id, Release, Site, View, World};

/// Far more than any order takes.
const MOST_STEPS: usize = 40;

/// A runner or a command, with what it has looked up, and the step that it has decided.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Process {
    pub(super) order: Order,
    pub(super) group: Group,
    has_store: bool,
    keeps_records: bool,
    permits: Permits,
    record: Record,
    notes: Listing,
    step: Step,
    /// What a proposal does to which disks, each with the side at which it was listed.
    marking: Marking,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Marking {
    disks: Vec<(Id, Side)>,
    term: u32,
    side: Option<Side>,
    point: Option<Point>,
    /// How many disks that point has.
    whole: usize,
}

impl<W: Deref<Target = World>, N: Deref<Target = Listing>> Survey<W, N> {
    /// The log's, or what the marks and the claims imply.
    pub(super) fn with_record(self) -> Self {
        let logged = Some(self.world.records[self.site][self.group]).filter(|it| it.version > 0);
        let inferred = || claims::own_record(self.latest_mark(), self.claim_of(self.site), &self.traces());
        Self { record: Some(logged.unwrap_or_else(inferred)), ..self }
    }

    fn own(&self) -> Record {
        self.record.expect("the site has been upgraded")
    }

    fn traces(&self) -> Traces {
        let mut traces = Traces::default();
        for note in self.notes.iter() {
            match *note {
                Note::End { term, point } => traces.end = traces.end.max(Some((term, point))),
                Note::Point { point, .. } | Note::Ack(point) => {
                    traces.newest = traces.newest.max(Some(point))
                }
                _ => {}
            }
        }
        traces
    }

    fn records_of(&self, wanted: Site) -> impl Iterator<Item = Record> {
        self.notes.iter().filter_map(move |note| match *note {
            Note::Record { site, record } if site == wanted => Some(record),
            _ => None,
        })
    }

    pub(super) fn standing(&self) -> Standing {
        let other = 1 - self.site;
        let claimed =
            self.claim_of(other).map(|it| claims::other_record(it, self.claim_of(self.site), &self.traces()));
        let notes = self
            .records_of(other)
            .chain(claimed)
            .map(|record| paddock_mirror::Note { site: other as u64, record });
        let heard = self.own().heard.filter(|_| !self.world.has(Flaw::TrustsOlderNotes));
        let forced = self.own().forced.filter(|_| {
            !self.world.has(Flaw::ForgetsForce) || self.records_of(self.site).all(|it| it.forced.is_none())
        });
        Standing::new(Record { heard, forced, ..self.own() }, &Vec::from_iter(notes))
    }

    fn own_notes(&self) -> Vec<Note> {
        let (site, Record { version, side, term, base, .. }) = (self.site, self.own());
        let has_led = self.claim_of(site).is_some()
            && (0..2).all(|it| self.claim_of(it).is_none_or(|it| it.term <= term));
        let has_end = self.traces().end.is_some_and(|end| end >= (term, self.traces().newest));
        let plain = match side {
            Some(Side::Source | Side::Demoted) => Some(Note::Claim { site, claim: Claim { term, base } }),
            None if has_led && !has_end => {
                Some(Note::End { term, point: Some(Point { term, number: FINAL }) })
            }
            None | Some(Side::Standby) => None,
        };
        let record =
            (version > 0).then_some(Note::Record { site, record: Record { heard: None, ..self.own() } });
        record.into_iter().chain(plain).collect()
    }

    pub(super) fn facts(&self, permits: Permits) -> Facts {
        let (standing, is_standby) = (self.standing(), self.side() == Side::Standby);
        let lists =
            |side| standing.offer().is_some_and(|last| self.notes.contains(&Note::Permit(last, side)));
        let disks = Disks {
            has_open: !self.disks_at(Side::Source).is_empty(),
            has_demoted: !self.disks_at(Side::Demoted).is_empty(),
            has_copies: is_standby && self.mark().is_some(),
            point: self.point().filter(|_| is_standby),
            is_whole: self.is_whole() || self.world.has(Flaw::PromotesPartOfGroup),
            term: self.marks().map(|it| it.term).max().unwrap_or(0),
        };
        let is_published = self.own_notes().iter().all(|it| self.notes.contains(it))
            && !self.notes.iter().any(|it| is_outdated(it, self.site, self.own()));
        Facts {
            standing,
            keeps_records: self.world.releases[self.site] == Release::InFormat5,
            disks,
            published: self.records_of(self.site).map(|it| it.version).max().unwrap_or(0),
            is_published: is_published || (self.world.has(Flaw::SilentInSplit) && standing.rival().is_some()),
            acknowledged: self.acks().max(),
            has_point_to_apply: is_standby && self.next_point().is_some(),
            has_taken_permit: lists(Side::Standby)
                && !lists(Side::Demoted)
                && !self.world.has(Flaw::NeverDeclines),
            permits,
        }
    }

    fn marking(&self, step: Step) -> Marking {
        let Step::Propose { record, marks, .. } = step else { return Marking::default() };
        let is_standby = record.side == Some(Side::Standby);
        let having = |point| {
            Vec::from_iter(
                self.disks_at(Side::Demoted)
                    .into_iter()
                    .filter(|&it| self.snapshot_at(self.disk(it), point).is_some()),
            )
        };
        let (disks, side, point) = match marks {
            Marks::Stay => return Marking::default(),
            Marks::Close => (self.disks_at(Side::Source), Side::Demoted, record.base.filter(|_| !is_standby)),
            Marks::Open => (self.members(), Side::Source, record.base),
            Marks::Follow(last) => (having(last), Side::Standby, Some(last)),
            Marks::Yield(points) => {
                let common = points.into_iter().flatten().filter(|&it| !having(it).is_empty()).max();
                (common.map(having).unwrap_or_default(), Side::Standby, common)
            }
            Marks::GiveUp => (self.disks_at(Side::Demoted), Side::Standby, None),
        };
        let whole = self
            .mark()
            .filter(|_| point.is_some() && point == self.own().last)
            .map_or(disks.len(), |it| it.disks);
        let disks = disks.into_iter().map(|it| (self.disk(it).id, side_of(self.disk(it)))).collect();
        let term = self.marks().map(|it| it.term).filter(|_| is_standby).fold(record.term, u32::max);
        Marking { disks, term, side: Some(side), point, whole }
    }
}

fn is_outdated(note: &Note, own: Site, Record { version, side, term, .. }: Record) -> bool {
    let (follows, leads) = (side == Some(Side::Standby), matches!(side, Some(Side::Source | Side::Demoted)));
    match *note {
        Note::Record { site, record } => site == own && record.version < version,
        Note::Claim { site, claim } => {
            site == own && (claim.term < term && leads || claim.term <= term && follows)
        }
        Note::Point { site, point, .. } => site == own && follows && point.term <= term,
        Note::End { term: ended, .. } => leads && ended <= term,
        Note::Permit(last, _) => leads && last.term < term,
        Note::Ack(_) => false,
    }
}

impl World {
    /// Returns the process with its first step, unless it has ended without one.
    pub(super) fn start(&mut self, site: Site, group: Group, order: Order, view: View) -> Option<Process> {
        let notes = self.store.list(site, group, view);
        let mut process = Process {
            order,
            group,
            has_store: view != View::Lost,
            keeps_records: false,
            permits: Permits::Untouched,
            record: Record::default(),
            notes,
            step: Step::Publish,
            marking: Marking::default(),
        };
        self.look_up(site, &mut process);
        self.decide(site, process)
    }

    pub(super) fn finish(&mut self, site: Site, process: Process) {
        let mut process = Some(process);
        for _ in 0..MOST_STEPS {
            let Some(going) = process else { return };
            process = self.perform(site, going, false);
        }
        panic!("an order does not end");
    }

    fn look_up(&self, site: Site, process: &mut Process) {
        let survey = Survey { world: self, site, group: process.group, notes: &process.notes, record: None };
        process.record = survey.with_record().own();
        process.keeps_records = self.releases[site] == Release::InFormat5;
    }

    /// A runner that has no step left sends or applies its points.
    fn decide(&mut self, site: Site, mut process: Process) -> Option<Process> {
        let Process { order, group, permits, record, keeps_records, .. } = process;
        let is_current = self.records[site][group].version == record.version;
        let mut survey =
            Survey { world: &mut *self, site, group, notes: &mut process.notes, record: Some(record) };
        let facts = Facts { keeps_records, ..survey.facts(permits) };
        let Some(step) = next(order, &facts).ok()? else {
            if order == Order::ForcePromote && process.has_store {
                return self.decide(site, Process { order: Order::Run, ..process });
            }
            match record
                .side
                .filter(|_| matches!(order, Order::Run | Order::Demote) && is_current && !facts.is_split())?
            {
                Side::Standby => survey.apply_points(record.term),
                Side::Source | Side::Demoted => survey.send_points(record.term, record.last),
            };
            self.store.cached[site][group] = process.notes;
            return None;
        };
        (process.marking, process.step) = (survey.marking(step), step);
        (process.has_store || step != Step::Publish).then_some(process)
    }

    /// Takes the step, and returns the process with its next one. It looks again if it is told to, or if the log refuses it.
    pub(super) fn perform(
        &mut self,
        site: Site,
        mut process: Process,
        mut looks_again: bool,
    ) -> Option<Process> {
        let Process { group, record, step, .. } = process;
        let mut survey =
            Survey { world: &mut *self, site, group, notes: &mut process.notes, record: Some(record) };
        match step {
            Step::Publish => survey.publish(),
            Step::WritePermits(term) => process.permits = Permits::Written(survey.write_permits(term)),
            Step::ReadPermit(last, _) if survey.world.has(Flaw::OpensWithoutPermit) => {
                process.permits = Permits::Won(last)
            }
            Step::ReadPermit(last, side) => {
                let permit = Note::Permit(last, side);
                let is_cached = survey.world.has(Flaw::StoreServesDeleted) && survey.notes.contains(&permit);
                let is_there = is_cached || survey.world.store.notes[group].contains(&permit);
                process.permits = process.permits.after_reading(last, is_there);
            }
            Step::DeletePermit(last, side) => {
                survey.notes.remove(&Note::Permit(last, side));
                self.store.notes[group].remove(&Note::Permit(last, side));
                process.permits = if self.has(Flaw::ReadsPermitOnce) {
                    Permits::Won(last)
                } else {
                    Permits::OtherDeleted(last)
                };
            }
            Step::Propose { replaces, record, marks } => {
                process.permits = process.permits.after_proposing();
                if survey.commit(replaces, record, marks, &process.marking).is_some() {
                    process.record = record;
                } else if !looks_again {
                    return None;
                }
            }
        }
        looks_again &= process.has_store;
        if looks_again {
            process.notes = self.store.list(site, group, View::Fresh);
            self.look_up(site, &mut process);
        }
        self.decide(site, process)
    }
}

impl Survey<&mut World, &mut Listing> {
    fn publish(&mut self) {
        let (site, record) = (self.site, self.own());
        self.own_notes().into_iter().for_each(|it| self.note(it));
        if let Some(last) = record.last.filter(|_| self.world.has(Flaw::WritesPermitsAgain)) {
            self.world.store.notes[self.group]
                .extend([Side::Demoted, Side::Standby].map(|it| Note::Permit(last, it)));
        }
        self.delete_notes(|it| is_outdated(it, site, record));
        let past = &mut self.world.store.past[site][self.group];
        if let (Err(place), true) =
            (past.binary_search_by_key(&record.version, |it| it.version), record.version > 0)
        {
            past.insert(place, Record { heard: None, ..record });
        }
    }

    fn write_permits(&mut self, term: u32) -> Point {
        let last = Point { term, number: Point::LEAST_LAST + u64::from(self.world.new_id(self.site)) };
        for side in [Side::Demoted, Side::Standby] {
            self.note(Note::Permit(last, side));
        }
        last
    }

    /// What the log's `apply` does. A disk is kept in a snapshot just before.
    fn commit(&mut self, replaces: u64, record: Record, marks: Marks, marking: &Marking) -> Option<()> {
        let (site, group) = (self.site, self.group);
        let is_current =
            self.world.records[site][group].version == replaces || self.world.has(Flaw::IgnoresVersion);
        (is_current || (record.version == 0 && marking.disks.is_empty())).then_some(())?;
        let place = |&(id, side): &(Id, Side)| {
            self.world.disks[site].iter().position(|it| it.id == id && side_of(it) == side)
        };
        let disks = marking.disks.iter().map(place).collect::<Option<Vec<_>>>()?;
        if matches!(marks, Marks::Yield(_) | Marks::GiveUp) && !self.world.has(Flaw::RejoinKeepsNothing) {
            for &place in &disks {
                let disk = &mut self.world.disks[site][place];
                disk.kept |= disk.data;
            }
        }
        if let Some(side) = marking.side {
            self.set_mark(&disks, marking.term, side, marking.point)?;
            let whole = if self.world.has(Flaw::FollowsAsIfWhole) { disks.len() } else { marking.whole };
            for &place in &disks {
                let disk = &mut self.world.disks[site][place];
                disk.mark.as_mut()?.disks = whole;
                // The product cannot tell whether the common point had further disks, so its time may be wrong.
                if matches!(marks, Marks::Yield(_)) {
                    disk.snapshots.iter_mut().for_each(|it| it.time = 0);
                }
            }
        }
        if record.version > 0 {
            self.world.records[site][group] = record;
        }
        if let Some((_, heard)) =
            record.heard.filter(|_| record.version > 0 && !self.world.has(Flaw::TrustsOlderNotes))
        {
            self.world.store.past[1 - site][group].retain(|it| it.version >= heard);
        }
        Some(())
    }
}
