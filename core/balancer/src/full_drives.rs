//! Has the slots of a drive moved away, once that has been too full to store their writes for its grace period.
//!
//! Such a drive runs, so nothing else would give those slots a third copy.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Event, ReplicaSet, Reports, SpaceEstimate, State, store_of};
use paddock_types::{DriveId, Time};

/// Each drive that is behind for lack of space, with the time at which it was first seen so.
#[derive(Clone, Debug, Default)]
pub(crate) struct FullDrives {
    since: BTreeMap<DriveId, Time>,
    not_before: Time,
}

impl FullDrives {
    /// Names one drive at a time, since each leaves fewer zones and less space. This needs no deadline, since new reports
    /// cause a poll.
    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Option<Event> {
        if now < self.not_before || !state.has(paddock_membership::DISK_SERVICE) {
            return None;
        }
        self.not_before = now + state.settings().lease;
        let full = state.drives().map(|(drive, _)| drive).filter(|&drive| {
            let store = store_of(reports, drive).filter(|_| state.is_present(drive));
            store.is_some_and(|it| it.oversized_slot.is_some() && it.slots_behind > 0)
        });
        self.since = full.map(|drive| (drive, self.since.get(&drive).copied().unwrap_or(now))).collect();
        let (&drive, _) = self.since.iter().find(|&(&drive, &since)| {
            now >= since + state.grace_of(state.host_of(drive))
                && state.is_target(drive)
                && can_be_spared(state, reports, drive)
        })?;
        Some(Event::TooFullToCatchUp { drive, rejoin_epoch: state.drive(drive)?.rejoin_epoch })
    }

    pub(crate) fn contains(&self, drive: DriveId) -> bool {
        self.since.contains_key(&drive)
    }
}

/// Whether the other drives span enough zones, and the slot that the drive names would go to one with room.
fn can_be_spared(state: &State, reports: &Reports, drive: DriveId) -> bool {
    let space = SpaceEstimate::of(state, reports);
    let pool = state.pool_of(drive);
    let is_other = |&it: &DriveId| it != drive && state.is_target(it) && state.pool_of(it) == pool;
    let others = || state.drives().map(|(id, _)| id).filter(is_other);
    let Some(slot) = store_of(reports, drive).and_then(|it| it.oversized_slot) else { return false };
    let targets = state.placement().target_avoiding(slot, |node| node == drive.host());
    let Some((targets, homes)) = targets.zip(state.replicas_of(slot)) else { return false };
    let would_take_it =
        |node| targets.contains(&node) && homes.iter().all(|&it| it == drive || it.host() != node);
    BTreeSet::from_iter(others().map(|it| &state.host_of(it).zone)).len() >= ReplicaSet::COPIES
        && !space.is_overcommitted(pool)
        && others()
            .any(|it| would_take_it(it.host()) && state.is_present(it) && space.free_slots_on(it) > Some(0))
}
