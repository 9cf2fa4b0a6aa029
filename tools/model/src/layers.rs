//! A fill of two objects in two layers, during which a snapshot may be removed (coalescing rule).
//!
//! The removal makes the upper layer an alias of the lower. The source and the filled drive each learn of it at some
//! time, and then merge each object when they like. A resync takes all layers of an object together, and begins the
//! object again if the disk is revised.

use crate::checks::{Checked, Violation, ensure};
use crate::switch::{Rules, Switch};

const OBJECTS: usize = 2;
const LOWER: usize = 0;
const UPPER: usize = 1;

#[derive(Clone, Copy)]
struct Drive {
    /// The stamp of each object's one block, under each id. Zero is unwritten.
    stamps: [[u8; 2]; OBJECTS],
    knows_of_removal: bool,
}

pub(crate) fn run(seed: u64, rules: Rules) -> Checked {
    let mut rng = fastrand::Rng::with_seed(seed);
    // The stamps of the upper layer are the later ones. The old copy's may be those of orphan writes.
    let mut draw =
        || Drive { stamps: [(); OBJECTS].map(|()| [rng.u8(..3), rng.u8(..3) * 4]), knows_of_removal: false };
    let (mut source, mut own) = (draw(), draw());
    let written = source.stamps;
    let order = if rules.breaks(Switch::LayerByLayer) {
        [(0, LOWER), (1, LOWER), (0, UPPER), (1, UPPER)]
    } else {
        [(0, LOWER), (0, UPPER), (1, LOWER), (1, UPPER)]
    };
    let (mut next, mut answer, mut began_after_removal) = (0, None, false);
    while let Some(&(object, layer)) = order.get(next) {
        let drive = if rng.bool() { &mut source } else { &mut own };
        match (rng.u8(..8), answer) {
            (0, _) => drive.knows_of_removal = true,
            (1 | 2, _) => drive.merge(rng.usize(..OBJECTS), rules),
            (_, None) => {
                // A source installs a query's position before it answers, and the drive the answer's before it stores.
                source.knows_of_removal |= own.knows_of_removal && !rules.breaks(Switch::SourceAnswersBehind);
                answer = Some(source.read(object, layer, rules));
                own.knows_of_removal |= source.knows_of_removal;
            }
            (_, Some(stamp)) => {
                if own.knows_of_removal != began_after_removal && !rules.breaks(Switch::NoRestart) {
                    next -= usize::from(next > 0 && order[next - 1].0 == object);
                } else {
                    if written[object] != [0, 0] || !rules.breaks(Switch::SkipOwnObjects) {
                        own.replace(object, layer, stamp, rules);
                    }
                    next += 1;
                }
                (answer, began_after_removal) = (None, own.knows_of_removal);
            }
        }
    }
    for (object, [lower, upper]) in written.into_iter().enumerate() {
        let of_disk = own.read(object, LOWER, rules).max(own.read(object, UPPER, rules));
        ensure(of_disk == lower.max(upper), Violation::UnequalFill)?;
        // To a reader that has missed the removal, the lower id still means the removed snapshot.
        let reader_knows = rng.bool();
        if reader_knows == own.knows_of_removal || rules.breaks(Switch::NoRevisionFence) {
            let meant = if reader_knows { of_disk } else { lower };
            ensure(own.read(object, LOWER, rules) == meant, Violation::OtherSnapshot)?;
        }
    }
    Ok(())
}

impl Drive {
    fn read(self, object: usize, layer: usize, rules: Rules) -> u8 {
        let stamps @ [lower, upper] = self.stamps[object];
        match layer {
            _ if !self.knows_of_removal => stamps[layer],
            LOWER if rules.breaks(Switch::ReadSkipsAliases) => lower,
            LOWER => lower.max(upper),
            _ => 0,
        }
    }

    fn merge(&mut self, object: usize, rules: Rules) {
        if self.knows_of_removal {
            let [lower, upper] = self.stamps[object];
            self.stamps[object] =
                [if rules.breaks(Switch::AliasIsForgotten) { lower } else { lower.max(upper) }, 0];
        }
    }

    fn replace(&mut self, object: usize, layer: usize, stamp: u8, rules: Rules) {
        if layer == LOWER || !self.knows_of_removal {
            if !rules.breaks(Switch::LowerBeforeMerging) {
                self.merge(object, rules);
            }
            self.stamps[object][layer] = stamp;
        }
    }
}
