//! What a worker needs from a front end, whichever protocol the front end speaks.
//!
//! The worker calls every method here between the requests of other disks, so no method may block. The worker may
//! change threads between two calls.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use mio::event::Event;
use mio::{Registry, Token};
use paddock_succession::saved;
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::{
    ClientContext, Data, Ending, Export, Generation, Io, IoError, OpenError, Outcome, Process, Time,
};

/// Distinguishes a client's secondary token from its primary one.
const SECONDARY_TOKEN_BIT: usize = 1 << 32;

/// A client that has named its disk, and waits for the disk to be attached. Dropping it hangs up.
pub trait PendingClient: Send {
    /// Called first. Registers the client's event source with the worker's loop. The registration stays in
    /// force after [`accept`](Self::accept).
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()>;

    /// Takes an event that came before the disk was open. Events are edge-triggered, so it will not come again.
    fn on_event(&mut self, event: &Event);

    /// See [`Frontend::has_hung_up`].
    fn has_hung_up(&self) -> bool;

    /// The process at the other end of the client's unix socket, whatever key it shows.
    fn peer(&self) -> io::Result<Option<Process>> {
        Ok(None)
    }

    /// Whether the client counts as a hypervisor, as QEMU's tools do too.
    fn is_hypervisor(&self) -> bool {
        false
    }

    /// Where the client comes from, if that is a network.
    fn address(&self) -> Option<std::net::IpAddr> {
        None
    }

    /// Whether the client counts as this machine's kernel, and so ends with its boot.
    fn is_kernel(&self) -> bool {
        false
    }

    /// The snapshot since which the client wants to know the changes, if it has asked for a dirty bitmap.
    fn base(&self) -> Option<&str> {
        None
    }

    /// Called just before [`accept`](Self::accept), with the generation of the [`base`](Self::base), if there is one.
    fn show_changes_since(&mut self, _: Generation) {}

    /// The disk is open. The worker next calls [`Frontend::receive`], without waiting for an event.
    ///
    /// After an error the host keeps the disk for the client, unless that has [left](Disconnect::Left).
    fn accept(self: Box<Self>, name: &str, export: Export) -> Result<Box<dyn Frontend>, Disconnect>;

    /// The disk cannot be opened. A client that lives on must deregister from `registry`.
    fn refuse(self: Box<Self>, registry: &Registry, error: &OpenError);
}

/// One client with an open disk. Dropping it hangs up, and frees all the memory that was admitted for it.
///
/// A request is [admitted](ClientContext::admit) and [submitted](ClientContext::submit) in
/// [`receive`](Self::receive), gets its result in [`complete`](Self::complete), and is answered and
/// [released](ClientContext::release) in [`send`](Self::send).
pub trait Frontend: Send {
    /// Takes an event for the client's token or its [`secondary_token`]. A call to `receive` follows.
    fn on_event(&mut self, event: &Event);

