//! One guest's block device, served by its disk's worker.

use std::io;
use std::mem;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_gateway::{Export, Io, IoError, OpenError, Outcome};
use paddock_membership::ClientIdentity;
use paddock_nbd::Demand;
use paddock_types::Time;
use rustix::event::PollFlags;
use slab::Slab;

use super::device::Device;
use super::messages::Messages;
use super::{VhostError, mapping};
use crate::gateway::front::{Appetite, Applicant, Front, Gone, Port, doorbell_of, is_now};
use crate::gateway::identity;

/// A device's share of one turn.
const REQUESTS_PER_TURN: usize = 64;
const BYTES_PER_TURN: usize = 512 << 10;
/// A guest can have every one of its queues full of answers that wait behind one slow request each.
const ANSWERS_PER_TURN: usize = 1024;

/// A hypervisor that has connected. Its first message waits in the socket until the disk is attached.
pub(super) struct Caller {
    stream: UnixStream,
    place: Option<(Registry, Token)>,
}

struct Connection {
    name: String,
    token: Token,
    has_message: bool,
    messages: Messages,
    /// Only this thread locks it. The mutex is how the library wants it shared.
    device: Arc<Mutex<Device>>,
    in_flight: Slab<InFlight>,
    /// The ring that is first in the next turn.
    next_ring: usize,
    freed_bytes: usize,
    /// A guest can break a queue and reset it without end, so only the first time is logged.
    has_broken_a_queue: bool,
    fault: Option<VhostError>,
}

struct InFlight {
    ring: usize,
    number: u64,
    memory_bytes: usize,
}

impl Caller {
    pub(super) fn new(stream: UnixStream) -> Self {
        Self { stream, place: None }
    }
}

impl Applicant for Caller {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.place = Some((registry.try_clone()?, token));
        registry.register(&mut SourceFd(&self.stream.as_raw_fd()), token, Interest::READABLE)
    }

    fn notice(&mut self, _: &Event) {}

    fn has_hung_up(&self) -> bool {
        is_now(&self.stream, PollFlags::RDHUP)
    }

    fn identity(&self) -> ClientIdentity {
        identity::of_unix_peer(&self.stream)
    }

    fn accept(self: Box<Self>, name: &str, export: Export) -> io::Result<Box<dyn Front>> {
        let (registry, token) = self.place.expect("an applicant is registered before it is answered");
        let device = Arc::new(Mutex::new(Device::new(export, Arc::new(registry), doorbell_of(token))));
        Ok(Box::new(Connection {
            name: name.to_owned(),
            messages: Messages::new(self.stream, device.clone())?,
            token,
            has_message: true,
            device,
            in_flight: Slab::new(),
            next_ring: 0,
            freed_bytes: 0,
            has_broken_a_queue: false,
            fault: None,
        }))
    }

    /// The protocol has no way to say why. The worker has logged it.
    fn refuse(self: Box<Self>, _: &Registry, _: &OpenError) {}
}

impl Connection {
    fn take_turn(&mut self, port: &mut dyn Port) -> Result<Appetite, Gone> {
        self.has_message = self.has_message && self.messages.handle_one()?;
        let appetite = self.take_requests(port)?;
        Ok(if self.has_message { Appetite::More } else { appetite })
    }

    fn take_requests(&mut self, port: &mut dyn Port) -> Result<Appetite, VhostError> {
        let Device { queues, memory, export, log, .. } = &mut *lock(&self.device);
        let (mut requests, mut bytes) = (0, 0);
        for _ in 0..queues.len() {
            let index = self.next_ring;
            self.next_ring = (index + 1) % queues.len();
            let ring = &mut queues[index].ring;
            loop {
                let request = match ring.next(memory, *export) {
                    Ok(Some(request)) => request,
                    Ok(None) => break,
                    // Hanging up would not do: the hypervisor would reconnect, and offer the same queue again.
                    Err(error) => {
                        mapping::check()?;
                        if !mem::replace(&mut self.has_broken_a_queue, true) {
                            tracing::warn!(
                                disk = self.name,
                                "stopped a queue until the guest resets it: {error}"
                            );
                        }
                        // Finding that out may have taken as long as a whole turn.
                        return Ok(Appetite::More);
                    }
                };
                let demand @ Demand { memory_bytes, .. } = request.demand();
                if !port.admit(demand) {
                    ring.put_back(request);
                    // A queue that got nothing keeps its place in line.
                    self.next_ring = if requests == 0 { index } else { self.next_ring };
                    return Ok(Appetite::Deferred);
                }
                let begun = ring.begin(request, &self.name, log)?;
                mapping::check()?;
                match begun {
                    Some((number, io)) => {
                        port.submit(self.in_flight.insert(InFlight { ring: index, number, memory_bytes }), io)
                    }
                    None => port.release(memory_bytes),
                }
                (requests, bytes) = (requests + 1, bytes + memory_bytes);
                if requests >= REQUESTS_PER_TURN || bytes >= BYTES_PER_TURN.min(port.turn_bytes()) {
                    return Ok(Appetite::More);
                }
            }
        }
        Ok(Appetite::Done)
    }
}

impl Front for Connection {
    fn notice(&mut self, event: &Event) {
        self.has_message |= event.token() == self.token;
    }

    fn receive(&mut self, port: &mut dyn Port) -> Result<Appetite, Gone> {
        self.fault.take().map_or(Ok(()), Err)?;
        let appetite = self.take_turn(port);
        mapping::check()?;
        appetite
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        let InFlight { ring, number, .. } = self.in_flight[tag];
        let Device { queues, log, .. } = &mut *lock(&self.device);
        let next = queues[ring].ring.proceed(number, result, log).map_err(VhostError::from);
        match mapping::check().and(next) {
            Ok(Some(io)) => return Some(io),
            Ok(None) => {}
            Err(fault) => _ = self.fault.get_or_insert(fault),
        }
        self.freed_bytes += self.in_flight.remove(tag).memory_bytes;
        None
    }

    fn send(&mut self, port: &mut dyn Port) -> Result<bool, Gone> {
        port.release(mem::take(&mut self.freed_bytes));
        let Device { queues, memory, log, .. } = &mut *lock(&self.device);
        let left = queues
            .iter_mut()
            .try_fold(ANSWERS_PER_TURN, |left, queue| Ok(left - queue.publish(memory, log, left)?));
        let left = mapping::check().and(left)?;
        self.fault.take().map_or(Ok(left == 0), |fault| Err(fault.into()))
    }

    fn announce(&mut self, export: Export) -> bool {
        lock(&self.device).export = export;
        self.messages.announce_change()
    }

    fn has_hung_up(&self) -> bool {
        self.messages.has_hung_up()
    }

    /// Answers go straight into the guest's memory, so it cannot keep any waiting.
    fn stalled_since(&self) -> Option<Time> {
        None
    }
}

fn lock(device: &Mutex<Device>) -> MutexGuard<'_, Device> {
    device.lock().expect("a panic stops the process")
}
