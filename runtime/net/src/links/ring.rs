//! A prototype: open links send and receive through io_uring, and the loop sleeps there.
//!
//! Each link has one standing receive, into buffers that all share, so a read costs no system call. A turn's
//! sends go in one. The loop's other sources stay with epoll, which the ring watches. A link that is in
//! the ring stays on its thread, and is not throttled.
#![expect(unsafe_code, reason = "the kernel borrows buffers")]
#![expect(clippy::cast_possible_truncation, reason = "buffers are few and small")]

use std::alloc::{Layout, alloc_zeroed};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;
use std::{io, mem};

use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};
use mio::{Events, Interest, Poll, Token};
use paddock_types::Peer;

use super::{LinkEvent, LinkId, Links, Phase, Side};
use crate::session::{MAX_UNFINISHED_BYTES, sealed_bytes};
use crate::{Lane, LinkError};

const BUFFERS: u16 = 16;
const BUFFER_BYTES: usize = 256 << 10;
/// An unfinished record is put in front of each buffer.
const STRIDE: usize = MAX_UNFINISHED_BYTES + BUFFER_BYTES;
const ARENA_BYTES: usize = 2 << 20;
const EPOLL: u64 = u64::MAX;
const SEND: u64 = 1 << 62;
const DONTWAIT_NOSIGNAL: i32 = 0x40 | 0x4000;
const ENOBUFS: i32 = 105;

pub(super) struct Ring {
    ring: IoUring,
    /// The address of the table of free buffers. It and they are never freed.
    table: usize,
    tail: u16,
    pool: &'static mut [u8],
    arena: Box<[u8]>,
    arrivals: Vec<cqueue::Entry>,
    sent: Vec<cqueue::Entry>,
    watches_epoll: bool,
}

impl Ring {
    fn new() -> io::Result<Self> {
        let ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_cqsize(4096).build(256)?;
        // SAFETY: the size is not zero.
        let table = unsafe { alloc_zeroed(Layout::from_size_align(4096, 4096).expect("a page")) } as usize;
        // SAFETY: the page is large enough, and lives for ever.
        unsafe { ring.submitter().register_buf_ring_with_flags(table as u64, BUFFERS, 0, 0) }?;
        let (pool, arena) = (vec![0; STRIDE * usize::from(BUFFERS)].leak(), vec![0; ARENA_BYTES].into());
        let (arrivals, sent) = Default::default();
        let mut ring = Self { ring, table, tail: 0, pool, arena, arrivals, sent, watches_epoll: false };
        (0..BUFFERS).for_each(|buffer| ring.provide(buffer));
        Ok(ring)
    }

    fn provide(&mut self, buffer: u16) {
        let table = self.table as *mut BufRingEntry;
        // SAFETY: the entry lies within the table, and the kernel does not read it before the tail passes it.
        let entry = unsafe { &mut *table.add(usize::from(self.tail % BUFFERS)) };
        entry.set_addr(self.pool[usize::from(buffer) * STRIDE + MAX_UNFINISHED_BYTES..].as_mut_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(buffer);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail is an aligned word of the table.
        unsafe { AtomicU16::from_ptr(BufRingEntry::tail(table).cast_mut()) }
            .store(self.tail, Ordering::Release);
    }

    fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: receives use the pool, which lives for ever. Sends use the arena, and are waited for.
        while unsafe { self.ring.submission().push(entry) }.is_err() {
            _ = self.ring.submit();
        }
    }

    fn receive(&mut self, id: LinkId, socket: RawFd) {
        self.push(&opcode::RecvMulti::new(Fd(socket), 0).build().user_data(id.0));
    }

    fn reap(&mut self) {
        for completion in self.ring.completion() {
            match completion.user_data() {
                EPOLL => self.watches_epoll = false,
                data if data & SEND != 0 => self.sent.push(completion),
                _ => self.arrivals.push(completion),
            }
        }
    }
}

impl Links {
    /// Sleeps until there are events or frames. Where io_uring is not wanted or allowed, that is plain epoll.
    pub fn wait(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Option<Duration>,
    ) -> io::Result<()> {
        if mem::take(&mut self.may_try_ring)
            && self.lane == Lane::Data
            && std::env::var_os("PADDOCK_RING").is_some()
        {
            self.ring = Ring::new().ok();
        }
        let Some(ring) = &mut self.ring else { return poll.poll(events, timeout) };
        if !mem::replace(&mut ring.watches_epoll, true) {
            ring.push(&opcode::PollAdd::new(Fd(poll.as_raw_fd()), 1).build().user_data(EPOLL));
        }
        let timeout = if ring.arrivals.is_empty() { timeout } else { Some(Duration::ZERO) };
        // Whole milliseconds, as with epoll, so that hedges fire no sooner.
        let millis = timeout.map_or(3_600_000, |timeout| timeout.as_micros().div_ceil(1000).min(3_600_000));
        let limit = Timespec::from(Duration::from_millis(millis as u64));
        _ = ring.ring.submitter().submit_with_args(1, &SubmitArgs::new().timespec(&limit));
        ring.reap();
        events.clear();
        if ring.watches_epoll { Ok(()) } else { poll.poll(events, Some(Duration::ZERO)) }
    }

