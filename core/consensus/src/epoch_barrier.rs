//! Holds an epoch back while a quorum of some slot might not hear of it (epoch-barrier rule).
//!
//! A replica serves under the last epoch that it has installed, for as long as its lease runs. So before each epoch the
//! leader logs an entry, the *barrier*, which the nodes confirm. The epoch follows once the nodes that have neither
//! confirmed it nor lost their leases are no quorum of any slot.
//!
//! If those nodes are dead, that slot has stalled anyway. So no fault that leaves every slot a quorum holds an epoch up.
//!
//! Nodes can still be cut off after that. So that their leases then end, the epoch's last step is to get *pledges* from most
//! grantors. Those hold back every new lease until the log's next entry, which must therefore follow soon, epoch or not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_learner::liveness::{Attendance, Barrier, epochs_need_pledges, heartbeat_interval};
use paddock_membership::{Entry, Event, Proposal, State};
use paddock_types::{NodeId, Position, Time};

/// For this many leases after an epoch, the next one's barrier may take twice as long as that one's did.
const SLOWNESS_LEASES: u32 = 4;

#[derive(Default)]
pub(crate) struct EpochBarrier {
    latest: Option<Position>,
    /// Present while an epoch waits for the latest barrier.
    wait: Option<Wait>,
    /// When the last epoch was let through, and how long its last barrier had taken.
    last_passed: (Time, Duration),
    pledges: Option<Pledges>,
}

/// The last call for pledges.
struct Pledges {
    /// They are good only for the entry that follows this one.
    last: Position,
    /// The leader then gives up. Some grantors may have pledged, so this must come before the leases end.
    until: Time,
    are_given: bool,
}

struct Wait {
    since: Time,
    /// A longer wait ends with another barrier.
    allowance: Duration,
    /// The epoch has waited for an earlier barrier too. Dead nodes held up only that one, so this shows the pace of slow ones.
    is_repeat: bool,
    /// `None` until the barrier is committed.
    missing: Option<BTreeSet<NodeId>>,
    /// The position and the leaving nodes with which those were last found to be a quorum. Finding that out visits many
    /// slots, and the leader asks in every turn.
    blocked: Option<(Position, BTreeSet<NodeId>)>,
}

/// What the leader's next entry may be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NextEntry {
    MayBeginEpoch,
    /// It must be appended now, and begin no epoch.
    Barrier,
    NoEpoch,
    /// There must be none yet, since the grantors are being asked for pledges.
    Delayed,
}

impl EpochBarrier {
    /// The barrier that the nodes are to confirm.
    pub(crate) fn latest(&self, state: &State) -> Option<Barrier> {
        Some(Barrier { position: self.latest?, wants_pledges: self.open_pledges(state).is_some() })
    }

    fn open_pledges(&self, state: &State) -> Option<&Pledges> {
        self.pledges.as_ref().filter(|it| it.last == state.position())
    }

    /// Until when no entry may be appended, unless the pledges come sooner.
    pub(crate) fn delays_entries_until(&self, state: &State) -> Time {
        self.open_pledges(state).filter(|it| !it.are_given).map_or(Time::ZERO, |it| it.until)
    }

    /// Asks for no more pledges. Returns whether leases may be waiting for the next entry.
    pub(crate) fn end_pledges(&mut self, state: &State) -> bool {
        self.pledges.take().is_some_and(|it| it.last == state.position())
    }

    pub(crate) fn pledged(&mut self, last: Position) {
        if let Some(pledges) = self.pledges.as_mut().filter(|it| it.last == last) {
            pledges.are_given = true;
        }
    }

    pub(crate) fn holds_an_epoch(&self) -> bool {
        self.wait.is_some()
    }

    pub(crate) fn attendance_changed(&mut self, Attendance { barrier, missing }: Attendance) {
        if let Some(wait) = self.wait.as_mut().filter(|_| self.latest == Some(barrier)) {
            (wait.missing, wait.blocked) = (Some(missing), None);
        }
    }

    /// No epoch is due. A later one needs a barrier of its own.
    pub(crate) fn call_off(&mut self) {
        self.wait = None;
    }

