//! Reads every block now and then, so that damage is found while good copies still exist.
//!
//! A pass goes once round the store. It begins where the last one stopped, and after a restart anywhere,
//! or passes that are cut short would never come to the same last slots.

use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_placement::SLOT_COUNT;
use paddock_store_api::{BlockStore, Done};
use paddock_types::{BLOCK_BYTES, BlockRange, ObjectId, SlotId, Time, whole_slot};

use crate::context::{Context, StoreResult, after, read_one_layer};
use crate::job::Job;
use crate::resync::Resync;

/// Even a small store is scrubbed at this rate, so that its damage does not wait a whole period.
const SLOWEST_BYTES_PER_SECOND: u64 = 512 << 10;

#[derive(Debug)]
pub(crate) struct Scrub {
    /// The object that was begun last, and its pages of data still to read.
    object: ObjectId,
    pages: Vec<BlockRange>,
    /// What is left of the pass, the nearest stretch last. Empty between passes.
    ahead: Vec<RangeInclusive<ObjectId>>,
    /// `None` while the store is reading for us.
    due: Option<Time>,
    pub progress: ScrubProgress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// Whether a pass that an operator asked for is still reading.
    pub running: bool,
    /// Of the current pass, or else the last.
    pub scrubbed_bytes: u64,
    pub damaged_blocks: u64,
    /// Damaged blocks for which no good copy was found. `None` until their repairs have been tried.
    pub blocks_left: Option<u64>,
}

impl Scrub {
    pub(crate) fn new(cx: &Context<impl BlockStore>) -> Self {
        let slot =
            fastrand::Rng::with_seed(cx.view.position().0 << 32 | u64::from(cx.me.0)).u32(..SLOT_COUNT);
        Self {
            object: *whole_slot(SlotId(slot)).start(),
            pages: Vec::new(),
            ahead: Vec::new(),
            due: Some(cx.now + cx.tuning.scrub_rest),
            progress: ScrubProgress::default(),
        }
    }

    /// Starts a whole pass from where the last has come to, at the pace of a resync, because an operator is waiting.
    pub(crate) fn start(&mut self, now: Time) {
        self.ahead.clear();
        self.progress = ScrubProgress { running: true, ..ScrubProgress::default() };
        self.due = self.due.map(|_| now);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.due.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        if let Some(page) = self.pages.pop() {
            return cx.submit(Job::Scrub(self.object), read_one_layer(self.object, page, true));
        }
        if self.ahead.is_empty() {
            self.begin_pass(cx);
        }
        while let Some(stretch) = self.ahead.pop() {
            let end = *stretch.end();
            if let Some((object, _)) = { cx.store.objects(stretch).next() } {
                self.object = object;
                self.ahead.extend(after(object).map(|next| next..=end));
                // Reading all of an object's versions makes the store check its table, too.
                return cx.submit(Job::Scrub(object), read_one_layer(object, BlockRange::OBJECT, false));
            }
        }
        (self.progress.running, self.due) = (false, Some(cx.now + cx.tuning.scrub_rest));
    }

    fn begin_pass(&mut self, cx: &mut Context<impl BlockStore>) {
        self.progress = ScrubProgress { running: self.progress.running, ..ScrubProgress::default() };
        cx.store.prepare_scrub();
        let last = *whole_slot(SlotId(u32::MAX)).end();
        self.ahead = vec![ObjectId::default()..=self.object];
        self.ahead.extend(after(self.object).map(|next| next..=last));
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        resync: Option<&mut Resync>,
        object: ObjectId,
        result: StoreResult,
    ) {
        let mut bytes = 0;
        if let (Ok(Done::Blocks(blocks)), Some(resync)) = (result, resync) {
            bytes = blocks.data.len() as u64;
            self.progress.damaged_blocks += resync.mend(cx, object.slot, &blocks);
            if !blocks.is_complete() {
                let with_data = blocks.iter().filter(|(_, version, _)| version.has_data());
                self.pages =
                    BlockRange::covering(with_data.map(|(block, ..)| block), cx.tuning.page_blocks).collect();
            }
        }
        self.progress.scrubbed_bytes += bytes;
        cx.counters.scrubbed_bytes += bytes;
        let (rate, least) = if self.progress.running {
            (cx.background_bytes_per_second(), 0)
        } else {
            let in_time = cx.store.used_bytes() / cx.tuning.scrub_period.as_secs().max(1);
            (in_time.max(SLOWEST_BYTES_PER_SECOND), u64::from(cx.tuning.page_blocks) * BLOCK_BYTES as u64)
        };
        self.due = Some(cx.now + Duration::from_micros(bytes.max(least) * 1_000_000 / rate));
    }
}
