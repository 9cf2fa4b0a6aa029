//! The disks or exports that are on their way to another state, such as open or detached.
//!
//! Any view may be what one of them waits for, so each is looked at again after every view. When thousands open or close
//! at once, that is done in slices, and the other guests are served in between.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use paddock_types::Time;

const SLICE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(super) struct Unsteady<K> {
    /// Some may have become steady since the last pass began.
    keys: BTreeSet<K>,
    /// What is left of the present pass over them, the next one last.
    pass: Vec<K>,
    needs_pass: bool,
    rest_until: Time,
}

impl<K: Clone + Ord> Unsteady<K> {
    pub(super) fn note<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        if !self.keys.contains(key) {
            self.keys.insert(key.to_owned());
        }
    }

    pub(super) fn forget(&mut self, key: &K) {
        self.keys.remove(key);
    }

    pub(super) fn contains(&self, key: &K) -> bool {
        self.keys.contains(key)
    }

    /// Has each of them taken once more, after this call.
    pub(super) fn want_pass(&mut self) {
        self.needs_pass = !self.keys.is_empty();
    }

    /// Those to look at now, in order.
    pub(super) fn take_slice(
        &mut self,
        now: Time,
        most: usize,
        is_unsteady: impl Fn(&K) -> bool,
    ) -> BTreeSet<K> {
        if now < self.deadline() {
            return BTreeSet::new();
        }
        if self.pass.is_empty() && mem::take(&mut self.needs_pass) {
            self.keys.retain(is_unsteady);
            self.pass = self.keys.iter().rev().cloned().collect();
        }
        let slice = self.pass.split_off(self.pass.len().saturating_sub(most));
        if !self.pass.is_empty() {
            self.rest_until = now + SLICE_INTERVAL;
        }
        slice.into_iter().collect()
    }

    pub(super) fn deadline(&self) -> Time {
        if self.needs_pass || !self.pass.is_empty() { self.rest_until } else { Time::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_takes_no_more_of_ten_times_as_many_and_a_stream_of_views_starves_none() {
        for count in [100, 1000] {
            let (mut unsteady, mut now, mut taken) = (Unsteady::default(), Time::ZERO, Vec::new());
            (0..2 * count).for_each(|key| unsteady.note(&key));
            while taken.len() < count {
                let mut in_this_turn = 0;
                for _view in 0..3 {
                    unsteady.want_pass();
                    let slice = unsteady.take_slice(now, 10, |key| key % 2 == 0);
                    in_this_turn += slice.len();
                    taken.extend(slice);
                }
                assert!(in_this_turn <= 20, "one turn has taken {in_this_turn}");
                now = unsteady.deadline();
            }
            assert!(taken[..count].iter().copied().eq((0..2 * count).step_by(2)));
        }
    }
}
