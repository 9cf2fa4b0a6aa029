//! Deals with leaves of which neither copy can be had.
//!
//! The blocks of a corrupt leaf become unwritten, and its slot is listed as lost. An unreadable leaf is kept, since
//! the fault may pass and its blocks may be the last copy. Either way its objects become doubtful, so that no
//! resync passes over them as equal.

use std::collections::{BTreeMap, VecDeque};

use paddock_types::{
    BlockRange, Digest, Generation, Losses, OBJECT_BLOCKS, ObjectId, SlotId, Stamp, Version,
};

use super::super::state::{Cause, State};
use crate::index::cache::Fault;
use crate::index::change::Change;
use crate::index::group::{Entry, Group, Key, NO_ENTRIES};
use crate::index::{Object, Standing, Status};

#[derive(Debug, Default)]
pub(crate) struct LostLeaves {
    /// By the leaf's first key.
    unreadable: BTreeMap<Key, Unreadable>,
    /// For each boot that has yet to take effect, the losses found since it was submitted.
    since_boots: VecDeque<Losses>,
}

#[derive(Debug)]
struct Unreadable {
    /// Those that it had when it was found. Some may have been replaced since.
    dependents: Vec<Key>,
}

impl LostLeaves {
    pub(crate) fn unreadable(
        &self,
        state: &State,
        slot: SlotId,
    ) -> impl Iterator<Item = (ObjectId, BlockRange)> {
        let leaves = self.unreadable.range(Key::first_of(slot)..Key::end_of(slot));
        leaves
            .flat_map(move |(&first, leaf)| leaf.groups(state, first))
            .map(|key| (key.object(), key.blocks()))
    }

    /// A boot has been submitted, after a rejoin that reported what was listed.
    pub(crate) fn begin_boot(&mut self) {
        self.since_boots.push_back(Losses::None);
    }

    /// The losses that the next boot leaves listed.
    pub(crate) fn finish_boot(&mut self) -> Losses {
        self.since_boots.pop_front().expect("boots keep their order")
    }

    /// Says whether a leaf has ceased to be unreadable.
    pub(crate) fn advance(&mut self, state: &mut State) -> bool {
        let before = self.unreadable.len();
        self.unreadable.retain(|&first, _| state.map.cache.fault(first) == Some(Fault::Unreadable));
        let has_changed = self.unreadable.len() < before;
        while !state.map.cache.failed.is_empty() && state.has_room() {
            let (first, fault) = state.map.cache.failed.pop_first().expect("a leaf has failed");
            if state.map.cache.fault(first) == Some(fault) && !self.unreadable.contains_key(&first) {
                self.give_up(state, first, fault);
            }
        }
        has_changed
    }

    fn give_up(&mut self, state: &mut State, first: Key, fault: Fault) {
        let (index, slot) = (&state.map.index, first.slot());
        let dependents = index.dependents(first);
        tracing::warn!(%slot, ?fault, groups = dependents.len(), "neither copy of a leaf can be used");
        let ids = dependents.iter().map(|key| key.object());
        let mut objects = BTreeMap::from_iter(ids.map(|id| (id, doubted(state, id, index.object(id)))));
        let mut changes = Vec::new();
        if fault == Fault::Unreadable {
            self.unreadable.insert(first, Unreadable { dependents });
        } else {
            if objects.values().any(|object| object.is_live()) {
                self.since_boots.iter_mut().for_each(|losses| *losses = losses.with(slot));
                let losses = state.status().losses.with(slot);
                changes.push(Change::Status(Status { losses, ..state.status().clone() }));
            }
            for key in dependents {
                let known = index.deltas().get(&key).map_or(NO_ENTRIES, Group::entries);
                let lost = known.map(|entry| entry.is_none().then(Entry::default));
                changes.push(Change::Delta(key, Group::encode(0, &lost)));
                // No leaf keeps an empty group, so one that still counted would seem to need the leaf before.
                if !known.iter().flatten().any(|entry| entry.is_written()) {
                    objects.entry(key.object()).and_modify(|object| object.parts &= !(1 << key.part));
                }
            }
        }
        for (id, object) in objects.into_iter().filter(|&(id, object)| object != index.object(id)) {
            changes.push(Change::Object(id, if object.parts == 0 { Object::default() } else { object }));
        }
        if !changes.is_empty() {
            state.commit(Cause::Upkeep, BlockRange::OBJECT, changes);
        }
        state.map.cache.worn.insert(first);
    }
}

impl Unreadable {
    /// The groups of live objects that still need the leaf.
    fn groups(&self, state: &State, first: Key) -> impl Iterator<Item = Key> {
        let (index, is_unreadable) =
            (&state.map.index, state.map.cache.fault(first) == Some(Fault::Unreadable));
        let is_needed =
            move |&key: &Key| is_unreadable && index.object(key.object()).is_live() && index.needs_leaf(key);
        self.dependents.iter().copied().filter(is_needed)
    }
}

/// Its digest gains that of a block which no object has, under a stamp that only this store uses.
fn doubted(state: &State, id: ObjectId, object: Object) -> Object {
    if object.standing != Standing::Sound {
        return object;
    }
    let stamp = Stamp { generation: Generation(state.superblock.store.0), sequence: 1 };
    let digest = object.digest + Digest::of_block(state.key(), id, OBJECT_BLOCKS, Version::zero(stamp));
    Object { digest, standing: Standing::Doubtful, ..object }
}
