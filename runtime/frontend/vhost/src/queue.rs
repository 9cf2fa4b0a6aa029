//! A virtqueue with its two event files: the guest's kick, and the interrupt that answers it.

use std::borrow::{Borrow, BorrowMut};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_succession::{Descriptor, saved};
use paddock_virtqueue::{DirtyLog, Memory, QueueError, Ring, start_ring, stop_ring};
use virtio_queue::QueueT;
use vm_memory::GuestAddress;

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

    /// Every request that was begun must have been handed back, or forgotten at a pause.
    pub(crate) fn save(&self) -> io::Result<saved::VhostQueue> {
        let queue = &self.ring.queue;
        Ok(saved::VhostQueue {
            size: queue.size(),
            addresses: [queue.desc_table(), queue.avail_ring(), queue.used_ring()],
            has_event_indices: queue.event_idx_enabled(),
            is_alone: self.ring.is_alone,
            is_enabled: self.ring.enabled,
            is_logged: self.is_logged,
            call: self.call.as_ref().map(Descriptor::copy_of).transpose()?,
            kick: self.kick.as_ref().map(|it| Descriptor::copy_of(&it.file)).transpose()?,
            next_used: queue.next_used(),
            stopped_at: self.stopped_at,
            started_at: [self.started_at.available, self.started_at.used],
        })
    }

    /// Its ring is paused, and finds its requests in the guest's memory when it runs.
    pub(crate) fn restore(
        saved: saved::VhostQueue,
        registry: &Arc<Registry>,
        token: Token,
    ) -> io::Result<Self> {
        let (mut ring, [descriptors, available, used]) = (Ring::default(), saved.addresses.map(GuestAddress));
        (ring.is_alone, ring.enabled) = (saved.is_alone, saved.is_enabled);
        ring.queue.try_set_size(saved.size).map_err(io::Error::other)?;
        ring.queue.try_set_desc_table_address(descriptors).map_err(io::Error::other)?;
        ring.queue.try_set_avail_ring_address(available).map_err(io::Error::other)?;
        ring.queue.try_set_used_ring_address(used).map_err(io::Error::other)?;
        ring.queue.set_event_idx(saved.has_event_indices);
        ring.queue.set_next_used(saved.next_used);
        Ok(Self {
            ring,
            call: saved.call.map(Descriptor::open),
            kick: saved.kick.map(|it| Kick::watch(it.open(), registry.clone(), token)).transpose()?,
            is_logged: saved.is_logged,
            stopped_at: saved.stopped_at,
            started_at: Indices { available: saved.started_at[0], used: saved.started_at[1] },
            jump: None,
        })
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
