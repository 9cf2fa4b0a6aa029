//! A copy-on-write map by slot, for the tables that every request reads and every node keeps whole.
//!
//! Values lie in pages, so a lookup takes two steps. A change copies the pages that it touches and shares the
//! rest. A page holds only the slots that have a value, so the pages of a small cluster are small. Those of a
//! large cluster span several memory pages, so the allocator can give their old copies back to the system.

mod layered;

use std::sync::Arc;
use std::{array, fmt, iter, mem};

use paddock_placement::{SLOT_COUNT, SLOT_LIMIT};
use paddock_types::SlotId;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub(super) use self::layered::Layered;

const PAGE_SLOTS: u32 = 512;
const PAGE_WORDS: usize = (PAGE_SLOTS / u64::BITS) as usize;
/// The list of pages starts with those of the default pool, and grows by this many for the slots of others.
const PAGES_ADDED: usize = 32;
/// Pages grow by at most this many values at a time. With few sizes, the memory that one page frees fits
/// another.
const GROWTH: usize = 64;
/// They double until they have this many.
const MIN_GROWTH: usize = 16;

#[derive(Clone)]
pub(super) struct SlotMap<T> {
    /// A page that would be empty is absent, and an empty map has no list of pages.
    pages: Option<Arc<[Option<Page<T>>]>>,
    len: usize,
}

#[derive(Clone)]
struct Page<T> {
    /// A bit for each slot that has a value.
    used: [u64; PAGE_WORDS],
    /// How many bits are set before each word, and then in all.
    before: [u16; PAGE_WORDS + 1],
    /// In order of slot, and then fillers. It is shorter than twice the [`capacity_for`] the values.
    values: Arc<[T]>,
}

impl<T> Default for SlotMap<T> {
    fn default() -> Self {
        Self { pages: None, len: 0 }
    }
}

