//! Frees the pages of dropped objects, and adds up again those that had a bad leaf. Both need the object's leaves.

use std::collections::BTreeSet;

use paddock_types::{BlockRange, OBJECT_BLOCKS, ObjectId, whole_slot};

use super::super::state::{Cause, State};
use super::Flusher;
use crate::index::cache::Obstacle;
use crate::index::group::Entry;

/// How many objects are read at a time, for each unit of background depth.
const OBJECTS_PER_DEPTH: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Tidier {
    /// The objects that need an unreadable leaf.
    stuck: BTreeSet<ObjectId>,
}

impl Tidier {
    /// A leaf has ceased to be unreadable.
    pub(crate) fn retry(&mut self) {
        self.stuck.clear();
    }

    pub(crate) fn advance(&mut self, state: &mut State, flusher: &mut Flusher, depth: u64) {
        let most = usize::try_from(depth * OBJECTS_PER_DEPTH).unwrap_or(usize::MAX);
        loop {
            let index = &state.map.index;
            let is_due = |id: &ObjectId| !self.stuck.contains(id) || !index.object(*id).is_live();
            let due = Vec::from_iter(index.untidy().iter().copied().filter(is_due).take(most));
            let stuck = self.stuck.len();
            for id in due {
                if flusher.is_behind(&state.map.index) {
                    return;
                }
                match tidy(state, id) {
                    Ok(())
                        if state
                            .map
                            .index
                            .untidy()
                            .range(whole_slot(id.slot))
                            .all(|id| self.stuck.contains(id)) =>
                    {
                        flusher.request(id.slot);
                    }
                    Err(Obstacle::Unreadable) => _ = self.stuck.insert(id),
                    Ok(()) | Err(Obstacle::Loading) => {}
                }
            }
            // Otherwise a commit or a read is under way, after which this goes on.
            if self.stuck.len() == stuck {
                return;
            }
        }
    }
}

/// Removes a dropped object, or makes any other sound. It also reports a lack of room as
/// [`Obstacle::Loading`]. A dropped object gives up its unreadable leaves, and leaks the pages that they name.
pub(crate) fn tidy(state: &mut State, id: ObjectId) -> Result<(), Obstacle> {
    let object = state.map.index.object(id);
    let old = state.map.entries((id, object), BlockRange::OBJECT);
    match old.obstacle {
        Some(Obstacle::Unreadable) if !object.is_live() => {}
        Some(obstacle) => return Err(obstacle),
        None => {}
    }
    if !state.has_room() {
        return Err(Obstacle::Loading);
    }
    let new =
        if object.is_live() { old.iter().collect() } else { vec![Entry::default(); OBJECT_BLOCKS.into()] };
    let mut edit = state.edit();
    edit.set((id, object), BlockRange::OBJECT, &old.entries, &new);
    state.commit(Cause::Upkeep, BlockRange::OBJECT, edit.finish());
    Ok(())
}
