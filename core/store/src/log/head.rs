//! The end of the log. One commit is in flight while the next gathers, and none spans two segments.

use std::collections::VecDeque;

use bytes::Bytes;
use paddock_types::{Epoch, ObjectId};

use super::index::Entry;
use super::segments::{
    Item, Position, SEGMENT_PAGES, SUMMARY_AT, SUMMARY_PAGES, Segments, Title, first_page,
};
use crate::layout::{PAGE, PAGE_BYTES, pages_in};
use crate::op::Reply;
use crate::{Action, frame};

const LONGEST_ITEM_BYTES: usize = 64;
/// A commit takes no more operations once it is this long.
const FULL_COMMIT_PAGES: usize = 1024;

#[derive(Debug)]
pub(super) struct Head {
    title: Title,
    segment: u32,
    /// The items of the segment so far, and how many they are.
    items: Vec<u8>,
    item_count: u32,
    pub(super) gathering: Commit,
    in_flight: Option<Commit>,
    pub(super) durable: u64,
    pub(super) boot: Epoch,
    commits: u64,
    pub(super) durable_mark: (Epoch, u64),
}

#[derive(Debug, Default)]
pub(super) struct Commit {
    first_page: u32,
    first_item_byte: usize,
    data: Vec<Bytes>,
    /// Cleaning alone does not move the mark.
    pub(super) moves_mark: bool,
    mark: (Epoch, u64),
    replies: Vec<Reply>,
    /// Titles and summaries that go out with it.
    side_writes: Vec<Action>,
    summed_up: Option<u32>,
    /// Segments out of which it moves the last living entry.
    pub(super) emptied: Vec<u32>,
    erased: Vec<u32>,
    /// None once the sync has been handed out.
    writes_left: Option<usize>,
}

impl Head {
    pub(super) fn new(title: Title, mark: (Epoch, u64), segments: &mut Segments) -> Self {
        let mut head = Self {
            title,
            segment: 0,
            items: Vec::new(),
            item_count: 0,
            gathering: Commit::default(),
            in_flight: None,
            durable: 0,
            boot: mark.0,
            commits: mark.1,
            durable_mark: mark,
        };
        head.open_segment(segments);
        head
    }

    pub(super) fn next_sequence(&self) -> u64 {
        self.durable + 1 + u64::from(self.in_flight.is_some())
    }

    pub(super) fn latest_sequence(&self) -> u64 {
        self.next_sequence() - u64::from(!self.gathering.moves_mark)
    }

    pub(super) fn position(&self) -> Position {
        (self.title.serial, self.item_count)
    }

    /// Whether so many items, each with a page of data, may join the gathering commit.
    pub(super) fn make_room(&mut self, items: usize, segments: &mut Segments) -> bool {
        let Commit { first_page, first_item_byte, ref data, summed_up, .. } = self.gathering;
        let item_bytes = self.items.len() + (items + 2) * LONGEST_ITEM_BYTES;
        let pages = data.len() + items + (item_bytes - first_item_byte).div_ceil(PAGE_BYTES);
        // The slack is for commits that hold nothing but a mark.
        let fits = (first_page % SEGMENT_PAGES) as usize + pages + 8 <= SUMMARY_AT as usize
            && item_bytes + PAGE_BYTES <= SUMMARY_PAGES as usize * PAGE_BYTES;
        if !fits && self.items.len() == first_item_byte && summed_up.is_none() {
            self.gathering.side_writes.push(segments.write_summary(self.segment, &self.items));
            self.gathering.summed_up = Some(self.segment);
            self.open_segment(segments);
            return true;
        }
        fits && data.len() < FULL_COMMIT_PAGES
    }

    fn open_segment(&mut self, segments: &mut Segments) {
        self.title.serial += 1;
        self.segment = segments.take(self.title);
        self.items.clear();
        self.item_count = 0;
        self.gathering.side_writes.push(segments.write_title(self.segment, Some(self.title)));
        (self.gathering.first_page, self.gathering.first_item_byte) = (self.segment * SEGMENT_PAGES + 1, 0);
    }

    pub(super) fn add(&mut self, item: &Item) {
        frame::append(&mut self.items, item);
        self.item_count += 1;
    }

