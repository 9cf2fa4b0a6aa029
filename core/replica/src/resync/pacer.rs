//! Gives resyncs what the guests leave of a drive, its sources and the links between them.
//!
//! Each queue is bounded by whoever can measure it. A source puts the queries behind its own guests, and says how long it has
//! had each. The rest of the round trip is the *way*. Here two windows limit the blocks that are under way, from their query
//! until they are stored: one keeps the way short, and the other the queue in this drive's store. There is no highest rate but
//! the operator's.
//!
//! Even the narrowest window is too much for a host whose cores are saturated. So slow ways also put *rests* between the
//! queries, and prompt ones shorten those towards nothing. Below a minimum rate there are no rests, and the way may be longer.
//!
//! All priorities share the pacer, and the scheduler offers it to the highest first.

use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{AdaptiveWindow, BLOCK_BYTES, DriveId, Sample, Time};
use paddock_wire::{Query, Reply};

use super::goal::Priority;
use super::sources::SentQuery;
use crate::Tuning;
use crate::background_window::BackgroundWindow;
use crate::context::Context;

/// Timers are no finer than this, so queries may be sent in bursts that are worth this much time.
const BURST: Duration = Duration::from_millis(2);
/// The minimum rate holds over about this long.
const MINIMUM_SPAN: Duration = Duration::from_millis(100);
/// The store's window is never narrower. So many blocks share a commit, whether they are one page or lie far apart.
const NARROWEST_BLOCKS: u64 = 32;
/// The [ease](Pacer::ease) at which there are no rests.
const FULL_EASE: u64 = 1 << 20;
/// A slow answer adds one part in this many of the longest rest, and a prompt one takes the other part off the present
/// rest. So the rate is at its minimum if one answer in 16 is slow, and a hundred times that at one in 1,600.
const SLOW_PARTS: u64 = 4;
const PROMPT_PARTS: u64 = 64;
/// A drive without guests has this many times the minimum rate. It may share its cores with drives that have some.
const IDLE_FACTOR: u64 = 16;

#[derive(Debug)]
pub(super) struct Pacer {
    /// The kinds are each source, with each power of two of an answer's size.
    way: AdaptiveWindow<(DriveId, u32)>,
    store: BackgroundWindow,
    /// How many blocks were under way once the latest had been asked for.
    under_way: u64,
    /// How much of the longest rest is spared. It begins at nothing.
    ease: u64,
    rested_at: Time,
    /// From then on, the resyncs are below their minimum rate.
    lags_from: Time,
    /// The operator's cap when a move was last charged, and when it allows the next query. A query is charged in advance,
    /// which under a mistyped cap can block moves for hours. So the charge ends with its cap.
    capped: Option<(u64, Time)>,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            way: AdaptiveWindow::default(),
            store: BackgroundWindow::new(NARROWEST_BLOCKS),
            under_way: 0,
            ease: 0,
            rested_at: Time::ZERO,
            lags_from: Time::ZERO,
            capped: None,
        }
    }
}

impl Pacer {
    /// When the query may be sent, while so many [`blocks`] are under way.
    pub(super) fn ready_at(
        &self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        query: &Query,
        under_way: u64,
    ) -> Time {
        if !priority.is_paced() {
            return Time::ZERO;
        }
        let has_room = self.way.has_room(under_way) && self.store.has_room(under_way);
        if (!has_room && blocks(query) > 0)
            || (priority.obeys_operator() && cx.view.settings().recovery.paused)
        {
            return Time::NEVER;
        }
        let rested_at = self.rested_at.min(self.lags_from);
        rested_at.max(self.cap(cx, priority).map_or(Time::ZERO, |(_, free_at)| free_at))
    }

