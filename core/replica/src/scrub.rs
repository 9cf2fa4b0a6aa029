//! Reads every block periodically, so that damage is found while good copies still exist.
//!
//! A pass reads the whole store once. It begins where the previous pass stopped, and after a restart at a
//! new place. If every pass began at the first slot, a node that restarts often would never reach the last.

use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_store_api::{BlockStore, Done};
use paddock_types::{BLOCK_BYTES, BlockRange, Content, ObjectId, SlotId, Time, whole_slot};

use crate::context::{Context, StoreResult, after, read_one_layer};
use crate::job::Job;
use crate::resync::Resync;

/// Even a small store is scrubbed at this rate, so that its damage does not wait a whole period.
const MIN_BYTES_PER_SECOND: u64 = 512 << 10;
/// How often a pass looks whether the store has written its metadata anew.
const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(crate) struct Scrub {
    /// The object being scrubbed. `pages` lists the ranges of its data that are still to be read.
    object: ObjectId,
    pages: Vec<BlockRange>,
    /// The ranges of objects that this pass has yet to read, the next one last. Empty between passes.
    remaining: Vec<RangeInclusive<ObjectId>>,
    /// When the next read is due. `None` while a read is in the store.
    due: Option<Time>,
    pub progress: ScrubProgress,
}

/// The progress or the result of the last pass that an operator asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// Whether this opening of the drive has been asked for a pass. If not, the counts say nothing about the store.
    pub requested: bool,
    /// Whether the pass is still reading.
    pub running: bool,
    /// The data that the pass has read.
    pub scrubbed_bytes: u64,
    /// An object whose stamps are lost counts as one. A running pass that is begun anew keeps this count, since it
    /// will not find again what has been repaired.
    pub damaged_blocks: u64,
    /// What the passes that operators had asked of this process before have found.
    pub earlier_damaged_blocks: u64,
    /// Damaged blocks for which no good copy was found. `None` until their repairs have been tried.
    pub blocks_left: Option<u64>,
}

impl ScrubProgress {
    /// The progress of two drives' passes together.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            requested: self.requested && other.requested,
            running: self.running || other.running,
            scrubbed_bytes: self.scrubbed_bytes + other.scrubbed_bytes,
            damaged_blocks: self.damaged_blocks + other.damaged_blocks,
            earlier_damaged_blocks: self.earlier_damaged_blocks + other.earlier_damaged_blocks,
            blocks_left: self.blocks_left.zip(other.blocks_left).map(|(own, other)| own + other),
        }
    }
}

impl Scrub {
    pub(crate) fn new(cx: &Context<impl BlockStore>) -> Self {
        Self {
            object: starting_point(cx).unwrap_or_default(),
            pages: Vec::new(),
            remaining: Vec::new(),
            due: Some(cx.now + cx.tuning.scrub_rest),
            progress: ScrubProgress::default(),
        }
    }

    /// Starts a whole pass from the current object. It reads one page at a time, and does not rest, because an
    /// operator is waiting.
    pub(crate) fn start(&mut self, now: Time) {
        self.remaining.clear();
        let progress = &mut self.progress;
        if !progress.running {
            progress.earlier_damaged_blocks += mem::take(&mut progress.damaged_blocks);
        }
        (progress.requested, progress.running, progress.scrubbed_bytes) = (true, true, 0);
        if self.due.is_some() {
            self.due = Some(now);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.due.is_none_or(|at| cx.now < at) {
            return;
        }
        self.due = None;
        if let Some(page) = self.pages.pop() {
            return cx.submit(Job::Scrub(self.object), read_one_layer(self.object, page, true));
        }
        if self.remaining.is_empty() {
            self.begin_pass(cx);
        }
        // An operator may stop the node as soon as the pass has ended.
        if self.progress.running && cx.store.is_preparing_scrub() {
            self.due = Some(cx.now + PREPARATION_POLL_INTERVAL);
            return;
        }
        while let Some(range) = self.remaining.pop() {
            let end = *range.end();
            if let Some((object, _)) = { cx.store.objects(range).next() } {
                self.object = object;
                if let Some(next) = after(object) {
                    self.remaining.push(next..=end);
                }
                // Reading all of an object's versions also makes the store check them against its digest.
                return cx.submit(Job::Scrub(object), read_one_layer(object, BlockRange::OBJECT, false));
            }
        }
        (self.progress.running, self.due) = (false, Some(cx.now + cx.tuning.scrub_rest));
    }

    /// The scrub is either waiting for its timer or for exactly one read.
    pub(crate) fn check_invariants(&self, cx: &Context<impl BlockStore>) {
        let reads = cx.jobs().filter(|job| matches!(job, Job::Scrub(_))).count();
        assert_eq!(reads, usize::from(self.due.is_none()), "the scrub has stopped, or runs twice");
    }

    fn begin_pass(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.progress.running {
            self.progress.scrubbed_bytes = 0;
        }
        cx.store.prepare_scrub();
        let last = *whole_slot(SlotId(u32::MAX)).end();
        self.remaining = vec![ObjectId::default()..=self.object];
        if let Some(next) = after(self.object) {
            self.remaining.push(next..=last);
        }
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        resync: Option<&mut Resync>,
        object: ObjectId,
        result: StoreResult,
    ) {
        let (mut bytes, mut damaged) = (0, 0);
        if let Ok(Done::Blocks(blocks)) = result {
            (bytes, damaged) = (
                blocks.data.len() as u64,
                blocks.versions().filter(|it| it.content == Content::Damaged).count() as u64,
            );
            // Between two rejoins there is no resync. The next one compares every slot.
            if let Some(resync) = resync {
                resync.repair_damage(cx, object.slot, &blocks);
            }
            if !blocks.is_complete() {
                let with_data = blocks.iter().filter(|(_, version, _)| version.has_data());
                self.pages =
                    BlockRange::covering(with_data.map(|(block, ..)| block), cx.tuning.page_blocks).collect();
            }
        } else {
            // A read fails only if the store has lost stamps. The node then rejoins, and is filled.
            damaged += 1;
        }
        if self.progress.running {
            self.progress.scrubbed_bytes += bytes;
            self.progress.damaged_blocks += damaged;
        }
        cx.counters.scrubbed_bytes += bytes;
        let (rate, min_bytes) = if self.progress.running {
            (cx.cap().unwrap_or(u64::MAX), 0)
        } else {
            let rate_for_period = cx.store.used_bytes() / cx.tuning.scrub_period.as_secs().max(1);
            (rate_for_period.max(MIN_BYTES_PER_SECOND), u64::from(cx.tuning.page_blocks) * BLOCK_BYTES as u64)
        };
        self.due = Some(cx.now + Duration::from_micros(bytes.max(min_bytes) * 1_000_000 / rate));
    }
}

/// Each rejoin moves it round the store by the golden ratio, which leaves the shortest gaps. Random places would miss
/// some objects for many restarts.
fn starting_point(cx: &Context<impl BlockStore>) -> Option<ObjectId> {
    const GOLDEN: u16 = 40_503;
    let turn = usize::from(cx.view.drive(cx.me)?.rejoins.wrapping_mul(GOLDEN));
    let place = turn * cx.store.slots().count();
    let (slot, _) = cx.store.slots().nth(place >> u16::BITS)?;
    let objects = || cx.store.objects(whole_slot(slot)).map(|(object, _)| object);
    let within = ((place % (1 << u16::BITS)) * objects().count()) >> u16::BITS;
    objects().nth(within).or(Some(*whole_slot(slot).start()))
}