    /// Logs a block, and returns its entry with the new place.
    pub(super) fn add_block(
        &mut self,
        object: ObjectId,
        block: u16,
        entry: Entry,
        data: Option<Bytes>,
    ) -> Entry {
        let Entry { version, checksum, .. } = entry;
        let page = if data.is_some() { self.gathering.end_page() % SEGMENT_PAGES } else { 0 };
        self.gathering.data.extend(data);
        self.add(&Item::Block { object, block, version, checksum, page });
        Entry { page: self.segment * SEGMENT_PAGES + page, ..entry }
    }

    /// The data of a page that may not be on the device yet.
    pub(super) fn pending(&self, page: u32) -> Option<&Bytes> {
        let mut commits = self.in_flight.iter().chain([&self.gathering]);
        commits.find_map(|commit| commit.data.get(page.checked_sub(commit.first_page)? as usize))
    }

    pub(super) fn reply_after(&mut self, sequence: u64, reply: Reply, done: &mut VecDeque<Reply>) {
        match &mut self.in_flight {
            _ if sequence <= self.durable => done.push_back(reply),
            Some(commit) if sequence == self.durable + 1 => commit.replies.push(reply),
            _ => self.gathering.replies.push(reply),
        }
    }

    /// Closes the gathering commit if it may start now, and returns its writes.
    pub(super) fn start(&mut self, segments: &mut Segments) -> Vec<Action> {
        let Commit { first_item_byte, moves_mark, ref emptied, ref erased, .. } = self.gathering;
        let is_idle =
            self.items.len() == first_item_byte && !moves_mark && emptied.is_empty() && erased.is_empty();
        if self.in_flight.is_some() || is_idle {
            return Vec::new();
        }
        self.make_room(0, segments);
        self.commits += u64::from(moves_mark);
        self.add(&Item::Mark(self.boot, self.commits));

        let mut commit = std::mem::take(&mut self.gathering);
        let key = segments.key_at(self.segment, commit.end_page() % SEGMENT_PAGES);
        let frame =
            key.and((commit.first_page % SEGMENT_PAGES).into()).wrap(&self.items[commit.first_item_byte..]);
        let frame_pages = u32::try_from(pages_in(&frame)).expect("a frame is short");
        self.gathering.first_page = commit.end_page() + frame_pages;
        self.gathering.first_item_byte = self.items.len();
        assert!(u64::from(self.gathering.first_page) <= first_page(self.segment) + u64::from(SUMMARY_AT));

        let mut writes = std::mem::take(&mut commit.side_writes);
        writes.extend(commit.erased.iter().map(|&segment| segments.write_title(segment, None)));
        let parts = commit.data.iter().cloned().chain([frame]).collect();
        writes.push(Action::Write { offset: u64::from(commit.first_page) * PAGE, parts });
        (commit.mark, commit.writes_left) = ((self.boot, self.commits), Some(writes.len()));
        self.in_flight = Some(commit);
        writes
    }

    /// Takes the end of one of the commit's operations, and returns the next if it is due.
    pub(super) fn finished(&mut self, segments: &mut Segments, done: &mut VecDeque<Reply>) -> Option<Action> {
        let commit = self.in_flight.as_mut().expect("a commit is in flight");
        if let Some(left) = commit.writes_left {
            commit.writes_left = (left > 1).then_some(left - 1);
            return (left == 1).then_some(Action::Sync);
        }
        let commit = self.in_flight.take()?;
        (self.durable, self.durable_mark) = (self.durable + 1, commit.mark);
        done.extend(commit.replies);
        commit.summed_up.inspect(|&segment| segments.get(segment).cleanable = true);
        commit.erased.into_iter().for_each(|segment| segments.release(segment));
        self.gathering.erased.extend(commit.emptied);
        None
    }

    /// How many segments are empty, and about to be free.
    pub(super) fn releasing(&self) -> u64 {
        let commits = self.in_flight.iter().chain([&self.gathering]);
        commits.map(|commit| (commit.emptied.len() + commit.erased.len()) as u64).sum()
    }
}

impl Commit {
    fn end_page(&self) -> u32 {
        self.first_page + u32::try_from(self.data.len()).expect("a commit fits a segment")
    }
}
