//! The log's space, in segments of 16 MiB. Segment zero holds only the label.
//!
//! ```text
//! | title | data, frame | data, frame | ... | summary: the items of all its frames again |
//! ```

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use paddock_types::{Epoch, ObjectId, SlotId, StoreId, Version};
use serde::{Deserialize, Serialize};

use crate::Action;
use crate::frame::{Key, Kind};

pub(super) const SEGMENT_PAGES: u32 = 4096;
pub(super) const SUMMARY_PAGES: u32 = 64;
pub(super) const SUMMARY_AT: u32 = SEGMENT_PAGES - SUMMARY_PAGES;

#[derive(Debug)]
pub(super) struct Segments {
    pub(super) key: Key,
    pub(super) all: Vec<Segment>,
    pub(super) free: BTreeSet<u32>,
    /// The entries that live in all of them.
    pub(super) live: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Segment {
    /// None if it is free.
    pub(super) title: Option<Title>,
    pub(super) live: u32,
    pub(super) readers: u32,
    /// It has its summary, and the cleaner has not chosen it yet.
    pub(super) cleanable: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Title {
    /// Its place in the log.
    pub(super) serial: u64,
    /// Differs from start to start, so that the remains of a torn commit never pass for a new one.
    pub(super) nonce: u64,
}

/// A segment's serial, and an item's number in it.
pub(super) type Position = (u64, u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// `page` counts from the segment's start, and is zero for a block without data.
    Block {
        object: ObjectId,
        block: u16,
        version: Version,
        checksum: u32,
        page: u32,
    },
    /// Voids the objects' earlier items. It keeps its position when the cleaner moves it.
    Remove {
        objects: RangeInclusive<ObjectId>,
        at: Position,
    },
    Tenure(SlotId, Option<Epoch>),
    /// Ends every commit.
    Mark(Epoch, u64),
}

pub(super) fn first_page(segment: u32) -> u64 {
    u64::from(segment * SEGMENT_PAGES)
}

impl Segments {
    pub(super) fn new(store: StoreId) -> Self {
        Self {
            key: Key::new(store, Kind::Commit),
            all: vec![Segment::default()],
            free: BTreeSet::new(),
            live: 0,
        }
    }

    pub(super) fn get(&mut self, segment: u32) -> &mut Segment {
        &mut self.all[segment as usize]
    }

    pub(super) fn in_use(&self) -> u64 {
        (self.all.len() - 1 - self.free.len()) as u64
    }

    pub(super) fn take(&mut self, title: Title) -> u32 {
        let unread = self.free.iter().copied().find(|&segment| self.all[segment as usize].readers == 0);
        let segment = unread.unwrap_or_else(|| {
            self.all.push(Segment::default());
            (self.all.len() - 1).try_into().expect("a log has few segments")
        });
        self.free.remove(&segment);
        *self.get(segment) = Segment { title: Some(title), ..Segment::default() };
        segment
    }

    pub(super) fn release(&mut self, segment: u32) {
        self.get(segment).title = None;
        self.free.insert(segment);
    }

    pub(super) fn born(&mut self, page: u32) {
        self.get(page / SEGMENT_PAGES).live += 1;
        self.live += 1;
    }

    pub(super) fn died(&mut self, page: u32) {
        self.get(page / SEGMENT_PAGES).live -= 1;
        self.live -= 1;
    }

    pub(super) fn write_title(&self, segment: u32, title: Option<Title>) -> Action {
        Action::write(first_page(segment), self.key.and(segment.into()).encode(&title))
    }

    pub(super) fn write_summary(&self, segment: u32, items: &[u8]) -> Action {
        Action::write(
            first_page(segment) + u64::from(SUMMARY_AT),
            self.key_at(segment, SUMMARY_AT).wrap(items),
        )
    }

    pub(super) fn key_at(&self, segment: u32, page: u32) -> Key {
        let title = self.all[segment as usize].title.expect("the segment is in use");
        self.key.and(title.serial).and(title.nonce).and(page.into())
    }
}
