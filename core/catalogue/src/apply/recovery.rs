//! Begins and ends the order to recover a disk's lost blocks (damage rule).
//!
//! The operator gives up the blocks that are lost when the order is given. Its search can wait for any time, so the
//! order ends as soon as other blocks may have been lost, or have lost the copy that a read would have waited for.

use std::collections::BTreeSet;

use paddock_state_base::{Feature, Format, Outcome, require};
use paddock_topology::Slot;
use paddock_types::{DiskId, DriveId, Generation, Position, SlotId};

use super::Change;
use crate::{Disk, DiskRecovery, Recovered};

const RECOVERIES_LAPSE: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    pub(super) fn recover(&mut self, id: DiskId, takes_doubtful: bool) -> Outcome {
        self.disk(id)?;
        self.disk_mut(id).history.recovery =
            Some(DiskRecovery { asked_at: self.state.position, outcome: None, takes_doubtful });
        self.review_layers(id);
        Ok(())
    }

    pub fn recovered(
        &mut self,
        id: DiskId,
        generation: Generation,
        asked_at: Position,
        outcome: Recovered,
    ) -> Outcome {
        self.state.check_attached(id, generation)?;
        require(self.disk(id)?.history.pending_recovery() == Some(asked_at))?;
        self.disk_mut(id).history.recovery.as_mut().expect("it is pending").outcome = Some(outcome);
        self.review_layers(id);
        Ok(())
    }

    /// Ends the orders of the disks that read from any of these drives, which have rejoined or been given up, or from a
    /// slot that has been `filled`. A drive may then have marks for blocks that were lost after the order.
    pub fn end_recoveries_on(&mut self, drives: &BTreeSet<DriveId>, mut filled: Vec<SlotId>) {
        filled.sort_unstable();
        let has_changed = |id: SlotId| {
            let has_drive =
                |slot: Slot| slot.homes().into_iter().chain(slot.stand_in()).any(|it| drives.contains(&it));
            filled.binary_search(&id).is_ok() || self.state.slot(id).is_some_and(has_drive)
        };
        let is_concerned = |disk: &&Disk| {
            let owners = self.state.chain(disk.top).filter_map(|layer| self.state.disk_of_layer(layer));
            owners.flat_map(Disk::slots).any(has_changed)
        };
        let busy = self.state.disks.recovering().filter_map(|id| self.state.disk(id));
        for id in Vec::from_iter(busy.filter(is_concerned).map(|disk| disk.id)) {
            if self.end_recovery(id) {
                self.review_layers(id);
            }
        }
    }

    /// Returns whether an order was pending, and has ended.
    pub(super) fn end_recovery(&mut self, id: DiskId) -> bool {
        self.state.has(RECOVERIES_LAPSE)
            && self.disk_mut(id).history.recovery.take_if(|it| it.outcome.is_none()).is_some()
    }
}
