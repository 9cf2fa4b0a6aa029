//! Gives resyncs what the guests leave of a drive, its sources and the links between them.
//!
//! Each source's queue puts the queries behind that drive's guests. Here an [`AdaptiveWindow`] limits the pages that are under
//! way, from their query until they are stored, so that they queue neither in the links nor in this drive's store.
//! There is no highest rate but the operator's.
//!
//! Even one page at a time is too much for a host whose cores are saturated. So slow answers also put *rests* between
//! the queries, and prompt ones shorten those towards nothing. The longest rest keeps a minimum rate.
//!
//! All priorities share both, and the scheduler offers them to the highest first.

use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{AdaptiveWindow, BLOCK_BYTES, DriveId, Sample, Time};
use paddock_wire::Query;

use super::goal::Priority;
use crate::Tuning;
use crate::context::Context;

/// Timers are no finer than this, so queries may be sent in bursts that are worth this much time.
const BURST: Duration = Duration::from_millis(2);
/// The [ease](Pacer::ease) at which there are no rests.
const FULL_EASE: u64 = 1 << 20;
/// A slow answer adds one part in this many of the longest rest, and a prompt one takes the other part off the present
/// rest. So the rate is at its minimum if one answer in 16 is slow, and a hundred times that at one in 1,600.
const SLOW_PARTS: u64 = 4;
const PROMPT_PARTS: u64 = 64;
/// A drive without guests has this many times the minimum rate. It may share its cores with drives that have some.
const IDLE_FACTOR: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// In pages. The kinds are each source and the local store, with each power of two of sizes.
    window: AdaptiveWindow<(DriveId, u32)>,
    /// How many pages were under way once the latest had been asked for.
    pages: u64,
    /// How much of the longest rest is spared. It begins at nothing.
    ease: u64,
    rested_at: Time,
    /// The operator's cap when a move was last charged, and when it allows the next query. A query is charged in advance,
    /// which under a mistyped cap can block moves for hours. So the charge ends with its cap.
    capped: Option<(u64, Time)>,
}

impl Pacer {
    /// When the query may be sent, while so many pages are under way.
    pub(super) fn ready_at(
        &self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        query: &Query,
        under_way: usize,
    ) -> Time {
        if !priority.is_paced() {
            return Time::ZERO;
        }
        let is_shut = takes_a_page(query) && !self.window.has_room(under_way as u64);
        if is_shut || (priority.obeys_operator() && cx.view.settings().recovery.paused) {
            return Time::NEVER;
        }
        self.rested_at.max(self.cap(cx, priority).map_or(Time::ZERO, |(_, free_at)| free_at))
    }

    /// Notes a query that is being sent, with which so many pages are under way.
    pub(super) fn charge(
        &mut self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        query: &Query,
        under_way: usize,
    ) {
        if !priority.is_paced() {
            return;
        }
        self.pages = under_way as u64;
        let earliest = Time::ZERO + (cx.now - (Time::ZERO + BURST));
        let micros_at = |bytes_per_second: u64| cost(query) as u64 * 1_000_000 / bytes_per_second;
        let urgency = if priority == Priority::Move { 1 } else { 2 };
        let minimum =
            cx.tuning.min_bytes_per_second * urgency * if cx.has_guests() { 1 } else { IDLE_FACTOR };
        let rest = Duration::from_micros(micros_at(minimum) * (FULL_EASE - self.ease) / FULL_EASE);
        self.rested_at = self.rested_at.max(earliest) + rest;
        if let Some((cap, free_at)) = self.cap(cx, priority) {
            self.capped = Some((cap, free_at.max(earliest) + Duration::from_micros(micros_at(cap))));
        }
    }

    fn cap(&self, cx: &Context<impl BlockStore>, priority: Priority) -> Option<(u64, Time)> {
        let cap = cx.cap().filter(|_| priority.obeys_operator())?;
        Some(self.capped.filter(|&(charged_at, _)| charged_at == cap).unwrap_or((cap, Time::ZERO)))
    }

    /// Takes the time for which a source or the local store has had a page of this size.
    pub(super) fn observe(
        &mut self,
        tuning: &Tuning,
        has_guests: bool,
        (by, bytes): (DriveId, usize),
        took: Duration,
    ) {
        let slack = if has_guests { tuning.resync_slack } else { tuning.idle_resync_slack };
        let sample = Sample { kind: (by, bytes.max(1).ilog2()), work: 1, took };
        self.ease = if self.window.observe(sample, self.pages, slack) > tuning.slow_answer {
            self.ease.saturating_sub(FULL_EASE / SLOW_PARTS)
        } else {
            self.ease + (FULL_EASE - self.ease) / PROMPT_PARTS
        };
    }
}

/// The other queries are cheap, and a walk makes few of them for each page.
pub(super) fn takes_a_page(query: &Query) -> bool {
    cost(query) >= BLOCK_BYTES
}

/// The work that a query makes for both sides, as if it were so many bytes of data.
pub(super) fn cost(query: &Query) -> usize {
    match query {
        Query::Blocks { range, with_data: true, .. } | Query::Beneath { range, .. } => range.bytes(),
        Query::Offer { blocks, .. } => blocks.data.len(),
        Query::Runs { .. } => 2 * BLOCK_BYTES,
        Query::Summary { .. } | Query::Blocks { .. } => BLOCK_BYTES / 4,
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::NodeId;

    use super::*;

    const PAGE: (DriveId, usize) = (NodeId(1).drive(1), 1 << 17);

    #[test]
    fn rests_follow_the_share_of_slow_answers_and_a_distant_source_is_not_taken_for_a_busy_one() {
        for (one_slow_in, percent_of_longest) in [(8, 75..=100), (160, 8..=12), (u64::MAX, 0..=0)] {
            let (mut pacer, mut rests) = (Pacer::default(), 0);
            for answer in 1..=10_000 {
                let took = Duration::from_millis(if answer % one_slow_in == 0 { 30 } else { 20 });
                pacer.observe(&Tuning::default(), true, PAGE, took);
                rests += FULL_EASE - pacer.ease;
            }
            let percent = rests / FULL_EASE / 100;
            assert!(percent_of_longest.contains(&percent), "{percent}% at one in {one_slow_in}");
        }
    }
}
