//! Frees the space of what this node no longer stores: slots that it has handed over, and deleted layers.
//! It also finds the aliases for the [`Merger`].
//!
//! An *old copy* of a slot may be the last to have some of its data. So it stays until three other drives hold the slot,
//! running, verified and no stand-ins, and it has offered them its data for their damaged blocks (fill rule).

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use paddock_membership::{Standing, State};
use paddock_store_api::{BlockStore, Op};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, Epoch, LayerId, OBJECT_BLOCKS, ObjectId, ObjectIndex, ReserveAccess,
    SlotId, Time, Version,
};

use crate::context::Context;
use crate::job::Job;
use crate::merger::Merger;
use crate::resync::Resync;

/// Most events free nothing, so the pause between two searches grows with the number of slots searched.
const REST_PER_SLOT: Duration = Duration::from_millis(2);
const MAX_REST: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Reclaim {
    /// The slots that the current search has yet to examine.
    slots: Vec<SlotId>,
    /// What the next search is to examine: every slot after an epoch or a large change, and otherwise those of revised and removed disks.
    searches_all: bool,
    changed: BTreeSet<SlotId>,
    /// The old copies that wait for the slot's holders. Any entry may end that wait.
    old_copies: BTreeSet<SlotId>,
    pub merger: Merger,
    due: Option<Time>,
    rest_until: Time,
}

impl Reclaim {
    pub(crate) fn install(&mut self, cx: &Context<impl BlockStore>, earlier: &State) {
        self.searches_all |= earlier.epoch() != cx.view.epoch();
        self.changed.extend(mem::take(&mut self.old_copies));
        if !self.searches_all {
            let slots = slots_of_revised_disks(cx, earlier);
            self.searches_all = slots.is_none();
            self.changed
                .extend(slots.into_iter().flatten().filter(|&slot| cx.store.assignment(slot).is_some()));
        }
        self.due = self.due.or_else(|| self.next_search(cx));
    }

    /// Searches every slot without pausing, for a node that has just rejoined. The writes that waited for the
    /// rejoin come next, and could get `ENOSPC` if what was deleted during the absence still took space.
    pub(crate) fn search_all(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync) {
        *self = Self { merger: mem::take(&mut self.merger), ..Self::default() };
        for slot in Vec::from_iter(cx.store.slots().map(|(slot, _)| slot)) {
            self.examine(cx, resync, slot);
            if cx.view.forced_at() != Epoch::default() {
                truncate(cx, slot);
            }
        }
        self.due = self.next_search(cx);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER).min(self.merger.deadline())
    }

    /// Call this only after the node has rejoined. An earlier view may be older than the store, and would
    /// make live layers look deleted.
    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync) {
        if self.due.is_some_and(|at| at <= cx.now) {
            self.search(cx, resync);
        }
        self.merger.tick(cx);
    }

    fn search(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync) {
        if self.slots.is_empty() {
            self.slots = mem::take(&mut self.changed).into_iter().collect();
            if mem::take(&mut self.searches_all) {
                self.slots = cx.store.slots().map(|(slot, _)| slot).collect();
            }
            let slots = u32::try_from(self.slots.len()).unwrap_or(u32::MAX);
            self.rest_until = cx.now + MAX_REST.min(REST_PER_SLOT * slots);
        }
        for slot in self.slots.split_off(self.slots.len().saturating_sub(cx.tuning.slots_per_slice)) {
            self.examine(cx, resync, slot);
        }
        self.due = if self.slots.is_empty() {
            self.next_search(cx)
        } else {
            Some(cx.now + cx.tuning.slice_interval)
        };
    }

    pub(crate) fn check_invariants(&self) {
        let has_work = self.needs_another_search() || !self.slots.is_empty();
        assert_eq!(self.due.is_some(), has_work, "the timer must run exactly while a search is pending");
    }

    fn needs_another_search(&self) -> bool {
        self.searches_all || !self.changed.is_empty()
    }

    fn next_search(&self, cx: &Context<impl BlockStore>) -> Option<Time> {
        self.needs_another_search().then(|| self.rest_until.max(cx.now + cx.tuning.reclaim_delay))
    }

    fn examine(&mut self, cx: &mut Context<impl BlockStore>, resync: &mut Resync, slot: SlotId) {
        if cx.view.slot(slot).is_none() {
            return delete(cx, slot);
        }
        if cx.assignment(slot).is_none() {
            self.old_copies.insert(slot);
        }
        match cx.assignment(slot) {
            Some(assignment) if cx.stands_in(slot) => cx.ensure_assignment(slot, assignment),
            // A forced quorum uses the numbers of epochs again, and this copy must not pass for a later stand-in's.
            None if cx.store.assignment(slot) > Some(cx.view.epoch()) => {
                cx.ensure_assignment(slot, Epoch::default())
            }
            _ => {}
        }
        if let Some(since) = is_held_by_others_since(cx, slot) {
            resync.offer(cx, slot, since);
        }
        if cx.late_writes().any(|object| object.slot == slot) {
            self.changed.insert(slot);
        }
        for id in Vec::from_iter(cx.stored_layers(slot, LayerId(0)..=LayerId(u64::MAX))) {
            match cx.view.resolve_layer(id) {
                None => cx.submit(Job::Ignored, Op::DropLayer { slot, layer: id }),
                Some(layer) if layer != id => self.merger.add(slot, id),
                Some(_) => {}
            }
        }
    }
}

