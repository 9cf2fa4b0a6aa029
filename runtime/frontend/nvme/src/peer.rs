//! A connection on the server's thread: one that has yet to become a queue, or a queue that needs no disk.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Instant;

use paddock_client::Disconnect;
use paddock_frontend_stream::Socket;
use paddock_nvme::{AdminQueue, Connect, Handshake, IoQueue, Transport, Violation};

use crate::io_queue::Association;

const READ_BYTES: usize = 4096;

pub(crate) struct Peer {
    pub(crate) socket: Socket,
    pub(crate) role: Role,
    /// For a Connect with a token that is not this host's.
    pub(crate) lookup: Option<paddock_client::Lookup>,
}

pub(crate) enum Role {
    /// With the Connect that waits for its answer, and when that came.
    New(Handshake, Option<(Connect, Instant)>),
    Admin(Controller),
    /// The I/O queue of a removed token.
    Denied(IoQueue),
}

pub(crate) struct Controller {
    pub(crate) queue: AdminQueue,
    /// The command that made it.
    pub(crate) connect: Connect,
    /// Set from its I/O queue's Connect until a reset or a shutdown.
    pub(crate) association: Option<Arc<Association>>,
    pub(crate) has_had_io_queue: bool,
}

impl Peer {
    /// The controller, if its host has shut it down after using it. A host may also make one only to ask about a token.
    pub(crate) fn shut_down_controller(&self) -> Option<&Controller> {
        let Role::Admin(controller) = &self.role else { return None };
        (controller.has_had_io_queue && controller.queue.is_shut_down()).then_some(controller)
    }

    /// Reads once and answers, unless earlier answers are unsent. Returns whether another step can be taken at once.
    pub(crate) fn step(&mut self) -> Result<bool, Disconnect> {
        let mut received = Ok(());
        if self.role.transport().unsent().next().is_none() {
            let mut buffer = [0; READ_BYTES];
            let bytes = self.socket.read(&mut buffer)?;
            received = self.role.receive(&buffer[..bytes]);
        }
        send(&mut self.socket, self.role.transport())?;
        received.map_err(Disconnect::protocol)?;
        let has_work = self.socket.is_readable() || self.role.transport().unsent().next().is_some();
        Ok(has_work && !self.socket.is_congested())
    }
}

impl Role {
    fn transport(&mut self) -> &mut Transport {
        match self {
            Self::New(handshake, _) => &mut handshake.transport,
            Self::Admin(controller) => &mut controller.queue.transport,
            Self::Denied(queue) => &mut queue.transport,
        }
    }

    fn receive(&mut self, mut input: &[u8]) -> Result<(), Violation> {
        match self {
            Self::New(handshake, waiting) => {
                if let Some(connect) = handshake.receive(input)? {
                    *waiting = Some((connect, Instant::now()));
                }
            }
            Self::Admin(controller) => {
                if !controller.queue.receive(input)? {
                    controller.association = None;
                }
            }
            Self::Denied(queue) => _ = queue.decode(&mut input, |_| true)?,
        }
        Ok(())
    }
}

impl Controller {
    pub(crate) fn awaits(&self, io_queue: &Connect) -> bool {
        self.queue.is_ready()
            && self.association.is_none()
            && (&self.connect.subsystem, &self.connect.host) == (&io_queue.subsystem, &io_queue.host)
    }
}

/// Sends as much as the socket takes at once.
pub(crate) fn send(socket: &mut Socket, transport: &mut Transport) -> io::Result<()> {
    let bytes = socket.write(&Vec::from_iter(transport.unsent().map(IoSlice::new)))?;
    transport.sent(bytes);
    Ok(())
}
