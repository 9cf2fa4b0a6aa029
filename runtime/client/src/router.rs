//! Carries requests from one thread's workers to the nodes, and each reply to its worker, wherever that runs by then.
//!
//! All the workers of a thread share its links, so on a link the low bits of a request's id name its worker. When a
//! worker changes threads or carriers, its requests may overtake earlier ones. The protocol allows that, as after any
//! new dial.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use paddock_event_loop::Mailbox;
use paddock_net::{LinkEvent, Links, Urgency};
use paddock_types::{DriveId, Time};
use paddock_wire::{Class, Reply, Request, RequestId};

use crate::threads::{Delivery, Threads};
use crate::worker::Command;

/// A worker of another thread is told of a broken link for this long after its last request through this thread. By
/// then it has repeated any request that the link could have lost.
const TELL_OF_LOSSES_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Router {
    pub(crate) links: Links,
    /// The thread clears this.
    pub(crate) has_lost_link: bool,
    threads: Arc<Threads>,
    /// If there are any, they send all the requests of this thread's workers.
    carriers: Vec<Carrier>,
    /// The carriers get the drives in turn, and keep them, so that the requests for one drive stay in order.
    carrier_of: BTreeMap<DriveId, usize>,
    /// One for each worker of the pool.
    senders: Vec<Sender>,
    worker_bits: u32,
}

/// What a link has for a worker.
pub(crate) enum Arrival {
    Reply(DriveId, Reply),
    Down(DriveId),
}

struct Carrier {
    mailbox: Arc<Mailbox<Delivery>>,
    requests: Vec<(DriveId, Request)>,
}

#[derive(Default)]
struct Sender {
    may_lose_until: Time,
    arrivals: Vec<Arrival>,
}

impl Router {
    pub(crate) fn new(links: Links, threads: Arc<Threads>) -> Self {
        let senders = Vec::from_iter(threads.workers.iter().map(|_| Sender::default()));
        let worker_bits = senders.len().next_power_of_two().ilog2();
        Self {
            links,
            has_lost_link: false,
            threads,
            carriers: Vec::new(),
            carrier_of: BTreeMap::new(),
            senders,
            worker_bits,
        }
    }

    pub(crate) fn use_carriers(&mut self, mailboxes: impl Iterator<Item = Arc<Mailbox<Delivery>>>) {
        self.hand_to_carriers();
        let before = self.carriers.len();
        self.carriers = mailboxes.map(|mailbox| Carrier { mailbox, requests: Vec::new() }).collect();
        if self.carriers.len() != before {
            self.carrier_of.clear();
        }
    }

    /// Queues a request of one of this thread's workers.
    pub(crate) fn send(&mut self, now: Time, worker: usize, to: DriveId, mut request: Request) {
        request.id.0 = request.id.0 << self.worker_bits | worker as u64;
        if self.carriers.is_empty() {
            return self.carry(now, to, &request);
        }
        let next = self.carrier_of.len() % self.carriers.len();
        self.carriers[*self.carrier_of.entry(to).or_insert(next)].requests.push((to, request));
    }

    /// Queues a request, whose id names its worker, on this thread's own link.
    pub(crate) fn carry(&mut self, now: Time, to: DriveId, request: &Request) {
        let (worker, _) = self.split(request.id);
        self.senders[worker].may_lose_until = now + TELL_OF_LOSSES_FOR;
        let urgency = if request.class == Class::Background { Urgency::Background } else { Urgency::Now };
        self.links.send_in_turn(to, urgency, |head| request.encode(head));
    }

    /// Reads the links. `deliver` gives an arrival back if its worker runs elsewhere.
    pub(crate) fn read(&mut self, now: Time, mut deliver: impl FnMut(usize, Arrival) -> Option<Arrival>) {
        while let Some(event) = self.links.poll() {
            match event {
                LinkEvent::DriveReply { from, frame } => match Reply::decode(frame) {
                    Ok(reply) => {
                        let (worker, id) = self.split(reply.id);
                        if let Some(sender) = self.senders.get_mut(worker) {
                            sender
                                .arrivals
                                .extend(deliver(worker, Arrival::Reply(from, Reply { id, ..reply })));
                        }
                    }
                    Err(error) => tracing::warn!(drive = %from, "ignored a reply: {error}"),
                },
                LinkEvent::Down(drive) => {
                    self.has_lost_link = true;
                    for (worker, sender) in self.senders.iter_mut().enumerate() {
                        let elsewhere = deliver(worker, Arrival::Down(drive));
                        sender.arrivals.extend(elsewhere.filter(|_| now < sender.may_lose_until));
                    }
                }
                LinkEvent::Lost { .. } => {}
                LinkEvent::Request { .. } | LinkEvent::Reply { .. } | LinkEvent::Reached(_) => {
                    unreachable!("these threads have links only to drives")
                }
            }
        }
        for (sender, mailbox) in self.senders.iter_mut().zip(&self.threads.workers) {
            if !sender.arrivals.is_empty() {
                let arrivals = take_batch(&mut sender.arrivals);
                if let Some(mailbox) = mailbox.get() {
                    mailbox.post(Command::Hear(arrivals));
                }
            }
        }
    }

    pub(crate) fn flush(&mut self) {
        self.hand_to_carriers();
        self.links.flush();
    }

    pub(crate) fn hand_to_carriers(&mut self) {
        for carrier in self.carriers.iter_mut().filter(|carrier| !carrier.requests.is_empty()) {
            carrier.mailbox.post(Delivery::Requests(take_batch(&mut carrier.requests)));
        }
    }

    /// The worker, and its own id for the request. The shift keeps the sign, because probes count down from the top.
    fn split(&self, RequestId(id): RequestId) -> (usize, RequestId) {
        let worker = usize::try_from(id % (1 << self.worker_bits)).expect("it is near the number of workers");
        (worker, RequestId((id.cast_signed() >> self.worker_bits).cast_unsigned()))
    }
}

/// Leaves room for another batch of that size.
fn take_batch<T>(batch: &mut Vec<T>) -> Vec<T> {
    mem::replace(batch, Vec::with_capacity(batch.len()))
}
