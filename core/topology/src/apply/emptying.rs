//! Records and voids a store's word that it is empty (emptying rule).

use paddock_state_base::{Outcome, require};
use paddock_types::{DriveId, Epoch};

use super::Change;
use crate::{Contents, EMPTIED_STORES};

impl Change<'_> {
    pub fn emptied(&mut self, drive: DriveId, rejoin_epoch: Epoch, as_of: Epoch) -> Outcome {
        let contents = self.current_drive(drive, rejoin_epoch)?.contents;
        require(matches!(contents, Contents::Wanted { since } if since <= as_of))?;
        require(self.state.awaits_emptying(drive))?;
        self.state.members.update_drive(drive, |record| record.contents = Contents::Emptied);
        Ok(())
    }

    /// Call this whenever a removal or a drain may have been called off.
    pub(super) fn review_contents(&mut self, drive: DriveId) {
        if self.state.has(EMPTIED_STORES) && !self.state.is_leaving(drive) {
            self.state.members.update_drive(drive, |it| it.contents = Contents::Wanted { since: self.epoch });
        }
    }
}
