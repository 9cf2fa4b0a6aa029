//! Flushes deltas: writes them, with the leaves that they belong to, as new leaves.
//!
//! A flush changes no entry. So the journal alone records it, and a crash before the next checkpoint only undoes it.
//! Flushes go round the keys while the deltas take too much memory. They also replace worn leaves, and clear away
//! what dropped objects have left in a slot's leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, PAGE_BYTES};
use paddock_types::SlotId;

use super::super::Settings;
use super::super::space::Space;
use super::super::space::limits::allowance_bytes;
use super::super::state::{Need, State};
use crate::format::joined_writes;
use crate::index::change::{Change, Image, runs};
use crate::index::group::{Group, Key};
use crate::index::leaf::{self, Leaf, Packed};
use crate::index::{Index, delta_bytes};

/// One flush reads at most this many leaves, and takes at most this much of their deltas.
const MAX_LEAVES: usize = 16;
const MAX_DELTA_BYTES: u64 = 64 << 10;
/// A leaf that would have less than this is joined with a neighbour.
const MIN_LEAF_BYTES: usize = PAGE_BYTES / 3;

#[derive(Debug)]
pub(crate) struct Flusher {
    budget_bytes: u64,
    /// The deltas must also fit the space that the drive keeps for metadata.
    max_budget_bytes: u64,
    first_leaf_bytes: u64,
    /// Where the lap goes on.
    cursor: Key,
    /// The memory of the deltas that this lap, and the last, could not flush or found not worth a leaf.
    skipped_bytes: [u64; 2],
    /// For each slot that is to be flushed whole, where that goes on.
    requests: BTreeSet<Key>,
    writing: Option<Flush>,
}

/// New leaves that are being written.
#[derive(Debug)]
struct Flush {
    batch: Batch,
    leaves: Vec<(Key, Leaf, Bytes)>,
    unsent: Vec<Action>,
    unfinished: usize,
}

/// Neighbouring leaves, and deltas of theirs.
#[derive(Debug)]
struct Batch {
    /// No other leaf begins with one of these keys, or is needed for one.
    keys: Range<Key>,
    leaves: Vec<(Key, Leaf)>,
    deltas: Vec<(Key, Group)>,
    /// The first key whose delta was not looked at.
    next: Key,
}

enum Step {
    Wait,
    /// It has begun a flush, or passed over this much. The next should begin at the key.
    Done {
        next: Key,
        skipped_bytes: u64,
    },
}

impl Flusher {
    pub(crate) fn new(settings: &Settings, capacity_bytes: u64) -> Self {
        let max_budget_bytes = allowance_bytes(capacity_bytes) / 8;
        Self {
            budget_bytes: settings.delta_bytes.min(max_budget_bytes),
            max_budget_bytes,
            first_leaf_bytes: settings.first_leaf_bytes,
            cursor: Key::default(),
            skipped_bytes: [0; 2],
            requests: BTreeSet::new(),
            writing: None,
        }
    }

    pub(crate) fn set_budget(&mut self, bytes: u64) {
        self.budget_bytes = bytes.min(self.max_budget_bytes);
    }

    /// Whether more deltas must wait for flushes.
    pub(crate) fn is_behind(&self, index: &Index) -> bool {
        self.flushable_bytes(index) > 2 * self.budget_bytes
    }

    /// Has all the slot's deltas flushed.
    pub(crate) fn request(&mut self, slot: SlotId) {
        self.requests.extract_if(Key::first_of(slot)..=Key::end_of(slot), |_| true).for_each(drop);
        self.requests.insert(Key::first_of(slot));
    }

