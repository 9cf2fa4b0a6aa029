//! One client's way to the gateway core: what it is lent, and the requests that it has in flight.

use std::sync::Arc;

use mio::Registry;
use paddock_gateway::{ClientId, Gateway, Io};
use paddock_nbd::Demand;
use paddock_types::Time;
use slab::Slab;

use super::admission::{Account, Loan, Pool, Share};
use super::front::Port;
use super::stats::{Kind, WorkerStats};

/// More than a socket holds, so it takes several turns to arrive.
const LARGE_BYTES: usize = 256 << 10;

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
}

impl Work {
    pub(super) fn new(registry: Registry, stats: Arc<WorkerStats>) -> Self {
        Self { registry, pool: Pool::default(), stats, in_flight: Slab::new() }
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

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight as usize
    }
}

impl Desk<'_> {
    /// Strikes off a request that the core has answered. Returns the front end's tag.
    pub(super) fn close(&mut self, ticket: usize, succeeded: bool) -> usize {
        let InFlight { tag, kind, bytes, started, .. } = self.work.in_flight.remove(ticket);
        self.work.stats.record(kind, bytes, self.now - started, succeeded);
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
        if self.core.is_backed_up(self.books.id) || !self.account().has_room(demand) {
            return false;
        }
        if !demand.needs_disk && !self.core.admit_no_op(self.now, self.books.id) {
            return false;
        }
        self.account().admit(demand);
        if demand.needs_disk && demand.memory_bytes > LARGE_BYTES {
            self.core.begin_receiving(self.now, self.books.id);
        }
        true
    }

    fn turn_bytes(&self) -> usize {
        self.core.slice_bytes(self.books.id).unwrap_or(usize::MAX)
    }

    fn submit(&mut self, tag: usize, io: Io) {
        let (client, kind, bytes) = (self.books.id, Kind::of(&io), io.data_bytes());
        let ticket = self.work.in_flight.insert(InFlight { client, tag, kind, bytes, started: self.now });
        self.books.in_flight += 1;
        self.core.submit(self.now, client, ticket as u64, io);
    }

    fn release(&mut self, memory_bytes: usize) {
        self.account().release(memory_bytes);
    }
}
