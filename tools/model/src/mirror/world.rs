//! The two sites' disks, and all that can happen next.

use std::fmt;

use clap::ValueEnum;

use paddock_mirror::{Mark, Order, Permits, Record, Side};

use super::Flaw;
use super::present::Process;
use super::promises::{Healing, Ledger};
use super::survey::{Listing, Note, Snapshot, Store, Survey, side_of};

/// A bit for each write.
pub(super) type Writes = u16;
/// It is never used twice.
pub(super) type Id = u16;
pub(super) type Site = usize;
pub(super) type Group = usize;

pub(super) const SITES: [&str; 2] = ["A", "B"];
/// The first two groups are of one project, and the third of another.
pub(super) const GROUPS: usize = 3;
const NAMES: Id = 2;
const MAX_WRITES: u8 = 15;

pub(super) fn project_of(group: Group) -> usize {
    group / 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Protocol {
    /// That of release 0.4.0.
    Released,
    Present,
    /// One group that begins with the released protocol, at sites that upgrade at any time.
    Upgrade,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Release {
    /// The program of release 0.4.0.
    Old,
    /// The present one.
    InFormat4,
    InFormat5,
}

/// What a search may draw, besides the runners' work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Write,
    Snapshot,
    Make,
    Remove,
    Rename,
    Regroup,
    ChangeProject,
    Demote,
    Promote,
    ForcePromote,
    Rejoin,
    ForceRejoin,
    /// A runner or a command stops before any of its steps, and may go on at any time.
    Pause,
    OldListing,
    CutListing,
    LostStore,
}

/// What the store shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum View {
    Fresh,
    /// With the other site's record as it was so many notes ago. With 0, all as at the site's last listing.
    Old(usize),
    /// Without this note.
    Cut(usize),
    /// Nothing, and it takes nothing. Only a forced promotion goes on.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Act {
    /// These name a disk by its place at its site.
    Write(usize),
    Snapshot(usize),
    Remove(usize),
    Rename(usize),
    Regroup(usize),
    ChangeProject(usize),
    Make {
        name: Id,
        group: Group,
    },
    /// Carries the order out to its end.
    Do(Order, Group, View),
    /// Starts a process, which decides its first step and is paused. An earlier paused one is killed.
    Begin(Order, Group, View),
    /// The paused process takes its step, and decides the next. If this is set, it looks everything up again for that.
    Resume(bool),
    Upgrade,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Event(pub(super) Site, pub(super) Act);

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {:?}", SITES[self.0], self.1)
    }
}

impl Act {
    /// Its own kind, that of its pause, and that of its view.
    pub(super) fn kinds(self) -> [Option<Kind>; 3] {
        let of_order = |order| match order {
            Order::Run => None,
            Order::Demote => Some(Kind::Demote),
            Order::Promote => Some(Kind::Promote),
            Order::ForcePromote => Some(Kind::ForcePromote),
            Order::Rejoin => Some(Kind::Rejoin),
            Order::ForceRejoin => Some(Kind::ForceRejoin),
        };
        let of_view = |view| match view {
            View::Fresh => None,
            View::Old(_) => Some(Kind::OldListing),
            View::Cut(_) => Some(Kind::CutListing),
            View::Lost => Some(Kind::LostStore),
        };
        let only = |kind| [Some(kind), None, None];
        match self {
            Self::Write(_) => only(Kind::Write),
            Self::Snapshot(_) => only(Kind::Snapshot),
            Self::Remove(_) => only(Kind::Remove),
            Self::Rename(_) => only(Kind::Rename),
            Self::Regroup(_) => only(Kind::Regroup),
            Self::ChangeProject(_) => only(Kind::ChangeProject),
            Self::Make { .. } => only(Kind::Make),
            Self::Do(order, _, view) => [of_order(order), None, of_view(view)],
            Self::Begin(order, _, view) => [of_order(order), Some(Kind::Pause), of_view(view)],
            Self::Resume(_) | Self::Upgrade => [None; 3],
        }
    }

    /// Returns `None` if the store has no fault in it.
    pub(super) fn with_fresh_view(mut self) -> Option<Self> {
        let (Self::Do(.., view) | Self::Begin(.., view)) = &mut self else {
            return None;
        };
        (std::mem::replace(view, View::Fresh) != View::Fresh).then_some(self)
    }

