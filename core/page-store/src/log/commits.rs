//! Gathers records and data into commits, and writes each with a [frame](super::frame) in the ring.
//!
//! A commit's data and frame are durable writes that go out together, and several commits may be in flight. A commit
//! counts as durable only when all before it do, because recovery stops at the first that is torn.
//!
//! With page parity, the frame of a small commit [carries](super::carried) its data, so the commit is a single write.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use paddock_store_api::{Action, PAGE_BYTES};

use super::carried::{Carried, WriteId};
use super::frame::{Commit, Frame, PIECE_BYTES, Ring};
use super::records;
use super::root::Root;
use crate::format::parity::{self, Sector};
use crate::format::{PAGE, Page, joined_writes};

/// A commit takes no more once it has this much data, or once its records take this share of the ring.
const FULL_DATA_PAGES: u64 = 1024;
const FULL_RING_DIVISOR: u64 = 32;
/// A larger commit saves little more.
const WORTHWHILE_WRITES: u64 = 64;

/// Counts the flights of a run.
pub(super) type FlightId = u64;

#[derive(Debug)]
pub(super) struct Commits {
    ring: Ring,
    parity_mask: Box<Sector>,
    max_carried_pages: u64,
    pub(super) carried: Carried,
    /// How many pages the run has written to the ring, and how many of those both roots have passed.
    ring_end: u64,
    ring_start: u64,
    open: Open,
    /// The last commit that has been closed, the last that is durable, and the last that is sealed.
    closed: u64,
    durable: u64,
    sealed: u64,
    /// The last commit whose frame has carried data.
    pub(super) last_carrier: u64,
    /// The records of each closed commit that is not sealed.
    unsealed: VecDeque<Bytes>,
    flights: VecDeque<Flight>,
    first_flight: FlightId,
    writes: VecDeque<(FlightId, Action)>,
}

/// The commit that is gathering.
#[derive(Debug, Default)]
struct Open {
    records: Vec<u8>,
    data: Vec<(Page, Bytes)>,
    data_pages: u64,
    record_count: u64,
}

/// The writes of one commit, or of one frame that only seals.
#[derive(Debug)]
struct Flight {
    writes_left: usize,
    /// The last commit that is durable once this flight has ended.
    commit: u64,
    /// The last commit that its frame seals. `None` if it has no frame, and waits for a checkpoint instead.
    seals: Option<u64>,
}

/// Where a checkpoint has cut the commits.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cut {
    pub(super) commit: u64,
    pub(super) ring_end: u64,
    next_flight: FlightId,
    pub(super) next_carried: WriteId,
}

