//! A copy-on-write map from slots to their replicas, which every request reads and every process keeps whole.
//!
//! Rows lie in pages, so a lookup takes two steps. A change copies the pages that it touches and shares the
//! rest. A page holds only the rows that are in use, so the pages of a small cluster are small. Those of a
//! large cluster span several memory pages, so the allocator can give their old copies back to the system.

mod packing;

use std::iter;
use std::sync::Arc;

use crate::old::placement::SLOT_COUNT;
use crate::old::types::{Epoch, NodeId, SlotId};

const PAGE_SLOTS: u32 = 512;
const PAGES: usize = SLOT_COUNT.div_ceil(PAGE_SLOTS) as usize;
/// Pages grow by at most this many rows at a time. With few sizes, the memory that one page frees fits
/// another.
const GROWTH_ROWS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Rows {
    /// A page that would be empty is absent.
    pages: Arc<[Option<Page>; PAGES]>,
    len: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Page {
    used: SlotBits,
    /// One row for each slot in `used`, in order, and then default rows up to the [`capacity_for`] that many.
    rows: Arc<[Row]>,
}

/// Some of a page's slots, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct SlotBits([u64; (PAGE_SLOTS / u64::BITS) as usize]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Row {
    /// How many lineages use the slot.
    pub(super) users: u32,
    pub(super) nodes: [NodeId; 3],
    pub(super) assignments: [Assignment; 3],
}

/// An epoch in five bytes, so that a row takes 32. At twenty epochs a second, five bytes last for 1,700
/// years.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Assignment([u8; 5]);

impl Default for Rows {
    fn default() -> Self {
        Self { pages: Arc::new([const { None }; PAGES]), len: 0 }
    }
}

impl Rows {
    pub(super) fn get(&self, slot: SlotId) -> Option<&Row> {
        let page = self.pages.get(page_of(slot))?.as_ref()?;
        page.used.has(slot).then(|| &page.rows[page.used.before(slot)])
    }

    /// A row with no users is removed.
    pub(super) fn set(&mut self, slot: SlotId, row: Row) {
        let place = &mut Arc::make_mut(&mut self.pages)[page_of(slot)];
        let page = place.get_or_insert_default();
        self.len -= page.used.count();
        page.set(slot, row);
        self.len += page.used.count();
        if page.rows.is_empty() {
            *place = None;
        }
    }

    /// Offers `change` the number of users of each of these slots that has a row. It must leave at least one.
    /// Returns the slots that have no row, and those for which `change` returns false.
    ///
    /// The largest disk has 16,384 slots, so each page is made writable once for all of its own.
    pub(super) fn change_users(
        &mut self,
        slots: &[SlotId],
        change: impl Fn(&mut u32) -> bool,
    ) -> Vec<SlotId> {
        let (pages, mut others) = (Arc::make_mut(&mut self.pages), Vec::new());
        for slots in slots.chunk_by(|&a, &b| page_of(a) == page_of(b)) {
            let Some(Page { used, rows }) = &mut pages[page_of(slots[0])] else {
                others.extend(slots);
                continue;
            };
            // Counting the rows before a slot's is most of the work, and a full page needs none of it.
            let (is_full, rows) = (used.count() == PAGE_SLOTS as usize, Arc::make_mut(rows));
            for &slot in slots {
                let index = if is_full { (slot.0 % PAGE_SLOTS) as usize } else { used.before(slot) };
                if !used.has(slot) || !change(&mut rows[index].users) {
                    others.push(slot);
                }
            }
        }
        others
    }

    pub(super) fn starting_at(&self, slot: SlotId) -> impl Iterator<Item = (SlotId, &Row)> {
        let pages = iter::zip(0.., &self.pages[..]).skip(page_of(slot));
        let pages = pages.filter_map(|(number, page)| Some((number, page.as_ref()?)));
        let rows = pages.flat_map(|(number, page)| iter::zip(page.used.slots(number), &page.rows[..]));
        rows.filter(move |&(other, _)| other >= slot)
    }
}

impl Page {
    fn set(&mut self, slot: SlotId, row: Row) {
        let (index, count) = (self.used.before(slot), self.used.count());
        match (self.used.has(slot), row.users > 0) {
            (true, true) => Arc::make_mut(&mut self.rows)[index] = row,
            (true, false) => {
                let rows = &mut Arc::make_mut(&mut self.rows)[index..count];
                rows[0] = Row::default();
                rows.rotate_left(1);
                self.resize(count - 1);
            }
            (false, true) => {
                self.resize(count + 1);
                let rows = Arc::make_mut(&mut self.rows);
                rows.copy_within(index..count, index + 1);
                rows[index] = row;
            }
            (false, false) => {}
        }
        self.used.set(slot, row.users > 0);
    }

    fn resize(&mut self, count: usize) {
        if self.rows.len() != capacity_for(count) {
            self.rows = (0..capacity_for(count))
                .map(|index| self.rows.get(index).copied().unwrap_or_default())
                .collect();
        }
    }
}

fn capacity_for(rows: usize) -> usize {
    rows.next_multiple_of(rows.next_power_of_two().min(GROWTH_ROWS))
}

impl Assignment {
    const LAST: Epoch = Epoch((1 << 40) - 1);

    pub(super) fn since(epoch: Epoch) -> Self {
        assert!(epoch <= Self::LAST, "the epochs have run out");
        Self(*epoch.0.to_le_bytes().first_chunk().expect("five of eight bytes"))
    }

    pub(super) fn epoch(self) -> Epoch {
        let [a, b, c, d, e] = self.0;
        Epoch(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]))
    }
}

impl SlotBits {
    fn count(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    fn has(&self, slot: SlotId) -> bool {
        let (word, bit) = Self::locate(slot);
        self.0[word] & bit != 0
    }

    fn set(&mut self, slot: SlotId, is_in: bool) {
        let (word, bit) = Self::locate(slot);
        self.0[word] = if is_in { self.0[word] | bit } else { self.0[word] & !bit };
    }

    /// How many slots of the set come before this one.
    fn before(&self, slot: SlotId) -> usize {
        let (word, bit) = Self::locate(slot);
        let whole_words: u32 = self.0[..word].iter().map(|bits| bits.count_ones()).sum();
        (whole_words + (self.0[word] & (bit - 1)).count_ones()) as usize
    }

    /// Which slots they are on this page, in order.
    fn slots(self, page: u32) -> impl Iterator<Item = SlotId> {
        iter::zip(0.., self.0).flat_map(move |(word, bits): (u32, u64)| {
            let first = page * PAGE_SLOTS + word * u64::BITS;
            let rests = iter::successors(Some(bits), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| SlotId(first + rest.trailing_zeros()))
        })
    }

    fn locate(slot: SlotId) -> (usize, u64) {
        ((slot.0 % PAGE_SLOTS / u64::BITS) as usize, 1 << (slot.0 % u64::BITS))
    }
}

fn page_of(slot: SlotId) -> usize {
    (slot.0 / PAGE_SLOTS) as usize
}
