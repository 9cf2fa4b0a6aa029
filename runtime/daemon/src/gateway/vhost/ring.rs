//! One virtqueue. Requests run in any order, but go back to the guest in the order they came.
//!
//! So the guest's own memory always says what is unfinished: everything after the used index. A
//! gateway that was restarted, or a queue that was stopped, starts again from there and needs no record.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use virtio_queue::{Error, Queue, QueueOwnedT, QueueT};

use super::request::Request;
use super::{Memory, VhostError};

const MAX_SIZE: u16 = 1024;

pub(super) struct Ring {
    pub(super) queue: Queue,
    pub(super) enabled: bool,
    /// Interrupts the guest.
    pub(super) call: Option<File>,
    /// Set while the ring runs.
    kick: Option<Kick>,
    /// Oldest first.
    taken: VecDeque<Taken>,
    /// The number of the first of `taken`. Numbers go on across a stop, so a late answer finds nothing.
    first_number: u64,
    owes_interrupt: bool,
}

struct Taken {
    request: Request,
    /// How many bytes the answer has, once there is one.
    answered: Option<u32>,
}

/// What the guest signals when it has queued requests. Each signal is an edge, so it is never read.
pub(super) struct Kick {
    file: File,
    registry: Arc<Registry>,
}

impl Ring {
    pub(super) fn new() -> Self {
        let queue = Queue::new(MAX_SIZE).expect("the size is a power of two");
        Self {
            queue,
            enabled: false,
            call: None,
            kick: None,
            taken: VecDeque::new(),
            first_number: 0,
            owes_interrupt: false,
        }
    }

    pub(super) fn start(&mut self, memory: &Memory, kick: Kick) -> Result<(), Error> {
        // A running ring may be given another file to watch.
        if self.kick.replace(kick).is_some() {
            return Ok(());
        }
        self.queue.set_ready(true);
        if !self.queue.is_valid(memory.as_ref()) {
            return Err(Error::QueueNotReady);
        }
        let finished = self.queue.used_idx(memory.as_ref(), Ordering::Acquire)?.0;
        self.queue.set_next_used(finished);
        self.queue.set_next_avail(finished);
        // A predecessor may have died between answering and interrupting.
        self.owes_interrupt = true;
        Ok(())
    }

    /// Returns where to start again. The guest's memory is not touched for any request taken before.
    pub(super) fn stop(&mut self) -> u16 {
        self.kick = None;
        self.queue.set_ready(false);
        self.first_number += self.taken.drain(..).len() as u64;
        self.queue.next_used()
    }

    /// The next request. It must be [taken](Self::take) or [put back](Self::put_back).
    pub(super) fn next(&mut self, memory: &Memory) -> Result<Option<Request>, VhostError> {
        if self.kick.is_none() || !self.enabled {
            return Ok(None);
        }
        // The guest may queue a request just before it is asked to signal the next one, hence the second look.
        for _ in 0..2 {
            if let Some(chain) = self.queue.iter(memory.clone())?.next() {
                let overfull = self.taken.len() >= self.queue.size().into();
                return if overfull {
                    Err(Error::InvalidAvailRingIndex.into())
                } else {
                    Ok(Some(Request::new(chain)))
                };
            }
            if !self.queue.enable_notification(memory.as_ref())? {
                return Ok(None);
            }
        }
        Err(Error::InvalidAvailRingIndex.into())
    }

    pub(super) fn put_back(&mut self) {
        self.queue.go_to_previous_position();
    }

    /// Returns the request's number.
    pub(super) fn take(&mut self, request: Request, answered: Option<u32>) -> u64 {
        self.taken.push_back(Taken { request, answered });
        self.first_number + self.taken.len() as u64 - 1
    }

    pub(super) fn answer(
        &mut self,
        number: u64,
        write: impl FnOnce(&Request) -> Result<u32, VhostError>,
    ) -> Result<(), VhostError> {
        let index = number.checked_sub(self.first_number).and_then(|index| usize::try_from(index).ok());
        if let Some(taken) = index.and_then(|index| self.taken.get_mut(index)) {
            taken.answered = Some(write(&taken.request)?);
        }
        Ok(())
    }

    /// Hands back what can be, with one interrupt at most.
    pub(super) fn publish(&mut self, memory: &Memory) -> Result<(), VhostError> {
        let first_before = self.first_number;
        while let Some(Taken { request, answered: Some(bytes) }) = self.taken.front() {
            self.queue.add_used(memory.as_ref(), request.head(), *bytes)?;
            self.taken.pop_front();
            self.first_number += 1;
        }
        self.owes_interrupt |=
            self.first_number > first_before && self.queue.needs_notification(memory.as_ref())?;
        if let Some(call) = self.call.as_mut().filter(|_| self.owes_interrupt) {
            call.write_all(&1_u64.to_ne_bytes())?;
            self.owes_interrupt = false;
        }
        Ok(())
    }
}

impl Kick {
    pub(super) fn watch(file: File, registry: Arc<Registry>, token: Token) -> io::Result<Self> {
        registry.register(&mut SourceFd(&file.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { file, registry })
    }
}

impl Drop for Kick {
    /// Closing would not do it: the hypervisor has the same file open.
    fn drop(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.file.as_raw_fd()));
    }
}
