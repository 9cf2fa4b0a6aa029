//! A connection on its way from one process to the next.

use std::io;

use mio::event::Event;
use mio::net::{TcpStream, UnixStream};
use mio::{Registry, Token};
use paddock_client::{Disconnect, Export, Frontend, OpenError, PendingClient, Process, keys};
use paddock_succession::{Descriptor, saved};

use super::{Connection, Input};
use crate::{Protocol, Socket};

/// A predecessor's connection, until its disk is open here.
pub struct Inherited<P>(Connection<P>);

impl<P: Protocol> Connection<P> {
    pub(super) fn save_stream(&self) -> io::Result<Option<saved::Stream>> {
        let is_intact = self.backlog_cover.matches(usize::MAX, [&self.backlog[..]])
            && self.unsent_cover.matches(usize::MAX, self.protocol.unsent());
        if self.socket.has_tls() || self.input == Input::Ended || !is_intact {
            return Ok(None);
        }
        Ok(Some(saved::Stream {
            socket: Descriptor::copy_of(&self.socket)?,
            is_tcp: self.socket.is_tcp(),
            backlog: self.backlog.clone(),
            must_probe: self.must_probe,
        }))
    }
}

impl<P: Protocol> Inherited<P> {
    /// `undecoded` is the start of a request, which the predecessor's protocol had taken already.
    pub fn new(stream: saved::Stream, protocol: P, undecoded: &[u8]) -> io::Result<Self> {
        let socket = if stream.is_tcp {
            Socket::tcp(TcpStream::from_std(stream.socket.open()))?
        } else {
            Socket::unix(UnixStream::from_std(stream.socket.open()))?
        };
        let mut connection = Connection::new(socket, protocol, [undecoded, &stream.backlog].concat());
        connection.backlog_cover.update(0, [&connection.backlog[..]]);
        connection.must_probe = stream.must_probe;
        Ok(Self(connection))
    }
}

impl<P: Protocol + 'static> PendingClient for Inherited<P> {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.0.socket.register(registry, token)
    }

    fn on_event(&mut self, event: &Event) {
        self.0.socket.on_event(event);
    }

    /// Its last bytes may say that the client is done with its disk, so they are still read.
    fn has_hung_up(&self) -> bool {
        false
    }

    fn peer(&self) -> io::Result<Option<Process>> {
        if self.0.socket.is_tcp() { Ok(None) } else { keys::peer_of(&self.0.socket) }
    }

    fn accept(mut self: Box<Self>, _: &str, export: Export) -> Result<Box<dyn Frontend>, Disconnect> {
        self.0.protocol.resume(export);
        Ok(Box::new(self.0))
    }

    /// The client hears the reason when it reconnects.
    fn refuse(self: Box<Self>, _: &Registry, _: &OpenError) {}
}
