//! One connection: its socket, its TLS session, and the frames on their way in and out.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use mio::net::TcpStream;
use paddock_credentials::{Denied, Identity};

use crate::frames::{Inbox, MAX_FRAME_BYTES, Outbox};
use crate::records::{MAX_PLAIN_BYTES, MAX_SEALING_BYTES};
use crate::session::{MAX_UNFINISHED_BYTES, Session};

/// The most that one link reads in a turn, and the most that it writes in one system call.
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Link {
    /// Shared only with a [`LinkHandle`](crate::LinkHandle).
    pub(crate) socket: Arc<TcpStream>,
    pub(crate) session: Session,
    inbox: Inbox,
    /// The socket's send buffer was full, and no event has reported it writable since.
    pub(crate) blocked: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer did not answer in time")]
    TimedOut,
    #[error("the node's address is not known")]
    NoAddress,
    #[error("the node has changed its address")]
    Moved,
    #[error("the peer does not speak Paddock's protocol")]
    Malformed,
    #[error("the peer sent a frame that is not understood: {0}")]
    BadFrame(String),
    #[error("the peer showed no Paddock credential")]
    Anonymous,
    #[error("{0} answered at another node's address")]
    WrongNode(Identity),
    #[error("the credential of {0} is revoked")]
    Revoked(Identity),
    #[error("the peer began a frame of {length} bytes, and the limit is {MAX_FRAME_BYTES}")]
    FrameTooLong { length: usize },
    #[error("the peer does not read what is sent to it")]
    Overflow,
    #[error("the peer has too many connections open")]
    TooManyLinks,
}

/// What the end of a link shows about the process at its other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The peer's host refused the connection, so the process is not running.
    Refused,
    /// The peer closed or reset the link. The process may have ended, or may be alive and have given the link up.
    HungUp,
    /// The link timed out or failed otherwise. The process may be dead, paused or partitioned away.
    Unexplained,
}

impl LinkError {
    pub(crate) fn loss(&self) -> Loss {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        match self {
            Self::Socket(error) if error.kind() == ConnectionRefused => Loss::Refused,
            Self::Socket(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => Loss::HungUp,
            Self::Closed => Loss::HungUp,
            _ => Loss::Unexplained,
        }
    }

    pub(crate) fn calls_us_replaced(&self) -> bool {
        matches!(self, Self::Tls(rustls::Error::AlertReceived(Denied::REPLACED_ALERT)))
    }

    /// Whether this is more than a process or a network going down, so that trying again will not help.
    pub(crate) fn needs_an_operator(&self) -> bool {
        use io::ErrorKind::{AddrInUse, AddrNotAvailable};
        match self {
            // This host has no port left to dial from, or has lost its address.
            Self::Socket(error) => matches!(error.kind(), AddrInUse | AddrNotAvailable),
            Self::Closed | Self::TimedOut | Self::NoAddress | Self::Overflow => false,
            _ => true,
        }
    }
}

/// Scratch buffers, shared by all the links of a thread. Pages that are never touched cost no memory.
pub(crate) struct Buffers {
    incoming: Box<[u8]>,
    ciphertext: Box<[u8]>,
}

impl Buffers {
    pub(crate) fn new() -> Self {
        Self {
            incoming: vec![0; MAX_UNFINISHED_BYTES + BATCH_BYTES].into(),
            ciphertext: vec![0; BATCH_BYTES + MAX_SEALING_BYTES].into(),
        }
    }
}

impl Link {
    pub(crate) fn new(socket: TcpStream, session: Session, inbox: Inbox) -> Self {
        Self { socket: Arc::new(socket), session, inbox, blocked: false }
    }

    /// Reads once. Returns whether the socket may have more.
    pub(crate) fn read(
        &mut self,
        buffers: &mut Buffers,
        mut deliver: impl FnMut(Bytes) -> Result<(), LinkError>,
    ) -> Result<bool, LinkError> {
        self.session
            .receive(&*self.socket, &mut buffers.incoming, |plain| self.inbox.push(plain, &mut deliver))
    }

    /// Writes until `outbox` is empty or the socket is full.
    pub(crate) fn write(&mut self, outbox: &mut Outbox, buffers: &mut Buffers) -> Result<(), LinkError> {
        self.write_unsent()?;
        while !self.blocked && outbox.len() > 0 {
            let mut filled = 0;
            while filled < BATCH_BYTES && outbox.len() > 0 {
                let (out, count) = (&mut buffers.ciphertext[filled..], outbox.len().min(MAX_PLAIN_BYTES));
                filled += self.session.records().seal(out, count, |plain| outbox.take(plain))?;
            }
            let written = write_some(&self.socket, &buffers.ciphertext[..filled])?;
            self.session.unsent.extend_from_slice(&buffers.ciphertext[written..filled]);
            self.blocked = written < filled;
        }
        Ok(())
    }

    /// Writes what is already encrypted: the handshake, or what a full socket did not take.
    pub(crate) fn write_unsent(&mut self) -> io::Result<()> {
        if !self.blocked && !self.session.unsent.is_empty() {
            let written = write_some(&self.socket, &self.session.unsent)?;
            self.session.unsent.drain(..written);
            self.blocked = !self.session.unsent.is_empty();
        }
        Ok(())
    }
}

/// Writes until the socket says that it is full, since only then is another writable event sure to come.
fn write_some(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match socket.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