    /// An epoch is due, in which the `leaving` nodes depart. Those have stopped serving already.
    pub(crate) fn ask(&mut self, now: Time, state: &State, leaving: &BTreeSet<NodeId>) -> NextEntry {
        if state.slots().next().is_none() {
            self.wait = None;
            return NextEntry::MayBeginEpoch;
        }
        let are_pledges_given = self.open_pledges(state).map(|it| it.are_given);
        if let Some(wait) = &mut self.wait {
            let asked = Some((state.position(), leaving.clone()));
            if wait.blocked == asked
                || wait.missing.as_ref().is_none_or(|missing| include_a_quorum(&(missing - leaving), state))
            {
                wait.blocked = asked;
                return NextEntry::NoEpoch;
            }
            // Nodes that confirmed early in a long wait may have been cut off since.
            if now - wait.since < wait.allowance {
                if !epochs_need_pledges(state) || are_pledges_given == Some(true) {
                    (self.last_passed, self.wait) = ((now, now - wait.since), None);
                    return NextEntry::MayBeginEpoch;
                }
                if are_pledges_given.is_none() {
                    let until = (wait.since + wait.allowance).min(now + state.settings().lease / 2);
                    self.pledges = Some(Pledges { last: state.position(), until, are_given: false });
                    return NextEntry::Delayed;
                }
            }
        }
        // A fixed allowance would starve the epochs of a slow cluster.
        let (passed_at, took) = self.last_passed;
        let allowance = match &self.wait {
            Some(last) if last.is_repeat => (now - last.since) * 2,
            Some(last) => last.allowance * 2,
            None if now < passed_at + state.settings().lease * SLOWNESS_LEASES => {
                heartbeat_interval(state).max(took * 2)
            }
            None => heartbeat_interval(state),
        };
        self.wait = Some(Wait {
            since: now,
            allowance,
            is_repeat: self.wait.is_some(),
            missing: None,
            blocked: None,
        });
        self.latest = Some(state.position().next());
        NextEntry::Barrier
    }
}

/// Whether a proposal that is not paced would begin an epoch. Events about disks never do, and are too many to try.
pub(crate) fn would_begin_epoch(proposal: &Proposal, state: &State) -> bool {
    let is_about_nodes = match &proposal.event {
        Event::GraceElapsed(_)
        | Event::OutagesElapsed(_)
        | Event::MaintenanceElapsed(_)
        | Event::DescribeDrive { .. }
        | Event::ChangeAddress { .. }
        | Event::Suspect { .. }
        | Event::Reach(_) => true,
        event => event.as_command().is_some_and(|it| it.disks().next().is_none()) && !event.creates_a_disk(),
    };
    let (position, term) = (state.position().next(), state.mark().term);
    is_about_nodes
        && state.clone().apply(&Entry { position, term, proposals: vec![proposal.clone()] }).epoch.is_some()
}

/// Whether the drives of these nodes are a quorum of any slot.
fn include_a_quorum(nodes: &BTreeSet<NodeId>, state: &State) -> bool {
    let mut zones = BTreeMap::<_, Vec<NodeId>>::new();
    for &node in nodes {
        zones.entry(state.member(node).map(|member| &member.zone)).or_default().push(node);
    }
    // Without a zone conflict a quorum spans two zones, so the slots of the largest need no visit.
    let mut zones = Vec::from_iter(zones.into_values());
    zones.sort_by_key(Vec::len);
    zones.pop();
    let others = BTreeSet::from_iter(zones.into_iter().flatten());
    // One pass, which soon ends if many are missing. A pass for each of their drives would take a large cluster's leader 100 ms.
    let homes = (!others.is_empty()).then(|| state.slots()).into_iter().flatten();
    let at_home = homes.filter(|(_, homes)| homes.iter().any(|it| others.contains(&it.host())));
    let drives = others.iter().flat_map(|&node| state.drives_of(node));
    let slots =
        at_home.map(|(slot, _)| slot).chain(drives.flat_map(|(drive, _)| state.stand_in_slots(drive)));
    let mut slots = slots.chain(state.zone_conflicts()).filter_map(|slot| state.slot(slot));
    nodes.len() > 1 && slots.any(|slot| slot.replica_set().is_write_quorum(|it| nodes.contains(&it.host())))
}
