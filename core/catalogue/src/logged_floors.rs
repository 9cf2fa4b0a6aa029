//! The floors that gateways have logged, so that other hosts and their own successors know them (floor rule).
//!
//! A gateway logs a floor once it has found that a block has no good copy of an acknowledged write. Only reads of the layer
//! that it was writing go by that, so a gateway that lies spoils nothing which it could not have overwritten.

use std::ops::Range;

use paddock_state_base::{Feature, Format};
use paddock_types::{DiskId, LayerId, OBJECT_BLOCKS, ObjectId, ObjectIndex, Stamp};
use serde::{Deserialize, Serialize};

use crate::Catalogue;

/// Gateways name a block that fails for a floor or a bound, so that status shows it.
pub const FAILING_BLOCKS: Feature = Feature::since(Format::FOURTH);

/// A read of these blocks must find this stamp or a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// By their numbers on the disk.
    pub blocks: Range<u64>,
    pub stamp: Stamp,
}

/// One disk's floors, each with the layer that was the top one when it was logged.
pub type LoggedFloors = Vec<(LayerId, Floor)>;

impl Floor {
    /// The most that one event has. Every layer has room for as many.
    pub const MAX_IN_A_LAYER: usize = 256;
    /// All disks share the room for so many more, since one excerpt may have to carry them. Beyond that, neighbours are
    /// joined, and the sound blocks between them fail too until the disk is recovered.
    const MAX_SHARED: usize = 32_768;

    pub fn overlaps(&self, blocks: &Range<u64>) -> bool {
        self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.blocks.start <= other.blocks.start
            && other.blocks.end <= self.blocks.end
            && other.stamp <= self.stamp
    }
}

impl Catalogue {
    /// Those that hold for a read of this layer.
    pub fn logged_floors(&self, layer: LayerId) -> impl Iterator<Item = &Floor> {
        let floors = self.layer(layer).and_then(|it| self.floors.get(&DiskId(it.lineage.0)));
        let shows = move |id| self.resolve_layer(id).is_some_and(|id| self.chain(layer).any(|it| it == id));
        let by_layer = floors.into_iter().flat_map(|it| it.chunk_by(|a, b| a.0 == b.0));
        by_layer.filter(move |floors| shows(floors[0].0)).flatten().map(|(_, floor)| floor)
    }

    /// How much of the shared room for floors is free.
    pub(crate) fn room_for_floors(&self, watches_losses: bool) -> usize {
        let taken = self.floors.values().map(|it| it.len().saturating_sub(Floor::MAX_IN_A_LAYER));
        if watches_losses { Floor::MAX_SHARED.saturating_sub(taken.sum()) } else { 0 }
    }

    /// The objects that may store a damaged copy of a logged floor's first block.
    pub fn objects_under_floors(&self) -> impl Iterator<Item = ObjectId> {
        self.floors.values().flat_map(|floors| self.objects_under(floors))
    }

    /// The same, of the disks whose floors have changed since `earlier`.
    pub fn objects_under_new_floors(&self, earlier: &Self) -> impl Iterator<Item = ObjectId> {
        let changed = paddock_state_base::changed_keys(&earlier.floors, &self.floors);
        changed.filter_map(|disk| self.floors.get(&disk)).flat_map(|floors| self.objects_under(floors))
    }

    fn objects_under(&self, floors: &LoggedFloors) -> impl Iterator<Item = ObjectId> {
        floors.iter().flat_map(move |(layer, floor)| {
            let index = u32::try_from(floor.blocks.start / u64::from(OBJECT_BLOCKS)).ok().map(ObjectIndex);
            let layers = self.resolve_layer(*layer).into_iter().flat_map(|top| self.all_layers_under(top));
            layers.filter_map(move |layer| {
                let disk = self.disk_of_layer(layer)?;
                let index = index.filter(|it| it.offset() < disk.size)?;
                Some(ObjectId { slot: disk.slot_of(index), layer, index })
            })
        })
    }
}

/// Adds a floor to those of a layer, which are in order. If that makes more than `most`, the nearest two are joined.
pub(crate) fn add(floors: &mut Vec<Floor>, new: Floor, most: usize) {
    if floors.iter().any(|it| it.covers(&new)) {
        return;
    }
    floors.retain(|it| !new.covers(it));
    floors.insert(floors.partition_point(|it| it.blocks.start < new.blocks.start), new);
    if floors.len() > most {
        let gap = |&nth: &usize| floors[nth].blocks.start.saturating_sub(floors[nth - 1].blocks.end);
        let nth = (1..floors.len()).min_by_key(gap).expect("there are many");
        let (second, first) = (floors.remove(nth), &mut floors[nth - 1]);
        first.blocks.end = first.blocks.end.max(second.blocks.end);
        first.stamp = first.stamp.max(second.stamp);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_layer_s_floors_stay_few_and_cover_every_one_that_was_added() {
        let floor = |nth: u64| {
            let first = nth * 7919 % 100_003;
            Floor { blocks: first..first + 1 + nth % 9, stamp: Stamp { sequence: nth, ..Stamp::default() } }
        };
        let mut floors = Vec::new();
        for nth in 0..2000 {
            add(&mut floors, floor(nth), Floor::MAX_IN_A_LAYER);
        }
        assert!(floors.len() <= Floor::MAX_IN_A_LAYER);
        assert!((0..2000).all(|nth| floors.iter().any(|it| it.covers(&floor(nth)))));
    }

    #[test]
    fn no_sound_block_comes_under_a_floor_however_many_others_are_lost() {
        let floor =
            |nth: usize| Floor { blocks: nth as u64 * 2..nth as u64 * 2 + 1, stamp: Stamp::default() };
        let most = Floor::MAX_IN_A_LAYER + Floor::MAX_SHARED;
        let mut floors = Vec::from_iter((0..most).map(floor));
        add(&mut floors, floor(most), most);
        paddock_known_issue::expect_failure("a sound block fails", || {
            assert!(floors.iter().all(|it| it.blocks.end == it.blocks.start + 1), "a sound block fails");
        });
    }
}
