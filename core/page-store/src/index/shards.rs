//! A sorted map that takes less memory than its items would: a tree of short, flat [`Rows`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::iter;
use std::marker::PhantomData;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{Range, RangeBounds};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::change::Image;
use super::rows::{Fields, Row, RowKey, Rows, from_row, to_key, to_row};

const MAX_SHARD_ROWS: usize = 256;
/// A shard with fewer joins a neighbour.
const MIN_SHARD_ROWS: usize = 64;

#[derive(Debug)]
pub(crate) struct Shards<K: Copy, V: Copy> {
    /// Each under its first key, so none is empty.
    shards: BTreeMap<RowKey, Rows>,
    len: usize,
    /// The last key that was looked up, and its value. One operation asks for the same several times.
    latest: Cell<Option<(K, Option<V>)>>,
}

/// An [`Image`] whose items stay packed, so that they go from memory to the journal and back as they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PackedImage<K, V> {
    pub(crate) from: K,
    pub(crate) to: Option<K>,
    pieces: Vec<Rows>,
    items: PhantomData<V>,
}

impl<K: Fields<3>, V: Fields<4>> From<Image<K, V>> for PackedImage<K, V> {
    fn from(Image { from, to, items }: Image<K, V>) -> Self {
        Self {
            from,
            to,
            pieces: pack_evenly(&Vec::from_iter(items.iter().map(to_row))).collect(),
            items: PhantomData,
        }
    }
}

impl<K: Fields<3>, V: Fields<4>> PackedImage<K, V> {
    pub(crate) fn items(&self) -> impl Iterator<Item = (K, V)> {
        self.rows().map(from_row)
    }

    /// Whether its range has any keys, and its items ascend within it and pass the check.
    pub(crate) fn is_valid(&self, is_item: impl Fn(K, V) -> bool) -> bool {
        let (keys, mut last) = ((Included(to_key(self.from)), self.end()), None);
        let is_sound = |row: Row| {
            let ((key, value), stored) = (from_row(row), (row[0], row[1], row[2]));
            last.replace(stored) < Some(stored) && stored == to_key(key) && is_item(key, value)
        };
        let is_inside = |rows: &Rows| [0, rows.len() - 1].iter().all(|&at| keys.contains(&rows.key(at)));
        keys.contains(&to_key(self.from))
            && self.pieces.iter().all(|rows| rows.len() > 0 && is_inside(rows))
            && self.rows().all(is_sound)
    }

    pub(crate) fn clear_field(&mut self, field: usize) {
        self.pieces.iter_mut().for_each(|rows| rows.clear_field(field));
    }

    fn end(&self) -> Bound<RowKey> {
        self.to.map_or(Unbounded, |to| Excluded(to_key(to)))
    }

    fn rows(&self) -> impl Iterator<Item = Row> {
        self.pieces.iter().flat_map(|rows| rows.range(0..rows.len()))
    }
}

impl<K: Copy, V: Copy> Default for Shards<K, V> {
    fn default() -> Self {
        Self { shards: BTreeMap::new(), len: 0, latest: Cell::new(None) }
    }
}

