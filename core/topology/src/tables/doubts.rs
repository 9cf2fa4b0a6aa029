//! Which seats are unverified, as one record for each drive.
//!
//! After a blackout that is every seat of every drive. One doubt covers them all without naming any, and a drive's report
//! names only those that it could not verify.

use imbl::OrdMap;
use paddock_state_base::changed_keys;
use paddock_types::{DriveId, Epoch, SlotId};
use serde::{Deserialize, Serialize};

use super::drive_map::DriveMap;
use crate::Seat;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubts(DriveMap<Doubt>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// Every seat that the drive got before this epoch has been unverified since then.
    all_before: Option<Epoch>,
    /// Further seats, each with the epoch since which it has been unverified.
    listed: OrdMap<SlotId, Epoch>,
    /// No seat became unverified after this epoch.
    latest: Epoch,
    /// Some of the seats have not been verified since an operator's override, which may have left them without any write.
    follows_override: bool,
}

impl Doubts {
    pub(super) fn len(&self) -> usize {
        self.0.iter().len()
    }

    pub(super) fn drives(&self) -> impl Iterator<Item = DriveId> {
        self.0.drives()
    }

    /// The epoch since which this seat, which must be held, has been unverified.
    #[inline]
    pub(super) fn since(&self, slot: SlotId, seat: Seat) -> Option<Epoch> {
        let doubt = self.0.get(seat.drive)?;
        doubt.all_before.filter(|&epoch| seat.since < epoch).max(doubt.listed.get(&slot).copied())
    }

    pub(super) fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = DriveId> {
        self.0.changed_since(&earlier.0)
    }

    /// The slots that are listed in only one of the two, or with another epoch. One may come twice.
    pub(super) fn listings_changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        let (none, mut slots) = (OrdMap::new(), Vec::new());
        for drive in self.changed_since(earlier) {
            let [then, now] = [earlier, self].map(|it| it.0.get(drive).map_or(&none, |doubt| &doubt.listed));
            slots.extend(changed_keys(then, now));
        }
        slots
    }

    #[inline]
    pub(super) fn listed_since(&self, drive: DriveId, slot: SlotId) -> Option<Epoch> {
        self.0.get(drive)?.listed.get(&slot).copied()
    }

    pub(super) fn latest(&self, drive: DriveId) -> Option<Epoch> {
        self.0.get(drive).map(|doubt| doubt.latest)
    }

    pub(super) fn all_before(&self, drive: DriveId) -> Option<Epoch> {
        self.0.get(drive)?.all_before
    }

    pub(super) fn listed(&self, drive: DriveId) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.0
            .get(drive)
            .into_iter()
            .flat_map(|doubt| doubt.listed.iter().map(|(&slot, &since)| (slot, since)))
    }

    pub(super) fn follows_override(&self, drive: DriveId) -> bool {
        self.0.get(drive).is_some_and(|doubt| doubt.follows_override)
    }

    pub(super) fn doubt_all(&mut self, drive: DriveId, epoch: Epoch, is_override: bool) {
        let doubt = self.0.get_or_insert_with(drive, Default::default);
        (doubt.all_before, doubt.latest) = (Some(epoch), epoch);
        doubt.follows_override |= is_override;
    }

    pub(super) fn list(&mut self, drive: DriveId, slot: SlotId, since: Epoch, is_override: bool) {
        let doubt = self.0.get_or_insert_with(drive, Default::default);
        doubt.follows_override |= is_override;
        doubt.listed.insert(slot, since);
        doubt.latest = doubt.latest.max(since);
    }

    pub(super) fn unlist(&mut self, drive: DriveId, slot: SlotId) {
        self.reduce(drive, |doubt| _ = doubt.listed.remove(&slot));
    }

    /// Leaves only the listed seats unverified.
    pub(super) fn end_doubt_of_all(&mut self, drive: DriveId) {
        self.reduce(drive, |doubt| doubt.all_before = None);
    }

    fn reduce(&mut self, drive: DriveId, change: impl FnOnce(&mut Doubt)) {
        if let Some(doubt) = self.0.get_mut(drive) {
            change(doubt);
            if doubt.all_before.is_none() && doubt.listed.is_empty() {
                self.0.remove(drive);
            }
        }
    }
}
