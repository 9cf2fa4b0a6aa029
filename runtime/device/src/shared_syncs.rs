//! Lets many durable writes share one sync, and keeps two syncs from running at once.
//!
//! A durable write needs no second operation, which is best for a lone commit, and costs nothing on a drive without a
//! write cache. But a drive that has one may flush it for each such write. So there a batch of them goes out as ordinary
//! writes, which finish together once a sync has followed the last.
//!
//! Linux reports a failed write-back to only one sync of a descriptor. So a checkpoint's sync could take the
//! error, while a commit's sync succeeds and is acknowledged first. One after the other, the error ends the
//! driver before the second sync begins. A durable write that goes through the page cache would be such a sync too, so
//! those always share one.

use std::os::fd::RawFd;
use std::{io, mem};

use paddock_store_api::{Action, Io, IoId, Outcome};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::queue::Queue;

/// A lone commit has its data and its frame.
const MAX_LONE_WRITES: usize = 2;

/// Where a write may be that has finished and is not durable.
#[derive(Clone, Copy)]
pub(crate) enum Cache {
    None,
    Drive,
    Kernel,
}

pub(crate) struct SharedSyncs<Q, C> {
    queue: Q,
    /// Mistaking one of the first two answers for the other costs only time.
    cache: C,
    /// The durable writes that were pushed since the last flush.
    gathered: Vec<Io>,
    batches: Slab<Batch>,
    batch_of: FxHashMap<IoId, usize>,
    /// The operations that wait for the next sync, and for the running one. That goes by the id of the first.
    awaiting: Vec<IoId>,
    syncing: Vec<IoId>,
    synced: Vec<IoId>,
}

struct Batch {
    writes: Vec<IoId>,
    unfinished: usize,
}

impl<Q: Queue, C> SharedSyncs<Q, C> {
    pub(crate) fn new(queue: Q, cache: C) -> Self {
        let (gathered, batches, batch_of, awaiting, syncing, synced) = Default::default();
        Self { queue, cache, gathered, batches, batch_of, awaiting, syncing, synced }
    }

    fn make_batch(&mut self) {
        let writes = Vec::from_iter(self.gathered.iter().map(|io| io.id));
        let batch = self.batches.insert(Batch { unfinished: writes.len(), writes });
        for Io { id, action } in &mut self.gathered {
            let Action::Write { is_durable, .. } = action else { unreachable!("only writes are gathered") };
            *is_durable = false;
            self.batch_of.insert(*id, batch);
        }
    }
}

impl<Q: Queue, C: FnMut() -> Cache + Send> Queue for SharedSyncs<Q, C> {
    fn push(&mut self, io: Io) {
        match io.action {
            Action::Write { is_durable: true, .. } => self.gathered.push(io),
            Action::Sync => self.awaiting.push(io.id),
            _ => self.queue.push(io),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.gathered.is_empty() {
            match (self.cache)() {
                Cache::None => {}
                Cache::Drive if self.gathered.len() <= MAX_LONE_WRITES => {}
                Cache::Drive | Cache::Kernel => self.make_batch(),
            }
        }
        for io in self.gathered.drain(..) {
            self.queue.push(io);
        }
        if let (Some(&id), []) = (self.awaiting.first(), &self.syncing[..]) {
            mem::swap(&mut self.awaiting, &mut self.syncing);
            self.queue.push(Io { id, action: Action::Sync });
        }
        self.queue.flush()
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        while self.synced.is_empty() {
            let Some((id, outcome)) = self.queue.pop()? else { break };
            if let Some(batch) = self.batch_of.remove(&id) {
                self.batches[batch].unfinished -= 1;
                if self.batches[batch].unfinished == 0 {
                    self.awaiting.extend(self.batches.remove(batch).writes);
                }
            } else if self.syncing.first() == Some(&id) {
                mem::swap(&mut self.syncing, &mut self.synced);
            } else {
                return Ok(Some((id, outcome)));
            }
        }
        Ok(self.synced.pop().map(|id| (id, Outcome::Done)))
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

    /// Lets the device finish the newest operation. Returns the ids that finish with it, and what the device has then.
    fn step(queue: &mut SharedSyncs<Vec<Io>, impl FnMut() -> Cache + Send>) -> (Vec<usize>, String) {
        let older = Vec::from_iter(queue.queue.drain(..queue.queue.len() - 1));
        let mut finished = Vec::from_iter(std::iter::from_fn(|| queue.pop().unwrap()).map(|(id, _)| id.0));
        finished.sort_unstable();
        queue.queue = older;
        (finished, submit(queue, []))
    }

    /// Returns a letter for each operation that the device has: a sync, a durable write or an ordinary one.
    fn submit<const N: usize>(
        queue: &mut SharedSyncs<Vec<Io>, impl FnMut() -> Cache + Send>,
        ios: [(usize, Action); N],
    ) -> String {
        for (id, action) in ios {
            queue.push(Io { id: IoId(id), action });
        }
        queue.flush().unwrap();
        let letter = |io: &Io| match io.action {
            Action::Sync => 's',
            Action::Write { is_durable: true, .. } => 'd',
            _ => 'o',
        };
        queue.queue.iter().map(letter).collect()
    }

    fn write(id: usize) -> (usize, Action) {
        (id, Action::durable_write(0, [0; 4096][..].into()))
    }

    #[test]
    fn no_sync_succeeds_while_an_earlier_one_may_yet_fail() {
        let queue = &mut SharedSyncs::new(Vec::new(), || Cache::Kernel);
        assert_eq!(submit(queue, [(1, Action::Sync)]), "s");
        assert_eq!(submit(queue, [(2, Action::Sync), write(3), (4, Action::read(&(0..0)))]), "soo");
        assert_eq!(step(queue), (vec![], "so".into()));
        assert_eq!(step(queue), (vec![4], "s".into()));
        assert_eq!(step(queue), (vec![1], "s".into()));
        assert_eq!(step(queue), (vec![2, 3], String::new()));
    }

    #[test]
    fn a_batch_finishes_only_with_a_sync_that_began_after_its_last_write() {
        let queue = &mut SharedSyncs::new(Vec::new(), || Cache::Drive);
        assert_eq!(submit(queue, [1, 2, 3].map(write)), "ooo");
        assert_eq!(step(queue), (vec![], "oo".into()));
        assert_eq!(submit(queue, [(4, Action::Sync)]), "oos");
        assert_eq!(step(queue), (vec![4], "oo".into()));
        assert_eq!(step(queue), (vec![], "o".into()));
        assert_eq!(step(queue), (vec![], "s".into()));
        assert_eq!(step(queue), (vec![1, 2, 3], String::new()));
    }

    #[test]
    fn a_lone_commit_and_a_drive_without_a_cache_need_no_sync() {
        assert_eq!(submit(&mut SharedSyncs::new(Vec::new(), || Cache::Drive), [1, 2].map(write)), "dd");
        assert_eq!(submit(&mut SharedSyncs::new(Vec::new(), || Cache::None), [1, 2, 3].map(write)), "ddd");
    }
}
