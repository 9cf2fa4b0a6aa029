//! Puts together one batch of steps. It hands over the slots that are filled, calls off the moves that no
//! longer lead anywhere or do not fit, and opens as many new moves as the limits allow.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{MAX_MOVES_INTO_NODE, PlannedMove, Rebalance, SpaceEstimate, State};
use paddock_placement::{PoolId, tie_break};
use paddock_types::{DriveId, NodeId, Seats, SlotId};

use crate::Tuning;
use crate::scan::{NeededMove, failed_drive};

/// Roughly what may be in flight to one drive. Large slots move a few at a time, so that each is
/// finished, and a copy gained, soon after it is begun.
const BYTES_INTO_DRIVE: u64 = 32 << 30;
const MIN_MOVES_INTO_DRIVE: usize = 4;
/// I/O waits until the slowest of its nodes has applied an epoch, and every node applies every step. So the
/// more nodes there are, the fewer moves one batch opens or hands over: at most this, divided by their
/// number.
const MOVES_TIMES_MEMBERS: usize = 1 << 16;
const MIN_MOVES_IN_BATCH: usize = 256;
/// How many drives may get their first move in one batch. A drive's first move makes it connect to its sources,
/// and the gateways connect to it. Guests would feel the TLS handshakes of a whole join storm at once.
const MAX_FIRST_MOVES: usize = 3;

#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub(crate) steps: Rebalance,
    /// The index of the next needed move to look at.
    next: usize,
    /// How many moves will be open after this batch, for each incoming replica and each pool. The moves of a slow pool
    /// must not hold up those of another.
    incoming: BTreeMap<DriveId, usize>,
    open: BTreeMap<PoolId, usize>,
    opened: BTreeSet<SlotId>,
    /// The slots whose moves are called off because they did not fit.
    oversized: BTreeSet<SlotId>,
    max_steps: usize,
    first_moves: usize,
    /// The nodes that can take no further routine move in this batch, or no urgent one.
    busy: BTreeSet<(NodeId, bool)>,
    /// The drives that are no targets, and yet keep their slots.
    spared: BTreeSet<DriveId>,
}

impl Batch {
    pub(crate) fn begin(state: &State, space: &SpaceEstimate, spared: BTreeSet<DriveId>) -> Self {
        let mut oversized = BTreeSet::new();
        let (mut steps, mut incoming, mut open) = (Rebalance::default(), BTreeMap::new(), BTreeMap::new());
        let max_steps = (MOVES_TIMES_MEMBERS / state.paced_drives().max(1)).max(MIN_MOVES_IN_BATCH);
        for (slot, moving, step) in state.planned_moves() {
            let (epoch, is_reported) = (moving.epoch, moving.is_reported());
            if is_reported && steps.hand_over.len() < max_steps {
                steps.hand_over.push((slot, epoch));
                // This node has no slot until the batch is applied, but it already has its connections. The
                // entry keeps it from counting against `MAX_FIRST_MOVES` again.
                incoming.entry(step.incoming_replica).or_default();
                continue;
            }
            let incoming_replica = step.incoming_replica;
            if state.is_lost(slot)
                || !state.is_wanted(step)
                || must_keep_seat(state, slot, step.outgoing_replica)
            {
                steps.call_off.push((slot, epoch));
            } else if !is_reported && space.is_oversized(slot, incoming_replica) {
                steps.call_off.push((slot, epoch));
                oversized.insert(slot);
            } else {
                *incoming.entry(incoming_replica).or_default() += 1;
                *open.entry(state.pool_of(incoming_replica)).or_default() += 1;
            }
        }
        Self {
            steps,
            next: 0,
            incoming,
            open,
            opened: BTreeSet::new(),
            oversized,
            max_steps,
            first_moves: 0,
            busy: BTreeSet::new(),
            spared,
        }
    }

    /// Puts the slots that did not fit behind the others of their urgency, which they would otherwise keep from ever
    /// being tried. Call this before [`Self::advance`].
    pub(crate) fn postpone_oversized(&self, needed_moves: &mut [NeededMove]) {
        if !self.oversized.is_empty() {
            needed_moves.sort_by_key(|needed| (!needed.urgent, self.oversized.contains(&needed.slot)));
        }
    }

