//! The sockets between a hypervisor and its device. The library that reads the messages expects to block.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use rustix::event::PollFlags;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::{BackendReq, FrontendReq, MAX_MSG_SIZE};

use super::VhostError;
use super::device::Device;
use crate::gateway::front::{Gone, is_now};

/// A request, some flags and the length of the rest.
type Header = [[u8; 4]; 3];
/// The only flag of a message that wants no reply.
const VERSION: u32 = 1;

pub(super) struct Messages {
    /// A second handle on the socket that `handler` reads, to look before it does.
    stream: UnixStream,
    handler: BackendReqHandler<Mutex<Device>>,
    /// Where the device may speak first.
    back_channel: Option<OwnedFd>,
    is_running: bool,
}

impl Messages {
    pub(super) fn new(stream: UnixStream, device: Arc<Mutex<Device>>) -> io::Result<Self> {
        Ok(Self {
            handler: BackendReqHandler::from_stream(stream.try_clone()?, device),
            stream,
            back_channel: None,
            is_running: false,
        })
    }

    pub(super) fn has_hung_up(&self) -> bool {
        is_now(&self.stream, PollFlags::RDHUP)
    }

    /// Says whether there was a message. The library would spin on half of one or on a full socket, so it
    /// is called only without either.
    pub(super) fn handle_one(&mut self) -> Result<bool, Gone> {
        if self.has_hung_up() {
            return Err(Gone::Left);
        }
        let Some(([request, _, length], file)) = self.peek() else { return Ok(false) };
        // A longer message is refused for its header alone.
        let length = size_of::<Header>() + (length as usize).min(MAX_MSG_SIZE);
        if rustix::io::ioctl_fionread(&self.stream).map_err(io::Error::from)? < length as u64 {
            return Ok(false);
        }
        if !is_now(&self.stream, PollFlags::OUT) {
            return Err(VhostError::Deaf.into());
        }
        self.handler.handle_request().map_err(VhostError::from)?;
        match FrontendReq::try_from(request) {
            // The library keeps its own copy to itself, and cannot announce a change through it.
            Ok(FrontendReq::SET_BACKEND_REQ_FD) => self.back_channel = file,
            // The disk may have grown while the device was stopped or the gateway away, and QEMU does not look.
            Ok(FrontendReq::SET_VRING_KICK) if !self.is_running => self.is_running = self.announce_change(),
            Ok(FrontendReq::GET_VRING_BASE) => self.is_running = false,
            _ => {}
        }
        Ok(true)
    }

    /// Has the hypervisor read the device's configuration again. Says whether it could be told.
    pub(super) fn announce_change(&self) -> bool {
        let header: Header = [BackendReq::CONFIG_CHANGE_MSG.into(), VERSION, 0].map(u32::to_ne_bytes);
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        self.back_channel
            .as_ref()
            .is_some_and(|channel| rustix::net::send(channel, header.as_flattened(), flags).is_ok())
    }

    /// The next message's header, and a copy of the first file that came with it.
    fn peek(&self) -> Option<([u32; 3], Option<OwnedFd>)> {
        let (mut header, mut space) =
            (Header::default(), [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let peeked = rustix::net::recvmsg(
            &self.stream,
            &mut [IoSliceMut::new(header.as_flattened_mut())],
            &mut control,
            flags,
        )
        .ok()?;
        let file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        (peeked.bytes == size_of::<Header>()).then(|| (header.map(u32::from_ne_bytes), file))
    }
}
