//! Knows which untrusted copies have lost nothing (rejoin rule).
//!
//! A node reports a slot with an unreadable page of stamps as lost, so that it may give the page up. If the page
//! comes back first, the copy still has everything that the node has ever acknowledged. It then only has to catch up,
//! from one source, and does not wait for a second replica that is untrusted too.
//!
//! Only the process that reported the page knows that, since neither the store nor the log records it.

use std::collections::BTreeMap;

use paddock_membership::{Era, View};
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, Losses, NodeId, SlotId};

/// Each copy with its assignment, and the era in which it was last trusted.
#[derive(Debug, Default)]
pub(crate) struct KeptCopies(BTreeMap<SlotId, (Epoch, Era)>);

impl KeptCopies {
    /// Call this when a rejoin is about to report the store's losses. `own_boot` is this process's last rejoin.
    pub(crate) fn before_rejoin(
        &mut self,
        me: NodeId,
        view: &View,
        store: &impl BlockStore,
        own_boot: Option<Epoch>,
    ) {
        // After any other rejoin, or a forced quorum, the cluster may have more against the drive than it has said yet.
        let is_judged = view.member(me).is_some_and(|it| Some(it.rejoin_epoch) == own_boot)
            && own_boot >= Some(view.forced_at());
        if is_judged && let Losses::Slots(slots) = store.lost() {
            for slot in slots.into_iter().filter(|&slot| view.trusts(me, slot) && view.is_verified(me, slot))
            {
                let assignment = view.slot(slot).and_then(|slot| slot.assignment(me));
                self.0.extend(assignment.map(|assignment| (slot, (assignment, view.era()))));
            }
        }
    }

    /// Call this before the store records a rejoin, which clears its list of losses.
    pub(crate) fn before_boot(&mut self, store: &impl BlockStore, forfeited: &[SlotId]) {
        self.0.retain(|&slot, _| !store.has_lost_stamps(slot) && !forfeited.contains(&slot));
    }

    /// The store is about to give up stamps of the slot, or to replace data by stamps alone.
    pub(crate) fn give_up(&mut self, slot: SlotId) {
        self.0.remove(&slot);
    }

    pub(crate) fn contains(&self, view: &View, slot: SlotId, assignment: Epoch) -> bool {
        self.0.get(&slot) == Some(&(assignment, view.era()))
    }
}
