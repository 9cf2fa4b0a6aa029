//! Queries about chains of layers: which layers a read looks through, and which node runs a disk's transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::RangeInclusive;

use paddock_placement::PoolId;
use paddock_types::{
    DiskId, DriveId, GatewayId, Generation, LayerId, Lineage, NodeId, ObjectId, ObjectIndex, Position,
};

use crate::{Catalogue, Disk, Snapshot, Transfer, TransferSource, Writers};

impl Catalogue {
    /// `top` and the layers of its lineage below it. They lie in the same slots, so one replica has them all.
    pub fn chain(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        let lineage = self.layer(top).map(|layer| layer.lineage);
        let of_lineage = move |id| Some((id, self.layer(id).filter(|layer| Some(layer.lineage) == lineage)?));
        iter::successors(of_lineage(top), move |(_, layer)| of_lineage(layer.parent?)).map(|(id, _)| id)
    }

    /// The other ids under which a drive may still store blocks of the layer (coalescing rule).
    pub fn aliases_of(&self, layer: LayerId) -> impl Iterator<Item = RangeInclusive<LayerId>> {
        self.layers.aliases_of(layer)
    }

    /// The layer's own id, and then each of its aliases.
    pub fn ids_of(&self, layer: LayerId) -> impl Iterator<Item = LayerId> {
        iter::once(layer)
            .chain(self.aliases_of(layer).flat_map(|run| (run.start().0..=run.end().0).map(LayerId)))
    }

    /// The layer that has this id, as its own or as an alias. `None` if that was deleted.
    pub fn resolve_layer(&self, id: LayerId) -> Option<LayerId> {
        self.layer(id).map(|_| id).or_else(|| self.layers.layer_of_alias(id))
    }

    /// The same for a stored object.
    pub fn resolve_object(&self, object: ObjectId) -> Option<ObjectId> {
        Some(ObjectId { layer: self.resolve_layer(object.layer)?, ..object })
    }

    /// Whether the disk is gone, or it or one that shows through it has a later [revision](crate::History::revision).
    pub fn is_revised_after(&self, disk: DiskId, position: Position) -> bool {
        let Some(disk) = self.disk(disk) else { return true };
        // This goes from layer to layer, because a purged disk's top one has no base.
        let layers = iter::successors(Some(disk.top), |&layer| self.base(layer));
        let mut disks = layers.filter_map(|layer| self.disk_of_layer(layer));
        disks.any(|disk| disk.history.revision > position)
    }

    /// Each layer of the disk that nothing keeps, with the layers that lie on it.
    pub fn hidden_layers(&self, disk: &Disk) -> impl Iterator<Item = (LayerId, Vec<LayerId>)> {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        let hidden = Vec::from_iter(self.unkept_layers(disk));
        if !hidden.is_empty() {
            for &id in disk.history.sealed.iter().chain([&disk.top]) {
                children.entry(self.layer(id).and_then(|layer| layer.parent)).or_default().push(id);
            }
        }
        hidden.into_iter().map(move |layer| (layer, children.remove(&Some(layer)).unwrap_or_default()))
    }

    /// The sealed layers that are not [kept](Self::is_kept), without a search of the snapshots for each.
    pub(crate) fn unkept_layers(&self, disk: &Disk) -> impl Iterator<Item = LayerId> {
        let named = BTreeSet::from_iter(disk.history.snapshots.iter().map(|snapshot| snapshot.layer));
        let unnamed = disk.history.sealed.iter().copied().filter(move |layer| !named.contains(layer));
        unnamed.filter(|&layer| self.layers.clones_of(layer).next().is_none())
    }

    /// Whether a removed snapshot's layer waits for a reconciliation, before it is coalesced with its child.
    pub fn is_coalescing(&self, disk: &Disk) -> bool {
        self.hidden_layers(disk).any(|(_, children)| children.len() == 1)
    }

    /// The snapshot that shows through where all of `top`'s chain is unwritten, if this is a clone.
    pub fn base(&self, top: LayerId) -> Option<LayerId> {
        self.layer(self.chain(top).last()?)?.parent
    }

    /// The pools of the bases that show through a clone, without its own. It waits whenever one of those does.
    pub fn other_pools_of(&self, disk: &Disk) -> BTreeSet<PoolId> {
        let bases = iter::successors(self.base(disk.top), |&layer| self.base(layer));
        bases
            .filter_map(|base| Some(self.disk_of_layer(base)?.pool))
            .filter(|&pool| pool != disk.pool)
            .collect()
    }

