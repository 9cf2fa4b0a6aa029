//! Builds the index, the bitmap and the sweep from the log's records.
//!
//! A full drive's journal has millions of small changes, and in its order each would wait for memory many times. So the
//! replay skips those that a later image covers, and applies the others slot by slot.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Range, RangeInclusive};

use paddock_store_api::OpenError;
use paddock_types::{DigestKey, ObjectIndex, SlotId, Version};

use super::Index;
use super::change::{self, Change, run};
use super::leaf::Leaf;
use super::sweep::{Cursor, Progress, Sweep};
use crate::allocator::{WORD_PAGES, words_of};
use crate::format::Page;
use crate::log::{Position, Replay};

/// The most memory for the changes that wait for their slot's turn.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// Words of the bitmap change this many at a time, so that the processor fetches them side by side.
const BATCH_WORDS: usize = 1024;
const LAST_SLOT: SlotId = SlotId(u32::MAX);

/// Its fields are right only after [`Self::finish`].
#[derive(Debug)]
pub(crate) struct Replayed {
    pub(crate) index: Index,
    pub(crate) sweep: Sweep,
    /// A set bit for each taken page.
    pub(crate) taken: Vec<u64>,
    /// What the commits in the ring have freed. The roots still need those pages.
    pub(crate) retired: Vec<Range<Page>>,
    key: DigestKey,
    /// The bitmap ends here, whatever the records say.
    max_pages: u64,
    /// The journal's images reach at least this far, since it gives one up only a lap later.
    promised: Progress,
    /// Encoded changes that have yet to be applied.
    waiting: BTreeMap<SlotId, Vec<u8>>,
    waiting_bytes: usize,
    /// The arguments of calls to [`Self::set_bits`] that have yet to be made.
    waiting_words: Vec<(usize, u64, u64)>,
}

impl Replayed {
    pub(crate) fn new(key: DigestKey, max_pages: u64) -> Self {
        let (index, sweep, taken, retired, promised, waiting, waiting_words) = Default::default();
        Self {
            index,
            sweep,
            taken,
            retired,
            key,
            max_pages,
            promised,
            waiting,
            waiting_bytes: 0,
            waiting_words,
        }
    }

    /// Applies all that still waits.
    pub(crate) fn finish(&mut self) -> Result<(), OpenError> {
        self.settle(SlotId(0)..=LAST_SLOT);
        self.settle_words();
        if self.sweep.progress() < self.promised { Err(OpenError::Inconsistent) } else { Ok(()) }
    }

    fn take(&mut self, change: Change, bytes: &[u8]) {
        let (slot, places) = match change {
            Change::Object(id, _) => (id.slot, [Cursor::Objects(id); 2]),
            Change::Drop(first, last) if first.slot == last.slot => {
                (first.slot, [first, last].map(Cursor::Objects))
            }
            Change::Delta(key, _) | Change::Flushed(key) => (key.slot(), [Cursor::Deltas(key); 2]),
            // Flushes go round the keys, so they are in a good order already.
            Change::Leaves(ref image) => {
                if !image.to.is_some_and(|to| self.is_covered_later([image.from, to].map(Cursor::Leaves))) {
                    self.apply_now(change);
                }
                return;
            }
            _ => return self.apply_now(change),
        };
        if !self.is_covered_later(places) {
            self.waiting.entry(slot).or_default().extend_from_slice(bytes);
            self.waiting_bytes += bytes.len();
        }
        if self.waiting_bytes > MAX_WAITING_BYTES {
            self.settle(SlotId(0)..=LAST_SLOT);
        }
    }

    fn is_covered_later(&self, places: [Cursor; 2]) -> bool {
        self.sweep.progress().passes(places, self.promised)
    }

