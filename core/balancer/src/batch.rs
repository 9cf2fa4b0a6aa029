//! Puts together one batch of steps. It hands over the slots that are filled, calls off the moves that no
//! longer lead anywhere or do not fit, and opens as many new moves as the limits allow.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Drive, MAX_MOVES_INTO_NODE, PlannedMove, Rebalance, SpaceEstimate, State};
use paddock_types::{DriveId, SlotId};

use crate::Tuning;
use crate::scan::NeededMove;

/// Roughly what may be in flight to one node. Large slots move a few at a time, so that each is
/// finished, and a copy gained, soon after it is begun.
const BYTES_INTO_NODE: u64 = 32 << 30;
const MIN_MOVES_INTO_NODE: usize = 4;
/// I/O waits until the slowest of its nodes has applied an epoch, and every node applies every step. So the
/// more nodes there are, the fewer moves one batch opens or hands over: at most this, divided by their
/// number.
const MOVES_TIMES_MEMBERS: usize = 1 << 16;
const MIN_MOVES_IN_BATCH: usize = 256;
/// How many nodes may get their first move in one batch. A node's first move makes it connect to its sources,
/// and the gateways connect to it. Guests would feel the TLS handshakes of a whole join storm at once.
const MAX_FIRST_MOVES: usize = 3;

#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub(crate) steps: Rebalance,
    /// The index of the next needed move to look at.
    next: usize,
    /// How many moves will be open after this batch, for each incoming replica and in all.
    incoming: BTreeMap<DriveId, usize>,
    open: usize,
    opened: BTreeSet<SlotId>,
    /// The slots whose moves are called off because they did not fit.
    oversized: BTreeSet<SlotId>,
    max_steps: usize,
    first_moves: usize,
}

impl Batch {
    pub(crate) fn begin(state: &State, space: &SpaceEstimate) -> Self {
        let mut oversized = BTreeSet::new();
        let (mut steps, mut incoming, mut open) = (Rebalance::default(), BTreeMap::new(), 0);
        let max_steps = (MOVES_TIMES_MEMBERS / state.drives().len().max(1)).max(MIN_MOVES_IN_BATCH);
        for (slot, moving) in state.moves() {
            let (epoch, backfilled, step) = (moving.epoch, moving.is_reported(), state.planned_move(slot));
            if backfilled && steps.hand_over.len() < max_steps {
                steps.hand_over.push((slot, epoch));
                // This node has no slot until the batch is applied, but it already has its connections. The
                // entry keeps it from counting against `MAX_FIRST_MOVES` again.
                if let Some(step) = step {
                    incoming.entry(step.incoming_replica).or_default();
                }
                continue;
            }
            let Some(step @ PlannedMove { incoming_replica, .. }) = step else { continue };
            if state.is_lost(slot) || !state.is_wanted(step) {
                steps.call_off.push((slot, epoch));
            } else if !backfilled && space.is_oversized(slot, incoming_replica) {
                steps.call_off.push((slot, epoch));
                oversized.insert(slot);
            } else {
                *incoming.entry(incoming_replica).or_default() += 1;
                open += 1;
            }
        }
        Self { steps, next: 0, incoming, open, opened: BTreeSet::new(), oversized, max_steps, first_moves: 0 }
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
        let by_size = usize::try_from(BYTES_INTO_NODE / space.slot_bytes.max(1)).unwrap_or(usize::MAX);
        let per_node = by_size.max(MIN_MOVES_INTO_NODE).min(tuning.max_moves_into_node);
        let (mut kept, mut budget) = (self.next, tuning.slots_per_poll);
        while budget > 0 && self.next < needed_moves.len() {
            let needed = needed_moves[self.next];
            self.next += 1;
            let limit_factor = if needed.urgent { 2 } else { 1 };
            let incoming = self.incoming.get(&needed.incoming_replica).copied().unwrap_or(0);
            // Most needed moves wait for a busy incoming replica. Skipping one is too cheap to count against
            // the budget.
            if self.open < tuning.max_moves * limit_factor
                && self.opened.len() < self.max_steps
                && incoming < MAX_MOVES_INTO_NODE
                && incoming < per_node * limit_factor
            {
                budget -= 1;
                let unmet = state
                    .replicas_of(needed.slot)
                    .filter(|replicas| !replicas.contains(&needed.incoming_replica));
                let Some(replicas) = unmet else { continue };
                if space
                    .free_slots_on(needed.incoming_replica)
                    .is_some_and(|free_slots| incoming < free_slots)
                {
                    self.try_open(state, space, needed, replicas);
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
        assert_eq!(self.open, self.incoming.values().sum::<usize>(), "the counts of open moves disagree");
        assert_eq!(self.opened.len(), self.steps.open.len(), "the batch opens two moves in one slot");
        assert!(
            self.opened.len() <= self.max_steps && self.first_moves <= MAX_FIRST_MOVES,
            "the batch is too large"
        );
    }

    fn try_open(
        &mut self,
        state: &State,
        space: &SpaceEstimate,
        needed: NeededMove,
        mut replicas: [DriveId; 3],
    ) {
        let NeededMove { slot, incoming_replica, target, .. } = needed;
        let is_first_move =
            state.slot_count(incoming_replica) == 0 && !self.incoming.contains_key(&incoming_replica);
        // A running home drive gets its seat back first, if it stays and has room.
        let home = state.move_in(slot).map(|moving| replicas[moving.seat]).filter(|&it| state.is_present(it));
        let stays = |home| state.drive(home).is_some_and(Drive::is_target);
        if home.is_some_and(|home| stays(home) && space.free_slots_on(home) != Some(0))
            || self.opened.contains(&slot)
            || (is_first_move && self.first_moves == MAX_FIRST_MOVES)
        {
            return;
        }
        // Prefer to replace a replica that is absent or has no seat, which gains the slot a copy.
        replicas.sort_by_key(|&drive| state.is_source(drive, slot));
        let step = replicas
            .map(|outgoing_replica| PlannedMove { slot, outgoing_replica, incoming_replica })
            .into_iter()
            .find(|&step| {
                state.is_free_to_move(step)
                    && state.leads_to(target, replicas, step)
                    && state.may_open(replicas, step)
                    && !space.must_keep_slots(step.outgoing_replica)
            });
        if let Some(step) = step {
            self.steps.open.push(step);
            self.opened.insert(slot);
            *self.incoming.entry(incoming_replica).or_default() += 1;
            self.open += 1;
            self.first_moves += usize::from(is_first_move);
        }
    }
}
