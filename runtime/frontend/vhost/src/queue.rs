//! A virtqueue with its two event files: the guest's kick, and the interrupt that answers it.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_virtqueue::{DirtyLog, Memory, QueueError, Ring};

use super::VhostError;

#[derive(Default)]
pub(super) struct Queue {
    pub(super) ring: Ring,
    /// Interrupts the guest.
    pub(super) call: Option<File>,
    /// Set while the ring runs.
    kick: Option<Kick>,
}

/// What the guest signals when it has queued requests. Each signal is an edge, so it is never read.
pub(super) struct Kick {
    file: File,
    registry: Arc<Registry>,
}

impl Queue {
    pub(super) fn start(&mut self, memory: &Memory, kick: Kick) -> Result<(), QueueError> {
        // A running ring may be given another file to watch.
        if self.kick.replace(kick).is_some() { Ok(()) } else { self.ring.start(memory) }
    }

    /// Returns where to start again.
    pub(super) fn stop(&mut self) -> u16 {
        self.kick = None;
        self.ring.stop()
    }

    /// Hands back up to `most` requests, with one interrupt at most. Returns how many.
    pub(super) fn publish(
        &mut self,
        memory: &Memory,
        log: &DirtyLog,
        most: usize,
    ) -> Result<usize, VhostError> {
        let published = self.ring.publish(memory, log, most)?;
        if let Some(call) = &mut self.call
            && self.ring.take_interrupt()
        {
            call.write_all(&1_u64.to_ne_bytes()).map_err(VhostError::Interrupt)?;
        }
        Ok(published)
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
