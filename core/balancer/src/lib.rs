//! The balancer, which the leader runs. It proposes the events that need a clock or the heartbeats: it times
//! absences, maintenance reservations, holds and pauses, empties the trash, opens levellings, plans moves, logs
//! watermarks, suspicions and broken links, and raises the format.
//!
//! The balancer has no authority. All that it yields are proposals, which `apply` checks again, so the
//! balancer of a deposed leader can waste a little time and nothing more. It keeps nothing that its successor
//! needs.

mod batch;
mod evening;
mod flapping;
mod full_drives;
mod handovers;
mod leveller;
mod links;
mod move_planner;
mod retirements;
mod reverts;
mod scan;
mod stopwatches;
mod stray_copies;
mod suspects;
mod trash;
mod whole_copies;

use std::time::Duration;

use paddock_membership::{
    Absence, Catalogue, Drive, Elapsed, Event, GroupId, HoldElapsed, MemberState, Reports, Spares, State,
    store_of,
};
use paddock_types::{DriveId, Epoch, NodeId, Position, Time};

use self::handovers::Handovers;
use self::leveller::Leveller;
use self::links::LinkJudge;
use self::move_planner::MovePlanner;
use self::reverts::Reverts;
use self::stopwatches::{Stopwatches, Wait};
use self::stray_copies::StrayCopies;
use self::suspects::Suspects;
use self::trash::TrashKeeper;
use self::whole_copies::WholeCopies;

/// Make one on becoming the leader of a quorum, and drop it on ceasing to be. Grace periods and holds run
/// only while a balancer exists, so a loss of quorum does not use them up.
#[derive(Clone, Debug)]
pub struct Balancer {
    tuning: Tuning,
    absences: Stopwatches<NodeId, Epoch>,
    outages: Stopwatches<DriveId, Epoch>,
    reservations: Stopwatches<NodeId, Position>,
    holds: Stopwatches<Position, ()>,
    pauses: Stopwatches<GroupId, ()>,
    trash: TrashKeeper,
    stray_copies: StrayCopies,
    whole_copies: WholeCopies,
    suspects: Suspects,
    leveller: Leveller,
    handovers: Handovers,
    links: LinkJudge,
    reverts: Reverts,
    move_planner: MovePlanner,
    watermarks_checked: Time,
    all_watermarks_checked: Option<Time>,
    watermarks_due: Time,
    raise_not_before: Time,
    has_raised_format: bool,
}

/// Bounds and timers, which a simulation may shrink. None bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How often clocks are read while any runs, and how soon a lost proposal is made again.
    pub tick: Duration,
    /// The least time between two batches of moves, because each epoch restarts the I/O in flight.
    pub batch_interval: Duration,
    /// Targets must stand still this long before moves begin, so that a join storm is one rebalance.
    pub settle: Duration,
    /// Moves begin after this long even so.
    pub max_settle: Duration,
    /// The least time between two logs of the watermarks. It grows with the cluster.
    pub watermark_interval: Duration,
    /// The most open moves into one node. Slots that lack a copy may go beyond it, to twice as many.
    pub max_moves_into_node: usize,
    /// The most open moves in one pool, with the same exception.
    pub max_moves: usize,
    /// How many slots one call of `poll` looks at.
    pub slots_per_poll: usize,
    /// A node with a drive that is this full stands in for nobody.
    pub crowded_percent: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick: Duration::from_secs(1),
            batch_interval: Duration::from_millis(250),
            settle: Duration::from_secs(2),
            max_settle: Duration::from_secs(20),
            watermark_interval: Duration::from_secs(5),
            max_moves_into_node: 128,
            max_moves: 2048,
            slots_per_poll: 4096,
            crowded_percent: Spares::CROWDED_PERCENT,
        }
    }
}

