//! The layers that a read looks through.

use std::iter;

use paddock_types::LayerId;

use crate::State;

impl State {
    /// `top` and the layers of its lineage below it. They lie in the same slots, so one holder has them all.
    pub fn chain(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        let lineage = self.layer(top).map(|layer| layer.lineage);
        let of_lineage = move |id| Some((id, self.layer(id).filter(|layer| Some(layer.lineage) == lineage)?));
        iter::successors(of_lineage(top), move |(_, layer)| of_lineage(layer.parent?)).map(|(id, _)| id)
    }

    /// The snapshot that shows through where all of `top`'s chain is unwritten, if this is a clone.
    pub fn base(&self, top: LayerId) -> Option<LayerId> {
        self.layer(self.chain(top).last()?)?.parent
    }
}
