//! A sorted map that takes hardly more memory than its items: a list of short, flat arrays.

use std::ops::Range;

const MAX_SHARD_ITEMS: usize = 256;
/// A shard grows by this many items at a time.
const SPARE_ITEMS: usize = 8;

#[derive(Debug)]
pub(crate) struct Shards<K, V> {
    /// None is empty.
    shards: Vec<Vec<(K, V)>>,
    len: usize,
}

/// A shard, and an offset in it that may be its length.
type Place = (usize, usize);

impl<K, V> Default for Shards<K, V> {
    fn default() -> Self {
        Self { shards: Vec::new(), len: 0 }
    }
}

impl<K: Copy + Ord, V: Copy> Shards<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, key: K) -> Option<V> {
        self.floor(key).filter(|&(found, _)| found == key).map(|(_, value)| value)
    }

    pub(crate) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let (shard, at) = self.place(|it| it <= key);
        let (found, value) = self.shards.get_mut(shard)?.get_mut(at.checked_sub(1)?)?;
        (*found == key).then_some(value)
    }

    /// The last item whose key is at most this one.
    pub(crate) fn floor(&self, key: K) -> Option<(K, V)> {
        self.item_before(self.place(|it| it <= key))
    }

    /// The last item whose key is below this one.
    pub(crate) fn before(&self, key: K) -> Option<(K, V)> {
        self.item_before(self.place(|it| it < key))
    }

    /// The items from this key on.
    pub(crate) fn from(&self, key: K) -> impl Iterator<Item = (K, V)> + '_ {
        let (shard, at) = self.place(|it| it < key);
        let (first, rest) = self.shards[shard..].split_first().map_or((&[][..], &[][..]), |(a, b)| (a, b));
        first[at..].iter().chain(rest.iter().flatten()).copied()
    }

    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(old) = self.get_mut(key) {
            return Some(std::mem::replace(old, value));
        }
        let place @ (shard, at) = self.place(|it| it < key);
        match self.shards.get_mut(shard).filter(|items| items.len() < MAX_SHARD_ITEMS) {
            Some(items) => {
                items.reserve_exact(if items.len() == items.capacity() { SPARE_ITEMS } else { 0 });
                items.insert(at, (key, value));
                self.len += 1;
            }
            None => _ = self.splice(place..place, &[(key, value)]),
        }
        None
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        let (shard, end) = self.place(|it| it <= key);
        let value = self.get(key)?;
        let items = &mut self.shards[shard];
        items.remove(end - 1);
        self.len -= 1;
        if items.is_empty() {
            self.shards.remove(shard);
        } else if items.capacity() > items.len() + 2 * SPARE_ITEMS {
            items.shrink_to_fit();
        }
        Some(value)
    }

    /// Puts sorted items in the place of those from `from` up to `to`, or to the end, and returns the latter.
    pub(crate) fn replace(&mut self, from: K, to: Option<K>, items: &[(K, V)]) -> Vec<(K, V)> {
        self.splice(self.place(|it| it < from)..self.place(|it| to.is_none_or(|to| it < to)), items)
    }

    fn splice(&mut self, Range { start, end }: Range<Place>, new: &[(K, V)]) -> Vec<(K, V)> {
        let shards = start.0..self.shards.len().min(end.0 + 1);
        let tail = self.shards.get(end.0).map_or(0, |last| last.len() - end.1);
        let mut items = self.shards[shards.clone()].concat();
        let old = Vec::from_iter(items.splice(start.1..items.len() - tail, new.iter().copied()));
        let even = items.len().div_ceil(items.len().div_ceil(MAX_SHARD_ITEMS).max(1)).max(1);
        self.shards.splice(shards, items.chunks(even).map(<[_]>::to_vec));
        self.len = self.len + new.len() - old.len();
        old
    }

    /// The place after the last item that `is_before` holds for. Its offset is zero only if there is none.
    fn place(&self, is_before: impl Fn(K) -> bool) -> Place {
        let shard = self.shards.partition_point(|items| is_before(items[0].0)).saturating_sub(1);
        (shard, self.shards.get(shard).map_or(0, |items| items.partition_point(|item| is_before(item.0))))
    }

    fn item_before(&self, (shard, at): Place) -> Option<(K, V)> {
        at.checked_sub(1).map(|at| self.shards[shard][at])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;

    use super::*;

    #[test]
    fn shards_behave_as_a_sorted_map() {
        for seed in 0..40 {
            let mut random = Rng::with_seed(seed);
            let (mut shards, mut model) = (Shards::default(), BTreeMap::new());
            let keys = random.choice([4, 600, 3000]).unwrap();
            for value in 0..3000 {
                let key = random.u32(..keys);
                match random.u8(..100) {
                    0 => {
                        let to = random.bool().then(|| random.u32(key..=keys));
                        let range = key..to.unwrap_or(keys);
                        let new =
                            Vec::from_iter(range.clone().filter(|_| random.bool()).map(|it| (it, value)));
                        let old = Vec::from_iter(model.extract_if(range, |_, _| true));
                        model.extend(new.iter().copied());
                        assert_eq!(shards.replace(key, to, &new), old);
                    }
                    1..40 => assert_eq!(shards.remove(key), model.remove(&key)),
                    _ => assert_eq!(shards.insert(key, value), model.insert(key, value)),
                }
                let (key, copied) = (random.u32(..keys), |(&key, &value): (&u32, &u32)| (key, value));
                assert_eq!((shards.len(), shards.get(key)), (model.len(), model.get(&key).copied()));
                assert_eq!(shards.floor(key), model.range(..=key).next_back().map(copied));
                assert_eq!(shards.before(key), model.range(..key).next_back().map(copied));
                assert!(shards.from(key).eq(model.range(key..).map(copied)));
            }
            let memory: usize = shards.shards.iter().map(Vec::capacity).sum();
            assert!(memory <= shards.len() + shards.shards.len() * 2 * SPARE_ITEMS);
        }
    }
}
