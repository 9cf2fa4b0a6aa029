//! How fast merges go. Guest I/O comes first, then slots that are short of a copy, then moves.

use std::time::Duration;

use paddock_types::{BLOCK_BYTES, Time};
use paddock_wire::Query;

use super::goal::Urgency;
use crate::context::Context;

/// Timers are no finer than this, so a pace may run this far ahead of itself.
const BURST: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(super) struct Pace {
    copies_free_at: Time,
    moves_free_at: Time,
}

impl Pace {
    /// When the next query of this urgency may go.
    pub(super) fn ready_at(&self, cx: &Context, urgency: Urgency) -> Time {
        match urgency {
            Urgency::Read => Time::ZERO,
            Urgency::Copy => self.copies_free_at,
            Urgency::Move if cx.view.settings().recovery.paused => Time::NEVER,
            Urgency::Move => self.moves_free_at.max(self.copies_free_at),
        }
    }

    pub(super) fn charge(&mut self, cx: &Context, urgency: Urgency, query: Query) {
        let rate = cx.background_bytes_per_second();
        let cap = cx.view.settings().recovery.cap_bytes_per_second.unwrap_or(u64::MAX);
        let (free_at, rate) = match urgency {
            Urgency::Read => return,
            Urgency::Copy => (&mut self.copies_free_at, rate),
            Urgency::Move => (&mut self.moves_free_at, rate.min(cap)),
        };
        let earliest = Time::ZERO + (cx.now - (Time::ZERO + BURST));
        *free_at =
            (*free_at).max(earliest) + Duration::from_micros(cost(query) as u64 * 1_000_000 / rate.max(1));
    }
}

/// The work that a query makes for both sides, as if it were so many bytes of data.
fn cost(query: Query) -> usize {
    match query {
        Query::Blocks { range, with_data: true, .. } => range.bytes(),
        Query::Runs { .. } => 2 * BLOCK_BYTES,
        Query::Summary { .. } | Query::Blocks { .. } => BLOCK_BYTES / 4,
    }
}
