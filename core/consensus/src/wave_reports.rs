//! Logs the reports of a wave in entries of their own, which make no epoch. See [`Event::HoldHandovers`].
//!
//! No request waits for such an entry, so it needs neither a barrier nor the gap between two epochs.

use paddock_membership::{Event, HELD_HANDOVERS, State};
use paddock_types::{Epoch, SlotId, Time};

use crate::Tuning;
use crate::epoch_gaps::EpochGaps;
use crate::queue::Waiting;

/// About what a report takes in an entry. Measuring thousands of them in every turn would take too long.
const BYTES_PER_EVENT: usize = 40;
const BYTES_PER_MOVE: usize = 4;
const MANY_NODES: u32 = 200;
const FEW_MOVES: usize = 32;

/// When the next entry of reports is due. Each entry wakes every process, so reports gather for a tick, unless they fill
/// an entry or are the last.
pub(crate) fn due<'a>(
    held: impl Iterator<Item = &'a Waiting>,
    last_entry: Time,
    state: &State,
    tuning: &Tuning,
) -> Time {
    let (mut since, mut reports, mut bytes) = (Time::NEVER, 0, 0);
    for Waiting { since: at, proposal, .. } in held {
        if let Event::MovesResynced { moves, .. } = &proposal.event {
            (since, reports) = (since.min(*at), reports + moves.len());
            bytes += BYTES_PER_EVENT + BYTES_PER_MOVE * moves.len();
        }
    }
    if since == Time::NEVER {
        Time::NEVER
    } else if reports >= state.awaited_plain_reports() || bytes >= tuning.batch_bytes {
        last_entry + tuning.epoch_gap
    } else {
        (last_entry + tuning.epoch_gap).max(since + tuning.balancer.tick)
    }
}

/// Whether so many moves are open that an epoch for each batch of their reports would be too many.
pub(crate) fn is_wave(state: &State, tuning: &Tuning) -> bool {
    state.has(HELD_HANDOVERS) && state.plain_moves() > tuning.many_moves
}

/// Whether the event is a report whose handovers are to wait.
pub(crate) fn is_held(event: &Event, state: &State, tuning: &Tuning, gaps: &EpochGaps) -> bool {
    let Event::MovesResynced { moves, .. } = event else { return false };
    (is_wave(state, tuning) || is_of_a_return_among_many(moves, state)) && !gaps.ends_a_stall(event, state)
}

/// A large cluster's epochs are over half a second apart, and each wastes the answers that are under way. So even one host's
/// fills would take a dozen. A levelling's reports are not held for that, since its slot has no slack meanwhile.
fn is_of_a_return_among_many(moves: &[(SlotId, Epoch)], state: &State) -> bool {
    let is_fill = |&(slot, _): &(SlotId, Epoch)| state.slot(slot).is_some_and(|it| it.is_home_fill());
    state.has(HELD_HANDOVERS)
        && state.paced_nodes() >= MANY_NODES
        && state.plain_moves() > FEW_MOVES
        && moves.first().is_some_and(is_fill)
}
