//! Block locks: one operation on a block at a time, in the order of arrival (quorum-write rule).
//!
//! An operation locks one range of one object, all at once, so there is nothing to deadlock on.

use crate::context::OperationId;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use paddock_types::{BlockRange, DiskId, ObjectIndex};
use smallvec::SmallVec;

#[derive(Debug, Default)]
pub(crate) struct Locks {
    queues: BTreeMap<(DiskId, ObjectIndex), SmallVec<[Claim; 2]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// For reads that will never draw a stamp. At most they write back one that exists, in any order.
    Shared,
    Exclusive,
}

#[derive(Clone, Copy, Debug)]
struct Claim {
    operation: OperationId,
    range: BlockRange,
    access: Access,
    granted: bool,
}

impl Claim {
    fn must_wait_for(&self, earlier: &[Claim]) -> bool {
        let exclusive = |claim: &Claim| claim.access == Access::Exclusive;
        // Newest first: on a hot block, the claim just ahead is the one in the way.
        earlier
            .iter()
            .rev()
            .any(|other| other.range.overlaps(self.range) && (exclusive(self) || exclusive(other)))
    }
}

impl Locks {
    /// Whether the lock is granted at once. If not, a later [`Locks::release`] grants it.
    pub(crate) fn claim(
        &mut self,
        object: (DiskId, ObjectIndex),
        operation: OperationId,
        range: BlockRange,
        access: Access,
    ) -> bool {
        let queue = self.queues.entry(object).or_default();
        let claim = Claim { operation, range, access, granted: false };
        let granted = !claim.must_wait_for(queue);
        queue.push(Claim { granted, ..claim });
        granted
    }

    /// Ends a claim, granted or not, and names the operations that get their lock as a result.
    pub(crate) fn release(
        &mut self,
        object: (DiskId, ObjectIndex),
        operation: OperationId,
        granted: &mut impl Extend<OperationId>,
    ) {
        let Entry::Occupied(mut entry) = self.queues.entry(object) else { return };
        let queue = entry.get_mut();
        let Some(at) = queue.iter().position(|claim| claim.operation == operation) else { return };
        let freed = queue.remove(at).range;
        for next in at..queue.len() {
            let claim = queue[next];
            if !claim.granted && claim.range.overlaps(freed) && !claim.must_wait_for(&queue[..next]) {
                queue[next].granted = true;
                granted.extend([claim.operation]);
            }
        }
        if queue.is_empty() {
            entry.remove();
        }
    }

    /// Whether nothing holds or awaits a lock on the disk, which means that it has drained.
    pub(crate) fn is_idle(&self, disk: DiskId) -> bool {
        self.queues.range((disk, ObjectIndex(0))..=(disk, ObjectIndex(u32::MAX))).next().is_none()
    }

    pub(crate) fn clear(&mut self, disk: DiskId) {
        self.queues.retain(|&(locked, _), _| locked != disk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: (DiskId, ObjectIndex) = (DiskId(1), ObjectIndex(0));

    #[test]
    fn reads_share_a_block_but_never_overtake_a_waiting_write() {
        let mut locks = Locks::default();
        let mut claim = |id, start, end, access| {
            locks.claim(OBJECT, OperationId(id), BlockRange::new(start, end), access)
        };
        assert!(claim(1, 0, 4, Access::Shared));
        assert!(claim(2, 2, 3, Access::Shared));
        assert!(!claim(3, 2, 8, Access::Exclusive));
        assert!(!claim(4, 7, 9, Access::Shared));
        assert!(claim(5, 9, 10, Access::Exclusive));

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