    /// Looks at a slice of the needed moves, opens those that it can, and drops those that are done from the
    /// list. Returns whether the batch is complete.
    pub(crate) fn advance(
        &mut self,
        state: &State,
        space: &SpaceEstimate,
        needed_moves: &mut Vec<NeededMove>,
        tuning: &Tuning,
    ) -> bool {
        let (mut kept, mut budget) = (self.next, tuning.slots_per_poll);
        while budget > 0 && self.next < needed_moves.len() {
            let needed = needed_moves[self.next];
            self.next += 1;
            let tried = NeededMove { to: self.fallback(state, space, needed).unwrap_or(needed.to), ..needed };
            // Most needed moves wait for a busy node. Skipping one is too cheap to count against the budget.
            if self.has_room(needed.pool, needed.urgent, tuning)
                && !self.busy.contains(&(tried.to, needed.urgent))
            {
                budget -= 1;
                let is_due = |(target, replicas): &(Seats<DriveId>, Seats<DriveId>)| {
                    target.iter().any(|drive| drive.host() == needed.to && !replicas.contains(drive))
                };
                let places = state.target(needed.slot).zip(state.replicas_of(needed.slot));
                let Some(places) = places.filter(is_due) else { continue };
                match self.choose_drive(state, space, tried, tuning) {
                    Some(drive) => self.try_open(state, space, needed.slot, drive, places),
                    None => _ = self.busy.insert((tried.to, needed.urgent)),
                }
            }
            needed_moves[kept] = needed;
            kept += 1;
        }
        needed_moves.drain(kept..self.next);
        self.next = kept;
        self.next == needed_moves.len()
    }

    pub(crate) fn check_invariants(&self, needed_moves: &[NeededMove]) {
        assert!(self.next <= needed_moves.len(), "the batch has run past the needed moves");
        assert_eq!(
            self.open.values().sum::<usize>(),
            self.incoming.values().sum::<usize>(),
            "the counts of open moves disagree"
        );
        assert_eq!(self.opened.len(), self.steps.open.len(), "the batch opens two moves in one slot");
        assert!(
            self.opened.len() <= self.max_steps && self.first_moves <= MAX_FIRST_MOVES,
            "the batch is too large"
        );
    }

    /// Opens a move between two drives of one node, if the limits allow it. Returns whether it did.
    pub(crate) fn try_shift(
        &mut self,
        state: &State,
        space: &SpaceEstimate,
        step: PlannedMove,
        tuning: &Tuning,
    ) -> bool {
        self.can_take(state, space, step.incoming_replica, false, tuning)
            && state.move_in(step.slot).is_none()
            && state.is_source(step.outgoing_replica, step.slot)
            && state.may_open(step)
            && state.is_wanted(step)
            && self.add(state, step)
    }

    /// Whether the limits and the drive's space allow a further move into it.
    pub(crate) fn can_take(
        &self,
        state: &State,
        space: &SpaceEstimate,
        drive: DriveId,
        is_urgent: bool,
        tuning: &Tuning,
    ) -> bool {
        let pool = state.pool_of(drive);
        let by_size = usize::try_from(BYTES_INTO_DRIVE / space.slot_bytes(pool).max(1)).unwrap_or(usize::MAX);
        let limit =
            by_size.max(MIN_MOVES_INTO_DRIVE).min(tuning.max_moves_into_node) * limit_factor(is_urgent);
        self.has_room(pool, is_urgent, tuning)
            && self.moves_into(drive) < limit.min(MAX_MOVES_INTO_NODE)
            && self.fits(space, drive)
    }

    fn has_room(&self, pool: PoolId, is_urgent: bool, tuning: &Tuning) -> bool {
        self.open.get(&pool).copied().unwrap_or(0) < tuning.max_moves * limit_factor(is_urgent)
            && self.opened.len() < self.max_steps
    }

    fn fits(&self, space: &SpaceEstimate, drive: DriveId) -> bool {
        space.free_slots_on(drive).is_some_and(|free_slots| self.moves_into(drive) < free_slots)
    }

    fn moves_into(&self, drive: DriveId) -> usize {
        self.incoming.get(&drive).copied().unwrap_or(0)
    }

