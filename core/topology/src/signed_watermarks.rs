//! Takes in how far gateways have seen drives come, which those drives may not have told the voters (rejoin rule).
//!
//! A gateway logs that when it gives up a disk or a layer, since it can then log no more floors. The voters have checked
//! the drives' signatures. A gateway that waits for two stopped drives only *deposits* their watermarks, which then count
//! if its process ends. While it lives it can fail just the lost blocks, whereas a drive that is behind loses all its seats.
//!
//! | The watermark is logged | and is above the one that the drive rejoins with |
//! | --- | --- |
//! | before the drive rejoins | The drive is behind, and loses its seats. No older data is read. |
//! | afterwards | The drive *has gone back*. Older data may have been read if no other drive had the writes, so the disks of such slots are reported. |

use imbl::OrdMap;
use paddock_state_base::{Feature, Format};
use paddock_types::{DiskId, DriveId, Epoch, SlotId, Watermark};
use serde::{Deserialize, Serialize};

use crate::{Drive, Seat, Standing, Topology};

/// Drives sign their watermarks, and gateways log them.
pub const SIGNED_WATERMARKS: Feature = Feature::since(Format::FOURTH);

/// One gateway's, by the disk whose writes they cover.
pub type Deposits = OrdMap<DiskId, Vec<(DriveId, Watermark)>>;

/// A rejoin at which nothing showed whether the drive was complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenRejoin {
    at: Epoch,
    /// The watermark that the drive came with.
    found: Watermark,
    has_gone_back: bool,
}

impl UnprovenRejoin {
    /// A watermark that is logged after so many more can no longer be judged.
    const MAX_KEPT: usize = 4;

    /// Whether the drive had had this watermark before it rejoined.
    fn is_refuted_by(self, seen: Watermark) -> bool {
        self.found.boot == seen.boot && self.found != seen && seen.covers(self.found)
    }

    /// Whether both drives served at one time, before these rejoins.
    fn overlaps(self, other: Self) -> bool {
        self.found.boot < other.at && other.found.boot < self.at
    }
}

impl Drive {
    pub(crate) fn note_unproven_rejoin(&mut self, at: Epoch, found: Watermark) {
        if self.unproven_rejoins.len() == UnprovenRejoin::MAX_KEPT {
            self.unproven_rejoins.remove(0);
        }
        self.unproven_rejoins.push(UnprovenRejoin { at, found, has_gone_back: false });
    }

    /// Notes that the drive has had this watermark. Returns the rejoin at which it then had gone back, if that is news.
    pub(crate) fn refute_rejoin(&mut self, seen: Watermark) -> Option<UnprovenRejoin> {
        let rejoin =
            self.unproven_rejoins.iter_mut().find(|it| it.is_refuted_by(seen) && !it.has_gone_back)?;
        rejoin.has_gone_back = true;
        Some(*rejoin)
    }
}

impl Topology {
    /// Whether the seat's drive is known to have gone back, and no other has made up for that yet.
    pub(crate) fn lacks_writes(&self, seat: &Seat) -> bool {
        let last = self.drive(seat.occupant()).and_then(|it| it.unproven_rejoins.last());
        seat.standing == Standing::Unverified && last.is_some_and(|it| it.has_gone_back)
    }

    /// Whether a write to one of these slots, which the drive has answered with this watermark, may be on no drive. That
    /// includes a drive whose rejoins the state no longer has. Any other drive may have had the second copy.
    pub fn may_have_lost_last_copy(&self, drive: DriveId, seen: Watermark, slots: &[SlotId]) -> bool {
        let Some(rejoins) = self.drive(drive).map(|it| &it.unproven_rejoins) else { return true };
        let Some(&rejoin) = rejoins.iter().find(|it| it.is_refuted_by(seen)) else {
            return rejoins.len() == UnprovenRejoin::MAX_KEPT && seen.boot < rejoins[0].found.boot;
        };
        slots.iter().any(|&slot| self.has_accepted_loss_since(slot, rejoin))
            || self.drives().any(|(other, _)| other != drive && self.has_gone_back_beside(other, rejoin))
    }

    /// The slots in which the other copy of what the drive has lost at this rejoin may be gone too: another drive has
    /// gone back as well, or an operator has done without one.
    pub(crate) fn slots_without_a_second_copy(&self, drive: DriveId, rejoin: UnprovenRejoin) -> Vec<SlotId> {
        let has_gone_back = |other: DriveId| other != drive && self.has_gone_back_beside(other, rejoin);
        let is_exposed = |&id: &SlotId| {
            self.has_accepted_loss_since(id, rejoin)
                || self.slot(id).is_some_and(|slot| slot.occupants().into_iter().any(has_gone_back))
        };
        self.slots_of(drive).filter(is_exposed).collect()
    }

    fn has_gone_back_beside(&self, drive: DriveId, rejoin: UnprovenRejoin) -> bool {
        let mut rejoins = self.drive(drive).into_iter().flat_map(|it| &it.unproven_rejoins);
        rejoins.any(|it| it.has_gone_back && it.overlaps(rejoin))
    }

    fn has_accepted_loss_since(&self, slot: SlotId, rejoin: UnprovenRejoin) -> bool {
        self.slots.accepted_losses().get(&slot).is_some_and(|it| it.at > rejoin.found.boot)
    }
}