    /// Whether it counts towards the depth of a search. The runners' work and the store's views are free.
    pub(super) fn is_counted(self) -> bool {
        !matches!(self, Self::Do(Order::Run, ..) | Self::Resume(_) | Self::Upgrade)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    pub(super) id: Id,
    pub(super) name: Id,
    /// The group that its labels name, and so its project.
    pub(super) label: Group,
    pub(super) data: Writes,
    /// What its users' snapshots have, and those named `diverged`.
    pub(super) kept: Writes,
    /// The id of the disk that it is, or is a copy of.
    pub(super) original: Id,
    pub(super) mark: Option<Mark>,
    pub(super) snapshots: Vec<Snapshot>,
}

/// Where a group stands at one site, in terms that both protocols have.
#[derive(Clone, Copy, Default)]
pub(super) struct State {
    /// `None` if the site lacks the group, or has only old copies.
    pub(super) side: Option<Side>,
    pub(super) members: usize,
    /// What the members have.
    pub(super) data: Writes,
    /// It is a standby that has every disk of its point.
    pub(super) is_whole: bool,
    /// A standby's point, if it has an id, and the time that its status gives.
    pub(super) point: Option<Id>,
    pub(super) as_of: Option<u8>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct World {
    pub(super) protocol: Protocol,
    pub(super) flaw: Option<Flaw>,
    pub(super) disks: [Vec<Disk>; 2],
    pub(super) now: u8,
    pub(super) ids: [Id; 2],
    pub(super) releases: [Release; 2],
    pub(super) store: Store,
    pub(super) records: [[Record; GROUPS]; 2],
    pub(super) paused: [Option<Process>; 2],
    pub(super) ledger: Ledger,
}

impl World {
    /// Site A has one disk with one write. If `is_mirrored`, site B has its copy.
    pub(super) fn new(protocol: Protocol, flaw: Option<Flaw>, is_mirrored: bool) -> Self {
        let mut world = Self {
            protocol,
            flaw,
            disks: Default::default(),
            now: 0,
            // An id is also a name that no other disk wants.
            ids: [100, 101],
            releases: [if protocol == Protocol::Present { Release::InFormat5 } else { Release::Old }; 2],
            store: Store::default(),
            records: Default::default(),
            paused: Default::default(),
            ledger: Default::default(),
        };
        for act in [Act::Make { name: 0, group: 0 }, Act::Write(0)] {
            world.take(Event(0, act)).expect("it is possible");
        }
        if is_mirrored {
            world.settle(&mut Healing::default());
        }
        world
    }

    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A's are even, and B's are odd.
    pub(super) fn new_id(&mut self, site: Site) -> Id {
        self.ids[site] += 2;
        self.ids[site]
    }

    /// With a store that is well.
    pub(super) fn look(&self, site: Site, group: Group) -> Survey<&Self, &Listing> {
        let survey = Survey { world: self, site, group, notes: &self.store.notes[group], record: None };
        if self.releases[site] == Release::Old { survey } else { survey.with_record() }
    }

    pub(super) fn state(&self, site: Site, group: Group) -> State {
        let (survey, is_old) = (self.look(site, group), self.releases[site] == Release::Old);
        let (side, members) =
            (survey.side(), Vec::from_iter(survey.members().into_iter().map(|it| survey.disk(it))));
        let lacks_group = match side {
            _ if is_old => survey.released_lacks_group(),
            Side::Source => members.is_empty(),
            Side::Demoted => false,
            Side::Standby => {
                let standing = survey.standing();
                let has_ended =
                    standing.own.side.is_none() || standing.other().is_some_and(|it| it.side.is_none());
                standing.leader().is_none() && (has_ended || survey.point().is_none())
            }
        };
        // Disks that were made beside the other site's group are strays.
        if !is_old && survey.standing().own.side.is_none() && survey.standing().leader().is_some() {
            return State { side: Some(Side::Standby), ..State::default() };
        }
        if lacks_group {
            return State::default();
        }
        let point = survey.point().filter(|_| side == Side::Standby);
        State {
            side: Some(side),
            members: members.len(),
            data: members.iter().fold(0, |all, it| all | it.data),
            is_whole: survey.is_whole(),
            point: point.and_then(|it| (it.number & !paddock_mirror::Point::LEAST_LAST).try_into().ok()),
            as_of: point
                .filter(|_| survey.is_whole())
                .and_then(|it| survey.snapshot_at(members[0], it))
                .map(|it| it.time),
        }
    }

    /// What status says while the store is well.
    pub(super) fn shows_split(&self, site: Site, group: Group) -> bool {
        let survey = self.look(site, group);
        if self.releases[site] == Release::Old {
            survey.released_shows_split()
        } else {
            survey.facts(Permits::Untouched).is_split()
        }
    }

    /// Whether a demoted group lacks both its permits. That takes two promotions which overlap, or release 0.4.0.
    pub(super) fn lacks_permits(&self, group: Group) -> bool {
        let is_stored =
            |last| self.store.notes[group].iter().any(|it| matches!(*it, Note::Permit(it, _) if it == last));
        let last_at = |site| {
            let survey = self.look(site, group);
            survey.record?.last.or(survey.standing().offer())
        };
        (0..2).filter_map(last_at).any(|last| !is_stored(last))
    }

    /// Those that either site has ever had.
    pub(super) fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        let is_used = self.ledger.is_used;
        (0..GROUPS).filter(move |&it| is_used[it])
    }

