//! The stores whose copies an operator has given up with `accept-loss` (no-silent-loss rule).
//!
//! Such a store may have the last copy of a write. Guests have gone on without that write, so it must not come back by
//! itself, but a rejoin would erase it. A store that returns is therefore *set aside*: it stays out, unchanged, until an
//! operator releases it.

use imbl::OrdSet;
use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, Position, SlotId, StoreId, Watermark};
use serde::{Deserialize, Serialize};

use crate::Topology;

/// Accepting a loss records the stores that it gives up, and marks the disks that may have lost data.
pub const RECORDED_LOSSES: Feature = Feature::since(Format::FOURTH);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUpStore {
    /// An older image of the store may have taken the drive's place, and rejoined after this epoch.
    pub(crate) last_boot: Epoch,
    /// The slots in which it may have last copies.
    pub slots: OrdSet<SlotId>,
    /// When its node reported that it is back.
    pub(crate) returned: Option<Position>,
}

impl Topology {
    /// The record of the store that has this watermark, if it was given up and has not been released.
    pub fn given_up_store(&self, drive: DriveId, found: Watermark) -> Option<&GivenUpStore> {
        self.given_up.get(&(drive, found.store)).filter(|it| found.boot <= it.last_boot)
    }

    /// Whether the log has yet to be told that this store is back.
    pub fn misses_return_of(&self, drive: DriveId, found: Watermark) -> bool {
        self.given_up_store(drive, found).is_some_and(|it| it.returned.is_none())
    }

    /// The drives that have returned with a store that was given up, and wait for the operator. One may be listed twice.
    pub fn unreleased_drives(&self) -> impl Iterator<Item = DriveId> {
        self.given_up.iter().filter(|(_, it)| it.returned.is_some()).map(|(&(drive, _), _)| drive)
    }

    pub fn awaits_release(&self, drive: DriveId) -> bool {
        self.returned_stores(drive).next().is_some()
    }

    /// Each with the position at which it returned.
    pub(crate) fn returned_stores(&self, drive: DriveId) -> impl Iterator<Item = (StoreId, Position)> {
        let of_drive = self.given_up.iter().filter(move |((it, _), _)| *it == drive);
        of_drive.filter_map(|(&(_, store), it)| Some((store, it.returned?)))
    }
}
