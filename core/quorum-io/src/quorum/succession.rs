//! What a gateway's successor must know of the writes so far, to go on in their generations (succession rule).

use std::collections::BTreeSet;

use paddock_gateway_types::Context;
use paddock_membership::Disk;
use paddock_types::{DiskId, DriveId, SignedWatermark, SlotId};
use serde::{Deserialize, Serialize};

use super::state::QuorumIo;
use crate::floors::SavedBatch;

/// The duties that a disk's acknowledged writes have left. A later release reads this, so a new field goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedWrites {
    floors: Vec<SavedBatch>,
    /// Of those floors' drives.
    watermarks: Vec<SignedWatermark>,
    /// The replicas that may lack a write, and have not been told.
    hints: Vec<(SlotId, DriveId)>,
}

impl QuorumIo {
    /// The sequence number of the latest stamp.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn skip_stamps_through(&mut self, sequence: u64) {
        self.sequence = self.sequence.max(sequence);
    }

    /// Leaves the writes so far to the log, so that the successor needs the floors of only a moment's writes.
    pub fn prepare_to_save(&mut self, cx: &mut Context, disks: impl Iterator<Item = DiskId>) {
        self.floors.close_batches();
        for disk in disks {
            self.log_watermarks(cx, disk);
        }
    }

    /// Whether nothing but [`Self::save`]'s result need outlast this process. A third copy that is not late is waited
    /// for, since a hint would cost its drive a resync.
    pub fn may_save(&self, cx: &Context) -> bool {
        self.deposits.is_empty() && self.early_deposit.disk.is_none() && !self.tracker.expects_stragglers(cx)
    }

    /// In the order of the disks.
    pub fn save(&self, cx: &Context, disks: &[&Disk]) -> Vec<SavedWrites> {
        let hints = BTreeSet::from_iter(self.tracker.owed_hints());
        let slots = BTreeSet::from_iter(hints.iter().map(|&(slot, _)| slot));
        let save = |disk: &&Disk| {
            let floors = self.floors.save(&cx.view, &self.progress, cx.now, disk.id);
            let holders = BTreeSet::from_iter(floors.iter().flat_map(SavedBatch::holders));
            let own = BTreeSet::from_iter(disk.slots().into_iter().filter(|it| slots.contains(it)));
            SavedWrites {
                watermarks: holders.into_iter().filter_map(|it| self.progress.signed(it)).collect(),
                hints: hints.iter().copied().filter(|(slot, _)| own.contains(slot)).collect(),
                floors,
            }
        };
        disks.iter().map(save).collect()
    }

    pub fn inherit(&mut self, cx: &Context, disk: DiskId, saved: &SavedWrites) {
        for batch in &saved.floors {
            self.floors.inherit(cx.now, self.heartbeats.note_write(cx), disk, batch);
        }
        for &watermark in &saved.watermarks {
            self.progress.inherit(watermark);
        }
        for &(slot, drive) in &saved.hints {
            self.tracker.hand_off(cx, drive, slot, None);
        }
    }
}
