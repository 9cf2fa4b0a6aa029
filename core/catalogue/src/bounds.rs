//! Which stamps cannot belong to a layer (bound rule).
//!
//! A forced quorum can give up an entry under which the drives have stored blocks. A removed snapshot then returns with
//! later writes in its layer, and a grown disk shrinks with writes beyond its end. Only their stamps give those blocks away.
//! The bounds follow from the records of a disk, and the state keeps them when such a record changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use paddock_state_base::{Feature, Format};
use paddock_topology::Era;
use paddock_types::{DiskId, Epoch, Generation, LayerId, Position};
use serde::{Deserialize, Serialize};

use crate::{Catalogue, Disk, Layer};

/// The state tells the seals that it knows from those that an earlier release may have lost, and guesses at the latter.
pub(crate) const KNOWN_SEALS: Feature = Feature::since(Format::FOURTH);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    /// The layer was sealed before this generation. The layers above it do show later stamps.
    Seal(LayerId, Generation),
    /// The layer began with a roll-back, which left these generations behind.
    RollBack(LayerId, Range<Generation>),
    /// Before this generation, the disk had no more than so many bytes.
    Size(u64, Generation),
    /// A record has shown the seal before this generation, and that the disk then had no more than so many bytes. A late
    /// write beyond those has replaced nothing.
    KnownSeal(Generation, u64),
    /// Nothing shows when the layer was sealed. That may have been just before this generation, or any later one.
    GuessedSeal(LayerId, Generation),
    /// The layer began with a roll-back, and nothing shows when. That may have left all these generations behind.
    GuessedRollBack(LayerId, Range<Generation>),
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
            Bound::GuessedSeal(id, _) => self.resolve_layer(id) == Some(top),
            Bound::RollBack(id, _) | Bound::GuessedRollBack(id, _) => {
                self.resolve_layer(id).is_some_and(|id| self.chain(top).any(|it| it == id))
            }
            Bound::Size(..) | Bound::KnownSeal(..) => true,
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
            Bound::Seal(id, _) | Bound::GuessedSeal(id, _) => {
                self.resolve_layer(id).is_some_and(|it| self.is_base(it))
            }
            Bound::GuessedRollBack(id, _) => self.resolve_layer(id).is_some(),
            Bound::RollBack(..) | Bound::Size(..) | Bound::KnownSeal(..) => true,
        });
        let seals = BTreeSet::from_iter(bounds.iter().filter_map(Bound::sealed));
        bounds.retain(|bound| !matches!(bound, Bound::KnownSeal(sealed, _) if !seals.contains(sealed)));
        bounds
    }

    /// What must stand in for the bounds that an earlier release has lost, once a loss of the disk's data is accepted.
    /// There is no need unless a quorum has been forced since the layer began.
    pub(crate) fn guessed_bounds(&self, disk: &Disk) -> Vec<Bound> {
        if !self.has(KNOWN_SEALS) {
            return Vec::new();
        }
        let bounds = self.bounds(disk);
        let known_seal = |id| {
            let is_known =
                |sealed| bounds.iter().any(|it| matches!(*it, Bound::KnownSeal(of, _) if of == sealed));
            seal_of(&bounds, id).filter(|&sealed| is_known(sealed))
        };
        // A seal begins a generation, so a layer's first generation is its own.
        let earliest_seal = |id| Generation(self.layer(id).map_or(0, |it| it.writable_since.0) + 1);
        let mut guesses = Vec::new();
        for (id, layer) in self.own_layers(disk).filter(|(_, it)| era_of(it.writable_since) < self.era()) {
            if self.is_base(id) && known_seal(id).is_none() {
                guesses.push(Bound::GuessedSeal(id, earliest_seal(id)));
            }
            let is_own =
                |it: &Bound| matches!(*it, Bound::RollBack(of, _) if self.resolve_layer(of) == Some(id));
            if let Some(parent) = self.chain(id).nth(1)
                && layer.coalesced_at != Position::default()
                && !bounds.iter().any(is_own)
            {
                let left = known_seal(parent).unwrap_or(earliest_seal(parent))..layer.writable_since;
                if self.has_branch(disk, id, left.start, |it| seal_of(&bounds, it)) {
                    guesses.push(Bound::GuessedRollBack(id, left));
                }
            }
        }
        guesses.retain(|it| !bounds.contains(it));
        guesses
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
        let has_branch = |id, left: &Range<Generation>| {
            self.has_branch(disk, id, left.start, |it| seals.get(&it).copied())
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
        if self.has(KNOWN_SEALS) {
            let is_kept =
                |of| bounds.iter().any(|it| matches!(*it, Bound::KnownSeal(sealed, _) if sealed == of));
            let known = self.shown_seals(disk, &seals).into_iter().filter(|&(sealed, _)| !is_kept(sealed));
            shown.extend(known.map(|(sealed, size)| Bound::KnownSeal(sealed, size)));
        }
        bounds.extend(shown);
        bounds.extend(seals.into_iter().map(|(layer, sealed)| Bound::Seal(layer, sealed)));
        bounds
    }

    /// Those of the `seals` that the disk's records prove, each with the most bytes that the disk had then. A layer that
    /// has been coalesced no longer shows when the one below it was sealed.
    fn shown_seals(&self, disk: &Disk, seals: &BTreeMap<LayerId, Generation>) -> BTreeMap<Generation, u64> {
        let coalesced = self.own_layers(disk).filter(|(_, it)| it.coalesced_at != Position::default());
        let hidden = BTreeSet::from_iter(coalesced.filter_map(|(_, it)| it.parent));
        let by_layers =
            seals.iter().filter(|(id, _)| !hidden.contains(id)).map(|(_, &sealed)| (sealed, disk.size));
        let mut shown = BTreeMap::from_iter(by_layers);
        shown.extend(disk.history.snapshots.iter().map(|it| (it.sealed, it.size)));
        shown
    }

    /// Whether an older layer outside the chain of `id` has stamps of the generation `since`, or of later ones.
    fn has_branch(
        &self,
        disk: &Disk,
        id: LayerId,
        since: Generation,
        seal_of: impl Fn(LayerId) -> Option<Generation>,
    ) -> bool {
        let chain = BTreeSet::from_iter(self.resolve_layer(id).into_iter().flat_map(|it| self.chain(it)));
        let mut older = self.own_layers(disk).filter(|(it, _)| *it < id && !chain.contains(it));
        older.any(|(it, _)| seal_of(it).is_none_or(|sealed| sealed > since))
    }

    fn own_layers(&self, disk: &Disk) -> impl Iterator<Item = (LayerId, &Layer)> {
        disk.history.sealed.iter().chain([&disk.top]).filter_map(|&id| Some((id, self.layer(id)?)))
    }

    fn is_base(&self, layer: LayerId) -> bool {
        self.clones_of(layer).next().is_some()
    }
}

impl Bound {
    /// The generation that began with the seal, if the bound follows from one.
    pub fn sealed(&self) -> Option<Generation> {
        match *self {
            Self::Seal(_, sealed) | Self::RollBack(_, Range { start: sealed, .. }) => Some(sealed),
            _ => None,
        }
    }

    /// Whether the bound may exclude writes that are the layer's own.
    pub fn is_guess(&self) -> bool {
        matches!(self, Self::GuessedSeal(..) | Self::GuessedRollBack(..))
    }
}

fn seal_of(bounds: &[Bound], layer: LayerId) -> Option<Generation> {
    bounds.iter().find(|it| matches!(**it, Bound::Seal(id, _) if id == layer))?.sealed()
}

fn era_of(generation: Generation) -> Era {
    Era::and_position(generation).0
}
