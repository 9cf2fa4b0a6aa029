//! Applies the commands of imports and of diffs. `copy.rs` in the parent folder explains the model.

use crate::old::types::DiskId;

use super::{Change, Outcome};
use crate::old::membership::{ClientIdentity, CopyId, Refusal, Unfinished};

impl Change<'_> {
    pub(super) fn begin_import(&mut self, name: &str, size: u64, copy: CopyId) -> Outcome {
        self.create_disk(name, size, None)?;
        let id = self.state.disk_named(name).expect("the disk was just created").id;
        self.set_unfinished(id, Some(Unfinished::Import(copy)));
        Ok(())
    }

    /// The copy must have the disk open. Nobody else can then have written it since the copy checked it.
    pub(super) fn begin_apply(&mut self, id: DiskId, size: u64, copy: CopyId) -> Outcome {
        let disk = self.disk(id)?;
        disk.check_finished()?;
        self.check_open(id, copy)?;
        self.check_may_snapshot(disk)?;
        if size > disk.size {
            self.grow_disk(id, size)?;
        }
        self.set_unfinished(id, Some(Unfinished::Apply(copy)));
        Ok(())
    }

    pub(super) fn finish_import(&mut self, id: DiskId, copy: CopyId) -> Outcome {
        self.check_mark(id, Unfinished::Import(copy))?;
        self.check_open(id, copy)?;
        self.set_unfinished(id, None);
        Ok(())
    }

    /// The mark stays until the snapshot is sealed, which may take long. A guest could otherwise write first.
    ///
    /// The copy must still have the disk open. An accepted loss may otherwise have taken some of what it wrote.
    pub(super) fn finish_apply(&mut self, id: DiskId, copy: CopyId, snapshot: &str) -> Outcome {
        self.check_mark(id, Unfinished::Apply(copy))?;
        self.check_open(id, copy)?;
        self.request_snapshot(id, snapshot)
    }

    pub(super) fn abandon_import(&mut self, id: DiskId, copy: CopyId) -> Outcome {
        self.check_mark(id, Unfinished::Import(copy))?;
        self.remove_disk(id, true)
    }

    pub(super) fn set_unfinished(&mut self, id: DiskId, unfinished: Option<Unfinished>) {
        let (position, disk) = (self.state.position, self.disk_mut(id));
        if disk.unfinished != unfinished {
            (disk.unfinished, disk.ownership_changed) = (unfinished, position);
        }
    }

    fn check_open(&self, id: DiskId, copy: CopyId) -> Outcome {
        let disk = self.disk(id)?;
        if disk.ownership.claims().any(|claim| claim.clients.contains(&ClientIdentity::Copy(copy))) {
            Ok(())
        } else {
            Err(Refusal::CopyLostDisk { name: disk.name.clone() })
        }
    }

    fn check_mark(&self, id: DiskId, mark: Unfinished) -> Outcome {
        let disk = self.disk(id)?;
        if disk.unfinished == Some(mark) {
            Ok(())
        } else {
            Err(Refusal::CopyLostDisk { name: disk.name.clone() })
        }
    }
}
