//! The keeper holds a gateway's listening sockets, so that a client which reconnects during a restart waits in the
//! socket's backlog. QEMU would take a refusal as a reason to sleep for a second.
//!
//! A link that begins with [`DEPOSIT`], a name and a listener lasts while its gateway listens. A link that begins with
//! [`CLAIM`] and a name gets the listener of that name, if its gateway has ended.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::RecvFlags;
use socket2::Socket;

use crate::link;

pub(crate) const DEPOSIT: u8 = 2;
pub(crate) const CLAIM: u8 = 3;
/// The clients of a gateway that stays away must get their refusal in the end.
const HOLD: Duration = Duration::from_secs(3);
/// systemd may have to start the keeper first.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);

/// The gateway's end of a link with a listener. Dropping it leaves that to the next gateway.
#[derive(Debug)]
pub struct Deposit(Socket);

/// A listener that the keeper holds.
pub(crate) struct Kept {
    pub(crate) name: Vec<u8>,
    pub(crate) listener: OwnedFd,
    /// When the keeper noticed that its gateway has ended.
    pub(crate) left_at: Option<Instant>,
}

impl Deposit {
    /// It does not block.
    pub fn new(keeper: &Path, name: &str, listener: BorrowedFd<'_>) -> io::Result<Self> {
        let link = link::connect(keeper)?;
        link::send_files(&link, &[&[DEPOSIT], name.as_bytes()].concat(), &[listener])?;
        Ok(Self(link))
    }

    /// Whether the keeper has ended or refused it, so that it has to be made again.
    pub fn is_lost(&self) -> bool {
        is_closed(&self.0)
    }
}

/// The listener that an earlier gateway has deposited under this name. Fails if a keeper is there, and does not answer.
pub fn claim(keeper: &Path, name: &str) -> io::Result<Option<OwnedFd>> {
    let link = match link::connect(keeper) {
        Err(error) if error.kind() != ErrorKind::WouldBlock => return Ok(None),
        link => link?,
    };
    link::send_files(&link, &[&[CLAIM], name.as_bytes()].concat(), &[])?;
    link.set_nonblocking(false)?;
    link.set_read_timeout(Some(CLAIM_TIMEOUT))?;
    match link::receive_files(&link, RecvFlags::empty()) {
        Ok((_, mut files)) => Ok(files.pop()),
        Err(error) if error.kind() == ErrorKind::ConnectionReset => Ok(None),
        Err(error) => Err(error),
    }
}

impl Kept {
    pub(crate) fn has_expired(&self) -> bool {
        self.left_at.is_some_and(|at| at.elapsed() >= HOLD)
    }
}

pub(crate) fn is_closed(link: &impl AsFd) -> bool {
    poll(&mut [PollFd::new(link, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}
