//! The checks. They judge by the disks and by what status says, and keep their own account of writes and of force.

use clap::ValueEnum;
use paddock_mirror::{Order, Side};

use super::survey::side_of;
use super::world::{
    Act, Event, GROUPS, Group, Id, Protocol, Release, Site, State, View, World, Writes, project_of,
};

/// Far more than any state needs, since each round lets both runners work until they rest.
const HEALING_ROUNDS: usize = 6;
const RUNNER_ROUNDS: usize = 12;

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Breach {
    /// A standby was opened without force, and lacks a write of the demoted disks.
    PromotionLacksWrite,
    /// No disk or snapshot has a write any more, and nobody has removed a disk.
    LastCopyDestroyed,
    /// A runner has left a standby without a whole point, while its source has disks.
    StandbyLosesItsPoint,
    /// A group is open at both sites, without force.
    OpenAtBothSites,
    /// A group is open at both sites, and neither shows a split, or one that has not been promoted shows none, although the runners have done all that they can.
    HiddenSplit,
    /// `rejoin` without force has closed the site that was last promoted by force.
    PromotedSiteYields,
    /// A project's disk has a write that nobody has given to that project.
    DataChangesProject,
    /// A standby's time is not before a write that it lacks.
    TimeTooLate,
    /// The guide does not end a split.
    SplitNeverEnds,
    /// In any other way, the guide does not lead to one source and one standby with equal data, between which a planned move works.
    Stuck,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Ledger {
    pub(super) is_used: [bool; GROUPS],
    /// What the snapshots of removed disks had. A mirror need not keep what its source has gone back from.
    given_up: Writes,
    /// After that, an older copy may come to stand for a removed disk, so its data counts as given up too.
    has_been_forced: bool,
    /// A site of release 0.4.0 has removed a demoted disk, and may so go on after its last point.
    has_old_bug: bool,
    /// What each project may have.
    owned: [Writes; 2],
    /// The writes to each group's members, unless their disk has changed its labels since.
    written: [Writes; GROUPS],
    /// The sites' newest ids when a group was last forced, or was founded at both sites. That excuses a split until the
    /// standby has a later point.
    forced: [Option<[Id; 2]>; GROUPS],
    /// The same for when a site last began to follow without a move. It may have gone by an old note, which leaves two standbys, of which one needs
    /// force. It excuses nothing else.
    rejoined: [Option<[Id; 2]>; GROUPS],
    /// Whether each site has been promoted since it last followed. Calling a move off without force does not count.
    is_promoted: [[bool; 2]; GROUPS],
    /// The site that was last promoted, if that took force, until it has lost the group or its standby has a later point.
    last_forced: [Option<Site>; GROUPS],
}

/// What [`World::heal`] has done.
#[derive(Default)]
pub(super) struct Healing {
    pub(super) commands: Vec<Event>,
    /// Each with the number of commands before it.
    pub(super) breaches: Vec<(Breach, usize)>,
}

impl Healing {
    fn report(&mut self, breach: Breach) {
        self.breaches.push((breach, self.commands.len()));
    }
}

fn leads(state: State) -> bool {
    matches!(state.side, Some(Side::Source | Side::Demoted))
}

impl World {
    fn states(&self, group: Group) -> [State; 2] {
        if self.ledger.is_used[group] { [0, 1].map(|it| self.state(it, group)) } else { Default::default() }
    }

    fn all_writes(&self) -> Writes {
        self.disks.iter().flatten().fold(0, |all, it| all | it.data | it.kept)
    }

    /// Returns the promises that the event breaks, or `None` if it is not possible.
    pub(super) fn take(&mut self, event: Event) -> Option<Vec<Breach>> {
        let (Event(site, act), writes) = (event, self.all_writes());
        let before: [_; GROUPS] = std::array::from_fn(|it| self.states(it));
        let order = match act {
            Act::Do(order, group, _) => Some((order, group)),
            Act::Resume(_) => self.paused[site].as_ref().map(|it| (it.order, it.group)),
            _ => None,
        };
        let open = |world: &Self| world.disks[site].iter().filter(|it| side_of(it) == Side::Source).count();
        let was_open = open(self);
        let removes_demoted = matches!(act, Act::Remove(disk) if self.disks[site].get(disk).is_some_and(|it| side_of(it) == Side::Demoted));
        let given_up = if let Act::Remove(disk) = act {
            self.disks[site]
                .get(disk)
                .map_or(0, |it| it.kept | if self.ledger.has_been_forced { it.data } else { 0 })
        } else {
            0
        };
        self.apply(event)?;
        self.ledger.given_up |= given_up;
        self.ledger.has_old_bug |=
            removes_demoted && self.protocol == Protocol::Upgrade && self.releases[site] == Release::Old;
        self.account(event);
        let mut breaches = Vec::new();
        if writes & !(self.all_writes() | self.ledger.given_up) != 0 && !matches!(act, Act::Remove(_)) {
            breaches.push(Breach::LastCopyDestroyed);
        }
        if self
            .disks
            .iter()
            .flatten()
            .any(|it| (it.data | it.kept) & !self.ledger.owned[project_of(it.label)] != 0)
        {
            breaches.push(Breach::DataChangesProject);
        }
        for group in self.groups() {
            self.check_group(site, group, order.map(|it| it.0), before[group][site], &mut breaches);
        }
        if let Some((order, group)) = order {
            self.account_for_order(site, group, order, open(self) > was_open, before[group][site]);
        }
        // The released protocol's own bugs are not the upgrade's. What they leave behind counts as forced.
        if (self.awaits_upgrade() || self.ledger.has_old_bug) && !breaches.is_empty() {
            self.ledger.forced[0] = Some(self.ids);
            breaches.clear();
        }
        Some(breaches)
    }

    fn account_for_order(&mut self, site: Site, group: Group, order: Order, has_opened: bool, before: State) {
        let (state, record) = (self.state(site, group), self.look(site, group).record);
        let was_demoted = before.side == Some(Side::Demoted);
        let has_opened = (has_opened || was_demoted) && state.side != Some(Side::Demoted);
        // Without records, a site may forget that it was forced.
        let remembers = self.protocol != Protocol::Upgrade || self.releases == [Release::InFormat5; 2];
        let ledger = &mut self.ledger;
        if has_opened && (order == Order::ForcePromote || (order == Order::Promote && !was_demoted)) {
            ledger.is_promoted[group][site] = true;
            ledger.has_been_forced |= order == Order::ForcePromote;
            ledger.last_forced[group] = (order == Order::ForcePromote && remembers).then_some(site);
        }
        if record.map_or(state.side, |it| it.side) == Some(Side::Standby) {
            ledger.is_promoted[group][site] = false;
        }
        if ledger.last_forced[group] == Some(site)
            && !leads(state)
            && record.is_none_or(|it| it.forced.is_none())
        {
            ledger.last_forced[group] = None;
        }
    }

    fn awaits_upgrade(&self) -> bool {
        self.protocol == Protocol::Upgrade && self.releases == [Release::Old; 2]
    }

    fn account(&mut self, Event(site, act): Event) {
        match act {
            Act::Write(disk) => {
                let disk = &self.disks[site][disk];
                self.ledger.owned[project_of(disk.label)] |= 1 << self.now;
                // A point lacks a disk that has got its label since the disks were listed.
                let may_be_unlisted = self.paused[site]
                    .as_ref()
                    .is_some_and(|it| disk.snapshots.is_empty() || it.order == Order::Demote);
                let is_member = self.look(site, disk.label).side() == Side::Source && !may_be_unlisted;
                if is_member || self.protocol == Protocol::Released {
                    self.ledger.written[disk.label] |= 1 << self.now;
                }
            }
            Act::Regroup(disk) | Act::ChangeProject(disk) => {
                let disk = &self.disks[site][disk];
                self.ledger.is_used[disk.label] = true;
                self.ledger.owned[project_of(disk.label)] |= disk.data | disk.kept;
                self.ledger.written = self.ledger.written.map(|it| it & !disk.data);
            }
            Act::Make { group, .. } => self.ledger.is_used[group] = true,
            _ => {}
        }
    }

    fn check_group(
        &mut self,
        site: Site,
        group: Group,
        order: Option<Order>,
        before: State,
        breaches: &mut Vec<Breach>,
    ) {
        let is_old = self.protocol == Protocol::Upgrade && self.releases[site] == Release::Old;
        let is_in_format_4 = self.releases[site] == Release::InFormat4;
        let follows = self.look(site, group).record.is_none_or(|it| it.side == Some(Side::Standby));
        let (states, ledger) = (self.states(group), &mut self.ledger);
        let (own, other) = (states[site], states[1 - site]);
        // Without a record, a paused runner's claim can hide the copies until the next point.
        if order == Some(Order::Run)
            && !is_in_format_4
            && before.is_whole
            && !own.is_whole
            && leads(other)
            && other.members > 0
        {
            breaches.push(Breach::StandbyLosesItsPoint);
        }
        let was = before.side;
        let is_force = own.side != was && matches!(order, Some(Order::ForcePromote | Order::ForceRejoin));
        let is_founded = !leads(before) && (before.members == 0 || order.is_none());
        if is_force || (is_founded && leads(own) && leads(other)) {
            ledger.forced[group] = Some(self.ids);
        }
        let is_later = |ids: [Id; 2]| own.point.is_some_and(|it| it > ids[usize::from(it % 2)]);
        if ledger.rejoined[group].is_some_and(is_later) && leads(other) {
            ledger.rejoined[group] = None;
        }
        if ledger.forced[group].is_some_and(is_later) && leads(other) {
            (ledger.forced[group], ledger.last_forced[group]) = (None, None);
        }
        let has_yielded = order == Some(Order::Rejoin) && leads(before) && !leads(own);
        if has_yielded || (before.members == 0 && was != own.side && own.side == Some(Side::Standby)) {
            ledger.rejoined[group] = Some(self.ids);
        }
        if has_yielded && follows && ledger.last_forced[group] == Some(site) && before.members > 0 && !is_old
        {
            breaches.push(Breach::PromotedSiteYields);
        }
        // During a split, a standby's time may be that of a source which has yielded since.
        let is_timed = ledger.forced[group].is_none();
        for (standby, source) in [(own, other), (other, own)] {
            let first_missing = (source.data & ledger.written[group] & !standby.data).trailing_zeros();
            if is_timed && leads(source) && standby.as_of.is_some_and(|it| u32::from(it) >= first_missing) {
                breaches.push(Breach::TimeTooLate);
            }
        }
        if ledger.forced[group].is_some() {
            return;
        }
        if own.side == Some(Side::Source) && other.side == Some(Side::Source) {
            breaches.push(Breach::OpenAtBothSites);
        }
        let is_promoted = !matches!(was, Some(Side::Source | Side::Demoted))
            && own.side == Some(Side::Source)
            && order.is_some();
        if is_promoted && other.side == Some(Side::Demoted) && other.data & !(own.data | before.data) != 0 {
            breaches.push(Breach::PromotionLacksWrite);
        }
    }

    fn order(&mut self, site: Site, group: Group, order: Order, healing: &mut Healing) -> bool {
        let event = Event(site, Act::Do(order, group, View::Fresh));
        let Some(breaches) = self.take(event) else { return false };
        if order != Order::Run {
            healing.commands.push(event);
        }
        breaches.into_iter().for_each(|it| healing.report(it));
        true
    }

    /// Lets the runners work, with a store that is well.
    pub(super) fn settle(&mut self, healing: &mut Healing) {
        for _ in 0..RUNNER_ROUNDS {
            let mut has_worked = false;
            for (group, site) in self.groups().flat_map(|it| [(it, 0), (it, 1)]) {
                has_worked |= self.order(site, group, Order::Run, healing);
            }
            if !has_worked {
                return;
            }
        }
    }

    /// Does what the guide says, from this state on, and returns the promises that break on the way. Paused processes never
    /// go on. A site is upgraded only once its group follows, for the planned move.
    pub(super) fn heal(mut self) -> Healing {
        let mut healing = Healing::default();
        if self.ledger.has_old_bug {
            (self.releases, self.ledger.forced[0], self.ledger.last_forced[0]) =
                ([Release::InFormat5; 2], Some(self.ids), None);
        }
        self.settle(&mut healing);
        for group in self.groups() {
            let is_open_twice = self.states(group).iter().all(|it| it.side == Some(Side::Source));
            // A site without a record counts as forced after any promotion.
            let has_won =
                |site: Site| self.ledger.is_promoted[group][site] || self.protocol == Protocol::Upgrade;
            let is_told = |site| self.shows_split(site, group) || has_won(site);
            // Release 0.4.0 tells the store nothing once it sees a split.
            let is_silent = |site| {
                self.protocol == Protocol::Upgrade
                    && self.releases[site] == Release::Old
                    && self.shows_split(site, group)
            };
            let is_shown = (0..2).all(is_told) && (0..2).any(|it| self.shows_split(it, group));
            if is_open_twice && !is_shown && !(0..2).any(is_silent) && !self.awaits_upgrade() {
                healing.report(Breach::HiddenSplit);
            }
            if !self.heal_group(group, &mut healing) && !self.awaits_upgrade() {
                let is_split = self.states(group).into_iter().all(leads);
                healing.report(if is_split { Breach::SplitNeverEnds } else { Breach::Stuck });
            }
        }
        healing
    }

    /// The source, if the other site is its standby and has its data.
    fn source_of_pair(&self, group: Group) -> Option<Site> {
        let states = self.states(group);
        (0..2).find(|&site| {
            let (own, other) = (states[site], states[1 - site]);
            (own.side, other.side, own.members, own.data)
                == (Some(Side::Source), Some(Side::Standby), other.members, other.data)
        })
    }

    fn heal_group(&mut self, group: Group, healing: &mut Healing) -> bool {
        for _ in 0..HEALING_ROUNDS {
            let states = self.states(group);
            if let Some(source) = self.source_of_pair(group) {
                self.releases = self
                    .releases
                    .map(|it| if self.protocol == Protocol::Upgrade { Release::InFormat5 } else { it });
                self.settle(healing);
                // The first closes the standby's strays, which would join the group there.
                for (site, order) in
                    [(1 - source, Order::Rejoin), (source, Order::Demote), (1 - source, Order::Promote)]
                {
                    if self.order(site, group, order, healing) {
                        self.settle(healing);
                    }
                }
                return self.source_of_pair(group) == Some(1 - source);
            }
            if states.iter().all(|it| it.side.is_none()) {
                return true;
            }
            let mut orders = vec![Order::Rejoin, Order::Promote];
            let may_force = self.ledger.forced[group].is_some() || self.lacks_permits(group)
                // A site without a record may follow an old note, and begin its record from that.
                || self.protocol == Protocol::Upgrade;
            if may_force && states.iter().all(|&it| leads(it)) {
                orders.push(Order::ForceRejoin);
            } else if (may_force || self.ledger.rejoined[group].is_some())
                && states
                    .iter()
                    .all(|it| it.side.map_or(self.protocol != Protocol::Released, |it| it != Side::Source))
            {
                orders.push(Order::ForcePromote);
            }
            // Force goes first to the site that has led, and so has all writes.
            let sites = if leads(states[1]) && !leads(states[0]) { [1, 0] } else { [0, 1] };
            if !orders
                .into_iter()
                .any(|order| sites.iter().any(|&site| self.order(site, group, order, healing)))
            {
                return false;
            }
            self.settle(healing);
        }
        false
    }
}
