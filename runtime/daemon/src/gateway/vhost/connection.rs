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
use paddock_types::Time;
use rustix::event::PollFlags;
use rustix::net::RecvFlags;
use slab::Slab;
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::MAX_MSG_SIZE;

use super::VhostError;
use super::device::Device;
use super::request::Wish;
use crate::gateway::front::{Appetite, Applicant, Front, Gone, Port, doorbell_of, is_now};

/// A device's share of one turn.
const REQUESTS_PER_TURN: usize = 64;
const BYTES_PER_TURN: usize = 512 << 10;
/// A request, some flags and the length of the rest.
const MESSAGE_HEADER_BYTES: usize = 12;

/// A hypervisor that has connected. Its first message waits in the socket until the disk is attached.
pub(super) struct Caller {
    stream: UnixStream,
    place: Option<(Registry, Token)>,
}

struct Connection {
    name: String,
    /// A second handle on the socket that `messages` reads, to look before it does.
    stream: UnixStream,
    token: Token,
    has_message: bool,
    messages: BackendReqHandler<Mutex<Device>>,
    /// Only this thread locks it. The mutex is how the library wants it shared.
    device: Arc<Mutex<Device>>,
    in_flight: Slab<InFlight>,
    /// The ring that is first in the next turn.
    next_ring: usize,
    freed_bytes: usize,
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

    fn accept(self: Box<Self>, name: &str, export: Export) -> io::Result<Box<dyn Front>> {
        let (registry, token) = self.place.expect("an applicant is registered before it is answered");
        let device = Arc::new(Mutex::new(Device::new(export, Arc::new(registry), doorbell_of(token))));
        Ok(Box::new(Connection {
            name: name.to_owned(),
            messages: BackendReqHandler::from_stream(self.stream.try_clone()?, device.clone()),
            stream: self.stream,
            token,
            has_message: true,
            device,
            in_flight: Slab::new(),
            next_ring: 0,
            freed_bytes: 0,
            fault: None,
        }))
    }

    /// The protocol has no way to say why. The worker has logged it.
    fn refuse(self: Box<Self>, _: &Registry, _: &OpenError) {}
}

impl Connection {
    /// The library would spin on half a message or on a full socket, so it is called only without either.
    fn handle_message(&mut self) -> Result<(), Gone> {
        if self.has_hung_up() {
            return Err(Gone::Left);
        }
        let mut header = [0; MESSAGE_HEADER_BYTES];
        let peeked = rustix::net::recv(&self.stream, &mut header, RecvFlags::PEEK | RecvFlags::DONTWAIT);
        let [.., a, b, c, d] = header;
        // A longer message is refused for its header alone.
        let length = MESSAGE_HEADER_BYTES + (u32::from_ne_bytes([a, b, c, d]) as usize).min(MAX_MSG_SIZE);
        self.has_message = peeked.is_ok_and(|(bytes, _)| bytes == header.len())
            && rustix::io::ioctl_fionread(&self.stream).map_err(io::Error::from)? >= length as u64;
        match self.has_message {
            false => Ok(()),
            true if is_now(&self.stream, PollFlags::OUT) => {
                Ok(self.messages.handle_request().map_err(VhostError::from)?)
            }
            true => Err(VhostError::Deaf.into()),
        }
    }

    fn take_requests(&mut self, port: &mut dyn Port) -> Result<Appetite, VhostError> {
        let Device { rings, memory, export, .. } = &mut *lock(&self.device);
        let (mut requests, mut bytes) = (0, 0);
        for _ in 0..rings.len() {
            let index = self.next_ring;
            self.next_ring = (index + 1) % rings.len();
            let ring = &mut rings[index];
            while let Some(request) = ring.next(memory)? {
                let wish = request.wish(*export)?;
                let memory_bytes = wish.demand().memory_bytes;
                if !port.admit(wish.demand()) {
                    ring.put_back();
                    // A queue that got nothing keeps its place in line.
                    self.next_ring = if requests == 0 { index } else { self.next_ring };
                    return Ok(Appetite::Deferred);
                }
                let work = match wish {
                    Wish::Read { offset, length } => Ok(Io::Read { offset, length }),
                    Wish::Write { offset, length } => Ok(request.write(offset, length)?),
                    Wish::Zero { offset, length } => Ok(Io::Zero { offset, length }),
                    Wish::Serial => Err(request.answer_serial(&self.name)?),
                    Wish::Settled(status) => Err(request.settle(status)?),
                };
                let number = ring.take(request, work.as_ref().err().copied());
                match work {
                    Ok(io) => {
                        port.submit(self.in_flight.insert(InFlight { ring: index, number, memory_bytes }), io)
                    }
                    Err(_) => port.release(memory_bytes),
                }
                (requests, bytes) = (requests + 1, bytes + memory_bytes);
                if requests >= REQUESTS_PER_TURN || bytes >= BYTES_PER_TURN {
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
        if self.has_message {
            self.handle_message()?;
        }
        let appetite = self.take_requests(port)?;
        Ok(if self.has_message { Appetite::More } else { appetite })
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        let InFlight { ring, number, memory_bytes } = self.in_flight.remove(tag);
        self.freed_bytes += memory_bytes;
        let answered = lock(&self.device).rings[ring].answer(number, |request| request.answer(result));
        self.fault = self.fault.take().or(answered.err());
        None
    }

    fn send(&mut self, port: &mut dyn Port) -> Result<bool, Gone> {
        port.release(mem::take(&mut self.freed_bytes));
        let Device { rings, memory, .. } = &mut *lock(&self.device);
        rings.iter_mut().try_for_each(|ring| ring.publish(memory))?;
        self.fault.take().map_or(Ok(false), |fault| Err(fault.into()))
    }

    fn has_hung_up(&self) -> bool {
        is_now(&self.stream, PollFlags::RDHUP)
    }

    /// Answers go straight into the guest's memory, so it cannot keep any waiting.
    fn stalled_since(&self) -> Option<Time> {
        None
    }
}

fn lock(device: &Mutex<Device>) -> MutexGuard<'_, Device> {
    device.lock().expect("a panic stops the process")
}
