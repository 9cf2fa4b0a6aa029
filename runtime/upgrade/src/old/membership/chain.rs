//! Queries about chains of layers: which layers a read looks through, and which node runs a disk's transfer.

use std::iter;

use crate::old::types::{DiskId, Generation, LayerId, Lineage};

use crate::old::membership::{Disk, Snapshot, State, Transfer, TransferSource, Writers};

impl State {
    /// `top` and the layers of its lineage below it. They lie in the same slots, so one replica has them all.
    pub(crate) fn chain(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        let lineage = self.layer(top).map(|layer| layer.lineage);
        let of_lineage = move |id| Some((id, self.layer(id).filter(|layer| Some(layer.lineage) == lineage)?));
        iter::successors(of_lineage(top), move |(_, layer)| of_lineage(layer.parent?)).map(|(id, _)| id)
    }

    /// The snapshot that shows through where all of `top`'s chain is unwritten, if this is a clone.
    pub(crate) fn base(&self, top: LayerId) -> Option<LayerId> {
        self.layer(self.chain(top).last()?)?.parent
    }

    /// `top`'s chain, and the chains of all the bases that show through it.
    pub(crate) fn all_layers_under(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        iter::successors(Some(top), |&layer| self.layer(layer)?.parent)
    }

    /// The earliest generation of which any of these layers has blocks that are not reconciled yet, so that
    /// their replicas may disagree (reconciliation rule).
    pub(crate) fn unreconciled_since(&self, layers: impl IntoIterator<Item = LayerId>) -> Option<Generation> {
        layers.into_iter().filter_map(|layer| self.layer(layer)?.unreconciled_since).min()
    }

    /// Who could write the layers that the disk was rolled back to, as far as those are not reconciled.
    pub(crate) fn restored_writers(&self, disk: &Disk) -> Writers {
        let Some(rolled_back) = disk.history.rolled_back else { return Writers::None };
        let layers = self.chain(disk.top).filter_map(|layer| self.layer(layer));
        let restored =
            layers.filter(|layer| layer.unreconciled_since.is_some_and(|since| since < rolled_back));
        restored.fold(Writers::None, |writers, layer| writers.union(layer.writers))
    }

    /// Whether what the disk was rolled back to is unreconciled, or has a replica left out.
    pub(crate) fn is_rollback_in_doubt(&self, disk: &Disk) -> bool {
        let Some(rolled_back) = disk.history.rolled_back else { return false };
        let mut left_out = self.chain(disk.top).filter_map(|layer| disk.history.left_out.get(&layer));
        self.restored_writers(disk) != Writers::None || left_out.any(|it| it.generations.start < rolled_back)
    }

    /// The oldest generation whose stamps the disk's gateway may write.
    ///
    /// An older stamp in the top layer could tie with a sealed block, or hide a higher stamp in a clone's
    /// base. A coalesce or a flattening would then change what a snapshot of that layer shows.
    pub(crate) fn oldest_writable_generation(&self, disk: &Disk) -> Generation {
        self.layer(disk.top).expect("a disk's layers exist").writable_since
    }

    /// The disk's transfers that may run now.
    ///
    /// Copying waits until its source is reconciled. Two attempts could otherwise copy different blocks, and a clone
    /// could keep blocks that its snapshot then loses.
    pub(crate) fn ready_transfers(&self, disk: &Disk) -> impl Iterator<Item = Transfer> {
        disk.history.transfers().filter(|transfer| match transfer.from {
            TransferSource::Layer(layer) => self.unreconciled_since([layer]).is_none(),
            TransferSource::Base(base) => self
                .all_layers_under(base)
                .filter_map(|it| self.layer(it))
                .all(|it| it.writers == Writers::None),
            TransferSource::Replicas(_) | TransferSource::LeftOut(_) => true,
        })
    }

    /// The disks that lie directly on a snapshot's layer.
    pub(crate) fn clones_of(&self, layer: LayerId) -> impl Iterator<Item = &Disk> {
        self.layers.clones_of(layer).filter_map(|above| self.disk_of(self.layer(above)?.lineage))
    }

    /// The disk that began a lineage. A disk and its lineage have the same number.
    pub(crate) fn disk_of(&self, lineage: Lineage) -> Option<&Disk> {
        self.disk(DiskId(lineage.0))
    }

    /// The disk whose slots the layer lies in.
    pub(crate) fn disk_of_layer(&self, layer: LayerId) -> Option<&Disk> {
        self.disk_of(self.layer(layer)?.lineage)
    }

    /// Finds `DISK@SNAPSHOT`.
    pub(crate) fn snapshot_named(&self, name: &str) -> Option<(&Disk, &Snapshot)> {
        let (disk, snapshot) = name.split_once('@')?;
        let disk = self.disk_named(disk)?;
        Some((disk, disk.history.snapshot_named(snapshot)?))
    }
}
