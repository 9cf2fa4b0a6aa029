//! The handovers that wait for each other (joint-quorum rule).
//!
//! A wave's reports fill a megabyte, and come over seconds. If each entry handed over what it completes, each would make
//! an epoch, and requests would wait for all of its reports to be sent and applied. So during a wave the leader logs the
//! reports in entries that make no epoch, and one small event then hands over all that is complete.

use paddock_state_base::{Feature, Format};
use paddock_types::{Epoch, SlotId};
use rustc_hash::FxHashMap;

use crate::Topology;

pub const HELD_HANDOVERS: Feature = Feature::since(Format::FOURTH);

impl Topology {
    /// How many levellings and fills are open in [plain](crate::Levelling::is_plain) absences.
    pub fn plain_moves(&self) -> usize {
        self.slots.plain_move_counts().0
    }

    /// How many reports [those](Self::plain_moves) still need, counting one for each drive and slot.
    pub fn awaited_plain_reports(&self) -> usize {
        self.slots.awaited_plain_reports()
    }

    /// Whether a [held handover](Self::held_handovers) is of a seat whose holder is not heard, or that has none.
    pub fn holds_back_a_copy(&self) -> bool {
        let mut is_heard = FxHashMap::default();
        self.held_handovers().any(|(slot, _)| {
            let holder = self.slot(slot).and_then(|it| it.outgoing());
            holder.is_none_or(|drive| !*is_heard.entry(drive).or_insert_with(|| self.is_heard(drive)))
        })
    }

    /// The levellings and the home drives' fills that have all their reports, each with its epoch.
    pub fn held_handovers(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        let held = self.slots.reported_moves().filter(|&(slot, _)| self.planned_move(slot).is_none());
        held.map(|(slot, moving)| (slot, moving.epoch))
    }
}
