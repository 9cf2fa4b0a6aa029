//! Applies the commands that remove or roll back what clients may be using. Each takes the disk or the snapshot from its
//! clients, and then has the catalogue do the rest.

use std::mem;

use paddock_catalogue::{Removal, Retention};
use paddock_state_base::{Outcome, check_name};
use paddock_types::DiskId;

use super::Change;

impl Change<'_> {
    pub(super) fn remove_disk(&mut self, id: DiskId, how: Removal) -> Outcome {
        let disk = self.disk(id)?;
        self.state.check_may_remove(disk, how)?;
        if !how.force {
            self.check_name_unused(disk)?;
        }
        self.catalogue().withdraw_clone(id);
        self.revoke_disk_and_snapshots(id);
        self.catalogue().move_to_trash(id, how);
        Ok(())
    }

    pub(super) fn roll_back(&mut self, id: DiskId, snapshot: &str) -> Outcome {
        let parent = self.state.named_snapshot(id, snapshot)?.layer;
        self.check_unused(self.disk(id)?)?;
        self.state.check_no_pending_clone(self.disk(id)?)?;
        self.revoke_all_keys(id);
        self.catalogue().return_to(id, parent);
        Ok(())
    }

    pub(super) fn remove_snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        if self.disk(id)?.history.pending.as_deref() == Some(name) {
            self.disk_mut(id).history.pending = None;
            self.catalogue().review_layers(id);
            return Ok(());
        }
        let (layer, full_name) =
            (self.state.named_snapshot(id, name)?.layer, format!("{}@{name}", self.disk(id)?.name));
        self.revoke_readers(&full_name, self.state.named_snapshot(id, name)?.id);
        self.catalogue().drop_snapshot(id, name, layer);
        Ok(())
    }

    /// Removes the clones that wait for the disk, because it no longer has what they were meant to get.
    pub fn give_up_pending_clones(&mut self, origin: DiskId) {
        let clones = self.state.disk(origin).map(|disk| disk.history.pending_clones.clone());
        for clone in clones.unwrap_or_default() {
            let how = Removal { force: true, ..Removal::default() };
            self.remove_disk(clone, how).expect("nothing depends on an unfinished clone");
        }
    }

    pub(super) fn snapshot_disks(
        &mut self,
        groups: &[Vec<DiskId>],
        name: &str,
        retention: Option<&Retention>,
    ) -> Outcome {
        check_name(name)?;
        for members in groups {
            if let Err(refusal) = self.catalogue().ensure_snapshot(members, name) {
                self.scratch.passed_over.push((members.clone(), refusal));
            } else if let Some(retention) = retention {
                for &id in members {
                    self.remove_surplus(id, name, retention);
                }
            }
        }
        Ok(())
    }

    fn remove_surplus(&mut self, id: DiskId, newest: &str, retention: &Retention) {
        let disk = self.state.disk(id).expect("it has the snapshot");
        if disk.history.snapshot_named(newest).is_none() {
            return;
        }
        let is_of_series = |name: &str| retention.is_of_series(name, newest);
        let surplus =
            self.state.surplus_snapshots(disk, newest, retention.keep.saturating_sub(1), is_of_series);
        for name in Vec::from_iter(surplus.into_iter().map(|it| it.name.clone())) {
            self.remove_snapshot(id, &name).expect("it was just listed");
        }
    }

    /// Drops what is recorded here of the disks that the catalogue has deleted.
    pub fn forget_deleted_disks(&mut self) {
        for id in mem::take(&mut self.scratch.deleted) {
            // A command that is refused late is undone, and its disks are then back.
            if self.state.disk(id).is_some() {
                continue;
            }
            self.state.ceilings.remove(&id);
            for lost in [&mut self.state.lost_tokens, &mut self.state.lost_guests].into_iter().flatten() {
                lost.remove(&id);
            }
            self.state.project_snapshots.remove(&id);
        }
    }
}
