//! The changes that are not safe yet. No reply or digest may reveal them, because a crash could undo them
//! (quorum-read and write-barrier rules).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use paddock_types::{BlockRange, Digest, ObjectId, SlotId};
use smallvec::SmallVec;

#[derive(Debug, Default)]
pub(super) struct Uncommitted {
    writes: BTreeMap<ObjectId, SmallVec<[Write; 1]>>,
    /// The last commit that drops objects from each slot. Digests show that at once.
    drops: BTreeMap<SlotId, u64>,
}

#[derive(Clone, Copy, Debug)]
struct Write {
    commit: u64,
    range: BlockRange,
    /// What it added to the digest.
    difference: Digest,
}

impl Uncommitted {
    pub(super) fn write(&mut self, commit: u64, object: ObjectId, range: BlockRange, difference: Digest) {
        self.writes.entry(object).or_default().push(Write { commit, range, difference });
    }

    pub(super) fn drop(&mut self, commit: u64, objects: RangeInclusive<ObjectId>) {
        self.drops.insert(objects.start().slot, commit);
        self.writes.retain(|object, _| !objects.contains(object));
    }

    /// The commit that must be safe before anything is revealed about these blocks, or zero if there is none.
    pub(super) fn last_change(&self, object: ObjectId, range: BlockRange) -> u64 {
        let writes =
            self.writes.get(&object).into_iter().flatten().filter(|write| write.range.overlaps(range));
        writes.map(|write| write.commit).chain(self.drops.get(&object.slot).copied()).max().unwrap_or(0)
    }

    /// What must be subtracted from the digest of each of these objects to get its digest as of the safe commits.
    pub(super) fn differences(
        &self,
        objects: RangeInclusive<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Digest)> {
        let writes = (!objects.is_empty()).then(|| self.writes.range(objects)).into_iter().flatten();
        writes.map(|(&object, writes)| (object, writes.iter().map(|write| write.difference).sum()))
    }

    pub(super) fn forget_safe(&mut self, safe: u64) {
        self.drops.retain(|_, commit| *commit > safe);
        self.writes.retain(|_, writes| {
            writes.retain(|write| write.commit > safe);
            !writes.is_empty()
        });
    }

    /// Every change belongs to a commit after `safe`, and no later than `latest`.
    pub(super) fn check_invariants(&self, safe: u64, latest: u64) {
        let writes = self.writes.values().flatten().map(|write| write.commit);
        for commit in writes.chain(self.drops.values().copied()) {
            assert!(safe < commit && commit <= latest, "commit {commit} is not pending");
        }
    }
}
