//! Says which pages are free, and chooses among them.
//!
//! A page is *free*, *taken* or *held*. The log's records say which pages are taken, so those stay taken across
//! a restart. A held page is free as far as the records go, but may not be used yet: the journal lies on it, it
//! is being written or discarded, or it is in *quarantine* because a recovery or a read may still need it.

mod bitmap;
mod word_set;

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use self::bitmap::Bitmap;
pub(crate) use self::bitmap::{WORD_PAGES, words_of};
use crate::format::Page;

/// A request for this many pages costs little more for each than a longer one.
const LONG_RUN_PAGES: u64 = 8;
/// Small writes leave this share of the device in long runs.
const PLENTY_DIVISOR: u64 = 8;
/// Data that is only put in order leaves this share, for large writes.
const SCARCE_DIVISOR: u64 = 32;

#[derive(Debug)]
pub(crate) struct Allocator {
    free: Bitmap,
    /// The words of a bitmap of the held pages, where they are not zero.
    held: FxHashMap<usize, u64>,
    held_pages: u64,
    /// Freed pages, with the position in the log of the record that freed them.
    quarantine: VecDeque<(u64, Range<Page>)>,
    /// The page after the last that data was given.
    stream: Page,
    given_pages: u64,
}

impl Allocator {
    /// `taken` has a set bit for each taken page. Those below `usable` are taken too.
    pub(crate) fn new(taken: Vec<u64>, usable: Range<Page>) -> Self {
        Self {
            free: Bitmap::from_taken(taken, usable),
            held: FxHashMap::default(),
            held_pages: 0,
            quarantine: VecDeque::new(),
            stream: 0,
            given_pages: 0,
        }
    }

    /// The size of the device, as far as it is used.
    pub(crate) fn pages(&self) -> u64 {
        self.free.pages()
    }

    pub(crate) fn free_pages(&self) -> u64 {
        self.free.count()
    }

    pub(crate) fn taken_pages(&self) -> u64 {
        self.pages() - self.free_pages() - self.held_pages
    }

    /// How many pages data has been given since the start.
    pub(crate) fn given_pages(&self) -> u64 {
        self.given_pages
    }

    pub(crate) fn grow(&mut self, pages: u64) {
        self.free.grow(pages);
    }

    pub(crate) fn is_free(&self, pages: Range<Page>) -> bool {
        pages.end <= self.pages() && words_of(pages).all(|(word, bits)| self.free.word(word) & bits == bits)
    }

    pub(crate) fn is_taken(&self, pages: Range<Page>) -> bool {
        words_of(pages).all(|(word, bits)| self.taken_word(word) & bits == bits)
    }

    /// The taken pages among 64, as the records have them.
    pub(crate) fn taken_word(&self, word: usize) -> u64 {
        self.free.used_word(word) & !self.held.get(&word).copied().unwrap_or(0)
    }

    /// Whether small writes can share requests.
    pub(crate) fn has_plenty_of_long_runs(&self) -> bool {
        self.free.count_beside_runs_of(LONG_RUN_PAGES) > self.pages() / PLENTY_DIVISOR
    }

    /// Whether this many pages can be spared, all in long runs.
    pub(crate) fn has_long_runs_for(&self, pages: u64) -> bool {
        let needed = pages * WORD_PAGES / LONG_RUN_PAGES;
        self.free.count_beside_runs_of(LONG_RUN_PAGES) > needed.max(self.pages() / SCARCE_DIVISOR)
    }

