//! Which disks show the data of some slots.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use paddock_placement::SLOT_LIMIT;
use paddock_types::{LayerId, Lineage, SlotId};

use crate::{Catalogue, Disk};

impl Catalogue {
    /// The disks that read from any of these slots, in order of name. A clone reads from the slots of the
    /// snapshot under it too, and so on to any depth.
    pub fn disks_using(&self, slots: &[SlotId]) -> Vec<&Disk> {
        let lineages = self.lineages_in(slots);
        let mut unvisited = Vec::from_iter(lineages.iter().filter_map(|&lineage| self.disk_of(lineage)));
        let mut with_clones = BTreeMap::new();
        while let Some(disk) = unvisited.pop() {
            if with_clones.insert(&disk.name, disk).is_none() {
                unvisited.extend(disk.history.sealed.iter().flat_map(|&layer| self.clones_of(layer)));
            }
        }
        with_clones
            .into_values()
            .filter(|disk| self.listed_disk(disk.id).is_some() && self.shows_any_of(disk.top, &lineages))
            .collect()
    }

    /// The lineages that store objects in any of these slots.
    pub fn lineages_in(&self, slots: &[SlotId]) -> BTreeSet<Lineage> {
        if slots.is_empty() {
            return BTreeSet::new();
        }
        let mut is_named = vec![false; SLOT_LIMIT as usize];
        for slot in slots {
            is_named[slot.0 as usize] = true;
        }
        let uses_one = |disk: &&Disk| disk.slots().iter().any(|slot| is_named[slot.0 as usize]);
        self.disks.by_id().filter(uses_one).map(|disk| disk.lineage).collect()
    }

    /// Whether a read of the layer can return data of one of these lineages.
    pub fn shows_any_of(&self, layer: LayerId, lineages: &BTreeSet<Lineage>) -> bool {
        iter::successors(Some(layer), |&layer| self.base(layer))
            .any(|layer| self.layer(layer).is_some_and(|layer| lineages.contains(&layer.lineage)))
    }
}
