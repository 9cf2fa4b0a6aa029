//! A virtqueue with its two event files: the guest's kick, and the interrupt that answers it.

use std::borrow::{Borrow, BorrowMut};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_virtqueue::{DirtyLog, Memory, QueueError, Ring, start_ring, stop_ring};
use virtio_queue::QueueT;

use crate::VhostError;

#[derive(Default)]
pub(crate) struct Queue {
    pub(crate) ring: Ring,
    /// The eventfd that interrupts the guest.
    pub(crate) call: Option<File>,
    /// Set from when the hypervisor starts the queue until it stops it. The ring may be paused meanwhile.
    kick: Option<Kick>,
    /// The hypervisor has asked for the ring's own pages to be logged, which is its last step in turning the log on.
    pub(crate) is_logged: bool,
    /// The ring's index when the hypervisor last stopped the queue.
    stopped_at: Option<u16>,
    /// The ring's indices when the hypervisor last started the queue.
    started_at: Indices,
    /// Set at a start, until the guest has been judged.
    pub(crate) jump: Option<Jump>,
}

#[derive(Clone, Copy, Default)]
struct Indices {
    available: u16,
    used: u16,
}

/// A ring has started neither at zero, as after a reset, nor where it had stopped. Unless the hypervisor has merely
/// reconnected, it has therefore loaded a guest that has run before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Jump {
    AtFirstStart,
    AfterStop,
}

/// The eventfd that the guest signals when it has queued requests. It is never read: every signal raises a new
/// edge-triggered event anyway.
pub(crate) struct Kick {
    file: File,
    registry: Arc<Registry>,
}

impl Queue {
    /// Takes the hypervisor's start of the queue. Its ring runs from the next [`run_all`](Self::run_all) on.
    pub(crate) fn start(&mut self, kick: Kick, memory: &Memory) -> Result<(), QueueError> {
        // A running ring may be given a new kick, and must then keep its requests in flight.
        if self.kick.replace(kick).is_none() {
            // A ring that is stopped before it has run must still know its index.
            self.ring.start(memory)?;
            let index = self.ring.stop();
            self.started_at = Indices { available: self.available_index(memory)?, used: index };
            if index != 0 && Some(index) != self.stopped_at {
                self.jump =
                    Some(if self.stopped_at.is_some() { Jump::AfterStop } else { Jump::AtFirstStart });
            }
        }
        Ok(())
    }

    pub(crate) fn is_started(&self) -> bool {
        self.kick.is_some()
    }

    /// Whether the guest has queued a request since the start, or the hypervisor has stopped the queue for a pause.
    pub(crate) fn has_shown_a_running_guest(&self, memory: &Memory) -> bool {
        self.stopped_at.is_some()
            || (self.is_started()
                && self.available_index(memory).is_ok_and(|it| it != self.started_at.available))
    }

    pub(crate) fn had_requests_at_start(&self) -> bool {
        self.started_at.available != self.started_at.used
    }

    pub(crate) fn has_answered(&self) -> bool {
        self.is_started() && self.ring.queue.next_used() != self.started_at.used
    }

    fn available_index(&self, memory: &Memory) -> Result<u16, QueueError> {
        Ok(self.ring.queue.avail_idx(memory.as_ref(), Ordering::Acquire)?.0)
    }

    /// Runs the rings of all queues that the hypervisor has started. This writes the guest's memory.
    pub(crate) fn run_all(queues: &mut [Self], memory: &Memory, log: &DirtyLog) -> Result<(), QueueError> {
        for index in 0..queues.len() {
            if queues[index].is_started() && !queues[index].ring.queue.ready() {
                start_ring(queues, index, memory, log)?;
            }
        }
        Ok(())
    }

    /// Stops all rings, unknown to the hypervisor. When they run again, they repeat what they have not handed back.
    pub(crate) fn pause_all(queues: &mut [Self]) {
        for index in 0..queues.len() {
            stop_ring(queues, index);
        }
    }

    /// Stops one of a device's queues. Returns the ring's index from which to start again.
    pub(crate) fn stop(queues: &mut [Self], index: usize) -> u16 {
        let (was_started, stopped_at) = (queues[index].kick.take().is_some(), stop_ring(queues, index));
        if was_started {
            queues[index].stopped_at = Some(stopped_at);
        }
        stopped_at
    }

    /// Hands up to `limit` answered requests back to the guest, with one interrupt at most. Returns how many.
    pub(crate) fn publish(
        &mut self,
        memory: &Memory,
        log: &DirtyLog,
        limit: usize,
    ) -> Result<usize, VhostError> {
        let published = self.ring.publish(memory, log, limit)?;
        if let Some(call) = &mut self.call
            && self.ring.take_interrupt()
        {
            // If the hypervisor has made this block, a signal ends it, after which `write_all` would try again.
            rustix::io::write(call, &1_u64.to_ne_bytes())
                .map_err(|error| VhostError::Interrupt(error.into()))?;
        }
        Ok(published)
    }
}

impl Borrow<Ring> for Queue {
    fn borrow(&self) -> &Ring {
        &self.ring
    }
}

impl BorrowMut<Ring> for Queue {
    fn borrow_mut(&mut self) -> &mut Ring {
        &mut self.ring
    }
}

impl Kick {
    pub(crate) fn watch(file: File, registry: Arc<Registry>, token: Token) -> io::Result<Self> {
        registry.register(&mut SourceFd(&file.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { file, registry })
    }
}

impl Drop for Kick {
    /// Closing the file would not remove it from epoll, because the hypervisor still has it open.
    fn drop(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.file.as_raw_fd()));
    }
}
