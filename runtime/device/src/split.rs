//! Gives a block device's discards to a queue of their own, because io_uring has no operation for them.

use std::io;
use std::os::fd::RawFd;

use paddock_store_api::{Action, Io, IoId, Outcome};

use crate::queue::Queue;

pub(crate) struct Split<Q, D> {
    pub(crate) queue: Q,
    pub(crate) discards: D,
}

impl<Q: Queue, D: Queue> Queue for Split<Q, D> {
    fn push(&mut self, io: Io) {
        match io.action {
            Action::Discard { .. } => self.discards.push(io),
            _ => self.queue.push(io),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.queue.flush()?;
        self.discards.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        match self.queue.pop()? {
            None => self.discards.pop(),
            finished => Ok(finished),
        }
    }

    fn signals(&self) -> Vec<RawFd> {
        [self.queue.signals(), self.discards.signals()].concat()
    }
}
