//! A client on a stream socket, with an open disk. It runs on the disk's worker.
//!
//! An idle connection holds no buffer, so a host can keep thousands open.

mod succession;

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::mem;

use bytes::Bytes;
use mio::event::Event;
use paddock_client::{
    ClientContext, Disconnect, Ending, Export, Frontend, Io, IoError, Outcome, ReceiveStatus, Time,
};
use paddock_stream::{Cover, Portion};
use paddock_succession::saved;
use smallvec::SmallVec;

pub use self::succession::Inherited;
use crate::{Protocol, Socket, Step};

/// In one turn a connection gets one read of this size, or one of [`MAX_PAYLOAD_READ_BYTES`] for the rest of a
/// large write. The small writes of one read reach the nodes together, and share their commits.
const READ_BYTES: usize = 256 << 10;
const MAX_PAYLOAD_READ_BYTES: usize = 512 << 10;
/// The rest of a write is read straight into its own allocation if at least this much is missing. For less, it is
/// cheaper to copy from the shared buffer, and get the next requests in the same system call.
const MIN_IN_PLACE_BYTES: usize = 16 << 10;
const MAX_PIECES_PER_WRITE: usize = 256;

thread_local! {
    /// Shared by all the connections of a worker.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub struct Connection<P> {
    socket: Socket,
    protocol: P,
    /// Bytes that were read from the socket, but follow a request that has not been admitted yet.
    backlog: Bytes,
    backlog_cover: Cover,
    unsent_cover: Cover,
    portion: Portion,
    input: Input,
    /// The stream ended while a request was open, so the client may only have timed out, and may dial again.
    has_left_requests: bool,
    /// The client may have closed its socket before a snapshot, with a write still in the network. A closed socket answers
    /// any byte with a reset. So the next write is held until the client's host has acknowledged one.
    must_probe: bool,
    held_write: Option<(usize, Io)>,
    payload_awaited_since: Option<Time>,
    reply_unread_since: Option<Time>,
}

/// Where the next request comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Socket,
    /// The decoder or the backlog holds a request that has not been admitted. The socket is not read meanwhile,
    /// which is what slows the client down.
    Deferred,
    /// The client will send no more, but may be waiting for its replies.
    Ended,
}

impl<P: Protocol> Connection<P> {
    /// `backlog` is what has been read from the socket, and not decoded.
    pub fn new(socket: Socket, protocol: P, backlog: Vec<u8>) -> Self {
        Self {
            socket,
            protocol,
            input: if backlog.is_empty() { Input::Socket } else { Input::Deferred },
            has_left_requests: false,
            backlog: backlog.into(),
            backlog_cover: Cover::default(),
            unsent_cover: Cover::default(),
            portion: Portion::default(),
            must_probe: false,
            held_write: None,
            payload_awaited_since: None,
            reply_unread_since: None,
        }
    }

    fn read(&mut self, context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        if let Some(payload) = self.protocol.payload()
            && payload.missing_bytes() >= MIN_IN_PLACE_BYTES
        {
            let buffer = payload.buffer();
            let length = buffer.len().min(MAX_PAYLOAD_READ_BYTES).min(context.max_copy_bytes());
            let bytes = self.socket.read(&mut buffer[..length])?;
            payload.received(bytes);
            return self.decode(&mut &[][..], context);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let bytes = self.socket.read(&mut buffer[..READ_BYTES.min(context.max_copy_bytes())])?;
            let mut input = &buffer[..bytes];
            self.decode(&mut input, context)?;
            self.backlog_cover.update(self.backlog.len(), [input]);
            self.backlog = Bytes::copy_from_slice(input);
            Ok(())
        })
    }

    fn resume(&mut self, context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        let backlog = mem::take(&mut self.backlog);
        let mut input = &backlog[..];
        if !self.backlog_cover.matches(input.len(), [input]) {
            return Err(Disconnect::FlippedBit);
        }
        self.decode(&mut input, context)?;
        self.backlog_cover.update(backlog.len() - input.len(), [input]);
        self.backlog = backlog.slice_ref(input);
        Ok(())
    }

    fn probe_before(&mut self, tag: usize, write: Io) -> Result<(), Disconnect> {
        if !self.protocol.begin_reply() {
            return Err(Disconnect::MayHaveGivenUp);
        }
        (self.must_probe, self.held_write, self.input) = (false, Some((tag, write)), Input::Deferred);
        Ok(())
    }

    fn decode(&mut self, input: &mut &[u8], context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        if self.protocol.payload().is_some_and(|it| input.len() >= it.missing_bytes() && !it.is_intact()) {
            return Err(Disconnect::FlippedBit);
        }
        loop {
            match self.protocol.decode(input, |cost| context.admit(cost))? {
                Step::Io(tag, io) => {
                    self.payload_awaited_since = None;
                    if self.must_probe && io.writes() {
                        return self.probe_before(tag, io);
                    }
                    context.submit(tag, io);
                }
                step => {
                    self.input = match step {
                        Step::Deferred => Input::Deferred,
                        Step::Ended => Input::Ended,
                        _ => Input::Socket,
                    };
                    if let Some(payload) = self.protocol.payload() {
                        payload.wait();
                        self.payload_awaited_since.get_or_insert(context.now());
                    }
                    return Ok(());
                }
            }
        }
    }
}

