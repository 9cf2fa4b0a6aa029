//! Both ends of the link between a gateway and the keeper. A link is about one hypervisor's socket and log, unless
//! it is about [a listener](crate::listeners).
//!
//! The gateway sends one byte with the files, and the keeper confirms with a byte. The gateway sends a second before
//! it marks the log, and two more if the keeper is to forget the files. When the link closes, the keeper counts them.
//!
//! The keeper only peeks. So the files stay in the link, and are open for as long as anybody has its end.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;

use paddock_succession::Descriptor;
use paddock_succession::saved::KeeperLink;
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recv, recvmsg, send, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::FlagPlace;
use crate::listeners::{CLAIM, DEPOSIT, Kept};

/// The value of every byte on a link.
const VERSION: u8 = 1;
pub(crate) const AT_ONCE: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

/// The gateway's end. No call blocks. Dropping it leaves the socket to the keeper.
pub struct Link {
    stream: Socket,
    is_confirmed: bool,
    is_in_use: bool,
}

/// The same for all descriptors of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogId(u64, u64);

pub(crate) enum Purpose {
    Migration(Files),
    Deposit(Kept),
    Claim(Vec<u8>),
}

/// What a gateway has handed over.
pub(crate) struct Files {
    pub(crate) socket: UnixStream,
    pub(crate) log: File,
    pub(crate) flag: Option<FlagPlace>,
}

/// How far a gateway had come when it closed its link.
pub(crate) enum Closed {
    BeforeUse,
    InUse,
    Released,
}

impl LogId {
    pub fn of(log: &File) -> io::Result<Self> {
        log.metadata().map(|file| Self(file.dev(), file.ino()))
    }
}

impl Link {
    /// Gives copies of a hypervisor's socket and log to the keeper that listens at `keeper`.
    pub fn hand_over(
        keeper: &Path,
        socket: &UnixStream,
        log: &File,
        flag: Option<&FlagPlace>,
    ) -> io::Result<Self> {
        let stream = connect(keeper)?;
        let mut files = vec![socket.as_fd(), log.as_fd()];
        files.extend(flag.iter().flat_map(|flag| [flag.memory.as_fd(), flag.offset.as_fd()]));
        send_files(&stream, &[VERSION], &files)?;
        Ok(Self { stream, is_confirmed: false, is_in_use: false })
    }

    /// The keeper notices nothing for as long as either process has the link.
    pub fn save(&self, LogId(device, inode): LogId) -> io::Result<KeeperLink> {
        let &Self { is_confirmed, is_in_use, .. } = self;
        Ok(KeeperLink {
            socket: Descriptor::copy_of(&self.stream)?,
            is_confirmed,
            is_in_use,
            log: [device, inode],
        })
    }

    pub fn restore(saved: KeeperLink) -> (Self, LogId) {
        let KeeperLink { socket, is_confirmed, is_in_use, log: [device, inode] } = saved;
        (Self { stream: socket.open(), is_confirmed, is_in_use }, LogId(device, inode))
    }

    /// Says that the log may get marks from now on. Until then, the keeper hangs up as soon as the gateway lets go.
    pub fn begin_use(&mut self) -> io::Result<()> {
        if !self.is_in_use {
            send(&self.stream, &[VERSION], AT_ONCE)?;
            self.is_in_use = true;
        }
        Ok(())
    }

    /// Whether the keeper has the files. Fails once it is gone.
    pub fn is_confirmed(&mut self) -> io::Result<bool> {
        match recv(&self.stream, &mut [0], RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the keeper has hung up")),
            Ok(_) => self.is_confirmed = true,
            Err(Errno::AGAIN) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(self.is_confirmed)
    }

    /// Has the keeper forget the files, because the log is no longer in use.
    pub fn release(self) {
        // This fails only if the keeper is gone.
        let _ = send(&self.stream, &[VERSION; 2], AT_ONCE);
    }
}

pub(crate) fn connect(keeper: &Path) -> io::Result<Socket> {
    let stream = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    stream.connect(&SockAddr::unix(keeper)?)?;
    Ok(stream)
}

pub(crate) fn send_files(link: &impl AsFd, bytes: &[u8], files: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(files));
    sendmsg(link, &[IoSlice::new(bytes)], &mut control, AT_ONCE)?;
    Ok(())
}

pub(crate) fn receive_files(link: &impl AsFd, flags: RecvFlags) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; 256], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::CMSG_CLOEXEC;
    let received = recvmsg(link, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags)?;
    let files = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(files) => Some(files.collect()),
        _ => None,
    });
    Ok((bytes[..received.bytes].to_vec(), files.unwrap_or_default()))
}

/// What the keeper's end of a link begins with, with copies of its files. `None` if that has yet to arrive.
pub(crate) fn peek(link: &OwnedFd) -> io::Result<Option<Purpose>> {
    let (bytes, files) = match receive_files(link, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
        outcome => outcome?,
    };
    let mut files = files.into_iter();
    Ok(Some(match (&bytes[..], files.next(), files.next()) {
        ([], ..) => return Err(ErrorKind::UnexpectedEof.into()),
        ([VERSION, ..], Some(socket), Some(log)) => {
            let flag = files.next().zip(files.next());
            let flag =
                flag.map(|(memory, offset)| FlagPlace { memory: memory.into(), offset: offset.into() });
            Purpose::Migration(Files { socket: socket.into(), log: log.into(), flag })
        }
        ([DEPOSIT, name @ ..], Some(listener), None) => {
            Purpose::Deposit(Kept { name: name.to_vec(), listener, left_at: None })
        }
        ([CLAIM, name @ ..], None, None) => Purpose::Claim(name.to_vec()),
        _ => return Err(io::Error::other("it does not begin as any link of this release does")),
    }))
}

pub(crate) fn confirm(link: &OwnedFd) {
    // A gateway that has ended meanwhile needs no confirmation.
    let _ = send(link, &[VERSION], AT_ONCE);
}

pub(crate) fn how_closed(link: &OwnedFd) -> Closed {
    match rustix::io::ioctl_fionread(link) {
        Ok(1) => Closed::BeforeUse,
        Ok(3..) => Closed::Released,
        _ => Closed::InUse,
    }
}