    /// While the store is overdrawn, a flush makes no more leaves than it replaces.
    pub(crate) fn advance(&mut self, state: &mut State, space: &Space) {
        while self.writing.is_none() {
            let first_delta = |keys| state.map.index.deltas().range(keys).next().map(|(&key, _)| key);
            if let Some(&worn) = state.map.cache.worn.first() {
                let Step::Done { .. } = self.step(state, worn, space) else { return };
                state.map.cache.worn.remove(&worn);
            } else if let Some(&from) = self.requests.first() {
                if let Some(key) = first_delta(from..Key::end_of(from.slot())) {
                    let Step::Done { next, .. } = self.step(state, key, space) else { return };
                    self.requests.remove(&from);
                    self.requests.insert(next);
                } else {
                    self.requests.remove(&from);
                }
            } else if self.flushable_bytes(&state.map.index) <= self.budget_bytes {
                return;
            } else if let Some(key) = first_delta(self.cursor..Key::end_of(SlotId(u32::MAX))) {
                let Step::Done { next, skipped_bytes } = self.step(state, key, space) else { return };
                (self.cursor, self.skipped_bytes[0]) = (next, self.skipped_bytes[0] + skipped_bytes);
            } else {
                (self.cursor, self.skipped_bytes) = (Key::default(), [0, self.skipped_bytes[0]]);
            }
        }
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub(crate) fn poll(&mut self) -> Option<Action> {
        self.writing.as_mut()?.unsent.pop()
    }

    pub(crate) fn complete(&mut self, state: &mut State) {
        self.writing.as_mut().expect("a flush is under way").unfinished -= 1;
        if let Some(flush) = self.writing.take_if(|flush| flush.unfinished == 0) {
            flush.install(state);
        }
    }

    fn flushable_bytes(&self, index: &Index) -> u64 {
        index.totals().delta_bytes.saturating_sub(self.skipped_bytes[0].max(self.skipped_bytes[1]))
    }

    fn step(&mut self, state: &mut State, key: Key, space: &Space) -> Step {
        let mut batch = Batch::around(state, key);
        let skip = |batch: &Batch| {
            let skipped_bytes = batch.deltas.iter().map(|(_, delta)| delta_bytes(delta)).sum();
            Step::Done { next: batch.next, skipped_bytes }
        };
        if batch.leaves.first().is_some_and(|&(first, _)| is_out_of_reach(state, first)) {
            return batch.skip_all(&state.map.index, key);
        }
        let Some(mut packed) = batch.pack(state) else { return Step::Wait };
        if let [only] = &packed[..] {
            if batch.leaves.is_empty() && (only.used_bytes as u64) < self.first_leaf_bytes && batch.is_whole()
            {
                return skip(&batch);
            }
            if let Some(wider) = batch.widened(state).filter(|_| only.used_bytes < MIN_LEAF_BYTES) {
                let Some(repacked) = wider.pack(state) else { return Step::Wait };
                (batch, packed) = (wider, repacked);
            }
        }
        if packed.len() > batch.leaves.len() && space.is_overdrawn(state) {
            return batch.skip_all(&state.map.index, key);
        }
        if !state.has_pages(Need::Leaves(2 * packed.len() as u64)) {
            let expects_pages = state.allocator.last_retired().is_some() || state.log.is_checkpointing();
            return if expects_pages { Step::Wait } else { batch.skip_all(&state.map.index, key) };
        }
        let next = batch.next;
        match Flush::new(state, batch, packed) {
            flush if flush.unfinished == 0 => flush.install(state),
            flush => self.writing = Some(flush),
        }
        Step::Done { next, skipped_bytes: 0 }
    }
}

/// Whether the leaf is needed, and may not be had for a long time.
fn is_out_of_reach(state: &State, first: Key) -> bool {
    state.map.cache.has_failed(first) && !state.map.index.dependents(first).is_empty()
}

impl Batch {
    /// The leaf that the key belongs to, and those that follow and need a flush too.
    fn around(state: &State, key: Key) -> Self {
        let index = &state.map.index;
        let start = index.leaf_of(key).map_or(Key::first_of(key.slot()), |(first, _)| first);
        let mut leaves = index.leaves_from(start);
        let mut batch = Vec::from_iter(leaves.next());
        let has_deltas = |first| index.deltas().range(index.keys_of_leaf(first)).next().is_some();
        batch.extend(leaves.take(MAX_LEAVES - 1).take_while(|&(first, _)| has_deltas(first)));
        let sound = batch.iter().take_while(|&&(first, _)| !state.map.cache.has_failed(first)).count();
        batch.truncate(sound.max(1));
        Self::of(index, start, batch)
    }

