//! What the events about one disk cost, in the unit of one slot's visit, so that the leader can bound each entry.

use paddock_placement::max_slots;
use paddock_types::DiskId;

use crate::Catalogue;

/// A review of a disk's layers looks each up several times.
const SLOTS_PER_LAYER: usize = 8;
/// A coalesce gives each clone of the upper layer a new base, and reviews its jobs.
const SLOTS_PER_CLONE: usize = 32;

impl Catalogue {
    /// Of making or deleting a disk of this one's size.
    pub fn work_of_disk(&self, disk: DiskId) -> usize {
        self.disk(disk).map_or(0, |disk| max_slots(disk.size))
    }

    /// Of any change of the disk's history.
    pub fn work_of_layers(&self, disk: DiskId) -> usize {
        SLOTS_PER_LAYER * self.sealed_layers(disk)
    }

    pub fn work_of_coalescing(&self, disk: DiskId) -> usize {
        let sealed = self.disk(disk).into_iter().flat_map(|disk| &disk.history.sealed);
        SLOTS_PER_CLONE * sealed.flat_map(|&layer| self.layers.clones_of(layer)).count()
    }

    /// The layers go one by one, and the rest are reviewed each time.
    pub fn work_of_deleting_layers(&self, disk: DiskId) -> usize {
        self.sealed_layers(disk) * self.work_of_layers(disk) + self.work_of_coalescing(disk)
    }

    pub fn work_of_deleting(&self, disk: DiskId) -> usize {
        self.work_of_disk(disk) + self.work_of_deleting_layers(disk)
    }

    fn sealed_layers(&self, disk: DiskId) -> usize {
        self.disk(disk).map_or(0, |disk| disk.history.sealed.len())
    }
}
