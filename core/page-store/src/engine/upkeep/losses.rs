//! Deals with leaves of which neither copy can be had.
//!
//! The blocks of a corrupt leaf become unwritten, and its slot is listed as lost. Its objects get digests that no other
//! copy has, so that no fill passes over them as equal.
//!
//! An unreadable leaf is kept, since the fault may pass and its blocks may be the last copy. Its objects are listed, also
//! across restarts. Their digests stay, because they are still true, and let the other replicas do without this one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_types::{BlockRange, Digest, Generation, Losses, OBJECT_BLOCKS, ObjectId, Stamp, Version};

use super::super::state::{Cause, State};
use crate::index::cache::Fault;
use crate::index::change::Change;
use crate::index::group::{Entry, Group, Key, NO_ENTRIES};
use crate::index::{Object, Standing, Status};

#[derive(Debug, Default)]
pub(crate) struct LostLeaves {
    /// The first keys of the leaves whose objects have been listed as unreadable.
    unreadable: BTreeSet<Key>,
    /// For each boot that has yet to take effect, the losses found since it was submitted.
    since_boots: VecDeque<Losses>,
}

impl LostLeaves {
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
        self.unreadable.retain(|&first| state.map.cache.fault(first) == Some(Fault::Unreadable));
        let has_changed = self.unreadable.len() < before;
        while !state.map.cache.failed.is_empty() && state.has_room() {
            let (first, fault) = state.map.cache.failed.pop_first().expect("a leaf has failed");
            if state.map.cache.fault(first) != Some(fault) || self.unreadable.contains(&first) {
                continue;
            }
            tracing::warn!(slot = %first.slot(), ?fault, "neither copy of a leaf can be used");
            let changes = match fault {
                Fault::Corrupt => self.lose(state, first),
                Fault::Unreadable => self.keep(state, first),
            };
            if !changes.is_empty() {
                state.commit(Cause::Upkeep, BlockRange::OBJECT, changes);
            }
            state.map.cache.worn.insert(first);
        }
        has_changed
    }

    fn keep(&mut self, state: &State, first: Key) -> Vec<Change> {
        self.unreadable.insert(first);
        let objects = objects_of(state, &state.map.index.dependents(first)).into_iter();
        let unlisted =
            objects.filter(|(_, object)| matches!(object.standing, Standing::Sound | Standing::Doubtful));
        unlisted
            .map(|(id, object)| Change::Object(id, Object { standing: Standing::Unreadable, ..object }))
            .collect()
    }

    fn lose(&mut self, state: &State, first: Key) -> Vec<Change> {
        let (index, mut changes) = (&state.map.index, Vec::new());
        let dependents = index.dependents(first);
        let mut objects = objects_of(state, &dependents);
        if objects.values().any(|object| object.is_live()) {
            self.since_boots.iter_mut().for_each(|losses| *losses = losses.with(first.slot()));
            let losses = state.status().losses.with(first.slot());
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
        changes
            .extend(objects.into_iter().map(|(id, object)| Change::Object(id, doubted(state, id, object))));
        changes
    }
}

fn objects_of(state: &State, groups: &[Key]) -> BTreeMap<ObjectId, Object> {
    groups.iter().map(|key| (key.object(), state.map.index.object(key.object()))).collect()
}

/// Its digest gains that of a block which no object has, under a stamp that only this store uses.
fn doubted(state: &State, id: ObjectId, object: Object) -> Object {
    if object.parts == 0 {
        return Object::default();
    }
    let stamp = Stamp { generation: Generation(state.superblock.store.0), sequence: 1 };
    let digest = object.digest + Digest::of_block(state.key(), id, OBJECT_BLOCKS, Version::zero(stamp));
    let standing = if object.standing == Standing::Sound { Standing::Doubtful } else { object.standing };
    Object { digest, standing, ..object }
}
