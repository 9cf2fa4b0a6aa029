//! Limits the queries that are in flight, so that they are answered between one epoch and the next.
//!
//! An answer from an older epoch is useless (fencing rule). If the queue behind a slow link is longer than the gap
//! between epochs, every answer is, and the repeats keep the queue full. So the window is halved when an epoch
//! overtakes a slow answer, and grows again with useful ones. If even a single query takes too long, the leader is
//! asked for longer gaps, as it is by a gateway.
//!
//! Queries for data have a second window, which begins at one page. Otherwise the first flight over a very slow link could
//! take many minutes, and an epoch would waste all of it. Only pages change that window, so the prompt answers to
//! small queries cannot hide that every page is overtaken.

use std::time::Duration;

use paddock_membership::Overtaken;
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, Time};

use crate::context::Context;

/// A full window grows by one query with each prompt answer, or with this many windows of slow ones.
const WINDOWS_PER_STEP: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Window {
    /// For each source and priority. There is no limit until an answer has been overtaken.
    limit: Option<usize>,
    halved_in: Epoch,
    halved_at: Time,
    /// The slow but useful answers since the limit last changed.
    useful_answers: usize,
    overtaken: Overtaken,
    /// How many blocks of data may be in flight besides the first page, for each source and priority.
    further_blocks: usize,
}

impl Window {
    pub(super) fn has_room(&self, in_flight: usize) -> bool {
        self.limit.is_none_or(|limit| in_flight < limit)
    }

    pub(super) fn has_room_for_page(&self, blocks_in_flight: usize) -> bool {
        blocks_in_flight <= self.further_blocks
    }

    /// Takes the answer to a query for data. That window doubles with each round trip, until a queue builds up
    /// or an epoch overtakes a slow answer.
    pub(super) fn page_answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        (sent_at, sent_in): (Time, Epoch),
        blocks: usize,
    ) {
        let took = cx.now - sent_at;
        let is_wasted = sent_in != cx.view.epoch() && took > cx.tuning.late_after;
        if self.further_blocks == 0 && is_wasted {
            self.overtaken.observe(cx.now, cx.view.epoch(), took);
        }
        self.further_blocks = if took < cx.tuning.resend_interval && !is_wasted {
            (self.further_blocks + blocks).min(cx.tuning.max_tasks * cx.tuning.max_blocks_per_task())
        } else {
            self.further_blocks.saturating_sub(blocks)
        };
    }

    /// Takes the answer to a query that was sent at this time and in this epoch, and is one of `in_flight`.
    pub(super) fn answered(
        &mut self,
        cx: &Context<impl BlockStore>,
        (sent_at, sent_in): (Time, Epoch),
        in_flight: usize,
    ) {
        let (epoch, took) = (cx.view.epoch(), cx.now - sent_at);
        let is_slow = took > cx.tuning.late_after;
        if sent_in == epoch {
            self.useful_answers += 1;
            let may_grow = |&limit: &usize| {
                in_flight >= limit && (!is_slow || self.useful_answers >= limit * WINDOWS_PER_STEP)
            };
            if let Some(limit) = self.limit.filter(may_grow) {
                (self.limit, self.useful_answers) = (Some(limit + 1), 0);
            }
        } else if is_slow && self.limit == Some(1) && sent_at >= self.halved_at {
            self.overtaken.observe(cx.now, epoch, took);
        } else if is_slow && self.halved_in != epoch && self.limit != Some(1) {
            self.limit = Some(in_flight.min(self.limit.unwrap_or(usize::MAX)).div_ceil(2));
            (self.halved_in, self.halved_at, self.useful_answers) = (epoch, cx.now, 0);
        }
    }

    /// Takes one more useless answer to a query that epochs keep overtaking. Even prompt answers then need longer gaps. Slow
    /// ones are left to the windows, which first shorten the queue.
    pub(super) fn starved(&mut self, cx: &Context<impl BlockStore>, sent_at: Time) {
        if cx.now - sent_at <= cx.tuning.late_after {
            self.overtaken.observe(cx.now, cx.view.epoch(), cx.now - sent_at);
        }
    }

    /// See [`StoreReport::overtaken_round_trip`](paddock_membership::StoreReport::overtaken_round_trip).
    pub(super) fn overtaken_round_trip(&self, now: Time) -> Duration {
        self.overtaken.longest(now)
    }
}