impl<P: Protocol> Frontend for Connection<P> {
    fn on_event(&mut self, event: &Event) {
        self.socket.on_event(event);
    }

    fn receive(&mut self, context: &mut ClientContext<'_>) -> Result<ReceiveStatus, Disconnect> {
        if self.held_write.is_some() && !self.socket.is_acknowledged()? {
            return Ok(ReceiveStatus::Soon);
        }
        if let Some((tag, io)) = self.held_write.take() {
            // A closed socket still acknowledges a byte that it had got before.
            if self.must_probe {
                self.probe_before(tag, io)?;
                return Ok(ReceiveStatus::Soon);
            }
            context.submit(tag, io);
        }
        let received = match self.input {
            Input::Deferred => self.resume(context),
            Input::Socket if self.socket.is_readable() => self.read(context),
            Input::Socket | Input::Ended => Ok(()),
        };
        match received {
            Err(Disconnect::Socket(error)) if error.kind() == ErrorKind::UnexpectedEof => {
                (self.input, self.has_left_requests) = (Input::Ended, !self.protocol.is_idle());
            }
            Err(violation @ Disconnect::Protocol(_)) => {
                // The protocol may have queued its reason.
                _ = self.send(context);
                return Err(violation);
            }
            other => other?,
        }
        Ok(match self.input {
            Input::Deferred if self.held_write.is_some() => ReceiveStatus::Soon,
            Input::Deferred => ReceiveStatus::Deferred,
            Input::Socket if self.socket.is_readable() => ReceiveStatus::More,
            Input::Socket | Input::Ended => ReceiveStatus::Idle,
        })
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        self.protocol.complete(tag, result)
    }

    fn send(&mut self, context: &mut ClientContext<'_>) -> Result<bool, Disconnect> {
        let mut allowed_bytes = context.max_copy_bytes().min(self.portion.bytes());
        if !self.socket.is_congested() && !self.unsent_cover.matches(allowed_bytes, self.protocol.unsent()) {
            return Err(Disconnect::FlippedBit);
        }
        let mut pieces = SmallVec::<[IoSlice; 32]>::new();
        for piece in self.protocol.unsent().take(MAX_PIECES_PER_WRITE) {
            if allowed_bytes == 0 {
                break;
            }
            let part = &piece[..piece.len().min(allowed_bytes)];
            allowed_bytes -= part.len();
            pieces.push(IoSlice::new(part));
        }
        let bytes = self.socket.write(&pieces)?;
        self.portion.learn(pieces.iter().map(|piece| piece.len()).sum(), bytes);
        drop(pieces);
        let freed_bytes = self.protocol.sent(bytes);
        self.unsent_cover.update(bytes, self.protocol.unsent());
        context.release(freed_bytes);
        self.socket.update_interest(context.registry())?;

        let (unsent, congested) = (self.protocol.unsent().next().is_some(), self.socket.is_congested());
        if !unsent {
            self.reply_unread_since = None;
        } else if freed_bytes > 0 || self.reply_unread_since.is_none() {
            // Only a whole reply counts as progress, so a client cannot hold memory by reading a byte now and then.
            self.reply_unread_since = Some(context.now());
        }
        if self.input == Input::Ended && self.protocol.is_idle() && !congested {
            return Err(Disconnect::Left);
        }
        Ok(unsent && !congested)
    }

    fn is_congested(&self) -> bool {
        self.socket.is_congested()
    }

    fn announce_growth(&mut self, export: Export) -> bool {
        self.protocol.announce_growth(export)
    }

    fn announce_outside_read(&mut self, is_snapshot: bool) {
        // A destination reads often, and a source that was hung up on each time might never finish a write.
        self.must_probe |= self.socket.is_tcp() || (is_snapshot && self.protocol.is_relayed());
    }

    fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    fn test_connection(&self) {
        self.socket.hasten_keepalive();
    }

    fn is_unreachable(&self) -> bool {
        self.socket.is_unreachable()
    }

    fn ends_with_goodbye(&mut self) -> bool {
        self.protocol.ends_with_goodbye(&[&self.backlog[..], &self.socket.peek_to_end()].concat())
    }

    fn has_closed_socket(&self) -> bool {
        let is_between_requests = self.protocol.is_idle() && !self.has_left_requests;
        self.protocol.may_end_without_goodbye() && is_between_requests && self.socket.is_closed_by_peer()
    }

    fn gives_up_at_end(&self) -> bool {
        self.protocol.gives_up_at_end()
    }

    fn holds_request(&self) -> bool {
        self.held_write.is_some()
    }

    fn save(&self) -> io::Result<Option<saved::Transport>> {
        Ok(self.save_stream()?.and_then(|stream| self.protocol.save(stream)))
    }

    fn ending(&mut self) -> Ending {
        if self.input != Input::Ended && !self.socket.has_hung_up() {
            return Ending::Lost;
        }
        // The client's hang-up may have overtaken its last request, which is then still in the socket.
        let mut rest = [0; 64];
        let bytes =
            if self.input == Input::Socket { self.socket.read_now(&mut rest).unwrap_or(0) } else { 0 };
        self.protocol.ending(&rest[..bytes])
    }

    fn stalled_since(&self) -> Option<Time> {
        [self.payload_awaited_since, self.reply_unread_since].into_iter().flatten().min()
    }
}
