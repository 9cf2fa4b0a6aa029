//! Repeats the failed read of a page, with no other repeat beside it.
//!
//! The kernel merges neighbouring requests, and one bad sector then fails them all. A store that reads a failed range
//! again page by page would thus still find every page unreadable.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::RawFd;
use std::{io, mem};

use paddock_store_api::{Action, Io, IoId, Outcome};
use rustc_hash::FxHashMap;

use crate::direct::ALIGNMENT;
use crate::queue::Queue;

const PAGE_BYTES: u64 = ALIGNMENT as u64;

pub(crate) struct LoneRetries<Q> {
    queue: Q,
    /// The bytes of each read that is on its first try.
    first_tries: FxHashMap<IoId, Range<u64>>,
    /// The reads of one page that have failed once, by their offsets. Only the first can be in the queue.
    retries: VecDeque<(IoId, u64)>,
    is_retrying: bool,
    /// New reads that the kernel could merge with that retry.
    held: Vec<Io>,
}

impl<Q: Queue> LoneRetries<Q> {
    pub(crate) fn new(queue: Q) -> Self {
        let (first_tries, retries, held) = Default::default();
        Self { queue, first_tries, retries, is_retrying: false, held }
    }

    fn adjoins_next_retry(&self, bytes: &Range<u64>) -> bool {
        self.retries.front().is_some_and(|&(_, at)| bytes.end == at || bytes.start == at + PAGE_BYTES)
    }

    /// Begins the next retry, once no read is under way with which the kernel could merge it.
    fn begin_retry(&mut self) {
        if let Some(&(id, offset)) = self.retries.front()
            && !self.is_retrying
            && !self.first_tries.values().any(|bytes| self.adjoins_next_retry(bytes))
        {
            self.is_retrying = true;
            self.queue.push(Io { id, action: Action::Read { offset, length: ALIGNMENT } });
        }
    }
}

impl<Q: Queue> Queue for LoneRetries<Q> {
    fn push(&mut self, io: Io) {
        if let Action::Read { offset, length } = io.action {
            let bytes = offset..offset + length as u64;
            if self.adjoins_next_retry(&bytes) {
                return self.held.push(io);
            }
            self.first_tries.insert(io.id, bytes);
        }
        self.queue.push(io);
    }

    fn flush(&mut self) -> io::Result<()> {
        self.queue.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        while let Some((id, outcome)) = self.queue.pop()? {
            if let (Some(bytes), Outcome::Unreadable) = (self.first_tries.remove(&id), &outcome)
                && bytes.end - bytes.start == PAGE_BYTES
            {
                self.retries.push_back((id, bytes.start));
                self.begin_retry();
                continue;
            }
            if self.retries.pop_front_if(|(retry, _)| *retry == id).is_some() {
                self.is_retrying = false;
                for io in mem::take(&mut self.held) {
                    self.push(io);
                }
            }
            self.begin_retry();
            return Ok(Some((id, outcome)));
        }
        Ok(None)
    }

    fn signals(&self) -> Vec<RawFd> {
        self.queue.signals()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A drive whose first page is bad, under a kernel that merges all the reads that it is given at once.
    #[derive(Default)]
    struct Merging {
        pushed: Vec<Io>,
        finished: VecDeque<(IoId, Outcome)>,
    }

    impl Queue for Merging {
        fn push(&mut self, io: Io) {
            self.pushed.push(io);
        }

        fn flush(&mut self) -> io::Result<()> {
            let is_bad = self.pushed.iter().any(|io| matches!(io.action, Action::Read { offset: 0, .. }));
            let outcome = if is_bad { Outcome::Unreadable } else { Outcome::Done };
            self.finished.extend(self.pushed.drain(..).map(|io| (io.id, outcome.clone())));
            Ok(())
        }

        fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
            Ok(self.finished.pop_front())
        }

        fn signals(&self) -> Vec<RawFd> {
            unreachable!("nothing waits")
        }
    }

    #[test]
    fn a_good_page_is_read_although_its_bad_neighbour_is_read_again_and_again() {
        let read = |id, page| Io {
            id: IoId(id),
            action: Action::Read { offset: page * PAGE_BYTES, length: ALIGNMENT },
        };
        let (mut queue, mut outcomes) = (LoneRetries::new(Merging::default()), Vec::new());
        queue.push(read(0, 1));
        for id in 1..20 {
            if id < 5 {
                queue.push(read(id, 0));
            }
            queue.flush().unwrap();
            while let Some((IoId(id), outcome)) = queue.pop().unwrap() {
                outcomes.push((id, matches!(outcome, Outcome::Unreadable)));
            }
        }

        outcomes.sort_unstable();
        assert_eq!(outcomes, [(0, false), (1, true), (2, true), (3, true), (4, true)]);
    }
}
