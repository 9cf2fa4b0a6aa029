//! The write-ahead log, with group commit. One commit is in flight at a time, while the next one gathers.
//!
//! So a commit that recovery finds on the device proves that all earlier commits were durable. The last
//! commit has no successor to prove that, so an idle log writes a commit marker for it.

use std::collections::VecDeque;

use bytes::Bytes;
use paddock_store_api::Action;
use paddock_types::Epoch;
use smallvec::SmallVec;

use crate::commit::{self, CommitMarker, Header, Item};
use crate::frame;
use crate::keys::Kind;
use crate::layout::{FULL_COMMIT_PAGES, PAGE_BYTES, SECTOR_BYTES, WAL_MARKER, pages_in};
use crate::pages;
use crate::parity::{self, Sector};
use crate::store::Reply;
use crate::stray::Remap;
use crate::superblock::Superblock;

#[derive(Debug)]
pub(crate) struct WriteAheadLog {
    superblock: Superblock,
    remap: Remap,
    pub(crate) segment: u64,
    /// How many pages the segment's commits take so far.
    segment_pages: u64,
    gathering: Batch,
    in_flight: Option<CommitInFlight>,
    pub(crate) durable: Durable,
    /// See [`Self::awaited_sequence`].
    awaited_sequence: u64,
    /// The last commit for which a commit marker has been started.
    marked_sequence: u64,
    is_writing_marker: bool,
}

/// The last durable commit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Durable {
    pub(crate) sequence: u64,
    pub(crate) boot: Epoch,
    segment: u64,
}

#[derive(Debug)]
struct Batch {
    items: Vec<u8>,
    data: Vec<Bytes>,
    data_pages: u64,
    /// Data that skips the write-ahead log, and the page where it starts.
    in_place: Vec<(u64, Bytes)>,
    in_place_pages: u64,
    parity: Sector,
    replies: Vec<Reply>,
}

#[derive(Debug)]
struct CommitInFlight {
    batch: Batch,
    outcome: Durable,
    /// None once the sync has been handed out.
    writes_left: Option<usize>,
}

impl Default for Batch {
    fn default() -> Self {
        let (items, data, in_place, replies) = Default::default();
        Self { items, data, data_pages: 0, in_place, in_place_pages: 0, parity: [0; SECTOR_BYTES], replies }
    }
}

impl Batch {
    /// Roughly what it will take of the write-ahead log.
    fn pages(&self) -> u64 {
        self.data_pages + 2 * self.items.len().div_ceil(PAGE_BYTES) as u64
    }
}

impl WriteAheadLog {
    pub(crate) fn new(
        superblock: Superblock,
        remap: Remap,
        segment: u64,
        sequence: u64,
        boot: Epoch,
    ) -> Self {
        let durable = Durable { sequence, boot, segment };
        let gathering = Batch::default();
        Self {
            superblock,
            remap,
            segment,
            segment_pages: 0,
            gathering,
            in_flight: None,
            durable,
            awaited_sequence: sequence,
            marked_sequence: sequence,
            is_writing_marker: false,
        }
    }

    pub(crate) fn check_invariants(&self) {
        assert!(
            self.marked_sequence <= self.durable.sequence,
            "a commit marker covers a commit that is not durable"
        );
        assert!(self.durable.segment <= self.segment, "a commit is durable in a segment that has not begun");
        if let Some(commit) = &self.in_flight {
            assert_eq!(commit.outcome.sequence, self.durable.sequence + 1, "the commits have a gap");
        }
        let Batch { data, data_pages, replies, .. } = &self.gathering;
        assert_eq!(data.iter().map(|data| pages_in(data)).sum::<u64>(), *data_pages);
        assert!(
            self.is_gathering() || replies.is_empty(),
            "a reply waits for a commit that will never start"
        );
    }

    /// The sequence that the gathering commit will have.
    pub(crate) fn next_sequence(&self) -> u64 {
        self.durable.sequence + 1 + u64::from(self.in_flight.is_some())
    }

    /// The sequence of the commit that contains the latest change.
    pub(crate) fn latest_sequence(&self) -> u64 {
        self.next_sequence() - u64::from(!self.is_gathering())
    }

    /// The sequence of the commit that contains the latest change which reads and barriers must wait for.
    pub(crate) fn awaited_sequence(&self) -> u64 {
        self.awaited_sequence
    }

    pub(crate) fn is_gathering(&self) -> bool {
        !self.gathering.items.is_empty()
    }

    pub(crate) fn commit_has_space(&self) -> bool {
        self.gathering.pages() + self.gathering.in_place_pages < FULL_COMMIT_PAGES
    }

    pub(crate) fn backlog_pages(&self) -> u64 {
        self.segment_pages + self.gathering.pages()
    }

    pub(crate) fn add(&mut self, item: &Item) {
        self.awaited_sequence = self.next_sequence();
        self.add_unawaited(item);
    }

    /// Adds an item that no answer depends on. If the file system is full, its commit then holds up no read.
    pub(crate) fn add_unawaited(&mut self, item: &Item) {
        frame::append(&mut self.gathering.items, item);
    }

