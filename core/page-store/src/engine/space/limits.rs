//! How much a store may hold, and how large a device that takes.
//!
//! There are two limits: bytes, and objects. Each keeps its last thirty-second as a reserve, so that a full store
//! stays readable. Beyond its capacity a device has an *allowance* for metadata, and *hidden* pages for what has
//! been overwritten and is not free yet.

use std::ops::{Add, Sub};

use paddock_types::{OBJECT_BYTES, ReserveAccess};

use super::super::state::{MAX_MARGIN_PAGES, State};
use crate::format::PAGE;

/// The most that an object or a leaf takes in the journal. It has two copies, of up to two images' worth.
pub(crate) const JOURNAL_BYTES_PER_ITEM: u64 = 4 * 40;
/// What the memory of a delta comes to in the journal, and then in leaves.
pub(crate) const DELTA_FACTOR: u64 = 4;
/// The journal of an empty index, and the records of a few checkpoints.
const MIN_JOURNAL_PAGES: u64 = 384;
/// By how much overwrites may let metadata pass the capacity, beside half of the [`slack_bytes`].
const MIN_OVERDRAFT_BYTES: u64 = 1 << 20;
/// With these the largest write still finds its pages.
const MIN_HIDDEN_BYTES: u64 =
    OBJECT_BYTES + (MAX_MARGIN_PAGES + MIN_JOURNAL_PAGES) * PAGE + MIN_OVERDRAFT_BYTES;

/// What a store holds, or what a write adds to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Amount {
    pub(crate) data_bytes: u64,
    pub(crate) metadata_bytes: u64,
    pub(crate) objects: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Limits {
    pub(crate) bytes: u64,
    pub(crate) objects: u64,
}

/// Metadata counts against the capacity only beyond this. Scattered blocks need less, so a store of whole objects
/// holds exactly its capacity in data.
pub(crate) fn allowance_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 64).max(1 << 20)
}

/// Lets a full store overwrite while a checkpoint runs.
fn slack_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 80).min(256 << 20)
}

/// How many pages the allocator needs for this capacity.
pub(crate) fn pages_for(capacity_bytes: u64) -> u64 {
    let bitmap_bytes = capacity_bytes / PAGE;
    let hidden = MIN_HIDDEN_BYTES + slack_bytes(capacity_bytes) + bitmap_bytes;
    capacity_bytes.saturating_add(allowance_bytes(capacity_bytes) + hidden).div_ceil(PAGE)
}

/// The largest capacity, in whole pages, that this many pages are enough for.
pub(crate) fn capacity_for(pages: u64) -> u64 {
    let bits = (0..u64::BITS - pages.leading_zeros()).rev().map(|bit| PAGE << bit);
    bits.fold(0, |capacity, bit| if pages_for(capacity + bit) <= pages { capacity + bit } else { capacity })
}

/// The pages that the journal has been counted with. It needs fewer just after a lap of the sweep.
pub(crate) fn journal_pages(state: &State) -> u64 {
    let index = &state.map.index;
    let items = index.object_count() + index.leaf_count() + index.assignments().len() as u64;
    let bytes =
        items * JOURNAL_BYTES_PER_ITEM + index.totals().delta_bytes * DELTA_FACTOR + state.allocator.pages();
    MIN_JOURNAL_PAGES + bytes / PAGE
}

impl Amount {
    /// Dropped objects' pages are left out, since a write can wait for them.
    pub(crate) fn stored(state: &State) -> Self {
        let (index, totals) = (&state.map.index, state.map.index.totals());
        let objects = index.object_count() - totals.dropped_objects;
        let metadata_bytes = (objects + index.leaf_count()) * JOURNAL_BYTES_PER_ITEM
            + totals.delta_bytes * DELTA_FACTOR
            + (2 * index.leaf_count() + state.leaked_pages()) * PAGE;
        Self { data_bytes: totals.data_pages * PAGE, metadata_bytes, objects }
    }

    /// The part of what is stored that a store with the same contents might not need: its deltas, and the space in
    /// leaves that are only half full.
    pub(crate) fn loose(state: &State) -> Self {
        let index = &state.map.index;
        Self {
            metadata_bytes: index.totals().delta_bytes * DELTA_FACTOR + index.leaf_count() * PAGE,
            ..Self::default()
        }
    }

