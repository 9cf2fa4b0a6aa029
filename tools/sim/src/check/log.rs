//! Checks the consensus log: every process installs one sequence of states (promise 3), in which no node goes `Out`
//! early and no slot moves without cause (promise 5).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{
    Command, Disk, Event, Intent, MemberState, Move, Pass, PoolId, Standing, State, Stock, View,
};
use paddock_types::{DriveId, Epoch, NodeId, Position, SlotId, Time};

use super::Violation;
use super::commands::CommandCheck;
use super::ownership::OwnershipCheck;
use crate::totals::{Totals, Work};
use crate::world::World;

/// Every state that any process has installed.
#[derive(Debug)]
pub(crate) struct LogCheck {
    views: BTreeMap<Position, Arc<View>>,
    /// The newest of `views`.
    head: Arc<View>,
    /// When `head` was first installed, in true time.
    head_since: Time,
    /// When each epoch was first installed, in true time.
    began: BTreeMap<Epoch, Time>,
    /// For how long each node has been `Away` since it was last `Up`, in true time.
    away: BTreeMap<NodeId, Duration>,
    /// The slots that came into use after the last change of membership. They were placed at their targets, so none
    /// of them may move.
    at_rest: Vec<SlotId>,
    ownership: OwnershipCheck,
    commands: CommandCheck,
    /// Some clock has not kept true time, so leases and grace may have been short.
    pub(crate) clocks_skewed: bool,
    /// A forced quorum has given up entries, so a store may be ahead of the log.
    pub(crate) has_given_up_entries: bool,
}

impl LogCheck {
    pub(crate) fn new(genesis: State) -> Self {
        Self {
            views: BTreeMap::new(),
            head: Arc::new(View::new(genesis)),
            head_since: Time::ZERO,
            began: BTreeMap::new(),
            away: BTreeMap::new(),
            at_rest: Vec::new(),
            ownership: OwnershipCheck::default(),
            commands: CommandCheck::default(),
            clocks_skewed: false,
            has_given_up_entries: false,
        }
    }

    /// The newest state that any process has installed.
    pub(crate) fn head(&self) -> &Arc<View> {
        &self.head
    }

    /// A process that starts from a snapshot does not know the entries before it, so any may have to show this one.
    pub(crate) fn entry_after(&self, position: Position) -> Option<Arc<paddock_membership::Entry>> {
        self.views.range(position..).find_map(|(_, view)| view.entries_after(position).into_iter().next())
    }

    /// Forgets the states after `position`, which a forced quorum is about to give up.
    pub(crate) fn give_up_after(&mut self, position: Position) {
        self.views.retain(|&at, _| at <= position);
        self.head = Arc::clone(&self.views[&position]);
        self.began.retain(|&epoch, _| epoch <= self.head.epoch());
        (self.ownership, self.has_given_up_entries) = (OwnershipCheck::default(), true);
        self.commands = CommandCheck::default();
    }

    /// When this epoch, or the first later one that anybody installed, was first installed.
    pub(crate) fn began(&self, epoch: Epoch) -> Time {
        self.began.range(epoch..).next().map_or(Time::NEVER, |(_, &at)| at)
    }

    /// Checks a state that `host` has installed. If it is newer than any so far, returns the previous newest.
    pub(crate) fn install(
        &mut self,
        now: Time,
        host: &str,
        view: &Arc<View>,
        totals: &mut Totals,
    ) -> Result<Option<Arc<View>>, Violation> {
        let position = view.position();
        if view.is_excerpt() {
            // A node installs a state before it cuts that. Only a forced quorum makes this check forget one.
            match self.views.get(&position).filter(|whole| whole.era() == view.era()) {
                Some(whole) => view.check_excerpt_of(whole, paddock_types::GatewayId::of(host)),
                None if self.has_given_up_entries => {}
                None => return Err(Violation::Disagreement { host: host.into(), position }),
            }
            return Ok(None);
        }
        match self.views.entry(position) {
            Entry::Occupied(seen) if seen.get().state() != view.state() => {
                return Err(Violation::Disagreement { host: host.into(), position });
            }
            entry => entry.or_insert_with(|| Arc::clone(view)),
        };
        if position <= self.head.position() {
            return Ok(None);
        }
        // The states at one position are all equal, so checking the first of them is enough.
        view.check_invariants();
        let earlier = std::mem::replace(&mut self.head, Arc::clone(view));
        self.began.entry(view.epoch()).or_insert(now);
        self.check_grace(now, &earlier)?;
        self.check_moves(&earlier)?;
        check_access(view)?;
        self.commands.check(&earlier, view)?;
        if let Err((disk, host, cause)) = self.ownership.check(now, &earlier, view, !self.clocks_skewed) {
            return Err(Violation::Ownership { disk, host: view.host_name(host), cause });
        }
        count(&earlier, view, totals);
        Ok(Some(earlier))
    }

