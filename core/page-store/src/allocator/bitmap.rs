//! A set of pages in which a run of any length is quickly found.
//!
//! Each word of 64 pages is filed under the length of its longest run, rounded down to a power of two.

use std::ops::Range;

use super::word_set::WordSet;
use crate::format::Page;

pub(crate) const WORD_PAGES: u64 = 64;
/// Runs of at least 1, 2, 4 and so on up to 64 pages.
const CLASSES: usize = 7;
const WHOLE: usize = CLASSES - 1;

#[derive(Debug, Default)]
pub(super) struct Bitmap {
    words: Vec<u64>,
    pages: u64,
    count: u64,
    /// The pages in the words of each class.
    counts: [u64; CLASSES],
    /// The words of each class.
    classes: [WordSet; CLASSES],
}

impl Bitmap {
    /// The usable pages whose bits are clear in `taken`.
    pub(super) fn from_taken(mut taken: Vec<u64>, usable: Range<Page>) -> Self {
        taken.resize(word_of(usable.end.next_multiple_of(WORD_PAGES)), 0);
        let all = taken.len() as u64 * WORD_PAGES;
        for (word, bits) in words_of(0..usable.start.min(all)).chain(words_of(usable.end..all)) {
            taken[word] |= bits;
        }
        let mut bitmap = Self { words: taken, pages: usable.end, ..Self::default() };
        bitmap.classes.iter_mut().for_each(|class| class.grow(bitmap.words.len()));
        for word in 0..bitmap.words.len() {
            let taken = std::mem::take(&mut bitmap.words[word]);
            bitmap.set(word, !taken);
        }
        bitmap
    }

    pub(super) fn pages(&self) -> u64 {
        self.pages
    }

    pub(super) fn count(&self) -> u64 {
        self.count
    }

    pub(super) fn word(&self, word: usize) -> u64 {
        self.words.get(word).copied().unwrap_or(0)
    }

    /// The pages of the word that exist, and are not in the set.
    pub(super) fn used_word(&self, word: usize) -> u64 {
        let existing = self.pages.saturating_sub(word as u64 * WORD_PAGES).min(WORD_PAGES);
        !self.word(word) & low_bits(existing)
    }

    /// Whether three quarters of the pages are in whole words.
    pub(super) fn is_mostly_contiguous(&self) -> bool {
        self.counts[WHOLE] * 4 > self.count * 3
    }

    /// The pages of the words that have a run of this length, which is a power of two.
    pub(super) fn count_beside_runs_of(&self, length: u64) -> u64 {
        self.counts[length.ilog2() as usize..].iter().sum()
    }

    pub(super) fn grow(&mut self, pages: u64) {
        self.words.resize(word_of(pages.next_multiple_of(WORD_PAGES)), 0);
        self.classes.iter_mut().for_each(|class| class.grow(self.words.len()));
        let old = std::mem::replace(&mut self.pages, pages);
        self.insert(old..pages);
    }

    pub(super) fn insert(&mut self, pages: Range<Page>) {
        for (word, bits) in words_of(pages) {
            assert_eq!(self.words[word] & bits, 0, "a page is free already");
            self.set(word, self.words[word] | bits);
        }
    }

    pub(super) fn remove(&mut self, pages: Range<Page>) {
        for (word, bits) in words_of(pages) {
            assert_eq!(self.words[word] & bits, bits, "a page is not free");
            self.set(word, self.words[word] & !bits);
        }
    }

    /// How many pages follow each other from this one on, up to `most`.
    pub(super) fn run_at(&self, start: Page, most: u64) -> u64 {
        let gap = words_of(start..start + most).find_map(|(word, bits)| {
            let missing = bits & !self.word(word);
            (missing != 0).then(|| first_page(word, missing))
        });
        gap.map_or(most, |gap| gap - start)
    }

    /// The start of the lowest run in the smallest class that is sure to fit, or else in the largest class.
    pub(super) fn best_fit(&self, wanted: u64) -> Page {
        let fits = class_for(wanted);
        let (class, word) = (fits..CLASSES)
            .chain((0..fits).rev())
            .find_map(|class| Some((class, self.classes[class].first()?)))
            .expect("a page is free");
        first_page(word, (0..class).fold(self.words[word], doubled))
    }

    /// The start of the lowest run that is sure to fit, or else of the [best](Self::best_fit).
    pub(super) fn first_fit(&self, wanted: u64) -> Page {
        let fits = class_for(wanted);
        match self.classes[fits..].iter().filter_map(WordSet::first).min() {
            Some(word) => first_page(word, (0..fits).fold(self.words[word], doubled)),
            None => self.best_fit(wanted),
        }
    }

    pub(super) fn lowest(&self) -> Page {
        self.first_fit(1)
    }

    pub(super) fn highest(&self) -> Page {
        let word = self.classes.iter().filter_map(WordSet::last).max().expect("a page is free");
        word as u64 * WORD_PAGES + u64::from(self.words[word].ilog2())
    }

    #[inline(always)]
    fn set(&mut self, word: usize, bits: u64) {
        let old = std::mem::replace(&mut self.words[word], bits);
        self.count = self.count + u64::from(bits.count_ones()) - u64::from(old.count_ones());
        let (from, to) = (class_of(old), class_of(bits));
        self.counts[from.unwrap_or(0)] -= u64::from(old.count_ones());
        self.counts[to.unwrap_or(0)] += u64::from(bits.count_ones());
        for class in [from, to].into_iter().flatten().filter(|_| from != to) {
            self.classes[class].toggle(word);
        }
    }
}

/// Each word that the pages touch, with their bits in it.
pub(crate) fn words_of(pages: Range<Page>) -> impl Iterator<Item = (usize, u64)> {
    let end = if pages.is_empty() { 0 } else { word_of(pages.end - 1) + 1 };
    (word_of(pages.start)..end).map(move |word| {
        let below = |page: Page| low_bits(page.saturating_sub(word as u64 * WORD_PAGES).min(WORD_PAGES));
        (word, below(pages.end) & !below(pages.start))
    })
}

fn word_of(page: Page) -> usize {
    usize::try_from(page / WORD_PAGES).expect("the bitmap fits memory")
}

fn first_page(word: usize, bits: u64) -> Page {
    word as u64 * WORD_PAGES + u64::from(bits.trailing_zeros())
}

fn low_bits(count: u64) -> u64 {
    if count == 0 { 0 } else { u64::MAX >> (WORD_PAGES - count) }
}

/// Turns the starts of runs of `2^step` pages into the starts of runs twice as long.
fn doubled(starts: u64, step: usize) -> u64 {
    starts & starts >> (1 << step)
}

/// The smallest class that is sure to have room for so many pages, or else the largest.
fn class_for(pages: u64) -> usize {
    pages.min(WORD_PAGES).next_power_of_two().ilog2() as usize
}

fn class_of(bits: u64) -> Option<usize> {
    let (mut starts, mut class) = (bits, 0);
    for step in 0..WHOLE {
        starts = doubled(starts, step);
        class += usize::from(starts != 0);
    }
    (bits != 0).then_some(class)
}
