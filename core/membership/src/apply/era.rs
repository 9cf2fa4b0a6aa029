//! Begins an era, after a forced quorum. `crate::era` explains why.

use paddock_types::HistoryMark;

use super::Change;
use crate::Entry;
use crate::era::{Era, EraStart};

impl Change<'_> {
    /// Call this before applying the entry's events.
    pub(super) fn follow_era(&mut self, entry: &Entry) {
        let Entry { position, term, .. } = *entry;
        let (era, follows) = (Era::of_term(term), self.state.mark);
        if self.state.records_lost_entries() {
            self.state.additions.lost_entries.note_term(entry);
        }
        if era <= self.state.era() {
            if !entry.proposals.is_empty() {
                self.state.mark = HistoryMark { term, position, ..follows };
            }
            return;
        }
        self.state.mark = HistoryMark { era_term: term, term, position };
        self.state.eras.push(EraStart { term, position, epoch: self.epoch, follows });
        // The stores may have data of disks and layers that this log has never heard of.
        self.state.disks.skip_ids_through(era.first_number());
        // Any drive may have served under the entries that were given up, and any move may have ended among them.
        for drive in Vec::from_iter(self.state.drives().map(|(drive, _)| drive)) {
            self.state.slots.doubt_drive(drive, self.epoch, true);
        }
        for (slot, _) in Vec::from_iter(self.state.moves()) {
            self.call_off(slot);
        }
        // Any disk may have been written in a later generation than its own, and by a writer that never quiesced.
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.fence_attachment(id);
            self.restart_transfers(id);
        }
        self.causes.name("a quorum".into(), "was forced");
    }
}
