//! Device operations through io_uring, past the page cache.

mod arena;
mod request;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;

use io_uring::types::Fd;
use io_uring::{IoUring, Probe, opcode};
use paddock_store_api::{Io, IoId, Outcome};
use rustix::io::Errno;
use slab::Slab;

use self::arena::Arena;
use self::request::Request;
use crate::queue::Queue;
use crate::{Fault, StoreFile};

const DEPTH: u32 = 256;
/// The arena is registered once there are this many requests. A drive that is never so busy needs little of it.
const BUSY_REQUESTS: usize = 64;

pub(crate) struct Ring {
    ring: IoUring,
    file: Arc<StoreFile>,
    arena: Arc<Arena>,
    has_been_busy: bool,
    requests: Slab<Request>,
    /// Requests that the kernel has yet to be given, or to be given again.
    waiting: VecDeque<usize>,
    in_kernel: u32,
}

impl Ring {
    pub(crate) fn new(file: Arc<StoreFile>) -> io::Result<Self> {
        // A completion then waits for the thread's next system call, and does not interrupt it. Linux before 5.19
        // refuses the flag.
        let ring = IoUring::builder().setup_coop_taskrun().build(DEPTH).or_else(|_| IoUring::new(DEPTH))?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        let needed = [opcode::Read::CODE, opcode::Write::CODE, opcode::Fsync::CODE];
        if !needed.into_iter().all(|code| probe.is_supported(code)) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let arena = Arena::new();
        Ok(Self {
            ring,
            file,
            arena,
            has_been_busy: false,
            requests: Slab::new(),
            waiting: VecDeque::new(),
            in_kernel: 0,
        })
    }
}

impl Queue for Ring {
    fn push(&mut self, io: Io) {
        self.waiting.push_back(self.requests.insert(Request::new(io, &self.arena)));
        if self.requests.len() >= BUSY_REQUESTS && !std::mem::replace(&mut self.has_been_busy, true) {
            self.arena.register(&self.ring);
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.waiting.is_empty() {
            return Ok(());
        }
        match self.file.fault() {
            Some(Fault::Hang) => return Ok(()),
            Some(Fault::Slow) => std::thread::sleep(Fault::DELAY),
            _ => {}
        }
        let fd = Fd(self.file.as_fd().as_raw_fd());
        while self.in_kernel < DEPTH
            && let Some(key) = self.waiting.pop_front()
        {
            let entry = self.requests[key].entry(fd).user_data(key as u64);
            #[expect(unsafe_code, reason = "the kernel borrows the buffer")]
            // SAFETY: the entry points to heap memory that stays in `requests`, untouched, until
            // its completion has been seen; `drop` waits for that too. `file` keeps the descriptor open.
            unsafe { self.ring.submission().push(&entry) }.expect("the ring has space for its depth");
            self.in_kernel += 1;
        }
        while !self.ring.submission().is_empty() {
            match self.ring.submit() {
                Err(error) if !is_transient(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        for completion in self.ring.completion() {
            self.in_kernel -= 1;
            let key = usize::try_from(completion.user_data()).expect("it was a key");
            let result = usize::try_from(completion.result())
                .map_err(|_| Errno::from_raw_os_error(-completion.result()));
            let result = if self.file.fault() == Some(Fault::Errors) { Err(Errno::IO) } else { result };
            match self.requests[key].advance(result, &self.file)? {
                Some(outcome) => return Ok(Some((self.requests.remove(key).id, outcome))),
                None => self.waiting.push_back(key),
            }
        }
        Ok(None)
    }

    fn signals(&self) -> Vec<RawFd> {
        vec![self.ring.as_raw_fd()]
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while let Err(error) = self.ring.submit_and_wait(self.in_kernel as usize) {
            if !is_transient(&error) {
                // The kernel may still write to the buffers, so they must never be freed.
                std::mem::forget(std::mem::take(&mut self.requests));
                return;
            }
        }
        if self.ring.completion().len() < self.in_kernel as usize {
            std::mem::forget(std::mem::take(&mut self.requests));
        }
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock)
}
