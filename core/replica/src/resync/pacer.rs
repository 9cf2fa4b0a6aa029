//! How fast resyncs go. Guest I/O comes first, then slots that are short of a copy, then moves.
//!
//! No fixed rate suits every machine and load. A resync's queries and writes wait in the same queues as the
//! guests' requests, so it takes a slow answer as the sign that guests are waiting too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{BLOCK_BYTES, NodeId, Time};
use paddock_wire::Query;

use super::reason::Urgency;
use crate::context::Context;

/// Timers are no finer than this, so a pace may run this far ahead of itself.
const BURST: Duration = Duration::from_millis(2);

/// A rate gains this fraction at a prompt answer, and loses one of those below at a slow one.
const GAIN: u64 = 512;
/// Moves can last for hours, and settle where about one answer in 70 is slow.
const MOVE_LOSS: u64 = 8;
/// A slot that is short of a copy cannot wait for that. Its copying settles at one in 17.
const COPY_LOSS: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Pace {
    copies: Rate,
    moves: Rate,
    /// The operator's cap when moves were last charged. A query is charged in advance, for hours under a
    /// cap that was mistyped, so what is owed lapses when the cap changes.
    cap: Option<u64>,
    /// The quickest answer of each source, and of this node's store: what distance and device cost with no queue.
    quickest: BTreeMap<NodeId, Duration>,
}

#[derive(Debug, Default)]
struct Rate {
    /// What the answers so far allow. It starts from the least.
    bytes_per_second: u64,
    free_at: Time,
}

impl Pace {
    /// When the next query of this urgency may go.
    pub(super) fn ready_at(&self, cx: &Context<impl BlockStore>, urgency: Urgency) -> Time {
        match urgency {
            Urgency::Read => Time::ZERO,
            Urgency::Copy => self.copies.free_at,
            Urgency::Move if cx.view.settings().recovery.paused => Time::NEVER,
            Urgency::Move if self.cap != cap(cx) => self.copies.free_at,
            Urgency::Move => self.moves.free_at.max(self.copies.free_at),
        }
    }

    pub(super) fn answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        urgency: Urgency,
        by: NodeId,
        took: Duration,
    ) {
        let is_slow = self.queueing(by, took) > cx.tuning.slow_answer;
        match urgency {
            Urgency::Read => {}
            Urgency::Copy => self.copies.adjust(copy_range(cx), is_slow.then_some(COPY_LOSS)),
            Urgency::Move => self.moves.adjust(move_range(cx), is_slow.then_some(MOVE_LOSS)),
        }
    }

    /// Moves do not listen to the store, whose prompt answers would outvote the sources' slow ones.
    pub(super) fn stored(&mut self, cx: &Context<impl BlockStore>, urgency: Urgency, took: Duration) {
        if urgency == Urgency::Copy {
            self.answered(cx, urgency, cx.me, took);
        }
    }

    pub(super) fn charge(&mut self, cx: &Context<impl BlockStore>, urgency: Urgency, query: Query) {
        if self.cap != cap(cx) {
            (self.cap, self.moves.free_at) = (cap(cx), Time::ZERO);
        }
        let cap = self.cap.unwrap_or(u64::MAX);
        let (bytes_per_second, rate) = match urgency {
            Urgency::Read => return,
            Urgency::Copy => (self.copies.within(copy_range(cx)), &mut self.copies),
            Urgency::Move => (self.moves.within(move_range(cx)).min(cap), &mut self.moves),
        };
        let earliest = Time::ZERO + (cx.now - (Time::ZERO + BURST));
        let micros = cost(query) as u64 * 1_000_000 / bytes_per_second.max(1);
        rate.free_at = rate.free_at.max(earliest) + Duration::from_micros(micros);
    }

    /// How much of an answer's time was spent in queues.
    fn queueing(&mut self, by: NodeId, took: Duration) -> Duration {
        let quickest = self.quickest.entry(by).or_insert(took);
        *quickest = took.min(*quickest);
        took - *quickest
    }
}

impl Rate {
    fn adjust(&mut self, range: RangeInclusive<u64>, loss: Option<u64>) {
        let rate = self.within(range);
        self.bytes_per_second = loss.map_or(rate + rate / GAIN, |loss| rate - rate / loss);
    }

    /// The upper bound wins if the two cross.
    fn within(&self, range: RangeInclusive<u64>) -> u64 {
        self.bytes_per_second.max(*range.start()).min(*range.end())
    }
}

fn cap(cx: &Context<impl BlockStore>) -> Option<u64> {
    cx.view.settings().recovery.cap_bytes_per_second
}

/// Twice that of moves, at both ends.
fn copy_range(cx: &Context<impl BlockStore>) -> RangeInclusive<u64> {
    busy_or_idle(cx, 2 * cx.tuning.min_bytes_per_second..=2 * cx.tuning.busy_bytes_per_second)
}

fn move_range(cx: &Context<impl BlockStore>) -> RangeInclusive<u64> {
    busy_or_idle(cx, cx.tuning.min_bytes_per_second..=cx.tuning.busy_bytes_per_second)
}

/// With no guest of its own, a node may still be slowing its sources' guests. But then it keeps a
/// brisker pace, since its device may simply be slow.
fn busy_or_idle(cx: &Context<impl BlockStore>, busy: RangeInclusive<u64>) -> RangeInclusive<u64> {
    if cx.has_guests() { busy } else { *busy.end()..=cx.tuning.idle_bytes_per_second }
}

/// The work that a query makes for both sides, as if it were so many bytes of data.
fn cost(query: Query) -> usize {
    match query {
        Query::Blocks { range, with_data: true, .. } => range.bytes(),
        Query::Runs { .. } => 2 * BLOCK_BYTES,
        Query::Summary { .. } | Query::Blocks { .. } => BLOCK_BYTES / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: RangeInclusive<u64> = 24 << 20..=192 << 20;

    fn mib_per_second_if_one_answer_is_slow_in(every: u32, loss: u64) -> u64 {
        let mut rate = Rate::default();
        (1..10_000).for_each(|answer| rate.adjust(RANGE, (answer % every == 0).then_some(loss)));
        rate.within(RANGE) >> 20
    }

    #[test]
    fn moves_yield_to_a_few_slow_answers_and_missing_copies_only_to_many() {
        assert!(mib_per_second_if_one_answer_is_slow_in(30, MOVE_LOSS) < 30);
        assert!(mib_per_second_if_one_answer_is_slow_in(30, COPY_LOSS) > 180);
        assert!(mib_per_second_if_one_answer_is_slow_in(10, COPY_LOSS) < 30);
    }

    #[test]
    fn a_source_that_is_far_away_is_not_taken_for_a_busy_one() {
        let (mut pace, near, far) = (Pace::default(), NodeId(1), NodeId(2));
        let answers = [(near, 1), (far, 20), (far, 21), (near, 21)];
        let queueing = answers.map(|(by, took)| pace.queueing(by, Duration::from_millis(took)).as_millis());
        assert_eq!(queueing, [0, 0, 1, 20]);
    }
}
