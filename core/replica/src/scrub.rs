//! Reads every block now and then, so that damage is found while good copies still exist.

use std::time::Duration;

use paddock_store::Done;
use paddock_types::{BLOCK_BYTES, BlockRange, OBJECT_BLOCKS, ObjectId, SlotId, Time};

use crate::context::{Context, Job, StoreResult, after, read_one_layer, whole_slot};
use crate::merge::Merge;

/// Even a small store is scrubbed at this rate, so that its damage does not wait a whole period.
const SLOWEST_BYTES_PER_SECOND: u64 = 512 << 10;

#[derive(Debug)]
pub(crate) struct Scrub {
    /// The next blocks to read, while a pass is under way.
    cursor: Option<(ObjectId, u16)>,
    /// An operator is waiting for this pass.
    urgent: bool,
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
    /// Slots that are being repaired, for whatever reason.
    pub slots_repairing: u32,
}

impl Scrub {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            cursor: None,
            urgent: false,
            due: Some(cx.now + cx.tuning.scrub_rest),
            progress: ScrubProgress::default(),
        }
    }

    /// Starts a pass from the beginning, at the pace of a merge.
    pub(crate) fn start(&mut self, now: Time) {
        (self.cursor, self.urgent) = (None, true);
        self.progress = ScrubProgress { running: true, ..ScrubProgress::default() };
        self.due = self.due.map(|_| now);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        if self.due.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        if self.cursor.is_none() {
            self.progress = ScrubProgress { running: self.urgent, ..ScrubProgress::default() };
        }
        let (from, block) = self.cursor.unwrap_or_default();
        let Some((object, _)) = cx.store.objects(from..=*whole_slot(SlotId(u32::MAX)).end()).next() else {
            (self.cursor, self.urgent, self.progress.running) = (None, false, false);
            self.due = Some(cx.now + cx.tuning.scrub_rest);
            return;
        };
        let start = if object == from { block } else { 0 };
        let range = BlockRange::new(start, OBJECT_BLOCKS.min(start + cx.tuning.page_blocks));
        self.cursor = if range.end < OBJECT_BLOCKS {
            Some((object, range.end))
        } else {
            after(object).map(|next| (next, 0))
        };
        cx.submit(Job::Scrub(object.slot), read_one_layer(object, range, true));
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context,
        merge: Option<&mut Merge>,
        slot: SlotId,
        result: StoreResult,
    ) {
        let mut bytes = 0;
        if let (Ok(Done::Blocks(blocks)), Some(merge)) = (result, merge) {
            bytes = blocks.data.len() as u64;
            self.progress.damaged_blocks += merge.mend(cx, slot, &blocks);
        }
        self.progress.scrubbed_bytes += bytes;
        cx.counters.scrubbed_bytes += bytes;
        let (rate, least) = match self.urgent {
            true => (cx.background_bytes_per_second(), 0),
            false => {
                let in_time = cx.store.used_bytes() / cx.tuning.scrub_period.as_secs().max(1);
                (in_time.max(SLOWEST_BYTES_PER_SECOND), u64::from(cx.tuning.page_blocks) * BLOCK_BYTES as u64)
            }
        };
        self.due = Some(cx.now + Duration::from_micros(bytes.max(least) * 1_000_000 / rate));
    }
}