    /// Checks that a node which has just gone `Out` was `Away` for its whole grace period.
    fn check_grace(&mut self, now: Time, earlier: &State) -> Result<(), Violation> {
        let lasted = now - std::mem::replace(&mut self.head_since, now);
        for (node, was) in earlier.members() {
            let away = self.away.entry(node).or_default();
            match was.state {
                MemberState::Away => *away += lasted,
                MemberState::Up | MemberState::CatchingUp | MemberState::Out => *away = Duration::ZERO,
            }
            let expired = has_expired(earlier, &self.head, node);
            if expired && *away < earlier.settings().grace && !self.clocks_skewed {
                return Err(Violation::GraceCutShort { host: was.name.clone(), away: *away });
            }
        }
        Ok(())
    }

    /// Checks that no slot moves to another node unless a member's zone, weight, drives or eligibility has changed since
    /// the slot was placed.
    fn check_moves(&mut self, earlier: &State) -> Result<(), Violation> {
        fn shape(state: &State) -> impl Iterator<Item = (NodeId, &str, PoolId, u32, Stock)> {
            let targets = state.members().filter(|(_, member)| member.is_target());
            targets
                .map(|(node, member)| (node, member.zone.as_str(), member.pool, member.weight, member.stock))
        }
        if shape(earlier).eq(shape(&self.head)) {
            // A member may be changed and changed back between the two states. A slot that was placed in between is
            // off its target, and may rightly move.
            let entries = self.head.entries_after(earlier.position());
            let changed_back = entries
                .iter()
                .flat_map(|entry| &entry.proposals)
                .any(|proposal| changes_a_member(&proposal.event));
            // So may a slot that was placed while two nodes of its target were away.
            let detoured = earlier.last_detour() != self.head.last_detour();
            let new = |&slot: &SlotId| {
                earlier.slot(slot).is_none()
                    && (!(changed_back || detoured) || is_on_target(&self.head, slot))
            };
            self.at_rest.extend(self.head.slots_changed_since(earlier).into_iter().filter(new));
        } else {
            self.at_rest.clear();
        }
        // An accepted loss gives a stand-in a seat, which then has to move back.
        let accepted = self.head.losses_accepted_since(earlier);
        self.at_rest.retain(|&slot| !accepted.contains(&slot) || earlier.stand_in_of(slot).is_none());
        // A node's second drive to go `Out` does not change its stock, and only that drive's slots may move.
        let has_gone = |drive| earlier.is_target(drive) && !self.head.is_target(drive);
        self.at_rest
            .retain(|&slot| !earlier.slot(slot).is_some_and(|it| it.homes().into_iter().any(has_gone)));
        let changes_home = |slot| {
            self.head.slot(slot).is_some_and(|it| {
                it.incoming().is_some_and(|to| !it.homes().map(DriveId::host).contains(&to.host()))
            })
        };
        match self.head.moves().find(|&(slot, _)| self.at_rest.contains(&slot) && changes_home(slot)) {
            Some((slot, _)) => Err(Violation::NeedlessMove { slot }),
            None => Ok(()),
        }
    }
}

impl World {
    /// Checks that each process's own record of the epochs is consecutive, and agrees with what the others
    /// installed.
    pub(crate) fn check_records(&self) -> Result<(), Violation> {
        let installed: BTreeMap<_, _> =
            self.log.views.values().map(|view| (view.epoch(), view.epoch_record())).collect();
        for host in &self.hosts {
            let records =
                host.process.as_ref().map(|process| process.control.machine().epochs()).unwrap_or_default();
            let skips =
                records.windows(2).find(|pair| pair[0].epoch.next() != pair[1].epoch).map(|pair| &pair[1]);
            let differs = records
                .iter()
                .find(|&record| installed.get(&record.epoch).is_some_and(|&other| other != record));
            if let Some(record) = skips.or(differs) {
                return Err(Violation::WrongRecord { host: host.name.clone(), epoch: record.epoch });
            }
        }
        Ok(())
    }
}

/// Checks that no disk is owned by a host that its access setting excludes.
fn check_access(state: &State) -> Result<(), Violation> {
    let has_forbidden_owner =
        |disk: &&Disk| disk.ownership.owner().is_some_and(|owner| !disk.access.allows(owner.host));
    state
        .disks()
        .find(has_forbidden_owner)
        .map_or(Ok(()), |disk| Err(Violation::ForbiddenOwner { disk: disk.id }))
}

