//! How much guests can still write, and how much they have been promised.

use std::collections::BTreeMap;

use paddock_membership::{Reports, State, store_of};

/// Both are for one copy. An absent drive counts as it was last heard, so neither changes during a reboot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// New data spreads like the old. So this is what fits before the fullest drive is full.
    pub writable_bytes: u64,
    /// The sum of the disks' sizes.
    pub provisioned_bytes: u64,
}

impl Space {
    pub fn of(state: &State, reports: &Reports) -> Self {
        let (mut zones, mut stores) = (BTreeMap::<&str, u128>::new(), Vec::new());
        for (drive, record) in state.drives().filter(|&(drive, _)| state.is_target(drive)) {
            let store = store_of(reports, drive);
            let (host, bytes) =
                (state.host_of(drive), store.map_or(record.info.size_bytes, |it| it.capacity_bytes));
            *zones.entry(if host.zone.is_empty() { &host.name } else { &host.zone }).or_default() +=
                u128::from(bytes);
            stores.extend(store);
        }
        let usable = room_for_three_copies(zones.into_values().collect());
        let left = stores.iter().map(|store| {
            usable * u128::from(store.capacity_bytes.saturating_sub(store.used_bytes))
                / u128::from(store.capacity_bytes.max(1))
        });
        let disks = state.disks().filter(|disk| !disk.is_removed());
        Self {
            writable_bytes: left.min().unwrap_or(usable).try_into().unwrap_or(u64::MAX),
            provisioned_bytes: disks.fold(0, |sum, disk| sum.saturating_add(disk.size)),
        }
    }
}

/// No zone holds two copies. So two lie outside the largest zone, and one outside the largest two.
fn room_for_three_copies(mut zones: Vec<u128>) -> u128 {
    zones.sort_unstable_by(|a, b| b.cmp(a));
    let beyond = |largest| zones.iter().skip(largest).sum::<u128>();
    (beyond(0) / 3).min(beyond(1) / 2).min(beyond(2)).min(u64::MAX.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_s_space_counts_only_as_far_as_other_zones_can_hold_the_other_copies() {
        for (zones, room) in
            [(vec![9, 9, 9, 9], 12), (vec![90, 10, 10, 10], 15), (vec![90, 5, 90], 5), (vec![9, 9], 0)]
        {
            assert_eq!(room_for_three_copies(zones), room);
        }
    }
}
