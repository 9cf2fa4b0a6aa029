//! Plans and ends reconciliations (reconciliation rule).

use std::collections::BTreeSet;

use paddock_types::{DiskId, Generation, LayerId, SlotId};

use super::Change;
use crate::{TransferSource, Writers};

impl Change<'_> {
    pub(super) fn plan_reconciliation(&mut self, id: DiskId) {
        let history = &self.state.disk(id).expect("the event was checked to name a disk").history;
        let is_unreconciled = |&layer: &LayerId| self.state.unreconciled_since([layer]).is_some();
        let unreconciled = history.sealed.iter().copied().find(is_unreconciled);
        let reconciliation =
            self.continued(history.reconciliation, unreconciled.map(|it| (TransferSource::Replicas(it), it)));
        self.disk_mut(id).history.reconciliation = reconciliation;
    }

    pub(super) fn reconciled(&mut self, layer: LayerId) {
        self.change_layer(layer, |layer| (layer.unreconciled_since, layer.writers) = (None, Writers::None));
    }

    /// Follows an accepted loss. What a transfer has copied or compared in its slots may be gone, so it begins anew.
    ///
    /// In the `lost_slots` old copies are merged, with whatever they have. So every sealed layer there is reconciled
    /// again, and all its readers wait for that, as after a roll-back.
    pub fn review_transfers_after_loss(&mut self, unverified_slots: &[SlotId], lost_slots: &[SlotId]) {
        let [unverified_slots, lost_slots] = [unverified_slots, lost_slots].map(BTreeSet::from_iter);
        let affected = self.state.disks().filter_map(|disk| {
            let slots = disk.slots();
            let is_lost = slots.iter().any(|slot| lost_slots.contains(slot));
            (is_lost || slots.iter().any(|slot| unverified_slots.contains(slot)))
                .then_some((disk.id, is_lost))
        });
        for (id, is_lost) in Vec::from_iter(affected) {
            if is_lost {
                self.doubt_sealed_layers(id);
            }
            self.restart_transfers(id);
            self.review_layers(id);
        }
    }

    fn doubt_sealed_layers(&mut self, id: DiskId) {
        let now = self.generation();
        for layer in self.disk_mut(id).history.sealed.clone() {
            self.change_layer(layer, |it| {
                (it.unreconciled_since, it.writers) = (Some(Generation(0)), Writers::Several)
            });
        }
        self.disk_mut(id).history.rolled_back = Some(now);
        self.record_rewrite(id);
        if self.state.has(paddock_topology::RECORDED_LOSSES) {
            self.disk_mut(id).history.loss_accepted_at = self.state.position;
        }
        let guesses = self.state.guessed_bounds(self.state.disk(id).expect("it was just changed"));
        if !guesses.is_empty() {
            self.state.bounds.entry(id).or_default().extend(guesses);
        }
    }
}
