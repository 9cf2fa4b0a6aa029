//! Removes, restores and purges disks. `removal.rs` in the parent folder explains the model.

use std::time::Duration;

use paddock_state_base::{Outcome, Refusal, Unfinished, require};
use paddock_types::{DiskId, LayerId, Position};

use super::Change;
use crate::{Catalogue, Disk, Removal, Removed, SnapshotsFate};

/// The trash's clock is logged at least this often while it runs.
const CLOCK_LAG: Duration = Duration::from_secs(10);

impl Change<'_> {
    /// The disk must have no client, and must have been withdrawn if it is an unfinished clone.
    pub fn move_to_trash(&mut self, id: DiskId, how: Removal) {
        let disk = self.disk_mut(id);
        // Nothing could ever finish such a disk, so there would be nothing to restore.
        let is_partial = matches!(disk.unfinished, Some(Unfinished::Import(_) | Unfinished::Clone(_)));
        let name = format!("{}{}{}", disk.name, Disk::ID_SEPARATOR, id.0);

        let (at, stay, trash) = (self.moment(), self.state.settings.trash, &mut self.state.trash);
        let lag = if trash.oldest_first.is_empty() { Duration::ZERO } else { CLOCK_LAG.min(stay) };
        let trashed = Some(trash.clock.saturating_add(lag));
        let keeps_snapshots = how.snapshots == Some(SnapshotsFate::Kept);
        trash.oldest_first.insert((at.position, id));
        let watches_losses = self.watches_losses;
        self.state.disks.update(id, |disk| {
            disk.name = name;
            disk.removed.set(Some(Removed { at, keeps_snapshots, trashed }));
            (disk.history.pending, disk.history.flattening) = (None, false);
            // A recovery that has ended voids the floors in gateways' memory, and must still do so after a restore.
            disk.history.recovery.take_if(|it| it.outcome.is_none() || !watches_losses);
        });
        if how.purge || is_partial || stay.is_zero() {
            self.purge(id);
        } else {
            self.review_layers(id);
        }
    }

    /// The keys that the disk had stay revoked: their clients have had errors meanwhile.
    pub(super) fn restore_disk(&mut self, id: DiskId, name: &str) -> Outcome {
        self.state.check_name_free(name)?;
        let position = self.state.position;
        self.leave_trash(id);
        self.state.disks.update(id, |disk| {
            disk.removed.set(None);
            disk.give_name(name, position);
        });
        Ok(())
    }

    /// The leader's purge of a disk that was removed at `since`. The disk may have been restored meanwhile.
    pub fn expire(&mut self, (since, id): (Position, DiskId)) -> Outcome {
        require(self.state.trash.oldest_first.contains(&(since, id)))?;
        self.purge(id);
        Ok(())
    }

    /// The disk must be in the trash.
    pub(super) fn purge(&mut self, id: DiskId) {
        if !self.disk_mut(id).shows_snapshots() && !self.disk_mut(id).history.snapshots.is_empty() {
            self.keep_bounds(id);
            self.disk_mut(id).history.snapshots.clear();
            self.revise(id);
        }
        let top = self.disk_mut(id).top;
        let base = self.state.base(top);
        self.leave_trash(id);
        self.replace_top(id, None);
        self.set_unfinished(id, None);
        self.review_and_free(id, base);
    }

    fn leave_trash(&mut self, id: DiskId) {
        let removed = self.disk_mut(id).removed.as_mut().expect("the disk is in the trash");
        removed.trashed = None;
        let since = removed.at.position;
        self.state.trash.oldest_first.remove(&(since, id));
    }

    /// Follows the end of a flattening, after which one clone fewer lies on `base`.
    pub(super) fn release_base(&mut self, base: LayerId) {
        if let Some((origin, its_base)) = self.released_origin(base) {
            self.review_and_free(origin, its_base);
        }
    }

    /// Reviews the disk's layers, and deletes it if it is purged and has none left to keep. That may free the disk
    /// that has its `base`, and so on to any depth.
    pub(super) fn review_and_free(&mut self, id: DiskId, base: Option<LayerId>) {
        let mut next = Some((id, base));
        while let Some((id, base)) = next {
            self.review_layers(id);
            let disk = self.disk_mut(id);
            if !disk.is_purged() || !disk.history.sealed.is_empty() {
                return;
            }
            self.delete_disk(id);
            next = base.and_then(|base| self.released_origin(base));
        }
    }

    /// The disk that has this former base, and its own base, unless something else keeps the layer.
    fn released_origin(&mut self, base: LayerId) -> Option<(DiskId, Option<LayerId>)> {
        let origin = self.state.disk_of_layer(base).filter(|disk| !self.state.is_kept(disk, base))?.id;
        self.revise(origin);
        Some((origin, self.state.base(base)))
    }
}

impl Catalogue {
    pub fn check_may_remove(&self, disk: &Disk, how: Removal) -> Outcome {
        if how.snapshots.is_none() && !disk.history.snapshots.is_empty() {
            return Err(Refusal::HasSnapshots { name: disk.name.clone() });
        }
        self.check_no_pending_clone(disk)
    }
}