    /// Takes consecutive pages for data: at least one, and at most `wanted`. A page must be free.
    ///
    /// While most of the free space is in one piece, writes follow each other there, so that they share requests.
    /// After that they do so in long holes, while those are plentiful. In a fuller store each takes the smallest hole
    /// that fits, which leaves the large holes to large writes.
    pub(crate) fn take(&mut self, wanted: u64) -> Range<Page> {
        let shared_run = if self.free.is_mostly_contiguous() {
            Some(WORD_PAGES)
        } else {
            self.has_plenty_of_long_runs().then_some(LONG_RUN_PAGES)
        };
        let start = match shared_run {
            Some(_) if self.free.run_at(self.stream, wanted) == wanted => self.stream,
            _ => self.free.best_fit(wanted.max(shared_run.unwrap_or(0))),
        };
        let run = start..start + self.free.run_at(start, wanted);
        self.free.remove(run.clone());
        self.stream = run.end;
        self.given_pages += run.end - run.start;
        run
    }

    /// Holds two pages for the copies of some metadata, as far apart as can be. Two pages must be free.
    pub(crate) fn hold_pair(&mut self) -> [Page; 2] {
        [Bitmap::lowest, Bitmap::highest].map(|end| {
            let page = end(&self.free);
            self.hold(page..page + 1);
            page
        })
    }

    /// Gives up to this many pairs, each as it is asked for. Their first pages follow each other where they can, so that
    /// few requests read them. Each second page is as far from its first as can be.
    pub(crate) fn hold_pairs(&mut self, mut count: u64) -> impl FnMut() -> [Page; 2] {
        let mut next = 0;
        move || {
            let first = if self.is_free(next..next + 1) {
                next
            } else {
                self.free.first_fit(count.min(LONG_RUN_PAGES))
            };
            (next, count) = (first + 1, count - 1);
            let (lowest, highest) = (self.free.lowest(), self.free.highest());
            let pair = [first, if first - lowest > highest - first { lowest } else { highest }];
            pair.into_iter().for_each(|page| self.hold(page..page + 1));
            pair
        }
    }

    /// Free pages become held.
    pub(crate) fn hold(&mut self, pages: Range<Page>) {
        self.free.remove(pages.clone());
        self.mark_held(pages);
    }

    /// Held pages become taken.
    pub(crate) fn keep(&mut self, pages: Range<Page>) {
        self.held_pages -= pages.end - pages.start;
        for (word, bits) in words_of(pages) {
            let held = self.held.remove(&word).unwrap_or(0);
            assert_eq!(held & bits, bits, "a page was not held");
            if held != bits {
                self.held.insert(word, held & !bits);
            }
        }
    }

    /// Held pages become free.
    pub(crate) fn release(&mut self, pages: Range<Page>) {
        self.keep(pages.clone());
        self.free.insert(pages);
    }

    /// Taken pages go into quarantine, because the record at this position has freed them.
    pub(crate) fn retire(&mut self, position: u64, pages: Range<Page>) {
        assert!(self.is_taken(pages.clone()), "pages {pages:?} were freed twice");
        self.mark_held(pages.clone());
        self.quarantine.push_back((position, pages));
    }

    /// The position of the first record whose pages are still in quarantine.
    pub(crate) fn first_retired(&self) -> Option<u64> {
        self.quarantine.front().map(|&(position, _)| position)
    }

    /// The position of the last record whose pages are still in quarantine.
    pub(crate) fn last_retired(&self) -> Option<u64> {
        self.quarantine.back().map(|&(position, _)| position)
    }

    /// Ends the quarantine of the next pages that a record before this position has freed. They are still held.
    pub(crate) fn pop_retired(&mut self, before: u64) -> Option<Range<Page>> {
        self.quarantine.pop_front_if(|(position, _)| *position < before).map(|(_, pages)| pages)
    }

