//! A fill of two objects in two layers, during which a snapshot may be removed.
//!
//! The removal moves the upper layer's blocks into the lower one, perhaps behind the fill's back. So a resync takes all
//! layers of an object together, and begins the object again if the layers change.

use crate::checks::{Checked, Violation, ensure};
use crate::switch::{Rules, Switch};

const OBJECTS: usize = 2;
const LOWER: usize = 0;
const UPPER: usize = 1;

/// The stamp of each object's one block, in each layer. Zero is unwritten.
type Store = [[u8; 2]; OBJECTS];

pub(crate) fn run(seed: u64, rules: Rules) -> Checked {
    let mut rng = fastrand::Rng::with_seed(seed);
    // The stamps of the upper layer are the later ones. The old copy's may be those of orphan writes.
    let mut draw = || -> Store { [(); OBJECTS].map(|()| [rng.u8(..3), rng.u8(..3) * 4]) };
    let (mut source, mut own) = (draw(), draw());
    let order = if rules.breaks(Switch::LayerByLayer) {
        [(0, LOWER), (1, LOWER), (0, UPPER), (1, UPPER)]
    } else {
        [(0, LOWER), (0, UPPER), (1, LOWER), (1, UPPER)]
    };
    let (mut next, mut removal) = (0, Some(rng.usize(..=order.len())));
    while let Some(&(object, layer)) = order.get(next) {
        if removal.take_if(|&mut at| at == next).is_some() {
            coalesce(&mut source);
            coalesce(&mut own);
            if !rules.breaks(Switch::NoRestart) && next > 0 && order[next - 1].0 == object {
                next -= 1;
                continue;
            }
        }
        if source[object] != [0, 0] || !rules.breaks(Switch::SkipOwnObjects) {
            own[object][layer] = source[object][layer];
        }
        next += 1;
    }
    ensure(own == source, Violation::UnequalFill)
}

fn coalesce(store: &mut Store) {
    for layers in store {
        *layers = [layers[LOWER].max(layers[UPPER]), 0];
    }
}
