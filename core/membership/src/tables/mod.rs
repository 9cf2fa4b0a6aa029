//! The state's larger tables. Each has private fields, keeps its own indexes and digest up to date, and checks its own
//! invariants.

mod disks;
mod doubts;
mod drive_map;
mod labels;
mod layers;
mod members;
mod open_move;
mod outcomes;
mod rows;
mod short_epoch;
mod slot_map;
mod slot_set;
mod slots;
mod stand_ins;
mod unheld;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

pub(crate) use disks::Disks;
pub(crate) use layers::{LayerRecord, Layers};
pub(crate) use members::Members;
pub(crate) use outcomes::{Outcomes, Product, Record};
pub(crate) use slots::{SlotRecord, Slots};
use xxhash_rust::xxh3::xxh3_64;

/// One row's share of a digest. Shares are summed, so a change costs the same however many rows there are.
fn share<const N: usize>(fields: [u64; N]) -> paddock_types::Digest {
    paddock_types::Digest::from_bits(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()).into())
}

/// The keys that were added, changed or removed. This skips what the maps share.
pub(crate) fn changed_keys<K: Clone + Ord, V: PartialEq>(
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