/// The slots of the disks that were revised or removed since the `earlier` state. `None` if finding them takes more than a
/// slice, as when thousands of disks are opened at once.
fn slots_of_revised_disks(cx: &Context<impl BlockStore>, earlier: &State) -> Option<Vec<SlotId>> {
    let (mut slots, most) = (Vec::new(), cx.tuning.slots_per_slice);
    for id in cx.view.few_disks_changed_since(earlier, most)? {
        if let Some(was) = earlier.disk(id)
            && cx.view.disk(id).is_none_or(|disk| disk.history.revision != was.history.revision)
        {
            if slots.len() > most {
                return None;
            }
            slots.extend(was.slots());
        }
    }
    Some(slots)
}

/// If three other drives hold the slot as an old copy's deletion needs, the epoch in which the last was assigned.
pub(crate) fn is_held_by_others_since(cx: &Context<impl BlockStore>, id: SlotId) -> Option<Epoch> {
    let slot = cx.view.slot(id).filter(|slot| slot.assignment(cx.me).is_none())?;
    let is_sound = slot.seats.iter().all(|seat| seat.standing == Standing::Verified && seat.is_at_home());
    let are_running = slot.holders().all(|holder| cx.view.is_present(holder));
    slot.seats.iter().map(|seat| seat.since).max().filter(|_| is_sound && are_running)
}

/// Deletes the slot's blocks that lie beyond their disk's end. They followed a growth that a forced quorum gave up, and the
/// next growth would show them.
fn truncate(cx: &mut Context<impl BlockStore>, slot: SlotId) {
    for id in Vec::from_iter(cx.stored_layers(slot, LayerId(0)..=LayerId(u64::MAX))) {
        let Some(disk) = cx.view.resolve_layer(id).and_then(|layer| cx.view.disk_of_layer(layer)) else {
            continue;
        };
        let (end, per_object) = (disk.size.div_ceil(BLOCK_BYTES as u64), u64::from(OBJECT_BLOCKS));
        let Ok(last) = u32::try_from(end / per_object) else { continue };
        let kept = u16::try_from(end % per_object).expect("it is within an object");
        let at = |index| ObjectId { slot, layer: id, index: ObjectIndex(index) };
        for (object, _) in Vec::from_iter(cx.store.objects(at(last)..=at(u32::MAX))) {
            let range = BlockRange::new(if object == at(last) { kept } else { 0 }, OBJECT_BLOCKS);
            let blocks = Blocks::uniform(range, Version::UNWRITTEN, Default::default());
            cx.submit(
                Job::Ignored,
                Op::Replace { object, blocks, reserve_access: ReserveAccess::WholeReserve },
            );
        }
    }
}

pub(crate) fn delete(cx: &mut Context<impl BlockStore>, slot: SlotId) {
    if let Some(assignment) = cx.store.assignment(slot) {
        cx.submit(Job::Ignored, Op::DropSlot { slot, assignment });
    }
}
