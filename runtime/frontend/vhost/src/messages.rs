//! The sockets that carry vhost-user messages between a hypervisor and its device.
//!
//! The `vhost` crate, which parses the messages, expects a blocking socket, but a worker must never block. So this
//! module looks at the socket first, and calls the crate only when the call can finish at once.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use paddock_client::{Disconnect, is_ready};
use rustix::event::PollFlags;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::{BackendReq, FrontendReq, MAX_MSG_SIZE};

use crate::VhostError;
use crate::device::Device;

/// The request's code, its flags and the length of its body.
type Header = [[u8; 4]; 3];
/// The flags of a message that wants no reply hold only the protocol's version.
const VERSION: u32 = 1;

pub(crate) struct Messages {
    /// A second handle on the socket that `handler` reads, to peek at a message before `handler` takes it.
    stream: UnixStream,
    handler: BackendReqHandler<Mutex<Device>>,
    /// The socket on which the device sends requests of its own to the hypervisor.
    back_channel: Option<OwnedFd>,
    /// The hypervisor has been told to read the configuration since the device was last started.
    has_announced: bool,
}

impl Messages {
    pub(crate) fn new(stream: UnixStream, device: Arc<Mutex<Device>>) -> io::Result<Self> {
        Ok(Self {
            handler: BackendReqHandler::from_stream(stream.try_clone()?, device),
            stream,
            back_channel: None,
            has_announced: false,
        })
    }

    pub(crate) fn has_hung_up(&self) -> bool {
        is_ready(&self.stream, PollFlags::RDHUP)
    }

    /// Returns whether there was a message. The `vhost` crate would spin on an incomplete message, or on a socket
    /// too full for the reply, so both are ruled out first.
    pub(crate) fn handle_one(&mut self) -> Result<bool, Disconnect> {
        if self.has_hung_up() {
            return Err(Disconnect::Left);
        }
        let Some(([request, _, length], file)) = self.peek() else { return Ok(false) };
        // The crate refuses a longer message by its header alone, so there is no need to wait for its body.
        let length = size_of::<Header>() + (length as usize).min(MAX_MSG_SIZE);
        if rustix::io::ioctl_fionread(&self.stream).map_err(io::Error::from)? < length as u64 {
            return Ok(false);
        }
        if !is_ready(&self.stream, PollFlags::OUT) {
            return Err(VhostError::RepliesUnread.into());
        }
        self.handler.handle_request().map_err(VhostError::from)?;
        match FrontendReq::try_from(request) {
            // The crate keeps its copy of this socket private, and has no call that announces a change.
            Ok(FrontendReq::SET_BACKEND_REQ_FD) => self.back_channel = file,
            // The disk may have grown while the device was stopped or the gateway was down, and QEMU
            // does not read the size again by itself.
            Ok(FrontendReq::SET_VRING_KICK) if !self.has_announced => {
                self.has_announced = self.announce_change()
            }
            Ok(FrontendReq::GET_VRING_BASE) => self.has_announced = false,
            _ => {}
        }
        Ok(true)
    }

    /// Has the hypervisor read the device's configuration again. Returns whether the request could be sent.
    pub(crate) fn announce_change(&self) -> bool {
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