    pub(super) fn read_ring(&mut self) {
        let Some(mut ring) = self.ring.take() else { return };
        for arrival in mem::take(&mut ring.arrivals) {
            self.attempt(LinkId(arrival.user_data()), |links, id| links.arrived(&mut ring, id, &arrival));
            if let Some(buffer) = cqueue::buffer_select(arrival.flags()) {
                ring.provide(buffer);
            }
        }
        self.ring = Some(ring);
    }

    fn arrived(&mut self, ring: &mut Ring, id: LinkId, arrival: &cqueue::Entry) -> Result<(), LinkError> {
        let entry = self.entries.get_mut(&id).expect("checked by `attempt`");
        let Phase::Open { link, peer, .. } = &mut entry.phase else {
            unreachable!("only open links are in the ring")
        };
        match (usize::try_from(arrival.result()), cqueue::buffer_select(arrival.flags())) {
            (Ok(count @ 1..), Some(buffer)) => {
                let bytes = &mut ring.pool[usize::from(buffer) * STRIDE..][..MAX_UNFINISHED_BYTES + count];
                link.absorb(bytes, |frame| {
                    self.events.push_back(match (entry.side, *peer) {
                        (Side::Dialed(_), Peer::Node(from)) => LinkEvent::Reply { from, frame },
                        (_, from) => LinkEvent::Request { link: id, from, frame },
                    });
                    Ok(())
                })?;
            }
            (Ok(_), _) => return Err(LinkError::Closed),
            _ if arrival.result() == -ENOBUFS => {}
            _ => return Err(io::Error::from_raw_os_error(-arrival.result()).into()),
        }
        if !cqueue::more(arrival.flags()) {
            ring.receive(id, link.socket.as_raw_fd());
        }
        entry.idle_for = Duration::ZERO;
        self.last_heard_on.insert(*peer, id);
        Ok(())
    }

    /// Sends all that is small in one system call. What it leaves, or cannot send, goes the ordinary way.
    pub(super) fn write_ring(&mut self) {
        let Some(mut ring) = self.ring.take() else { return };
        let (mut sends, mut filled) = (Vec::new(), 0);
        for next in 0..self.to_write.len() {
            self.attempt(self.to_write[next], |links, id| {
                let entry = links.entries.get_mut(&id).expect("checked by `attempt`");
                let Phase::Open { link, .. } = &mut entry.phase else { return Ok(()) };
                if !mem::replace(&mut entry.in_ring, true) {
                    let token = Token(Self::FIRST_TOKEN.0 + id.0 as usize);
                    links.registry.reregister(&mut link.socket, token, Interest::WRITABLE)?;
                    ring.receive(id, link.socket.as_raw_fd());
                }
                let (start, bytes) = (filled, entry.outbox.len());
                let fits =
                    (1..=BUFFER_BYTES).contains(&bytes) && filled + 2 * sealed_bytes(bytes) < ARENA_BYTES;
                if link.blocked || !link.session.unsent.is_empty() || !fits {
                    return Ok(());
                }
                while entry.outbox.len() > 0 {
                    filled += link.session.encrypt(entry.outbox.front(), &mut ring.arena[filled..])?;
                    entry.outbox.advance(entry.outbox.front().len());
                }
                let (socket, length) = (Fd(link.socket.as_raw_fd()), (filled - start) as u32);
                let send =
                    opcode::Send::new(socket, ring.arena[start..].as_ptr(), length).flags(DONTWAIT_NOSIGNAL);
                ring.push(&send.build().user_data(SEND | sends.len() as u64));
                sends.push((id, start..filled));
                Ok(())
            });
        }
        while ring.sent.len() < sends.len() {
            _ = ring.ring.submit_and_wait(sends.len() - ring.sent.len());
            ring.reap();
        }
        for sent in ring.sent.drain(..) {
            let (id, sealed) = sends[(sent.user_data() - SEND) as usize].clone();
            if let Some(Phase::Open { link, .. }) = self.entries.get_mut(&id).map(|entry| &mut entry.phase) {
                link.session
                    .unsent
                    .extend_from_slice(&ring.arena[sealed][sent.result().try_into().unwrap_or(0)..]);
            }
        }
        self.ring = Some(ring);
    }
}
