//! An I/O queue on its disk's worker, while the disk is being attached and afterwards.

use std::io;
use std::sync::{Arc, Weak};

use mio::event::Event;
use mio::{Registry, Token};
use paddock_client::{
    Disconnect, Ending, Export, Frontend, Io, IoError, OpenError, Outcome, PendingClient, RequestCost,
};
use paddock_event_loop::Mailbox;
use paddock_frontend_stream::{Connection, Inherited, Protocol, Socket, Step};
use paddock_nvme::{Connect, Handshake, IoQueue, Refusal, Request, SavedTransport, Status};
use paddock_stream::Payload;
use paddock_succession::saved;

use crate::peer::send;
use crate::server::ToServer;
use crate::subsystem::as_namespace;

/// Ties an I/O queue to its controller. The admin queue owns it, and drops it at a reset, a shutdown or a hang-up.
pub(crate) struct Association {
    pub(crate) controller: u16,
    pub(crate) server: Arc<Mailbox<ToServer>>,
}

/// An I/O queue whose Connect waits for the disk.
pub(crate) struct Opening {
    pub(crate) socket: Socket,
    pub(crate) handshake: Handshake,
    pub(crate) connect: Connect,
    pub(crate) association: Weak<Association>,
}

struct Open {
    queue: IoQueue,
    association: Weak<Association>,
    /// The token only reads, and another host has had its disk. Only a new connection can find that free again.
    must_reconnect: bool,
}

impl PendingClient for Opening {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.socket.register(registry, token)
    }

    fn on_event(&mut self, event: &Event) {
        self.socket.on_event(event);
    }

    fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    /// Only root on this machine can connect.
    fn is_kernel(&self) -> bool {
        true
    }

    fn accept(mut self: Box<Self>, _: &str, export: Export) -> Result<Box<dyn Frontend>, Disconnect> {
        let mut sent_ahead = [0];
        let bytes = self.socket.read_now(&mut sent_ahead)?;
        if let Err(violation) = self.handshake.receive(&sent_ahead[..bytes]) {
            send(&mut self.socket, &mut self.handshake.transport)?;
            return Err(Disconnect::protocol(violation));
        }
        let mut open = Open {
            queue: self.handshake.open_io_queue(&self.connect, None),
            association: self.association,
            must_reconnect: false,
        };
        open.set_export(export);
        Ok(Box::new(Connection::new(self.socket, open, Vec::new())))
    }

    /// Linux removes its device at a lasting refusal, so only a reader whose disk has moved gets one. If the token has
    /// just been removed, the next attempt finds an empty subsystem.
    fn refuse(mut self: Box<Self>, _: &Registry, error: &OpenError) {
        let has_moved = matches!(error, OpenError::ReadElsewhere { .. });
        self.handshake.refuse(&self.connect, if has_moved { Refusal::Subsystem } else { Refusal::Busy });
        // A host that does not get this takes the hang-up for a refusal too.
        _ = send(&mut self.socket, &mut self.handshake.transport);
    }
}

pub(crate) fn inherit(
    stream: saved::Stream,
    queue: SavedTransport,
    association: Weak<Association>,
) -> io::Result<Box<dyn PendingClient>> {
    let (queue, undecoded) = IoQueue::restore(queue);
    Ok(Box::new(Inherited::new(stream, Open { queue, association, must_reconnect: false }, &undecoded)?))
}

impl Open {
    /// The admin queue hears of a new size from here, and so never announces one that this worker would refuse.
    fn set_export(&mut self, export: Export) {
        self.queue.namespace = Some(as_namespace(export));
        if let Some(association) = self.association.upgrade() {
            association.server.post(ToServer::Namespace(self.association.clone(), as_namespace(export)));
        }
    }
}

impl Protocol for Open {
    fn decode(
        &mut self,
        input: &mut &[u8],
        admit: impl FnMut(RequestCost) -> bool,
    ) -> Result<Step, Disconnect> {
        if self.association.strong_count() == 0 {
            return Err(Disconnect::Left);
        }
        if self.must_reconnect && !input.is_empty() {
            return Err(Disconnect::Left);
        }
        Ok(match self.queue.decode(input, admit).map_err(Disconnect::protocol)? {
            paddock_nvme::Step::Request(tag, request) => Step::Io(tag, as_io(request)),
            paddock_nvme::Step::NeedsInput => Step::NeedsInput,
            paddock_nvme::Step::Deferred => Step::Deferred,
        })
    }

    fn payload(&mut self) -> Option<&mut Payload> {
        self.queue.transport.payload()
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        let data = |outcome| if let Outcome::Data(pieces) = outcome { pieces } else { Default::default() };
        self.must_reconnect |=
            matches!(result, Err(IoError::Fenced)) && self.queue.namespace.is_some_and(|it| it.read_only);
        let status =
            |error| if self.must_reconnect { as_status(error).with_retry() } else { as_status(error) };
        self.queue.complete(tag, result.map(data).map_err(status)).map(as_io)
    }

    fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.queue.transport.unsent()
    }

    fn sent(&mut self, bytes: usize) -> usize {
        self.queue.transport.sent(bytes)
    }

    /// A host that closes a queue has given up all its commands.
    fn is_idle(&self) -> bool {
        true
    }

    fn gives_up_at_end(&self) -> bool {
        true
    }

    fn announce_growth(&mut self, export: Export) -> bool {
        self.set_export(export);
        true
    }

    fn save(&self, stream: saved::Stream) -> Option<saved::Transport> {
        let association = self.association.upgrade().filter(|_| !self.must_reconnect)?;
        Some(saved::Transport::Nvme(stream, association.controller, self.queue.save()?))
    }

    fn resume(&mut self, export: Export) {
        self.set_export(export);
    }

    /// A reset looks the same. A host says goodbye on its admin queue.
    fn ending(&self, _: &[u8]) -> Ending {
        Ending::Broken
    }
}

fn as_io(request: Request) -> Io {
    match request {
        Request::Read { offset, length } => Io::Read { offset, length },
        Request::Write { offset, data } => Io::Write { offset, data },
        Request::Zero { offset, length } => Io::Zero { offset, length },
    }
}

fn as_status(error: IoError) -> Status {
    match error {
        IoError::OutOfRange => Status::OUT_OF_RANGE,
        IoError::NoSpace => Status::CAPACITY_EXCEEDED,
        IoError::ReadOnly => Status::WRITE_PROTECTED,
        IoError::Damaged => Status::UNRECOVERED_READ,
        IoError::Fenced => Status::DENIED,
    }
}
