//! A copy-on-write map by drive, for the tables that are read for each slot or request.
//!
//! A node's id is a hash, so its first bits spread the drives evenly over a few buckets, in order. A lookup searches
//! one bucket, and a change copies one.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use paddock_types::{DriveId, NodeId};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const BUCKETS: usize = 128;

/// In order of drive. One that would be empty is absent.
type Bucket<T> = Option<Arc<Vec<(DriveId, T)>>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct DriveMap<T: Eq> {
    buckets: Arc<[Bucket<T>; BUCKETS]>,
    len: usize,
}

/// Gives an iterator its length.
struct Counted<I>(I, usize);

impl<T: Eq> Default for DriveMap<T> {
    fn default() -> Self {
        Self { buckets: Arc::new([const { None }; BUCKETS]), len: 0 }
    }
}

impl<T: Clone + Eq> DriveMap<T> {
    #[inline]
    pub(super) fn get(&self, drive: DriveId) -> Option<&T> {
        if self.len == 0 {
            return None;
        }
        self.find(drive).ok().map(|index| &self.bucket(drive.host())[index].1)
    }

    pub(super) fn get_mut(&mut self, drive: DriveId) -> Option<&mut T> {
        self.find(drive).ok().map(|index| &mut self.bucket_mut(drive)[index].1)
    }

    pub(super) fn get_or_insert_with(&mut self, drive: DriveId, new: impl FnOnce() -> T) -> &mut T {
        let index = self.find(drive).unwrap_or_else(|index| {
            self.insert(drive, new());
            index
        });
        &mut self.bucket_mut(drive)[index].1
    }

    pub(super) fn insert(&mut self, drive: DriveId, value: T) -> Option<T> {
        match self.find(drive) {
            Ok(index) => Some(std::mem::replace(&mut self.bucket_mut(drive)[index].1, value)),
            Err(index) => {
                self.bucket_mut(drive).insert(index, (drive, value));
                self.len += 1;
                None
            }
        }
    }

    pub(super) fn remove(&mut self, drive: DriveId) {
        let Ok(index) = self.find(drive) else { return };
        self.bucket_mut(drive).remove(index);
        self.len -= 1;
        Arc::make_mut(&mut self.buckets)[bucket_of(drive.host())].take_if(|bucket| bucket.is_empty());
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = (DriveId, &T)> {
        let pairs = self.buckets.iter().flatten().flat_map(|bucket| bucket.iter());
        Counted(pairs.map(|(drive, value)| (*drive, value)), self.len)
    }

    pub(super) fn drives(&self) -> impl Iterator<Item = DriveId> {
        self.iter().map(|(drive, _)| drive)
    }

    pub(super) fn of_node(&self, node: NodeId) -> impl Iterator<Item = (DriveId, &T)> {
        let bucket = self.bucket(node);
        let rest = &bucket[bucket.partition_point(|(drive, _)| drive.host() < node)..];
        rest.iter().take_while(move |(drive, _)| drive.host() == node).map(|(drive, value)| (*drive, value))
    }

    /// True only if neither has changed since one was cloned from the other.
    pub(super) fn ptr_eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.buckets, &other.buckets)
    }

    /// The drives that were added, changed or removed. One may come twice. Buckets that the maps share are skipped.
    pub(super) fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = DriveId> {
        let buckets = self.buckets.iter().zip(earlier.buckets.iter()).filter(|(now, then)| now != then);
        let pairs = buckets.flat_map(|(now, then)| [now, then]).flatten().flat_map(|bucket| bucket.iter());
        pairs.map(|&(drive, _)| drive).filter(|&drive| self.get(drive) != earlier.get(drive))
    }

    #[inline]
    fn find(&self, drive: DriveId) -> Result<usize, usize> {
        let rank = |drive: DriveId| u64::from(drive.host().0) << u16::BITS | u64::from(drive.number());
        self.bucket(drive.host()).binary_search_by_key(&rank(drive), |&(drive, _)| rank(drive))
    }

    #[inline]
    fn bucket(&self, node: NodeId) -> &[(DriveId, T)] {
        self.buckets[bucket_of(node)].as_deref().map_or(&[], Vec::as_slice)
    }

    fn bucket_mut(&mut self, drive: DriveId) -> &mut Vec<(DriveId, T)> {
        Arc::make_mut(Arc::make_mut(&mut self.buckets)[bucket_of(drive.host())].get_or_insert_default())
    }
}

#[inline]
fn bucket_of(node: NodeId) -> usize {
    (node.0 >> (u32::BITS - BUCKETS.ilog2())) as usize
}

impl<T: Clone + Eq> Index<DriveId> for DriveMap<T> {
    type Output = T;

    fn index(&self, drive: DriveId) -> &T {
        self.get(drive).expect("the drive is listed")
    }
}

impl<T: Clone + Eq> IndexMut<DriveId> for DriveMap<T> {
    fn index_mut(&mut self, drive: DriveId) -> &mut T {
        self.get_mut(drive).expect("the drive is listed")
    }
}

impl<T: Clone + Eq + Serialize> Serialize for DriveMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut pairs = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|pair| pairs.serialize_element(&pair))?;
        pairs.end()
    }
}

impl<'de, T: Clone + Eq + Deserialize<'de>> Deserialize<'de> for DriveMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (drive, value) in Vec::deserialize(deserializer)? {
            map.insert(drive, value);
        }
        Ok(map)
    }
}

impl<I: Iterator> Iterator for Counted<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.1 = self.1.checked_sub(1)?;
        self.0.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.1, Some(self.1))
    }
}

impl<I: Iterator> ExactSizeIterator for Counted<I> {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_behaves_as_a_map_and_a_copy_is_left_as_it_was() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut map, mut model) = (DriveMap::default(), BTreeMap::new());
        let listed = |map: &DriveMap<u32>| Vec::from_iter(map.iter().map(|(drive, &value)| (drive, value)));
        for round in 0..2000 {
            let (earlier, earlier_model) = (map.clone(), model.clone());
            let node = NodeId(random.u32(..3) * (u32::MAX / 3) + random.u32(..2));
            let drive = node.drive(random.u16(1..3));
            if random.bool() {
                assert_eq!(map.insert(drive, round), model.insert(drive, round));
            } else {
                map.remove(drive);
                model.remove(&drive);
            }
            assert_eq!((map.get(drive), map.iter().len()), (model.get(&drive), model.len()));
            let of_node = model.iter().filter(|(drive, _)| drive.host() == node);
            assert!(map.of_node(node).eq(of_node.map(|(&drive, value)| (drive, value))));
            assert_eq!(listed(&earlier), Vec::from_iter(earlier_model));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&map).unwrap()), Ok(map.clone()));
        }
    }
}
