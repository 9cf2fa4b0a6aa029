//! Applies the commands of imports and of diffs. `copy.rs` in the parent folder explains the model.

use paddock_catalogue::{Key, MirrorSide, NewDisk, Removal, SnapshotsFate};
use paddock_state_base::{CopyId, Feature, Format, Outcome, Refusal, SnapshotId, Unfinished};
use paddock_types::DiskId;

use super::Change;

/// A copy may take any number of snapshots: an import several, and a diff none.
pub(super) const COPIES_IN_STEPS: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    /// No gateway reports the end of an import that was killed before it opened its disk, or whose host has died. So the
    /// next import of that name undoes it, unless that is for another project.
    pub(super) fn begin_import(&mut self, new: &NewDisk, copy: CopyId) -> Outcome {
        if let Some(disk) =
            self.state.disk_named(&new.name).filter(|disk| disk.ownership.protector().is_none())
            && let Some(Unfinished::Import(earlier)) = disk.unfinished
            && disk.project() == new.labels.project()
        {
            self.state.check_size(new.size, self.state.find_pool(new.pool.as_deref())?)?;
            new.labels.check()?;
            _ = self.abandon_copy(disk.id, earlier);
        }
        let id = self.catalogue().create_disk(new, None)?;
        self.catalogue().set_unfinished(id, Some(Unfinished::Import(copy)));
        Ok(())
    }

    /// The copy must have the disk open. Nobody else can then have written it since the copy checked it.
    ///
    /// A mirror's diff is for a standby, and any other for a source. So a promoted disk takes no late diff.
    pub(super) fn begin_apply(
        &mut self,
        id: DiskId,
        size: u64,
        copy: CopyId,
        base: Option<SnapshotId>,
        side: MirrorSide,
    ) -> Outcome {
        let disk = self.disk(id)?;
        if side == MirrorSide::Source {
            disk.check_admits_guests()?;
        } else if disk.mirror_side() != side {
            return Err(Refusal::MirrorMovedOn { name: disk.name.clone() });
        }
        disk.check_finished()?;
        self.check_open(id, copy)?;
        disk.check_no_pending_snapshot()?;
        // A diff that finds no room for its snapshot is rolled back, but growth cannot be.
        if size > disk.size || !self.state.has(COPIES_IN_STEPS) {
            self.state.check_room_for_layer(disk)?;
        }
        self.state.check_no_pending_clone(disk)?;
        if base.is_some_and(|base| disk.history.snapshot(base).is_none()) {
            return Err(Refusal::NoSuchSnapshot { disk: disk.name.clone() });
        }
        if size > disk.size {
            self.catalogue().grow_disk(id, size)?;
        }
        self.catalogue().set_unfinished(id, Some(Unfinished::Apply { copy, base }));
        Ok(())
    }

    /// The disk stays unfinished until the snapshot is sealed, which may take long. A guest could otherwise write first.
    ///
    /// The copy must still have the disk open. An accepted loss may otherwise have taken some of what it wrote.
    pub(super) fn finish_copy(&mut self, id: DiskId, copy: CopyId, snapshot: Option<&str>) -> Outcome {
        self.check_own_copy(id, copy)?;
        self.check_open(id, copy)?;
        match snapshot {
            Some(snapshot) => self.catalogue().request_snapshot(id, snapshot)?,
            None => self.catalogue().set_unfinished(id, None),
        }
        Ok(())
    }

    pub(super) fn snapshot_import(&mut self, id: DiskId, copy: CopyId, snapshot: &str) -> Outcome {
        let Unfinished::Import(_) = self.check_own_copy(id, copy)? else {
            return self.disk(id)?.check_finished();
        };
        self.check_open(id, copy)?;
        self.catalogue().request_snapshot_within_import(id, snapshot)
    }

    pub(super) fn mark_copy(&mut self, id: DiskId, copy: CopyId) -> Outcome {
        self.check_own_copy(id, copy)?;
        self.catalogue().suspect_loss(id);
        Ok(())
    }

    pub(super) fn abandon_copy(&mut self, id: DiskId, copy: CopyId) -> Outcome {
        let Unfinished::Apply { base, .. } = self.check_own_copy(id, copy)? else {
            return self.remove_disk(
                id,
                Removal { force: true, purge: false, snapshots: Some(SnapshotsFate::Removed) },
            );
        };
        let disk = self.disk(id)?;
        let base = base.and_then(|base| disk.history.snapshot(base));
        let base = base.ok_or_else(|| Refusal::NoSuchSnapshot { disk: disk.name.clone() })?.name.clone();
        self.revoke_all_keys(id);
        self.roll_back(id, &base)
    }

    /// A copy never reconnects, so one that has lost its disk will never finish it. This comes after the event, whose
    /// other steps may still need the disk.
    pub(super) fn undo_ended_copies(&mut self) {
        while let Some((id, copy)) = self.scratch.ended_copies.pop() {
            _ = self.abandon_copy(id, copy);
        }
    }

    fn check_open(&self, id: DiskId, copy: CopyId) -> Outcome {
        let disk = self.disk(id)?;
        if disk.ownership.attachments().any(|it| it.key == Key::Copy(copy)) {
            Ok(())
        } else {
            Err(Refusal::CopyLostDisk { name: disk.name.clone() })
        }
    }

    /// A copy that has asked for its last snapshot has written everything, and so counts as finished here.
    fn check_own_copy(&self, id: DiskId, copy: CopyId) -> Result<Unfinished, Refusal> {
        let disk = self.disk(id)?;
        let own = disk.unfinished.filter(|it| it.copy() == Some(copy) && !disk.awaits_last_snapshot());
        own.ok_or_else(|| Refusal::CopyLostDisk { name: disk.name.clone() })
    }
}
