//! An NBD client with an open disk, in the protocol's transmission phase. It runs on the disk's worker.
//!
//! An idle connection holds no buffer, so a host can keep thousands open.

use std::cell::RefCell;
use std::io::{ErrorKind, IoSlice};
use std::mem;

use bytes::Bytes;
use mio::event::Event;
use paddock_client::{
    ClientContext, Disconnect, Ending, Export, Frontend, Generation, Io, IoError, Outcome, ReceiveStatus,
    Time,
};
use paddock_nbd::{Answer, Command, Extent, Failure, Step, Tag, Transmission};
use smallvec::SmallVec;

use crate::socket::Socket;

/// In one turn a connection gets one read of this size, or one of [`MAX_PAYLOAD_READ_BYTES`] for the rest of a
/// large write.
const READ_BYTES: usize = 64 << 10;
const MAX_PAYLOAD_READ_BYTES: usize = 512 << 10;
/// The rest of a write is read straight into its own allocation if at least this much is missing. For less, it is
/// cheaper to copy from the shared buffer, and get the next requests in the same system call.
const MIN_IN_PLACE_BYTES: usize = 16 << 10;
const MAX_PIECES_PER_WRITE: usize = 256;

thread_local! {
    /// Shared by all the connections of a worker.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub(crate) struct Connection {
    socket: Socket,
    transmission: Transmission,
    /// Bytes that were read from the socket, but follow a request that has not been admitted yet.
    backlog: Bytes,
    input: Input,
    /// If set, block status shows the changes since this generation instead of what is allocated.
    since: Option<Generation>,
    /// Only `NBD_CMD_DISC` shows that the client is done with the disk. The socket's end may be a relay's doing, and
    /// the client behind that then reconnects.
    must_disconnect: bool,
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

impl Connection {
    pub(crate) fn new(
        socket: Socket,
        transmission: Transmission,
        backlog: Vec<u8>,
        since: Option<Generation>,
        must_disconnect: bool,
    ) -> Self {
        Self {
            since,
            must_disconnect,
            socket,
            transmission,
            input: if backlog.is_empty() { Input::Socket } else { Input::Deferred },
            backlog: backlog.into(),
            payload_awaited_since: None,
            reply_unread_since: None,
        }
    }

    fn read(&mut self, context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        if self.transmission.missing_payload_bytes() >= MIN_IN_PLACE_BYTES {
            let buffer = self.transmission.payload_buffer();
            let length = buffer.len().min(MAX_PAYLOAD_READ_BYTES).min(context.max_copy_bytes());
            let bytes = self.socket.read(&mut buffer[..length])?;
            self.transmission.payload_received(bytes);
            return self.decode(&mut &[][..], context);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let bytes = self.socket.read(buffer)?;
            let mut input = &buffer[..bytes];
            self.decode(&mut input, context)?;
            self.backlog = Bytes::copy_from_slice(input);
            Ok(())
        })
    }

    /// Whether the client has sent `NBD_CMD_DISC`. If its hang-up has overtaken that, it is still in the socket.
    fn has_disconnected(&mut self) -> bool {
        let mut rest = [0; 64];
        let bytes =
            if self.input == Input::Socket { self.socket.read_now(&mut rest).unwrap_or(0) } else { 0 };
        self.transmission.ends_with(&rest[..bytes])
    }

    fn resume(&mut self, context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        let backlog = mem::take(&mut self.backlog);
        let mut input = &backlog[..];
        self.decode(&mut input, context)?;
        self.backlog = backlog.slice_ref(input);
        Ok(())
    }

    fn decode(&mut self, input: &mut &[u8], context: &mut ClientContext<'_>) -> Result<(), Disconnect> {
        loop {
            match self.transmission.decode(input, |cost| context.admit(cost)).map_err(Disconnect::protocol)? {
                Step::Command(tag, command) => {
                    self.payload_awaited_since = None;
                    context.submit(tag.0, as_io(command, self.since));
                }
                step => {
                    self.input = match step {
                        Step::Deferred => Input::Deferred,
                        Step::Disconnect => Input::Ended,
                        _ => Input::Socket,
                    };
                    if self.transmission.missing_payload_bytes() > 0 {
                        self.payload_awaited_since.get_or_insert(context.now());
                    }
                    return Ok(());
                }
            }
        }
    }
}

