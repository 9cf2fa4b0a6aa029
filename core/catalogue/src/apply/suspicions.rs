//! Marks the disks that may have lost data, until an operator acknowledges that (no-silent-loss rule).
//!
//! A block that has gone back reads like any other, so only this mark tells a disk's users to check it.

use paddock_topology::RECORDED_LOSSES;
use paddock_types::DiskId;

use super::Change;

impl Change<'_> {
    pub fn suspect_loss(&mut self, id: DiskId) {
        if self.state.has(RECORDED_LOSSES) && self.state.disk(id).is_some() {
            self.disk_mut(id).suspect_since = Some(self.state.position);
        }
    }

    /// `None` stands for every disk.
    pub(super) fn acknowledge_loss(&mut self, disk: Option<DiskId>) {
        for id in Vec::from_iter(self.state.suspect_disks(disk).map(|disk| disk.id)) {
            self.disk_mut(id).suspect_since = None;
        }
    }
}
