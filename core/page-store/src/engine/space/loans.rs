//! Loans: space that a coalesce's copy takes although its share of the reserve is gone, because the pruning that
//! follows gives as much back (pruning rule).
//!
//! A replica may miss that pruning. So each source layer has only a few loans at a time, or its copies could use up
//! the reserve that reads need. Loans are kept only in memory, and go together with pruning.

use paddock_types::{BlockRange, LayerId, ObjectId};

use crate::index::Index;

/// More than a coalesce has steps in flight.
const MAX_LOANS_PER_LAYER: usize = 8;

/// The blocks of sources that were copied on loan, and have not been pruned.
#[derive(Debug, Default)]
pub(super) struct Loans(Vec<(ObjectId, BlockRange)>);

impl Loans {
    pub(super) fn may_lend(&mut self, index: &Index, layer: LayerId) -> bool {
        self.0.retain(|&(source, _)| index.live_object(source).parts != 0);
        self.0.iter().filter(|(source, _)| source.layer == layer).count() < MAX_LOANS_PER_LAYER
    }

    pub(super) fn lend(&mut self, source: ObjectId, range: BlockRange) {
        self.0.push((source, range));
    }

    pub(super) fn repay(&mut self, source: ObjectId, pruned: BlockRange) {
        self.0.retain(|&(object, range)| object != source || !range.overlaps(pruned));
    }
}
