//! Keeps two syncs of the store's file from running at once.
//!
//! Linux reports a failed write-back to only one sync of a descriptor. So a checkpoint's sync could take the
//! error, while a commit's sync succeeds and is acknowledged first. One after the other, the error ends the
//! driver before the second sync begins. A durable write that goes through the page cache is such a sync too.

use std::collections::VecDeque;
use std::io;
use std::os::fd::RawFd;

use paddock_store_api::{Action, Io, IoId, Outcome};

use crate::queue::Queue;

pub(crate) struct SerialSyncs<Q> {
    queue: Q,
    is_cached: bool,
    running: Option<IoId>,
    waiting: VecDeque<Io>,
}

impl<Q> SerialSyncs<Q> {
    pub(crate) fn new(queue: Q, is_cached: bool) -> Self {
        Self { queue, is_cached, running: None, waiting: VecDeque::new() }
    }
}

impl<Q: Queue> Queue for SerialSyncs<Q> {
    fn push(&mut self, io: Io) {
        let is_durable_write = matches!(io.action, Action::Write { is_durable: true, .. });
        if matches!(io.action, Action::Sync) || is_durable_write && self.is_cached {
            if self.running.is_some() {
                return self.waiting.push_back(io);
            }
            self.running = Some(io.id);
        }
        self.queue.push(io);
    }

    fn flush(&mut self) -> io::Result<()> {
        self.queue.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        let Some((id, outcome)) = self.queue.pop()? else { return Ok(None) };
        if self.running == Some(id) {
            self.running = None;
            if let Some(next) = self.waiting.pop_front() {
                self.push(next);
            }
        }
        Ok(Some((id, outcome)))
    }

    fn signals(&self) -> Vec<RawFd> {
        self.queue.signals()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finishes the newest operation first.
    impl Queue for Vec<Io> {
        fn push(&mut self, io: Io) {
            self.push(io);
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }

        fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
            Ok(self.pop().map(|io| (io.id, Outcome::Done)))
        }

        fn signals(&self) -> Vec<RawFd> {
            Vec::new()
        }
    }

    #[test]
    fn no_sync_succeeds_while_an_earlier_one_may_yet_fail() {
        let mut queue = SerialSyncs::new(Vec::new(), true);
        let (write, read) = (Action::durable_write(0, [0; 4096][..].into()), Action::read(&(0..0)));
        for (id, action) in [(1, Action::Sync), (2, Action::Sync), (3, write), (4, read)] {
            queue.push(Io { id: IoId(id), action });
        }
        let finished: Vec<_> = std::iter::from_fn(|| queue.pop().unwrap()).map(|(id, _)| id.0).collect();
        assert_eq!(finished, [4, 1, 2, 3]);
    }
}
