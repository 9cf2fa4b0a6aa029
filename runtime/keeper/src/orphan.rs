//! What the keeper does with an *orphan*: a hypervisor's socket that its gateway has let go of.
//!
//! QEMU stands still while it awaits an answer, and the gateway may have ended halfway through any message. So the
//! keeper follows no conversation. It sends one answer at once, and one more for whatever arrives. Those answers fit
//! no request, so QEMU logs an error and goes on. In stopping a device, it then takes the rings' indices from the guest's
//! memory, and collects the log.
//!
//! The keeper may be killed too. So the [flag](crate::flag) stays until the log is collected, or a stop has begun.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::unix::fs::FileExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv, send};
use vhost::vhost_user::message::{FrontendReq, VhostUserHeaderFlag, VhostUserVringAddr, VhostUserVringState};

use crate::FlagPlace;
use crate::link::{AT_ONCE, Files};

/// A header alone: no request's code, the flags of a reply in version 1, and no body.
const ANSWER: [u32; 3] = [0, 1 | VhostUserHeaderFlag::REPLY.bits(), 0];
const CHUNK_BYTES: usize = 64 << 10;

impl Files {
    /// Clears the flag, unless the hypervisor has hung up and so thrown its log away.
    fn vouch(&self) {
        let mut socket = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        if poll(&mut socket, Some(&Timespec::default())) == Ok(0)
            && let Some(Err(error)) = self.flag.as_ref().map(FlagPlace::clear)
        {
            tracing::warn!("cannot write a migrating guest's memory, so it will have to be reset: {error}");
        }
    }

    /// A spare answer could let the migration end before the flag is cleared, so none is sent without need.
    pub(crate) fn answer_for_gateway(&self) {
        if !self.flag.as_ref().is_some_and(FlagPlace::was_between_messages) {
            self.answer();
        }
    }

    fn answer(&self) {
        // A hypervisor that has gone, or that has left a socket full of answers, awaits none.
        let _ = send(&self.socket, ANSWER.map(u32::to_ne_bytes).as_flattened(), AT_ONCE);
    }

    /// Answers what has arrived. Returns false if the hypervisor has hung up or turned its log off.
    pub(crate) fn serve(&self) -> bool {
        let mut buffer = [0; CHUNK_BYTES];
        // The bytes stay in the socket at first, so that the next keeper finds them if this one is killed.
        match recv(&self.socket, &mut buffer, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => true,
            Ok((bytes @ 1.., _)) if !turns_log_off(&buffer[..bytes]) => {
                if stops_device(&buffer[..bytes]) {
                    self.vouch();
                }
                let _ = recv(&self.socket, &mut buffer[..bytes], RecvFlags::DONTWAIT);
                self.answer();
                true
            }
            Ok(_) | Err(_) => false,
        }
    }

    /// Whether the hypervisor has collected every mark.
    pub(crate) fn is_log_empty(&self) -> io::Result<bool> {
        let (mut buffer, mut offset) = ([0; CHUNK_BYTES], 0);
        loop {
            match self.log.read_at(&mut buffer, offset) {
                Ok(0) => return Ok(true),
                Ok(bytes) if buffer[..bytes].iter().any(|&byte| byte != 0) => return Ok(false),
                Ok(bytes) => offset += bytes as u64,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Lets the hypervisor reconnect, although systemd may still have a copy of the socket.
    /// The log must have no mark that is still needed.
    pub(crate) fn hang_up(&self) {
        self.vouch();
        let _ = self.socket.shutdown(Shutdown::Both);
        // Closing with bytes unread would reset the connection. QEMU takes that for a failed request, and not for a
        // hang-up, and aborts if it is turning its log on.
        let mut buffer = [0; CHUNK_BYTES];
        while let Ok((1.., _)) = recv(&self.socket, &mut buffer, RecvFlags::DONTWAIT) {}
    }
}

/// Whether the bytes give a ring's addresses without the flag for logging, as QEMU does when a migration is given up.
fn turns_log_off(bytes: &[u8]) -> bool {
    has_zero_for_a_ring::<VhostUserVringAddr>(bytes, FrontendReq::SET_VRING_ADDR)
}

/// Whether the bytes disable a ring, or ask where it has stopped.
fn stops_device(bytes: &[u8]) -> bool {
    let has = |request| has_zero_for_a_ring::<VhostUserVringState>(bytes, request);
    has(FrontendReq::SET_VRING_ENABLE) || has(FrontendReq::GET_VRING_BASE)
}

/// Whether the bytes have this request, with a body that begins with a ring's number and a zero. They may begin in the
/// middle of a message, so every word is tried as the start of one.
fn has_zero_for_a_ring<Body>(bytes: &[u8], wanted: FrontendReq) -> bool {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_ne_bytes));
    words.array_windows().any(|&[request, _, length, _ring, value]| {
        request == u32::from(wanted) && length as usize == size_of::<Body>() && value == 0
    })
}
