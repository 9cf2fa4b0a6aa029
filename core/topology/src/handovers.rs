//! The handovers that wait for each other (joint-quorum rule).
//!
//! A wave's reports fill a megabyte, and come over seconds. If each entry handed over what it completes, each would make
//! an epoch, and requests would wait for all of its reports to be sent and applied. So during a wave the leader logs the
//! reports in entries that make no epoch, and one small event then hands over all that is complete.

use paddock_state_base::{Feature, Format};
use paddock_types::{Epoch, SlotId};

use crate::Topology;

pub const HELD_HANDOVERS: Feature = Feature::since(Format::FOURTH);

impl Topology {
    /// How many levellings and fills are open in [plain](crate::Levelling::is_plain) absences.
    pub fn plain_moves(&self) -> usize {
        self.slots.plain_move_counts().0
    }

    /// How many of [those](Self::plain_moves) lack a report.
    pub fn unreported_plain_moves(&self) -> usize {
        let (all, reported) = self.slots.plain_move_counts();
        all - reported
    }

    /// The levellings and the home drives' fills that have all their reports, each with its epoch.
    pub fn held_handovers(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        let held = self.slots.reported_moves().filter(|&(slot, _)| self.planned_move(slot).is_none());
        held.map(|(slot, moving)| (slot, moving.epoch))
    }
}
