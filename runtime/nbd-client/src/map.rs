//! A blocking connection that only asks for block status.
//!
//! Block status needs structured replies, which apply to a whole connection. Using a separate one lets the
//! connections that carry data keep to simple replies.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::buffer::Buffer;
use crate::connection::REQUEST_MAGIC;
use crate::handshake::Handshake;
use crate::{Address, Errno, Error, Uri};

const COMMAND_BLOCK_STATUS: u16 = 7;
const CHUNK_BLOCK_STATUS: u16 = 5;
const CHUNK_HEAD_BYTES: usize = 20;
const MAX_CHUNK_BYTES: usize = 32 << 20;
const MAX_QUERY_BYTES: u64 = (1 << 32) - (4 << 20);

trait Socket: Read + Write + Send {}
impl<S: Read + Write + Send> Socket for S {}

pub struct Mapper {
    socket: Box<dyn Socket>,
    /// The export's, in bytes, as this connection was told.
    pub size: u64,
    /// Decides from an extent's status flags whether it is one of those to find.
    is_wanted: fn(u32) -> bool,
}

/// Which parts of an export to find.
#[derive(Clone, Copy, Debug)]
pub enum Map<'a> {
    /// Those that may not be zeroes.
    Data,
    /// Those that may have changed since this snapshot.
    ChangedSince(&'a str),
}

impl Mapper {
    pub fn open(socket: &Path, export: &str, map: Map) -> Result<Self, Error> {
        Self::dial(&Uri::unix(socket, export), map, None)
    }

    /// Each answer must come within `timeout`.
    pub fn dial(uri: &Uri, map: Map, timeout: Option<Duration>) -> Result<Self, Error> {
        let (context, is_wanted): (_, fn(u32) -> bool) = match map {
            Map::Data => ("base:allocation".to_owned(), |flags| flags & 0b10 == 0),
            Map::ChangedSince(snapshot) => (format!("qemu:dirty-bitmap:{snapshot}"), |flags| flags & 1 == 1),
        };
        let mut socket: Box<dyn Socket> = match &uri.address {
            Address::Unix(path) => {
                let stream = UnixStream::connect(path)?;
                stream.set_read_timeout(timeout)?;
                Box::new(stream)
            }
            Address::Tcp { host, port } => {
                let stream = TcpStream::connect((host.as_str(), *port))?;
                stream.set_read_timeout(timeout)?;
                Box::new(stream)
            }
        };
        let mut handshake = Handshake::with_context(&uri.export, &context);
        let (mut incoming, mut outgoing) = (Buffer::default(), Buffer::default());
        loop {
            if let Some(export) = handshake.advance(&mut incoming, &mut outgoing)? {
                return Ok(Self { socket, size: export.size, is_wanted });
            }
            socket.write_all(outgoing.bytes())?;
            outgoing.consume(outgoing.bytes().len());
            match socket.read(handshake.room_in(&mut incoming, 1024))? {
                0 => return Err(Error::HungUp),
                received => incoming.commit(received),
            }
        }
    }

    /// The wanted ranges among the export's first `size` bytes, in order.
    pub fn ranges(&mut self, size: u64) -> Result<Vec<Range<u64>>, Error> {
        self.some_ranges(&mut (0..size), usize::MAX)
    }

    /// The first wanted ranges of `rest`, which is shortened by what they cover. It stops asking once it has `enough`.
    pub fn some_ranges(&mut self, rest: &mut Range<u64>, enough: usize) -> Result<Vec<Range<u64>>, Error> {
        let (mut ranges, mut at, size) = (Vec::<Range<u64>>::new(), rest.start, rest.end);
        while at < size && ranges.len() < enough {
            let extents =
                self.ask(at, (size - at).min(MAX_QUERY_BYTES).try_into().expect("bounded above"))?;
            for mut extent in extents.chunks_exact(8) {
                let range = at..size.min(at + u64::from(extent.get_u32()));
                at = range.end;
                if !(self.is_wanted)(extent.get_u32()) {
                    continue;
                }
                match ranges.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => ranges.push(range),
                }
            }
        }
        rest.start = at;
        Ok(ranges)
    }

    fn ask(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, Error> {
        let mut request = Vec::new();
        request.put_u32(REQUEST_MAGIC);
        request.put_u32(COMMAND_BLOCK_STATUS.into());
        request.put_u64(0);
        request.put_u64(offset);
        request.put_u32(length);
        self.socket.write_all(&request)?;
        let head = self.receive(CHUNK_HEAD_BYTES)?;
        let (kind, bytes) = ((&head[6..]).get_u16(), (&head[16..]).get_u32() as usize);
        if !(4..=MAX_CHUNK_BYTES).contains(&bytes) {
            return Err(Error::Protocol("a block status has an impossible length"));
        }
        let mut body = self.receive(bytes)?;
        match (kind, body.split_off(4)) {
            (CHUNK_BLOCK_STATUS, extents) if extents.get(..4).is_some_and(|length| length != [0; 4]) => {
                Ok(extents)
            }
            (CHUNK_BLOCK_STATUS, _) => Err(Error::Protocol("a block status covers nothing")),
            _ => Err(Error::Failed(Errno(body.as_slice().get_u32()))),
        }
    }

    fn receive(&mut self, bytes: usize) -> Result<Vec<u8>, Error> {
        let mut buffer = vec![0; bytes];
        self.socket.read_exact(&mut buffer)?;
        Ok(buffer)
    }
}
