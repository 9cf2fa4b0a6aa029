//! Keeps the names of disks and of hosts unique.
//!
//! A client reconnects by name, so a disk gives its name up only with all its keys revoked under that name. No client
//! then reaches the next disk of the name, and none follows the disk.
//!
//! A node's own gateway has the node's name, so nodes and gateways share one name space.

use paddock_catalogue::Disk;
use paddock_state_base::Outcome;
use paddock_types::DiskId;

use super::Change;

impl Change<'_> {
    pub(super) fn rename_disk(&mut self, id: DiskId, name: &str) -> Outcome {
        let (disk, position) = (self.disk(id)?, self.state.position);
        if disk.name == name {
            return Ok(());
        }
        self.state.check_name_free(name)?;
        disk.check_finished()?;
        self.check_name_unused(disk)?;
        self.revoke_disk_and_snapshots(id);
        self.state.catalogue.disks.update(id, |disk| disk.give_name(name, position));
        Ok(())
    }

    /// Refuses while a client uses the disk or one of its snapshots.
    pub(super) fn check_name_unused(&self, disk: &Disk) -> Outcome {
        self.check_unused(disk)?;
        for snapshot in &disk.history.snapshots {
            if let Some(reader) = self.state.active_reader(snapshot.id) {
                return Err(self.state.refusal_of_export(format!("{}@{}", disk.name, snapshot.name), reader));
            }
        }
        Ok(())
    }

    /// Revokes every key of the disk and of its snapshots, as before the disk gives its name up.
    pub(super) fn revoke_disk_and_snapshots(&mut self, id: DiskId) {
        self.revoke_all_keys(id);
        let disk = self.state.disks.share(id).expect("the event was checked to name a disk");
        self.leave_losses_with_name(id, &disk.name);
        for snapshot in &disk.history.snapshots {
            self.revoke_readers(&format!("{}@{}", disk.name, snapshot.name), snapshot.id);
        }
    }
}
