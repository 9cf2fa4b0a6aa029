//! The changes that are not durable yet. No reply or digest may reveal them, because a crash could undo them
//! (quorum-read and write-barrier rules).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use paddock_types::{BlockRange, Digest, ObjectId, SlotId};
use smallvec::SmallVec;

#[derive(Debug, Default)]
pub(crate) struct Uncommitted {
    writes: BTreeMap<ObjectId, SmallVec<[Write; 1]>>,
    /// The last commit that removes objects from each slot.
    removals: BTreeMap<SlotId, u64>,
}

#[derive(Clone, Copy, Debug)]
struct Write {
    sequence: u64,
    range: BlockRange,
    /// What it added to the digest.
    difference: Digest,
}

impl Uncommitted {
    pub(crate) fn write(&mut self, sequence: u64, object: ObjectId, range: BlockRange, difference: Digest) {
        self.writes.entry(object).or_default().push(Write { sequence, range, difference });
    }

    pub(crate) fn remove(&mut self, sequence: u64, objects: RangeInclusive<ObjectId>) {
        self.removals.insert(objects.start().slot, sequence);
        self.writes.retain(|object, _| !objects.contains(object));
    }

    /// The commit that must be durable before anything is revealed about these blocks, or zero if there is
    /// none.
    pub(crate) fn last_change(&self, object: ObjectId, range: BlockRange) -> u64 {
        let writes =
            self.writes.get(&object).into_iter().flatten().filter(|write| write.range.overlaps(range));
        writes.map(|write| write.sequence).chain(self.removals.get(&object.slot).copied()).max().unwrap_or(0)
    }

    /// What must be subtracted from the digest of these objects to get their durable digest.
    pub(crate) fn difference(&self, objects: RangeInclusive<ObjectId>) -> Digest {
        self.writes.range(objects).flat_map(|(_, writes)| writes).map(|write| write.difference).sum()
    }

    /// Every change belongs to a commit after `durable`, and no later than `latest`.
    pub(crate) fn check_invariants(&self, durable: u64, latest: u64) {
        let writes = self.writes.values().flatten().map(|write| write.sequence);
        for sequence in writes.chain(self.removals.values().copied()) {
            assert!(durable < sequence && sequence <= latest, "commit {sequence} is not pending");
        }
    }

    pub(crate) fn forget_durable(&mut self, durable: u64) {
        self.removals.retain(|_, sequence| *sequence > durable);
        self.writes.retain(|_, writes| {
            writes.retain(|write| write.sequence > durable);
            !writes.is_empty()
        });
    }
}
