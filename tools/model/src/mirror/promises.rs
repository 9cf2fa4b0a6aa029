//! The checks. They judge by the disks and by what status says, and keep their own account of writes and of force.

use clap::ValueEnum;

use super::decision::{Id, Order, Side};
use super::proposed::Role;
use super::world::{Act, Event, GROUPS, Group, Protocol, Site, Standing, View, World, Writes, project_of};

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
    /// A group is open at both sites, and one that was not the last to be forced shows no split although the runners have done all that they can.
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
    /// What each project may have.
    owned: [Writes; 2],
    /// The writes to each group's members, unless their disk has changed its labels since.
    written: [Writes; GROUPS],
    /// The sites' newest ids when a group was last forced or rejoined, or was founded at both sites. That excuses a split until the
    /// standby has a later point.
    forced: [Option<[Id; 2]>; GROUPS],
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

fn leads(standing: Standing) -> bool {
    matches!(standing.side, Side::Source | Side::Demoted)
}

impl World {
    fn standings(&self, group: Group) -> [Standing; 2] {
        if self.ledger.is_used[group] {
            [0, 1].map(|it| self.standing(it, group))
        } else {
            Default::default()
        }
    }

    fn all_writes(&self) -> Writes {
        self.disks.iter().flatten().fold(0, |all, it| all | it.data | it.kept)
    }

    /// Returns the promises that the event breaks, or `None` if it is not possible.
    pub(super) fn take(&mut self, event: Event) -> Option<Vec<Breach>> {
        let (Event(site, act), writes) = (event, self.all_writes());
        let before: [_; GROUPS] = std::array::from_fn(|it| self.standings(it));
        let order = match act {
            Act::Do(order, ..) => Some(order),
            Act::Resume(_) => self.proposed.paused_order(site),
            _ => None,
        };
        self.apply(event)?;
        self.account(event);
        let mut breaches = Vec::new();
        if writes & !self.all_writes() != 0 && !matches!(act, Act::Remove(_)) {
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
            self.check_group(site, group, order, before[group][site], &mut breaches);
        }
        // The released protocol's own bugs are not the upgrade's. What they leave behind counts as forced.
        if self.awaits_conversion() && !breaches.is_empty() {
            self.ledger.forced[0] = Some(self.ids);
            breaches.clear();
        }
        Some(breaches)
    }

    fn awaits_conversion(&self) -> bool {
        self.protocol == Protocol::Upgrade && (0..2).all(|it| self.is_released(it, 0))
    }

    fn account(&mut self, Event(site, act): Event) {
        match act {
            Act::Write(disk) => {
                let disk = &self.disks[site][disk];
                self.ledger.owned[project_of(disk.label)] |= 1 << self.now;
                let is_member = matches!(disk.role, Role::Member { group, .. } if group == disk.label);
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
        before: Standing,
        breaches: &mut Vec<Breach>,
    ) {
        let is_unconverted = self.protocol == Protocol::Upgrade && self.is_released(site, group);
        let (standings, ledger) = (self.standings(group), &mut self.ledger);
        let (own, other) = (standings[site], standings[1 - site]);
        if order == Some(Order::Run) && before.is_whole && !own.is_whole && leads(other) && other.members > 0
        {
            breaches.push(Breach::StandbyLosesItsPoint);
        }
        let was = before.side;
        let is_force = own.side != was && matches!(order, Some(Order::ForcePromote | Order::ForceRejoin));
        if is_force || (was == Side::Absent && leads(own) && leads(other)) {
            ledger.forced[group] = Some(self.ids);
            ledger.last_forced[group] = (is_force && own.side == Side::Source).then_some(site);
        }
        let is_later = |ids: [Id; 2]| own.point.is_some_and(|it| it > ids[usize::from(it % 2)]);
        // A conversion gives an old point a new id.
        let is_converted =
            self.protocol == Protocol::Upgrade && own.point.is_some_and(|it| usize::from(it % 2) == site);
        if ledger.forced[group].is_some_and(is_later) && leads(other) && !is_converted {
            (ledger.forced[group], ledger.last_forced[group]) = (None, None);
        }
        let has_followed = was != Side::Standby && own.side == Side::Standby;
        if has_followed && order == Some(Order::Rejoin) {
            // An old note may show a split that is over. Both sites are then standbys, and one needs force.
            ledger.forced[group] = Some(self.ids);
            if ledger.last_forced[group] == Some(site) && !is_unconverted {
                breaches.push(Breach::PromotedSiteYields);
            }
        }
        // During a split, a standby's time may be that of a source which has yielded since.
        let is_timed = ledger.forced[group].is_none() || (has_followed && !is_unconverted);
        for (standby, source) in [(own, other), (other, own)] {
            let first_missing = (source.data & ledger.written[group] & !standby.data).trailing_zeros();
            if is_timed && leads(source) && standby.as_of.is_some_and(|it| u32::from(it) >= first_missing) {
                breaches.push(Breach::TimeTooLate);
            }
        }
        if ledger.forced[group].is_some() {
            return;
        }
        if own.side == Side::Source && other.side == Side::Source {
            breaches.push(Breach::OpenAtBothSites);
        }
        let is_promoted =
            !matches!(was, Side::Source | Side::Demoted) && own.side == Side::Source && order.is_some();
        if is_promoted && other.side == Side::Demoted && other.data & !own.data != 0 {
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
    /// go on. Nor does a site upgrade.
    pub(super) fn heal(mut self) -> Healing {
        let mut healing = Healing::default();
        self.settle(&mut healing);
        for group in self.groups() {
            let is_open_twice = self.standings(group).iter().all(|it| it.side == Side::Source);
            let is_told =
                |site| self.shows_split(site, group) || self.ledger.last_forced[group] == Some(site);
            if is_open_twice && !(0..2).all(is_told) && !self.awaits_conversion() {
                healing.report(Breach::HiddenSplit);
            }
            if !self.heal_group(group, &mut healing) && !self.awaits_conversion() {
                let is_split = self.standings(group).into_iter().all(leads);
                healing.report(if is_split { Breach::SplitNeverEnds } else { Breach::Stuck });
            }
            let has_old_layout =
                self.has_upgraded == [true; 2] && (0..2).any(|it| self.is_released(it, group));
            if has_old_layout && self.source_of_pair(group).is_some() {
                healing.report(Breach::Stuck);
            }
        }
        healing
    }

    /// The source, if the other site is its standby and has its data.
    fn source_of_pair(&self, group: Group) -> Option<Site> {
        let standings = self.standings(group);
        (0..2).find(|&site| {
            let (own, other) = (standings[site], standings[1 - site]);
            (own.side, other.side, own.members, own.data)
                == (Side::Source, Side::Standby, other.members, other.data)
        })
    }

    fn heal_group(&mut self, group: Group, healing: &mut Healing) -> bool {
        for _ in 0..HEALING_ROUNDS {
            let standings = self.standings(group);
            if let Some(source) = self.source_of_pair(group) {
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
            if standings.iter().all(|it| it.side == Side::Absent) {
                return true;
            }
            let mut orders = vec![Order::Rejoin, Order::Promote];
            let may_force = self.ledger.forced[group].is_some() || self.proposed.has_lost_both_permits(group);
            if may_force && standings.iter().all(|&it| leads(it)) {
                orders.push(Order::ForceRejoin);
            } else if may_force && standings.iter().all(|it| matches!(it.side, Side::Demoted | Side::Standby))
            {
                orders.push(Order::ForcePromote);
            }
            // Force goes first to the site that has led, and so has all writes.
            let sites = if leads(standings[1]) && !leads(standings[0]) { [1, 0] } else { [0, 1] };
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
