//! The map from blocks to their versions and pages.
//!
//! The map consists of [`group`]s, which lie in [`leaf`] pages on the device. The [`Index`] is the part that is
//! always in memory: where the leaves are, the *deltas* that no leaf has yet, and a summary of each object.
//! It changes only by a [`Change`], which the log records. The [`sweep`] records images of it, so that the log
//! can forget older changes.

pub(crate) mod cache;
pub(crate) mod change;
mod column;
pub(crate) mod edit;
pub(crate) mod group;
pub(crate) mod leaf;
pub(crate) mod map;
pub(crate) mod replay;
mod rows;
mod run;
mod shards;
pub(crate) mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeInclusive};

use paddock_types::{Digest, Epoch, HistoryMark, LayerId, Losses, ObjectId, ObjectIndex, SlotId, whole_slot};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::change::{Change, Image};
use self::group::{Group, Key, PARTS};
use self::leaf::Leaf;
use self::rows::Fields;
use self::shards::Shards;
use crate::format::Page;

/// The memory that a delta takes beside its bytes.
pub(crate) const DELTA_OVERHEAD_BYTES: u64 = 56;
pub(crate) const ALL_OBJECTS: RangeInclusive<ObjectId> =
    ObjectId { slot: SlotId(0), layer: LayerId(0), index: ObjectIndex(0) }..=ObjectId {
        slot: SlotId(u32::MAX),
        layer: LayerId(u64::MAX),
        index: ObjectIndex(u32::MAX),
    };

#[derive(Debug, Default)]
pub(crate) struct Index {
    status: Status,
    assignments: BTreeMap<SlotId, Epoch>,
    objects: Shards<ObjectId, Object>,
    leaves: Shards<Key, Leaf>,
    deltas: BTreeMap<Key, Group>,
    totals: Totals,
    slot_digests: FxHashMap<SlotId, Digest>,
    /// The objects that are not [`Standing::Sound`].
    untidy: BTreeSet<ObjectId>,
}

/// What the store records of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// The size of the device, as far as it is used.
    pub(crate) pages: u64,
    /// How many commits have had an operation in them. Those with only background work do not count.
    pub(crate) commits: u64,
    pub(crate) boot: Epoch,
    pub(crate) complete_before: Epoch,
    pub(crate) is_closed: bool,
    pub(crate) relies_on: HistoryMark,
    pub(crate) losses: Losses,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Object {
    pub(crate) digest: Digest,
    /// How many of its blocks have a page.
    pub(crate) pages: u16,
    /// A bit for each of its groups that exists. The others are unwritten, and need no leaf.
    pub(crate) parts: u16,
    pub(crate) standing: Standing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    #[default]
    Sound,
    /// One of its leaves was lost. Until its entries have been added up again, its digest is one that no other copy has.
    Doubtful,
    /// One of its leaves could not be read. Its entries are added up again once it can be.
    Unreadable,
    /// It no longer exists, but its pages have yet to be freed.
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub(crate) data_pages: u64,
    pub(crate) dropped_pages: u64,
    pub(crate) dropped_objects: u64,
    /// The memory that the deltas take.
    pub(crate) delta_bytes: u64,
}

impl Object {
    pub(crate) fn has(self, part: u8) -> bool {
        self.parts & 1 << part != 0
    }

    pub(crate) fn is_live(self) -> bool {
        self.standing != Standing::Dropped
    }

    pub(crate) fn live_digest(self) -> Digest {
        if self.is_live() { self.digest } else { Digest::EMPTY }
    }
}

#[expect(clippy::cast_possible_truncation, reason = "the higher bits mean nothing")]
impl Fields<3> for ObjectId {
    #[inline]
    fn to_fields(self) -> [u64; 3] {
        [self.slot.0.into(), self.layer.0, self.index.0.into()]
    }

    #[inline]
    fn from_fields([slot, layer, index]: [u64; 3]) -> Self {
        Self { slot: SlotId(slot as u32), layer: LayerId(layer), index: ObjectIndex(index as u32) }
    }
}

#[expect(clippy::cast_possible_truncation, reason = "the higher bits mean nothing, or are another field's")]
impl Fields<4> for Object {
    #[inline]
    fn to_fields(self) -> [u64; 4] {
        let (digest, counts) = (self.digest.bits(), (self.standing as u64) << 16 | u64::from(self.pages));
        [counts, self.parts.into(), digest as u64, (digest >> 64) as u64]
    }

