//! Limits the rate of resyncs. Guest I/O comes first, then slots that lack a copy, then moves.
//!
//! No fixed rate suits every machine and load. A resync's queries and writes wait in the same queues as
//! guests' requests, so a slow answer shows that guests are waiting too. As in delay-based congestion
//! control, each prompt answer raises the rate a little, and each slow answer lowers it by more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{BLOCK_BYTES, DriveId, Time};
use paddock_wire::Query;

use super::goal::Priority;
use crate::context::Context;

/// Timers are no finer than this, so queries may be sent in bursts that are worth this much time.
const BURST: Duration = Duration::from_millis(2);

/// A prompt answer raises the rate by one part in this many. A slow answer lowers it by one of the parts
/// below.
const INCREASE: u64 = 512;
/// Moves can last for hours, and settle where about one answer in 70 is slow.
const MOVE_DECREASE: u64 = 8;
/// A slot that lacks a copy is more urgent. Its resync settles where about one answer in 17 is slow.
const REPAIR_DECREASE: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    repairs: Rate,
    moves: Rate,
    /// The operator's cap when moves were last charged. A query is charged in advance, which under a mistyped
    /// cap can block moves for hours. So the charge is cancelled when the cap changes.
    cap: Option<u64>,
    /// The fastest answer from each source and from the local store: the latency when nothing is queued.
    min_latency: BTreeMap<DriveId, Duration>,
}

#[derive(Debug, Default)]
struct Rate {
    /// The rate that the answers so far allow. It starts at the minimum.
    bytes_per_second: u64,
    /// When the next query may be sent.
    free_at: Time,
}

impl Pacer {
    /// When the next query of this priority may be sent.
    pub(super) fn ready_at(&self, cx: &Context<impl BlockStore>, priority: Priority) -> Time {
        match priority {
            Priority::Request | Priority::Stalled => Time::ZERO,
            Priority::Repair => self.repairs.free_at,
            Priority::Restore | Priority::Move if cx.view.settings().recovery.paused => Time::NEVER,
            Priority::Restore | Priority::Move if self.cap != cap(cx) => self.repairs.free_at,
            Priority::Restore | Priority::Move => self.moves.free_at.max(self.repairs.free_at),
        }
    }

    pub(super) fn answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        by: DriveId,
        took: Duration,
    ) {
        let is_slow = self.queueing(by, took) > cx.tuning.slow_answer;
        match priority {
            Priority::Request | Priority::Stalled => {}
            // A rate that holds nothing back must not grow without end.
            _ if !is_slow && self.ready_at(cx, priority) + BURST < cx.now => {}
            Priority::Restore => self.moves.adjust(repair_range(cx), is_slow.then_some(REPAIR_DECREASE)),
            Priority::Repair => self.repairs.adjust(repair_range(cx), is_slow.then_some(REPAIR_DECREASE)),
            Priority::Move => self.moves.adjust(move_range(cx), is_slow.then_some(MOVE_DECREASE)),
        }
    }

    /// Takes the latency of a local write. Moves ignore it, because the local store's prompt answers would
    /// outweigh the sources' slow ones.
    pub(super) fn stored(&mut self, cx: &Context<impl BlockStore>, priority: Priority, took: Duration) {
        if priority == Priority::Repair {
            self.answered(cx, priority, cx.me, took);
        }
    }

    pub(super) fn charge(&mut self, cx: &Context<impl BlockStore>, priority: Priority, query: &Query) {
        if self.cap != cap(cx) {
            (self.cap, self.moves.free_at) = (cap(cx), Time::ZERO);
        }
        let cap = self.cap.unwrap_or(u64::MAX);
        let (bytes_per_second, rate) = match priority {
            Priority::Request | Priority::Stalled => return,
            Priority::Repair => (self.repairs.within(repair_range(cx)), &mut self.repairs),
            Priority::Restore | Priority::Move => {
                (self.moves.within(move_range(cx)).min(cap), &mut self.moves)
            }
        };
        let earliest = Time::ZERO + (cx.now - (Time::ZERO + BURST));
        let micros = cost(query) as u64 * 1_000_000 / bytes_per_second.max(1);
        rate.free_at = rate.free_at.max(earliest) + Duration::from_micros(micros);
    }

    /// How much of an answer's time was spent in queues.
    fn queueing(&mut self, by: DriveId, took: Duration) -> Duration {
        let min_latency = self.min_latency.entry(by).or_insert(took);
        *min_latency = took.min(*min_latency);
        took - *min_latency
    }
}

