//! All that a store keeps in memory about every object and slot.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use paddock_types::{Digest, Epoch, LayerId, ObjectId, ObjectIndex, SlotId};
use serde::{Deserialize, Serialize};

use crate::Losses;
use crate::layout::{Extent, Table};
use crate::space::Place;

#[derive(Debug, Default)]
pub(crate) struct Index {
    pub(crate) objects: BTreeMap<ObjectId, Record>,
    pub(crate) tenures: BTreeMap<SlotId, Epoch>,
    slot_digests: BTreeMap<SlotId, Digest>,
    pub(crate) boot: Epoch,
    pub(crate) losses: Losses,
    pub(crate) data_blocks: u64,
    pub(crate) data_extents: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) digest: Digest,
    pub(crate) table: Table,
    /// A bit for each page of the table that exists. The others hold only unwritten blocks.
    pub(crate) parts: u8,
    /// Present while any block has data.
    pub(crate) extent: Option<Extent>,
    pub(crate) data_blocks: u16,
}

const _: () = assert!(size_of::<Record>() <= 20, "a full node keeps 2.5 million records in memory");

impl Record {
    pub(crate) fn has_part(self, part: u8) -> bool {
        self.parts & (1 << part) != 0
    }

    pub(crate) fn places(self) -> impl Iterator<Item = Place> {
        self.extent.map(Place::Extent).into_iter().chain([Place::Table(self.table)])
    }
}

/// Each states its outcome, not a difference, so the catalogue can be read from any compaction on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Object(ObjectId, Record),
    /// Removes the objects from the first to the last.
    Remove(ObjectId, ObjectId),
    Tenure(SlotId, Option<Epoch>),
    Boot(Epoch),
    Losses(Losses),
}

impl Change {
    pub(crate) fn remove(objects: RangeInclusive<ObjectId>) -> Self {
        Self::Remove(*objects.start(), *objects.end())
    }
}

pub(crate) fn layer_objects(slot: SlotId, layer: LayerId) -> RangeInclusive<ObjectId> {
    ObjectId { slot, layer, index: ObjectIndex(0) }..=ObjectId { slot, layer, index: ObjectIndex(u32::MAX) }
}

pub(crate) fn slot_objects(slot: SlotId) -> RangeInclusive<ObjectId> {
    *layer_objects(slot, LayerId(0)).start()..=*layer_objects(slot, LayerId(u64::MAX)).end()
}

impl Index {
    pub(crate) fn get(&self, object: ObjectId) -> Option<Record> {
        self.objects.get(&object).copied()
    }

    pub(crate) fn slot_digest(&self, slot: SlotId) -> Digest {
        self.slot_digests.get(&slot).copied().unwrap_or_default()
    }

    /// Adds the places that nothing uses any more to `freed`.
    pub(crate) fn apply(&mut self, change: &Change, freed: &mut Vec<Place>) {
        match *change {
            Change::Object(object, record) => {
                let old = self.objects.insert(object, record);
                self.account(object.slot, old, Some(record));
                freed.extend(
                    old.and_then(|old| old.extent).filter(|_| record.extent.is_none()).map(Place::Extent),
                );
            }
            Change::Remove(first, last) => {
                while let Some((&object, &old)) = self.objects.range(first..=last).next() {
                    self.objects.remove(&object);
                    self.account(object.slot, Some(old), None);
                    freed.extend(old.places());
                }
            }
            Change::Tenure(slot, Some(tenure)) => _ = self.tenures.insert(slot, tenure),
            Change::Tenure(slot, None) => _ = self.tenures.remove(&slot),
            Change::Boot(epoch) => self.boot = epoch,
            Change::Losses(ref losses) => self.losses = losses.clone(),
        }
    }

    fn account(&mut self, slot: SlotId, old: Option<Record>, new: Option<Record>) {
        let digest = self.slot_digests.entry(slot).or_default();
        if let Some(new) = new {
            *digest += new.digest;
            self.data_blocks += u64::from(new.data_blocks);
            self.data_extents += u64::from(new.extent.is_some());
        }
        if let Some(old) = old {
            *digest -= old.digest;
            self.data_blocks -= u64::from(old.data_blocks);
            self.data_extents -= u64::from(old.extent.is_some());
        }
        if *digest == Digest::EMPTY {
            self.slot_digests.remove(&slot);
        }
    }
}
