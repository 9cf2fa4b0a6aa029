//! The manifest: the index in its stored form, as a log of changes in two copies.
//!
//! A checkpoint only appends to the manifest, however scattered the writes were. To keep the manifest short,
//! a compaction appends copies of a few live records after each change. Once it has copied every record, and
//! every page with [`deltas`](crate::old::store::deltas) has been flushed, the pages from before the compaction are
//! freed.
//!
//! Only recovery reads the manifest, so its corruption would go unnoticed until then. A scrub therefore has it
//! rewritten from memory, by a compaction that does not wait for changes.

use std::ops::{Bound, Range};

use crate::old::types::{ObjectId, SlotId};
use bytes::Bytes;
use paddock_store_api::{Device, OpenError};
use serde::{Deserialize, Serialize};

use crate::old::store::deltas::FoundDeltas;
use crate::old::store::frame::{self, HEADER_BYTES};
use crate::old::store::index::{Change, Index};
use crate::old::store::keys::Key;
use crate::old::store::layout::{EXTENT_PAGES, Extent, PAGE_BYTES};
use crate::old::store::pages::read_pages;
use crate::old::store::validate::{Validator, require};

/// Each half of an extent holds one copy of this many pages.
const COPY_PAGES: u64 = EXTENT_PAGES / 2;
const COPIES_PER_CHANGE: usize = 4;
const PAGES_PER_READ: u64 = 64;

#[derive(Debug)]
pub(crate) struct Manifest {
    key: Key,
    pub(crate) location: ManifestLocation,
    /// The bodies of the pages that this segment adds.
    pending: Vec<Vec<u8>>,
    /// The pages before this one are older than the last scrub.
    rewrite_before: u64,
}

/// Where the manifest's pages are stored. Page numbers are never reused.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ManifestLocation {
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

impl ManifestLocation {
    /// Whether it has just the extents that its pages need, and its compaction began among those pages.
    pub(crate) fn is_valid(&self) -> bool {
        let Range { start, end } = self.pages;
        start <= end
            && end.div_ceil(COPY_PAGES) - start / COPY_PAGES == self.extents.len() as u64
            && self.compaction.is_none_or(|compaction| (start..=end).contains(&compaction.first_page))
    }

    /// Where the two copies of a page lie.
    fn copies(&self, number: u64) -> [u64; 2] {
        let nth = usize::try_from(number / COPY_PAGES - self.pages.start / COPY_PAGES)
            .expect("the manifest is short");
        let first = self.extents[nth].pages().start + number % COPY_PAGES;
        [first, first + COPY_PAGES]
    }
}

impl Manifest {
    pub(crate) fn new(key: Key, location: ManifestLocation) -> Self {
        Self { key, location, pending: Vec::new(), rewrite_before: 0 }
    }

    /// Builds the index and finds the deltas, unless both copies of a page are bad. Adds pages to rewrite to
    /// `repairs`.
    pub(crate) fn load(
        &self,
        device: &mut dyn Device,
        validator: &Validator,
        repairs: &mut Vec<(u64, Bytes)>,
    ) -> Result<(Index, FoundDeltas), OpenError> {
        let (mut index, mut deltas) = (Index::default(), FoundDeltas::new());
        let Range { mut start, end } = self.location.pages;
        while start < end {
            let numbers = start..end.min((start + 1).next_multiple_of(PAGES_PER_READ));
            let [first, second] =
                self.location.copies(start).map(|page| read_pages(device, page, numbers.clone().count()));
            let (first, second) = (first?, second?);
            start = numbers.end;
            for (number, copies) in numbers.zip(first.chunks(PAGE_BYTES).zip(second.chunks(PAGE_BYTES))) {
                let (key, copies) = (self.key.and(number), <[_; 2]>::from(copies));
                let body = copies.iter().find_map(|copy| key.unwrap(copy)).ok_or(OpenError::Unrecoverable)?;
                let changes = frame::split(body).ok_or(OpenError::Inconsistent)?;
                for change in &changes {
                    require(validator.change(change))?;
                    load_change(change, &mut index, &mut deltas);
                }
                let bad = self
                    .location
                    .copies(number)
                    .into_iter()
                    .zip(copies)
                    .filter(|(_, copy)| key.unwrap(copy).is_none());
                repairs.extend(bad.map(|(page, _)| (page, key.wrap(body))));
            }
        }
        Ok((index, deltas))
    }

    /// Records a change that the index has just taken.
    pub(crate) fn record(&mut self, change: &Change, index: &Index) {
        self.append(change);
        self.compact(index, COPIES_PER_CHANGE);
    }

    fn compact(&mut self, index: &Index, steps: usize) {
        for _ in 0..steps {
            let Some(compaction) = &mut self.location.compaction else { return };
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
            if let Some(copy) = copy {
                self.append(&copy);
            }
        }
    }

    pub(crate) fn append(&mut self, change: &Change) {
        let mut body = self.pending.pop().unwrap_or_default();
        let fitting = body.len();
        frame::append(&mut body, change);
        let overflow = (HEADER_BYTES + body.len() > PAGE_BYTES).then(|| body.split_off(fitting));
        self.pending.push(body);
        if let Some(overflow) = overflow {
            self.pending.push(overflow);
        }
    }
}

fn load_change(change: &Change, index: &mut Index, deltas: &mut FoundDeltas) {
    match *change {
        Change::Delta(delta) => {
            let of_page = deltas.entry(delta.page).or_default();
            of_page.retain(|older| older.block != delta.block);
            of_page.push(delta);
        }
        Change::DeltasFlushed(page) => _ = deltas.remove(&page),
        _ => index.apply(change, &mut Vec::new()),
    }
}