fn changes_a_member(event: &Event) -> bool {
    matches!(
        event,
        Event::Command(
            Command::SetIntent { .. }
                | Command::RemoveNode { .. }
                | Command::SetWeight { .. }
                | Command::SetZone { .. }
                | Command::SetPool { .. }
                | Command::RemoveDrive { .. }
                | Command::EncryptDrive { .. },
            _
        )
    )
}

fn is_on_target(state: &State, id: SlotId) -> bool {
    let both = state.slot(id).zip(state.target(id));
    both.is_some_and(|(slot, target)| target.into_iter().all(|node| slot.seat_of(node).is_some()))
}

/// Whether the node has gone `Out` because its grace ran out, as opposed to being removed. This looks at the events
/// instead of the node's intent afterwards, because an operator may take a removal back within the entry that
/// completes it.
fn has_expired(earlier: &State, later: &View, node: NodeId) -> bool {
    let Some((was, is)) = earlier.member(node).zip(later.member(node)) else { return false };
    if was.state == MemberState::Out || is.state != MemberState::Out {
        return false;
    }
    let removes = |event: &Event| {
        let departs =
            matches!(*event, Event::Retire { node: it } | Event::Leave { node: it, .. } if it == node);
        matches!(*event, Event::Command(Command::SetIntent { node: it, intent: Intent::Remove }, _) if it == node)
            || matches!(*event, Event::Command(Command::RemoveNode { node: it, .. }, _) if it == node)
            || matches!(event, Event::Command(Command::AcceptLoss { nodes, .. }, _) if nodes.contains(&node))
            || (departs && was.intent == Intent::Remove)
    };
    match &later.entries_after(earlier.position())[..] {
        // The later state came from a snapshot of the log, so there are no events to look at.
        [] => is.intent != Intent::Remove,
        entries => !entries.iter().flat_map(|entry| &entry.proposals).any(|it| removes(&it.event)),
    }
}

/// Adds what happened between the two states to the run's totals.
fn count(earlier: &State, later: &View, totals: &mut Totals) {
    totals.add_work(Work::VoterChanges, usize::from(earlier.voters().ne(later.voters())));
    let clean = earlier.disks().filter(|was| was.unclean && later.disk(was.id).is_some_and(|is| !is.unclean));
    totals.add_work(Work::ConsistencyChecks, clean.count());
    if earlier.epoch() == later.epoch() {
        return;
    }
    let is_levelled = |&(id, moving): &(_, Move)| {
        moving.incoming().is_none()
            && later.slot(id).is_some_and(|slot| slot.seats[moving.seat].standing == Standing::Vacant)
    };
    totals.add_work(Work::Levellings, earlier.moves().filter(is_levelled).count());
    let has_ended =
        |&(slot, moving): &(_, Move)| moving.successor().is_some_and(|it| later.is_holder(it, slot));
    let ended = || earlier.moves().filter(has_ended).map(|(_, moving)| moving);
    totals.add_work(Work::StandIns, ended().filter_map(Move::stand_in).count());
    totals.add_work(Work::Reliefs, ended().filter(|it| it.pass() == Some(Pass::Second)).count());
    totals.add_work(Work::Epochs, (earlier.epoch().0..later.epoch().0).count());
    for (node, was) in earlier.members() {
        let Some(is) = later.member(node) else { continue };
        totals.add_work(Work::Rejoins, usize::from(was.rejoin_epoch != is.rejoin_epoch));
        totals
            .add_work(Work::Departures, usize::from(was.state.is_present() && is.state == MemberState::Away));
        totals.add_work(Work::Expiries, usize::from(has_expired(earlier, later, node)));
    }
    for (drive, was) in earlier.drives() {
        totals.add_work(
            Work::DriveFailures,
            usize::from(
                was.state == MemberState::Away
                    && later.drive(drive).is_some_and(|is| is.state == MemberState::Out)
                    && later.is_host_present(drive.host()),
            ),
        );
        let refilled = earlier
            .unheld_slots(drive)
            .filter(|&slot| earlier.has_lost_data_on(drive) && later.is_holder(drive, slot));
        totals.add_work(Work::SeatsRefilled, refilled.count());
    }
    totals.add_work(
        Work::MovesOpened,
        later.moves().filter(|(_, moving)| moving.epoch > earlier.epoch()).count(),
    );
    let handed_over = |&(slot, moving): &(SlotId, paddock_membership::Move)| {
        later.slot(slot).is_some_and(|slot| moving.incoming().is_some_and(|node| slot.is_holder(node)))
    };
    let handovers = earlier.moves().filter(handed_over).count();
    totals.add_work(Work::Handovers, handovers);
    totals.add_work(Work::HandoverBatches, usize::from(handovers > 0));
}
