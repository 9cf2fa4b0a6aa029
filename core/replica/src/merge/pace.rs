//! How fast merges go. Guest I/O comes first, then slots that are short of a copy, then moves.
//!
//! A move can copy for hours, so no fixed rate suits it. Its queries wait in the same queues as the
//! guests' requests, at both ends, so it takes a slow answer as the sign that guests are waiting too.

use std::time::Duration;

use paddock_types::{BLOCK_BYTES, Time};
use paddock_wire::Query;

use super::aim::Urgency;
use crate::context::Context;

/// Timers are no finer than this, so a pace may run this far ahead of itself.
const BURST: Duration = Duration::from_millis(2);

/// Moves lose an eighth of their rate at a slow answer, and gain this fraction at a prompt one.
/// That settles where about one answer in 70 is slow.
const MOVE_GAIN: u64 = 512;

#[derive(Debug, Default)]
pub(super) struct Pace {
    copies_free_at: Time,
    moves_free_at: Time,
    /// What the answers so far allow.
    move_bytes_per_second: u64,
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

    pub(super) fn answered(&mut self, cx: &Context, urgency: Urgency, took: Duration) {
        if urgency == Urgency::Move {
            let rate = self.move_rate(cx);
            self.move_bytes_per_second =
                if took > cx.tuning.move_delay { rate - rate / 8 } else { rate + rate / MOVE_GAIN };
        }
    }

    /// With no guest of its own, a node may still be slowing its sources' guests. But then it keeps a
    /// brisker pace, since its device may simply be slow.
    fn move_rate(&self, cx: &Context) -> u64 {
        let (most, busy) = (cx.background_bytes_per_second(), cx.tuning.busy_bytes_per_second);
        let least = if most > busy { busy } else { cx.tuning.slowest_move_bytes_per_second };
        self.move_bytes_per_second.max(least).min(most)
    }

    pub(super) fn charge(&mut self, cx: &Context, urgency: Urgency, query: Query) {
        let move_rate = self.move_rate(cx);
        let cap = cx.view.settings().recovery.cap_bytes_per_second.unwrap_or(u64::MAX);
        let (free_at, rate) = match urgency {
            Urgency::Read => return,
            Urgency::Copy => (&mut self.copies_free_at, cx.background_bytes_per_second()),
            Urgency::Move => (&mut self.moves_free_at, move_rate.min(cap)),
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
