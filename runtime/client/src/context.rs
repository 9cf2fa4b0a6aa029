//! A front end's access to its worker: admitting requests, submitting them to the gateway core, and releasing
//! their memory.

use std::sync::Arc;

use mio::Registry;
use paddock_gateway::{ClientId, Gateway};
use paddock_membership::{Feature, Format};
use slab::Slab;

use crate::budget::{Budgets, ClientBudget, WorkerBudget};
use crate::open_disks::OpenDisk;
use crate::stats::{IoKind, WorkerStats};
use crate::{Guest, Io, OpenError, RequestCost, Time};

const ANSWERS_OUT_OF_ORDER: Feature = Feature::since(Format::FOURTH);

/// The worker, as one client's [`Frontend`](crate::Frontend) sees it during one call.
pub struct ClientContext<'a> {
    pub(crate) now: Time,
    pub(crate) core: &'a mut Gateway,
    pub(crate) worker: &'a mut WorkerResources,
    pub(crate) disk: &'a mut OpenDisk,
    pub(crate) usage: &'a mut ClientUsage,
}

/// What all the clients of one worker share.
pub(crate) struct WorkerResources {
    pub(crate) registry: Registry,
    pub(crate) budget: WorkerBudget,
    pub(crate) stats: Arc<WorkerStats>,
    pub(crate) poll_until: Time,
    /// A request was not admitted for a reason whose end raises no event.
    pub(crate) must_poll: bool,
    /// No request is admitted, because the connections are about to go to a successor.
    pub(crate) is_draining: bool,
    /// The I/O that the core has not answered yet. Its key here is its tag in the core, and is called a ticket
    /// to tell it from the front end's own tag.
    in_flight: Slab<InFlight>,
}

/// What one client has in use. It outlives the client's front end until the last I/O has finished.
pub(crate) struct ClientUsage {
    pub(crate) id: ClientId,
    /// The disk's key in [`OpenDisks`](crate::open_disks::OpenDisks).
    pub(crate) disk: usize,
    pub(crate) budget: ClientBudget,
    pub(crate) guest: Arc<Guest>,
    in_flight: u32,
    /// The memory of that I/O alone.
    in_flight_bytes: usize,
}

struct InFlight {
    client: ClientId,
    tag: usize,
    kind: IoKind,
    bytes: u32,
    memory_bytes: usize,
    started: Time,
}

impl WorkerResources {
    pub(crate) fn new(registry: Registry, stats: Arc<WorkerStats>) -> Self {
        Self {
            registry,
            budget: WorkerBudget::default(),
            stats,
            poll_until: Time::ZERO,
            must_poll: false,
            is_draining: false,
            in_flight: Slab::new(),
        }
    }

    /// The client of each request in flight, and when the request was submitted.
    pub(crate) fn requests(&self) -> impl ExactSizeIterator<Item = (ClientId, Time)> {
        self.in_flight.iter().map(|(_, request)| (request.client, request.started))
    }

    pub(crate) fn tag_of(&self, ticket: usize) -> usize {
        self.in_flight[ticket].tag
    }

    pub(crate) fn client_of(&self, ticket: usize) -> ClientId {
        self.in_flight[ticket].client
    }
}

impl ClientUsage {
    pub(crate) fn new(id: ClientId, disk: usize, guest: Arc<Guest>) -> Self {
        Self { id, disk, guest, budget: ClientBudget::default(), in_flight: 0, in_flight_bytes: 0 }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight == 0
    }
}