    /// Submits some of the requests that have arrived: few enough that the worker's other clients are not
    /// kept waiting.
    fn receive(&mut self, context: &mut ClientContext<'_>) -> Result<ReceiveStatus, Disconnect>;

    /// Takes the result of the I/O that was submitted under `tag`. A request that is served in several parts
    /// returns its next part, which is submitted under the same tag and is not admitted again.
    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io>;

    /// Whether the data of a large read is to come to [`put_piece`](Self::put_piece), as it arrives.
    fn takes_pieces(&self) -> bool {
        false
    }

    /// Takes the data that begins `at` bytes into the read which was submitted under `tag`. The read may still fail. If
    /// not, it completes with [`Outcome::Done`].
    fn put_piece(&mut self, _tag: usize, _at: u32, _: &Data) {}

    /// Sends some of the replies, and releases their memory. Called after every `receive` and `complete`.
    /// Returns whether more could be sent at once, without waiting for an event.
    fn send(&mut self, context: &mut ClientContext<'_>) -> Result<bool, Disconnect>;

    /// Whether part of a reply waits for the client to read the rest. An event comes when it has.
    fn is_congested(&self) -> bool {
        false
    }

    /// Tells the client that its disk has grown. Returns false if the protocol has no way to do so.
    fn announce_growth(&mut self, export: Export) -> bool;

    /// Says that a snapshot, or the other side of a migration, has read the disk. A write that the client gave up before
    /// that must not land any more, even if its close is still in the network.
    fn announce_outside_read(&mut self, _is_snapshot: bool) {}

    /// Whether the connection's end has reached this host, even if the event that says so has not been seen.
    /// A client that opens the disk next then does not count as a second one.
    fn has_hung_up(&self) -> bool;

    /// Has the client's host say soon whether it still has the connection, since its close may have been lost.
    fn test_connection(&self) {}

    /// Whether the client's host has stopped answering, so that [a test](Self::test_connection) would take long.
    fn is_unreachable(&self) -> bool {
        false
    }

    /// Whether the last request, which may be unread, is a goodbye. Ask only once the client has shut its half of the socket.
    fn ends_with_goodbye(&mut self) -> bool {
        false
    }

    /// Whether the client has closed its socket between requests, and some programs of its protocol end in just that way.
    fn has_closed_socket(&self) -> bool {
        false
    }

    /// Whether a hypervisor has hung up on a device that it had stopped, as when it has saved its guest.
    fn has_left_stopped(&self) -> bool {
        false
    }

    /// Whether the protocol says that the requests of a connection end with it, so that nobody counts on them.
    fn gives_up_at_end(&self) -> bool {
        false
    }

    /// Whether a request has been admitted, and waits for something other than the client's bytes or the disk.
    fn holds_request(&self) -> bool {
        false
    }

    /// What the process's successor needs to go on with the connection, or `None` if it cannot. It is asked while no I/O
    /// is in flight, and must change nothing, since this process may go on after all.
    fn save(&self) -> io::Result<Option<saved::Transport>> {
        Ok(None)
    }

    /// What this front end has seen of the connection's end. The worker drops it right after this call, and looks at the
    /// client's process itself.
    fn ending(&mut self) -> Ending;

    /// Since when the client has tied up memory, by not reading a reply or by not finishing a request. Such clients
    /// are disconnected if the worker runs out of memory, or if they hold all of their disk's while another waits.
    fn stalled_since(&self) -> Option<Time>;
}

/// When [`Frontend::receive`] is to be called again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiveStatus {
    /// After the next event: all input has been taken.
    Idle,
    /// In the next turn: more has arrived than one turn takes.
    More,
    /// When there may be capacity again: a request was not admitted.
    Deferred,
    /// In a moment: a request waits for something that raises no event.
    Soon,
}

/// Why a client is no longer served.
#[derive(Debug, thiserror::Error)]
pub enum Disconnect {
    #[error("it left")]
    Left,
    #[error(transparent)]
    Socket(#[from] io::Error),
    /// The client broke the rules of its protocol.
    #[error(transparent)]
    Protocol(Box<dyn Error + Send + Sync>),
    #[error("it stalled while holding memory that others need")]
    Stalled,
    #[error("its host has stopped answering on this connection, and has opened another")]
    Unreachable,
    #[error("its socket has outlived its process; give such a client a token")]
    Orphaned,
    #[error("its data has changed in the gateway's memory; test this host's memory")]
    FlippedBit,
    #[error(
        "it may have given its write up before a snapshot or a migration's read; it must reconnect and repeat that"
    )]
    MayHaveGivenUp,
}

impl Disconnect {
    pub fn protocol(violation: impl Error + Send + Sync + 'static) -> Self {
        Self::Protocol(Box::new(violation))
    }

    /// Logs a warning, unless the client merely went away: many close their socket without saying so first.
    /// `of` names what the client was using, usually its disk.
    pub fn log(&self, of: &str) {
        use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match self {
            Self::Left => {}
            Self::Socket(error) if matches!(error.kind(), UnexpectedEof | BrokenPipe | ConnectionReset) => {}
            _ => tracing::warn!(of, "hung up on a client: {self}"),
        }
    }
}

/// A second token whose events go to the same client, for a front end with two kinds of event source.
pub fn secondary_token(primary: Token) -> Token {
    Token(primary.0 | SECONDARY_TOKEN_BIT)
}

pub(crate) fn primary_token(either: Token) -> Token {
    Token(either.0 & !SECONDARY_TOKEN_BIT)
}

/// Asks the kernel for a file's present state, without waiting. The event loop's last events may be out of date.
pub fn is_ready(file: impl AsFd, state: PollFlags) -> bool {
    rustix::event::poll(&mut [PollFd::new(&file, state)], Some(&Timespec::default()))
        .is_ok_and(|ready| ready > 0)
}
