//! Plans and ends reconciliations and inspections (reconciliation rule). `left_out.rs` in the parent folder
//! explains the model.

use std::collections::{BTreeMap, BTreeSet};

use crate::old::types::{DiskId, Epoch, LayerId, SlotId};

use super::{Change, Outcome, require};
use crate::old::membership::{AssignedReplica, LeftOut, Outsider, Transfer, TransferSource, Writers};

impl Change<'_> {
    pub(super) fn plan_comparisons(&mut self, id: DiskId) {
        let history = &self.state.disk(id).expect("the event was checked to name a disk").history;
        let is_unreconciled = |&layer: &LayerId| self.state.unreconciled_since([layer]).is_some();
        let unreconciled = history.sealed.iter().copied().find(is_unreconciled);
        // The inspection of a layer under a reopened one may end only with its coalesce, which may need another's.
        let uninspected = history.sealed.iter().copied().filter(|layer| history.left_out.contains_key(layer));
        let uninspected = uninspected.min_by_key(|&layer| self.state.lies_under_reopened(layer));
        let reconciliation =
            self.continued(history.reconciliation, unreconciled.map(|it| (TransferSource::Replicas(it), it)));
        let inspection =
            self.continued(history.inspection, uninspected.map(|it| (TransferSource::LeftOut(it), it)));
        let history = &mut self.disk_mut(id).history;
        (history.reconciliation, history.inspection) = (reconciliation, inspection);
    }

    /// Ends a reconciliation, unless a replica has rejoined meanwhile in a slot with an outsider. The others may have
    /// resynced from the outsider then, or have lost what they showed.
    pub(super) fn reconciled(&mut self, id: DiskId, transfer: Transfer, outsiders: &[Outsider]) -> Outcome {
        require(outsiders.iter().all(|&it| self.state.is_still_outsider(transfer, it.slot, Some(it))))?;
        let assigned = |&Outsider { slot, node, .. }: &Outsider| {
            Some((slot, AssignedReplica { node, assignment: self.state.slot(slot)?.assignment(node)? }))
        };
        let replicas = BTreeMap::from_iter(outsiders.iter().filter_map(assigned));
        let layer = *self.state.layer(transfer.into).expect("a transfer's layers exist");
        if let Some(since) = layer.unreconciled_since
            && !replicas.is_empty()
        {
            let (generations, logged_at) = (since..layer.sealed_at, self.state.position);
            let since = outsiders.iter().filter_map(|it| self.first_change(it)).fold(self.epoch, Epoch::min);
            let writers = layer.writers;
            let left_out = LeftOut { generations, writers, logged_at, since, is_believed: false, replicas };
            self.disk_mut(id).history.left_out.insert(transfer.into, left_out);
        }
        self.change_layer(transfer.into, |layer| {
            (layer.unreconciled_since, layer.writers) = (None, Writers::None)
        });
        Ok(())
    }

    /// The epoch in which another replica of the outsider's slot has left, or its move was opened. That replica's loss
    /// of data, or the incoming one's assignment, will be dated so early.
    fn first_change(&self, outsider: &Outsider) -> Option<Epoch> {
        let slot = self.state.slot(outsider.slot)?;
        let absent = slot
            .old_replicas()
            .into_iter()
            .filter(|&node| node != outsider.node && !self.state.is_present(node));
        let departures = absent.map(|node| self.state.expect_member(node).continuity.left_at);
        departures.chain(slot.moving.map(|moving| moving.epoch)).min()
    }

    /// Takes back the replicas that are left out of the layer, and has it reconciled anew once it is sealed.
    pub(super) fn forget_reconciliation(&mut self, id: DiskId, layer: LayerId) {
        if let Some(LeftOut { generations, writers, .. }) = self.disk_mut(id).history.left_out.remove(&layer)
        {
            self.change_layer(layer, |it| {
                (it.unreconciled_since, it.writers) = (Some(generations.start), writers)
            });
        }
    }

    /// Lets the layer's inspection accept the last copy of a block although no checksum confirms it.
    pub(super) fn believe_left_out_data(&mut self, layer: LayerId) {
        let id = self.state.disk_of_layer(layer).expect("the plan lists layers that exist").id;
        let left_out = self.disk_mut(id).history.left_out.get_mut(&layer);
        left_out.expect("the plan lists layers with a replica that is left out").is_believed = true;
    }

    /// Follows an accepted loss in these slots.
    ///
    /// What a transfer has copied or compared there may be gone, so it begins anew. A replica that is left out is
    /// taken back if it may have the last copy, which it has not while another replica is trusted.
    pub(super) fn review_transfers_after_loss(&mut self, slots: &BTreeSet<SlotId>) {
        let disks = self.state.background_jobs.iter().filter_map(|&disk| self.state.disk(disk));
        let disks = disks.filter(|disk| disk.slots().iter().any(|slot| slots.contains(slot)));
        for id in Vec::from_iter(disks.map(|disk| disk.id)) {
            let state = &self.state;
            let may_have_last_copy = |layer, slot| {
                let mut replicas = state.slots.nodes(slot).into_iter().flatten();
                state.left_out(layer, slot).is_some_and(|left_out| {
                    replicas.all(|node| node == left_out || !state.has_trusted_copy(node, slot))
                })
            };
            let left_out = state.disk(id).into_iter().flat_map(|disk| &disk.history.left_out);
            let needed = left_out.filter(|&(&layer, left_out)| {
                left_out.replicas.keys().any(|&slot| slots.contains(&slot) && may_have_last_copy(layer, slot))
            });
            for layer in Vec::from_iter(needed.map(|(&layer, _)| layer)) {
                self.forget_reconciliation(id, layer);
            }
            self.restart_transfers(id);
            self.review_layers(id);
        }
    }
}
