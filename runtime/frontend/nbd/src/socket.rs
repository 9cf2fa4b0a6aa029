//! A client's socket: unix, TCP, or TLS over TCP. It never blocks, and remembers what is left to read.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use mio::event::{Event, Source};
use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};
use paddock_membership::ClientIdentity;
use rustix::event::PollFlags;
use rustix::net::sockopt;
use rustls::{ServerConfig, ServerConnection};

use super::far_end;
use super::probing::{Probe, Prober};
use crate::gateway::front::is_now;
use crate::gateway::identity;

/// The kernel caps this. Its default would cut a large read's reply into many wake-ups.
const SEND_BUFFER_BYTES: usize = 2 << 20;
/// A host that vanished must not keep its disks attached for good.
const PROBE_AFTER: Duration = Duration::from_secs(30);
const PROBE_EVERY: Duration = Duration::from_secs(10);

trait Stream: Read + Write + Source + AsFd + Send {
    /// Whether the client has closed, though this end has not been told yet.
    fn is_closing_unseen(&self) -> bool {
        false
    }

    fn is_broken(&self) -> bool {
        false
    }

    /// How much of what was written the client's host has yet to take, if that can be told.
    fn unacknowledged_bytes(&self) -> Option<usize> {
        None
    }
}

impl Stream for UnixStream {}

impl Stream for TcpStream {
    fn is_closing_unseen(&self) -> bool {
        matches!((self.peer_addr(), self.local_addr()), (Ok(client), Ok(us)) if far_end::is_closing(client, us))
    }

    /// A close shuts one direction. Only a reset or a timeout shuts both.
    fn is_broken(&self) -> bool {
        is_now(self, PollFlags::HUP)
    }

    fn unacknowledged_bytes(&self) -> Option<usize> {
        far_end::unacknowledged_bytes(self.peer_addr().ok()?, self.local_addr().ok()?)
    }
}

pub(super) struct Socket {
    stream: Box<dyn Stream>,
    pub(super) identity: ClientIdentity,
    tls: Option<Box<ServerConnection>>,
    prober: Prober,
    token: Token,
    /// Events report edges, so this stays set until a read has found the end of the input.
    readable: bool,
    closing: bool,
    /// A write found no room, and no event has reported any since.
    congested: bool,
    watches_room: bool,
}

impl Socket {
    pub(super) fn unix(stream: UnixStream) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        Ok(Self::new(identity::of_unix_peer(&stream), Box::new(stream)))
    }

    pub(super) fn tcp(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(&stream, PROBE_EVERY)?;
        Ok(Self::new(identity::of_address(stream.peer_addr()?.ip()), Box::new(stream)))
    }

    fn new(identity: ClientIdentity, stream: Box<dyn Stream>) -> Self {
        let token = Token(0);
        Self {
            stream,
            identity,
            tls: None,
            prober: Prober::default(),
            token,
            readable: true,
            closing: false,
            congested: false,
            watches_room: false,
        }
    }

    pub(super) fn start_tls(&mut self, config: Arc<ServerConfig>) -> io::Result<()> {
        self.tls = Some(Box::new(ServerConnection::new(config).map_err(io::Error::other)?));
        Ok(())
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        (self.token, self.congested, self.watches_room) = (token, false, false);
        self.stream.register(registry, token, Interest::READABLE)
    }

    pub(super) fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.stream.deregister(registry)
    }

    /// Asks for an event when there is room to write, but only while there is none: a unix socket
    /// would otherwise report room each time that the client reads a reply.
    pub(super) fn watch(&mut self, registry: &Registry) -> io::Result<()> {
        if self.watches_room == self.congested {
            return Ok(());
        }
        self.watches_room = self.congested;
        let interest =
            if self.congested { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        self.stream.reregister(registry, self.token, interest)
    }

    pub(super) fn notice(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.congested &= !(event.is_writable() || event.is_error());
    }

    pub(super) fn is_readable(&self) -> bool {
        self.readable
    }

    pub(super) fn is_congested(&self) -> bool {
        self.congested
    }

    /// The far end is asked first, so that a close which arrives meanwhile is not missed at both.
    pub(super) fn has_hung_up(&self) -> bool {
        self.stream.is_closing_unseen() || is_now(&self.stream, PollFlags::RDHUP)
    }

    /// Without TLS a client is on this host, where `has_hung_up` leaves no doubt.
    pub(super) fn start_probing(&mut self) -> bool {
        if self.tls.is_some() {
            self.prober.doubt();
        }
        self.tls.is_some()
    }

    /// Whether the network ended the connection, or may have. Then the client may be about to reconnect.
    pub(super) fn is_broken(&self) -> bool {
        self.stream.is_broken()
    }

    pub(super) fn probe(&mut self) -> io::Result<Probe> {
        if self.stream.unacknowledged_bytes().is_some_and(|bytes| self.prober.is_answered(bytes)) {
            return Ok(Probe::Answered);
        }
        if self.tls.as_ref().is_some_and(|tls| tls.wants_write()) {
            return Ok(Probe::UnderWay);
        }
        match self.prober.probe(&mut self.stream) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(Probe::UnderWay),
            other => other,
        }
    }

    /// Zero if nothing has arrived. The end of the input is an error.
    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        let result = match &mut self.tls {
            Some(tls) => read_tls(tls, &mut *self.stream, buffer),
            // A short read has emptied the socket, which saves the call that would say so.
            None => self
                .stream
                .read(buffer)
                .inspect(|&bytes| self.readable = bytes == buffer.len() || self.closing),
        };
        match result {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            other => other,
        }
    }

    /// Takes as much as there is room for. With no pieces, it only sends what TLS has pending.
    pub(super) fn write(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        if self.congested {
            return Ok(0);
        }
        let mut taken = 0;
        let result = match &mut self.tls {
            Some(tls) => tls.writer().write_vectored(pieces).and_then(|bytes| {
                taken = bytes;
                flush_tls(tls, &mut self.prober.records(&mut self.stream))
            }),
            None if pieces.is_empty() => Ok(()),
            None => self.stream.write_vectored(pieces).map(|bytes| taken = bytes),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.congested = true,
            other => other?,
        }
        Ok(taken)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            // Also sends the alert that tells a client why its certificate was refused.
            tls.send_close_notify();
            let _ = flush_tls(tls, &mut self.prober.records(&mut self.stream));
        }
    }
}

fn read_tls(tls: &mut ServerConnection, stream: &mut dyn Stream, buffer: &mut [u8]) -> io::Result<usize> {
    loop {
        match tls.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            other => return other,
        }
        tls.read_tls(stream)?;
        tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    }
}

fn flush_tls(tls: &mut ServerConnection, stream: &mut dyn Write) -> io::Result<()> {
    while tls.wants_write() {
        tls.write_tls(stream)?;
    }
    Ok(())
}
