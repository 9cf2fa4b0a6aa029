//! Records the stores that an accepted loss gives up, their return and their release. `crate::given_up` explains why.

use paddock_state_base::{Outcome, require};
use paddock_types::{DriveId, Epoch, SlotId, StoreId, Watermark};

use super::Change;
use crate::{GivenUpStore, RECORDED_LOSSES};

impl Change<'_> {
    /// Call this before the slot's seats change. A vacant seat's drive counts too: it may have the only full copy.
    pub fn give_up_missing_stores(&mut self, id: SlotId) {
        if !self.state.has(RECORDED_LOSSES) {
            return;
        }
        let seats = self.state.slot(id).expect("the plan lists slots in use").seats;
        for drive in seats.into_iter().flat_map(|seat| seat.stand_in.into_iter().chain([seat.drive])) {
            if self.state.is_out(drive) {
                self.give_up_store(
                    drive,
                    self.state.expect_drive(drive).watermark.store,
                    Epoch(u64::MAX),
                    id,
                );
            }
            let former = self.state.slots.former_store(drive).filter(|(_, slots)| slots.contains(&id));
            if let Some(&(former, _)) = former {
                self.give_up_store(drive, former.watermark.store, former.rejoin_epoch, id);
            }
        }
    }

    pub fn given_up_store_returns(&mut self, drive: DriveId, found: Watermark) -> Outcome {
        require(self.state.misses_return_of(drive, found))?;
        self.state.given_up[&(drive, found.store)].returned = Some(self.state.position);
        Ok(())
    }

    /// The drive then rejoins, and erases what the other replicas have gone on without.
    pub(super) fn release_drive(&mut self, drive: DriveId) {
        for (store, _) in Vec::from_iter(self.state.returned_stores(drive)) {
            self.state.given_up.remove(&(drive, store));
        }
    }

    fn give_up_store(&mut self, drive: DriveId, store: StoreId, last_boot: Epoch, slot: SlotId) {
        let fresh = || GivenUpStore { last_boot, slots: imbl::OrdSet::new(), returned: None };
        let record = self.state.given_up.entry((drive, store)).or_insert_with(fresh);
        record.last_boot = last_boot.max(record.last_boot);
        record.slots.insert(slot);
    }
}
