//! Begins an era, after a forced quorum. `crate::era` explains why.

use super::Change;
use crate::Transfer;
use crate::era::{Era, EraStart};

impl Change<'_> {
    /// Call this before applying the events of an entry of `term`.
    pub(super) fn follow_era(&mut self, term: u64) {
        let era = Era::of_term(term);
        if era <= self.state.era() {
            return;
        }
        self.state.eras.push(EraStart { term, position: self.state.position, epoch: self.epoch });
        // The stores may have data of disks and layers that this log has never heard of.
        self.state.last_id = self.state.last_id.max(era.first_number());
        // Any disk may have been written in a later generation than its own, and by a writer that never quiesced.
        let generation = self.generation();
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.fence_attachment(id);
            let disk = self.disk_mut(id);
            if let Some(transfer) = disk.history.transfer {
                disk.history.transfer = Some(Transfer { since: generation, ..transfer });
            }
        }
        self.causes.name("a quorum".into(), "was forced");
    }
}
