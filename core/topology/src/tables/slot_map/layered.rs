//! A [`SlotMap`] for a table that is too large to copy for each entry.
//!
//! Slots are hashes, so a few hundred changes touch most pages. They therefore go to a second, small map. A page of the
//! large one is copied only when enough of them have gathered for it.

use std::array;
use std::sync::Arc;

use paddock_types::SlotId;

use super::{PAGE_WORDS, Page, SlotMap, capacity_for, find, page_of, slots_in};

/// How many changes may gather for one page.
const MAX_RECENT: usize = 64;

#[derive(Clone, Debug)]
pub(in crate::tables) struct Layered<T: Copy + Eq> {
    settled: SlotMap<T>,
    /// These take precedence.
    recent: SlotMap<T>,
    len: usize,
}

impl<T: Copy + Eq> Layered<T> {
    pub(in crate::tables) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(in crate::tables) fn get(&self, slot: SlotId) -> Option<&T> {
        self.recent.get(slot).or_else(|| self.settled.get(slot))
    }

    pub(in crate::tables) fn get_mut(&mut self, slot: SlotId) -> Option<&mut T> {
        self.insert(slot, *self.get(slot)?);
        self.recent.get_mut(slot)
    }

    pub(in crate::tables) fn insert(&mut self, slot: SlotId, value: T) {
        self.len += usize::from(self.get(slot).is_none());
        if self.recent.page(page_of(slot)).is_some_and(|page| page.count() >= MAX_RECENT) {
            self.settle(slot);
        }
        self.recent.insert(slot, value);
    }

    pub(in crate::tables) fn remove(&mut self, slot: SlotId) {
        self.len -= usize::from(self.recent.remove(slot).or(self.settled.remove(slot)).is_some());
    }

    /// As [`SlotMap::change_each`].
    pub(in crate::tables) fn change_each(
        &mut self,
        slots: &[SlotId],
        mut change: impl FnMut(&mut T) -> bool,
    ) -> Vec<SlotId> {
        let mut others = Vec::new();
        for slots in slots.chunk_by(|&a, &b| page_of(a) == page_of(b)) {
            // A few disks with so many slots in one page would have it copied anyway.
            if slots.len() > MAX_RECENT / 8 {
                self.settle(slots[0]);
                others.extend(self.settled.change_each(slots, &mut change));
            } else {
                others.extend(slots.iter().filter(|&&slot| !self.get_mut(slot).is_some_and(&mut change)));
            }
        }
        others
    }

    pub(in crate::tables) fn iter(&self) -> impl Iterator<Item = (SlotId, &T)> {
        self.starting_at(SlotId(0))
    }

