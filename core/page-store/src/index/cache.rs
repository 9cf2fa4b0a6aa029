//! The leaves that are in memory, and those that are being read.
//!
//! A leaf's second copy is read if the first fails, and once after each scrub has begun. If a read fails and neither
//! copy is sound, both are tried again in *rounds*. Each round begins with a probe, and failures count only if
//! that has succeeded. So a drive that fails all reads loses nothing, however long for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;
use paddock_types::Time;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::group::Key;
use super::leaf::Leaf;
use crate::format::Page;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A leaf counts as unreadable once it has failed this often.
const MAX_FAILURES: u8 = 10;
/// More leaves than this are seldom read ahead.
const MAX_UNUSED: usize = 1024;

/// Leaves are named by their first keys.
#[derive(Debug)]
pub(crate) struct Cache {
    /// Each with the pass in which it was last used.
    pages: LruCache<Key, (Bytes, u64), FxBuildHasher>,
    /// The leaves that have not been used since they were read. They take no room from the others.
    unused: LruCache<Key, Bytes, FxBuildHasher>,
    pass: u64,
    /// The leaves that are being read, or could not be.
    loads: FxHashMap<Key, Load>,
    load_count: u64,
    demand: Demand,
    reads: VecDeque<LeafRead>,
    /// The loads that wait for the next round.
    waiting: BTreeSet<Key>,
    next_round: Time,
    now: Time,
    is_probing: bool,
    /// The leaves that have one sound copy, or none. They should be written anew.
    pub(crate) worn: BTreeSet<Key>,
    /// The leaves that have just been given up on.
    pub(crate) failed: BTreeMap<Key, Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Corrupt,
    Unreadable,
}

/// Which leaves have been asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Demand {
    Nothing,
    /// One that is not in memory, and no other.
    OnlyMissing(Key),
    Other,
}

/// Why a leaf cannot be had now. The more pressing reason is the higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// The drive has kept failing to read it.
    Unreadable,
    /// It is being read. Or it is corrupt, and nothing will need it once that is recorded.
    Loading,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LeafRead {
    pub(crate) first: Key,
    pub(crate) leaf: Leaf,
    copy: usize,
    load: u64,
}

#[derive(Debug)]
struct Load {
    /// Tells this load from that of an earlier leaf with the same key.
    id: u64,
    leaf: Leaf,
    copies: [Copy; 2],
    failures: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Copy {
    Unread,
    Reading,
    Sound,
    Failed(Fault),
}

impl LeafRead {
    pub(crate) fn page(self) -> Page {
        self.leaf.pages()[self.copy]
    }
}

impl Load {
    fn fault(&self) -> Option<Fault> {
        if self.copies == [Copy::Failed(Fault::Corrupt); 2] {
            return Some(Fault::Corrupt);
        }
        (self.failures >= MAX_FAILURES).then_some(Fault::Unreadable)
    }

    fn read(&mut self, first: Key, copy: usize) -> LeafRead {
        self.copies[copy] = Copy::Reading;
        LeafRead { first, leaf: self.leaf, copy, load: self.id }
    }
}

impl Default for Cache {
    fn default() -> Self {
        Self {
            pages: LruCache::unbounded_with_hasher(FxBuildHasher),
            unused: LruCache::unbounded_with_hasher(FxBuildHasher),
            pass: 0,
            loads: FxHashMap::default(),
            demand: Demand::Nothing,
            load_count: 0,
            reads: VecDeque::new(),
            waiting: BTreeSet::new(),
            next_round: Time::ZERO,
            now: Time::ZERO,
            is_probing: false,
            worn: BTreeSet::new(),
            failed: BTreeMap::new(),
        }
    }
}

impl Cache {
    /// The leaf, if it is in memory. It stays there for this pass and the next.
    pub(crate) fn get(&mut self, first: Key) -> Option<Bytes> {
        if let Some((page, pass)) = self.pages.get_mut(&first) {
            (*pass, self.demand) = (self.pass, Demand::Other);
            return Some(page.clone());
        }
        let page = self.unused.pop(&first)?;
        self.insert(first, page);
        self.get(first)
    }

    /// What has been asked for since the last call.
    pub(crate) fn take_demand(&mut self) -> Demand {
        std::mem::replace(&mut self.demand, Demand::Nothing)
    }

    /// Whether the leaf is on its way from the drive, and no copy has come yet.
    pub(crate) fn is_reading(&self, first: Key) -> bool {
        self.loads
            .get(&first)
            .is_some_and(|it| it.copies.contains(&Copy::Reading) && !it.copies.contains(&Copy::Sound))
    }

    /// Whether the leaf has been used, and is still in memory.
    pub(crate) fn has(&self, first: Key) -> bool {
        self.pages.contains(&first)
    }

    /// Whether the leaf is in memory. It then probably stays for a while.
    pub(crate) fn touch(&mut self, first: Key) -> bool {
        self.unused.get(&first).is_some() || self.get(first).is_some()
    }