impl<T: Copy + PartialEq> SlotMap<T> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(super) fn get(&self, slot: SlotId) -> Option<&T> {
        self.page(page_of(slot))?.get(slot)
    }

    pub(super) fn get_mut(&mut self, slot: SlotId) -> Option<&mut T> {
        let index = self.page(page_of(slot))?.find(slot).ok()?;
        Some(&mut Arc::make_mut(&mut self.page_mut(slot).as_mut()?.values)[index])
    }

    pub(super) fn insert(&mut self, slot: SlotId, value: T) -> Option<T> {
        if let Some(old) = self.get_mut(slot) {
            return Some(mem::replace(old, value));
        }
        let empty = || Page { used: [0; _], before: [0; _], values: Arc::from([value]) };
        let page = self.page_mut(slot).get_or_insert_with(empty);
        let (Ok(index) | Err(index), count) = (page.find(slot), page.count());
        page.resize(count + 1);
        let values = Arc::make_mut(&mut page.values);
        values.copy_within(index..count, index + 1);
        values[index] = value;
        page.flip(slot, 1);
        self.len += 1;
        None
    }

    pub(super) fn remove(&mut self, slot: SlotId) -> Option<T> {
        let index = self.page(page_of(slot))?.find(slot).ok()?;
        let place = self.page_mut(slot);
        let page = place.as_mut()?;
        let (value, count) = (page.values[index], page.count());
        if count > 1 {
            Arc::make_mut(&mut page.values).copy_within(index + 1..count, index);
            page.resize(count - 1);
            page.flip(slot, -1);
        } else {
            *place = None;
        }
        self.len -= 1;
        self.pages.take_if(|_| self.len == 0);
        Some(value)
    }

    /// Offers `change` the value of each of these slots. Returns the slots that have none, and those for which
    /// `change` returns false.
    ///
    /// The largest disk has 16,384 slots, so each page is made writable once for all of its own.
    fn change_each(&mut self, slots: &[SlotId], mut change: impl FnMut(&mut T) -> bool) -> Vec<SlotId> {
        let mut others = Vec::new();
        for slots in slots.chunk_by(|&a, &b| page_of(a) == page_of(b)) {
            let Some(Page { used, before, values }) = self.page_mut(slots[0]) else {
                others.extend(slots);
                continue;
            };
            let values = Arc::make_mut(values);
            let mut is_changed =
                |slot| find(used, before, slot).is_ok_and(|index| change(&mut values[index]));
            others.extend(slots.iter().filter(|&&slot| !is_changed(slot)));
        }
        others
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (SlotId, &T)> {
        self.pages().flat_map(|(number, page)| iter::zip(slots_in(page.used, number), &page.values[..]))
    }

    /// Faster than filtering [`Self::iter`], if few values are wanted.
    pub(super) fn filter(&self, is_wanted: impl Fn(&T) -> bool + Copy) -> impl Iterator<Item = (SlotId, &T)> {
        self.pages().flat_map(move |(number, page)| {
            let (mut slots, mut values) = (slots_in(page.used, number), &page.values[..page.count()]);
            iter::from_fn(move || {
                let skipped = values.iter().position(is_wanted)?;
                Some((slots.nth(skipped)?, values.split_off(..=skipped)?.last()?))
            })
        })
    }

    /// The slots that are in only one of the maps, or whose values are not `alike`, in order. Pages that the two maps
    /// share are skipped unread.
    pub(super) fn changed_since(&self, earlier: &Self, alike: impl Fn(&T, &T) -> bool) -> Vec<SlotId> {
        let mut changed = Vec::new();
        for number in 0..self.page_count().max(earlier.page_count()) {
            match (self.page(number), earlier.page(number)) {
                (None, None) => {}
                (Some(only), None) | (None, Some(only)) => changed.extend(slots_in(only.used, number)),
                (Some(now), Some(then)) if Arc::ptr_eq(&now.values, &then.values) => {}
                (Some(now), Some(then)) => {
                    let either = slots_in(array::from_fn(|word| now.used[word] | then.used[word]), number);
                    let pair = |slot| now.get(slot).zip(then.get(slot));
                    changed.extend(either.filter(|&slot| pair(slot).is_none_or(|(a, b)| !alike(a, b))));
                }
            }
        }
        changed
    }

    fn pages(&self) -> impl Iterator<Item = (usize, &Page<T>)> {
        let pages = self.pages.as_deref().unwrap_or_default().iter().enumerate();
        pages.filter_map(|(number, page)| Some((number, page.as_ref()?)))
    }

    fn page_count(&self) -> usize {
        self.pages.as_ref().map_or(0, |pages| pages.len())
    }

    #[inline]
    fn page(&self, number: usize) -> Option<&Page<T>> {
        self.pages.as_ref()?.get(number)?.as_ref()
    }

    fn page_mut(&mut self, slot: SlotId) -> &mut Option<Page<T>> {
        if page_of(slot) >= self.page_count() {
            let count = (page_of(slot) + 1).next_multiple_of(PAGES_ADDED).max(page_of(SlotId(SLOT_COUNT)));
            self.pages = Some((0..count).map(|number| self.page(number).cloned()).collect());
        }
        &mut Arc::make_mut(self.pages.as_mut().expect("the list has that page"))[page_of(slot)]
    }
}

impl<T: Copy> Page<T> {
    fn count(&self) -> usize {
        self.before[PAGE_WORDS].into()
    }

    #[inline]
    fn get(&self, slot: SlotId) -> Option<&T> {
        self.find(slot).ok().map(|index| &self.values[index])
    }

    #[inline]
    fn find(&self, slot: SlotId) -> Result<usize, usize> {
        find(&self.used, &self.before, slot)
    }

    fn flip(&mut self, slot: SlotId, change: i16) {
        let (word, bit) = locate(slot);
        self.used[word] ^= bit;
        self.before[word + 1..].iter_mut().for_each(|count| *count = count.wrapping_add_signed(change));
    }

    fn resize(&mut self, count: usize) {
        if !(count..2 * capacity_for(count)).contains(&self.values.len()) {
            let value = |index| *self.values.get(index).unwrap_or(&self.values[0]);
            self.values = (0..capacity_for(count)).map(value).collect();
        }
    }
}

/// Where the slot's value is in its page, or else where it belongs.
#[inline]
fn find(used: &[u64; PAGE_WORDS], before: &[u16; PAGE_WORDS + 1], slot: SlotId) -> Result<usize, usize> {
    let (word, bit) = locate(slot);
    let index = usize::from(before[word]) + (used[word] & (bit - 1)).count_ones() as usize;
    if used[word] & bit == 0 { Err(index) } else { Ok(index) }
}

