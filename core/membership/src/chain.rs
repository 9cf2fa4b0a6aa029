//! The layers that a read looks through.

use std::iter;

use paddock_types::{DiskId, Generation, LayerId, Lineage};

use crate::{Disk, Snapshot, State};

impl State {
    /// `top` and the layers of its lineage below it. They lie in the same slots, so one holder has them all.
    pub fn chain(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        let lineage = self.layer(top).map(|layer| layer.lineage);
        let of_lineage = move |id| Some((id, self.layer(id).filter(|layer| Some(layer.lineage) == lineage)?));
        iter::successors(of_lineage(top), move |(_, layer)| of_lineage(layer.parent?)).map(|(id, _)| id)
    }

    /// The snapshot that shows through where all of `top`'s chain is unwritten, if this is a clone.
    pub fn base(&self, top: LayerId) -> Option<LayerId> {
        self.layer(self.chain(top).last()?)?.parent
    }

    /// The disks that lie directly on a snapshot's layer.
    pub fn clones_of(&self, layer: LayerId) -> impl Iterator<Item = &Disk> {
        self.layers.clones_of(layer).filter_map(|above| self.disk_of(self.layer(above)?.lineage))
    }

    /// The disk that began a lineage. The two are given one number.
    pub fn disk_of(&self, lineage: Lineage) -> Option<&Disk> {
        self.disk(DiskId(lineage.0))
    }

    /// The generation from which the stamps of `export`, a disk or a snapshot, differ from those of that
    /// disk's snapshot `since`. `None` unless it descends from that snapshot, as after a rollback it may not.
    pub fn changes_since(&self, export: &str, since: &str) -> Option<Generation> {
        let snapshot = self.snapshot_named(export).map(|(disk, snapshot)| (disk, snapshot.layer));
        let (disk, top) = snapshot.or_else(|| self.disk_named(export).map(|disk| (disk, disk.top)))?;
        let since = disk.history.snapshot_named(since)?;
        self.chain(top).any(|layer| layer == since.layer).then_some(since.sealed)
    }

    /// Finds `DISK@SNAPSHOT`.
    pub fn snapshot_named(&self, name: &str) -> Option<(&Disk, &Snapshot)> {
        let (disk, snapshot) = name.split_once('@')?;
        let disk = self.disk_named(disk)?;
        Some((disk, disk.history.snapshot_named(snapshot)?))
    }
}
