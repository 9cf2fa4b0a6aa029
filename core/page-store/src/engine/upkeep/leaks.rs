//! Finds and frees the pages that only a lost leaf named.
//!
//! Every taken page begins as a suspect. The search then visits every object, and clears the pages that it names.

use std::ops::Range;

use paddock_types::{BlockRange, ObjectId};

use super::super::state::{Cause, State};
use crate::allocator::{WORD_PAGES, words_of};
use crate::format::Page;
use crate::index::ALL_OBJECTS;
use crate::index::cache::Obstacle;
use crate::index::change::{Change, run, runs};

/// The most pages that one record frees.
const MAX_FREED_PAGES: usize = 4096;
/// How many objects are visited between two commits.
const OBJECTS_PER_STEP: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct LeakSearch {
    /// How many pages the last search has left. No other begins while that number stands.
    unfound: u64,
}

#[derive(Debug)]
pub(crate) struct Suspects {
    words: Vec<u64>,
    /// The first object that has not been visited, if there is one.
    next: Option<ObjectId>,
}

impl Suspects {
    /// A page that a change frees is no suspect. Nor is one that it names, which may have moved to a visited object.
    pub(crate) fn observe(&mut self, change: &Change) {
        match change {
            &Change::Free(first, count) => self.clear(run(first, count)),
            Change::Delta(_, delta) => {
                delta
                    .entries()
                    .iter()
                    .flatten()
                    .flat_map(|it| it.page)
                    .for_each(|page| self.clear(page..page + 1));
            }
            _ => {}
        }
    }

    fn new(state: &State) -> Self {
        let words = words_of(0..state.allocator.pages()).map(|(word, _)| state.allocator.taken_word(word));
        let mut suspects = Self { words: words.collect(), next: Some(ObjectId::default()) };
        suspects.clear(0..state.superblock.first_free_page());
        state.map.index.leaf_pages().for_each(|page| suspects.clear(page..page + 1));
        suspects
    }

    fn clear(&mut self, pages: Range<Page>) {
        for (word, bits) in words_of(pages) {
            if let Some(word) = self.words.get_mut(word) {
                *word &= !bits;
            }
        }
    }

    fn pages(&self) -> impl Iterator<Item = Page> {
        let words = (0..).zip(&self.words).filter(|&(_, &bits)| bits != 0);
        words.flat_map(|(word, bits)| {
            (0..WORD_PAGES).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| word * WORD_PAGES + bit)
        })
    }
}

impl LeakSearch {
    /// Lets a search that an unreadable leaf has ended begin again.
    pub(crate) fn retry(&mut self) {
        self.unfound = 0;
    }

    pub(crate) fn advance(&mut self, state: &mut State) {
        if state.suspects.is_none() {
            if !state.map.index.untidy().is_empty() || state.leaked_pages() == self.unfound {
                return;
            }
            state.suspects = Some(Suspects::new(state));
        }
        // Each step ends in a read or a commit, whose end brings the next.
        if !state.has_room() {
            return;
        }
        let freed = match visit(state) {
            Err(Obstacle::Loading) => return,
            Err(Obstacle::Unreadable) => Vec::new(),
            Ok(Some(pages)) => pages,
            Ok(None) => {
                state.commit(Cause::Upkeep, BlockRange::OBJECT, Vec::new());
                return;
            }
        };
        if freed.is_empty() {
            (state.suspects, self.unfound) = (None, state.leaked_pages());
        } else {
            let changes = runs(&freed).map(|(first, count)| Change::Free(first, count)).collect();
            state.commit(Cause::Upkeep, BlockRange::OBJECT, changes);
        }
    }
}

/// Visits some more objects. Once it has visited all, it returns some of the leaked pages.
fn visit(state: &mut State) -> Result<Option<Vec<Page>>, Obstacle> {
    let suspects = state.suspects.as_mut().expect("a search is under way");
    for _ in 0..OBJECTS_PER_STEP {
        let mut objects =
            suspects.next.into_iter().flat_map(|next| state.map.index.objects(next..=*ALL_OBJECTS.end()));
        let (object, next) = (objects.next(), objects.next().map(|(id, _)| id));
        drop(objects);
        let Some(object) = object else {
            suspects.next = None;
            return Ok(Some(suspects.pages().take(MAX_FREED_PAGES).collect()));
        };
        let lookup = state.map.entries(object, BlockRange::OBJECT);
        lookup.obstacle.map_or(Ok(()), Err)?;
        lookup.iter().filter_map(|entry| entry.page).for_each(|page| suspects.clear(page..page + 1));
        suspects.next = next;
    }
    Ok(None)
}
