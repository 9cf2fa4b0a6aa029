//! Begins an era, after a forced quorum. `crate::era` explains why.

use paddock_types::HistoryMark;

use super::Change;
use crate::{Era, EraStart};

impl Change<'_> {
    /// Call this before applying the entry's events.
    /// Returns whether the entry has begun an era.
    pub fn follow_era(&mut self, term: u64, has_events: bool) -> bool {
        let position = self.state.position;
        let (era, follows) = (Era::of_term(term), self.state.mark);
        if self.state.records_lost_entries() {
            self.state.lost_entries.record_term(position, term);
        }
        if era <= self.state.era() {
            if has_events {
                self.state.mark = HistoryMark { term, position, ..follows };
            }
            return false;
        }
        self.state.mark = HistoryMark { era_term: term, term, position };
        self.state.eras.push(EraStart { term, position, epoch: self.epoch, follows });
        // Any drive may have served under the entries that were given up, and any move may have ended among them.
        for drive in Vec::from_iter(self.state.drives().map(|(drive, _)| drive)) {
            self.state.slots.doubt_drive(drive, self.epoch, true);
        }
        for (slot, _) in Vec::from_iter(self.state.moves()) {
            self.call_off(slot);
        }
        self.scratch.causes.name("a quorum".into(), "was forced");
        true
    }
}
