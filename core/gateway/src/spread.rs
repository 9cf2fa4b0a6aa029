//! Spreads the reads of an image over its holders.
//!
//! Hundreds of clones may read one image at once, from many gateways. Its few slots fall unevenly on the
//! nodes, and a read needs only two holders of three, so one that has many of them is mostly left out.

use paddock_membership::State;
use paddock_placement::{STRIPE_WIDTH, slot_of};
use paddock_types::{LayerId, NodeId, ObjectIndex};

/// How unwelcome a read of `layer` is to `node`. `turn` must differ between the holders, and from read to read.
pub(crate) fn burden(state: &State, layer: LayerId, index: ObjectIndex, node: NodeId, turn: u32) -> usize {
    let Some(layer) = state.layer(layer) else { return 0 };
    let first = index.0 - index.0 % STRIPE_WIDTH;
    let stripe =
        (first..first + STRIPE_WIDTH).filter_map(|it| state.slot(slot_of(layer.lineage, ObjectIndex(it))));
    // Always leaving out the fullest would only give all the more to the next.
    stripe.filter(|slot| slot.is_old_holder(node)).count() * [3, 4, 6][turn as usize % 3]
}
