//! The slots in one host's excerpt. Each is there once, however many of the host's disks use it, and an entry costs work
//! only for those that it changes.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;
use paddock_placement::SLOT_LIMIT;
use paddock_types::{Position, SlotId, encoding};
use rustc_hash::FxHashSet;

use super::bundle::{Bundler, Place, parts_in};
use super::cutter::MAX_WORK;
use super::part::{BUNDLES, Part, PartId};
use crate::State;

const SLOTS_PER_PAGE: usize = 256;
/// About what a slot takes in a bundle.
const BYTES_PER_SLOT: usize = 48;
/// Copying and hashing so many bytes costs as much as encoding one.
const COPIES_PER_WORK: usize = 8;

/// The changes of slots that this has been told of.
#[derive(Default)]
pub(super) struct SlotChanges {
    /// When each slot's record last changed.
    by_slot: Vec<Position>,
    /// The last two of those positions.
    latest: Position,
    previous: Position,
    /// The slots that changed at the latest, which is all that most hosts lack. Unlike `by_slot`, this fits the
    /// processor's cache. Each word has the number of bits that are set before it.
    words: Vec<(u64, u32)>,
    /// Their parts, and where each ends. Looking slots up in order takes a fraction of the time that it takes host by host.
    parts: Vec<u8>,
    ends: Vec<u32>,
}

#[derive(Default)]
pub(super) struct HostSlots {
    pages: Vec<Page>,
    /// The position at which all pages were last up to date. `None` if their slots have changed since.
    current_at: Option<Position>,
}

/// The host's slots in one range, which travel together.
struct Page {
    place: Place,
    slots: Vec<SlotId>,
    encoded: Option<Encoded>,
}

struct Encoded {
    id: PartId,
    bytes: Bytes,
    /// Its records are those of this position.
    at: Position,
    has_other_slots: bool,
}

impl SlotChanges {
    pub(super) fn note(&mut self, earlier: &State, state: &State) {
        let mut slots = state.slots.records_changed_since(&earlier.slots);
        if !state.has(BUNDLES) {
            let drives = FxHashSet::from_iter(state.slots.whole_doubts_changed_since(&earlier.slots));
            if !drives.is_empty() {
                slots.extend(state.slots.of_drives(&drives));
            }
        }
        slots.sort();
        slots.dedup();
        let Some(last) = slots.last() else { return };
        self.by_slot.resize(self.by_slot.len().max(last.0 as usize + 1), Position(0));
        (self.previous, self.latest) = (self.latest, state.position);
        (self.words, self.parts, self.ends) = (vec![(0, 0); locate(*last).0 + 1], Vec::new(), Vec::new());
        for (nth, slot) in (0..).zip(slots) {
            self.by_slot[slot.0 as usize] = state.position;
            let (word, bit) = locate(slot);
            let (bits, before) = &mut self.words[word];
            (*bits, *before) = (*bits | bit, nth - bits.count_ones());
            if state.has(BUNDLES) {
                encode_slot(state, slot, &mut self.parts);
                self.ends.push(self.parts.len().try_into().expect("all slots take less"));
            }
        }
    }

    fn has_changed(&self, slot: SlotId, since: Position) -> bool {
        if since >= self.previous {
            since < self.latest && self.rank_of(slot).is_some()
        } else {
            self.by_slot.get(slot.0 as usize).is_some_and(|&at| at > since)
        }
    }

    /// The slot's part, if it is among the latest changes.
    fn part_of(&self, slot: SlotId) -> Option<&[u8]> {
        let nth = self.rank_of(slot)?;
        let start = nth.checked_sub(1).map_or(0, |before| self.ends[before]);
        Some(&self.parts[start as usize..self.ends[nth] as usize])
    }

    /// How many of the latest changes come before this slot, if it is one of them.
    fn rank_of(&self, slot: SlotId) -> Option<usize> {
        let (word, bit) = locate(slot);
        let &(bits, before) = self.words.get(word).filter(|(bits, _)| bits & bit != 0)?;
        Some((before + (bits & (bit - 1)).count_ones()) as usize)
    }
}

impl HostSlots {
    /// Only whole after [`Self::renew`] has returned true.
    pub(super) fn parts(&self) -> impl Iterator<Item = (&PartId, &Bytes)> {
        self.pages.iter().flat_map(|page| &page.encoded).map(|it| (&it.id, &it.bytes))
    }

