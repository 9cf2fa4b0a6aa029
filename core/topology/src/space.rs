//! Estimates from the heartbeats whether drives have space for more slots.
//!
//! Nobody knows the size of each slot. Hashing makes a pool's slots alike, so their mean will do. The balancer holds
//! moves back by this estimate, and `paddock status` explains that by the same one. Where it errs, the incoming
//! replica's store stops the fill, and the drive reports the slot as oversized.

use std::collections::BTreeMap;

use paddock_placement::PoolId;
use paddock_types::{DriveId, NodeId, ReserveAccess, SlotId};

use crate::{Reports, StoreReport, Topology, store_of};

pub struct SpaceEstimate<'a> {
    state: &'a Topology,
    reports: &'a Reports,
    pools: BTreeMap<PoolId, Sums>,
}

/// Over the drives of one pool.
#[derive(Default)]
struct Sums {
    /// Of those that have all their data.
    used_bytes: u128,
    copies: u128,
    /// Of all.
    seats: u128,
    usable_bytes: u128,
    has_unheard_target: bool,
}

impl<'a> SpaceEstimate<'a> {
    pub fn of(state: &'a Topology, reports: &'a Reports) -> Self {
        let mut pools = BTreeMap::<_, Sums>::new();
        for (drive, record) in state.drives() {
            let (sums, seats) = (pools.entry(state.pool_of(drive)).or_default(), state.slot_count(drive));
            sums.seats += u128::from(seats);
            let Some(store) = store_of(reports, drive) else {
                sums.has_unheard_target |= state.is_target(drive);
                continue;
            };
            // A drive that has lost its data has less data than its slots contain, and would lower the mean.
            if record.state.is_present() && !state.has_lost_data_on(drive) {
                sums.used_bytes += u128::from(store.used_bytes);
                sums.copies += u128::from(seats);
            }
            sums.usable_bytes += if state.is_target(drive) { u128::from(usable_bytes(store)) } else { 0 };
        }
        Self { state, reports, pools }
    }

    /// The mean size of one copy of a slot.
    pub fn slot_bytes(&self, pool: PoolId) -> u64 {
        let mean = self.pools.get(&pool).and_then(|sums| sums.used_bytes.checked_div(sums.copies));
        mean.unwrap_or(0).try_into().unwrap_or(u64::MAX)
    }

    /// Whether the pool's drives in service could not hold three copies of everything. Filling them up would only
    /// add an outage to the loss of a copy, so the slots of drives out of service stay where they are.
    pub fn is_overcommitted(&self, pool: PoolId) -> bool {
        self.pools.get(&pool).is_some_and(|sums| {
            !sums.has_unheard_target && u128::from(self.slot_bytes(pool)) * sums.seats > sums.usable_bytes
        })
    }

    /// How many more slots fit on the drive. `None` until it has been heard.
    pub fn free_slots_on(&self, drive: DriveId) -> Option<usize> {
        let store = store_of(self.reports, drive)?;
        if store.oversized_slot.is_some()
            || store
                .utilization
                .limits()
                .iter()
                .any(|&(_, percent)| u64::from(percent) > ReserveAccess::MAX_MOVE_PERCENT)
        {
            return Some(0);
        }
        let slot_bytes = self.slot_bytes(self.state.pool_of(drive));
        let slots = usable_bytes(store).saturating_sub(store.used_bytes) / slot_bytes.max(1);
        Some(slots.try_into().unwrap_or(usize::MAX))
    }

    /// How full the drive would be with so many more slots, in whole percent. `None` until it has been heard.
    pub fn percent_with(&self, drive: DriveId, slots: usize) -> Option<u128> {
        let store = store_of(self.reports, drive)?;
        let slot_bytes = self.slot_bytes(self.state.pool_of(drive));
        let bytes = u128::from(store.used_bytes) + u128::from(slot_bytes) * slots as u128;
        (bytes * 100).checked_div(store.capacity_bytes.into())
    }

    /// How many seats the node's drives have yet to take over from its others, as far as they fit.
    pub fn owed_seats(&self, node: NodeId) -> impl Iterator<Item = (DriveId, usize)> {
        self.state.spare_seats(node).into_iter().filter_map(|(drive, spare)| {
            let owed = usize::try_from(-spare).ok()?.min(self.free_slots_on(drive).unwrap_or(usize::MAX));
            (owed > 0).then_some((drive, owed))
        })
    }

    /// Whether the drive reports that this slot did not fit.
    pub fn is_oversized(&self, slot: SlotId, drive: DriveId) -> bool {
        store_of(self.reports, drive).is_some_and(|store| store.oversized_slot == Some(slot))
    }

    /// Whether the outgoing replica's copies must stay where they are.
    pub fn must_keep_slots(&self, outgoing_replica: DriveId) -> bool {
        !self.state.is_target(outgoing_replica) && self.is_overcommitted(self.state.pool_of(outgoing_replica))
    }
}

fn usable_bytes(store: StoreReport) -> u64 {
    store.capacity_bytes / 100 * ReserveAccess::MAX_MOVE_PERCENT
}