    fn mark_held(&mut self, pages: Range<Page>) {
        self.held_pages += pages.end - pages.start;
        for (word, bits) in words_of(pages) {
            *self.held.entry(word).or_default() |= bits;
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum State {
        Free,
        Taken,
        Held,
    }

    fn change(model: &mut [State], pages: Range<Page>, from: State, to: State) {
        assert!(!pages.is_empty());
        for page in pages {
            assert_eq!(std::mem::replace(&mut model[usize::try_from(page).unwrap()], to), from);
        }
    }

    #[test]
    fn no_page_is_given_out_twice_or_lost() {
        for seed in 0..200 {
            let mut random = Rng::with_seed(seed);
            let mut model = [vec![State::Taken; 5], vec![State::Free; random.usize(1..700)]].concat();
            let mut allocator = Allocator::new(Vec::new(), 5..model.len() as u64);
            let mut runs = Vec::new();
            for position in 0..400 {
                match random.u8(..10) {
                    0..4 if allocator.free_pages() > 0 => {
                        let wanted = random.choice([1, 1, 3, 16, 200]).unwrap();
                        let run = allocator.take(wanted);
                        assert!(run.end - run.start <= wanted);
                        change(&mut model, run.clone(), State::Free, State::Taken);
                        runs.push(run);
                    }
                    4 if allocator.free_pages() > 1 => {
                        for page in allocator.hold_pair() {
                            change(&mut model, page..page + 1, State::Free, State::Taken);
                            allocator.keep(page..page + 1);
                            runs.push(page..page + 1);
                        }
                    }
                    5..8 if !runs.is_empty() => {
                        let run = runs.swap_remove(random.usize(..runs.len()));
                        change(&mut model, run.clone(), State::Taken, State::Held);
                        allocator.retire(position, run);
                    }
                    8 => {
                        while let Some(run) = allocator.pop_retired(position.saturating_sub(5)) {
                            change(&mut model, run.clone(), State::Held, State::Free);
                            allocator.release(run);
                        }
                    }
                    _ => {
                        model.resize(model.len() + random.usize(..9), State::Free);
                        allocator.grow(model.len() as u64);
                    }
                }
                for (page, &state) in model.iter().enumerate() {
                    let is_taken = allocator.taken_word(page / 64) >> (page % 64) & 1 == 1;
                    let is_free = allocator.is_free(page as u64..page as u64 + 1);
                    assert_eq!((is_free, is_taken), (state == State::Free, state == State::Taken));
                }
                let count = |state| model.iter().filter(|&&it| it == state).count() as u64;
                assert_eq!(allocator.free_pages(), count(State::Free));
                assert_eq!(allocator.taken_pages(), count(State::Taken));
            }
        }
    }

    #[test]
    fn writes_follow_each_other_in_empty_space_and_fill_the_smallest_hole_in_a_full_one() {
        let mut allocator = Allocator::new(Vec::new(), 64..640);
        assert_eq!([1, 300, 275].map(|wanted| allocator.take(wanted)), [64..65, 65..365, 365..640]);

        for hole in [100..116, 200..204, 300..301] {
            allocator.retire(0, hole);
        }
        while let Some(hole) = allocator.pop_retired(1) {
            allocator.release(hole);
        }
        assert_eq!([1, 3, 40].map(|wanted| allocator.take(wanted)), [300..301, 200..203, 100..116]);
    }

    #[test]
    fn small_writes_share_long_holes_while_those_are_plentiful() {
        // Each word has a hole of one page, and one of sixteen.
        let mut allocator = Allocator::new(vec![!(1 | 0xFFFF << 32); 10], 64..640);
        assert!((0..16).map(|_| allocator.take(1).start).eq(96..112));
        assert_eq!((0..54).map(|_| allocator.take(1).start).min(), Some(64));
        assert_eq!([(); 4].map(|()| allocator.take(16).count()), [16; 4]);
    }

    #[test]
    fn the_copies_of_metadata_lie_apart() {
        let mut allocator = Allocator::new(vec![!2, 0], 1..128);
        let pairs = std::iter::repeat_with(allocator.hold_pairs(2));
        assert!(pairs.take(2).eq([[64, 127], [65, 1]]));
        assert_eq!(Allocator::new(Vec::new(), 10..1000).hold_pair(), [10, 999]);
    }
}
