//! Shows the rest of the replica each layer as one, however far this drive has merged its aliases (coalescing rule).
//!
//! A read looks through all the ids under which the store has the object. A write goes to the layer's own id. The digest
//! of an object is the sum of those of its stored parts. So equal digests still prove equal copies, but equal copies
//! differ in their digests until both are merged.

use std::iter;
use std::ops::RangeInclusive;

use paddock_store_api::{BlockStore, Op};
use paddock_types::{Digest, LayerId, ObjectId, ObjectIndex, SlotId, whole_layer};
use smallvec::SmallVec;

use crate::context::Context;
use crate::job::Job;

impl<S: BlockStore> Context<S> {
    /// Those of these ids under which the store has anything in the slot.
    pub(crate) fn stored_layers(
        &self,
        slot: SlotId,
        ids: RangeInclusive<LayerId>,
    ) -> impl Iterator<Item = LayerId> {
        let (first, last) = ids.into_inner();
        let first_from = move |from: LayerId| {
            let rest =
                (from <= last).then(|| *whole_layer(slot, from).start()..=*whole_layer(slot, last).end())?;
            self.store.objects(rest).next().map(|(object, _)| object.layer)
        };
        iter::successors(first_from(first), move |layer| first_from(LayerId(layer.0.checked_add(1)?)))
    }

    /// The parts of the object that are not merged yet, or that an outstanding operation may yet store.
    pub(crate) fn unmerged_parts(&self, object: ObjectId) -> SmallVec<[ObjectId; 1]> {
        let parts = self.stored_aliases(object).map(|layer| ObjectId { layer, ..object });
        let stored = parts.filter(|&part| self.store.objects(part..=part).next().is_some());
        let late = self.late_writes().filter(|&part| self.view.resolve_object(part) == Some(object));
        stored.chain(late).collect()
    }

    /// `None` if the store has nothing of the object.
    pub(crate) fn digest_of(&self, object: ObjectId) -> Option<Digest> {
        self.objects_of_layer(object).next().filter(|&(first, _)| first == object).map(|(_, digest)| digest)
    }

    /// The objects of a layer in one slot from this one on, with their digests.
    pub(crate) fn objects_of_layer(&self, first: ObjectId) -> impl Iterator<Item = (ObjectId, Digest)> {
        let rest =
            |layer| self.store.objects(ObjectId { layer, ..first }..=*whole_layer(first.slot, layer).end());
        let ids = iter::once(first.layer).chain(self.stored_aliases(first));
        let mut lists = Vec::from_iter(ids.map(|layer| rest(layer).peekable()));
        iter::from_fn(move || {
            let index: ObjectIndex = lists.iter_mut().filter_map(|list| Some(list.peek()?.0.index)).min()?;
            let parts = lists.iter_mut().filter_map(|list| list.next_if(|(part, _)| part.index == index));
            Some((ObjectId { index, ..first }, parts.map(|(_, digest)| digest).sum()))
        })
    }

    /// Makes an operation cover its layers' aliases.
    pub(crate) fn look_through_aliases(&mut self, op: &mut Op) {
        let needs_merge = !matches!(op, Op::Write { .. });
        match op {
            Op::Read { slot, layers, index, .. } | Op::ReadBeneath { slot, layers, index, .. } => {
                for nth in 0..layers.len() {
                    let object = ObjectId { slot: *slot, layer: layers[nth], index: *index };
                    layers.extend(self.unmerged_parts(object).iter().map(|part| part.layer));
                }
            }
            Op::Write { object, .. } | Op::Replace { object, .. } | Op::Reserve { object, .. } => {
                // Once the object is merged, an overwrite needs no space, and a mark keeps the older data beneath it.
                for part in self.unmerged_parts(*object) {
                    if needs_merge || self.is_low_on_space() {
                        self.submit(Job::Ignored, Op::Merge { object: part, into: object.layer });
                    }
                }
            }
            _ => {}
        }
    }

    fn stored_aliases(&self, ObjectId { slot, layer, .. }: ObjectId) -> impl Iterator<Item = LayerId> {
        self.view.aliases_of(layer).flat_map(move |ids| self.stored_layers(slot, ids))
    }
}