    /// Says which slots the host's disks use.
    pub(super) fn set<'a>(&mut self, disks: impl Iterator<Item = &'a [SlotId]>) {
        let slots = union_of(disks);
        let mut earlier =
            BTreeMap::from_iter(mem::take(&mut self.pages).into_iter().map(|it| (it.place, it)));
        let key = |slot: &SlotId| u64::from(slot.0) << (u64::BITS - SLOT_LIMIT.ilog2());
        for (place, slots) in Place::SLOTS.divide(&slots, key, |slots| slots.len() <= SLOTS_PER_PAGE) {
            let encoded = earlier.remove(&place).and_then(|page| {
                let old = page.encoded?;
                Some(Encoded { has_other_slots: old.has_other_slots || page.slots != slots, ..old })
            });
            self.pages.push(Page { place, slots: slots.to_vec(), encoded });
        }
        self.current_at = None;
    }

    /// Returns false if new pages take too much work at once. Changes of the others have no such limit, or a stream of
    /// entries could keep the pages from ever being up to date together.
    pub(super) fn renew(&mut self, state: &State, changes: &SlotChanges, work: &mut usize) -> bool {
        if self.current_at.is_some_and(|at| changes.latest <= at) {
            return true;
        }
        for page in self.pages.iter_mut().filter(|page| page.encoded.is_none()) {
            if *work >= MAX_WORK {
                return false;
            }
            page.encode(state, changes, work);
        }
        for page in &mut self.pages {
            *work += page.slots.len() / COPIES_PER_WORK;
            if page.is_stale(changes) {
                page.encode(state, changes, work);
            }
        }
        self.current_at = Some(state.position);
        true
    }
}

impl Page {
    fn is_stale(&self, changes: &SlotChanges) -> bool {
        self.encoded.as_ref().is_none_or(|it| {
            it.has_other_slots || self.slots.iter().any(|&slot| changes.has_changed(slot, it.at))
        })
    }

    fn encode(&mut self, state: &State, changes: &SlotChanges, work: &mut usize) {
        let (id, bytes) = if state.has(BUNDLES) {
            self.bundle(state, changes, work)
        } else {
            let records = self.slots.iter().filter_map(|&slot| state.slots.record_with_all_doubts(slot));
            *work += self.slots.len() * BYTES_PER_SLOT;
            Part::Slots(records.collect()).encode_whole()
        };
        self.encoded = Some(Encoded { id, bytes, at: state.position, has_other_slots: false });
    }

    /// Copies the unchanged slots from the last bundle. Looking a slot up in the state takes many times as long.
    fn bundle(&self, state: &State, changes: &SlotChanges, work: &mut usize) -> (PartId, Bytes) {
        let (old, at) = self.encoded.as_ref().map_or((&[][..], Position(0)), |it| (&it.bytes, it.at));
        let mut bundler = Bundler::new(self.place, self.slots.len() * BYTES_PER_SLOT);
        let (mut old, mut buffer) = (parts_in(old).peekable(), Vec::new());
        for &slot in &self.slots {
            while old.next_if(|part| Part::slot_in(part) < Some(slot)).is_some() {}
            let kept = old.next_if(|part| Part::slot_in(part) == Some(slot));
            if let Some(kept) = kept.filter(|_| !changes.has_changed(slot, at)) {
                bundler.push(kept);
            } else {
                let part = changes.part_of(slot).unwrap_or_else(|| {
                    buffer.clear();
                    encode_slot(state, slot, &mut buffer);
                    &buffer
                });
                if !part.is_empty() {
                    bundler.push(part);
                }
                *work += part.len();
            }
        }
        *work += self.slots.len() * BYTES_PER_SLOT / COPIES_PER_WORK;
        bundler.finish()
    }
}

/// Appends the slot's part, unless the slot has gone out of use.
fn encode_slot(state: &State, slot: SlotId, bytes: &mut Vec<u8>) {
    if let Some(record) = state.slots.record(slot) {
        encoding::drop_added(&Part::Slot(slot.0, record), bytes);
    }
}

/// In order, each once. Large disks can name a million slots between them, which would take long to sort.
fn union_of<'a>(disks: impl Iterator<Item = &'a [SlotId]>) -> Vec<SlotId> {
    let mut words = Vec::<u64>::new();
    for slot in disks.flatten() {
        let (word, bit) = locate(*slot);
        if word >= words.len() {
            words.resize(word + 1, 0);
        }
        words[word] |= bit;
    }
    let mut slots = Vec::new();
    for (first, mut word) in (0..).step_by(u64::BITS as usize).zip(words) {
        while word != 0 {
            slots.push(SlotId(first + word.trailing_zeros()));
            word &= word - 1;
        }
    }
    slots
}

/// The slot's word in a set of bits, and its bit there.
fn locate(slot: SlotId) -> (usize, u64) {
    ((slot.0 / u64::BITS) as usize, 1 << (slot.0 % u64::BITS))
}
