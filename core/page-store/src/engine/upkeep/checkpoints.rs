//! Decides when a checkpoint begins, and how fast the sweep goes.
//!
//! The sweep records three bytes for each byte of other records, so the journal is about a third longer than one
//! image of the index. A huge index gets up to twice as many, since a start takes far longer for records than for images.
//! The sweep goes at most one lap for each checkpoint.

use std::io;

use paddock_store_api::Device;

use super::super::Settings;
use super::super::space::limits;
use super::super::state::{Need, State};
use crate::format::PAGE;
use crate::index::change::{self, Change};
use crate::index::sweep::{Progress, Sweep};
use crate::log::{Covered, Position};

const SWEPT_BYTES_PER_BYTE: [u64; 2] = [3, 6];
const ITEMS_PER_SWEPT_BYTE: u64 = 8 << 20;
/// How many images a checkpoint has at least, since it takes whole pages, and how many if the sweep is in a hurry.
const MIN_IMAGES: u64 = 2;
const HURRIED_IMAGES: u64 = 64;
/// The most pages that the records of one checkpoint should take.
const MAX_CHECKPOINT_PAGES: u64 = 2048;
/// A store that holds little reuses its pages once it has freed this many, and so touches little of its device.
const MIN_RETIRED_PAGES: u64 = 128;

#[derive(Debug)]
pub(crate) struct Checkpoints {
    sweep: Sweep,
    image_bytes: u16,
    checkpoint_pages: u64,
    /// What the sweep should have recorded by now, and has not.
    owed_bytes: i64,
    /// The sweep stops here until the next checkpoint begins.
    limit: Progress,
    /// The sweep hurries until a checkpoint has covered this much.
    goal: Option<Progress>,
    /// The progress that the last checkpoint began with.
    begun_at: Progress,
    covered: Position,
    is_requested: bool,
}

impl Checkpoints {
    pub(crate) fn new(sweep: Sweep, settings: &Settings) -> Self {
        Self {
            limit: sweep.progress().a_lap_later(),
            begun_at: sweep.progress(),
            sweep,
            image_bytes: settings.image_bytes,
            checkpoint_pages: settings.checkpoint_bytes / PAGE,
            owed_bytes: 0,
            goal: None,
            covered: 0,
            is_requested: false,
        }
    }

    /// Starts the log with a checkpoint. That of a new store has a whole lap.
    pub(crate) fn start(
        &mut self,
        state: &mut State,
        device: &mut dyn Device,
        entropy: u64,
    ) -> io::Result<()> {
        let is_new = self.sweep.progress() == Progress::default();
        self.owe(if is_new { u64::MAX } else { MIN_IMAGES * u64::from(self.image_bytes) });
        self.sweep(state);
        let keep_from = self.begin(state);
        let pairs = state.log.checkpoint_pages() / 2;
        let covered = state.log.start(device, entropy, keep_from, &mut state.allocator.hold_pairs(pairs))?;
        self.finish(state, covered);
        Ok(())
    }

    /// Both roots cover every record before this one.
    pub(crate) fn covered(&self) -> Position {
        self.covered
    }

    pub(crate) fn progress(&self) -> Progress {
        self.sweep.progress()
    }

    pub(crate) fn request(&mut self) {
        self.is_requested = true;
    }

    /// Has the whole journal written anew.
    pub(crate) fn request_lap(&mut self) {
        self.goal = Some(self.sweep.progress().a_lap_later());
        self.owe(HURRIED_IMAGES * u64::from(self.image_bytes));
    }

    pub(crate) fn is_in_a_hurry(&self) -> bool {
        self.goal.is_some()
    }

    /// Takes the result of a checkpoint that has ended, and says whether one has.
    pub(crate) fn poll_covered(&mut self, state: &mut State) -> bool {
        state.log.poll_covered().map(|covered| self.finish(state, covered)).is_some()
    }

    pub(crate) fn advance(&mut self, state: &mut State) {
        let (index, [least, most]) = (&state.map.index, SWEPT_BYTES_PER_BYTE);
        let ratio = ((index.object_count() + index.leaf_count()) / ITEMS_PER_SWEPT_BYTE).clamp(least, most);
        self.owe(std::mem::take(&mut state.recorded_bytes) * ratio);
        self.sweep(state);
        let free = state.allocator.free_pages();
        let share = (state.allocator.taken_pages() / 8).max(MIN_RETIRED_PAGES);
        let is_wanted = state.log.wants_checkpoint()
            || self.is_requested
            || self.is_in_a_hurry()
            || state.retired_pages > self.checkpoint_pages.min(free / 2).min(share)
            || state.retired_pages > 0 && state.is_starved
            || state.log.checkpoint_pages() > MAX_CHECKPOINT_PAGES.min(free / 4);
        if is_wanted && !state.log.is_checkpointing() {
            let keep_from = self.begin(state);
            let pairs = state.log.checkpoint_pages() / 2;
            state.log.begin_checkpoint(keep_from, &mut state.allocator.hold_pairs(pairs));
        }
    }

    fn begin(&mut self, state: &mut State) -> Position {
        (state.retired_pages, state.has_notes, self.is_requested) = (0, false, false);
        (self.begun_at, self.limit) = (self.sweep.progress(), self.sweep.progress().a_lap_later());
        self.sweep.oldest_image()
    }

    fn finish(&mut self, state: &mut State, Covered { position, freed }: Covered) {
        self.covered = position;
        freed.into_iter().for_each(|page| state.allocator.release(page..page + 1));
        self.goal.take_if(|goal| *goal <= self.begun_at);
        if self.goal.is_none() && state.log.journal_page_count() > limits::journal_pages(state) {
            self.request_lap();
        }
        let images = if self.is_in_a_hurry() { HURRIED_IMAGES } else { MIN_IMAGES };
        self.owe(images * u64::from(self.image_bytes));
    }

    fn owe(&mut self, bytes: u64) {
        self.owed_bytes = self.owed_bytes.saturating_add_unsigned(bytes);
    }

    fn sweep(&mut self, state: &mut State) {
        while self.owed_bytes > 0 {
            if self.sweep.progress() >= self.limit {
                self.owed_bytes = 0;
            } else if state.has_pages(Need::Record) {
                let (image, progress) =
                    self.sweep.next_image(&state.map.index, &state.allocator, self.image_bytes);
                let record = change::encode(&[Change::Swept(progress), image]);
                self.sweep.advance(state.log.note(&record), progress);
                // An image of free space is short, but takes its time.
                self.owed_bytes -= record.len().max(usize::from(self.image_bytes / 8)) as i64;
            } else {
                return;
            }
        }
    }
}
