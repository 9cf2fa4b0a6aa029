//! Repeats the failed read of a page, with no other repeat beside it.
//!
//! The kernel merges neighbouring requests, and one bad sector then fails them all. A store that reads a failed range
//! again page by page would thus still find every page unreadable.

use std::collections::VecDeque;
use std::io;
use std::os::fd::RawFd;

use paddock_store_api::{Action, Io, IoId, Outcome};
use rustc_hash::FxHashMap;

use crate::direct::ALIGNMENT;
use crate::queue::Queue;

pub(crate) struct LoneRetries<Q> {
    queue: Q,
    /// The offset of each read of one page that is on its first try.
    first_tries: FxHashMap<IoId, u64>,
    /// The reads that have failed once. Only the first is in the queue.
    retries: VecDeque<(IoId, u64)>,
}

impl<Q: Queue> LoneRetries<Q> {
    pub(crate) fn new(queue: Q) -> Self {
        Self { queue, first_tries: FxHashMap::default(), retries: VecDeque::new() }
    }

    fn begin_retry(&mut self) {
        if let Some(&(id, offset)) = self.retries.front() {
            self.queue.push(Io { id, action: Action::Read { offset, length: ALIGNMENT } });
        }
    }
}

impl<Q: Queue> Queue for LoneRetries<Q> {
    fn push(&mut self, io: Io) {
        if let Action::Read { offset, length: ALIGNMENT } = io.action {
            self.first_tries.insert(io.id, offset);
        }
        self.queue.push(io);
    }

    fn flush(&mut self) -> io::Result<()> {
        self.queue.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        while let Some((id, outcome)) = self.queue.pop()? {
            if let (Some(offset), Outcome::Unreadable) = (self.first_tries.remove(&id), &outcome) {
                self.retries.push_back((id, offset));
                if self.retries.len() == 1 {
                    self.begin_retry();
                }
                continue;
            }
            if self.retries.pop_front_if(|(retry, _)| *retry == id).is_some() {
                self.begin_retry();
            }
            return Ok(Some((id, outcome)));
        }
        Ok(None)
    }

    fn signal(&self) -> RawFd {
        self.queue.signal()
    }
}