#[inline]
fn locate(slot: SlotId) -> (usize, u64) {
    ((slot.0 % PAGE_SLOTS / u64::BITS) as usize, 1 << (slot.0 % u64::BITS))
}

/// The slots for which these bits of a page stand, in order.
fn slots_in(mut bits: [u64; PAGE_WORDS], page: usize) -> impl Iterator<Item = SlotId> {
    let (first, mut word) = (u32::try_from(page).expect("there are few pages") * PAGE_SLOTS, 0);
    iter::from_fn(move || {
        while *bits.get(word as usize)? == 0 {
            word += 1;
        }
        let rest = &mut bits[word as usize];
        let slot = SlotId(first + word * u64::BITS + rest.trailing_zeros());
        *rest &= *rest - 1;
        Some(slot)
    })
}

fn capacity_for(values: usize) -> usize {
    let whole = values.next_power_of_two();
    values.next_multiple_of((whole / 4).clamp(MIN_GROWTH, GROWTH).min(whole))
}

#[inline]
fn page_of(slot: SlotId) -> usize {
    (slot.0 / PAGE_SLOTS) as usize
}

impl<T: Copy + PartialEq> PartialEq for SlotMap<T> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.changed_since(other, T::eq).is_empty()
    }
}

impl<T: Copy + Eq> Eq for SlotMap<T> {}

impl<T: Copy + PartialEq + fmt::Debug> fmt::Debug for SlotMap<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl<T: Copy + PartialEq + Serialize> Serialize for SlotMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut pairs = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|pair| pairs.serialize_element(&pair))?;
        pairs.end()
    }
}

impl<'de, T: Copy + PartialEq + Deserialize<'de>> Deserialize<'de> for SlotMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (slot, value) in Vec::<(SlotId, T)>::deserialize(deserializer)? {
            if slot.0 >= SLOT_LIMIT {
                return Err(de::Error::custom("a slot is out of range"));
            }
            map.insert(slot, value);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn only_the_values_that_are_named_change() {
        let mut map = SlotMap::default();
        let in_use = (0..PAGE_SLOTS).chain([PAGE_SLOTS + 7, PAGE_SLOTS + 99]).map(SlotId);
        in_use.for_each(|slot| _ = map.insert(slot, 1));
        let named = [3, 511, PAGE_SLOTS + 8, PAGE_SLOTS + 99, 5 * PAGE_SLOTS].map(SlotId);

        let without_a_value = map.change_each(&named, |value| {
            *value += 1;
            true
        });

        assert_eq!(without_a_value, [named[2], named[4]]);
        let changed = map.iter().filter(|&(_, &value)| value == 2).map(|(slot, _)| slot);
        assert_eq!(Vec::from_iter(changed), [named[0], named[1], named[3]]);
    }

    #[test]
    fn it_behaves_as_a_map_and_a_copy_is_left_as_it_was() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut map, mut model) = (SlotMap::default(), BTreeMap::new());
        for _ in 0..200 {
            let (earlier, earlier_model) = (map.clone(), model.clone());
            for _ in 0..random.usize(..40) {
                let (first, count) = random.choice([(0, 600), (5000, 2), (SLOT_LIMIT - 600, 600)]).unwrap();
                let slot = SlotId(first + random.u32(..count));
                match random.u32(..3) {
                    0 => assert_eq!(map.remove(slot), model.remove(&slot)),
                    value => assert_eq!(map.insert(slot, value), model.insert(slot, value)),
                }
            }
            let from = SlotId(random.u32(..2000));
            assert!(map.iter().eq(model.iter().map(|(&slot, value)| (slot, value))));
            assert_eq!((map.len(), map.get(from)), (model.len(), model.get(&from)));
            assert!(earlier_model.iter().all(|(&slot, value)| earlier.get(slot) == Some(value)));

            let mut changed = BTreeSet::from_iter(model.keys().chain(earlier_model.keys()).copied());
            changed.retain(|slot| model.get(slot) != earlier_model.get(slot));
            assert_eq!(map.changed_since(&earlier, u32::eq), Vec::from_iter(changed));
        }
    }

    #[test]
    fn a_slot_beyond_the_last_is_not_decoded() {
        let bytes = postcard::to_stdvec(&vec![(SlotId(SLOT_LIMIT), 1_u8)]).unwrap();
        assert!(postcard::from_bytes::<SlotMap<u8>>(&bytes).is_err());
    }
}