    /// Caps each part at the equivalent of this many bytes, as [`Limits::free_bytes`] counts them.
    pub(crate) fn at_most(self, bytes: u64) -> Self {
        let max = Self { data_bytes: bytes, metadata_bytes: bytes, objects: bytes.div_ceil(OBJECT_BYTES) };
        self.combine(max, u64::min)
    }

    fn combine(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            data_bytes: with(self.data_bytes, other.data_bytes),
            metadata_bytes: with(self.metadata_bytes, other.metadata_bytes),
            objects: with(self.objects, other.objects),
        }
    }
}

impl Limits {
    /// The bytes that count against the capacity.
    pub(crate) fn level(self, amount: Amount) -> u64 {
        amount.data_bytes + amount.metadata_bytes.saturating_sub(allowance_bytes(self.bytes))
    }

    /// Whether a write may add this much to what is taken. A limit to which it adds nothing never refuses it.
    pub(crate) fn admits(self, taken: Amount, added: Amount, reserve_access: ReserveAccess) -> bool {
        let usable = match reserve_access {
            // A discard over a snapshot adds metadata alone, and must work when data is refused.
            ReserveAccess::Ordinary if added.data_bytes == 0 => self.leaving_quarters(3),
            ReserveAccess::HalfReserveForMetadata if added.data_bytes == 0 => self.leaving_quarters(2),
            _ => self.usable(reserve_access),
        };
        let fits = |before, after, most| after == before || after <= most;
        fits(self.level(taken), self.level(taken + added), usable.bytes)
            && fits(taken.objects, taken.objects + added.objects, usable.objects)
    }

    /// Whether metadata has grown so far beyond the capacity that even an overwrite may add no more.
    pub(crate) fn is_overdrawn(self, stored: Amount) -> bool {
        self.level(stored) > self.bytes + MIN_OVERDRAFT_BYTES + slack_bytes(self.bytes) / 2
    }

    /// How much more data fits. An object that is left counts as a whole object's data.
    pub(crate) fn free_bytes(self, taken: Amount, reserve_access: ReserveAccess) -> u64 {
        let usable = self.usable(reserve_access);
        let objects = usable.objects.saturating_sub(taken.objects);
        usable.bytes.saturating_sub(self.level(taken)).min(objects.saturating_mul(OBJECT_BYTES))
    }

    /// How much of the reserve is taken, in the limit that has lost more of its own, and in the units of
    /// [`Self::free_bytes`].
    pub(crate) fn reserve_in_use(self, stored: Amount) -> u64 {
        let usable = self.usable(ReserveAccess::Ordinary);
        let objects = stored.objects.saturating_sub(usable.objects);
        self.level(stored).saturating_sub(usable.bytes).max(objects * OBJECT_BYTES)
    }

    /// How far a write with data may fill each limit.
    fn usable(self, reserve_access: ReserveAccess) -> Self {
        match reserve_access {
            ReserveAccess::Move => self.up_to_percent(ReserveAccess::MAX_MOVE_PERCENT),
            ReserveAccess::StandIn => self.up_to_percent(ReserveAccess::MAX_STAND_IN_PERCENT),
            ReserveAccess::Ordinary | ReserveAccess::HalfReserveForMetadata => self.leaving_quarters(4),
            ReserveAccess::HalfReserve => self.leaving_quarters(2),
            ReserveAccess::WholeReserve => self,
        }
    }

    fn up_to_percent(self, percent: u64) -> Self {
        let share = |it| it * percent / 100;
        Self { bytes: self.leaving_quarters(4).bytes.min(share(self.bytes)), objects: share(self.objects) }
    }

    /// The limits without this many quarters of the reserve, which has at least one block.
    fn leaving_quarters(self, quarters: u64) -> Self {
        Self {
            bytes: self.bytes.saturating_sub((self.bytes / 32).max(PAGE) * quarters / 4),
            objects: self.objects - self.objects / 32 * quarters / 4,
        }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::sub)
    }
}