    /// Begins to read this many copies of the leaf, unless that has begun before.
    pub(crate) fn load(&mut self, first: Key, leaf: Leaf, copies: usize) -> Obstacle {
        let is_only = [Demand::Nothing, Demand::OnlyMissing(first)].contains(&self.demand);
        self.demand = if is_only { Demand::OnlyMissing(first) } else { Demand::Other };
        let load = self.loads.entry(first).or_insert_with(|| {
            self.load_count += 1;
            let mut load = Load { id: self.load_count, leaf, copies: [Copy::Unread; 2], failures: 0 };
            self.reads.extend((0..copies).map(|copy| load.read(first, copy)));
            load
        });
        if load.fault() == Some(Fault::Unreadable) { Obstacle::Unreadable } else { Obstacle::Loading }
    }

    pub(crate) fn fault(&self, first: Key) -> Option<Fault> {
        self.loads.get(&first)?.fault()
    }

    /// Whether both copies have failed at least once, so that a wait for the leaf may be long.
    pub(crate) fn has_failed(&self, first: Key) -> bool {
        self.loads.get(&first).is_some_and(|load| load.failures > 0)
    }

    pub(crate) fn insert(&mut self, first: Key, page: Bytes) {
        self.pages.put(first, (page, self.pass));
    }

    /// The leaf no longer exists.
    pub(crate) fn forget(&mut self, first: Key) {
        self.pages.pop(&first);
        self.unused.pop(&first);
        self.loads.remove(&first);
        self.waiting.remove(&first);
        self.worn.remove(&first);
        self.failed.remove(&first);
    }

    pub(crate) fn clear(&mut self) {
        self.pages.clear();
        self.unused.clear();
    }

    /// Begins a pass, in which everything that waits for leaves asks for all of them again.
    pub(crate) fn begin_pass(&mut self) {
        self.pass += 1;
    }

    /// Evicts leaves until this many are left, but none that this pass has used.
    pub(crate) fn trim(&mut self, leaves: u64) {
        while self.pages.len() as u64 > leaves
            && self.pages.peek_lru().is_some_and(|(_, it)| it.1 < self.pass)
        {
            self.pages.pop_lru();
        }
        while self.unused.len() > MAX_UNUSED {
            self.unused.pop_lru();
        }
    }

    pub(crate) fn poll_read(&mut self) -> Option<LeafRead> {
        self.reads.pop_front()
    }

    /// Whether the read's leaf is still wanted.
    pub(crate) fn awaits(&self, read: LeafRead) -> bool {
        self.loads.get(&read.first).is_some_and(|load| load.id == read.load)
    }

    /// Takes the outcome of a read that it [awaits](Self::awaits).
    pub(crate) fn finish_read(
        &mut self,
        LeafRead { first, copy, .. }: LeafRead,
        outcome: Result<Bytes, Fault>,
    ) {
        let load = self.loads.get_mut(&first).expect("the read is awaited");
        load.copies[copy] = outcome.as_ref().map_or_else(|&fault| Copy::Failed(fault), |_| Copy::Sound);
        match outcome {
            Ok(page) if !self.pages.contains(&first) => _ = self.unused.put(first, page),
            Err(_) if load.copies[1 - copy] == Copy::Unread => {
                self.reads.push_back(load.read(first, 1 - copy))
            }
            _ => {}
        }
        if load.copies.contains(&Copy::Reading) {
            return;
        }
        if load.copies.contains(&Copy::Sound) {
            if load.copies.iter().any(|copy| matches!(copy, Copy::Failed(_))) {
                tracing::warn!(pages = ?load.leaf.pages(), "one copy of a leaf is bad, and is replaced");
                self.worn.insert(first);
            }
            self.loads.remove(&first);
            return;
        }
        load.failures = load.failures.saturating_add(1);
        match load.fault() {
            Some(fault) => _ = self.failed.insert(first, fault),
            None => self.wait_for_round(first),
        }
    }

    /// Has the next round try an unreadable leaf once more.
    pub(crate) fn retry(&mut self, first: Key) {
        if self.loads.get(&first).is_some_and(|load| !load.copies.contains(&Copy::Reading)) {
            self.wait_for_round(first);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.waiting.is_empty() || self.is_probing { Time::NEVER } else { self.next_round }
    }

    /// Begins a round if one is due. The caller then probes the drive.
    pub(crate) fn begin_round(&mut self, now: Time) -> bool {
        self.now = now;
        let is_due = now >= self.deadline() && self.deadline() != Time::NEVER;
        if is_due {
            (self.is_probing, self.next_round) = (true, now + ROUND_INTERVAL);
        }
        is_due
    }

    pub(crate) fn finish_probe(&mut self, has_succeeded: bool) {
        self.is_probing = false;
        for first in if has_succeeded { std::mem::take(&mut self.waiting) } else { BTreeSet::new() } {
            let load = self.loads.get_mut(&first).expect("a leaf that is forgotten does not wait");
            self.reads.extend([0, 1].map(|copy| load.read(first, copy)));
        }
    }

    fn wait_for_round(&mut self, first: Key) {
        if self.waiting.is_empty() {
            self.next_round = self.now + ROUND_INTERVAL;
        }
        self.waiting.insert(first);
    }
}
