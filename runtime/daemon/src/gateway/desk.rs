//! One client's way to the gateway core: what it is lent, and the requests that it has in flight.

use std::sync::Arc;

use mio::Registry;
use paddock_gateway::{ClientId, Gateway, Io, IoError, Outcome};
use paddock_nbd::Demand;
use paddock_types::Time;
use slab::Slab;

use super::admission::{Account, Loan, Pool, Share};
use super::front::Port;
use super::slices::Slices;
use super::stats::{Kind, WorkerStats};

const HUGE_READ_BYTES: u32 = 4 << 20;

/// The [`Port`] through which one client is served.
pub(super) struct Desk<'a> {
    pub(super) now: Time,
    pub(super) core: &'a mut Gateway,
    pub(super) work: &'a mut Work,
    pub(super) share: &'a mut Share,
    pub(super) books: &'a mut Books,
}

/// What all the desks of a worker share.
pub(super) struct Work {
    pub(super) registry: Registry,
    pub(super) pool: Pool,
    pub(super) stats: Arc<WorkerStats>,
    /// The core knows each by its key, which is called its ticket.
    in_flight: Slab<InFlight>,
}

/// What is on record of one client.
pub(super) struct Books {
    pub(super) id: ClientId,
    pub(super) disk: usize,
    loan: Loan,
    in_flight: u32,
}

struct InFlight {
    client: ClientId,
    tag: usize,
    kind: Kind,
    bytes: u32,
    started: Time,
    slices: Option<Box<Slices>>,
}

impl Work {
    pub(super) fn new(registry: Registry, pool: Pool, stats: Arc<WorkerStats>) -> Self {
        Self { registry, pool, stats, in_flight: Slab::new() }
    }

    /// Whose each request in flight is, and when it was taken.
    pub(super) fn requests(&self) -> impl ExactSizeIterator<Item = (ClientId, Time)> {
        self.in_flight.iter().map(|(_, request)| (request.client, request.started))
    }

    pub(super) fn client_of(&self, ticket: usize) -> ClientId {
        self.in_flight[ticket].client
    }
}

impl Books {
    pub(super) fn new(id: ClientId, disk: usize) -> Self {
        Self { id, disk, loan: Loan::default(), in_flight: 0 }
    }

    pub(super) fn is_drained(&self) -> bool {
        self.in_flight == 0
    }
}

impl Desk<'_> {
    /// Takes the core's answer. Returns the front end's tag with the result, unless slices remain.
    pub(super) fn finish(
        &mut self,
        ticket: usize,
        mut result: Result<Outcome, IoError>,
    ) -> Option<(usize, Result<Outcome, IoError>)> {
        if let (Some(slices), Ok(outcome)) = (&mut self.work.in_flight[ticket].slices, &mut result)
            && let Some(next) = slices.after(outcome)
        {
            self.core.submit(self.now, self.books.id, ticket as u64, next);
            return None;
        }
        Some((self.close(ticket, result.is_ok()), result))
    }

    /// Strikes a request off, with any slices that it has left. Returns the front end's tag.
    pub(super) fn close(&mut self, ticket: usize, succeeded: bool) -> usize {
        let InFlight { tag, kind, bytes, started, .. } = self.work.in_flight.remove(ticket);
        self.work.stats.record(kind, bytes, self.now - started, succeeded);
        self.share.depth.finished(self.now, bytes, &self.work.pool.courtesy);
        self.share.operations += 1;
        self.books.in_flight -= 1;
        tag
    }

    pub(super) fn account(&mut self) -> Account<'_> {
        Account { pool: &mut self.work.pool, share: self.share, loan: &mut self.books.loan }
    }
}

impl Port for Desk<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn registry(&self) -> &Registry {
        &self.work.registry
    }

    fn admit(&mut self, demand: Demand) -> bool {
        let now = self.now;
        self.account().admit(now, demand)
    }

    fn submit(&mut self, tag: usize, io: Io) {
        let (kind, bytes) = Kind::of(&io);
        // A read that no guest would send fills the links by itself, before its disk has had time to look busy.
        let is_huge = matches!(io, Io::Read { length, .. } if length > HUGE_READ_BYTES);
        let courtesy = &self.work.pool.courtesy;
        let is_polite =
            self.share.depth.is_polite(self.now, courtesy) || is_huge && courtesy.is_owed(self.now);
        self.work.stats.polite_requests.add(is_polite.into());
        let (first, slices) = if is_polite { Slices::of(io) } else { (io, None) };
        let client = self.books.id;
        let ticket =
            self.work.in_flight.insert(InFlight { client, tag, kind, bytes, started: self.now, slices });
        self.books.in_flight += 1;
        self.share.depth.started(self.now, bytes);
        self.core.submit(self.now, client, ticket as u64, first);
    }

    fn release(&mut self, memory_bytes: usize) {
        self.account().release(memory_bytes);
    }
}
