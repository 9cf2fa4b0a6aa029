//! Flushes deltas: writes them, with the leaves that they belong to, as new leaves.
//!
//! A flush changes no entry. So the journal alone records it, and a crash before the next checkpoint only undoes it.
//! Flushes go round the keys while the deltas take too much memory. They also replace worn leaves, and clear away
//! what dropped objects have left in a slot's leaves.
//!
//! Where guests write all over a large drive, most deltas are still *lone* when the lap comes: their leaf has had no other
//! write. Waiting has then gained nothing, and the leaf must be read a second time. So most flushes there are *early*: they
//! take a new lone delta, whose leaf is still in memory. The other deltas wait, and so the hot ones come to stay.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
/// Where guests write all over a large drive, nearly each write needs a flush of its own. To keep up with them, this many
/// flushes are written side by side, and the leaves of as many more are read.
const LAP_DEPTH: usize = 64;
/// For each flush of the lap.
const EARLY_FLUSHES: u8 = 7;
/// A leaf with a lone delta raises the loneliness by one, and any other that the lap flushes lowers it by the penalty.
/// Flushes are early while it is over half of its maximum, which takes four lone deltas in five.
const MAX_LONELINESS: usize = 256;
const PENALTY: usize = 4;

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
    loneliness: usize,
    early_left: u8,
    /// For each slot that is to be flushed whole, where that goes on.
    requests: BTreeSet<Key>,
    /// The ends of the leaves that have been read ahead of the lap.
    read_ahead: VecDeque<Key>,
    /// Each under the start of its keys. No two have a key in common.
    writing: BTreeMap<Key, Flush>,
    /// The memory of their deltas.
    writing_bytes: u64,
    unsent: VecDeque<(Key, Action)>,
}

/// New leaves that are being written.
#[derive(Debug)]
struct Flush {
    batch: Batch,
    leaves: Vec<(Key, Leaf, Bytes)>,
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
            loneliness: 0,
            early_left: 0,
            requests: BTreeSet::new(),
            read_ahead: VecDeque::new(),
            writing: BTreeMap::new(),
            writing_bytes: 0,
            unsent: VecDeque::new(),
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

    /// `depth` limits the flushes that no write can be waiting for. While the store is overdrawn, a flush makes no more
    /// leaves than it replaces.
    pub(crate) fn advance(&mut self, state: &mut State, space: &Space, depth: usize) {
        loop {
            let is_due = self.flushable_bytes(&state.map.index) > self.budget_bytes + self.writing_bytes;
            if self.writing.len() >= if is_due { LAP_DEPTH } else { depth } {
                return;
            }
            let first_delta = |keys| state.map.index.deltas().range(keys).next().map(|(&key, _)| key);
            if let Some(&worn) = state.map.cache.worn.first() {
                let Step::Done { .. } = self.step(state, Batch::around(state, worn), worn, space) else {
                    return;
                };
                state.map.cache.worn.remove(&worn);
            } else if let Some(&from) = self.requests.first() {
                if let Some(key) = first_delta(from..Key::end_of(from.slot())) {
                    let Step::Done { next, .. } = self.step(state, Batch::around(state, key), key, space)
                    else {
                        return;
                    };
                    self.requests.remove(&from);
                    self.requests.insert(next);
                } else {
                    self.requests.remove(&from);
                }
            } else if !is_due {
                return;
            } else if self.early_left > 0 && !state.last_changed.is_empty() {
                self.flush_early(state, space);
            } else if let Some(key) = first_delta(self.cursor..Key::end_of(SlotId(u32::MAX))) {
                let batch = Batch::around(state, key);
                let loneliness = self.loneliness_after(&batch);
                let step = self.step(state, batch, key, space);
                self.read_ahead(state);
                let Step::Done { next, skipped_bytes } = step else { return };
                (self.cursor, self.skipped_bytes[0]) = (next, self.skipped_bytes[0] + skipped_bytes);
                self.loneliness = loneliness;
                self.early_left = if loneliness > MAX_LONELINESS / 2 { EARLY_FLUSHES } else { 0 };
            } else {
                (self.cursor, self.skipped_bytes) = (Key::default(), [0, self.skipped_bytes[0]]);
                self.read_ahead.clear();
            }
        }
    }

    pub(crate) fn is_writing(&self) -> bool {
        !self.writing.is_empty()
    }

    /// The next write, with the name of its flush.
    pub(crate) fn poll(&mut self) -> Option<(Key, Action)> {
        self.unsent.pop_front()
    }

    pub(crate) fn complete(&mut self, state: &mut State, name: Key) {
        let Entry::Occupied(mut flush) = self.writing.entry(name) else {
            panic!("no such flush is under way")
        };
        flush.get_mut().unfinished -= 1;
        if flush.get().unfinished == 0 {
            self.writing_bytes -= flush.get().batch.delta_bytes();
            flush.remove().install(state);
        }
    }

    /// Begins to flush the delta that was changed last, if it is lone and its leaf is in memory.
    fn flush_early(&mut self, state: &mut State, space: &Space) {
        let leaf = state.last_changed.pop_front().and_then(|key| state.map.index.leaf_of(key));
        if let Some(leaf @ (first, _)) = leaf.filter(|&(first, _)| state.map.cache.has(first)) {
            let batch = Batch::of(&state.map.index, state.map.index.keys_of_leaf(first), vec![leaf]);
            if batch.is_lone() && matches!(self.step(state, batch, first, space), Step::Done { .. }) {
                self.early_left -= 1;
            }
        }
    }

    fn loneliness_after(&self, batch: &Batch) -> usize {
        if batch.is_lone() {
            (self.loneliness + batch.leaves.len()).min(MAX_LONELINESS)
        } else {
            self.loneliness.saturating_sub(PENALTY * batch.leaves.len())
        }
    }