impl<K: Fields<3> + Eq, V: Fields<4>> Shards<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, key: K) -> Option<V> {
        if let Some((_, value)) = self.latest.get().filter(|&(latest, _)| latest == key) {
            return value;
        }
        let value = self.floor(key).filter(|&(found, _)| found == key).map(|(_, value)| value);
        self.latest.set(Some((key, value)));
        value
    }

    /// The last item whose key is at most this one.
    pub(crate) fn floor(&self, key: K) -> Option<(K, V)> {
        self.last(..=to_key(key))
    }

    /// The last item whose key is below this one.
    pub(crate) fn before(&self, key: K) -> Option<(K, V)> {
        self.last(..to_key(key))
    }

    /// The items from this key on.
    pub(crate) fn from(&self, key: K) -> impl Iterator<Item = (K, V)> {
        self.places_from(to_key(key)).flat_map(|(rows, places)| rows.range(places)).map(from_row)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.splice(to_key(key), Included(to_key(key)), &[to_row(&(key, value))]).pop().map(|it| it.1)
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        self.splice(to_key(key), Included(to_key(key)), &[]).pop().map(|it| it.1)
    }

    /// An image of up to this many items, and at least one.
    pub(crate) fn image(&self, from: K, mut count: usize) -> PackedImage<K, V> {
        let mut image = PackedImage { from, to: None, pieces: Vec::new(), items: PhantomData };
        for (rows, places) in self.places_from(to_key(from)).filter(|(_, places)| !places.is_empty()) {
            let end = places.end.min(places.start + count);
            image.pieces.extend((count > 0).then(|| rows.slice(places.start..end)));
            count -= end - places.start;
            if end < places.end {
                image.to = Some(K::from_fields(rows.key(end).into()));
                break;
            }
        }
        image
    }

    /// Puts the image's items in the place of those in its range, and returns the latter.
    pub(crate) fn replace(&mut self, image: &PackedImage<K, V>) -> SmallVec<[(K, V); 1]> {
        let (start, count) = (to_key(image.from), image.pieces.iter().map(Rows::len).sum::<usize>());
        let is_apart = || {
            let before = self.shards.range((Unbounded, image.end())).next_back();
            before.is_none_or(|(_, rows)| rows.key(rows.len() - 1) < start)
        };
        // During a start, nearly every image comes to an empty range.
        if count >= MIN_SHARD_ROWS * image.pieces.len() && is_apart() {
            self.shards.extend(image.pieces.iter().map(|rows| (rows.key(0), rows.clone())));
            self.len += count;
            self.latest.set(None);
            return SmallVec::new();
        }
        self.splice(start, image.end(), &SmallVec::<[_; 2]>::from_iter(image.rows()))
    }

    /// The rows from this key on, shard by shard.
    fn places_from(&self, key: RowKey) -> impl Iterator<Item = (&Rows, Range<usize>)> {
        let first = self.shards.range(..=key).next_back();
        let first = first.map(|(_, rows)| (rows, rows.partition_point(|it| it < key)..rows.len()));
        let rest = iter::once(key).flat_map(|key| self.shards.range((Excluded(key), Unbounded)));
        first.into_iter().chain(rest.map(|(_, rows)| (rows, 0..rows.len())))
    }

    fn last(&self, keys: impl RangeBounds<RowKey> + Copy) -> Option<(K, V)> {
        let (_, rows) = self.shards.range(keys).next_back()?;
        Some(from_row(rows.row(rows.partition_point(|key| keys.contains(&key)) - 1)))
    }

    fn splice(&mut self, start: RowKey, end: Bound<RowKey>, new: &[Row]) -> SmallVec<[(K, V); 1]> {
        let among = |rows: &Rows| {
            let first = rows.partition_point(|key| key < start);
            first
                ..(first..rows.len())
                    .find(|&at| !(Unbounded, end).contains(&rows.key(at)))
                    .unwrap_or(rows.len())
        };
        self.latest.set(None);
        let mut old = SmallVec::new();
        if let Some((&first, rows)) = self.shards.range_mut((Unbounded, end)).next_back()
            && first <= start
        {
            // Most changes stay within one shard, its columns and its first key.
            let places = among(rows);
            let len = rows.len() + new.len() - places.len();
            if (first < start || new.first().is_some_and(|row| (row[0], row[1], row[2]) == first))
                && (MIN_SHARD_ROWS.min(rows.len())..=MAX_SHARD_ROWS).contains(&len)
                && new.iter().all(|row| rows.fits(row))
            {
                old.extend(rows.range(places.clone()).map(from_row));
                rows.splice(places, new);
                self.len = self.len + new.len() - old.len();
                return old;
            }
        }
        let first = self.shards.range(..=start).next_back().map_or(start, |(&first, _)| first);
        let (mut before, mut after) = (Vec::new(), Vec::new());
        for (_, rows) in self.shards.extract_if((Included(first), end), |_, _| true) {
            let places = among(&rows);
            before.extend(rows.range(0..places.start));
            after.extend(rows.range(places.end..rows.len()));
            old.extend(rows.range(places).map(from_row));
        }
        let mut rows = [&before, new, &after].concat();
        if (1..MIN_SHARD_ROWS).contains(&rows.len())
            && let Some((&key, _)) = self.shards.range(first..).next().or(self.shards.last_key_value())
        {
            let neighbour = self.shards.remove(&key).expect("it has just been found");
            rows.extend(neighbour.range(0..neighbour.len()));
            rows.sort();
        }
        self.shards.extend(pack_evenly(&rows).map(|rows| (rows.key(0), rows)));
        self.len = self.len + new.len() - old.len();
        old
    }
}

fn pack_evenly(rows: &[Row]) -> impl Iterator<Item = Rows> {
    rows.chunks(rows.len().div_ceil(rows.len().div_ceil(MAX_SHARD_ROWS).max(1)).max(1)).map(Rows::pack)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;

    use super::*;

    /// Spreads the number over fields, so that columns have to widen.
    impl<const N: usize> Fields<N> for u32 {
        fn to_fields(self) -> [u64; N] {
            let number = u64::from(self);
            std::array::from_fn(|field| [number / 700, number % 700, number << 45, 7][field])
        }

        fn from_fields(fields: [u64; N]) -> Self {
            let number = (fields[0] * 700 + fields[1]).try_into().unwrap();
            assert_eq!(fields, Self::to_fields(number));
            number
        }
    }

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
                        let to = random.bool().then(|| random.u32(key + 1..=keys));
                        let range = key..to.unwrap_or(keys);
                        let new =
                            Vec::from_iter(range.clone().filter(|_| random.bool()).map(|it| (it, value)));
                        let old = Vec::from_iter(model.extract_if(range, |_, _| true));
                        model.extend(new.iter().copied());
                        assert_eq!(shards.replace(&Image { from: key, to, items: new }.into()).to_vec(), old);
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
            let (mut copy, mut next) = (Shards::default(), Some(0));
            while let Some(from) = next {
                let image = postcard::to_stdvec(&shards.image(from, random.usize(1..700))).unwrap();
                let image: PackedImage<u32, u32> = postcard::from_bytes(&image).unwrap();
                assert!(image.is_valid(|_, _| true) && copy.replace(&image).is_empty());
                next = image.to;
            }
            assert!(copy.len() == model.len() && copy.from(0).eq(model));
            assert!(
                shards.shards.len() <= 1 + shards.len() / MIN_SHARD_ROWS,
                "{} shards",
                shards.shards.len()
            );
        }
    }
}
