//! Estimates from the heartbeats whether drives have space for more slots.
//!
//! Nobody knows the size of each slot. Hashing makes slots alike, so the mean will do. The balancer holds
//! moves back by this estimate, and `paddock status` explains that by the same one. Where it errs, the incoming
//! replica's store stops the fill, and the drive reports the slot as oversized.

use paddock_types::{DriveId, NodeId, ReserveAccess, SEATS, SlotId};

use crate::{Reports, StoreReport, Topology, store_of};

pub struct SpaceEstimate<'a> {
    state: &'a Topology,
    reports: &'a Reports,
    /// The mean size of one copy of a slot.
    pub slot_bytes: u64,
    /// The drives in service could not hold three copies of everything. Filling them up would only
    /// add an outage to the loss of a copy, so the slots of drives out of service stay where they are.
    pub overcommitted: bool,
}

impl<'a> SpaceEstimate<'a> {
    pub fn of(state: &'a Topology, reports: &'a Reports) -> Self {
        let (mut used, mut copies, mut usable, mut all_heard) = (0, 0, 0, true);
        for (drive, record) in state.drives() {
            let Some(store) = store_of(reports, drive) else {
                all_heard &= !state.is_target(drive);
                continue;
            };
            // A drive that has lost its data has less data than its slots contain, and would lower the mean.
            if record.state.is_present() && !state.has_lost_data_on(drive) {
                used += u128::from(store.used_bytes);
                copies += u128::from(state.slot_count(drive));
            }
            usable += if state.is_target(drive) { u128::from(usable_bytes(store)) } else { 0 };
        }
        let slot_bytes = used.checked_div(copies).unwrap_or(0);
        let overcommitted = all_heard && slot_bytes * (SEATS * state.slots.count()) as u128 > usable;
        Self { state, reports, slot_bytes: slot_bytes.try_into().unwrap_or(u64::MAX), overcommitted }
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
        let slots = usable_bytes(store).saturating_sub(store.used_bytes) / self.slot_bytes.max(1);
        Some(slots.try_into().unwrap_or(usize::MAX))
    }

    /// How full the drive would be with so many more slots, in whole percent. `None` until it has been heard.
    pub fn percent_with(&self, drive: DriveId, slots: usize) -> Option<u128> {
        let store = store_of(self.reports, drive)?;
        let bytes = u128::from(store.used_bytes) + u128::from(self.slot_bytes) * slots as u128;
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
        self.overcommitted && !self.state.is_target(outgoing_replica)
    }
}

fn usable_bytes(store: StoreReport) -> u64 {
    store.capacity_bytes / 100 * ReserveAccess::MAX_MOVE_PERCENT
}
