//! Empties the segment with the fewest living entries, a piece at a time.
//!
//! The log may be a quarter larger than what lives in it, as on a device that is 80% full. Beyond
//! that, writes are let in only as fast as the cleaner passes dead pages.

use std::collections::VecDeque;

use bytes::Bytes;

use super::LogStore;
use super::index::Entry;
use super::io::Purpose;
use super::segments::{Item, SEGMENT_PAGES, SUMMARY_AT, SUMMARY_PAGES, first_page};
use crate::layout::PAGE_BYTES;
use crate::{Action, frame};

const FULL_PERCENT: u64 = 80;
const SLACK_SEGMENTS: u64 = 3;
const PIECE_PAGES: u32 = 64;
const MOST_PIECES: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Cleaner {
    victim: Option<Victim>,
    /// The pages that writes may take although the log is too large.
    credit: i64,
}

#[derive(Debug)]
struct Victim {
    segment: u32,
    /// None until its summary has been read.
    unread: Option<VecDeque<Item>>,
    /// Items with the data that was read for them, which wait for room at the head.
    read: VecDeque<(Item, Option<Bytes>)>,
    reading: usize,
    next_page: u32,
}

impl LogStore {
    /// By how many segments the log is too large.
    fn excess(&self) -> u64 {
        let allowed = self.segments.live * 100 / FULL_PERCENT / u64::from(SEGMENT_PAGES) + SLACK_SEGMENTS;
        (self.segments.in_use() - self.head.releasing()).saturating_sub(allowed)
    }

    pub(super) fn is_throttled(&self) -> bool {
        self.cleaner.credit < 0 && self.cleaner.victim.is_some() && self.excess() > 1
    }

    pub(super) fn spend(&mut self, pages: u16) {
        let credit = self.cleaner.credit - i64::from(pages);
        self.cleaner.credit = if self.excess() > 1 { credit } else { 0 };
    }

    pub(super) fn next_of_cleaner(&mut self) -> Option<(Action, Purpose)> {
        let Some(victim) = &mut self.cleaner.victim else { return self.choose_victim() };
        let (unread, segment) = (victim.unread.as_mut()?, victim.segment);
        while victim.reading < MOST_PIECES && victim.read.is_empty() && victim.next_page < SUMMARY_AT {
            let (start, end) = (victim.next_page, victim.next_page + PIECE_PAGES);
            let count = unread.iter().take_while(|item| page_of(item) < end).count();
            let lives = |item: &Item| match *item {
                Item::Block { object, block, version, checksum, page } => {
                    self.index.get(object, block)
                        == Entry { version, checksum, page: segment * SEGMENT_PAGES + page }
                }
                Item::Remove { .. } | Item::Tenure(..) => true,
                Item::Mark(..) => false,
            };
            let items: Vec<_> = unread.drain(..count).filter(lives).collect();
            victim.next_page = end;
            // Frames and summaries take pages too, so a dead page pays for a little less than a block.
            self.cleaner.credit +=
                i64::from(PIECE_PAGES).saturating_sub_unsigned(items.len() as u64).max(0) * 7 / 8;
            self.stirred = true;
            if !items.is_empty() || end == SUMMARY_AT {
                victim.reading += 1;
                let read = Action::read(first_page(segment) + u64::from(start), PIECE_PAGES as usize);
                return Some((read, Purpose::Piece { start, items }));
            }
        }
        None
    }

    fn choose_victim(&mut self) -> Option<(Action, Purpose)> {
        if self.excess() == 0 {
            return None;
        }
        let cleanable = (0..).zip(&self.segments.all).filter(|(_, segment)| segment.cleanable);
        let (segment, _) = cleanable.min_by_key(|(_, segment)| segment.live)?;
        self.segments.get(segment).cleanable = false;
        self.cleaner.victim =
            Some(Victim { segment, unread: None, read: VecDeque::new(), reading: 0, next_page: 0 });
        Some((
            Action::read(first_page(segment) + u64::from(SUMMARY_AT), SUMMARY_PAGES as usize),
            Purpose::Summary,
        ))
    }

    pub(super) fn summary_read(&mut self, bytes: &[u8]) {
        let victim = self.cleaner.victim.as_mut().expect("a segment is being cleaned");
        let items = self.segments.key_at(victim.segment, SUMMARY_AT).unwrap(bytes).and_then(frame::split);
        victim.unread = Some(items.expect("this store cannot survive a rotten summary").into());
    }

    pub(super) fn piece_read(&mut self, start: u32, items: Vec<Item>, bytes: &Bytes) {
        let victim = self.cleaner.victim.as_mut().expect("a segment is being cleaned");
        victim.reading -= 1;
        victim.read.extend(items.into_iter().map(|item| {
            let at = (page_of(&item) > 0).then(|| (page_of(&item) - start) as usize * PAGE_BYTES);
            (item, at.map(|at| bytes.slice(at..at + PAGE_BYTES)))
        }));
    }

    /// Moves what has been read, and still lives, to the head.
    pub(super) fn relocate(&mut self) {
        let Some(mut victim) = self.cleaner.victim.take() else { return };
        while !victim.read.is_empty() && self.head.make_room(1, &mut self.segments) {
            let (item, data) = victim.read.pop_front().expect("there is one");
            self.keep(victim.segment, &item, data);
        }
        if victim.next_page == SUMMARY_AT && victim.reading == 0 && victim.read.is_empty() {
            assert_eq!(self.segments.get(victim.segment).live, 0, "the cleaner left an entry behind");
            self.head.gathering.emptied.push(victim.segment);
        } else {
            self.cleaner.victim = Some(victim);
        }
    }

    fn keep(&mut self, segment: u32, item: &Item, data: Option<Bytes>) {
        match *item {
            Item::Block { object, block, version, checksum, page } => {
                let old = Entry { version, checksum, page: segment * SEGMENT_PAGES + page };
                if self.index.get(object, block) == old {
                    let new = self.head.add_block(object, block, old, data);
                    self.index.set(object, block, new, &mut self.segments);
                }
            }
            Item::Remove { at: (serial, _), .. } => {
                let mut titles = self.segments.all.iter().filter_map(|segment| segment.title);
                if titles.any(|title| title.serial <= serial) {
                    self.head.add(item);
                }
            }
            Item::Tenure(slot, _) => {
                self.head.add(&Item::Tenure(slot, self.index.tenures.get(&slot).copied()))
            }
            Item::Mark(..) => {}
        }
    }
}

fn page_of(item: &Item) -> u32 {
    if let Item::Block { page, .. } = *item { page } else { 0 }
}