    #[inline]
    fn from_fields([counts, parts, low, high]: [u64; 4]) -> Self {
        let standings = [Standing::Sound, Standing::Doubtful, Standing::Unreadable, Standing::Dropped];
        Self {
            digest: Digest::from_bits(u128::from(high) << 64 | u128::from(low)),
            pages: counts as u16,
            parts: parts as u16,
            standing: standings[(counts >> 16) as usize % standings.len()],
        }
    }
}

pub(crate) fn delta_bytes(delta: &Group) -> u64 {
    delta.bytes().len() as u64 + DELTA_OVERHEAD_BYTES
}

impl Index {
    pub(crate) fn status(&self) -> &Status {
        &self.status
    }

    pub(crate) fn assignments(&self) -> &BTreeMap<SlotId, Epoch> {
        &self.assignments
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    pub(crate) fn untidy(&self) -> &BTreeSet<ObjectId> {
        &self.untidy
    }

    pub(crate) fn object_count(&self) -> u64 {
        self.objects.len() as u64
    }

    pub(crate) fn leaf_count(&self) -> u64 {
        self.leaves.len() as u64
    }

    /// The object, even if it is dropped. One that does not exist has no parts.
    pub(crate) fn object(&self, id: ObjectId) -> Object {
        self.objects.get(id).unwrap_or_default()
    }

    /// A dropped object has no parts either.
    pub(crate) fn live_object(&self, id: ObjectId) -> Object {
        self.objects.get(id).filter(|object| object.is_live()).unwrap_or_default()
    }

    /// The objects in the range, including the dropped ones.
    pub(crate) fn objects(&self, ids: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Object)> {
        self.objects.from(*ids.start()).take_while(move |(id, _)| id <= ids.end())
    }

    pub(crate) fn slot_digest(&self, slot: SlotId) -> Digest {
        self.slot_digests.get(&slot).copied().unwrap_or_default()
    }

    pub(crate) fn deltas(&self) -> &BTreeMap<Key, Group> {
        &self.deltas
    }

    /// The leaf that has the group, if any does, with its first key.
    pub(crate) fn leaf_of(&self, key: Key) -> Option<(Key, Leaf)> {
        self.leaves.floor(key).filter(|(first, _)| first.slot() == key.slot())
    }

    /// The slot's last leaf that begins before this key.
    pub(crate) fn leaf_before(&self, key: Key) -> Option<(Key, Leaf)> {
        self.leaves.before(key).filter(|(first, _)| first.slot() == key.slot())
    }

    /// The slot's leaves that begin at this key or later.
    pub(crate) fn leaves_from(&self, key: Key) -> impl Iterator<Item = (Key, Leaf)> {
        self.leaves.from(key).take_while(move |(first, _)| first.slot() == key.slot())
    }

    /// The pages of both copies of every leaf.
    pub(crate) fn leaf_pages(&self) -> impl Iterator<Item = Page> {
        self.leaves.from(Key::default()).flat_map(|(_, leaf)| leaf.pages())
    }

    /// The keys for which [`Self::leaf_of`] gives the leaf that begins with this one.
    pub(crate) fn keys_of_leaf(&self, first: Key) -> Range<Key> {
        first..self.end_of_leaf(first)
    }

    /// The first key of the next leaf after this key, or the end of the slot.
    pub(crate) fn end_of_leaf(&self, key: Key) -> Key {
        self.leaves_from(key)
            .map(|(first, _)| first)
            .find(|&first| first > key)
            .unwrap_or(Key::end_of(key.slot()))
    }

    /// The groups that cannot be read without this leaf. It looks at every object of the slot.
    pub(crate) fn dependents(&self, first: Key) -> Vec<Key> {
        let keys = self.keys_of_leaf(first);
        let groups = self
            .objects(whole_slot(first.slot()))
            .flat_map(|(id, _)| (0..PARTS).map(move |it| Key::new(id, it)));
        groups.filter(|key| keys.contains(key) && self.needs_leaf(*key)).collect()
    }

    /// Whether the group exists, and its delta leaves blocks out.
    pub(crate) fn needs_leaf(&self, key: Key) -> bool {
        self.object(key.object()).has(key.part) && !self.deltas.get(&key).is_some_and(Group::is_complete)
    }

    /// The allocator and the sweep apply the changes that concern them.
    pub(crate) fn apply(&mut self, change: &Change) {
        match *change {
            Change::Status(ref status) => self.status = status.clone(),
            Change::Commits(commits) => self.status.commits = commits,
            Change::Assignment(slot, Some(assignment)) => _ = self.assignments.insert(slot, assignment),
            Change::Assignment(slot, None) => _ = self.assignments.remove(&slot),
            Change::Object(id, object) => self.set_object(id, object),
            Change::Drop(first, last) => {
                for (id, object) in Vec::from_iter(self.objects(first..=last)) {
                    self.set_object(id, Object { standing: Standing::Dropped, ..object });
                }
            }
            Change::Delta(key, ref newer) => {
                let delta = self.deltas.entry(key).and_modify(|older| {
                    self.totals.delta_bytes -= delta_bytes(older);
                    older.update(newer);
                });
                self.totals.delta_bytes += delta_bytes(delta.or_insert_with(|| newer.clone()));
            }
            Change::Assignments(ref image) => {
                self.assignments.extract_if(image.bounds(), |_, _| true).for_each(drop);
                self.assignments.extend(image.items.iter().copied());
            }
            Change::Objects(ref image) => {
                self.objects.replace(image).into_iter().for_each(|(id, old)| self.subtract(id, old));
                // One sum for each slot spares a start millions of lookups.
                let mut sum = (image.from.slot, Digest::EMPTY);
                image.items().for_each(|(id, object)| {
                    if id.slot != sum.0 {
                        self.add_digest(sum.0, sum.1);
                        sum = (id.slot, Digest::EMPTY);
                    }
                    sum.1 += object.live_digest();
                    self.count(id, object);
                });
                self.add_digest(sum.0, sum.1);
            }
            Change::Leaves(ref image) => _ = self.leaves.replace(image),
            Change::Deltas(ref image) => {
                let old = self.deltas.extract_if(image.bounds(), |_, _| true);
                self.totals.delta_bytes -= old.map(|(_, delta)| delta_bytes(&delta)).sum::<u64>();
                image.items.iter().for_each(|(key, delta)| self.set_delta(*key, delta.clone()));
            }
            Change::Flushed(key) => {
                self.totals.delta_bytes -= self.deltas.remove(&key).map_or(0, |delta| delta_bytes(&delta));
            }
            Change::Take(..) | Change::Free(..) | Change::Bitmap { .. } | Change::Swept(_) => {}
        }
    }

    /// The totals agree with what they add up. It looks at the whole index.
    pub(crate) fn check_invariants(&self) {
        let mut sums = Self::default();
        self.objects.from(ObjectId::default()).for_each(|(id, object)| sums.add(id, object));
        sums.totals.delta_bytes = self.deltas.values().map(delta_bytes).sum();
        assert_eq!((sums.totals, &sums.slot_digests), (self.totals, &self.slot_digests));
        assert_eq!(sums.untidy, self.untidy);
    }

    fn set_delta(&mut self, key: Key, delta: Group) {
        self.totals.delta_bytes += delta_bytes(&delta);
        self.totals.delta_bytes -= self.deltas.insert(key, delta).map_or(0, |old| delta_bytes(&old));
    }

    fn set_object(&mut self, id: ObjectId, object: Object) {
        let old = if object.parts == 0 { self.objects.remove(id) } else { self.objects.insert(id, object) };
        old.into_iter().for_each(|old| self.subtract(id, old));
        if object.parts != 0 {
            self.add(id, object);
        }
    }

    fn add(&mut self, id: ObjectId, object: Object) {
        self.add_digest(id.slot, object.live_digest());
        self.count(id, object);
    }

    #[inline]
    fn count(&mut self, id: ObjectId, object: Object) {
        *self.pages_like(object) += u64::from(object.pages);
        self.totals.dropped_objects += u64::from(!object.is_live());
        if object.standing != Standing::Sound {
            self.untidy.insert(id);
        }
    }

    fn subtract(&mut self, id: ObjectId, object: Object) {
        *self.pages_like(object) -= u64::from(object.pages);
        self.totals.dropped_objects -= u64::from(!object.is_live());
        self.add_digest(id.slot, Digest::EMPTY - object.live_digest());
        if object.standing != Standing::Sound {
            self.untidy.remove(&id);
        }
    }

    fn pages_like(&mut self, object: Object) -> &mut u64 {
        if object.is_live() { &mut self.totals.data_pages } else { &mut self.totals.dropped_pages }
    }

    fn add_digest(&mut self, slot: SlotId, difference: Digest) {
        let digest = self.slot_digests.entry(slot).or_default();
        *digest += difference;
        if *digest == Digest::EMPTY {
            self.slot_digests.remove(&slot);
        }
    }
}

impl<K: Copy, V> Image<K, V> {
    fn bounds(&self) -> (Bound<K>, Bound<K>) {
        (Bound::Included(self.from), self.to.map_or(Bound::Unbounded, Bound::Excluded))
    }
}
