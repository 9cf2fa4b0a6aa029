//! Applies the events about snapshots and clones, and plans the coalescing of layers that no snapshot names
//! any more.
//!
//! Any event that takes a layer away, or lets it change under a reader, makes an epoch. Every read under way
//! then starts again, and finds the layers as they are now.

use crate::old::types::{DiskId, Generation, LayerId};

use super::{Change, Outcome, check_name, require};
use crate::old::membership::{
    Disk, History, Layer, Outsider, Refusal, Snapshot, SnapshotId, Transfer, TransferSource, Writers,
};

/// Bounds the layers that one read looks through.
const MAX_SNAPSHOTS: usize = 256;

impl Change<'_> {
    pub(super) fn snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        self.disk(id)?.check_finished()?;
        self.request_snapshot(id, name)
    }

    pub(super) fn request_snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        check_name(name)?;
        let disk = self.disk(id)?;
        if disk.history.snapshot_named(name).is_some() {
            return Err(Refusal::SnapshotExists { name: format!("{}@{name}", disk.name) });
        }
        self.check_may_snapshot(disk)?;
        self.disk_mut(id).history.pending = Some(name.into());
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn check_may_snapshot(&self, disk: &Disk) -> Outcome {
        if let Some(pending) = &disk.history.pending {
            return Err(Refusal::SnapshotPending { name: format!("{}@{pending}", disk.name) });
        }
        if disk.history.snapshots.len() >= MAX_SNAPSHOTS {
            return Err(Refusal::TooManySnapshots { name: disk.name.clone(), max: MAX_SNAPSHOTS });
        }
        Ok(())
    }

    /// The gateway has quiesced the disk and waits for a new generation. It gets one even if the snapshot has
    /// been withdrawn meanwhile.
    pub(super) fn quiesced(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.check_attached(id, generation)?;
        require(generation != self.generation() && !self.disk(id)?.unclean)?;
        self.seal(id);
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn clone_snapshot(&mut self, of: DiskId, snapshot: &str, name: &str) -> Outcome {
        let Snapshot { layer, size, .. } = *self.named_snapshot(of, snapshot)?;
        self.create_disk(name, size, Some(layer))
    }

    pub(super) fn roll_back(&mut self, id: DiskId, snapshot: &str) -> Outcome {
        let parent = self.named_snapshot(id, snapshot)?.layer;
        self.check_unclaimed(self.disk(id)?)?;
        self.end_all_claims(id);
        let (generation, top) = (self.generation(), self.new_layer(id, parent)?);
        let disk = self.disk_mut(id);
        // Any orphan writes go away with the old top layer, so the disk needs no consistency check.
        (disk.generation, disk.attachment, disk.unclean) = (generation, None, false);
        disk.history.exclusion = None;
        disk.history.sealed.push(disk.top);
        (disk.top, disk.history.pending, disk.history.rolled_back) = (top, None, Some(generation));
        self.set_unfinished(id, None);
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn remove_snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        if self.disk(id)?.history.pending.as_deref() == Some(name) {
            self.disk_mut(id).history.pending = None;
        } else {
            let (layer, full_name) =
                (self.named_snapshot(id, name)?.layer, format!("{}@{name}", self.disk(id)?.name));
            if let Some(clone) = self.state.clones_of(layer).next() {
                return Err(Refusal::HasClones { name: full_name, clone: clone.name.clone() });
            }
            self.end_reader_claims(&full_name, self.named_snapshot(id, name)?.id);
            self.disk_mut(id).history.snapshots.retain(|snapshot| snapshot.name != name);
            self.makes_epoch = true;
        }
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn flatten(&mut self, id: DiskId) -> Outcome {
        let is_clone = self.state.base(self.disk(id)?.top).is_some();
        self.disk_mut(id).history.flattening = is_clone;
        self.review_layers(id);
        Ok(())
    }

    /// Every block of the transfer is on a write quorum, so a layer that it came from can go.
    pub(super) fn transferred(&mut self, id: DiskId, transfer: Transfer, left_out: &[Outsider]) -> Outcome {
        let disk = self.disk(id)?;
        require(self.state.ready_transfers(disk).any(|it| it == transfer))?;
        // The replicas that have acknowledged a copy may be the ones that are lost, and the source may be all that is left.
        require(transfer.from.is_comparison() || !disk.slots().iter().any(|&slot| self.state.is_lost(slot)))?;
        if transfer.from.is_comparison() {
            self.disk_mut(id).history.compared_at = self.epoch;
        }
        match transfer.from {
            TransferSource::Base(_) => {
                self.set_parent(transfer.into, None);
                self.disk_mut(id).history.flattening = false;
                self.makes_epoch = true;
            }
            TransferSource::Layer(layer) => {
                self.splice_out(id, layer);
                if transfer.into == self.disk(id)?.top {
                    self.disk_mut(id).history.coalesced_at = self.epoch;
                }
                self.makes_epoch = true;
            }
            TransferSource::Replicas(_) => self.reconciled(id, transfer, left_out)?,
            TransferSource::LeftOut(layer) => _ = self.disk_mut(id).history.left_out.remove(&layer),
        }
        self.review_layers(id);
        Ok(())
    }

    /// Follows every change of a disk's history. Deletes unused layers, seals the top one if that needs no
    /// gateway, and records the remaining work as a background job.
    pub(super) fn review_layers(&mut self, id: DiskId) {
        loop {
            while let Some((unused, _)) =
                self.hidden(id).into_iter().find(|(_, children)| children.is_empty())
            {
                self.splice_out(id, unused);
            }
            self.plan_background_jobs(id);
            let disk = self.disk_mut(id);
            if !disk.history.needs_seal() || disk.attachment.is_some() || disk.unclean {
                break;
            }
            self.seal(id);
        }
        if self.disk_mut(id).history.needs_background_job() {
            self.state.background_jobs.insert(id);
        } else {
            self.state.background_jobs.remove(&id);
        }
    }

    /// Chooses the disk's next transfers: a flattening or else a coalesce, and the comparisons that run beside it.
    ///
    /// A hidden layer with one child is coalesced with that child. The newer is copied into the older,
    /// because the older is usually much larger: deleting the oldest of a week's daily snapshots copies one
    /// day's writes.
    ///
    /// The coalesce into a reopened layer comes first. Replicas may have pruned its source on account of an orphan
    /// write, and only that coalesce makes up for it (unclean-disk rule).
    fn plan_background_jobs(&mut self, id: DiskId) {
        let disk = self.state.disk(id).expect("the event was checked to name a disk");
        let pairs: Vec<_> = self
            .hidden(id)
            .into_iter()
            .filter_map(|(layer, children)| match children[..] {
                [child] => Some((layer.max(child), layer.min(child))),
                _ => None,
            })
            .collect();
        let bottom = self.state.chain(disk.top).last().expect("a disk has a layer");
        let base = self.state.base(disk.top).filter(|_| disk.history.flattening);
        let is_reopened = |&&(newer, older): &&(LayerId, LayerId)| self.parent(older) == Some(newer);
        let coalesce = (pairs.iter().find(is_reopened))
            .or_else(|| pairs.iter().find(|&&(newer, _)| newer != disk.top))
            .map(|&(newer, older)| (TransferSource::Layer(newer), older));
        let copy = base.map(|base| (TransferSource::Base(base), bottom)).or(coalesce);
        let (transfer, is_in_doubt) =
            (self.continued(disk.history.transfer, copy), self.state.is_rollback_in_doubt(disk));
        let history = &mut self.disk_mut(id).history;
        history.transfer = transfer;
        history.rolled_back = history.rolled_back.filter(|_| is_in_doubt);
        // Only a sealed layer is reconciled, so one that readers rely on must not become the top again.
        history.reopening = copy.is_none() && !pairs.is_empty() && !is_in_doubt;
        self.plan_comparisons(id);
    }

    /// The transfer from and into the `wanted` layers: `current` if it is that, and otherwise a new one.
    pub(super) fn continued(
        &self,
        current: Option<Transfer>,
        wanted: Option<(TransferSource, LayerId)>,
    ) -> Option<Transfer> {
        let (from, into) = wanted?;
        let same = current.filter(|it| (it.from, it.into) == (from, into));
        Some(same.unwrap_or(Transfer { from, into, since: self.generation() }))
    }

    /// Makes the disk's transfers begin anew.
    pub(super) fn restart_transfers(&mut self, id: DiskId) {
        let (since, disk) = (self.generation(), self.disk_mut(id));
        if disk.history.transfers().next().is_some() {
            let History { transfer, reconciliation, inspection, .. } = &mut *disk.history;
            for transfer in [transfer, reconciliation, inspection].into_iter().flatten() {
                transfer.since = since;
            }
        }
    }

    /// Records that the attached gateway can write the top layer. It must follow any change of either.
    pub(super) fn note_writer(&mut self, id: DiskId) {
        let Disk { attachment, top, .. } = *self.disk_mut(id);
        if let Some(host) = attachment.map(|it| it.gateway).filter(|&host| !self.state.is_of_node(host)) {
            self.change_layer(top, |layer| layer.writers = layer.writers.union(Writers::One(host)));
        }
    }

    /// Starts a generation, with another top layer if a snapshot or a coalesce waits for that. The disk must
    /// be quiesced and clean, or an orphan write could later change the sealed layer (unclean-disk rule).
    fn seal(&mut self, id: DiskId) {
        let sealed = self.generation();
        let disk = self.disk_mut(id);
        disk.generation = sealed;
        let (old, size) = (disk.top, disk.size);
        let top = if let Some(name) = disk.history.pending.take() {
            let top = self.new_layer(id, old).expect("the disk was just looked at");
            self.disk_mut(id).history.snapshots.push(Snapshot {
                id: SnapshotId(top.0),
                name,
                layer: old,
                size,
                sealed,
                has_lost_data: false,
            });
            // The only snapshot that an unfinished disk can have pending is the one that ends its diff.
            self.set_unfinished(id, None);
            top
        } else if disk.history.reopening {
            // The hidden layer takes writes again, and the old top, now sealed, is coalesced into it.
            let hidden = self.parent(old).expect("only a layer on a hidden one is reopened");
            self.makes_epoch = true;
            self.set_parent(old, self.parent(hidden));
            self.set_parent(hidden, Some(old));
            self.change_layer(hidden, |layer| layer.writable_since = sealed);
            // Every replica must take its writes, and no snapshot shows it.
            self.forget_reconciliation(id, hidden);
            hidden
        } else {
            return;
        };
        self.change_layer(old, |layer| {
            layer.unreconciled_since.get_or_insert(layer.writable_since);
            layer.sealed_at = sealed;
        });
        let disk = self.disk_mut(id);
        disk.history.sealed.retain(|&layer| layer != top);
        disk.history.sealed.push(old);
        disk.top = top;
        self.note_writer(id);
    }

    /// Each layer that no snapshot names, with the layers that lie on it.
    fn hidden(&self, id: DiskId) -> Vec<(LayerId, Vec<LayerId>)> {
        let Some(Disk { history, top, .. }) = self.state.disk(id) else { return Vec::new() };
        let layers = || history.sealed.iter().copied();
        let children =
            |parent| layers().chain([*top]).filter(|&layer| self.parent(layer) == Some(parent)).collect();
        let is_hidden = |&layer: &LayerId| history.snapshots.iter().all(|snapshot| snapshot.layer != layer);
        layers().filter(is_hidden).map(|layer| (layer, children(layer))).collect()
    }

    /// Deletes a sealed layer. Whatever named it, or lay on it, now has its parent instead.
    fn splice_out(&mut self, id: DiskId, layer: LayerId) {
        let parent = self.parent(layer);
        let disk = self.state.disk(id).expect("the event was checked to name a disk");
        let own = disk.history.sealed.iter().copied().chain([disk.top]);
        let own = own.filter(|&above| self.parent(above) == Some(layer));
        let children = Vec::from_iter(own.chain(self.state.layers.clones_of(layer)));
        self.state.layers.remove(layer);
        for above in children {
            self.set_parent(above, parent);
        }
        let history = &mut self.disk_mut(id).history;
        history.sealed.retain(|&sealed| sealed != layer);
        history.left_out.remove(&layer);
        for snapshot in history.snapshots.iter_mut().filter(|snapshot| snapshot.layer == layer) {
            snapshot.layer = parent.expect("a named layer is coalesced only into its parent");
        }
        // A clone that is being flattened from this layer must go on from the one that replaces it.
        let from_layer = |disk: &&Disk| {
            disk.history.transfer.is_some_and(|transfer| transfer.from == TransferSource::Base(layer))
        };
        let clones =
            self.state.background_jobs.iter().filter_map(|&disk| self.state.disk(disk)).filter(from_layer);
        for clone in Vec::from_iter(clones.map(|clone| clone.id)) {
            self.plan_background_jobs(clone);
        }
    }

    fn new_layer(&mut self, id: DiskId, parent: LayerId) -> Result<LayerId, Refusal> {
        let lineage = self.disk(id)?.lineage;
        self.state.last_id += 1;
        let layer = LayerId(self.state.last_id);
        self.state.layers.insert(layer, Layer::new(lineage, Some(parent), self.generation()));
        Ok(layer)
    }

    fn parent(&self, layer: LayerId) -> Option<LayerId> {
        self.state.layer(layer)?.parent
    }

    fn set_parent(&mut self, layer: LayerId, parent: Option<LayerId>) {
        self.change_layer(layer, |layer| layer.parent = parent);
    }

    pub(super) fn change_layer(&mut self, id: LayerId, change: impl FnOnce(&mut Layer)) {
        let mut layer = *self.state.layer(id).expect("a disk's layers exist");
        change(&mut layer);
        self.state.layers.insert(id, layer);
    }

    fn named_snapshot(&self, id: DiskId, name: &str) -> Result<&Snapshot, Refusal> {
        let disk = self.disk(id)?;
        disk.history.snapshot_named(name).ok_or_else(|| Refusal::NoSuchSnapshot { disk: disk.name.clone() })
    }
}
