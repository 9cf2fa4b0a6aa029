//! Which stamps cannot belong to a layer (bound rule).
//!
//! A forced quorum can give up an entry under which the drives have stored blocks. A removed snapshot then returns with
//! later writes in its layer, and a grown disk shrinks with writes beyond its end. Only their stamps give those blocks away.
//! The bounds follow from the records of a disk, and the state keeps them when such a record changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use paddock_topology::Era;
use paddock_types::{DiskId, Epoch, Generation, LayerId, Position};
use serde::{Deserialize, Serialize};

use crate::{Catalogue, Disk};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    /// The layer was sealed before this generation. The layers above it do show later stamps.
    Seal(LayerId, Generation),
    /// The layer began with a roll-back, which left these generations behind.
    RollBack(LayerId, Range<Generation>),
    /// Before this generation, the disk had no more than so many bytes.
    Size(u64, Generation),
}

impl Catalogue {
    /// Those that the `reader` must check in this layer, which is its own or a base. There are none unless a forced quorum
    /// has cost the layer's disk data.
    pub fn bounds_of(&self, top: LayerId, reader: DiskId) -> Vec<Bound> {
        let disk = (self.forced_at() != Epoch::default()).then(|| self.disk_of_layer(top)).flatten();
        let Some(disk) = disk.filter(|it| it.history.rewritten_at != Position::default()) else {
            return Vec::new();
        };
        let mut bounds = self.bounds(disk);
        bounds.retain(|bound| match *bound {
            Bound::Seal(layer, _) => layer == top,
            Bound::RollBack(id, _) => {
                self.resolve_layer(id).is_some_and(|id| self.chain(top).any(|it| it == id))
            }
            Bound::Size(..) => true,
        });
        // A base was sealed before its clone's first layer began, even if the origin's records no longer show that.
        let layers = self.disk(reader).into_iter().flat_map(|it| self.all_layers_under(it.top));
        let above = layers.filter_map(|id| self.layer(id)).find(|it| it.parent == Some(top));
        bounds.extend(
            above.filter(|it| it.lineage != disk.lineage).map(|it| Bound::Seal(top, it.writable_since)),
        );
        bounds
    }

    /// The disk's bounds that may matter once its records no longer show them.
    pub(crate) fn bounds_to_keep(&self, disk: &Disk) -> Vec<Bound> {
        let mut bounds = self.bounds(disk);
        bounds.retain(|bound| match *bound {
            Bound::Seal(layer, _) => self.clones_of(layer).next().is_some(),
            Bound::RollBack(..) | Bound::Size(..) => true,
        });
        bounds
    }

    /// The bounds that the state has kept for the disk, and those that its records show.
    fn bounds(&self, disk: &Disk) -> Vec<Bound> {
        let mut seals = BTreeMap::from_iter(disk.history.snapshots.iter().map(|it| (it.layer, it.sealed)));
        let (mut bounds, mut shown) = (Vec::new(), Vec::new());
        for bound in self.bounds.get(&disk.id).into_iter().flatten() {
            match *bound {
                Bound::Seal(id, sealed) => seals.extend(self.resolve_layer(id).map(|layer| (layer, sealed))),
                _ => bounds.push(bound.clone()),
            }
        }
        for &id in disk.history.sealed.iter().chain([&disk.top]) {
            let Some((layer, parent)) = self.layer(id).zip(self.chain(id).nth(1)) else { continue };
            let left = *seals.entry(parent).or_insert(layer.writable_since)..layer.writable_since;
            // A layer that has been coalesced no longer shows when its oldest part began.
            if !left.is_empty() && layer.coalesced_at == Position::default() {
                shown.push(Bound::RollBack(id, left));
            }
        }
        // A roll-back matters while another branch has its stamps, since that can be merged into a common ancestor. After a
        // forced quorum, that may have happened already.
        let has_branch = |id: LayerId, left: &Range<Generation>| {
            let chain = BTreeSet::from_iter(self.resolve_layer(id).into_iter().flat_map(|it| self.chain(it)));
            let mut older =
                disk.history.sealed.iter().chain([&disk.top]).filter(|&it| *it < id && !chain.contains(it));
            older.any(|it| seals.get(it).is_none_or(|&sealed| sealed > left.start))
        };
        let matters_in = |era, bound: &Bound| {
            let &Bound::RollBack(id, ref left) = bound else { return true };
            self.resolve_layer(id).is_some() && (era_of(left.start) < era || has_branch(id, left))
        };
        bounds.retain(|it| matters_in(self.era(), it));
        // A layer that release 0.1.0 has coalesced looks like a roll-back, so a later forced quorum is no reason here.
        shown.retain(|it| matches!(it, Bound::RollBack(_, left) if matters_in(era_of(left.end), it)));
        // An operator who repeats a growth before accepting the loss keeps the writes that had followed it.
        let accepted_in = self.era_at(disk.history.rewritten_at);
        if self.era_at(disk.history.grown_at.max(disk.created)) < accepted_in {
            shown.push(Bound::Size(disk.size, Generation(accepted_in.first_number())));
        }
        shown.retain(|it| !bounds.contains(it));
        bounds.extend(shown);
        bounds.extend(seals.into_iter().map(|(layer, sealed)| Bound::Seal(layer, sealed)));
        bounds
    }
}

fn era_of(generation: Generation) -> Era {
    Era::and_position(generation).0
}
