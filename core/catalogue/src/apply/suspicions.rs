//! Marks the disks that may have lost data, until an operator acknowledges that (no-silent-loss rule).
//!
//! A block that has gone back reads like any other, so only this mark tells a disk's users to check it.

use paddock_state_base::{Outcome, require};
use paddock_topology::{RECORDED_LOSSES, SIGNED_WATERMARKS};
use paddock_types::{BLOCK_BYTES, DiskId, Generation};

use super::Change;

impl Change<'_> {
    pub fn suspect_loss(&mut self, id: DiskId) {
        if self.state.has(RECORDED_LOSSES) && self.state.disk(id).is_some() {
            self.disk_mut(id).suspect_since = Some(self.state.position);
        }
    }

    /// Call it before the disk's attachment ends without its gateway's word.
    pub(super) fn note_ousted_host(&mut self, id: DiskId) {
        let disk = self.state.disk(id).filter(|_| self.state.has(SIGNED_WATERMARKS));
        let new = disk.and_then(|disk| disk.attachment.filter(|it| !disk.ousted_hosts.contains(&it.gateway)));
        if let Some(attachment) = new {
            self.disk_mut(id).ousted_hosts.push(attachment.gateway);
        }
    }

    /// The disk's gateway has failed a block of which no drive has a damaged copy to report.
    pub fn block_fails(&mut self, id: DiskId, generation: Generation, block: u64) -> Outcome {
        self.state.check_attached(id, generation)?;
        let disk = self.disk_mut(id);
        require(disk.failing_block.is_none())?;
        disk.failing_block = Some(block.min(disk.size / BLOCK_BYTES as u64));
        self.suspect_loss(id);
        Ok(())
    }

    /// `None` stands for every disk.
    pub(super) fn acknowledge_loss(&mut self, disk: Option<DiskId>) {
        for id in Vec::from_iter(self.state.suspect_disks(disk).map(|disk| disk.id)) {
            let disk = self.disk_mut(id);
            (disk.suspect_since, disk.failing_block) = (None, None);
        }
    }
}