    fn of(index: &Index, start: Key, leaves: Vec<(Key, Leaf)>) -> Self {
        let end = leaves.last().map_or(Key::end_of(start.slot()), |&(last, _)| index.keys_of_leaf(last).end);
        let (mut batch, mut bytes) = (Self { keys: start..end, leaves, deltas: Vec::new(), next: end }, 0);
        for (&key, delta) in index.deltas().range(start..end) {
            if bytes >= MAX_DELTA_BYTES {
                batch.next = key;
                break;
            }
            bytes += delta_bytes(delta);
            batch.deltas.push((key, delta.clone()));
        }
        batch
    }

    fn is_whole(&self) -> bool {
        self.next == self.keys.end
    }

    fn skip_all(&self, index: &Index, from: Key) -> Step {
        let skipped_bytes = index.deltas().range(from..self.keys.end).map(|(_, it)| delta_bytes(it)).sum();
        Step::Done { next: self.keys.end, skipped_bytes }
    }

    /// This batch with the next leaf, or else with the one before.
    fn widened(&self, state: &State) -> Option<Self> {
        let (index, is_sound) =
            (&state.map.index, |&(first, _): &(Key, Leaf)| !state.map.cache.has_failed(first));
        if let Some(next) = index.leaves_from(self.keys.end).next().filter(is_sound) {
            return Some(Self::of(index, self.keys.start, [&self.leaves[..], &[next]].concat()));
        }
        let before = index.leaf_before(self.keys.start).filter(is_sound)?;
        Some(Self::of(index, before.0, [&[before], &self.leaves[..]].concat()))
    }

    /// The new leaves, once the old ones have been read. One that has failed must have no dependents.
    fn pack(&self, state: &mut State) -> Option<Vec<Packed>> {
        let mut pages = Vec::new();
        for &(first, leaf) in &self.leaves {
            if !state.map.cache.has_failed(first) {
                pages.push(state.map.leaf(first, leaf).ok());
            }
        }
        let pages: Vec<_> = pages.into_iter().collect::<Option<_>>()?;
        let old = pages.iter().flat_map(|page| leaf::groups(self.keys.start.slot(), page));
        let mut groups: BTreeMap<_, _> = old.map(|(key, group)| (key, Group::from_bytes(group))).collect();
        let at_the_end = self.deltas.first().map(|it| &it.0) >= groups.keys().next_back();
        for (key, delta) in &self.deltas {
            let group = groups.entry(*key).or_default();
            *group = delta.written_over(group.bytes());
        }
        groups.retain(|_, group| !group.bytes().is_empty());
        Some(leaf::pack(&Vec::from_iter(groups), at_the_end))
    }
}

impl Flush {
    fn new(state: &mut State, batch: Batch, packed: Vec<Packed>) -> Self {
        let mut leaves = Vec::new();
        for Packed { first, page, .. } in packed {
            leaves.push((first, state.map.describe(state.allocator.hold_pair(), &page), page));
        }
        let copies = leaves.iter().flat_map(|(_, leaf, page)| leaf.pages().map(|at| (at, page.clone())));
        let unsent = joined_writes(copies.collect(), false);
        Self { batch, leaves, unfinished: unsent.len(), unsent }
    }

    /// A delta that has changed meanwhile stays. It has all that the new leaf has of it, and more.
    fn install(self, state: &mut State) {
        let Self { batch, leaves, .. } = self;
        let items = Vec::from_iter(leaves.iter().map(|&(first, leaf, _)| (first, leaf)));
        let [taken, freed] = [&items, &batch.leaves].map(|leaves| {
            let mut pages = Vec::from_iter(leaves.iter().flat_map(|(_, leaf)| leaf.pages()));
            pages.sort_unstable();
            pages
        });
        taken.iter().for_each(|&page| state.allocator.keep(page..page + 1));
        let mut changes =
            vec![Change::Leaves(Image { from: batch.keys.start, to: Some(batch.keys.end), items }.into())];
        changes.extend(runs(&taken).map(|(first, count)| Change::Take(first, count)));
        changes.extend(runs(&freed).map(|(first, count)| Change::Free(first, count)));
        let unchanged =
            batch.deltas.iter().filter(|(key, delta)| state.map.index.deltas().get(key) == Some(delta));
        changes.extend(unchanged.map(|&(key, _)| Change::Flushed(key)));
        state.note(&changes);
        batch.leaves.iter().for_each(|&(first, _)| state.map.cache.forget(first));
        leaves.into_iter().for_each(|(first, _, page)| state.map.cache.insert(first, page));
    }
}
