//! Builds the index, the bitmap and the sweep from the log's records.

use std::ops::Range;

use paddock_store_api::OpenError;
use paddock_types::{DigestKey, ObjectIndex, Version};

use super::Index;
use super::change::{self, Change, run};
use super::sweep::Sweep;
use crate::allocator::{WORD_PAGES, words_of};
use crate::format::Page;
use crate::log::{Position, Replay};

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
}

impl Replayed {
    pub(crate) fn new(key: DigestKey, max_pages: u64) -> Self {
        let (index, sweep) = Default::default();
        Self { index, sweep, taken: Vec::new(), retired: Vec::new(), key, max_pages }
    }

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
        for change in change::decode(record).ok_or(OpenError::Inconsistent)? {
            self.index.apply(&change);
            match change {
                Change::Take(first, count) => {
                    words_of(run(first, count)).for_each(|(word, bits)| self.set_bits(word, bits, bits));
                }
                Change::Free(first, count) => {
                    words_of(run(first, count)).for_each(|(word, bits)| self.set_bits(word, bits, 0));
                    self.retired.extend(is_from_ring.then(|| run(first, count)));
                }
                Change::Bitmap { first_word, words, bytes } => {
                    let mut bytes = bytes.to_vec();
                    bytes.resize(usize::from(words) * 8, 0);
                    for (word, &bits) in (first_word..).zip(bytes.as_chunks().0) {
                        self.set_bits(word, u64::MAX, u64::from_le_bytes(bits));
                    }
                }
                Change::Swept(progress) => self.sweep.advance(at, progress),
                _ => {}
            }
        }
        Ok(())
    }

    fn data(&self, record: &[u8]) -> Result<Vec<(Page, Self::Tag)>, OpenError> {
        let changes = change::decode(record).ok_or(OpenError::Inconsistent)?;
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