    /// Notes a query that is being sent, with which so many blocks are under way.
    pub(super) fn charge(
        &mut self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        query: &Query,
        under_way: u64,
    ) {
        if !priority.is_paced() {
            return;
        }
        self.under_way = under_way;
        let ago = |span: Duration| Time::ZERO + (cx.now - (Time::ZERO + span));
        let micros_at = |bytes_per_second: u64| cost(query) as u64 * 1_000_000 / bytes_per_second;
        let urgency = if priority == Priority::Move { 1 } else { 2 };
        let minimum =
            cx.tuning.min_bytes_per_second * urgency * if cx.has_guests() { 1 } else { IDLE_FACTOR };
        let rest = Duration::from_micros(micros_at(minimum) * (FULL_EASE - self.ease) / FULL_EASE);
        self.rested_at = self.rested_at.clamp(ago(BURST), cx.now) + rest;
        // The minimum is one of data, however many comparisons it takes to find that.
        if !compares_an_object(query) {
            self.lags_from = self.lags_from.clamp(ago(MINIMUM_SPAN), cx.now + MINIMUM_SPAN)
                + Duration::from_micros(micros_at(minimum));
        }
        if let Some((cap, free_at)) = self.cap(cx, priority) {
            self.capped = Some((cap, free_at.max(ago(BURST)) + Duration::from_micros(micros_at(cap))));
        }
    }

    fn cap(&self, cx: &Context<impl BlockStore>, priority: Priority) -> Option<(u64, Time)> {
        let cap = cx.cap().filter(|_| priority.obeys_operator())?;
        Some(self.capped.filter(|&(charged_at, _)| charged_at == cap).unwrap_or((cap, Time::ZERO)))
    }

    pub(super) fn answered(&mut self, cx: &Context<impl BlockStore>, sent: &SentQuery, reply: &Reply) {
        let work = blocks(&sent.query);
        if work == 0 || reply.body.is_refusal() {
            return;
        }
        let took = (cx.now - sent.at).saturating_sub(Duration::from_micros(reply.spent_micros.into()));
        let kind = (sent.source, cost(&sent.query).max(reply.frame_bytes()).ilog2());
        let slack = if self.lags_from <= cx.now { cx.tuning.idle_resync_slack } else { slack(cx) };
        self.observe_way(&cx.tuning, Sample { kind, work, took }, slack);
    }

    /// Takes the time for which this drive's store has had a step of so many blocks.
    pub(super) fn stored(&mut self, cx: &Context<impl BlockStore>, blocks: u64, took: Duration) {
        self.store.observe(blocks, took, self.under_way, slack(cx));
    }

    fn observe_way(&mut self, tuning: &Tuning, sample: Sample<(DriveId, u32)>, slack: Duration) {
        // A slow drive ends its work in large batches, which then take a while on the way. Its guests hardly feel that.
        let unfelt = self.store.usual() / 2;
        let queued = self.way.observe(sample, self.under_way, slack + unfelt);
        self.ease = if queued > tuning.slow_answer + unfelt {
            self.ease.saturating_sub(FULL_EASE / SLOW_PARTS)
        } else {
            self.ease + (FULL_EASE - self.ease) / PROMPT_PARTS
        };
    }
}

fn slack(cx: &Context<impl BlockStore>) -> Duration {
    if cx.has_guests() { cx.tuning.resync_slack } else { cx.tuning.idle_resync_slack }
}

fn compares_an_object(query: &Query) -> bool {
    matches!(query, Query::Runs { .. } | Query::Blocks { with_data: false, .. })
}

/// What the query takes of the windows. A summary takes nothing, so that a levelling which finds no difference waits for no page.
pub(super) fn blocks(query: &Query) -> u64 {
    match query {
        Query::Summary { .. } => 0,
        _ if compares_an_object(query) => 1,
        _ => (cost(query) / BLOCK_BYTES) as u64,
    }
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
    use paddock_types::NodeId;

    use super::*;

    #[test]
    fn rests_follow_the_share_of_slow_answers_and_a_distant_source_is_not_taken_for_a_busy_one() {
        for (one_slow_in, percent_of_longest) in [(8, 75..=100), (160, 8..=12), (u64::MAX, 0..=0)] {
            let (mut pacer, mut rests) = (Pacer::default(), 0);
            for answer in 1..=10_000 {
                let took = Duration::from_millis(if answer % one_slow_in == 0 { 30 } else { 20 });
                let (tuning, kind) = (Tuning::default(), (NodeId(1).drive(1), 17));
                pacer.observe_way(&tuning, Sample { kind, work: 32, took }, tuning.resync_slack);
                rests += FULL_EASE - pacer.ease;
            }
            let percent = rests / FULL_EASE / 100;
            assert!(percent_of_longest.contains(&percent), "{percent}% at one in {one_slow_in}");
        }
    }
}
