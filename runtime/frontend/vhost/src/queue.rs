//! A virtqueue with its two event files: the guest's kick, and the interrupt that answers it.

use std::borrow::{Borrow, BorrowMut};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_virtqueue::{DirtyLog, Memory, QueueError, Ring, start_ring, stop_ring};

use crate::VhostError;

#[derive(Default)]
pub(crate) struct Queue {
    pub(crate) ring: Ring,
    /// The eventfd that interrupts the guest.
    pub(crate) call: Option<File>,
    /// Set while the ring runs.
    kick: Option<Kick>,
}

/// The eventfd that the guest signals when it has queued requests. It is never read: every signal raises a new
/// edge-triggered event anyway.
pub(crate) struct Kick {
    file: File,
    registry: Arc<Registry>,
}

impl Queue {
    /// Starts one of a device's queues.
    pub(crate) fn start(
        queues: &mut [Self],
        index: usize,
        kick: Kick,
        memory: &Memory,
        log: &DirtyLog,
    ) -> Result<(), QueueError> {
        // A running ring may be given a new kick, and must then keep its requests in flight.
        let was_running = queues[index].kick.replace(kick).is_some();
        if was_running { Ok(()) } else { start_ring(queues, index, memory, log) }
    }

    /// Stops one of a device's queues. Returns the ring's index from which to start again.
    pub(crate) fn stop(queues: &mut [Self], index: usize) -> u16 {
        queues[index].kick = None;
        stop_ring(queues, index)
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
            call.write_all(&1_u64.to_ne_bytes()).map_err(VhostError::Interrupt)?;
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
