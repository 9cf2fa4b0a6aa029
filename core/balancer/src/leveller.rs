//! Decides when to open levellings (levelling rule).
//!
//! The state says which slots may have one, so a slot that comes into use while a node is away gets one too. A slot
//! whose levelling has failed waits ever longer for the next, or a full drive would cause epochs without end.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use paddock_membership::{
    Disk, Event, Levelling, MAX_LEVELLINGS_OPENED, Reports, SpaceEstimate, Spares, State,
};
use paddock_types::{DriveId, Epoch, NodeId, Position, SlotId, Time};

use crate::Tuning;

/// The pause after a slot's first try is one tick. It doubles this many times.
const MAX_DOUBLINGS: u32 = 9;
/// How many ticks a levelling may keep a running drive from being filled. A broken link could do that for ever.
const PATIENCE_TICKS: u32 = 10;
/// After a cold start of at least this many drives, no levelling opens until most have caught up, or so many ticks have
/// passed. The hosts that start slowly would cause some 100,000, which every node would apply and soon call off.
const MANY_DRIVES: usize = 128;
const COLD_START_TICKS: u32 = 120;

/// A review takes about 2 µs for each levelling that is open. So while nobody new is absent or about to be, it leaves the leader
/// twenty times as long for its other work, up to this many ticks.
const REST_PER_LEVELLING: Duration = Duration::from_micros(40);
const MAX_REST_TICKS: u32 = 2;

#[derive(Clone, Debug)]
pub(crate) struct Leveller {
    tuning: Tuning,
    /// The slots that have been tried, for as long as they need a levelling or have one.
    tries: BTreeMap<SlotId, Tries>,
    reviewed: Position,
    reviewed_at: Time,
    /// The absences at the last review, and whether they are still the same.
    absences: (Absences, bool),
    /// The epoch in which the last review proposed levellings. Until they open, the next would have to list them all.
    proposed_in: Option<Epoch>,
    cold_start: Option<Time>,
    /// How many reports the plain absences needed at the last poll, and when some last came.
    progress: (usize, Time),
    due: Time,
    /// No event says that a stand-in's drive has become crowded. The review that looks for that delays no other.
    next_look: Time,
}

/// Changes with each usual cause of many levellings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Absences {
    last_reservation: Option<Position>,
    suspects: usize,
    absent_drives: usize,
}

