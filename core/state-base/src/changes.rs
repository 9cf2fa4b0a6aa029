//! What differs between two versions of a table.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

/// The keys that were added, changed or removed. This skips what the maps share.
pub fn changed_keys<K: Clone + Ord, V: PartialEq>(
    earlier: &OrdMap<K, V>,
    later: &OrdMap<K, V>,
) -> impl Iterator<Item = K> {
    earlier.diff(later).map(
        |(DiffItem::Add(key, _) | DiffItem::Update { new: (key, _), .. } | DiffItem::Remove(key, _))| {
            key.clone()
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A key that the library's shortcut missed would leave a disk without its job.
    #[test]
    fn every_change_is_found_however_much_two_maps_share() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut map = OrdMap::<u32, u32>::from_iter((0..3000_u32).map(|key| (key, 0_u32)));
        for round in 1..2000 {
            let (earlier, mut touched) = (map.clone(), std::collections::BTreeSet::new());
            for _ in 0..random.usize(..40) {
                let key = random.u32(..4000);
                touched.insert(key);
                _ = if random.bool() { map.insert(key, round) } else { map.remove(&key) };
            }
            touched.retain(|key| earlier.get(key) != map.get(key));
            assert!(changed_keys(&earlier, &map).eq(touched));
        }
    }
}