impl ClientContext<'_> {
    /// When the present turn began.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The worker's event loop, for changing the interest of the client's event sources.
    pub fn registry(&self) -> &Registry {
        &self.worker.registry
    }

    /// Charges a request to the memory budgets and the disk's limits. Every request must be admitted before it
    /// takes memory or is submitted. After a refusal, leave the request where it is and return
    /// [`ReceiveStatus::Deferred`](crate::ReceiveStatus::Deferred).
    pub fn admit(&mut self, cost: RequestCost) -> bool {
        if !self.usage.guest.inboxes.are_empty() {
            self.worker.must_poll = true;
            return false;
        }
        if self.worker.is_draining || self.core.is_backed_up(self.usage.id) || !self.budgets().can_afford() {
            return false;
        }
        if !cost.needs_disk && !self.core.admit_no_op(self.now, self.usage.id) {
            return false;
        }
        self.budgets().charge(cost);
        true
    }

    /// The most that the front end should copy to or from the client in this turn. It is small while the
    /// client's disk is throttled in favour of a lightly loaded one, and unlimited otherwise.
    pub fn max_copy_bytes(&self) -> usize {
        self.core.slice_bytes(self.usage.id).unwrap_or(usize::MAX)
    }

    /// Starts admitted I/O, of at most [`MAX_REQUEST_BYTES`](crate::MAX_REQUEST_BYTES) of data. Its result goes
    /// to [`Frontend::complete`](crate::Frontend::complete), with the same `tag`.
    pub fn submit(&mut self, tag: usize, io: Io) {
        let (client, kind, bytes) = (self.usage.id, IoKind::of(&io), io.data_bytes());
        let RequestCost { memory_bytes, .. } =
            if bytes > 0 { RequestCost::of_data(bytes) } else { RequestCost::of_range(io.length()) };
        let ticket = self.worker.in_flight.insert(InFlight {
            client,
            tag,
            kind,
            bytes,
            memory_bytes,
            started: self.now,
        });
        self.usage.in_flight += 1;
        self.usage.in_flight_bytes += memory_bytes;
        self.worker.poll_until = self.worker.poll_until.max(self.disk.rhythm.begin(self.now));
        // A write that waited instead would hold up the guest's reset, or land after it. Reads go on, since the guest
        // may have to boot before its reset shows.
        if io.writes() && !self.usage.guest.begin_write() {
            return self.core.deny(client, ticket as u64);
        }
        self.core.submit(self.now, client, ticket as u64, io);
    }

    /// See [`Gateway::objection_to_loaded_guest`].
    pub fn objection_to_loaded_guest(&self, is_first: bool) -> Option<OpenError> {
        self.core.objection_to_loaded_guest(self.usage.id, is_first)
    }

    /// Whether every gateway of the cluster can take over a virtqueue that has been answered out of order.
    pub fn may_answer_out_of_order(&self) -> bool {
        self.core.has(ANSWERS_OUT_OF_ORDER)
    }

    /// Says that the client no longer waits for the I/O with these tags. That still gets a result, but may not be done.
    pub fn give_up(&mut self, has_given_up: impl Fn(usize) -> bool) {
        let in_flight = &self.worker.in_flight;
        let tag_of = |ticket: u64| in_flight[usize::try_from(ticket).expect("a ticket is a key")].tag;
        self.core.give_up(self.now, self.usage.id, |ticket| has_given_up(tag_of(ticket)));
    }

    /// Returns admitted memory to the budgets, once the replies that held it have been sent.
    pub fn release(&mut self, memory_bytes: usize) {
        self.budgets().release(memory_bytes);
    }

    /// Records that the core has answered a request. Returns the front end's tag for it.
    pub(crate) fn finish(&mut self, ticket: usize, succeeded: bool) -> usize {
        let InFlight { tag, kind, bytes, started, .. } = self.take(ticket);
        self.worker.stats.record(kind, bytes, self.now - started, succeeded);
        self.disk.count(self.core.view(), kind, succeeded.then_some(bytes), self.now - started);
        tag
    }

    /// Forgets a request that the core has given up, and that gets no answer.
    pub(crate) fn withdraw(&mut self, ticket: usize) {
        self.take(ticket);
    }

    /// Releases the memory of a client that has gone, except what its I/O in flight still takes.
    pub(crate) fn release_unused(&mut self) {
        let kept = self.usage.in_flight_bytes;
        self.budgets().release_all_but(kept);
    }

    fn take(&mut self, ticket: usize) -> InFlight {
        self.usage.in_flight -= 1;
        self.usage.in_flight_bytes -= self.worker.in_flight[ticket].memory_bytes;
        self.worker.poll_until = self.worker.poll_until.max(self.disk.rhythm.end(self.now));
        self.worker.in_flight.remove(ticket)
    }

    pub(crate) fn budgets(&mut self) -> Budgets<'_> {
        Budgets {
            worker: &mut self.worker.budget,
            disk: &mut self.disk.budget,
            client: &mut self.usage.budget,
        }
    }
}
