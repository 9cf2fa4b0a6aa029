//! What each disk and snapshot of the snapshot load may hold.

use std::collections::BTreeSet;

use super::PLACES;

#[derive(Clone, Debug, Default)]
pub(super) struct Contents([Place; PLACES.len()]);

#[derive(Clone, Debug)]
struct Place {
    /// The values that a read may return. There are several after a write of unknown outcome, and one again after a
    /// read, because reads are stable.
    possible: BTreeSet<u64>,
    /// The tag of the latest write that was acknowledged, or 0.
    acknowledged: u64,
    /// A loss was accepted since that write. The copies of a sealed layer may then disagree, so reads are not stable.
    is_given_up: bool,
}

/// The value of a place that was zeroed or never written.
pub(super) const ZERO: u64 = 0;

impl Default for Place {
    fn default() -> Self {
        Self { possible: [ZERO].into(), acknowledged: 0, is_given_up: false }
    }
}

impl Contents {
    pub(super) fn possible(&self, place: usize) -> BTreeSet<u64> {
        self.0[place].possible.clone()
    }

    pub(super) fn acknowledged(&self, place: usize) -> u64 {
        self.0[place].acknowledged
    }

    pub(super) fn allow(&mut self, place: usize, value: u64) {
        self.0[place].possible.insert(value);
    }

    pub(super) fn acknowledge(&mut self, place: usize, value: u64, tag: u64) {
        self.0[place] = Place { possible: [value].into(), acknowledged: tag, is_given_up: false };
    }

    /// A read has returned this value.
    pub(super) fn settle(&mut self, place: usize, value: u64) {
        if !self.0[place].is_given_up {
            self.0[place].possible = [value].into();
        }
    }

    /// An operator has accepted a loss, after which the place may have any of these `earlier` values, or none.
    pub(super) fn forgive(&mut self, place: usize, earlier: impl Iterator<Item = u64>) {
        self.0[place].possible.extend(earlier.chain([ZERO]));
        (self.0[place].acknowledged, self.0[place].is_given_up) = (0, true);
    }

    /// Also allows all that `other` allows. A pending snapshot may capture any of the states that its disk goes
    /// through.
    pub(super) fn include(&mut self, other: &Self) {
        for (own, other) in self.0.iter_mut().zip(&other.0) {
            own.possible.extend(&other.possible);
            own.acknowledged = own.acknowledged.min(other.acknowledged);
            own.is_given_up |= other.is_given_up;
        }
    }
}
