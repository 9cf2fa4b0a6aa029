//! The index as it is stored: a log of its changes, in two copies.
//!
//! A checkpoint only appends, however scattered the writes were. To keep the log short, a
//! compaction copies a few living records behind each change; once it has been through them all,
//! and the sweep through all pages with [`notes`](crate::deltas), what came before its start is not needed.

use std::io;
use std::ops::{Bound, Range};

use bytes::Bytes;
use paddock_store_api::Device;
use paddock_types::{ObjectId, SlotId};
use serde::{Deserialize, Serialize};

use crate::deltas::{Found, Noted};
use crate::frame::{self, HEADER_BYTES, Key};
use crate::index::{Change, Index};
use crate::layout::{EXTENT_PAGES, Extent, PAGE, PAGE_BYTES, Place};
use crate::pages::read_pages;
use crate::space::Space;

/// Each half of an extent holds one copy of this many pages.
const COPY_PAGES: u64 = EXTENT_PAGES / 2;
const TYPICAL_RECORD_BYTES: u64 = 36;
const SLACK_PAGES: u64 = 8;
/// A compaction writes every noted table page, so the more there are, the longer it is put off.
const NOTED_PAGES_PER_SLACK_PAGE: u64 = 4;
const COPIES_PER_CHANGE: usize = 4;
const COPIES_PER_ROUND: usize = 64;
const PAGES_PER_READ: u64 = 64;

#[derive(Debug)]
pub(crate) struct Catalogue {
    key: Key,
    pub(crate) log: Log,
    /// The bodies of the pages that this round adds.
    pending: Vec<Vec<u8>>,
}

