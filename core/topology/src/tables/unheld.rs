//! The vacant and lost seats of each home drive, and what is known of that drive's data.

use imbl::OrdSet;
use paddock_types::{DriveId, SlotId};
use serde::{Deserialize, Serialize};

use super::drive_map::DriveMap;
use super::slot_set::SlotSet;
use crate::rejoin::FormerStore;

/// Only the drives that have such a seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unheld(DriveMap<Home>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Home {
    slots: SlotSet,
    /// The drive has lost data, so its fills restore more than it has missed.
    has_lost_data: bool,
    /// The store that the drive had, and those of its seats that have been lost ever since it was replaced.
    former: Option<(FormerStore, OrdSet<SlotId>)>,
}

impl Unheld {
    pub(super) fn drives(&self) -> impl Iterator<Item = DriveId> {
        self.0.drives()
    }

    pub(super) fn slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.0.get(drive).into_iter().flat_map(|home| home.slots.iter())
    }

    pub(super) fn count(&self, drive: DriveId) -> usize {
        self.0.get(drive).map_or(0, |home| home.slots.len())
    }

    pub(super) fn has_lost_data(&self, drive: DriveId) -> bool {
        self.0.get(drive).is_some_and(|home| home.has_lost_data)
    }

    pub(super) fn former(&self, drive: DriveId) -> Option<&(FormerStore, OrdSet<SlotId>)> {
        self.0.get(drive)?.former.as_ref()
    }

    pub(super) fn insert(&mut self, drive: DriveId, slot: SlotId) {
        self.0.get_or_insert_with(drive, Default::default).slots.insert(slot);
    }

    /// The seat is no longer lost, so the former store will not get it back.
    pub(super) fn end_loss(&mut self, drive: DriveId, slot: SlotId) {
        if self.former(drive).is_some() {
            self.0[drive].former.take_if(|(_, slots)| slots.remove(&slot).is_some() && slots.is_empty());
        }
    }

    pub(super) fn remove(&mut self, drive: DriveId, slot: SlotId) {
        self.end_loss(drive, slot);
        if self.0.get_mut(drive).is_some_and(|home| home.slots.remove(slot) && home.slots.is_empty()) {
            self.0.remove(drive);
        }
    }

    /// An earlier former store is remembered instead, for as long as one of its seats is still lost.
    pub(super) fn record_loss(&mut self, drive: DriveId, former: Option<(FormerStore, OrdSet<SlotId>)>) {
        if let Some(home) = self.0.get_mut(drive) {
            home.has_lost_data = true;
            home.former = home.former.take().or(former.filter(|(_, slots)| !slots.is_empty()));
        }
    }
}