    /// `top`'s chain, and the chains of all the bases that show through it.
    pub(crate) fn all_layers_under(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        iter::successors(Some(top), |&layer| self.layer(layer)?.parent)
    }

    /// The earliest generation of which any of these layers has blocks that are not reconciled yet, so that
    /// their replicas may disagree (reconciliation rule).
    pub fn unreconciled_since(&self, layers: impl IntoIterator<Item = LayerId>) -> Option<Generation> {
        layers.into_iter().filter_map(|layer| self.layer(layer)?.unreconciled_since).min()
    }

    /// Whether nodes have compared the replicas of everything that a sealed layer shows.
    pub fn is_reconciled(&self, layer: LayerId) -> bool {
        self.unreconciled_since(self.all_layers_under(layer)).is_none()
    }

    /// Whether a sealed layer's chain has an unreconciled layer. Every read of a snapshot asks this, so it
    /// must be cheap. A disk with such a layer always has a reconciliation, so the chain is walked only if there is
    /// one.
    fn has_unreconciled_chain(&self, top: LayerId) -> bool {
        let disk = self.layer(top).and_then(|layer| self.disk_of(layer.lineage));
        disk.is_some_and(|disk| disk.history.reconciliation.is_some())
            && self.unreconciled_since(self.chain(top)).is_some()
    }

    /// Whether the gateway must wait for a reconciliation before it reads this sealed layer's chain, because
    /// another gateway may have given the replicas different blocks (reconciliation rule). A gateway can
    /// deceive only itself with what it alone wrote.
    pub fn awaits_reconciliation(&self, top: LayerId, reader: GatewayId) -> bool {
        self.has_unreconciled_chain(top)
            && self
                .chain(top)
                .filter_map(|layer| self.layer(layer))
                .any(|it| it.writers.has_other_than(reader))
    }

    /// The same for a disk, which waits only for the snapshot that it was rolled back to. If it waited for all
    /// its layers, a VM that has moved would stall whenever a node reboots.
    pub fn awaits_reconciliation_of_rollback(&self, disk: DiskId, reader: GatewayId) -> bool {
        self.disk(disk).is_some_and(|disk| self.restored_writers(disk).has_other_than(reader))
    }

    /// The layers whose reconciliations a reader of this sealed layer may have to wait for: of each lineage that it
    /// shows, the newest that needs one.
    pub fn layers_awaited_under(&self, top: LayerId) -> impl Iterator<Item = LayerId> {
        let is_unreconciled = |&layer: &LayerId| self.unreconciled_since([layer]).is_some();
        iter::successors(Some(top), |&layer| self.base(layer))
            .filter_map(move |layer| self.chain(layer).find(is_unreconciled))
    }

    /// The same for whatever waits on behalf of the disk itself: a clone's guest or its flattening, every reader after a
    /// roll-back or a loss, and the next snapshot of an unclean disk.
    pub fn layers_awaited_by(&self, disk: &Disk) -> impl Iterator<Item = LayerId> {
        let history = &*disk.history;
        let needs_its_base =
            disk.attachment.is_some() || disk.ownership.attachments().next().is_some() || history.flattening;
        let base = needs_its_base.then(|| self.base(disk.top)).flatten();
        let needs_its_own = history.rolled_back.is_some() || (disk.unclean && history.needs_seal());
        let own = history.reconciliation.filter(|_| needs_its_own).map(|it| it.into);
        base.into_iter().flat_map(|base| self.layers_awaited_under(base)).chain(own)
    }

    /// Who could write the layers that the disk was rolled back to, as far as those are not reconciled.
    pub(crate) fn restored_writers(&self, disk: &Disk) -> Writers {
        let Some(rolled_back) = disk.history.rolled_back else { return Writers::None };
        let layers = self.chain(disk.top).filter_map(|layer| self.layer(layer));
        let restored =
            layers.filter(|layer| layer.unreconciled_since.is_some_and(|since| since < rolled_back));
        restored.fold(Writers::None, |writers, layer| writers.union(layer.writers))
    }

    /// The oldest generation whose stamps the disk's gateway may write.
    ///
    /// An older stamp in the top layer could tie with a sealed block, or hide a higher stamp in a clone's
    /// base. A coalesce or a flattening would then change what a snapshot of that layer shows.
    pub fn oldest_writable_generation(&self, disk: &Disk) -> Generation {
        self.layer(disk.top).expect("a disk's layers exist").writable_since
    }

