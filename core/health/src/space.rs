//! How much guests can still write in one pool, and how much they have been promised.

use std::collections::BTreeMap;

use paddock_membership::words::natural;
use paddock_membership::{Drive, PoolId, Reports, State, store_of};
use paddock_types::DriveId;

/// A zone whose fullest drive is this many points above every drive of some other zone limits the writes.
const UNEVEN_PERCENT: u8 = 10;

/// The sums are for one copy. An absent drive counts as it was last heard, so nothing changes during a reboot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// New data spreads like the old. So this is what fits before the fullest drive is full.
    pub writable_bytes: u64,
    /// The sum of the disks' sizes.
    pub provisioned_bytes: u64,
    /// In order of name.
    pub zones: Vec<Zone>,
}

/// The drives of one zone that are meant to hold data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Zone {
    pub name: String,
    pub capacity_bytes: u64,
    /// What the other zones can hold two more copies of.
    pub usable_bytes: u64,
    pub used_bytes: u64,
    pub fullest_percent: u8,
    pub limits_writes: bool,
}

impl Space {
    pub fn of(state: &State, reports: &Reports, pool: PoolId) -> Self {
        let mut zones = zones_of(state, reports, pool);
        let room = room_in(&zones);
        let stores = targets_in(state, pool);
        let left = stores.filter_map(|(drive, _)| store_of(reports, drive)).map(|store| {
            u128::from(room) * u128::from(store.capacity_bytes.saturating_sub(store.used_bytes))
                / u128::from(store.capacity_bytes.max(1))
        });
        judge(&mut zones, room);
        let disks = state.disks().filter(|disk| disk.pool == pool && !disk.is_removed());
        Self {
            writable_bytes: left
                .min()
                .map_or(room, |left| left.try_into().expect("it is a part of the room")),
            provisioned_bytes: disks.fold(0, |sum, disk| sum.saturating_add(disk.size)),
            zones,
        }
    }

    /// How much data the drives of all pools could hold, if they were empty.
    pub(crate) fn room(state: &State, reports: &Reports) -> u64 {
        state.pools().map(|(pool, _)| room_in(&zones_of(state, reports, pool))).fold(0, u64::saturating_add)
    }
}

fn targets_in(state: &State, pool: PoolId) -> impl Iterator<Item = (DriveId, &Drive)> {
    state
        .members_in(pool)
        .flat_map(|(node, _)| state.drives_of(node))
        .filter(|&(drive, _)| state.is_target(drive))
}

fn zones_of(state: &State, reports: &Reports, pool: PoolId) -> Vec<Zone> {
    let mut zones = BTreeMap::<&str, Zone>::new();
    for (drive, record) in targets_in(state, pool) {
        let host = state.host_of(drive);
        let zone = zones.entry(if host.zone.is_empty() { &host.name } else { &host.zone }).or_default();
        let (capacity, used) = store_of(reports, drive)
            .map_or((record.info.size_bytes, 0), |it| (it.capacity_bytes, it.used_bytes));
        zone.capacity_bytes = zone.capacity_bytes.saturating_add(capacity);
        zone.used_bytes = zone.used_bytes.saturating_add(used);
        let percent = u128::from(used.min(capacity)) * 100 / u128::from(capacity.max(1));
        zone.fullest_percent = zone.fullest_percent.max(percent.try_into().expect("it is at most 100"));
    }
    let mut zones = Vec::from_iter(zones.into_iter().map(|(name, zone)| Zone { name: name.into(), ..zone }));
    zones.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
    zones
}

fn room_in(zones: &[Zone]) -> u64 {
    let room = room_for_three_copies(zones.iter().map(|it| it.capacity_bytes.into()).collect());
    room.try_into().expect("it is bounded")
}

/// Beside a zone that cannot be filled, all that can be are the limit. Otherwise the fullest drive's zone may be.
fn judge(zones: &mut [Zone], room: u64) {
    // Drives of one nominal size differ a little.
    let is_oversized = |zone: &Zone| zone.capacity_bytes > room.saturating_add(room / 20);
    let has_oversized = room > 0 && zones.iter().any(is_oversized);
    let percents = || zones.iter().map(|it| it.fullest_percent);
    let (least, most) = (percents().min().unwrap_or_default(), percents().max().unwrap_or_default());
    for zone in zones {
        zone.usable_bytes = zone.capacity_bytes.min(room);
        zone.limits_writes = if has_oversized {
            !is_oversized(zone)
        } else {
            zone.fullest_percent == most && most - least >= UNEVEN_PERCENT
        };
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
    fn the_small_zones_limit_writes_or_else_one_that_is_much_fuller_than_another() {
        for (figures, limiting) in [
            (&[(100, 50), (101, 52), (100, 55)][..], &[][..]),
            (&[(200, 25), (100, 50), (100, 50)], &[1, 2]),
            (&[(200, 25), (200, 25), (100, 50)], &[2]),
            (&[(120, 50), (100, 50), (100, 50), (100, 50)], &[]),
            (&[(100, 50), (100, 80), (100, 50), (100, 55)], &[1]),
            (&[(100, 0), (100, 0)], &[]),
        ] {
            let zone = |&(capacity_bytes, fullest_percent)| Zone {
                capacity_bytes,
                fullest_percent,
                ..Zone::default()
            };
            let mut zones = Vec::from_iter(figures.iter().map(zone));
            let room = room_in(&zones);
            judge(&mut zones, room);
            assert_eq!(
                Vec::from_iter((0..zones.len()).filter(|&it| zones[it].limits_writes)),
                limiting,
                "{figures:?}"
            );
        }
    }

    #[test]
    fn a_zone_s_space_counts_only_as_far_as_other_zones_can_hold_the_other_copies() {
        for (zones, room) in
            [(vec![9, 9, 9, 9], 12), (vec![90, 10, 10, 10], 15), (vec![90, 5, 90], 5), (vec![9, 9], 0)]
        {
            assert_eq!(room_for_three_copies(zones), room);
        }
    }
}
