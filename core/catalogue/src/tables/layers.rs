//! Every layer with its aliases, and which clones lie on each, so that removing a snapshot need not visit them all.
//!
//! No alias is forgotten while its layer lasts, so a drive may merge it as late as it likes (coalescing rule). That
//! costs next to nothing: a disk's layers have consecutive ids, and one run stands for all the aliases of years of
//! nightly snapshots.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use imbl::{OrdMap, OrdSet};
use paddock_state_base::{changed_keys, visits};
use paddock_topology::Era;
use paddock_types::LayerId;
use serde::{Deserialize, Serialize};

use crate::Layer;

/// A disk takes this many ids at a time.
const IDS_PER_BATCH: u64 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Layers {
    by_id: OrdMap<LayerId, Layer>,
    /// Each layer whose parent is of another lineage, after that parent.
    clones: OrdSet<(LayerId, LayerId)>,
    aliases: Aliases,
    /// The same runs by their first ids, each with its last id and its layer.
    by_alias: OrdMap<LayerId, (LayerId, LayerId)>,
    /// The first id of the batch that was taken last.
    last_batch: u64,
}

/// For a layer and the first id of a run of its aliases, the last id of that run.
type Aliases = OrdMap<(LayerId, LayerId), LayerId>;

/// The indexes are left out.
type Encoded = (OrdMap<LayerId, Layer>, Aliases, u64);

/// All that the table says of one layer, for an excerpt.
#[derive(Serialize, Deserialize)]
pub struct LayerRecord {
    pub id: LayerId,
    pub layer: Layer,
    aliases: Vec<RangeInclusive<LayerId>>,
}

impl Layers {
    /// Every later batch lies above `last_id`.
    pub fn imported(layers: Vec<(LayerId, Layer)>, last_id: u64) -> Self {
        Self::from((layers.into_iter().collect(), Aliases::new(), last_id.next_multiple_of(IDS_PER_BATCH)))
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn get(&self, id: LayerId) -> Option<&Layer> {
        visits::note();
        self.by_id.get(&id)
    }

    /// The id of a new layer, given the last that its disk has had.
    pub fn draw_id(&mut self, last: Option<LayerId>, era: Era) -> LayerId {
        // The stores may have layers of entries that a forced quorum has given up, so a batch ends with its era.
        match last.map(|last| last.0 + 1) {
            Some(next) if next > era.first_number() && !next.is_multiple_of(IDS_PER_BATCH) => LayerId(next),
            _ => {
                self.last_batch = self.last_batch.max(era.first_number()) + IDS_PER_BATCH;
                LayerId(self.last_batch)
            }
        }
    }

    pub(crate) fn aliases_of(&self, layer: LayerId) -> impl Iterator<Item = RangeInclusive<LayerId>> {
        let runs = self.aliases.range((layer, LayerId(0))..=(layer, LayerId(u64::MAX)));
        runs.map(|(&(_, first), &last)| first..=last)
    }

    pub(crate) fn layer_of_alias(&self, alias: LayerId) -> Option<LayerId> {
        let (_, &(last, layer)) = self.by_alias.get_prev(&alias)?;
        (alias <= last).then_some(layer)
    }

    /// Removes a layer, and makes its id and its aliases those of `heir`.
    pub(crate) fn make_alias(&mut self, id: LayerId, heir: LayerId) {
        let mut runs = [self.take_aliases(heir), self.take_aliases(id), vec![id..=id]].concat();
        runs.sort_by_key(|run| *run.start());
        for joined in runs.chunk_by(|run, next| run.end().0 + 1 == next.start().0) {
            self.add_aliases(heir, *joined[0].start(), *joined[joined.len() - 1].end());
        }
        self.unlist(id);
    }

    fn add_aliases(&mut self, layer: LayerId, first: LayerId, last: LayerId) {
        self.aliases.insert((layer, first), last);
        self.by_alias.insert(first, (last, layer));
    }

    fn take_aliases(&mut self, layer: LayerId) -> Vec<RangeInclusive<LayerId>> {
        let runs = Vec::from_iter(self.aliases_of(layer));
        for run in &runs {
            self.aliases.remove(&(layer, *run.start()));
            self.by_alias.remove(run.start());
        }
        runs
    }

    /// The layers of other lineages that lie directly on this one.
    pub(crate) fn clones_of(&self, base: LayerId) -> impl Iterator<Item = LayerId> {
        visits::noted(self.clones.range((base, LayerId(0))..=(base, LayerId(u64::MAX))))
            .map(|&(_, clone)| clone)
    }

    /// Adds the layer or replaces it. Its parent must exist.
    pub(crate) fn insert(&mut self, id: LayerId, layer: Layer) {
        self.unlist(id);
        self.by_id.insert(id, layer);
        if let Some(base) = base_of(&self.by_id, layer) {
            self.clones.insert((base, id));
        }
    }

    pub fn record(&self, id: LayerId) -> Option<LayerRecord> {
        Some(LayerRecord { id, layer: *self.get(id)?, aliases: self.aliases_of(id).collect() })
    }

    pub fn put(&mut self, LayerRecord { id, layer, aliases }: LayerRecord) {
        self.insert(id, layer);
        for (first, last) in aliases.into_iter().map(RangeInclusive::into_inner) {
            self.add_aliases(id, first, last);
        }
    }

    /// The layers whose [records](Self::record) differ. A layer records when it gets an alias.
    pub fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = LayerId> {
        changed_keys(&earlier.by_id, &self.by_id)
    }

    /// `of_disks` are the layers that the disks list.
    pub(crate) fn check_invariants(&self, of_disks: &BTreeSet<LayerId>) {
        assert!(self.by_id.keys().eq(of_disks), "a layer belongs to no disk");
        for (id, layer) in &self.by_id {
            assert!(
                layer.parent.is_none_or(|parent| self.get(parent).is_some()),
                "layer {id} has lost its parent"
            );
        }
        for &(layer, first) in self.aliases.keys() {
            assert!(layer < first && self.get(layer).is_some(), "alias {first} is not of an older layer");
        }
        assert!(self.by_id.keys().all(|&id| self.layer_of_alias(id).is_none()), "a layer is an alias too");
        assert!(*self == Self::from(Encoded::from(self.clone())), "an index of layers is wrong");
    }

    pub fn remove(&mut self, id: LayerId) {
        self.take_aliases(id);
        self.unlist(id);
    }

    fn unlist(&mut self, id: LayerId) {
        if let Some(Layer { parent: Some(parent), .. }) = self.by_id.remove(&id) {
            self.clones.remove(&(parent, id));
        }
    }
}

fn base_of(layers: &OrdMap<LayerId, Layer>, layer: Layer) -> Option<LayerId> {
    layer.parent.filter(|parent| layers.get(parent).is_some_and(|parent| parent.lineage != layer.lineage))
}

impl From<Encoded> for Layers {
    fn from((by_id, aliases, last_batch): Encoded) -> Self {
        let clones = by_id.iter().filter_map(|(&id, &layer)| Some((base_of(&by_id, layer)?, id))).collect();
        let by_alias = aliases.iter().map(|(&(layer, first), &last)| (first, (last, layer))).collect();
        Self { by_id, clones, aliases, by_alias, last_batch }
    }
}

impl From<Layers> for Encoded {
    fn from(layers: Layers) -> Self {
        (layers.by_id, layers.aliases, layers.last_batch)
    }
}
