//! Makes clones, of a snapshot or of a disk as it is.
//!
//! A clone of a disk lies on a sealed layer that no snapshot names. The clone is created at once, so that its name is
//! taken and a repeated request finds it. But it is unfinished, and has no base, until its origin has been sealed.

use paddock_state_base::{Outcome, Refusal, Unfinished};
use paddock_types::{DiskId, LayerId};

use super::Change;
use crate::{Catalogue, Disk, Labels, NewDisk};

impl Change<'_> {
    pub(super) fn make_clone(
        &mut self,
        (origin, snapshot): (DiskId, Option<&str>),
        name: &str,
        size: Option<u64>,
        labels: &Labels,
        pool: Option<&str>,
    ) -> Outcome {
        let disk = self.disk(origin)?;
        let (base, least) = match snapshot {
            Some(snapshot) => {
                self.state.named_snapshot(origin, snapshot).map(|it| (Some(it.layer), it.size))?
            }
            None => disk.check_finished().map(|()| (self.unchanged_since(disk), disk.size))?,
        };
        if size.is_some_and(|size| size < least) {
            return Err(Refusal::Shrinks { name: disk.name.clone(), size: least });
        }
        if base.is_none() {
            self.state.check_room_for_layer(disk)?;
        }
        let is_suspect = disk.suspect_since.is_some() || base.is_some_and(|it| disk.has_lost_data_in(it));
        let access = disk.access.detached();
        let pool = Some(pool.unwrap_or(self.state.pool_name(disk.pool)).into());
        let new = NewDisk { name: name.into(), size: size.unwrap_or(least), labels: labels.clone(), pool };
        let id = self.create_disk(&new, base)?;
        self.disk_mut(id).access = access;
        if is_suspect {
            self.suspect_loss(id);
        }
        if base.is_none() {
            self.set_unfinished(id, Some(Unfinished::Clone(origin)));
            self.disk_mut(origin).history.pending_clones.push(id);
            self.review_layers(origin);
        }
        Ok(())
    }

    /// A kept layer that shows just what the disk shows now. All the clones of an idle disk share one, so that there
    /// can be any number of them.
    fn unchanged_since(&self, disk: &Disk) -> Option<LayerId> {
        let is_untouched = disk.history.untouched == Some((disk.top, disk.generation));
        self.state.layer(disk.top)?.parent.filter(|&parent| is_untouched && self.state.is_kept(disk, parent))
    }

    /// Follows the sealing of the layer `sealed` under a new, empty top layer.
    pub(super) fn finish_clones(&mut self, origin: DiskId, sealed: LayerId) {
        let (generation, disk) = (self.generation(), self.disk_mut(origin));
        disk.history.untouched = disk.attachment.is_none().then_some((disk.top, generation));
        for clone in std::mem::take(&mut disk.history.pending_clones) {
            let top = self.disk_mut(clone).top;
            self.change_layer(top, |layer| (layer.parent, layer.writable_since) = (Some(sealed), generation));
            self.set_unfinished(clone, None);
        }
    }

    /// Stops waiting for a seal on behalf of this disk, if it is an unfinished clone.
    pub fn withdraw_clone(&mut self, id: DiskId) {
        if let Some(Unfinished::Clone(origin)) = self.disk_mut(id).unfinished {
            self.disk_mut(origin).history.pending_clones.retain(|&clone| clone != id);
            self.review_layers(origin);
        }
    }
}

impl Catalogue {
    /// Refuses what would give a waiting clone other contents than the disk's, or too small a size.
    pub fn check_no_pending_clone(&self, disk: &Disk) -> Outcome {
        let Some(&clone) = disk.history.pending_clones.first() else { return Ok(()) };
        Err(Refusal::ClonePending { name: disk.name.clone(), clone: self.find_disk(clone)?.name.clone() })
    }
}