impl Balancer {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            absences: Stopwatches::new(tuning.tick),
            outages: Stopwatches::new(tuning.tick),
            reservations: Stopwatches::new(tuning.tick),
            holds: Stopwatches::new(tuning.tick),
            pauses: Stopwatches::new(tuning.tick),
            trash: TrashKeeper::new(tuning.tick),
            stray_copies: StrayCopies::new(tuning.tick),
            whole_copies: WholeCopies::new(tuning),
            suspects: Suspects::new(tuning.tick),
            leveller: Leveller::new(tuning),
            handovers: Handovers::new(tuning.tick),
            links: LinkJudge::default(),
            reverts: Reverts::default(),
            move_planner: MovePlanner::new(tuning),
            watermarks_checked: Time::ZERO,
            all_watermarks_checked: None,
            watermarks_due: Time::ZERO,
            raise_not_before: Time::ZERO,
            has_raised_format: false,
        }
    }

    /// The events to propose, once each. Call this after every install and at the deadline.
    /// It takes a few milliseconds at most.
    pub fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        let absences = state.members().filter_map(|(node, member)| {
            let absence = member.absence.filter(|_| member.state == MemberState::Away)?;
            Some(Wait {
                key: node,
                since: absence.since,
                logged: absence.elapsed,
                limit: state.grace_of(member),
                run: Some(Epoch::default()),
            })
        });
        let outages = state.drives_needing_care().filter_map(|(drive, record)| {
            let absence = record.outage.as_ref().filter(|_| record.state == MemberState::Away)?.absence;
            Some(Wait {
                key: drive,
                since: absence.since,
                logged: absence.elapsed,
                limit: state.grace_of_drive(drive),
                run: Some(Epoch::default()),
            })
        });
        let reservations = state.members().filter_map(|(node, member)| {
            let reservation = member.maintenance?;
            Some(Wait {
                key: node,
                since: reservation.since,
                logged: reservation.elapsed,
                limit: reservation.lasts,
                run: member.state.is_present().then_some(member.rejoin_epoch),
            })
        });
        let holds = state.holds().map(|(since, logged)| Wait {
            key: since,
            since: (),
            logged,
            limit: state.settings().hold,
            run: Some(Epoch::default()),
        });
        let mut events = self.suspects.poll(now, state, reports);
        events.extend(self.leveller.poll(now, state, reports));
        events.extend(self.handovers.poll(now, state));
        events.extend(self.move_planner.poll(now, state, reports));
        if let Some(readings) =
            self.absences.read(now, absences, |node, since, elapsed| Elapsed { node, since, elapsed })
        {
            events.push(Event::GraceElapsed(readings));
        }
        if let Some(readings) =
            self.outages.read(now, outages, |drive, since, elapsed| (drive, Absence { since, elapsed }))
        {
            events.push(Event::OutagesElapsed(readings));
        }
        if let Some(readings) =
            self.reservations.read(now, reservations, |node, since, elapsed| Elapsed { node, since, elapsed })
        {
            events.push(Event::MaintenanceElapsed(readings));
        }
        if let Some(readings) =
            self.holds.read(now, holds, |since, (), elapsed| HoldElapsed { since, elapsed })
        {
            events.push(Event::HoldsElapsed(readings));
        }
        events.extend(self.overdue_groups(now, state));
        events.extend(self.whole_copies.poll(now, state));
        events.extend(self.links.poll(now, state, reports));
        events.extend(self.reverts.poll(now, self.tuning.tick, state, reports));
        events.extend(self.trash.poll(now, state));
        events.extend(self.stray_copies.poll(now, state));
        if let Some(event) = self.watermarks(now, state, reports) {
            events.push(event);
        }
        if let Some(event) = self.raise_format(now, state, reports) {
            events.push(event);
        }
        events
    }

    pub fn deadline(&self) -> Time {
        self.absences
            .deadline()
            .min(self.reservations.deadline())
            .min(self.outages.deadline())
            .min(self.holds.deadline())
            .min(self.pauses.deadline())
            .min(self.trash.deadline())
            .min(self.stray_copies.deadline())
            .min(self.whole_copies.deadline())
            .min(self.suspects.deadline())
            .min(self.leveller.deadline())
            .min(self.handovers.deadline())
            .min(self.move_planner.deadline())
            .min(self.watermarks_due)
    }

    /// # Panics
    /// If the balancer's own records contradict each other. The simulator calls this after every step.
    pub fn check_invariants(&self) {
        self.absences.check_invariants();
        self.reservations.check_invariants();
        self.outages.check_invariants();
        self.holds.check_invariants();
        self.move_planner.check_invariants();
    }

    /// Proposes to withdraw the snapshots of the groups that have kept a member paused for too long.
    fn overdue_groups(&mut self, now: Time, state: &State) -> Option<Event> {
        let (limit, run) = (Catalogue::GROUP_PATIENCE, Some(Epoch::default()));
        let waits =
            state.pausing_groups().map(|key| Wait { key, since: (), logged: Duration::ZERO, limit, run });
        let readings =
            self.pauses.read(now, waits, |group, (), elapsed| (elapsed >= limit).then_some(group))?;
        let overdue = Vec::from_iter(readings.into_iter().flatten());
        (!overdue.is_empty()).then_some(Event::GroupsOverdue(overdue))
    }

    /// Proposes the latest format that every process understands, if the cluster's is lower. This needs no
    /// deadline: it waits only for new reports, and those cause a poll.
    fn raise_format(&mut self, now: Time, state: &State, reports: &Reports) -> Option<Event> {
        if now < self.raise_not_before {
            return None;
        }
        self.raise_not_before = now + self.tuning.tick;
        let understood = state.log_readers(reports).map(|it| it.format).min()?;
        if understood > state.format() {
            self.has_raised_format = true;
            return Some(Event::RaiseFormat(understood));
        }
        // Until this, the guests that lose a disk go unnoted. The next command would also bring it.
        state.missing_rules_of_format_3().filter(|_| self.has_raised_format)
    }

    /// Proposes to log the watermarks that have advanced.
    ///
    /// A node's first watermark after a rejoin is logged at once. Until then, a cold start could not tell the
    /// node's drive from a copy made at the rejoin. The others wait for the interval, which grows with the
    /// cluster, because sending every node's watermark to every node costs the square of their number.
    fn watermarks(&mut self, now: Time, state: &State, reports: &Reports) -> Option<Event> {
        let members = state.paced_nodes();
        let interval = self.tuning.watermark_interval * members.div_ceil(100).max(1);
        let just_rejoined =
            |record: &Drive| record.state.is_present() && record.watermark.boot != record.rejoin_epoch;
        let all_due = *self.all_watermarks_checked.get_or_insert(now) + interval;
        let is_urgent = state.drives().any(|(_, record)| just_rejoined(record));
        self.watermarks_due =
            if is_urgent { all_due.min(self.watermarks_checked + self.tuning.tick) } else { all_due };
        if now < self.watermarks_due {
            return None;
        }
        self.watermarks_checked = now;
        self.watermarks_due = now + if is_urgent { self.tuning.tick.min(interval) } else { interval };
        let takes_all = now >= all_due;
        if takes_all {
            self.all_watermarks_checked = Some(now);
        }
        let wanted = state.drives().filter(|(_, record)| takes_all || just_rejoined(record));
        let advanced = wanted.filter_map(|(drive, record)| {
            store_of(reports, drive)
                .filter(|store| record.is_newer_watermark(store.watermark))
                .map(|store| (drive, store.watermark))
        });
        let watermarks: Vec<_> = advanced.collect();
        (!watermarks.is_empty()).then_some(Event::Watermarks(watermarks))
    }
}
