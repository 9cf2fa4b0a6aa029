//! The two sites' disks, and all that can happen next.

use std::fmt;

use clap::ValueEnum;

use super::Flaw;
use super::decision::{Id, Order, Side};
use super::promises::{Healing, Ledger};
use super::proposed::{Proposed, Role};
use super::released::{self, Mark, Snapshot};

/// A bit for each write.
pub(super) type Writes = u16;
pub(super) type Site = usize;
pub(super) type Group = usize;

pub(super) const SITES: [&str; 2] = ["A", "B"];
/// The first two groups are of one project, and the third of another.
pub(super) const GROUPS: usize = 3;
const NAMES: u8 = 2;
const MAX_WRITES: u8 = 15;

pub(super) fn project_of(group: Group) -> usize {
    group / 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Protocol {
    /// That of release 0.4.0.
    Released,
    Proposed,
    /// One group that begins with the released protocol, at sites that upgrade at any time.
    Upgrade,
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
    /// As it was so many notes ago.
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
        name: u8,
        group: Group,
    },
    /// Carries the order out to its end.
    Do(Order, Group, View),
    /// Starts a process, which decides its first step and is paused. An earlier paused one is killed.
    Begin(Order, Group, View),
    /// The paused process takes its step, and decides the next.
    Resume(View),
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
            Self::Resume(view) => [None, None, of_view(view)],
            Self::Upgrade => [None; 3],
        }
    }

    /// Returns `None` if the store has no fault in it.
    pub(super) fn with_fresh_view(mut self) -> Option<Self> {
        let (Self::Do(.., view) | Self::Begin(.., view) | Self::Resume(view)) = &mut self else {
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
    /// A disk without one has a name that no other wants.
    pub(super) name: Option<u8>,
    /// The group that its labels name, and so its project.
    pub(super) label: Group,
    pub(super) data: Writes,
    /// What its users' snapshots have, and those named `diverged`.
    pub(super) kept: Writes,
    pub(super) role: Role,
    /// These two are the released protocol's.
    pub(super) mark: Option<Mark>,
    pub(super) snapshots: Vec<Snapshot>,
}

/// Where a group stands at one site, in terms that both protocols have.
#[derive(Clone, Copy, Default)]
pub(super) struct Standing {
    pub(super) side: Side,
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
    pub(super) has_upgraded: [bool; 2],
    pub(super) released: released::Store,
    pub(super) proposed: Proposed,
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
            ids: [0, 1],
            has_upgraded: [false; 2],
            released: Default::default(),
            proposed: Default::default(),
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

    pub(super) fn is_released(&self, site: Site, group: Group) -> bool {
        match self.protocol {
            Protocol::Released => true,
            Protocol::Proposed => false,
            Protocol::Upgrade => self.proposed.records[site][group].side == Side::Absent,
        }
    }

    pub(super) fn is_open(&self, site: Site, disk: &Disk) -> bool {
        disk.mark.is_none_or(|it| it.side == released::Side::Source) && self.proposed.opens(site, disk.role)
    }

    pub(super) fn standing(&self, site: Site, group: Group) -> Standing {
        if self.is_released(site, group) {
            released::standing(self, site, group)
        } else {
            self.proposed_standing(site, group)
        }
    }

    /// What status says while the store is well.
    pub(super) fn shows_split(&self, site: Site, group: Group) -> bool {
        if self.is_released(site, group) {
            return released::shows_split(self, site, group);
        }
        let note = self.proposed.note(site, group, View::Fresh);
        note.is_some_and(|it| self.proposed.records[site][group].is_split_from(it))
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
                        if !self.is_released(site, group) {
                            add(Act::Begin(order, group, view));
                        }
                    }
                    if self.proposed.paused_group(site) == Some(group) {
                        add(Act::Resume(view));
                    }
                }
            }
            if self.protocol == Protocol::Upgrade && !self.has_upgraded[site] {
                add(Act::Upgrade);
            }
        }
        events
    }

    fn views(&self, site: Site, group: Group) -> Vec<View> {
        let (old, cut) = if self.is_released(site, group) {
            (1, self.released.count(group))
        } else {
            let notes = self.proposed.notes[1 - site][group].len();
            (notes.saturating_sub(1), notes.min(1))
        };
        [View::Fresh].into_iter().chain((1..=old).map(View::Old)).chain((0..cut).map(View::Cut)).collect()
    }

    /// Returns `None` if the event is not possible, or changes nothing.
    pub(super) fn apply(&mut self, Event(site, act): Event) -> Option<()> {
        let open =
            |world: &Self, disk| world.disks[site].get(disk).filter(|it| world.is_open(site, it)).cloned();
        match act {
            Act::Write(disk) => {
                open(self, disk).filter(|_| self.now < MAX_WRITES)?;
                self.now += 1;
                self.disks[site][disk].data |= 1 << self.now;
            }
            Act::Snapshot(disk) => {
                let disk = self.disks[site].get_mut(disk).filter(|it| it.data & !it.kept != 0)?;
                disk.kept |= disk.data;
            }
            Act::Remove(disk) => {
                self.disks[site].get(disk)?;
                self.end_membership(site, disk);
                self.disks[site].remove(disk);
            }
            Act::Rename(disk) => {
                let name = (0..u8::MAX).find(|&it| self.named(site, Some(it)).is_none());
                self.disks[site].get_mut(disk)?.name = name;
            }
            Act::Regroup(disk) => {
                self.disks[site].get_mut(disk).filter(|it| project_of(it.label) == 0)?.label ^= 1;
            }
            Act::ChangeProject(disk) => {
                let label = &mut self.disks[site].get_mut(disk)?.label;
                *label = if project_of(*label) == 0 { 2 } else { 0 };
                if !self.has(Flaw::MemberOutlivesProject) {
                    self.end_membership(site, disk);
                }
            }
            Act::Make { name, group } => {
                self.named(site, Some(name)).is_none().then_some(())?;
                self.add_disk(site, Some(name), group);
            }
            Act::Do(order, group, view) if self.is_released(site, group) => {
                if order != Order::Run || !self.convert(site, group, view) {
                    released::carry_out(self, site, group, order, view).then_some(())?;
                }
            }
            Act::Do(order, group, view) => self.carry_out(site, group, order, view)?,
            Act::Begin(order, group, view) => self.begin(site, group, order, view)?,
            Act::Resume(view) => self.resume(site, view)?,
            Act::Upgrade => (!std::mem::replace(&mut self.has_upgraded[site], true)).then_some(())?,
        }
        Some(())
    }

    pub(super) fn named(&self, site: Site, name: Option<u8>) -> Option<usize> {
        self.disks[site].iter().position(|it| name.is_some() && it.name == name)
    }

    pub(super) fn add_disk(&mut self, site: Site, name: Option<u8>, label: Group) -> usize {
        let id = self.new_id(site);
        self.disks[site].push(Disk { id, name, label, ..Disk::default() });
        self.disks[site].len() - 1
    }
}
