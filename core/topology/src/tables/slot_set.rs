//! A copy-on-write set of one drive's slots.
//!
//! An entry of a wave changes the sets of all drives, all over. A tree would copy thousands of small nodes for that, each
//! with an allocation of its own. Here most sets are one array.

use std::sync::Arc;

use paddock_types::SlotId;
use serde::{Deserialize, Serialize};

const MAX_RUN: usize = 512;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<SlotId>", into = "Vec<SlotId>")]
pub(super) struct SlotSet {
    /// The slots in order, cut into runs. None is empty.
    runs: Arc<Vec<Arc<Vec<SlotId>>>>,
    len: usize,
}

impl SlotSet {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = SlotId> {
        self.runs.iter().flat_map(|run| run.iter().copied())
    }

    pub(super) fn insert(&mut self, slot: SlotId) {
        let (number, Err(index)) = self.find(slot) else { return };
        let runs = Arc::make_mut(&mut self.runs);
        if runs.is_empty() {
            runs.push(Arc::default());
        }
        let run = Arc::make_mut(&mut runs[number]);
        run.insert(index, slot);
        if run.len() > MAX_RUN {
            let rest = run.split_off(MAX_RUN / 2);
            runs.insert(number + 1, Arc::new(rest));
        }
        self.len += 1;
    }

    /// Returns whether the slot was in the set.
    pub(super) fn remove(&mut self, slot: SlotId) -> bool {
        let (number, Ok(index)) = self.find(slot) else { return false };
        let runs = Arc::make_mut(&mut self.runs);
        if runs[number].len() == 1 {
            runs.remove(number);
        } else {
            Arc::make_mut(&mut runs[number]).remove(index);
        }
        self.len -= 1;
        true
    }

    /// The run to which the slot belongs, and its place there.
    fn find(&self, slot: SlotId) -> (usize, Result<usize, usize>) {
        let number = self.runs.partition_point(|run| run[0] <= slot).saturating_sub(1);
        (number, self.runs.get(number).map_or(Err(0), |run| run.binary_search(&slot)))
    }
}

impl PartialEq for SlotSet {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for SlotSet {}

impl From<Vec<SlotId>> for SlotSet {
    fn from(slots: Vec<SlotId>) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl From<SlotSet> for Vec<SlotId> {
    fn from(set: SlotSet) -> Self {
        set.iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use imbl::OrdSet;

    use super::*;

    #[test]
    fn it_behaves_and_is_encoded_as_a_tree_is_and_a_copy_is_left_as_it_was() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut set, mut model) = (SlotSet::default(), OrdSet::new());
        for round in 0..400 {
            let (earlier, earlier_model) = (set.clone(), model.clone());
            for slot in (0..300).map(|_| SlotId(random.u32(..3000))) {
                if round % 200 < 20 {
                    set.insert(slot);
                    model.insert(slot);
                } else {
                    assert_eq!(set.remove(slot), model.remove(&slot).is_some());
                }
            }
            let bytes = postcard::to_stdvec(&model).unwrap();
            assert_eq!((postcard::to_stdvec(&set).unwrap(), set.len()), (bytes.clone(), model.len()));
            assert_eq!(postcard::from_bytes(&bytes), Ok(set.clone()));
            assert!(earlier.iter().eq(earlier_model));
        }
        assert!(set.is_empty());
    }
}
