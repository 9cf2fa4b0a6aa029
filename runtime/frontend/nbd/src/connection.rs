//! An NBD client with an open disk. While it is idle it holds no buffer.

use std::cell::RefCell;
use std::io::{ErrorKind, IoSlice};
use std::mem;

use bytes::Bytes;
use mio::event::Event;
use paddock_gateway::{Export, Io, IoError, Outcome};
use paddock_nbd::{Answer, Command, Extent, Failure, Step, Tag, Transmission};
use paddock_types::{Generation, Time};
use smallvec::SmallVec;

use super::probing::Probe;
use super::socket::Socket;
use crate::gateway::front::{Appetite, Front, Gone, Port};

/// A connection's share of one turn: one read of this size, or of a large write's remainder.
const READ_BYTES: usize = 64 << 10;
const PAYLOAD_READ_BYTES: usize = 512 << 10;
/// With less than this missing, it is cheaper to copy it and get the next requests in the same call.
const IN_PLACE_BYTES: usize = 16 << 10;
const PIECES_PER_WRITE: usize = 256;

thread_local! {
    /// Shared by all the connections of a worker.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub(super) struct Connection {
    socket: Socket,
    transmission: Transmission,
    /// What was read, but not admitted yet.
    backlog: Bytes,
    deferred: bool,
    /// Block status shows the changes since this generation, and not what is allocated.
    since: Option<Generation>,
    /// The client will send no more, but may be waiting for its answers.
    leaving: bool,
    payload_awaited_since: Option<Time>,
    reply_unread_since: Option<Time>,
}

impl Connection {
    pub(super) fn new(
        socket: Socket,
        transmission: Transmission,
        backlog: Vec<u8>,
        since: Option<Generation>,
    ) -> Self {
        Self {
            since,
            socket,
            transmission,
            deferred: !backlog.is_empty(),
            backlog: backlog.into(),
            leaving: false,
            payload_awaited_since: None,
            reply_unread_since: None,
        }
    }

    fn read(&mut self, port: &mut dyn Port) -> Result<(), Gone> {
        if self.transmission.missing_payload_bytes() >= IN_PLACE_BYTES {
            let room = self.transmission.payload_room();
            let share = room.len().min(PAYLOAD_READ_BYTES).min(port.turn_bytes());
            let bytes = self.socket.read(&mut room[..share])?;
            self.transmission.payload_received(bytes);
            return self.decode(&mut &[][..], port);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let bytes = self.socket.read(buffer)?;
            let mut input = &buffer[..bytes];
            self.decode(&mut input, port)?;
            self.backlog = Bytes::copy_from_slice(input);
            Ok(())
        })
    }

    fn resume(&mut self, port: &mut dyn Port) -> Result<(), Gone> {
        let backlog = mem::take(&mut self.backlog);
        let mut input = &backlog[..];
        self.decode(&mut input, port)?;
        self.backlog = backlog.slice_ref(input);
        Ok(())
    }

    fn decode(&mut self, input: &mut &[u8], port: &mut dyn Port) -> Result<(), Gone> {
        loop {
            match self.transmission.decode(input, |demand| port.admit(demand))? {
                Step::Command(tag, command) => {
                    self.payload_awaited_since = None;
                    port.submit(tag.0, as_io(command, self.since));
                }
                step => {
                    (self.deferred, self.leaving) = (step == Step::Deferred, step == Step::Goodbye);
                    if self.transmission.missing_payload_bytes() > 0 {
                        self.payload_awaited_since.get_or_insert(port.now());
                    }
                    return Ok(());
                }
            }
        }
    }
}

impl Front for Connection {
    fn notice(&mut self, event: &Event) {
        self.socket.notice(event);
    }

    fn receive(&mut self, port: &mut dyn Port) -> Result<Appetite, Gone> {
        if self.deferred {
            self.resume(port)?;
        } else if self.socket.is_readable() && !self.leaving {
            match self.read(port) {
                Err(Gone::Socket(error)) if error.kind() == ErrorKind::UnexpectedEof => self.leaving = true,
                other => other?,
            }
        }
        Ok(if self.deferred {
            Appetite::Deferred
        } else if self.socket.is_readable() && !self.leaving {
            Appetite::More
        } else {
            Appetite::Done
        })
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        self.transmission
            .complete(Tag(tag), result.map(as_answer).map_err(as_failure))
            .map(|command| as_io(command, self.since))
    }

    fn send(&mut self, port: &mut dyn Port) -> Result<bool, Gone> {
        let mut room = port.turn_bytes();
        let unsent = self.transmission.unsent().take(PIECES_PER_WRITE).map_while(|piece| {
            let part = (room > 0).then(|| &piece[..piece.len().min(room)])?;
            room -= part.len();
            Some(IoSlice::new(part))
        });
        let pieces: SmallVec<[IoSlice; 32]> = unsent.collect();
        let bytes = self.socket.write(&pieces)?;
        drop(pieces);
        let freed_bytes = self.transmission.sent(bytes);
        port.release(freed_bytes);
        self.socket.watch(port.registry())?;

        let (unsent, congested) = (self.transmission.unsent().next().is_some(), self.socket.is_congested());
        let waited = self.reply_unread_since.filter(|_| freed_bytes == 0);
        self.reply_unread_since = unsent.then(|| waited.unwrap_or(port.now()));
        if self.leaving && self.transmission.is_idle() && !congested {
            return Err(Gone::Left);
        }
        Ok(unsent && !congested)
    }

    /// NBD names the size once, in the handshake.
    fn announce(&mut self, _: Export) -> bool {
        false
    }

    fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    fn has_closed(&self) -> bool {
        self.leaving || (self.socket.has_hung_up() && !self.socket.is_broken())
    }

    fn start_probing(&mut self) -> bool {
        self.socket.start_probing()
    }

    fn probe(&mut self, expects_reply: bool) -> Result<bool, Gone> {
        match self.socket.probe()? {
            Probe::Answered => Ok(true),
            // A reply does as well, if one is to come.
            Probe::UsedUp if !expects_reply => Err(Gone::Doubted),
            Probe::UsedUp | Probe::UnderWay => Ok(false),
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
