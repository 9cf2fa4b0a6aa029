//! What a forced quorum does to the disks.

use super::Change;

impl Change<'_> {
    pub fn begin_era(&mut self) {
        // The stores may have data of disks and layers that this log has never heard of.
        self.state.disks.skip_ids_through(self.state.era().first_number());
        // Any disk may have been written in a later generation than its own, and by a writer that never quiesced.
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.fence_attachment(id);
            self.restart_transfers(id);
        }
    }
}
