//! The sockets that carry vhost-user messages between a hypervisor and its device.
//!
//! The `vhost` crate, which parses the messages, expects a blocking socket, but a worker must never block. So this
//! module looks at the socket first, and calls the crate only when the call can finish at once.

use std::fs::File;
use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use paddock_client::{Disconnect, is_ready};
use rustix::event::PollFlags;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags};
use vhost::vhost_user::BackendReqHandler;
use vhost::vhost_user::message::{BackendReq, FrontendReq, MAX_MSG_SIZE, VhostUserHeaderFlag};

use crate::VhostError;
use crate::device::Device;
use crate::screening::screen;

/// The request's code, its flags and the length of its body.
type Header = [[u8; 4]; 3];
/// The flags of a message that wants no reply hold only the protocol's version.
const VERSION: u32 = 1;
/// Linux passes no more at once.
const MAX_FILES: usize = 253;

pub(crate) struct Messages {
    /// A second handle on the socket that `handler` reads, to peek at a message before `handler` takes it.
    pub(crate) stream: Arc<UnixStream>,
    handler: BackendReqHandler<Mutex<Device>>,
    /// The socket on which the device sends requests of its own to the hypervisor.
    pub(crate) back_channel: Option<File>,
}

/// A whole message that is still in the socket.
pub(crate) struct Waiting {
    /// `None` for a code that vhost-user does not have.
    pub(crate) request: Option<FrontendReq>,
    /// The hypervisor has asked for a confirmation, which this request does not otherwise get.
    pub(crate) wants_confirmation: bool,
    /// A copy of the first file that came with it.
    pub(crate) file: Option<File>,
}

impl Messages {
    pub(crate) fn new(stream: Arc<UnixStream>, device: Arc<Mutex<Device>>) -> io::Result<Self> {
        Ok(Self {
            handler: BackendReqHandler::from_stream(stream.try_clone()?, device),
            stream,
            back_channel: None,
        })
    }

    /// Goes on with a conversation that another process has begun. The crate keeps the negotiated features to itself, so
    /// it is told them on a socket of its own, which the hypervisor's then replaces.
    #[expect(unsafe_code, reason = "the crate gives its socket only as a number")]
    pub(crate) fn renegotiate(
        &mut self,
        device: Arc<Mutex<Device>>,
        features: u64,
        protocol_features: u64,
    ) -> io::Result<()> {
        let (mut hypervisor, socket) = UnixStream::pair()?;
        self.handler = BackendReqHandler::from_stream(socket, device);
        for (request, body) in [
            (FrontendReq::GET_FEATURES, &[][..]),
            (FrontendReq::SET_FEATURES, &features.to_ne_bytes()),
            (FrontendReq::SET_PROTOCOL_FEATURES, &protocol_features.to_ne_bytes()),
        ] {
            let length = body.len().try_into().expect("it is short");
            let header: Header = [request.into(), VERSION, length].map(u32::to_ne_bytes);
            hypervisor.write_all(&[header.as_flattened(), body].concat())?;
            self.handler.handle_request().map_err(io::Error::other)?;
        }
        // SAFETY: both are open, and the handler's number stays open and its own.
        if unsafe { libc::dup3(self.stream.as_raw_fd(), self.handler.as_raw_fd(), libc::O_CLOEXEC) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    pub(crate) fn has_hung_up(&self) -> bool {
        is_ready(&self.stream, PollFlags::RDHUP)
    }

    /// The next message, once all of it has arrived. The `vhost` crate would spin on an incomplete one.
    pub(crate) fn waiting(&self, disk: &str) -> Result<Option<Waiting>, Disconnect> {
        if self.has_hung_up() {
            return Err(Disconnect::Left);
        }
        let Some(([request, flags, length], has_files)) = self.peek() else { return Ok(None) };
        // The crate refuses a longer message by its header alone, so there is no need to wait for its body.
        let length = size_of::<Header>() + (length as usize).min(MAX_MSG_SIZE);
        let is_whole = rustix::io::ioctl_fionread(&self.stream).map_err(io::Error::from)? >= length as u64;
        if !is_whole {
            return Ok(None);
        }
        let mut file = None;
        if has_files {
            screen(&self.stream, disk)?;
            file = peek_files(&self.stream)?.into_iter().next().map(File::from);
        }
        Ok(Some(Waiting {
            request: request.try_into().ok(),
            wants_confirmation: flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0,
            file,
        }))
    }

    pub(crate) fn handle(&mut self, message: Waiting) -> Result<(), VhostError> {
        // The crate would also spin on a socket that is too full for the reply.
        if !is_ready(&self.stream, PollFlags::OUT) {
            return Err(VhostError::RepliesUnread);
        }
        self.handler.handle_request()?;
        if message.request == Some(FrontendReq::SET_BACKEND_REQ_FD) {
            // The crate keeps its copy of this socket private, and has no call that announces a change.
            self.back_channel = message.file;
        }
        Ok(())
    }

    /// Closing with a message unread would reset the connection, and QEMU aborts at that while it turns its log on.
    pub(crate) fn discard(&self) {
        let _ = self.stream.shutdown(Shutdown::Read);
        while let Ok((1.., _)) = rustix::net::recv(&self.stream, &mut [0; MAX_MSG_SIZE], RecvFlags::DONTWAIT)
        {
        }
    }

    pub(crate) fn can_announce(&self) -> bool {
        self.back_channel.is_some()
    }

    /// Has the hypervisor read the device's configuration again. Returns whether the request could be sent.
    pub(crate) fn announce_change(&self) -> bool {
        let header: Header = [BackendReq::CONFIG_CHANGE_MSG.into(), VERSION, 0].map(u32::to_ne_bytes);
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        self.back_channel
            .as_ref()
            .is_some_and(|channel| rustix::net::send(channel, header.as_flattened(), flags).is_ok())
    }

    /// The next message's header, and whether any files wait in the socket. It takes none of those.
    fn peek(&self) -> Option<([u32; 3], bool)> {
        let (mut header, mut no_room) = (Header::default(), RecvAncillaryBuffer::default());
        let buffers = &mut [IoSliceMut::new(header.as_flattened_mut())];
        let peeked =
            rustix::net::recvmsg(&self.stream, buffers, &mut no_room, RecvFlags::PEEK | RecvFlags::DONTWAIT)
                .ok()?;
        let has_files = peeked.flags.contains(ReturnFlags::CTRUNC);
        (peeked.bytes == size_of::<Header>()).then(|| (header.map(u32::from_ne_bytes), has_files))
    }
}

/// Copies of the first files that wait in the socket.
pub(crate) fn peek_files(socket: &impl AsFd) -> io::Result<Vec<OwnedFd>> {
    let (mut header, mut space) =
        (Header::default(), [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let peeked =
        rustix::net::recvmsg(socket, &mut [IoSliceMut::new(header.as_flattened_mut())], &mut control, flags)?;
    let mut files = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(some) = message {
            files.extend(some);
        }
    }
    if files.is_empty() && peeked.flags.contains(ReturnFlags::CTRUNC) {
        return Err(rustix::io::Errno::MFILE.into());
    }
    Ok(files)
}
