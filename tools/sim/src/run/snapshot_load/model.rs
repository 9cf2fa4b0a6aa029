//! What each disk and snapshot of the snapshot load may hold.

use std::collections::{BTreeMap, BTreeSet};

/// For each place, the values that a read may return. There are several after a write of unknown outcome,
/// and one again after a read, because reads are stable.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents(BTreeMap<usize, BTreeSet<u64>>);

/// The value of a place that was zeroed or never written.
pub(super) const ZERO: u64 = 0;

impl Contents {
    pub(super) fn possible(&self, place: usize) -> BTreeSet<u64> {
        self.0.get(&place).cloned().unwrap_or_else(|| [ZERO].into())
    }

    pub(super) fn allow(&mut self, place: usize, value: u64) {
        self.0.entry(place).or_insert_with(|| [ZERO].into()).insert(value);
    }

    pub(super) fn settle(&mut self, place: usize, value: u64) {
        self.0.insert(place, [value].into());
    }

    /// Also allows all that `other` allows. A pending snapshot may capture any of the states that its disk goes
    /// through.
    pub(super) fn include(&mut self, other: &Self) {
        for place in Vec::from_iter(self.0.keys().chain(other.0.keys()).copied()) {
            for value in other.possible(place) {
                self.allow(place, value);
            }
        }
    }
}