impl Absences {
    fn of(state: &State) -> Self {
        Self {
            last_reservation: state.last_reservation(),
            suspects: state.suspects().count(),
            absent_drives: state.drives().filter(|(_, record)| !record.state.is_present()).count(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Tries {
    /// The last rejoin of any of the slot's drives. A later one may have removed the cause of the failures.
    after_rejoin: Epoch,
    count: u32,
    next: Time,
}

impl Leveller {
    pub(crate) fn new(tuning: Tuning) -> Self {
        let (tries, reviewed, reviewed_at, proposed_in, progress) = Default::default();
        Self {
            tuning,
            tries,
            reviewed,
            reviewed_at,
            absences: Default::default(),
            proposed_in,
            cold_start: None,
            progress,
            due: Time::NEVER,
            next_look: Time::NEVER,
        }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        let is_new = mem::replace(&mut self.reviewed, state.position()) != state.position();
        if is_new && (!self.tries.is_empty() || state.may_need_levelling()) {
            self.due = now;
            self.absences.1 &= self.absences.0 == Absences::of(state);
        }
        self.proposed_in.take_if(|epoch| *epoch != state.epoch());
        if mem::replace(&mut self.progress.0, state.awaited_plain_reports()) > self.progress.0 {
            self.progress.1 = now;
        }
        let is_cold = state.are_most_catching_up() && state.paced_drives() >= MANY_DRIVES;
        self.cold_start = is_cold.then(|| self.cold_start.unwrap_or(now));
        if now < self.deadline() {
            return Vec::new();
        }
        if self.cold_start.is_some_and(|at| now < at + self.tuning.tick * COLD_START_TICKS) {
            (self.due, self.next_look) = (now + self.tuning.tick, Time::NEVER);
            return Vec::new();
        }
        if self.due <= now {
            self.reviewed_at = now;
        }
        self.next_look =
            if state.stand_in_count() > 0 { now + self.tuning.tick * PATIENCE_TICKS } else { Time::NEVER };
        (self.due, self.absences) = (Time::NEVER, (Absences::of(state), true));
        let earlier = mem::take(&mut self.tries);
        let tries_of = |slot| {
            let after_rejoin = last_rejoin_in(state, slot);
            let tries = earlier.get(&slot).copied().filter(|it| it.after_rejoin == after_rejoin);
            tries.unwrap_or(Tries { after_rejoin, count: 0, next: now })
        };
        let opening = self.open(now, state, reports, tries_of);
        self.proposed_in = opening.as_ref().map(|_| state.epoch());
        opening.into_iter().chain(self.give_up(now, state, tries_of)).collect()
    }

    /// Each review visits every slot, so they are spaced.
    pub(crate) fn deadline(&self) -> Time {
        let gap = if self.proposed_in.is_some() { self.tuning.tick } else { self.tuning.batch_interval };
        let resting = u32::try_from(self.tries.len()).ok().filter(|_| self.absences.1).unwrap_or(0);
        let rest = (REST_PER_LEVELLING * resting).min(self.tuning.tick * MAX_REST_TICKS);
        self.due.max(self.reviewed_at + gap.max(rest)).min(self.next_look)
    }

    fn open(
        &mut self,
        now: Time,
        state: &State,
        reports: &Reports,
        tries_of: impl Fn(SlotId) -> Tries,
    ) -> Option<Event> {
        let (mut except, mut opened, mut not_plain) = (Vec::new(), 0, 0);
        let space = SpaceEstimate::of(state, reports);
        let needs_spares = state.drives().any(|(drive, _)| state.needs_cover(drive));
        let crowded =
            if needs_spares { state.crowded_nodes(reports, self.tuning.crowded_percent) } else { Vec::new() };
        let unreached = BTreeSet::from_iter(state.broken_links(reports).into_iter().map(|(_, to)| to));
        // Beside a lost seat, each read of an unclean disk needs space. The estimate misses a slot that is larger than most.
        let unclean = LazyCell::new(|| {
            BTreeSet::from_iter(state.disks().filter(|disk| disk.unclean).flat_map(Disk::slots))
        });
        for Levelling { slot, seat, is_plain, .. } in state.levellings_due(&Spares::of(state, &crowded)) {
            if may_be_half_of_a_quorum(state, slot, seat, &unreached) {
                except.push(slot);
                self.due = self.due.min(now + self.tuning.tick);
                continue;
            }
            let tries = self.tries.entry(slot).or_insert(tries_of(slot));
            if tries.count > 0 && is_being_refilled(state, slot, seat) {
                let turn = self.tuning.tick * (PATIENCE_TICKS << tries.count.min(MAX_DOUBLINGS));
                let incoming = state.move_in(slot).and_then(|moving| moving.incoming());
                let may_not_fit = || incoming.is_some_and(|it| space.free_slots_on(it) == Some(0));
                if now < tries.next + turn || !(may_not_fit() || unclean.contains(&slot)) {
                    except.push(slot);
                    self.due = self.due.min(now + self.tuning.tick * PATIENCE_TICKS);
                    continue;
                }
            }
            if now < tries.next {
                except.push(slot);
            } else if is_plain || not_plain < MAX_LEVELLINGS_OPENED {
                opened += 1;
                not_plain += usize::from(!is_plain);
                tries.next = now + self.tuning.tick * (1 << tries.count.min(MAX_DOUBLINGS));
                tries.count += 1;
            }
            self.due = self.due.min(tries.next);
        }
        (opened > 0).then_some(Event::OpenLevellings { except, crowded })
    }

    /// Follows the open levellings, and calls off those for which a fill has waited too long. It also calls off
    /// the fills for which a survey would wait for ever.
    fn give_up(&mut self, now: Time, state: &State, tries_of: impl Fn(SlotId) -> Tries) -> Option<Event> {
        let mut moves = Vec::from_iter(state.fills_in_the_way());
        for (slot, moving) in state.moves().filter(|(_, moving)| moving.incoming().is_none()) {
            let tries = self.tries.entry(slot).or_insert(tries_of(slot));
            tries.count = tries.count.max(1);
            if state.replicas_of(slot).is_some_and(|homes| state.is_present(homes[moving.seat])) {
                // A wave's levellings queue behind each other, and no fill waits for a drive that is about to stop.
                let is_queued =
                    state.replicas_of(slot).is_some_and(|homes| state.is_stopping(homes[moving.seat]));
                let since = if is_queued { tries.next.max(self.progress.1) } else { tries.next };
                let limit = since + self.tuning.tick * PATIENCE_TICKS;
                moves.extend((limit <= now && !moving.is_reported()).then_some((slot, moving.epoch)));
                self.due = self.due.min(limit.max(now + self.tuning.tick));
            }
        }
        (!moves.is_empty()).then_some(Event::MovesFailed { moves })
    }
}

/// Whether the seat's drive is only a suspect, beside a holder that some process cannot reach. That process may be using
/// the suspect, and may not reach a stand-in either.
fn may_be_half_of_a_quorum(state: &State, slot: SlotId, seat: usize, unreached: &BTreeSet<NodeId>) -> bool {
    state.replicas_of(slot).is_some_and(|homes| {
        let is_unreached = |other: &DriveId| *other != homes[seat] && unreached.contains(&other.host());
        state.is_suspect(homes[seat]) && homes.iter().any(is_unreached)
    })
}

/// Whether a drive is being filled for the very seat that a levelling would free. That may take hours, and must not
/// begin anew for each try. But the fill of a full drive may never end, so that only gets ever longer turns.
fn is_being_refilled(state: &State, slot: SlotId, seat: usize) -> bool {
    state.move_in(slot).is_some_and(|moving| moving.seat == seat)
}

fn last_rejoin_in(state: &State, slot: SlotId) -> Epoch {
    let members = state.replicas_of(slot).into_iter().flatten().filter_map(|drive| state.drive(drive));
    members.map(|record| record.rejoin_epoch).max().unwrap_or_default()
}
