//! Has this node repair its damage from a replica that is left out, before it passes that damage on (reconciliation rule).
//!
//! A replica that is rebuilt or backfilled gets a damaged block's stamp without its checksum. Once both replicas that
//! count are of that kind, nothing can confirm the third one's copy, and its inspection waits for the operator. So
//! whoever still has the checksum tries that copy first.

use std::collections::BTreeMap;

use paddock_membership::MemberState;
use paddock_store_api::BlockStore;
use paddock_types::{Digest, LayerId, NodeId, ObjectId, SlotId, Time, whole_layer};

use super::compare;
use super::scheduler::Scheduler;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct LastChecksums {
    /// For each copy of a layer whose damage was asked for: its digest, which changes with any further damage, and when
    /// it was first asked for with that digest.
    asked: BTreeMap<(SlotId, LayerId), (Digest, Time)>,
}

impl LastChecksums {
    /// Whether `asker` may be shown the object's damage now. If not, this starts the repair that it waits for.
    pub(super) fn may_show_damage(
        &mut self,
        cx: &Context<impl BlockStore>,
        scheduler: &mut Scheduler,
        asker: NodeId,
        ObjectId { slot, layer, .. }: ObjectId,
    ) -> bool {
        let is_copy = |node| {
            cx.view.slot(slot).is_some_and(|slot| slot.is_holder(node))
                && cx.view.trusts(node, slot)
                && cx.view.member(node).is_some_and(|member| member.state != MemberState::Out)
        };
        let Some(left_out) = cx.view.left_out(layer, slot).filter(|&node| node != cx.me) else { return true };
        if is_copy(asker)
            || !is_copy(cx.me)
            || !is_copy(left_out)
            || !cx.view.may_have_forged_data(layer, slot)
        {
            return true;
        }
        let digest = compare::digest(&cx.store, whole_layer(slot, layer));
        let asked = self.asked.entry((slot, layer)).or_insert((digest, cx.now));
        if asked.0 != digest {
            *asked = (digest, cx.now);
        }
        let has_tried = scheduler.resynced_since(slot, left_out) > Some(asked.1);
        if !has_tried {
            scheduler.repair(cx, slot);
        }
        has_tried
    }

    /// Forgets the layers of which no replica is left out any more.
    pub(super) fn install(&mut self, cx: &Context<impl BlockStore>) {
        self.asked.retain(|&(slot, layer), _| cx.view.left_out(layer, slot).is_some());
    }
}
