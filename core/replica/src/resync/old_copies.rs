//! The objects that a drive had when its fill began, and has yet to compare with the seats (fill rule).
//!
//! Such an object may have orphan writes, so its requests wait. Only such an object may be lowered, since any other may
//! have acknowledged a write. Memory is enough for this record, because the drive's rejoin calls the move off.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::{Move, Pass};
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, SlotId};
use paddock_wire::{Group, WholeObject};

use super::compare;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct OldCopies {
    copies: BTreeMap<SlotId, OldCopy>,
    newly_listed: Vec<SlotId>,
}

#[derive(Debug)]
struct OldCopy {
    move_epoch: Epoch,
    /// `None` until a barrier has made the store show every earlier write.
    uncompared: Option<BTreeSet<WholeObject>>,
    /// Those whose comparison has failed for lack of space. No request waits for them.
    too_large: BTreeSet<WholeObject>,
}

impl OldCopies {
    /// Call this before the slot takes a request under the move's epoch.
    pub(super) fn begin_fill(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, move_epoch: Epoch) {
        if self.copies.get(&slot).is_none_or(|copy| copy.move_epoch != move_epoch) {
            let is_second_pass = cx.view.move_in(slot).and_then(Move::pass) == Some(Pass::Second);
            let uncompared = (is_second_pass || cx.store.assignment(slot).is_none()).then(BTreeSet::new);
            self.copies.insert(slot, OldCopy { move_epoch, uncompared, too_large: BTreeSet::new() });
        }
    }

    /// A barrier has ended that was submitted after the fill began.
    pub(super) fn list(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        if let Some(copy) = self.copies.get_mut(&slot).filter(|copy| copy.uncompared.is_none()) {
            copy.uncompared =
                Some(compare::objects(cx, slot, Group::ALL).iter().map(|it| it.whole).collect());
            self.newly_listed.push(slot);
        }
    }

    /// The old copies that have been listed since the last call. The requests for what they lack need wait no longer.
    pub(super) fn take_newly_listed(&mut self) -> Vec<SlotId> {
        mem::take(&mut self.newly_listed)
    }

    pub(super) fn is_uncompared(&self, slot: SlotId, whole: WholeObject) -> bool {
        self.copies
            .get(&slot)
            .is_some_and(|copy| copy.uncompared.as_ref().is_none_or(|it| it.contains(&whole)))
    }

    pub(super) fn compared(&mut self, slot: SlotId, move_epoch: Epoch, whole: WholeObject) {
        let copy = self.copies.get_mut(&slot).filter(|copy| copy.move_epoch == move_epoch);
        if let Some(uncompared) = copy.and_then(|copy| copy.uncompared.as_mut()) {
            uncompared.remove(&whole);
        }
    }

    pub(super) fn is_too_large(&self, slot: SlotId, whole: WholeObject) -> bool {
        self.copies.get(&slot).is_some_and(|copy| copy.too_large.contains(&whole))
    }

    pub(super) fn did_not_fit(&mut self, slot: SlotId, move_epoch: Epoch, whole: WholeObject) {
        if let Some(copy) = self.copies.get_mut(&slot).filter(|copy| copy.move_epoch == move_epoch) {
            copy.too_large.insert(whole);
        }
    }

    /// The fill is complete, or its move is over.
    pub(super) fn end_fill(&mut self, slot: SlotId) {
        self.copies.remove(&slot);
    }
}
