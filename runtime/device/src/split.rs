//! Gives what io_uring cannot do in one operation to a second queue: the growth of a file, and a block device's discards.

use std::io;
use std::os::fd::RawFd;

use paddock_store_api::{Action, Io, IoId, Outcome};

use crate::queue::Queue;

pub(crate) struct Split<Q, D> {
    pub(crate) queue: Q,
    pub(crate) second: D,
}

impl<Q: Queue, D: Queue> Queue for Split<Q, D> {
    fn push(&mut self, io: Io) {
        match io.action {
            Action::Grow { .. } | Action::Discard { .. } => self.second.push(io),
            _ => self.queue.push(io),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.queue.flush()?;
        self.second.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        match self.queue.pop()? {
            None => self.second.pop(),
            finished => Ok(finished),
        }
    }

    fn signals(&self) -> Vec<RawFd> {
        [self.queue.signals(), self.second.signals()].concat()
    }
}