    /// An image may overtake changes that wait, since the last of those says what it does. But it must not overtake a
    /// drop, as later changes to some of the dropped objects may have been skipped.
    fn apply_now(&mut self, mut change: Change) {
        match change {
            Change::Take(first, count) => self.set_pages(run(first, count), u64::MAX),
            Change::Free(first, count) => self.set_pages(run(first, count), 0),
            Change::Bitmap { first_word, words, ref bytes } => {
                let mut bytes = bytes.to_vec();
                bytes.resize(usize::from(words) * 8, 0);
                for (word, &bits) in (first_word..).zip(bytes.as_chunks().0) {
                    self.set_bits(word, u64::MAX, u64::from_le_bytes(bits));
                }
            }
            Change::Drop(first, last) => self.settle(first.slot..=last.slot),
            Change::Objects(ref image) => {
                self.settle(image.from.slot..=image.to.map_or(LAST_SLOT, |to| to.slot))
            }
            Change::Leaves(ref mut image) => image.clear_field(Leaf::SCRUB_FIELD),
            _ => {}
        }
        self.index.apply(&change);
    }

    fn set_pages(&mut self, pages: Range<Page>, bits: u64) {
        for (word, mask) in words_of(pages) {
            if !self.is_covered_later([Cursor::Bitmap(word); 2]) {
                self.waiting_words.push((word, mask, mask & bits));
            }
        }
        if self.waiting_words.len() >= BATCH_WORDS {
            self.settle_words();
        }
    }

    fn settle(&mut self, slots: RangeInclusive<SlotId>) {
        for (_, changes) in self.waiting.extract_if(slots, |_, _| true) {
            self.waiting_bytes -= changes.len();
            let mut rest = &changes[..];
            while !rest.is_empty() {
                let change;
                (change, rest) = postcard::take_from_bytes(rest).expect("it has been decoded before");
                self.index.apply(&change);
            }
        }
    }

    fn settle_words(&mut self) {
        mem::take(&mut self.waiting_words)
            .into_iter()
            .for_each(|(word, mask, bits)| self.set_bits(word, mask, bits));
    }

    #[inline]
    fn set_bits(&mut self, word: usize, mask: u64, bits: u64) {
        if word >= self.taken.len() && bits != 0 && word as u64 * WORD_PAGES < self.max_pages {
            self.taken.resize(word + 1, 0);
        }
        if let Some(word) = self.taken.get_mut(word) {
            *word = *word & !mask | bits;
        }
    }
}

impl Replay for Replayed {
    type Tag = (ObjectIndex, u16, Version);

    fn apply(&mut self, at: Position, record: &[u8], is_from_ring: bool) -> Result<(), OpenError> {
        let mut swept = None;
        let each = |change: Change, bytes: &[u8]| match (swept.take(), &change) {
            (_, &Change::Swept(progress)) => swept = Some(progress),
            (Some(progress), image) => {
                // A journal that has given up no image yet promises nothing.
                let before = progress.before(image).filter(|&before| before != Progress::default());
                if let Some(before) = before.filter(|_| self.sweep.progress() == Progress::default()) {
                    self.promised = before.a_lap_later();
                }
                self.sweep.advance(at, progress);
                self.apply_now(change);
            }
            (None, &Change::Free(first, count)) => {
                self.retired.extend(is_from_ring.then(|| run(first, count)));
                self.apply_now(change);
            }
            (None, _) => self.take(change, bytes),
        };
        change::decode(record, each).ok_or(OpenError::Inconsistent)
    }

    fn data(&self, record: &[u8]) -> Result<Vec<(Page, Self::Tag)>, OpenError> {
        let mut changes = Vec::new();
        change::decode(record, |change, _| changes.push(change)).ok_or(OpenError::Inconsistent)?;
        let is_taken = |page: &Page| {
            changes.iter().any(|it| matches!(*it, Change::Take(first, n) if run(first, n).contains(page)))
        };
        let mut written = Vec::new();
        for change in &changes {
            let Change::Delta(key, delta) = change else { continue };
            for (block, entry) in key.blocks().iter().zip(delta.entries()) {
                let entry = entry.unwrap_or_default();
                written
                    .extend(entry.page.filter(is_taken).map(|page| (page, (key.index, block, entry.stored))));
            }
        }
        Ok(written)
    }

    fn matches(&self, &(index, block, version): &Self::Tag, page: &[u8]) -> bool {
        version.names(self.key, index, block, page)
    }
}