impl Commits {
    /// Begins a run, behind a commit that is durable.
    pub(super) fn new(ring: Ring, commit: u64, max_carried_pages: u64) -> Self {
        let (open, unsealed, flights, writes) = Default::default();
        let (closed, durable, sealed) = (commit, commit, commit);
        let (ring_end, ring_start, first_flight) = (0, 0, 0);
        Self {
            parity_mask: Box::new(ring.parity_mask()),
            max_carried_pages: if ring.has_page_parity { max_carried_pages } else { 0 },
            carried: Carried::default(),
            last_carrier: 0,
            ring,
            ring_end,
            ring_start,
            open,
            closed,
            durable,
            sealed,
            unsealed,
            flights,
            first_flight,
            writes,
        }
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.sealed <= self.durable && self.durable <= self.closed, "the commits are out of order");
        assert_eq!(self.unsealed.len() as u64, self.closed - self.sealed, "a commit cannot be repeated");
        assert_eq!(self.flights.back().map_or(self.durable, |flight| flight.commit), self.closed);
        assert!(self.ring_end - self.ring_start <= self.ring.pages, "the ring has overrun its start");
    }

    pub(super) fn closed(&self) -> u64 {
        self.closed
    }

    pub(super) fn durable(&self) -> u64 {
        self.durable
    }

    pub(super) fn sealed(&self) -> u64 {
        self.sealed
    }

    pub(super) fn safe(&self) -> u64 {
        if self.ring.has_page_parity { self.durable } else { self.sealed }
    }

    /// Whether the durable commits should be sealed even if no other follows. A last one that lies wholly in the ring
    /// need not be: it takes two bad pages to hide it, just as for a frame and its seal.
    pub(super) fn wants_seal(&self) -> bool {
        self.sealed + u64::from(self.last_carrier == self.durable) < self.durable
    }

    pub(super) fn is_gathering(&self) -> bool {
        !self.open.records.is_empty()
    }

    pub(super) fn in_flight(&self) -> usize {
        self.flights.len()
    }

    pub(super) fn has_room(&self) -> bool {
        let max_bytes = self.ring.pages.div_ceil(FULL_RING_DIVISOR) * PIECE_BYTES as u64;
        self.open.data_pages < FULL_DATA_PAGES && (self.open.records.len() as u64) < max_bytes
    }

    pub(super) fn is_worth_sending(&self) -> bool {
        self.open.record_count.min(self.open.data_pages) >= WORTHWHILE_WRITES
    }

    /// Whether half the ring is taken, or the next frame does not fit.
    pub(super) fn is_short_of_ring(&self) -> bool {
        let needs_frame = self.is_gathering() || self.wants_seal();
        2 * (self.ring_end - self.ring_start) > self.ring.pages || needs_frame && !self.frame_fits()
    }

    pub(super) fn frame_fits(&self) -> bool {
        let lengths = self.repeated().map(Bytes::len).chain([self.open.records.len()]);
        let data_pages = if self.is_small() { self.open.data_pages } else { 1 };
        let pages = self.ring.max_pages(lengths, usize::try_from(data_pages).expect("they are few"));
        self.ring_end + pages - self.ring_start <= self.ring.pages
    }

    pub(super) fn append(&mut self, record: &[u8]) {
        records::push(&mut self.open.records, record);
        self.open.record_count += 1;
    }

    pub(super) fn write(&mut self, page: Page, data: Bytes) {
        self.open.data_pages += data.len() as u64 / PAGE;
        self.open.data.push((page, data));
    }

    /// Sends the open commit on its way, or else a frame that only seals.
    pub(super) fn close(&mut self) {
        let (has_frame, is_small) = (self.frame_fits(), self.is_small());
        let Open { records, data: mut runs, .. } = mem::take(&mut self.open);
        assert!(!records.is_empty() || runs.is_empty(), "data was written without a record");
        let mut frame =
            Frame { durable: self.durable, repeated: self.repeated().cloned().collect(), commit: None };
        if !records.is_empty() {
            let records = Bytes::from(records);
            self.closed += 1;
            self.unsealed.push_back(records.clone());
            let carried = if has_frame && is_small { self.carry(mem::take(&mut runs)) } else { Vec::new() };
            frame.commit = Some(Commit { number: self.closed, records, parity: self.parity(&runs), carried });
        }
        if has_frame {
            let (start, bytes) = (self.ring_end, self.ring.encode(self.ring_end, &frame));
            self.ring_end += bytes.len() as u64 / PAGE;
            runs.extend(self.ring.place(start, bytes));
        }
        let (writes, id) = (joined_writes(runs, true), self.next_flight());
        let seals = has_frame.then_some(frame.durable);
        self.flights.push_back(Flight { writes_left: writes.len(), commit: self.closed, seals });
        self.writes.extend(writes.into_iter().map(|write| (id, write)));
    }

    pub(super) fn poll_write(&mut self) -> Option<(FlightId, Action)> {
        self.writes.pop_front()
    }

    pub(super) fn complete(&mut self, id: FlightId) {
        let index = usize::try_from(id - self.first_flight).expect("few are in flight");
        self.flights[index].writes_left -= 1;
        self.end_flights();
    }

    /// Closes the open commit for a checkpoint. If the ring has no room for its frame, only that checkpoint makes it
    /// durable. So neither a full ring nor a huge record can stop the log.
    pub(super) fn cut(&mut self) -> Cut {
        if self.is_gathering() {
            self.close();
        }
        let next_carried = self.carried.send();
        Cut { commit: self.closed, ring_end: self.ring_end, next_flight: self.next_flight(), next_carried }
    }

    /// Whether every write that began before the cut has finished.
    pub(super) fn has_written(&self, cut: Cut) -> bool {
        (self.first_flight..cut.next_flight).zip(&self.flights).all(|(_, flight)| flight.writes_left == 0)
    }

    /// Both copies of this root are durable.
    pub(super) fn cover(&mut self, root: &Root) {
        self.ring_start = root.ring_start;
        for flight in self.flights.iter_mut().filter(|flight| flight.commit <= root.commit) {
            flight.seals.get_or_insert(0);
        }
        self.end_flights();
        self.seal(root.commit);
    }

    fn is_small(&self) -> bool {
        self.open.data_pages <= self.max_carried_pages
    }

    /// Copies each page, which may otherwise keep a connection's whole buffer in memory.
    fn carry(&mut self, runs: Vec<(Page, Bytes)>) -> Vec<(Page, Bytes)> {
        let mut carried = Vec::new();
        for (first, bytes) in runs {
            for (page, bytes) in (first..).zip(bytes.chunks(PAGE_BYTES).map(Bytes::copy_from_slice)) {
                self.carried.push(page, bytes.clone());
                self.last_carrier = self.closed;
                carried.push((page, bytes));
            }
        }
        carried
    }

    fn parity(&self, runs: &[(Page, Bytes)]) -> Bytes {
        if runs.is_empty() {
            return Bytes::new();
        }
        let mut sum = if self.ring.has_page_parity { vec![0; PAGE_BYTES] } else { self.parity_mask.to_vec() };
        for (_, bytes) in runs {
            parity::add(&mut sum, bytes);
        }
        sum.into()
    }

    fn repeated(&self) -> impl Iterator<Item = &Bytes> {
        (self.sealed..self.durable).zip(&self.unsealed).map(|(_, records)| records)
    }

    fn next_flight(&self) -> FlightId {
        self.first_flight + self.flights.len() as u64
    }

    fn end_flights(&mut self) {
        while let Some(&Flight { writes_left: 0, commit, seals: Some(seals) }) = self.flights.front() {
            self.flights.pop_front();
            self.first_flight += 1;
            self.durable = commit;
            self.seal(seals);
        }
    }

    fn seal(&mut self, commit: u64) {
        while self.sealed < commit {
            self.unsealed.pop_front();
            self.sealed += 1;
        }
    }
}
