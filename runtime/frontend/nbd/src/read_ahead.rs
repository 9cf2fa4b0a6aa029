//! Tells a client from a proxy that copies bytes, whatever the proxy's program is and wherever its client is.
//!
//! The gateway sends one byte more than the greeting. A client reads the greeting, answers it, and only then reads on.
//! A proxy does not know where the greeting ends, and has read that byte before its client can answer. Linux signals
//! both the answer's arrival and the reading of the last byte, and epoll lists events in the order in which they came.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use paddock_client::is_ready;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFlags, Timespec};

const HAS_READ_ALL: u64 = 0;
const HAS_ANSWERED: u64 = 1;

#[derive(Debug, Default)]
pub(crate) enum ReadAhead {
    Watching(OwnedFd),
    Seen,
    #[default]
    NotSeen,
}

impl ReadAhead {
    /// Call it before the greeting is sent.
    pub(crate) fn watch(socket: &impl AsFd) -> io::Result<Self> {
        let events = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&events, socket, EventData::new_u64(HAS_READ_ALL), EventFlags::OUT | EventFlags::ET)?;
        // An empty socket is writable from the start.
        first_of(&events)?;
        // A descriptor has only one place in the list. That place outlives the copy.
        let copy = socket.as_fd().try_clone_to_owned()?;
        epoll::add(&events, copy, EventData::new_u64(HAS_ANSWERED), EventFlags::IN)?;
        Ok(Self::Watching(events))
    }

    /// Call it before each read of the socket, and read only if it returns true. A read takes the answer's event away.
    pub(crate) fn decide(&mut self, socket: &impl AsFd) -> io::Result<bool> {
        if let Self::Watching(events) = self {
            // The caller may have been woken before the answer's event is listed here, and is not woken again.
            if !is_ready(socket, PollFlags::IN) {
                return Ok(false);
            }
            *self = if first_of(events)? == Some(HAS_READ_ALL) { Self::Seen } else { Self::NotSeen };
        }
        Ok(true)
    }
}

fn first_of(events: &OwnedFd) -> io::Result<Option<u64>> {
    let mut buffer = [MaybeUninit::uninit()];
    let (first, _) = epoll::wait(events, &mut buffer, Some(&Timespec::default()))?;
    Ok(first.first().map(|event| event.data.u64()))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn an_answer_is_read_although_its_event_is_not_listed_yet() {
        let (own, mut peer) = UnixStream::pair().unwrap();
        let mut read_ahead = ReadAhead::Watching(epoll::create(CreateFlags::CLOEXEC).unwrap());
        peer.write_all(&[0; 4]).unwrap();

        assert!(read_ahead.decide(&own).unwrap());
    }

    #[test]
    fn the_order_of_a_peer_s_steps_shows_although_it_has_taken_both_before_the_gateway_looks() {
        for read_first in [18, 19] {
            let (mut own, mut peer) = UnixStream::pair().unwrap();
            let mut read_ahead = ReadAhead::watch(&own).unwrap();
            own.write_all(&[0; 19]).unwrap();
            assert!(!read_ahead.decide(&own).unwrap());

            peer.read_exact(&mut vec![0; read_first]).unwrap();
            peer.write_all(&[0; 4]).unwrap();
            peer.read_exact(&mut vec![0; 19 - read_first]).unwrap();

            assert!(read_ahead.decide(&own).unwrap());
            assert_eq!(matches!(read_ahead, ReadAhead::Seen), read_first == 19);
        }
    }
}