impl Frontend for Connection {
    fn on_event(&mut self, event: &Event) {
        self.socket.on_event(event);
    }

    fn receive(&mut self, context: &mut ClientContext<'_>) -> Result<ReceiveStatus, Disconnect> {
        if self.input == Input::Deferred {
            self.resume(context)?;
        } else if self.input == Input::Socket && self.socket.is_readable() {
            match self.read(context) {
                Err(Disconnect::Socket(error)) if error.kind() == ErrorKind::UnexpectedEof => {
                    self.input = Input::Ended
                }
                other => other?,
            }
        }
        Ok(match self.input {
            Input::Deferred => ReceiveStatus::Deferred,
            Input::Socket if self.socket.is_readable() => ReceiveStatus::More,
            Input::Socket | Input::Ended => ReceiveStatus::Idle,
        })
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        self.transmission
            .complete(Tag(tag), result.map(as_answer).map_err(as_failure))
            .map(|command| as_io(command, self.since))
    }

    fn send(&mut self, context: &mut ClientContext<'_>) -> Result<bool, Disconnect> {
        let mut allowed_bytes = context.max_copy_bytes();
        let mut pieces = SmallVec::<[IoSlice; 32]>::new();
        for piece in self.transmission.unsent().take(MAX_PIECES_PER_WRITE) {
            if allowed_bytes == 0 {
                break;
            }
            let part = &piece[..piece.len().min(allowed_bytes)];
            allowed_bytes -= part.len();
            pieces.push(IoSlice::new(part));
        }
        let bytes = self.socket.write(&pieces)?;
        drop(pieces);
        let freed_bytes = self.transmission.sent(bytes);
        context.release(freed_bytes);
        self.socket.update_interest(context.registry())?;

        let (unsent, congested) = (self.transmission.unsent().next().is_some(), self.socket.is_congested());
        if !unsent {
            self.reply_unread_since = None;
        } else if freed_bytes > 0 || self.reply_unread_since.is_none() {
            // Only a whole reply counts as progress, so a client cannot hold memory by reading a byte now and then.
            self.reply_unread_since = Some(context.now());
        }
        if self.input == Input::Ended && self.transmission.is_idle() && !congested {
            return Err(Disconnect::Left);
        }
        Ok(unsent && !congested)
    }

    fn is_congested(&self) -> bool {
        self.socket.is_congested()
    }

    /// NBD states a disk's size only once, in the handshake.
    fn announce_growth(&mut self, _: Export) -> bool {
        false
    }

    fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    fn ending(&mut self) -> Ending {
        if self.input != Input::Ended && !self.socket.has_hung_up() {
            Ending::Lost
        } else if self.must_disconnect && !self.has_disconnected() {
            Ending::Broken
        } else {
            Ending::Closed
        }
    }

    fn stalled_since(&self) -> Option<Time> {
        [self.payload_awaited_since, self.reply_unread_since].into_iter().flatten().min()
    }
}

fn as_io(command: Command, since: Option<Generation>) -> Io {
    match command {
        Command::Read { offset, length } => Io::Read { offset, length },
        Command::Write { offset, data } => Io::Write { offset, data },
        Command::Zero { offset, length } => Io::Zero { offset, length },
        Command::Status { offset, length } => {
            since.map_or(Io::Status { offset, length }, |since| Io::Changes { offset, length, since })
        }
    }
}

fn as_answer(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Done => Answer::Done,
        Outcome::Data(pieces) => Answer::Data(pieces),
        Outcome::Extents(extents) => Answer::Extents(
            extents.into_iter().map(|it| Extent { length: it.length, zero: it.zero }).collect(),
        ),
    }
}

fn as_failure(error: IoError) -> Failure {
    match error {
        IoError::OutOfRange => Failure::PastEnd,
        IoError::NoSpace => Failure::NoSpace,
        IoError::ReadOnly => Failure::ReadOnly,
        IoError::Damaged => Failure::Damaged,
        IoError::Fenced => Failure::Fenced,
    }
}