/// Where the stored pages are. Their numbers are never used again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Log {
    pages: Range<u64>,
    pub(crate) extents: Vec<Extent>,
    compaction: Option<Compaction>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Compaction {
    first_page: u64,
    next: Cursor,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Cursor {
    Assignments(Bound<SlotId>),
    Objects(Bound<ObjectId>),
    End,
}

impl Log {
    /// Where the two copies of a page lie.
    fn copies(&self, number: u64) -> [u64; 2] {
        let nth =
            usize::try_from(number / COPY_PAGES - self.pages.start / COPY_PAGES).expect("the log is short");
        let first = self.extents[nth].pages().start + number % COPY_PAGES;
        [first, first + COPY_PAGES]
    }
}

impl Catalogue {
    pub(crate) fn new(key: Key, log: Log) -> Self {
        Self { key, log, pending: Vec::new() }
    }

    /// Builds the index and finds the notes, or None if both copies of a page are bad.
    /// Adds pages to rewrite to `repairs`.
    pub(crate) fn load(
        &self,
        device: &mut dyn Device,
        repairs: &mut Vec<(u64, Bytes)>,
    ) -> io::Result<Option<(Index, Found)>> {
        let (mut index, mut notes) = (Index::default(), Found::new());
        let Range { mut start, end } = self.log.pages;
        while start < end {
            let numbers = start..end.min((start + 1).next_multiple_of(PAGES_PER_READ));
            let [first, second] =
                self.log.copies(start).map(|page| read_pages(device, page, numbers.clone().count()));
            let (first, second) = (first?, second?);
            start = numbers.end;
            for (number, copies) in numbers.zip(first.chunks(PAGE_BYTES).zip(second.chunks(PAGE_BYTES))) {
                let (key, copies) = (self.key.and(number), <[_; 2]>::from(copies));
                let Some(body) = copies.iter().find_map(|copy| key.unwrap(copy)) else { return Ok(None) };
                let Some(changes) = frame::split(body) else { return Ok(None) };
                changes.iter().for_each(|change| take_in(change, &mut index, &mut notes));
                let bad = self
                    .log
                    .copies(number)
                    .into_iter()
                    .zip(copies)
                    .filter(|(_, copy)| key.unwrap(copy).is_none());
                repairs.extend(bad.map(|(page, _)| (page, key.wrap(body))));
            }
        }
        Ok(Some((index, notes)))
    }

    /// Records a change that the index has just taken.
    pub(crate) fn record(&mut self, change: &Change, index: &Index) {
        self.append(change);
        self.compact(index, COPIES_PER_CHANGE);
    }

    pub(crate) fn pending_pages(&self) -> u64 {
        self.pending.len() as u64
    }

    /// Ends the round. Returns what to write where; once that is durable, [`Self::log`] describes it.
    pub(crate) fn freeze(
        &mut self,
        noted: &Noted,
        space: &mut Space,
        freed: &mut Vec<Place>,
    ) -> Vec<(u64, Bytes)> {
        let mut writes = Vec::new();
        for body in std::mem::take(&mut self.pending) {
            let number = self.log.pages.end;
            if number.is_multiple_of(COPY_PAGES) {
                self.log.extents.push(space.take_extent());
            }
            self.log.pages.end += 1;
            let frame = self.key.and(number).wrap(&body);
            writes.extend(self.log.copies(number).map(|page| (page, frame.clone())));
        }
        if let Some(finished) = self
            .log
            .compaction
            .take_if(|compaction| matches!(compaction.next, Cursor::End) && !noted.is_lapping())
        {
            for _ in self.log.pages.start / COPY_PAGES..finished.first_page / COPY_PAGES {
                freed.push(Place::Extent(self.log.extents.remove(0)));
            }
            self.log.pages.start = finished.first_page;
        }
        writes
    }

    /// Starts a compaction if the log is twice what it needs to be.
    pub(crate) fn begin_round(&mut self, index: &Index, noted: &mut Noted) {
        let needed = (index.objects.len() + index.assignments.len()) as u64 * TYPICAL_RECORD_BYTES / PAGE;
        let Range { start, end } = self.log.pages;
        let slack = SLACK_PAGES + noted.len() / NOTED_PAGES_PER_SLACK_PAGE;
        if self.log.compaction.is_none() && end - start > 2 * needed + slack {
            noted.begin_lap();
            self.log.compaction =
                Some(Compaction { first_page: end, next: Cursor::Assignments(Bound::Unbounded) });
            self.append(&Change::Boot(index.boot));
            self.append(&Change::Losses(index.losses.clone()));
        }
        self.compact(index, COPIES_PER_ROUND);
    }

    fn compact(&mut self, index: &Index, steps: usize) {
        for _ in 0..steps {
            let Some(compaction) = &mut self.log.compaction else { return };
            let (next, copy) = match compaction.next {
                Cursor::Assignments(from) => match index.assignments.range((from, Bound::Unbounded)).next() {
                    Some((&slot, &assignment)) => (
                        Cursor::Assignments(Bound::Excluded(slot)),
                        Some(Change::Assignment(slot, Some(assignment))),
                    ),
                    None => (Cursor::Objects(Bound::Unbounded), None),
                },
                Cursor::Objects(from) => match index.objects.range((from, Bound::Unbounded)).next() {
                    Some((&object, &record)) => {
                        (Cursor::Objects(Bound::Excluded(object)), Some(Change::Object(object, record)))
                    }
                    None => (Cursor::End, None),
                },
                Cursor::End => return,
            };
            compaction.next = next;
            copy.inspect(|copy| self.append(copy));
        }
    }

    pub(crate) fn append(&mut self, change: &Change) {
        let mut body = self.pending.pop().unwrap_or_default();
        let fitting = body.len();
        frame::append(&mut body, change);
        let overflow = (HEADER_BYTES + body.len() > PAGE_BYTES).then(|| body.split_off(fitting));
        self.pending.push(body);
        self.pending.extend(overflow);
    }
}

fn take_in(change: &Change, index: &mut Index, notes: &mut Found) {
    match *change {
        Change::Note(note) => {
            let of_page = notes.entry(note.page).or_default();
            of_page.retain(|older| older.block != note.block);
            of_page.push(note);
        }
        Change::MarkedClean(page) => _ = notes.remove(&page),
        _ => index.apply(change, &mut Vec::new()),
    }
}
