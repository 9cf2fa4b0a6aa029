//! The worker's half of a [`Disk`](crate::Disk): takes its requests from a channel, and sends back their results.

use std::io::{self, ErrorKind, Read};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, SyncSender};

use mio::event::Event;
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use paddock_client::{
    ClientContext, Disconnect, Ending, Export, Frontend, Io, IoError, OpenError, Outcome, PendingClient,
    ReceiveStatus, RequestCost, Time, is_ready,
};
use rustix::event::PollFlags;
use slab::Slab;

/// How many requests one disk may submit in one turn, before the worker serves its other clients.
const MAX_REQUESTS_PER_TURN: usize = 64;

/// Has space for the one result, so sending it never blocks the worker.
type Reply = SyncSender<Result<Outcome, IoError>>;
/// Carries the disk's size, which the connection keeps up to date.
type OpenReply = Sender<Result<Arc<AtomicU64>, OpenError>>;

pub(crate) struct Request {
    pub(crate) io: Io,
    pub(crate) reply: Reply,
}

pub(crate) struct PendingConnection {
    wakes: UnixStream,
    requests: Receiver<Request>,
    opened: OpenReply,
}

struct Connection {
    wakes: UnixStream,
    requests: Receiver<Request>,
    size: Arc<AtomicU64>,
    /// A request that was taken from the channel, but not admitted.
    deferred: Option<Request>,
    in_flight: Slab<InFlight>,
    /// The memory of requests that have finished since the last `send`.
    freed_bytes: usize,
}

struct InFlight {
    reply: Reply,
    memory_bytes: usize,
}

impl PendingConnection {
    /// `wakes` must be non-blocking.
    pub(crate) fn new(
        wakes: std::os::unix::net::UnixStream,
        requests: Receiver<Request>,
        opened: OpenReply,
    ) -> Self {
        Self { wakes: UnixStream::from_std(wakes), requests, opened }
    }
}

impl PendingClient for PendingConnection {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.wakes, token, Interest::READABLE)
    }

    fn on_event(&mut self, _: &Event) {}

    fn has_hung_up(&self) -> bool {
        is_ready(&self.wakes, PollFlags::RDHUP)
    }

    fn accept(self: Box<Self>, _: &str, export: Export) -> Result<Box<dyn Frontend>, Disconnect> {
        let size = Arc::new(AtomicU64::new(export.size));
        self.opened.send(Ok(size.clone())).map_err(|_| Disconnect::Left)?;
        Ok(Box::new(Connection {
            wakes: self.wakes,
            requests: self.requests,
            size,
            deferred: None,
            in_flight: Slab::new(),
            freed_bytes: 0,
        }))
    }

    fn refuse(self: Box<Self>, _: &Registry, error: &OpenError) {
        _ = self.opened.send(Err(error.clone()));
    }
}

impl Connection {
    /// Empties the socket. This comes before the channel is read, so that no request's wake-up is lost.
    fn discard_wakes(&mut self) -> Result<(), Disconnect> {
        loop {
            match self.wakes.read(&mut [0; 256]) {
                Ok(0) => return Err(Disconnect::Left),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl Frontend for Connection {
    fn on_event(&mut self, _: &Event) {}

    fn receive(&mut self, context: &mut ClientContext<'_>) -> Result<ReceiveStatus, Disconnect> {
        self.discard_wakes()?;
        for _ in 0..MAX_REQUESTS_PER_TURN {
            let Some(request) = self.deferred.take().or_else(|| self.requests.try_recv().ok()) else {
                return Ok(ReceiveStatus::Idle);
            };
            let cost = RequestCost::of_data(request.io.data_bytes());
            if !context.admit(cost) {
                self.deferred = Some(request);
                return Ok(ReceiveStatus::Deferred);
            }
            let tag =
                self.in_flight.insert(InFlight { reply: request.reply, memory_bytes: cost.memory_bytes });
            context.submit(tag, request.io);
        }
        Ok(ReceiveStatus::More)
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        let InFlight { reply, memory_bytes } = self.in_flight.remove(tag);
        _ = reply.send(result);
        self.freed_bytes += memory_bytes;
        None
    }

    /// The results have left already, in `complete`.
    fn send(&mut self, context: &mut ClientContext<'_>) -> Result<bool, Disconnect> {
        context.release(mem::take(&mut self.freed_bytes));
        Ok(false)
    }

    fn announce_growth(&mut self, export: Export) -> bool {
        self.size.store(export.size, Ordering::Relaxed);
        true
    }

    fn has_hung_up(&self) -> bool {
        is_ready(&self.wakes, PollFlags::RDHUP)
    }

    /// Dropping the handle is the caller's goodbye.
    fn ending(&mut self) -> Ending {
        if self.has_hung_up() { Ending::Closed } else { Ending::Lost }
    }

    /// A result belongs to its caller as soon as it is complete, so no caller can tie up the worker's memory.
    fn stalled_since(&self) -> Option<Time> {
        None
    }
}
