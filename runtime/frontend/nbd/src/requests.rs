//! Translates between NBD's transmission phase and the client library's I/O.

use std::io;

use paddock_client::{
    Disconnect, Ending, Export, Generation, Io, IoError, Outcome, PendingClient, RequestCost,
};
use paddock_frontend_stream::{Inherited, Protocol, Step};
use paddock_nbd::{Answer, Command, Extent, Failure, Tag, Transmission};
use paddock_stream::Payload;
use paddock_succession::saved;

pub(crate) struct Requests {
    pub(crate) transmission: Transmission,
    /// If set, block status shows the changes since this generation instead of what is allocated.
    pub(crate) since: Option<Generation>,
    /// Only `NBD_CMD_DISC` is a goodbye. The socket's end may be a relay's doing, or a hypervisor's that will reconnect.
    /// Any other listed program says goodbye by closing its socket.
    pub(crate) must_disconnect: bool,
    /// The peer on the unix socket is not listed, and so may be a proxy.
    pub(crate) is_relayed: bool,
}

/// Goes on with a connection of this process's predecessor.
pub fn inherit(stream: saved::Stream, saved: saved::Nbd) -> io::Result<Box<dyn PendingClient>> {
    let saved::Nbd { transmission, since, must_disconnect, is_relayed, .. } = saved;
    let (transmission, undecoded) = Transmission::restore(transmission);
    let requests = Requests { transmission, since, must_disconnect, is_relayed };
    Ok(Box::new(Inherited::new(stream, requests, &undecoded)?))
}

impl Protocol for Requests {
    fn decode(
        &mut self,
        input: &mut &[u8],
        admit: impl FnMut(RequestCost) -> bool,
    ) -> Result<Step, Disconnect> {
        Ok(match self.transmission.decode(input, admit).map_err(Disconnect::protocol)? {
            paddock_nbd::Step::Command(tag, command) => Step::Io(tag.0, as_io(command, self.since)),
            paddock_nbd::Step::NeedsInput => Step::NeedsInput,
            paddock_nbd::Step::Deferred => Step::Deferred,
            paddock_nbd::Step::Disconnect => Step::Ended,
        })
    }

    fn payload(&mut self) -> Option<&mut Payload> {
        self.transmission.payload()
    }

    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io> {
        self.transmission
            .complete(Tag(tag), result.map(as_answer).map_err(as_failure))
            .map(|command| as_io(command, self.since))
    }

    fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.transmission.unsent()
    }

    fn sent(&mut self, bytes: usize) -> usize {
        self.transmission.sent(bytes)
    }

    fn begin_reply(&mut self) -> bool {
        !self.is_relayed && self.transmission.begin_reply()
    }

    fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    fn ends_with_goodbye(&self, rest: &[u8]) -> bool {
        self.transmission.will_end_with(rest)
    }

    /// fio does, and so does any script that leaves libnbd's `shutdown` out.
    fn may_end_without_goodbye(&self) -> bool {
        true
    }

    fn is_idle(&self) -> bool {
        self.transmission.is_idle()
    }

    /// NBD states a disk's size only once, in the handshake.
    fn announce_growth(&mut self, _: Export) -> bool {
        false
    }

    fn save(&self, stream: saved::Stream) -> Option<saved::Transport> {
        let &Self { since, must_disconnect, is_relayed, .. } = self;
        let transmission = self.transmission.save()?;
        Some(saved::Transport::Nbd(
            stream,
            saved::Nbd { transmission, since, must_disconnect, is_relayed, token_s_client: None },
        ))
    }

    fn ending(&self, rest: &[u8]) -> Ending {
        if self.transmission.ends_with(rest) || !self.must_disconnect {
            Ending::Closed
        } else {
            Ending::Broken
        }
    }
}

fn as_io(command: Command, since: Option<Generation>) -> Io {
    match command {
        Command::Read { offset, length } => Io::Read { offset, length },
        Command::Write { offset, data } => Io::Write { offset, data },
        Command::Zero { offset, length } => Io::Zero { offset, length },
        Command::Status { offset, length, horizon } => {
            since.map_or(Io::Status { offset, length, horizon }, |since| Io::Changes {
                offset,
                length,
                horizon,
                since,
            })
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
