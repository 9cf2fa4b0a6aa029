//! Frees the space of what this node no longer stores: slots that it has handed over, and deleted layers.
//!
//! An *old copy* of a slot may be the last to have some of its data. So it stays until three other drives hold the slot,
//! running and verified, and it has offered them its data for their damaged blocks (fill rule).

use std::time::Duration;

use paddock_membership::Standing;
use paddock_store_api::{BlockStore, Op};
use paddock_types::{Epoch, LayerId, SlotId, Time, whole_layer, whole_slot};

use crate::context::Context;
use crate::job::Job;
use crate::resync::Resync;

/// A search runs in slices, with pauses between them so that guest I/O is not held up.
const SLOTS_PER_SLICE: usize = 128;
const SLICE_INTERVAL: Duration = Duration::from_millis(2);
/// Most events free nothing, so the pause between two searches grows with the number of slots searched.
const REST_PER_SLOT: Duration = Duration::from_millis(2);
const MAX_REST: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Reclaim {
    /// The slots that the current search has yet to examine.
    slots: Vec<SlotId>,
    /// A view has been installed since the current search began.
    needs_another_search: bool,
    due: Option<Time>,
    rest_until: Time,
}

impl Reclaim {
    pub(crate) fn install(&mut self, cx: &Context<impl BlockStore>) {
        self.needs_another_search = true;
        if self.due.is_none() {
            self.due = Some(self.next_search(cx));
        }
    }

    /// Searches every slot without pausing, for a node that has just rejoined. The writes that waited for the
    /// rejoin come next, and could get `ENOSPC` if what was deleted during the absence still took space.
    pub(crate) fn search_all(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync) {
        *self = Self::default();
        for slot in Vec::from_iter(cx.store.slots().map(|(slot, _)| slot)) {
            reclaim(cx, resync, slot);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Call this only after the node has rejoined. An earlier view may be older than the store, and would
    /// make live layers look deleted.
    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync) {
        if self.due.is_none_or(|at| cx.now < at) {
            return;
        }
        if self.slots.is_empty() {
            (self.slots, self.needs_another_search) =
                (cx.store.slots().map(|(slot, _)| slot).collect(), false);
            let slots = u32::try_from(self.slots.len()).unwrap_or(u32::MAX);
            self.rest_until = cx.now + MAX_REST.min(REST_PER_SLOT * slots);
        }
        for slot in self.slots.drain(self.slots.len().saturating_sub(SLOTS_PER_SLICE)..) {
            reclaim(cx, resync, slot);
        }
        self.due = if self.slots.is_empty() {
            self.needs_another_search.then(|| self.next_search(cx))
        } else {
            Some(cx.now + SLICE_INTERVAL)
        };
    }

    pub(crate) fn check_invariants(&self) {
        let has_work = self.needs_another_search || !self.slots.is_empty();
        assert_eq!(self.due.is_some(), has_work, "the timer must run exactly while a search is pending");
    }

    fn next_search(&self, cx: &Context<impl BlockStore>) -> Time {
        self.rest_until.max(cx.now + cx.tuning.reclaim_delay)
    }
}

/// If three other drives hold the slot as an old copy's deletion needs, the epoch in which the last was assigned.
pub(crate) fn is_held_by_others_since(cx: &Context<impl BlockStore>, id: SlotId) -> Option<Epoch> {
    let slot = cx.view.slot(id).filter(|slot| slot.assignment(cx.me).is_none())?;
    let is_sound = slot.seats.iter().all(|seat| seat.standing == Standing::Verified);
    let are_running = slot.holders().all(|holder| cx.view.is_present(holder));
    slot.seats.iter().map(|seat| seat.since).max().filter(|_| is_sound && are_running)
}

pub(crate) fn delete(cx: &mut Context<impl BlockStore>, slot: SlotId) {
    if let Some(assignment) = cx.store.assignment(slot) {
        cx.submit(Job::Ignored, Op::DropSlot { slot, assignment });
    }
}

fn reclaim(cx: &mut Context<impl BlockStore>, resync: &mut Resync, slot: SlotId) {
    if cx.view.slot(slot).is_none() {
        return delete(cx, slot);
    }
    if let Some(since) = is_held_by_others_since(cx, slot) {
        resync.offer(cx, slot, since);
    }
    let mut from = LayerId(0);
    while let Some(layer) = first_layer(cx, slot, from) {
        if cx.view.layer(layer).is_none() {
            cx.submit(Job::Ignored, Op::DropLayer { slot, layer });
        }
        from = LayerId(layer.0 + 1);
    }
}

fn first_layer(cx: &Context<impl BlockStore>, slot: SlotId, from: LayerId) -> Option<LayerId> {
    let rest = *whole_layer(slot, from).start()..=*whole_slot(slot).end();
    cx.store.objects(rest).next().map(|(object, _)| object.layer)
}
