//! Begins an era, after a forced quorum. `crate::old::membership::era` explains why.

use crate::old::types::HistoryMark;

use super::Change;
use crate::old::membership::Entry;
use crate::old::membership::era::{Era, EraStart};

impl Change<'_> {
    /// Call this before applying the entry's events.
    pub(super) fn follow_era(&mut self, entry: &Entry) {
        let Entry { position, term, .. } = *entry;
        let (era, follows) = (Era::of_term(term), self.state.mark);
        if era <= self.state.era() {
            if !entry.proposals.is_empty() {
                self.state.mark = HistoryMark { term, position, ..follows };
            }
            return;
        }
        self.state.mark = HistoryMark { era_term: term, term, position };
        self.state.eras.push(EraStart { term, position, epoch: self.epoch, follows });
        // The stores may have data of disks and layers that this log has never heard of.
        self.state.last_id = self.state.last_id.max(era.first_number());
        let moves = Vec::from_iter(self.state.moves().map(|(slot, moving)| (slot, moving.outgoing_replica)));
        self.state.moves_when_forced.extend(moves);
        // Any disk may have been written in a later generation than its own, and by a writer that never quiesced.
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.fence_attachment(id);
            self.restart_transfers(id);
        }
        self.makes_epoch = true;
    }
}
