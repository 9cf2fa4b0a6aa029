//! Every layer, and which clones lie on each, so that removing a snapshot need not visit them all.

use crate::old::types::LayerId;
use imbl::{OrdMap, OrdSet};
use serde::Deserialize;

use crate::old::membership::Layer;

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "OrdMap<LayerId, Layer>")]
pub(crate) struct Layers {
    pub(crate) by_id: OrdMap<LayerId, Layer>,
    /// Each layer whose parent is of another lineage, after that parent.
    clones: OrdSet<(LayerId, LayerId)>,
}

impl Layers {
    pub(crate) fn get(&self, id: LayerId) -> Option<&Layer> {
        self.by_id.get(&id)
    }

    /// The layers of other lineages that lie directly on this one.
    pub(crate) fn clones_of(&self, base: LayerId) -> impl Iterator<Item = LayerId> {
        self.clones.range((base, LayerId(0))..=(base, LayerId(u64::MAX))).map(|&(_, clone)| clone)
    }

    /// Adds the layer or replaces it. Its parent must exist.
    pub(crate) fn insert(&mut self, id: LayerId, layer: Layer) {
        self.remove(id);
        self.by_id.insert(id, layer);
        if let Some(base) = base_of(&self.by_id, layer) {
            self.clones.insert((base, id));
        }
    }

    pub(crate) fn remove(&mut self, id: LayerId) {
        if let Some(Layer { parent: Some(parent), .. }) = self.by_id.remove(&id) {
            self.clones.remove(&(parent, id));
        }
    }
}

fn base_of(layers: &OrdMap<LayerId, Layer>, layer: Layer) -> Option<LayerId> {
    layer.parent.filter(|parent| layers.get(parent).is_some_and(|parent| parent.lineage != layer.lineage))
}

impl From<OrdMap<LayerId, Layer>> for Layers {
    fn from(by_id: OrdMap<LayerId, Layer>) -> Self {
        let clones = by_id.iter().filter_map(|(&id, &layer)| Some((base_of(&by_id, layer)?, id))).collect();
        Self { by_id, clones }
    }
}
