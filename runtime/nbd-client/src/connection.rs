//! One NBD connection that never blocks, so that one thread can drive thousands.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::net::ToSocketAddrs;

use bytes::{Buf, BufMut};
use mio::event::Source;
use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};
use slab::Slab;

use crate::buffer::Buffer;
use crate::handshake::Handshake;
use crate::{Address, Errno, Error, Export, Uri};

pub(crate) const REQUEST_MAGIC: u32 = 0x2560_9513;
const REQUEST_BYTES: usize = 28;
const DISCONNECT: u16 = 2;
const REPLY_MAGIC: u32 = 0x6744_6698;
const REPLY_BYTES: usize = 16;
const RECEIVE_BYTES: usize = 256 << 10;

/// Each request carries a `T` of the caller's, which comes back with its answer.
pub struct Connection<T> {
    socket: Box<dyn Socket>,
    handshake: Handshake,
    export: Option<Export>,
    incoming: Buffer,
    outgoing: Buffer,
    /// Keyed by the cookie on the wire.
    in_flight: Slab<(Request, T)>,
}

trait Socket: Read + Write + Source + Send {}
impl<S: Read + Write + Source + Send> Socket for S {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub command: Command,
    pub offset: u64,
    pub length: u32,
    pub force_unit_access: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read = 0,
    Write = 1,
    Zero = 6,
}

impl<T> Connection<T> {
    /// Starts to connect. Call [`Self::receive`] and [`Self::flush`] whenever `token` is ready.
    pub fn dial(uri: &Uri, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket: Box<dyn Socket> = match &uri.address {
            Address::Unix(path) => Box::new(UnixStream::connect(path)?),
            Address::Tcp { host, port } => {
                let address = (host.as_str(), *port).to_socket_addrs()?.min().ok_or(ErrorKind::NotFound)?;
                let stream = TcpStream::connect(address)?;
                stream.set_nodelay(true)?;
                Box::new(stream)
            }
        };
        registry.register(&mut *socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            socket,
            handshake: Handshake::new(&uri.export),
            export: None,
            incoming: Buffer::default(),
            outgoing: Buffer::default(),
            in_flight: Slab::new(),
        })
    }

    /// `None` until the handshake is done.
    pub fn export(&self) -> Option<Export> {
        self.export
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = &(Request, T)> {
        self.in_flight.iter().map(|(_, entry)| entry)
    }

    /// Hangs up without a word, as a client does that means to reconnect. Returns the requests that got no answer.
    pub fn close(mut self) -> impl Iterator<Item = (Request, T)> {
        self.export = None;
        mem::take(&mut self.in_flight).into_iter().map(|(_, entry)| entry)
    }

    /// Queues a request. For a write, `fill` makes the payload in place.
    pub fn send(&mut self, request: Request, context: T, fill: impl FnOnce(&mut [u8])) {
        let export = self.export.expect("requests follow the handshake");
        let payload_bytes = if request.command == Command::Write { request.length as usize } else { 0 };
        let length = REQUEST_BYTES + payload_bytes;
        let (mut head, payload) = self.outgoing.spare_capacity(length)[..length].split_at_mut(REQUEST_BYTES);
        head.put_u32(REQUEST_MAGIC);
        head.put_u16((request.force_unit_access && export.can_force_unit_access).into());
        head.put_u16(request.command as u16);
        head.put_u64(self.in_flight.insert((request, context)) as u64);
        head.put_u64(request.offset);
        head.put_u32(request.length);
        fill(payload);
        self.outgoing.commit(length);
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.outgoing.bytes().len()
    }

    /// Sends as much as the socket takes.
    pub fn flush(&mut self) -> Result<(), Error> {
        while !self.outgoing.bytes().is_empty() {
            match self.socket.write(self.outgoing.bytes()) {
                Ok(sent) => self.outgoing.consume(sent),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Hands every answer that has arrived to `answered`, with the data if it is a read's.
    ///
    /// Set `closed` if the server may have hung up. No further readiness event would come then, so the socket
    /// is read until it reports its end.
    pub fn receive(
        &mut self,
        closed: bool,
        mut answered: impl FnMut(Request, T, Result<&[u8], Errno>),
    ) -> Result<(), Error> {
        loop {
            let spare_capacity = self.handshake.room_in(&mut self.incoming, RECEIVE_BYTES);
            let (received, is_exhausted) = match self.socket.read(spare_capacity) {
                Ok(0) => return Err(Error::HungUp),
                // A short read has emptied the socket, which saves a system call to find that out.
                Ok(received) => (received, received < spare_capacity.len() && !closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => (0, true),
                Err(error) => return Err(error.into()),
            };
            self.incoming.commit(received);
            if self.export.is_none() {
                self.export = self.handshake.advance(&mut self.incoming, &mut self.outgoing)?;
                self.flush()?;
            }
            let mut used = 0;
            while let Some(length) = self.deliver(used, &mut answered)? {
                used += length;
            }
            self.incoming.consume(used);
            if is_exhausted {
                return Ok(());
            }
        }
    }

    /// Delivers the reply at `start` of the received bytes if it is whole, and returns its length.
    fn deliver(
        &mut self,
        start: usize,
        answered: &mut impl FnMut(Request, T, Result<&[u8], Errno>),
    ) -> Result<Option<usize>, Error> {
        let reply = self.export.and(self.incoming.bytes()[start..].split_at_checked(REPLY_BYTES));
        let Some((mut head, rest)) = reply else { return Ok(None) };
        if head.get_u32() != REPLY_MAGIC {
            return Err(Error::Protocol("a reply has the wrong magic number"));
        }
        let errno = head.get_u32();
        let cookie = usize::try_from(head.get_u64()).unwrap_or(usize::MAX);
        let (request, _) = self.in_flight.get(cookie).ok_or(Error::Protocol("a reply answers no request"))?;
        let data_bytes = if request.command == Command::Read && errno == 0 { request.length } else { 0 };
        let Some(data) = rest.get(..data_bytes as usize) else { return Ok(None) };
        let (request, context) = self.in_flight.remove(cookie);
        answered(request, context, if errno == 0 { Ok(data) } else { Err(Errno(errno)) });
        Ok(Some(REPLY_BYTES + data.len()))
    }
}

impl<T> Drop for Connection<T> {
    /// Says that the client is done, without which a server may keep the export for its return.
    fn drop(&mut self) {
        if self.export.is_some() && self.outgoing.bytes().is_empty() {
            let mut request = [0; REQUEST_BYTES];
            let mut head = &mut request[..];
            head.put_u32(REQUEST_MAGIC);
            head.put_u32(DISCONNECT.into());
            _ = self.socket.write(&request);
        }
    }
}