    /// All that might be possible.
    pub(super) fn events(&self) -> Vec<Event> {
        let mut events = Vec::new();
        let groups = if self.protocol == Protocol::Upgrade { 1 } else { GROUPS };
        for site in 0..2 {
            let mut add = |act| events.push(Event(site, act));
            for disk in 0..self.disks[site].len() {
                [Act::Write, Act::Snapshot, Act::Remove, Act::Rename].iter().for_each(|act| add(act(disk)));
                if groups > 1 {
                    [Act::Regroup, Act::ChangeProject].iter().for_each(|act| add(act(disk)));
                }
            }
            for (name, group) in (0..NAMES).flat_map(|name| (0..groups).map(move |group| (name, group))) {
                add(Act::Make { name, group });
            }
            for group in self.groups() {
                add(Act::Do(Order::ForcePromote, group, View::Lost));
                for view in self.views(site, group) {
                    use Order::*;
                    for order in [Run, Demote, Promote, ForcePromote, Rejoin, ForceRejoin] {
                        add(Act::Do(order, group, view));
                        if self.releases[site] != Release::Old {
                            add(Act::Begin(order, group, view));
                        }
                    }
                }
            }
            if self.paused[site].is_some() {
                [false, true].into_iter().for_each(|it| add(Act::Resume(it)));
            }
            if self.protocol == Protocol::Upgrade {
                add(Act::Upgrade);
            }
        }
        events
    }

    fn views(&self, site: Site, group: Group) -> Vec<View> {
        // The released protocol's own bugs are not the upgrade's.
        if self.protocol == Protocol::Upgrade && self.releases[site] == Release::Old {
            return vec![View::Fresh];
        }
        let old = (0..self.store.past[1 - site][group].len().max(1)).map(View::Old);
        [View::Fresh]
            .into_iter()
            .chain(old)
            .chain((0..self.store.notes[group].len()).map(View::Cut))
            .collect()
    }

    /// Returns `None` if the event is not possible, or changes nothing.
    pub(super) fn apply(&mut self, Event(site, act): Event) -> Option<()> {
        match act {
            Act::Write(disk) => {
                self.disks[site]
                    .get(disk)
                    .filter(|it| side_of(it) == Side::Source && self.now < MAX_WRITES)?;
                self.now += 1;
                self.disks[site][disk].data |= 1 << self.now;
            }
            Act::Snapshot(disk) => {
                let disk = self.disks[site].get_mut(disk).filter(|it| it.data & !it.kept != 0)?;
                disk.kept |= disk.data;
            }
            Act::Remove(disk) => {
                self.disks[site].get(disk)?;
                self.disks[site].remove(disk);
            }
            Act::Rename(disk) => {
                let name = (0..Id::MAX).find(|&it| self.named(site, it).is_none())?;
                self.disks[site].get_mut(disk)?.name = name;
            }
            Act::Regroup(disk) => {
                self.disks[site].get_mut(disk).filter(|it| project_of(it.label) == 0)?.label ^= 1;
            }
            Act::ChangeProject(disk) => {
                let label = &mut self.disks[site].get_mut(disk)?.label;
                *label = if project_of(*label) == 0 { 2 } else { 0 };
            }
            Act::Make { name, group } => {
                self.named(site, name).is_none().then_some(())?;
                self.add_disk(site, name, group);
            }
            Act::Do(order, group, view) => self.carry_out(site, group, order, view)?,
            Act::Begin(order, group, view) => {
                // A process without a step would have ended at once.
                (self.releases[site] != Release::Old).then_some(())?;
                self.paused[site] = Some(self.clone().start(site, group, order, view)?);
            }
            Act::Resume(looks_again) => {
                let process = self.paused[site].take()?;
                self.paused[site] = self.perform(site, process, looks_again);
            }
            Act::Upgrade => {
                self.releases[site] = [Release::InFormat4, Release::InFormat5]
                    .into_iter()
                    .find(|&it| it > self.releases[site])?;
            }
        }
        Some(())
    }

    fn carry_out(&mut self, site: Site, group: Group, order: Order, view: View) -> Option<()> {
        let progress =
            |it: &Self| (it.disks[site].clone(), it.store.notes[group].clone(), it.records[site][group]);
        let (before, cached) = (progress(self), self.store.cached[site][group].clone());
        if self.releases[site] == Release::Old {
            let mut notes = self.store.list(site, group, view);
            let mut survey = Survey { world: &mut *self, site, group, notes: &mut notes, record: None };
            survey.carry_out_as_released(order, view != View::Lost);
            if view != View::Lost {
                self.store.cached[site][group] = notes;
            }
        } else if let Some(process) = self.start(site, group, order, view) {
            self.finish(site, process);
        }
        if progress(self) == before {
            self.store.cached[site][group] = cached;
            return None;
        }
        Some(())
    }

    pub(super) fn named(&self, site: Site, name: Id) -> Option<usize> {
        self.disks[site].iter().position(|it| it.name == name)
    }

    pub(super) fn add_disk(&mut self, site: Site, name: Id, label: Group) -> usize {
        let id = self.new_id(site);
        self.disks[site].push(Disk { id, original: id, name, label, ..Disk::default() });
        self.disks[site].len() - 1
    }
}