    /// Adds the data of a run, in the order of the items and their runs.
    pub(crate) fn add_data(&mut self, data: Bytes, in_place_at: Option<u64>) {
        let batch = &mut self.gathering;
        parity::add(&mut batch.parity, &data);
        if let Some(page) = in_place_at {
            batch.in_place_pages += pages_in(&data);
            batch.in_place.push((page, data));
        } else {
            batch.data_pages += pages_in(&data);
            batch.data.push(data);
        }
    }

    /// The data of a page that is being written in place, or is about to be.
    pub(crate) fn in_place(&self, page: u64) -> Option<Bytes> {
        let batches = self.in_flight.iter().map(|commit| &commit.batch).chain([&self.gathering]);
        batches.flat_map(|batch| &batch.in_place).find_map(|(start, data)| {
            let block = data.chunks(PAGE_BYTES).nth(page.checked_sub(*start)?.try_into().ok()?)?;
            Some(data.slice_ref(block))
        })
    }

    /// Puts the reply in `done` as soon as the commit is durable.
    pub(crate) fn reply_after(&mut self, sequence: u64, reply: Reply, done: &mut VecDeque<Reply>) {
        match &mut self.in_flight {
            _ if sequence <= self.durable.sequence => done.push_back(reply),
            Some(commit) if sequence == commit.outcome.sequence => commit.batch.replies.push(reply),
            _ => self.gathering.replies.push(reply),
        }
    }

    /// Removes the chosen replies from the commits that they are waiting for, and returns their tokens.
    pub(crate) fn withdraw_replies(&mut self, is_chosen: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut tokens = Vec::new();
        for batch in self.in_flight.iter_mut().map(|commit| &mut commit.batch).chain([&mut self.gathering]) {
            tokens.extend(batch.replies.extract_if(.., |reply| is_chosen(reply.0)).map(|reply| reply.0));
        }
        tokens
    }

    /// Closes the gathering commit if it may start now, and returns its writes.
    pub(crate) fn start(&mut self, boot: Epoch) -> Option<impl Iterator<Item = Action> + use<>> {
        if self.in_flight.is_some() || !self.is_gathering() {
            return None;
        }
        let (mut batch, area) = (std::mem::take(&mut self.gathering), self.superblock.wal_area(self.segment));
        let (sequence, first_page) = (self.next_sequence(), area.start + self.segment_pages);
        let header = Header { sequence, first_page, data_pages: batch.data_pages };
        let frame = commit::encode(&self.superblock, self.segment, header, &batch.parity, &batch.items);
        self.segment_pages += 2 * pages_in(&frame) + batch.data_pages;
        assert!(area.start + self.segment_pages <= area.end, "a commit overran the write-ahead log");

        let parts: SmallVec<[_; 4]> =
            [frame.clone()].into_iter().chain(batch.data.drain(..)).chain([frame]).collect();
        let in_place = batch.in_place.clone().into_iter().map(|(page, data)| pages::write(page, data));
        let (outcome, logged) =
            (Durable { sequence, boot, segment: self.segment }, self.remap.writes(first_page, &parts));
        self.in_flight =
            Some(CommitInFlight { batch, outcome, writes_left: Some(logged.len() + in_place.len()) });
        Some(in_place.chain(logged))
    }

    /// Notes that one device operation of the commit has finished. Returns the sync once all the writes have.
    pub(crate) fn finished(&mut self, done: &mut VecDeque<Reply>) -> Option<Action> {
        let commit = self.in_flight.as_mut().expect("a commit is in flight");
        if let Some(left) = commit.writes_left {
            commit.writes_left = (left > 1).then_some(left - 1);
            return (left == 1).then_some(Action::Sync);
        }
        self.durable = commit.outcome;
        done.extend(commit.batch.replies.drain(..));
        self.in_flight = None;
        None
    }

    /// The write of a commit marker for the last commit, if no other commit is on its way. Nothing waits for
    /// the marker, and the next sync makes it durable.
    pub(crate) fn start_marker(&mut self) -> Option<Action> {
        let Durable { sequence, segment, .. } = self.durable;
        if self.is_writing_marker || self.marked_sequence == sequence || self.latest_sequence() > sequence {
            return None;
        }
        (self.is_writing_marker, self.marked_sequence) = (true, sequence);
        Some(pages::write(
            WAL_MARKER,
            self.superblock
                .key(Kind::CommitMarker)
                .and(WAL_MARKER)
                .encode(&CommitMarker { segment, sequence }),
        ))
    }

    pub(crate) fn marker_finished(&mut self) {
        self.is_writing_marker = false;
    }

    /// Starts the next segment, and returns the commit marker for the one that ends.
    pub(crate) fn end_segment(&mut self) -> CommitMarker {
        assert!(!self.is_gathering(), "a segment ended in the middle of a commit");
        let marker = CommitMarker { segment: self.segment, sequence: self.latest_sequence() };
        (self.segment, self.segment_pages) = (self.segment + 1, 0);
        marker
    }
}
