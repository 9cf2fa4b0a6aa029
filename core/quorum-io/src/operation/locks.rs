//! Block locks (quorum-write rule).
//!
//! Requests that overlap must take effect in the order of their submission, and a read must not see a write
//! that has reached only one replica so far. So operations on a block run one at a time, in the order of
//! arrival, except that plain reads may overlap each other. An operation locks one range of one object, all
//! at once, so there can be no deadlock.

use std::collections::hash_map::Entry;

use paddock_types::{BlockRange, DiskId, ObjectIndex};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::quorum::tracker::OperationId;

#[derive(Debug, Default)]
pub struct Locks {
    queues: FxHashMap<(DiskId, ObjectIndex), SmallVec<[LockRequest; 2]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// For reads that never draw a stamp. At most they write back a version that exists, which can be done in
    /// any order.
    Shared,
    Exclusive,
}

#[derive(Clone, Copy, Debug)]
struct LockRequest {
    operation: OperationId,
    range: BlockRange,
    access: Access,
    granted: bool,
}

impl LockRequest {
    fn must_wait_for(&self, earlier: &[LockRequest]) -> bool {
        let exclusive = |lock: &LockRequest| lock.access == Access::Exclusive;
        // The newest come first: on a hot block, the request just ahead is the one in the way.
        earlier
            .iter()
            .rev()
            .any(|other| other.range.overlaps(self.range) && (exclusive(self) || exclusive(other)))
    }
}

impl Locks {
    /// Whether the lock is granted at once. If not, a later [`Locks::release`] grants it.
    pub fn lock(
        &mut self,
        object: (DiskId, ObjectIndex),
        operation: OperationId,
        range: BlockRange,
        access: Access,
    ) -> bool {
        let queue = self.queues.entry(object).or_default();
        let lock = LockRequest { operation, range, access, granted: false };
        let granted = !lock.must_wait_for(queue);
        queue.push(LockRequest { granted, ..lock });
        granted
    }

    /// Ends an operation's request for a lock, granted or not, and adds the operations that get their locks
    /// as a result to `granted`.
    pub(crate) fn release(
        &mut self,
        object: (DiskId, ObjectIndex),
        operation: OperationId,
        granted: &mut impl Extend<OperationId>,
    ) {
        let Entry::Occupied(mut entry) = self.queues.entry(object) else { return };
        let queue = entry.get_mut();
        let Some(at) = queue.iter().position(|lock| lock.operation == operation) else { return };
        let freed = queue.remove(at).range;
        for next in at..queue.len() {
            let lock = queue[next];
            if !lock.granted && lock.range.overlaps(freed) && !lock.must_wait_for(&queue[..next]) {
                queue[next].granted = true;
                granted.extend([lock.operation]);
            }
        }
        if queue.is_empty() {
            entry.remove();
        }
    }

    /// The first operation after `after` that wants any of these blocks.
    pub(crate) fn next_in_line(
        &self,
        object: (DiskId, ObjectIndex),
        range: BlockRange,
        after: OperationId,
    ) -> Option<OperationId> {
        let mut later = self.queues.get(&object)?.iter().skip_while(|lock| lock.operation != after).skip(1);
        later.find(|lock| lock.range.overlaps(range)).map(|lock| lock.operation)
    }

    /// Whether an operation holds or awaits a lock on any of these blocks.
    pub(crate) fn is_wanted(&self, object: (DiskId, ObjectIndex), range: BlockRange) -> bool {
        self.queues.get(&object).is_some_and(|queue| queue.iter().any(|lock| lock.range.overlaps(range)))
    }

    /// Whether no operation holds or awaits a lock on the disk.
    pub fn is_idle(&self, disk: DiskId) -> bool {
        self.queues.keys().all(|&(locked, _)| locked != disk)
    }

    pub fn clear(&mut self, disk: DiskId) {
        self.queues.retain(|&(locked, _), _| locked != disk);
    }

    /// Whether the operation has been granted its lock. `None` if it has not asked for one.
    pub(crate) fn is_granted(&self, object: (DiskId, ObjectIndex), operation: OperationId) -> Option<bool> {
        self.queues.get(&object)?.iter().find(|lock| lock.operation == operation).map(|lock| lock.granted)
    }

    /// `requests` is how many operations need a lock.
    pub fn check_invariants(&self, requests: usize) {
        assert_eq!(
            self.queues.values().map(SmallVec::len).sum::<usize>(),
            requests,
            "a lock was not released"
        );
        #[expect(clippy::iter_over_hash_type, reason = "it changes nothing")]
        for queue in self.queues.values() {
            assert!(!queue.is_empty(), "an empty queue would keep its disk from being quiesced");
            for (at, lock) in queue.iter().enumerate() {
                assert_ne!(
                    lock.granted,
                    lock.must_wait_for(&queue[..at]),
                    "a lock is granted exactly if nothing is in its way"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: (DiskId, ObjectIndex) = (DiskId(1), ObjectIndex(0));

    #[test]
    fn reads_share_a_block_but_never_overtake_a_waiting_write() {
        let mut locks = Locks::default();
        let mut lock =
            |id, start, end, access| locks.lock(OBJECT, OperationId(id), BlockRange::new(start, end), access);
        assert!(lock(1, 0, 4, Access::Shared));
        assert!(lock(2, 2, 3, Access::Shared));
        assert!(!lock(3, 2, 8, Access::Exclusive));
        assert!(!lock(4, 7, 9, Access::Shared));
        assert!(lock(5, 9, 10, Access::Exclusive));

        let mut release = |id| {
            let mut granted = Vec::new();
            locks.release(OBJECT, OperationId(id), &mut granted);
            granted
        };
        assert_eq!(release(1), []);
        assert_eq!(release(2), [OperationId(3)]);
        assert_eq!(release(3), [OperationId(4)]);
    }
}