    /// A failed drive's own node, if the next-ranked one cannot take the copy. That may last for hours, or for good.
    fn fallback(&self, state: &State, space: &SpaceEstimate, needed: NeededMove) -> Option<NodeId> {
        let slot = Some(needed.slot).filter(|_| needed.has_failed_drive)?;
        let outgoing_replica = failed_drive(state, slot)?;
        let may_open =
            |incoming_replica| state.may_open(PlannedMove { slot, outgoing_replica, incoming_replica });
        (!self.drives_with_room(state, space, needed.to).any(may_open)).then(|| outgoing_replica.host())
    }

    fn drives_with_room(
        &self,
        state: &State,
        space: &SpaceEstimate,
        node: NodeId,
    ) -> impl Iterator<Item = DriveId> {
        let drives = state.drives_of(node).filter(|(_, it)| it.state.is_present() && it.is_in_service());
        drives.map(|(drive, _)| drive).filter(move |&drive| self.fits(space, drive))
    }

    /// A routine move waits for the node's least crowded drive. An urgent one takes the least busy, so that a lost copy is
    /// made anew by as many drives as there are, and then the emptiest, so that it can stay.
    fn choose_drive(
        &self,
        state: &State,
        space: &SpaceEstimate,
        needed: NeededMove,
        tuning: &Tuning,
    ) -> Option<DriveId> {
        let best = self.drives_with_room(state, space, needed.to).min_by_key(|&drive| {
            let moves = self.moves_into(drive);
            (
                needed.urgent.then(|| (moves, space.percent_with(drive, moves + 1))),
                state.crowding(drive, i64::try_from(moves + 1).expect("moves are bounded")),
                tie_break(needed.slot, drive),
            )
        });
        best.filter(|&drive| self.can_take(state, space, drive, needed.urgent, tuning))
    }

    /// Returns whether the batch had room for the step.
    fn add(&mut self, state: &State, step: PlannedMove) -> bool {
        let is_first_move = state.slot_count(step.incoming_replica) == 0
            && !self.incoming.contains_key(&step.incoming_replica);
        if (is_first_move && self.first_moves == MAX_FIRST_MOVES) || !self.opened.insert(step.slot) {
            return false;
        }
        self.steps.open.push(step);
        *self.incoming.entry(step.incoming_replica).or_default() += 1;
        *self.open.entry(state.pool_of(step.incoming_replica)).or_default() += 1;
        self.first_moves += usize::from(is_first_move);
        true
    }

    fn try_open(
        &mut self,
        state: &State,
        space: &SpaceEstimate,
        slot: SlotId,
        incoming_replica: DriveId,
        (target, mut replicas): (Seats<DriveId>, Seats<DriveId>),
    ) {
        // A running home drive gets its seat back first, if it stays and has room.
        let home = state.move_in(slot).map(|moving| replicas[moving.seat]).filter(|&it| state.is_present(it));

        if home.is_some_and(|home| state.is_target(home) && space.free_slots_on(home) != Some(0)) {
            return;
        }
        // Prefer to replace a replica that is absent or has no seat, which gains the slot a copy.
        replicas.sort_by_key(|&drive| state.is_source(drive, slot));
        let must_stay = |drive| must_keep_seat(state, slot, drive) || self.spared.contains(&drive);
        let step = replicas
            .map(|outgoing_replica| PlannedMove { slot, outgoing_replica, incoming_replica })
            .into_iter()
            .find(|&step| {
                state.is_free_to_move(step)
                    && state.leads_to(target, replicas, step)
                    && state.may_open(step)
                    && (step.outgoing_replica.host() != incoming_replica.host()
                        || !state.is_target(step.outgoing_replica))
                    && !space.must_keep_slots(step.outgoing_replica)
                    && !must_stay(step.outgoing_replica)
            });
        if let Some(step) = step {
            self.add(state, step);
        }
    }
}

/// Moving a running holder ends no stall. Beside a seat that nobody holds, every quorum would then need the incoming drive.
/// So no such move is opened, and one that began while the holder was away is called off.
fn must_keep_seat(state: &State, slot: SlotId, drive: DriveId) -> bool {
    state.is_source(drive, slot) && state.slot(slot).is_some_and(|it| it.holders().count() < it.seats.len())
}

/// Slots that lack a copy may go beyond the limits.
fn limit_factor(is_urgent: bool) -> usize {
    if is_urgent { 2 } else { 1 }
}