    fn read_ahead(&mut self, state: &mut State) {
        while self.read_ahead.pop_front_if(|end| *end <= self.cursor).is_some() {}
        while self.read_ahead.len() < LAP_DEPTH
            && let Some((&key, _)) =
                state.map.index.deltas().range(self.read_ahead.back().unwrap_or(&self.cursor)..).next()
        {
            state.map.read_leaf_ahead(key);
            self.read_ahead.push_back(state.map.index.end_of_leaf(key));
        }
    }

    /// Whether a flush under way has some of the batch's keys.
    fn is_in_the_way_of(&self, batch: &Batch) -> bool {
        let last = self.writing.range(..batch.keys.end).next_back();
        last.is_some_and(|(_, flush)| flush.batch.keys.end > batch.keys.start)
    }

    fn flushable_bytes(&self, index: &Index) -> u64 {
        index.totals().delta_bytes.saturating_sub(self.skipped_bytes[0].max(self.skipped_bytes[1]))
    }

    fn step(&mut self, state: &mut State, mut batch: Batch, key: Key, space: &Space) -> Step {
        if self.is_in_the_way_of(&batch) {
            return Step::Wait;
        }
        if batch.leaves.first().is_some_and(|&(first, _)| is_out_of_reach(state, first)) {
            return batch.skip_all(&state.map.index, key);
        }
        let Some(mut packed) = batch.pack(state) else { return Step::Wait };
        if let [only] = &packed[..] {
            if batch.leaves.is_empty() && (only.used_bytes as u64) < self.first_leaf_bytes && batch.is_whole()
            {
                return Step::Done { next: batch.next, skipped_bytes: batch.delta_bytes() };
            }
            if only.used_bytes < MIN_LEAF_BYTES
                && let Some(wider) = batch.widened(state)
            {
                let Some(repacked) = wider.pack(state).filter(|_| !self.is_in_the_way_of(&wider)) else {
                    return Step::Wait;
                };
                (batch, packed) = (wider, repacked);
            }
        }
        if packed.len() > batch.leaves.len() && space.is_overdrawn(state) {
            return batch.skip_all(&state.map.index, key);
        }
        if !state.has_pages(Need::Leaves(2 * packed.len() as u64)) {
            let expects_pages =
                state.allocator.last_retired().is_some() || state.log.is_checkpointing() || self.is_writing();
            return if expects_pages { Step::Wait } else { batch.skip_all(&state.map.index, key) };
        }
        let next = batch.next;
        let (flush, writes) = Flush::new(state, batch, packed);
        if writes.is_empty() {
            flush.install(state);
        } else {
            self.unsent.extend(writes.into_iter().map(|write| (flush.batch.keys.start, write)));
            self.writing_bytes += flush.batch.delta_bytes();
            self.writing.insert(flush.batch.keys.start, flush);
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
        let (mut leaves, mut batch) = (index.leaves_from(start).peekable(), Vec::new());
        let mut end = Key::end_of(key.slot());
        while let Some(leaf @ (first, _)) = leaves.next_if(|_| batch.len() < MAX_LEAVES) {
            let next = leaves.peek().map_or(Key::end_of(key.slot()), |&(next, _)| next);
            let has_failed = state.map.cache.has_failed(first);
            if !batch.is_empty() && (has_failed || index.deltas().range(first..next).next().is_none()) {
                break;
            }
            batch.push(leaf);
            end = next;
            if has_failed {
                break;
            }
        }
        Self::of(index, start..end, batch)
    }

    fn of(index: &Index, Range { start, end }: Range<Key>, leaves: Vec<(Key, Leaf)>) -> Self {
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

    fn delta_bytes(&self) -> u64 {
        self.deltas.iter().map(|(_, delta)| delta_bytes(delta)).sum()
    }

    /// Whether each of its leaves has had one write.
    fn is_lone(&self) -> bool {
        self.deltas.len() == self.leaves.len() && self.deltas.iter().all(|(_, delta)| delta.is_one_run())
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
            return Some(Self::of(
                index,
                self.keys.start..index.end_of_leaf(next.0),
                [&self.leaves[..], &[next]].concat(),
            ));
        }
        let before = index.leaf_before(self.keys.start).filter(is_sound)?;
        Some(Self::of(index, before.0..self.keys.end, [&[before], &self.leaves[..]].concat()))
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
        let mut groups = Vec::from_iter(old);
        let at_the_end = self.deltas.first().map(|it| it.0) >= groups.last().map(|it| it.0);
        let find = |key| groups.binary_search_by_key(&key, |it| it.0).map_or(&[][..], |at| groups[at].1);
        let changed =
            Vec::from_iter(self.deltas.iter().map(|(key, delta)| (*key, delta.written_over(find(*key)))));
        // The sort keeps each changed group before its old self.
        groups.splice(..0, changed.iter().map(|(key, group)| (*key, group.bytes())));
        groups.sort_by_key(|&(key, _)| key);
        groups.dedup_by_key(|&mut (key, _)| key);
        groups.retain(|(_, group)| !group.is_empty());
        Some(leaf::pack(&groups, at_the_end))
    }
}

impl Flush {
    fn new(state: &mut State, batch: Batch, packed: Vec<Packed>) -> (Self, Vec<Action>) {
        let mut leaves = Vec::new();
        for Packed { first, page, .. } in packed {
            leaves.push((first, state.map.describe(state.allocator.hold_pair(), &page), page));
        }
        let copies = leaves.iter().flat_map(|(_, leaf, page)| leaf.pages().map(|at| (at, page.clone())));
        let writes = joined_writes(copies.collect(), false);
        (Self { batch, leaves, unfinished: writes.len() }, writes)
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
