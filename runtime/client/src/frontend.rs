//! What a worker needs from a front end, whichever protocol it speaks.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use mio::event::Event;
use mio::{Registry, Token};
use paddock_gateway::{Export, Io, IoError, OpenError, Outcome};
use paddock_membership::ClientIdentity;
use paddock_nbd::{Demand, Violation};
use paddock_types::Time;
use rustix::event::{PollFd, PollFlags, Timespec};

use super::vhost::VhostError;

/// Set in the second of each client's two tokens.
const DOORBELL: usize = 1 << 32;

/// A client that has named its disk, and waits for it to be attached.
pub(super) trait Applicant: Send {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()>;
    fn notice(&mut self, event: &Event);
    fn has_hung_up(&self) -> bool;
    fn identity(&self) -> ClientIdentity;
    fn accept(self: Box<Self>, name: &str, export: Export) -> io::Result<Box<dyn Front>>;
    fn refuse(self: Box<Self>, registry: &Registry, error: &OpenError);
}

/// A client with an open disk. No call may block. Dropping it hangs up.
pub(super) trait Front: Send {
    fn notice(&mut self, event: &Event);

    /// Submits a fair share of the requests that have arrived.
    fn receive(&mut self, port: &mut dyn Port) -> Result<Appetite, Gone>;

    /// May return more I/O for the same request, which is submitted under the same tag.
    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io>;

    /// Sends a fair share of the answers, and gives their memory back. Returns whether it could send more.
    fn send(&mut self, port: &mut dyn Port) -> Result<bool, Gone>;

    /// The disk has grown. Says whether the client could be told.
    fn announce(&mut self, export: Export) -> bool;

    fn has_hung_up(&self) -> bool;

    /// Whether the client ended the connection on purpose, and so will not reconnect.
    fn has_closed(&self) -> bool {
        self.has_hung_up()
    }

    /// Begins to find out whether the client is still there. Returns false if [`Self::has_hung_up`] is
    /// proof enough, as it is for a client on this host.
    fn start_probing(&mut self) -> bool {
        false
    }

    /// Whether the client's host has taken something that was sent since the probing began. No event announces
    /// that, so this must be called now and then. `expects_reply` says that a reply is yet to be sent.
    fn probe(&mut self, _expects_reply: bool) -> Result<bool, Gone> {
        Ok(true)
    }

    /// Since when the client has kept memory by not reading an answer, or not finishing a request.
    fn stalled_since(&self) -> Option<Time>;
}

/// The worker, as one client sees it.
pub(super) trait Port {
    fn now(&self) -> Time;
    fn registry(&self) -> &Registry;
    /// Every request must be admitted before it takes memory or is submitted.
    fn admit(&mut self, demand: Demand) -> bool;
    /// The most that one turn may copy to or from the client, because its disk gives way.
    fn turn_bytes(&self) -> usize;
    fn submit(&mut self, tag: usize, io: Io);
    fn release(&mut self, memory_bytes: usize);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Appetite {
    /// Nothing more until the next event.
    Done,
    /// More has arrived than one turn takes.
    More,
    /// A request was not admitted.
    Deferred,
}

/// Why a client is no longer served.
#[derive(Debug, thiserror::Error)]
pub(super) enum Gone {
    #[error("it left")]
    Left,
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error(transparent)]
    Nbd(#[from] Violation),
    #[error(transparent)]
    Vhost(#[from] VhostError),
    #[error("it could not be shown to be still there")]
    Doubted,
    #[error("it stalled while holding memory that others need")]
    Stalled,
}

impl Gone {
    /// Many clients close without a goodbye, so that is not worth a line.
    pub(super) fn log(&self, of: &str) {
        use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match self {
            Self::Left => {}
            Self::Socket(error) if matches!(error.kind(), UnexpectedEof | BrokenPipe | ConnectionReset) => {}
            _ => tracing::warn!(of, "hung up on a client: {self}"),
        }
    }
}

/// A second token whose events go to the same client, for a front end with two kinds of source.
pub(super) fn doorbell_of(token: Token) -> Token {
    Token(token.0 | DOORBELL)
}

pub(super) fn owner_of(token: Token) -> Token {
    Token(token.0 & !DOORBELL)
}

/// Asks the kernel about a socket, because the event that says so may not have been seen yet.
pub(super) fn is_now(socket: impl AsFd, state: PollFlags) -> bool {
    rustix::event::poll(&mut [PollFd::new(&socket, state)], Some(&Timespec::default()))
        .is_ok_and(|ready| ready > 0)
}
