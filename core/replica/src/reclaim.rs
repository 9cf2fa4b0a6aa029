//! Frees what this node no longer holds: slots that were handed over, and layers that were deleted.

use std::time::Duration;

use paddock_store_api::{BlockStore, Op};
use paddock_types::{LayerId, SlotId, Time, whole_layer, whole_slot};

use crate::context::Context;
use crate::job::Job;

/// The search goes in slices, with room between them for guests.
const SLOTS_PER_SLICE: usize = 128;
const BETWEEN_SLICES: Duration = Duration::from_millis(2);
/// Most events free nothing, so after a search the next waits in proportion to what that one cost.
const REST_PER_SLOT: Duration = Duration::from_millis(2);
const LONGEST_REST: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Reclaim {
    /// The slots that this search has still to look at.
    slots: Vec<SlotId>,
    /// An event has come since this search began.
    wanted: bool,
    due: Option<Time>,
    rested_at: Time,
}

impl Reclaim {
    pub(crate) fn install(&mut self, cx: &Context<impl BlockStore>) {
        self.wanted = true;
        self.due.get_or_insert(self.next_search(cx));
    }

    /// Searches every slot at once, for a node that has just returned. The writes that waited for its return come
    /// next, and would get `ENOSPC` for the space of what was deleted while the node was away.
    pub(crate) fn search_all(&mut self, cx: &mut Context<impl BlockStore>) {
        *self = Self::default();
        for slot in Vec::from_iter(cx.store.slots().map(|(slot, _)| slot)) {
            reclaim(cx, slot);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Only for a node that has returned: a view from before its return may be older than its store.
    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.due.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        if self.slots.is_empty() {
            (self.slots, self.wanted) = (cx.store.slots().map(|(slot, _)| slot).collect(), false);
            let slots = u32::try_from(self.slots.len()).unwrap_or(u32::MAX);
            self.rested_at = cx.now + LONGEST_REST.min(REST_PER_SLOT * slots);
        }
        for slot in self.slots.drain(self.slots.len().saturating_sub(SLOTS_PER_SLICE)..) {
            reclaim(cx, slot);
        }
        self.due = if self.slots.is_empty() {
            self.wanted.then(|| self.next_search(cx))
        } else {
            Some(cx.now + BETWEEN_SLICES)
        };
    }

    fn next_search(&self, cx: &Context<impl BlockStore>) -> Time {
        self.rested_at.max(cx.now + cx.tuning.reclaim_delay)
    }
}

fn reclaim(cx: &mut Context<impl BlockStore>, slot: SlotId) {
    let Some(assignment) = cx.store.assignment(slot) else { return };
    if cx.assignment(slot) != Some(assignment) {
        return cx.submit(Job::Nobody, Op::DropSlot { slot, assignment });
    }
    let mut from = LayerId(0);
    while let Some(layer) = first_layer(cx, slot, from) {
        if cx.view.layer(layer).is_none() {
            cx.submit(Job::Nobody, Op::DropLayer { slot, layer });
        }
        from = LayerId(layer.0 + 1);
    }
}

fn first_layer(cx: &Context<impl BlockStore>, slot: SlotId, from: LayerId) -> Option<LayerId> {
    let rest = *whole_layer(slot, from).start()..=*whole_slot(slot).end();
    cx.store.objects(rest).next().map(|(object, _)| object.layer)
}
