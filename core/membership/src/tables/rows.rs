//! A map from slots to their holders, which every request reads and every node keeps whole.
//!
//! Rows lie in pages, so a lookup is two steps. A change copies the pages that it touches and shares the rest.
//! A page holds only the rows in use, so a small cluster's are small. A large cluster's span several of the
//! system's pages, so the room that their old copies leave can be given back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{array, fmt, iter};

use paddock_placement::SLOT_COUNT;
use paddock_types::{Epoch, NodeId, SlotId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_SLOTS: u32 = 512;
const PAGES: usize = SLOT_COUNT.div_ceil(PAGE_SLOTS) as usize;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Rows {
    /// A page that would be empty is absent.
    pages: Arc<[Option<Arc<Page>>; PAGES]>,
    len: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Page {
    used: Places,
    /// One for each place that is used, in order.
    rows: Vec<Row>,
}

/// Some of a page's slots, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Places([u64; (PAGE_SLOTS / u64::BITS) as usize]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// How many lineages use the slot.
    pub(super) users: u32,
    pub(super) nodes: [NodeId; 3],
    pub(super) tenures: [Epoch; 3],
}

impl Default for Rows {
    fn default() -> Self {
        Self { pages: Arc::new([const { None }; PAGES]), len: 0 }
    }
}

impl Rows {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, slot: SlotId) -> Option<&Row> {
        let page = self.pages.get(page_of(slot))?.as_ref()?;
        page.used.has(slot).then(|| &page.rows[page.used.before(slot)])
    }

    /// A row with no users is removed.
    pub(super) fn set(&mut self, slot: SlotId, row: Row) {
        let page = &mut Arc::make_mut(&mut self.pages)[page_of(slot)];
        let Page { used, rows } = Arc::make_mut(page.get_or_insert_default());
        let (index, was_used, is_used) = (used.before(slot), used.has(slot), row.users > 0);
        match (was_used, is_used) {
            (true, true) => rows[index] = row,
            (true, false) => _ = rows.remove(index),
            (false, true) => {
                if rows.len() == rows.capacity() {
                    // Doubling would waste a third of the table.
                    rows.reserve_exact(1 + rows.len() / 16);
                }
                rows.insert(index, row);
            }
            (false, false) => {}
        }
        used.set(slot, is_used);
        self.len = self.len + usize::from(is_used) - usize::from(was_used);
        page.take_if(|page| page.rows.is_empty());
    }

    pub(super) fn starting_at(&self, slot: SlotId) -> impl Iterator<Item = (SlotId, &Row)> {
        let pages = iter::zip(0.., &self.pages[..]).skip(page_of(slot));
        let pages = pages.filter_map(|(number, page)| Some((number, page.as_deref()?)));
        let rows = pages.flat_map(|(number, page)| iter::zip(page.used.slots(number), &page.rows));
        rows.filter(move |&(other, _)| other >= slot)
    }

    /// The slots of the pages that differ, in order. Pages that the two maps share are skipped unread.
    pub(super) fn near_changes_since(&self, earlier: &Self) -> impl Iterator<Item = SlotId> {
        let pairs = iter::zip(0.., iter::zip(&self.pages[..], &earlier.pages[..]));
        let differing =
            pairs.filter(|(_, (now, then))| now.as_ref().map(Arc::as_ptr) != then.as_ref().map(Arc::as_ptr));
        differing.flat_map(|(number, (now, then))| {
            let [now, then] =
                [now, then].map(|page| page.as_ref().map_or_else(Places::default, |page| page.used));
            Places(array::from_fn(|word| now.0[word] | then.0[word])).slots(number)
        })
    }
}

impl Places {
    fn has(&self, slot: SlotId) -> bool {
        let (word, bit) = Self::locate(slot);
        self.0[word] & bit != 0
    }

    fn set(&mut self, slot: SlotId, is_in: bool) {
        let (word, bit) = Self::locate(slot);
        self.0[word] = if is_in { self.0[word] | bit } else { self.0[word] & !bit };
    }

    /// How many come before the slot's.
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

/// A row in a snapshot, made of small numbers because those encode in few bytes.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of nodes in order of first mention.
    nodes: [usize; 3],
    first_mentions: Vec<NodeId>,
    tenures: [Epoch; 3],
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        let (mut places, mut next) = (BTreeMap::new(), 0);
        for (slot, &Row { users, nodes, tenures }) in self.starting_at(SlotId(0)) {
            let mut first_mentions = Vec::new();
            let nodes = nodes.map(|node| {
                let place = places.len();
                *places.entry(node).or_insert_with(|| {
                    first_mentions.push(node);
                    place
                })
            });
            rows.serialize_element(&PackedRow { gap: slot.0 - next, users, nodes, first_mentions, tenures })?;
            next = slot.0 + 1;
        }
        rows.end()
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Rows {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rows of slots")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        let (mut mentioned, mut next) = (Vec::new(), 0);
        while let Some(PackedRow { gap, users, nodes, first_mentions, tenures }) = rows.next_element()? {
            mentioned.extend(first_mentions);
            let slot = SlotId(gap.saturating_add(next));
            if slot.0 >= SLOT_COUNT || users == 0 || nodes.iter().any(|&place| place >= mentioned.len()) {
                return Err(de::Error::custom("a row of the slot table is out of range"));
            }
            self.set(slot, Row { users, nodes: nodes.map(|place| mentioned[place]), tenures });
            next = slot.0 + 1;
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_behave_as_a_map_and_a_copy_is_left_as_it_was() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut rows, mut model) = (Rows::default(), BTreeMap::new());
        for _ in 0..200 {
            let (earlier, earlier_model) = (rows.clone(), model.clone());
            for _ in 0..random.usize(..40) {
                let slot = SlotId(random.choice([0, 1000, SLOT_COUNT - 600]).unwrap() + random.u32(..600));
                let row = Row {
                    users: random.u32(..3),
                    nodes: [NodeId(random.u32(..)); 3],
                    tenures: [Epoch(1); 3],
                };
                rows.set(slot, row);
                model.insert(slot, row);
                model.retain(|_, row| row.users > 0);
            }
            let from = SlotId(random.u32(..2000));
            assert!(rows.starting_at(from).eq(model.range(from..).map(|(&slot, row)| (slot, row))));
            assert_eq!((rows.len(), rows.get(from)), (model.len(), model.get(&from)));
            assert!(earlier_model.iter().all(|(&slot, row)| earlier.get(slot) == Some(row)));

            let near: Vec<_> = rows.near_changes_since(&earlier).collect();
            let mut all = model.keys().chain(earlier_model.keys());
            assert!(all.all(|slot| model.get(slot) == earlier_model.get(slot) || near.binary_search(slot).is_ok()));
        }
    }
}
