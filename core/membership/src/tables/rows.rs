//! A map from slots to their holders, which every request reads and every node keeps whole.
//!
//! Rows lie in pages of one size, and pages in books, so a lookup is three steps. A change copies the pages
//! that it touches and shares the rest, and the allocator can reuse each old page for the next copy, so the
//! heap does not fragment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, iter, ptr};

use paddock_placement::SLOT_COUNT;
use paddock_types::{Epoch, NodeId, SlotId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its reference counts a page fits 512 bytes. Were it larger, one entry that creates many disks or moves
/// many slots would copy most of the table, and the heap would stay as large as both copies.
const PAGE_ROWS: usize = 12;
const BOOK_PAGES: usize = 62;
const BOOKS: usize = (SLOT_COUNT as usize).div_ceil(PAGE_ROWS * BOOK_PAGES);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Rows {
    /// A book or a page that would be empty is absent.
    books: Arc<[Option<Arc<Book>>; BOOKS]>,
    len: usize,
}

type Book = [Option<Arc<Page>>; BOOK_PAGES];
type Page = [Row; PAGE_ROWS];

/// The default row stands for a slot that is not in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Row {
    /// How many lineages use the slot.
    pub(super) users: u32,
    pub(super) nodes: [NodeId; 3],
    pub(super) tenures: [Epoch; 3],
}

impl Default for Rows {
    fn default() -> Self {
        Self { books: Arc::new([const { None }; BOOKS]), len: 0 }
    }
}

impl Rows {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, slot: SlotId) -> Option<&Row> {
        Some(&self.page(slot)?[slot.0 as usize % PAGE_ROWS]).filter(|row| row.users > 0)
    }

    /// A row with no users is removed.
    pub(super) fn set(&mut self, slot: SlotId, row: Row) {
        let (book, page, place) = locate(slot);
        let book = &mut Arc::make_mut(&mut self.books)[book];
        let pages = Arc::make_mut(book.get_or_insert_with(|| Arc::new([const { None }; BOOK_PAGES])));
        let rows = Arc::make_mut(pages[page].get_or_insert_default());
        self.len = self.len + usize::from(row.users > 0) - usize::from(rows[place].users > 0);
        rows[place] = row;
        if row.users == 0 {
            rows[place] = Row::default();
            pages[page].take_if(|rows| rows.iter().all(|row| row.users == 0));
            book.take_if(|pages| pages.iter().all(Option::is_none));
        }
    }

    pub(super) fn starting_at(&self, slot: SlotId) -> impl Iterator<Item = (SlotId, &Row)> {
        let pages = present(&self.books[..])
            .skip_while(move |&(book, _)| book < locate(slot).0)
            .flat_map(|(book, pages)| present(pages).map(move |(page, rows)| (first_slot(book, page), rows)));
        let rows = pages.flat_map(|(first, rows)| iter::zip(slots_from(first), rows));
        rows.filter(move |&(other, row)| row.users > 0 && other >= slot)
    }

    /// The slots of the pages that differ, in order. Shared parts of the two maps are skipped unread.
    pub(super) fn near_changes_since(&self, earlier: &Self) -> impl Iterator<Item = SlotId> {
        let book = |rows: &Self, book: usize| rows.books[book].as_ref().map(Arc::as_ptr);
        let page = |rows: &Self, first| rows.page(first).map(ptr::from_ref);
        let firsts =
            (0..BOOKS).filter(move |&each| book(self, each) != book(earlier, each)).flat_map(pages_of);
        firsts.filter(move |&first| page(self, first) != page(earlier, first)).flat_map(slots_from)
    }

    fn page(&self, slot: SlotId) -> Option<&Page> {
        let (book, page, _) = locate(slot);
        self.books.get(book)?.as_ref()?[page].as_deref()
    }
}

/// The slot's book, its page in that, and its place on the page.
fn locate(slot: SlotId) -> (usize, usize, usize) {
    let page = slot.0 as usize / PAGE_ROWS;
    (page / BOOK_PAGES, page % BOOK_PAGES, slot.0 as usize % PAGE_ROWS)
}

fn first_slot(book: usize, page: usize) -> SlotId {
    SlotId(((book * BOOK_PAGES + page) * PAGE_ROWS).try_into().expect("slots have 18 bits"))
}

/// The first slot of each.
fn pages_of(book: usize) -> impl Iterator<Item = SlotId> {
    (0..BOOK_PAGES).map(move |page| first_slot(book, page))
}

fn present<T>(parts: &[Option<Arc<T>>]) -> impl Iterator<Item = (usize, &T)> {
    parts.iter().enumerate().filter_map(|(place, part)| Some((place, part.as_deref()?)))
}

fn slots_from(first: SlotId) -> impl Iterator<Item = SlotId> {
    (first.0..).take(PAGE_ROWS).map(SlotId)
}

/// A row in a snapshot, made of small numbers because those encode in few bytes.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of nodes in order of first mention.
    nodes: [usize; 3],
    first_mentions: Vec<NodeId>,
    tenures: [Epoch; 3],
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        let (mut places, mut next) = (BTreeMap::new(), 0);
        for (slot, &Row { users, nodes, tenures }) in self.starting_at(SlotId(0)) {
            let mut first_mentions = Vec::new();
            let nodes = nodes.map(|node| {
                let place = places.len();
                *places.entry(node).or_insert_with(|| {
                    first_mentions.push(node);
                    place
                })
            });
            rows.serialize_element(&PackedRow { gap: slot.0 - next, users, nodes, first_mentions, tenures })?;
            next = slot.0 + 1;
        }
        rows.end()
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Rows {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rows of slots")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        let (mut mentioned, mut next) = (Vec::new(), 0);
        while let Some(PackedRow { gap, users, nodes, first_mentions, tenures }) = rows.next_element()? {
            mentioned.extend(first_mentions);
            let slot = SlotId(gap.saturating_add(next));
            if slot.0 >= SLOT_COUNT || users == 0 || nodes.iter().any(|&place| place >= mentioned.len()) {
                return Err(de::Error::custom("a row of the slot table is out of range"));
            }
            self.set(slot, Row { users, nodes: nodes.map(|place| mentioned[place]), tenures });
            next = slot.0 + 1;
        }
        Ok(self)
    }
}