    pub(in crate::tables) fn starting_at(&self, first: SlotId) -> impl Iterator<Item = (SlotId, &T)> {
        let numbers = page_of(first)..self.settled.page_count().max(self.recent.page_count());
        let pages = numbers.filter(|&it| self.recent.page(it).or(self.settled.page(it)).is_some());
        let slots = pages.flat_map(|number| slots_in(self.used(number), number));
        slots.filter(move |&slot| slot >= first).filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// In order. See [`SlotMap::filter`].
    pub(in crate::tables) fn slots_where(&self, is_wanted: impl Fn(&T) -> bool + Copy) -> Vec<SlotId> {
        let settled = self.settled.filter(is_wanted).filter(|&(slot, _)| self.recent.get(slot).is_none());
        let mut slots = Vec::from_iter(settled.chain(self.recent.filter(is_wanted)).map(|(slot, _)| slot));
        slots.sort();
        slots
    }

    /// As [`SlotMap::changed_since`].
    pub(in crate::tables) fn changed_since(
        &self,
        earlier: &Self,
        alike: impl Fn(&T, &T) -> bool + Copy,
    ) -> Vec<SlotId> {
        let mut slots = self.settled.changed_since(&earlier.settled, alike);
        slots.extend(self.recent.changed_since(&earlier.recent, alike));
        slots.sort();
        slots.dedup();
        slots.retain(|&slot| self.get(slot).zip(earlier.get(slot)).is_none_or(|(a, b)| !alike(a, b)));
        slots
    }

    fn used(&self, number: usize) -> [u64; PAGE_WORDS] {
        let [a, b] =
            [&self.settled, &self.recent].map(|map| map.page(number).map_or([0; _], |page| page.used));
        array::from_fn(|word| a[word] | b[word])
    }

    /// Moves the recent values of this slot's page to the large map.
    fn settle(&mut self, slot: SlotId) {
        let number = page_of(slot);
        let Some(recent) = self.recent.page(number).map(Page::count) else { return };
        let used = self.used(number);
        if self.settled.page(number).is_some_and(|page| page.used == used) {
            return self.overwrite_settled(slot);
        }
        let mut values = Vec::from_iter(slots_in(used, number).filter_map(|slot| self.get(slot)).copied());
        self.settled.len += values.len() - self.settled.page(number).map_or(0, Page::count);
        values.resize(capacity_for(values.len()), values[0]);
        let ones = |bits: &u64| u16::try_from(bits.count_ones()).expect("a word has 64 bits");
        let before = array::from_fn(|word| used[..word].iter().map(ones).sum());
        *self.settled.page_mut(slot) = Some(Page { used, before, values: Arc::from(values) });
        *self.recent.page_mut(slot) = None;
        self.recent.len -= recent;
    }

    /// The same, if all those slots are in the large map already.
    fn overwrite_settled(&mut self, slot: SlotId) {
        let recent = self.recent.page_mut(slot).take().expect("the page has recent values");
        let Page { used, before, values } = self.settled.page_mut(slot).as_mut().expect("it has those slots");
        let values = Arc::make_mut(values);
        for (slot, &value) in slots_in(recent.used, page_of(slot)).zip(&recent.values[..]) {
            values[find(used, before, slot).expect("it has that slot")] = value;
        }
        self.recent.len -= recent.count();
    }
}

impl<T: Copy + Eq> From<SlotMap<T>> for Layered<T> {
    fn from(settled: SlotMap<T>) -> Self {
        Self { len: settled.len(), settled, recent: SlotMap::default() }
    }
}

impl<T: Copy + Eq> Default for Layered<T> {
    fn default() -> Self {
        SlotMap::default().into()
    }
}

impl<T: Copy + Eq> PartialEq for Layered<T> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.changed_since(other, T::eq).is_empty()
    }
}

impl<T: Copy + Eq> Eq for Layered<T> {}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn it_behaves_as_a_map_whichever_layer_has_a_value() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut map, mut model) = (Layered::default(), BTreeMap::new());
        let flip = |value: &mut u32| {
            *value ^= 1;
            true
        };
        for _ in 0..300 {
            let (earlier, earlier_model) = (map.clone(), model.clone());
            for slot in Vec::from_iter((0..random.usize(..60)).map(|_| SlotId(random.u32(..1100)))) {
                match random.u32(..4) {
                    0 => _ = (map.remove(slot), model.remove(&slot)),
                    value => _ = (map.insert(slot, value), model.insert(slot, value)),
                }
            }
            let named = BTreeSet::from_iter((0..random.usize(..16)).map(|_| SlotId(random.u32(..1100))));
            let absent = named.iter().copied().filter(|slot| !model.get_mut(slot).is_some_and(flip));
            assert!(absent.eq(map.change_each(&Vec::from_iter(named.clone()), flip)));

            let from = SlotId(random.u32(..1100));
            assert!(map.starting_at(from).eq(model.range(from..).map(|(&slot, value)| (slot, value))));
            assert!(earlier.iter().eq(earlier_model.iter().map(|(&slot, value)| (slot, value))));
            assert_eq!(map.len(), model.len());
            assert!(model.keys().filter(|slot| model[slot] == 2).eq(&map.slots_where(|&value| value == 2)));
            let mut changed = BTreeSet::from_iter(model.keys().chain(earlier_model.keys()).copied());
            changed.retain(|slot| model.get(slot) != earlier_model.get(slot));
            assert_eq!(map.changed_since(&earlier, u32::eq), Vec::from_iter(changed));
        }
    }
}