impl Rate {
    fn adjust(&mut self, range: RangeInclusive<u64>, decrease: Option<u64>) {
        let rate = self.within(range);
        self.bytes_per_second = decrease.map_or(rate + rate / INCREASE, |decrease| rate - rate / decrease);
    }

    /// The upper bound wins if the two cross.
    fn within(&self, range: RangeInclusive<u64>) -> u64 {
        self.bytes_per_second.max(*range.start()).min(*range.end())
    }
}

fn cap(cx: &Context<impl BlockStore>) -> Option<u64> {
    cx.view.settings().recovery.cap_bytes_per_second
}

/// Twice the range of moves, at both ends.
fn repair_range(cx: &Context<impl BlockStore>) -> RangeInclusive<u64> {
    busy_or_idle(cx, 2 * cx.tuning.min_bytes_per_second..=2 * cx.tuning.busy_bytes_per_second)
}

fn move_range(cx: &Context<impl BlockStore>) -> RangeInclusive<u64> {
    busy_or_idle(cx, cx.tuning.min_bytes_per_second..=cx.tuning.busy_bytes_per_second)
}

/// A node with no guests of its own may still be slowing down the guests of its sources, so it still adapts.
/// But its minimum is higher, because its slow answers may only mean that its drive is slow.
fn busy_or_idle(cx: &Context<impl BlockStore>, busy: RangeInclusive<u64>) -> RangeInclusive<u64> {
    if cx.has_guests() { *busy.start()..=1 << 40 } else { *busy.end()..=1 << 40 }
}

/// The work that a query makes for both sides, as if it were so many bytes of data.
fn cost(query: &Query) -> usize {
    match query {
        Query::Blocks { range, with_data: true, .. } | Query::Beneath { range, .. } => range.bytes(),
        Query::Offer { blocks, .. } => blocks.data.len(),
        Query::Runs { .. } => 2 * BLOCK_BYTES,
        Query::Summary { .. } | Query::Blocks { .. } => BLOCK_BYTES / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: RangeInclusive<u64> = 24 << 20..=192 << 20;

    fn mib_per_second_if_one_answer_is_slow_in(every: u32, decrease: u64) -> u64 {
        let mut rate = Rate::default();
        for answer in 1..10_000 {
            rate.adjust(RANGE, (answer % every == 0).then_some(decrease));
        }
        rate.within(RANGE) >> 20
    }

    #[test]
    fn moves_yield_to_a_few_slow_answers_and_missing_copies_only_to_many() {
        assert!(mib_per_second_if_one_answer_is_slow_in(30, MOVE_DECREASE) < 30);
        assert!(mib_per_second_if_one_answer_is_slow_in(30, REPAIR_DECREASE) > 180);
        assert!(mib_per_second_if_one_answer_is_slow_in(10, REPAIR_DECREASE) < 30);
    }

    #[test]
    fn a_source_that_is_far_away_is_not_taken_for_a_busy_one() {
        let (mut pacer, near, far) =
            (Pacer::default(), paddock_types::NodeId(1).drive(1), paddock_types::NodeId(2).drive(1));
        let answers = [(near, 1), (far, 20), (far, 21), (near, 21)];
        let queueing = answers.map(|(by, took)| pacer.queueing(by, Duration::from_millis(took)).as_millis());
        assert_eq!(queueing, [0, 0, 1, 20]);
    }
}
