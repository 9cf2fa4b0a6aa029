//! Applies the events about snapshots and clones, and coalesces the layers that no snapshot names any more.
//!
//! Any event that takes a layer away, or changes what its id means, *revises* its disk. The reads of that disk and of
//! its clones then start again, and find the layers as they are now. No other disk notices.

use paddock_state_base::{Feature, Format, Outcome, Refusal, SnapshotId, Unfinished, check_name, require};
use paddock_types::{DiskId, GatewayId, Generation, LayerId};

use super::Change;
use crate::{Catalogue, Disk, History, Layer, Snapshot, Transfer, TransferSource, Writers};

/// The layers of removed snapshots count towards a limit too.
const BOUNDED_LAYERS: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    pub(super) fn snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        self.disk(id)?.check_finished()?;
        self.request_snapshot(id, name)
    }

    pub fn request_snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        check_name(name)?;
        self.check_new_snapshot(self.disk(id)?, name)?;
        self.set_pending(id, name);
        self.review_layers(id);
        Ok(())
    }

    /// The same, except that the disk stays unfinished when the snapshot is taken.
    pub fn request_snapshot_within_import(&mut self, id: DiskId, name: &str) -> Outcome {
        check_name(name)?;
        self.check_new_snapshot(self.disk(id)?, name)?;
        self.set_pending(id, name);
        self.disk_mut(id).history.import_goes_on = true;
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn set_pending(&mut self, id: DiskId, name: &str) {
        let (requested, history) = (self.moment(), &mut *self.disk_mut(id).history);
        (history.pending, history.requested, history.import_goes_on) = (Some(name.into()), requested, false);
    }

    pub(super) fn check_new_snapshot(&self, disk: &Disk, name: &str) -> Outcome {
        if disk.history.snapshot_named(name).is_some() {
            return Err(Refusal::SnapshotExists { name: format!("{}@{name}", disk.name) });
        }
        self.state.check_may_snapshot(disk)
    }

    /// The gateway has quiesced the disk and waits for a new generation. It gets one even if the snapshot has
    /// been withdrawn meanwhile.
    pub fn quiesced(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.state.check_attached(id, generation)?;
        require(generation != self.generation() && !self.disk(id)?.unclean)?;
        if !self.pause_for_group(id) {
            self.seal(id);
        }
        self.review_layers(id);
        Ok(())
    }

    /// Gives up what the top layer has, for an empty one on `parent`.
    pub(super) fn replace_top(&mut self, id: DiskId, parent: Option<LayerId>) {
        let (generation, top) = (self.generation(), self.new_layer(id, parent));
        self.note_ousted_host(id);
        self.state.disks.set_attachment(id, None);
        let disk = self.disk_mut(id);
        // Any orphan writes go away with the old top layer, so the disk needs no consistency check.
        (disk.generation, disk.unclean) = (generation, false);
        disk.history.sealed.push(disk.top);
        disk.top = top;
    }

    pub(super) fn flatten(&mut self, id: DiskId) -> Outcome {
        if matches!(self.disk(id)?.unfinished, Some(Unfinished::Clone(_))) {
            return self.disk(id)?.check_finished();
        }
        let is_clone = self.state.base(self.disk(id)?.top).is_some();
        self.disk_mut(id).history.flattening = is_clone;
        self.review_layers(id);
        Ok(())
    }

    /// Every block of the transfer is on a write quorum, so a layer that it came from can go.
    pub fn transferred(&mut self, id: DiskId, transfer: Transfer) -> Outcome {
        let disk = self.disk(id)?;
        require(self.state.ready_transfers(disk).any(|it| it == transfer))?;
        // The replicas that have acknowledged a copy may be the ones that are lost, and the source may be all that is left.
        require(
            transfer.from.is_reconciliation() || !disk.slots().iter().any(|&slot| self.state.is_lost(slot)),
        )?;
        // The node that made the copies may stop before it has sent its hints, and no attachment would show that.
        if !transfer.from.is_reconciliation()
            && let Some(node) = self.state.transfer_node(disk)
        {
            self.state.lost_hints.add(self.state.position, id, GatewayId::of(&self.state.name_of(node)));
        }
        match transfer.from {
            TransferSource::Base(base) => {
                self.set_parent(transfer.into, None);
                self.disk_mut(id).history.flattening = false;
                self.record_rewrite(id);
                self.release_base(base);
            }
            TransferSource::Replicas(_) => self.reconciled(transfer.into),
        }
        self.review_layers(id);
        Ok(())
    }

    /// Follows every change of a disk's history. Deletes or coalesces hidden layers, seals the top one if that needs no
    /// gateway, and records the remaining work as a background job.
    pub fn review_layers(&mut self, id: DiskId) {
        loop {
            while self.take_away_a_hidden_layer(id) {}
            self.plan_background_jobs(id);
            let disk = self.disk_mut(id);
            if !disk.history.needs_seal()
                || disk.attachment.is_some()
                || disk.unclean
                || disk.history.group.is_some()
            {
                break;
            }
            self.seal(id);
        }
        self.state.disks.review_job(id);
        self.review_group(id);
    }

    /// Returns whether there was one that could go.
    fn take_away_a_hidden_layer(&mut self, id: DiskId) -> bool {
        let disk = self.state.disk(id).expect("the event was checked to name a disk");
        for (layer, children) in Vec::from_iter(self.state.hidden_layers(disk)) {
            match children[..] {
                [] => self.delete_layer(id, layer),
                [child] if self.state.unreconciled_since([layer, child]).is_none() => {
                    self.coalesce(id, layer, child)
                }
                _ => continue,
            }
            self.revise(id);
            return true;
        }
        false
    }

    pub(super) fn revise(&mut self, id: DiskId) {
        self.disk_mut(id).history.revision = self.state.position;
    }

    /// See [`History::rewritten_at`].
    pub(super) fn record_rewrite(&mut self, id: DiskId) {
        self.disk_mut(id).history.rewritten_at = self.state.position;
        self.revise(id);
    }

    /// Chooses the disk's next transfers: its flattening, and the reconciliation that runs beside that.
    fn plan_background_jobs(&mut self, id: DiskId) {
        let disk = self.state.disk(id).expect("the event was checked to name a disk");
        let bottom = self.state.chain(disk.top).last().expect("a disk has a layer");
        let base = self.state.base(disk.top).filter(|_| disk.history.flattening);
        let copy = base.map(|base| (TransferSource::Base(base), bottom));
        let (transfer, is_in_doubt) =
            (self.continued(disk.history.transfer, copy), self.state.restored_writers(disk) != Writers::None);
        let history = &mut self.disk_mut(id).history;
        history.transfer = transfer;
        history.rolled_back = history.rolled_back.filter(|_| is_in_doubt);
        self.plan_reconciliation(id);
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
            let History { transfer, reconciliation, .. } = &mut *disk.history;
            for transfer in [transfer, reconciliation].into_iter().flatten() {
                transfer.since = since;
            }
        }
    }

    /// Records that the attached gateway can write the top layer. It must follow any change of either.
    pub(super) fn record_writer(&mut self, id: DiskId) {
        let Disk { attachment, top, .. } = *self.disk_mut(id);
        if let Some(host) = attachment.map(|it| it.gateway).filter(|&host| !self.state.is_of_node(host)) {
            self.change_layer(top, |layer| layer.writers = layer.writers.union(Writers::One(host)));
        }
    }

    /// Starts a generation, with another top layer if a snapshot waits for that. The disk must
    /// be quiesced and clean, or an orphan write could later change the sealed layer (unclean-disk rule).
    pub(super) fn seal(&mut self, id: DiskId) {
        let sealed = self.generation();
        let disk = self.disk_mut(id);
        disk.generation = sealed;
        let (old, size) = (disk.top, disk.size);
        let requested = disk.history.requested;
        let is_kept = disk.history.pending.is_some() || !disk.history.pending_clones.is_empty();
        let top = if let Some(name) = disk.history.pending.take() {
            let top = self.new_layer(id, Some(old));
            self.disk_mut(id).history.snapshots.push(Snapshot {
                id: SnapshotId(top.0),
                name,
                layer: old,
                size,
                sealed,
                requested,
                has_lost_data: false,
                checksum: None,
                is_vouched_for: false,
            });
            // Any other snapshot that an unfinished disk has pending is the one that ends its copy.
            if !std::mem::take(&mut self.disk_mut(id).history.import_goes_on) {
                self.set_unfinished(id, None);
            }
            top
        } else if is_kept {
            self.new_layer(id, Some(old))
        } else {
            return;
        };
        self.change_layer(old, |layer| layer.unreconciled_since = Some(layer.writable_since));
        let disk = self.disk_mut(id);
        disk.history.sealed.push(old);
        disk.top = top;
        self.record_writer(id);
        if is_kept {
            self.finish_clones(id, old);
        }
    }

    /// Call this before a change of the disk's snapshots, layers or size, from which its bounds follow.
    pub(super) fn keep_bounds(&mut self, id: DiskId) {
        let disk = self.state.disk(id).filter(|_| self.watches_losses);
        match disk.map(|disk| self.state.bounds_to_keep(disk)).filter(|it| !it.is_empty()) {
            Some(bounds) => self.state.bounds.insert(id, bounds),
            None => self.state.bounds.remove(&id),
        };
    }

    fn delete_layer(&mut self, id: DiskId, layer: LayerId) {
        self.keep_bounds(id);
        self.state.layers.remove(layer);
        self.disk_mut(id).history.sealed.retain(|&sealed| sealed != layer);
    }

    /// Makes one layer of a hidden one and its only child (coalescing rule). That layer is the child in all but its id.
    /// The older id stays, because drives move the blocks of the other, and the older layer is usually much larger.
    fn coalesce(&mut self, id: DiskId, hidden: LayerId, child: LayerId) {
        self.keep_bounds(id);
        let disk = self.state.disk(id).expect("the event was checked to name a disk");
        let own = disk.history.sealed.iter().copied().chain([disk.top]);
        let own = own.filter(|&above| self.parent(above) == Some(child));
        let above = Vec::from_iter(own.chain(self.state.layers.clones_of(child)));
        let clones = Vec::from_iter(self.state.clones_of(child).map(|clone| clone.id));
        let newer = *self.state.layer(child).expect("a disk's layers exist");
        let joined = Layer { parent: self.parent(hidden), coalesced_at: self.state.position, ..newer };
        self.state.layers.insert(hidden, joined);
        self.state.layers.make_alias(child, hidden);
        for layer in above {
            self.set_parent(layer, Some(hidden));
        }
        let disk = self.disk_mut(id);
        let unsealed = if disk.top == child { hidden } else { child };
        disk.history.sealed.retain(|&sealed| sealed != unsealed);
        let names = disk.history.snapshots.iter_mut().map(|snapshot| &mut snapshot.layer);
        for name in names.chain([&mut disk.top]).filter(|name| **name == child) {
            *name = hidden;
        }
        self.state.rename_damaged_layer(child);
        // A clone that is being flattened from the child must go on from its new id.
        for clone in clones {
            self.plan_background_jobs(clone);
        }
    }

    fn new_layer(&mut self, id: DiskId, parent: Option<LayerId>) -> LayerId {
        let (era, disk) = (self.state.era(), self.disk_mut(id));
        let (lineage, last) = (disk.lineage, disk.history.last_layer.unwrap_or(disk.top));
        let layer = self.state.layers.draw_id(Some(last), era);
        self.disk_mut(id).history.last_layer = Some(layer);
        self.state.layers.insert(layer, Layer::new(lineage, parent, self.generation()));
        layer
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

    /// Rolls the disk back to a sealed layer. The disk must have no client.
    pub fn return_to(&mut self, id: DiskId, parent: LayerId) {
        if self.disk_mut(id).has_lost_data_in(parent) {
            self.suspect_loss(id);
        }
        self.replace_top(id, Some(parent));
        self.end_recovery(id);
        let (generation, disk) = (self.generation(), self.disk_mut(id));
        (disk.history.pending, disk.history.rolled_back) = (None, Some(generation));
        self.set_unfinished(id, None);
        self.review_layers(id);
    }

    /// Forgets the snapshot of this name and layer, which must have no reader.
    pub fn drop_snapshot(&mut self, id: DiskId, name: &str, layer: LayerId) {
        self.keep_bounds(id);
        self.disk_mut(id).history.snapshots.retain(|snapshot| snapshot.name != name);
        self.revise(id);
        self.review_and_free(id, self.state.base(layer));
    }

    /// The copy may have read a snapshot before it lost data, so such a one gets no checksum.
    pub(super) fn record_checksum(
        &mut self,
        id: DiskId,
        snapshot: SnapshotId,
        checksum: [u8; 16],
    ) -> Outcome {
        let name = self.disk(id)?.name.clone();
        let listed = self.disk_mut(id).history.snapshots.iter_mut().find(|it| it.id == snapshot);
        let listed = listed.ok_or(Refusal::NoSuchSnapshot { disk: name })?;
        listed.checksum = (!listed.has_lost_data).then_some(checksum);
        Ok(())
    }
}

impl Catalogue {
    pub fn check_may_snapshot(&self, disk: &Disk) -> Outcome {
        disk.check_no_pending_snapshot()?;
        self.check_room_for_layer(disk)
    }

    pub fn check_room_for_layer(&self, disk: &Disk) -> Outcome {
        let layers = disk.history.sealed.len();
        if layers - self.unkept_layers(disk).count() >= Disk::MAX_SNAPSHOTS {
            return Err(Refusal::TooManySnapshots { name: disk.name.clone(), max: Disk::MAX_SNAPSHOTS });
        }
        if layers >= Disk::MAX_SEALED_LAYERS && self.has(BOUNDED_LAYERS) {
            return Err(Refusal::TooManyLayers { name: disk.name.clone(), max: Disk::MAX_SEALED_LAYERS });
        }
        Ok(())
    }

    pub fn named_snapshot(&self, id: DiskId, name: &str) -> Result<&Snapshot, Refusal> {
        let disk = self.find_disk(id)?;
        disk.history.snapshot_named(name).ok_or_else(|| Refusal::NoSuchSnapshot { disk: disk.name.clone() })
    }
}
