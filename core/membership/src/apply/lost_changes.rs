//! What follows once an operator has given up changes of the log (lost-changes rule).
//!
//! Nothing says which changes those were. So any disk may have lost writes, and any client may have lost its disk in
//! them, or have had another disk under the same name.

use paddock_types::Position;

use super::Change;

impl Change<'_> {
    /// Call this when an era begins, and when the format has risen.
    pub(crate) fn follow_forced_quorum(&mut self) {
        if self.state.was_forced_beyond_known_losses() {
            self.give_up_changes();
        }
    }

    pub(super) fn accept_lost_entries(&mut self, through: Position) {
        let is_news = self.state.would_accept_unknown_losses(through);
        self.topology(|it| it.accept_lost_entries(through));
        if is_news {
            self.give_up_changes();
        }
    }

    fn give_up_changes(&mut self) {
        self.state.topology_mut().losses_known_before = self.state.era();
        self.access().end_every_attachment();
        for disk in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.access().catalogue().suspect_loss(disk);
        }
    }
}