    /// The nodes that also run the disk's reconciliation if it is slow to end. Its own node may be
    /// unable to reach a replica that is present, which no event shows.
    pub fn other_reconcilers(&self, disk: &Disk) -> impl Iterator<Item = NodeId> {
        let slot = disk.history.reconciliation.and_then(|_| self.slot(disk.slot_of(ObjectIndex(0))));
        let replicas = slot.into_iter().flat_map(|slot| slot.holders());
        let present = replicas.filter(|&drive| self.is_present(drive)).map(DriveId::host);
        present.filter(move |&node| self.transfer_node(disk) != Some(node))
    }

    /// The node that carries out the disk's transfers, if there are any. It is safe, though wasteful, if
    /// two nodes briefly both do.
    ///
    /// Of the replicas of the disk's first slot, it is the one that has been present longest. A replica that
    /// rejoins therefore never takes the work from one that is part of the way through it.
    pub fn transfer_node(&self, disk: &Disk) -> Option<NodeId> {
        disk.history.transfers().next()?;
        let replicas = self.slot(disk.slot_of(ObjectIndex(0)))?.homes();
        let present = replicas.into_iter().filter(|&drive| self.is_present(drive));
        present
            .min_by_key(|&drive| (self.reach_of(drive), self.expect_drive(drive).rejoin_epoch))
            .map(DriveId::host)
    }

    /// The disk's transfers that may run now.
    ///
    /// Copying waits until its source is reconciled. Two attempts could otherwise copy different blocks, and a clone
    /// could keep blocks that its snapshot then loses.
    pub fn ready_transfers(&self, disk: &Disk) -> impl Iterator<Item = Transfer> {
        disk.history.transfers().filter(|transfer| match transfer.from {
            TransferSource::Base(base) => self
                .all_layers_under(base)
                .filter_map(|it| self.layer(it))
                .all(|it| it.writers == Writers::None),
            TransferSource::Replicas(_) => true,
        })
    }

    /// Whether a sealed layer of the disk must go on showing what it shows: a snapshot names it, or a clone lies on it.
    pub fn is_kept(&self, disk: &Disk, layer: LayerId) -> bool {
        disk.history.snapshots.iter().any(|snapshot| snapshot.layer == layer)
            || self.layers.clones_of(layer).next().is_some()
    }

    /// The disks that lie directly on a snapshot's layer.
    pub fn clones_of(&self, layer: LayerId) -> impl Iterator<Item = &Disk> {
        self.layers.clones_of(layer).filter_map(|above| self.disk_of(self.layer(above)?.lineage))
    }

    /// The disk that began a lineage. A disk and its lineage have the same number.
    pub fn disk_of(&self, lineage: Lineage) -> Option<&Disk> {
        self.disk(DiskId(lineage.0))
    }

    /// The disk whose slots the layer lies in.
    pub fn disk_of_layer(&self, layer: LayerId) -> Option<&Disk> {
        self.disk_of(self.layer(layer)?.lineage)
    }

    /// For an incremental backup: the blocks of `export` (a disk or a snapshot) that changed after that
    /// disk's snapshot `since` are those with stamps of the returned generation or later. `None` if `export`
    /// does not descend from that snapshot, which can happen after the disk was rolled back, or if the
    /// snapshot has lost data.
    pub fn changes_since(&self, export: &str, since: &str) -> Option<Generation> {
        let snapshot = self.snapshot_named(export).map(|(disk, snapshot)| (disk, snapshot.layer));
        let (disk, top) = snapshot.or_else(|| self.disk_named(export).map(|disk| (disk, disk.top)))?;
        let since = disk.history.snapshot_named(since).filter(|since| !since.has_lost_data)?;
        self.chain(top).any(|layer| layer == since.layer).then_some(since.sealed)
    }

    /// The snapshots for which [`changes_since`](Self::changes_since) has an answer, oldest first.
    pub fn bases_of(&self, export: &str) -> impl Iterator<Item = &str> {
        let disk = self.snapshot_named(export).map(|(disk, _)| disk).or_else(|| self.disk_named(export));
        let names = disk.into_iter().flat_map(|disk| &disk.history.snapshots).map(|it| it.name.as_str());
        names.filter(|name| self.changes_since(export, name).is_some())
    }

    /// Finds `DISK@SNAPSHOT`.
    pub fn snapshot_named(&self, name: &str) -> Option<(&Disk, &Snapshot)> {
        let (disk, snapshot) = name.split_once('@')?;
        let disk = self.disk_named(disk)?;
        Some((disk, disk.history.snapshot_named(snapshot)?))
    }
}
