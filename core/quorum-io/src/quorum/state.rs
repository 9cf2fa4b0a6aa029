//! What all reads and writes of one gateway share.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway_types::Context;
use paddock_membership::{Disk, MoveKind};
use paddock_types::{Blocks, DiskId, DriveId, Generation, LayerId, ObjectIndex, Stamp, Time};

use crate::floors::{Floors, HeartbeatRequests};
use crate::object_map::ObjectMaps;
use crate::progress::Progress;
use crate::quorum::tracker::ReplicaTracker;

const MAX_ABANDONED: usize = 1 << 16;

/// What the gateway has learnt from its requests to the replicas, and the stamps that it has drawn.
#[derive(Debug, Default)]
pub struct QuorumIo {
    pub tracker: ReplicaTracker,
    pub progress: Progress,
    pub floors: Floors,
    pub heartbeats: HeartbeatRequests,
    pub object_maps: ObjectMaps,
    /// The stamps of orphan writes that this gateway knows were never acknowledged, and for whose second copy
    /// there is no space. A read may undo those. Forgetting one is safe: a read then tries to repair it, and
    /// abandons it again.
    pub abandoned: BTreeSet<Stamp>,
    /// The disks for which watermarks have been deposited, and not withdrawn.
    pub(crate) deposits: BTreeSet<DiskId>,
    pub(crate) early_deposit: super::early_deposit::EarlyDeposit,
    /// Until when each disk's reads wait for a levelling, instead of restamping.
    levelling_waits: BTreeMap<DiskId, Time>,
    /// The sequence number of the latest stamp. It is shared by all disks and never reset, so that no order
    /// of attaching and detaching can give two writes the same stamp.
    pub(super) sequence: u64,
}

impl QuorumIo {
    pub(crate) fn draw_stamp(&mut self, generation: Generation) -> Stamp {
        self.sequence += 1;
        Stamp { generation, sequence: self.sequence }
    }

    /// Notes a write to the layer that a quorum has acknowledged.
    pub(crate) fn note_write(&mut self, cx: &Context, object: (LayerId, ObjectIndex), blocks: &Blocks) {
        let round = self.heartbeats.note_write(cx);
        self.floors.note_write(cx, round, object, blocks);
    }

    /// The running drives that the voters must hear before they would notice the loss of the disk's writes.
    pub fn unheard_drives(&self, cx: &Context, disk: &Disk) -> BTreeSet<DriveId> {
        self.floors.unheard_drives(&cx.view, &self.progress, disk)
    }

    /// Asks for the heartbeats of these disks' drives, if no write has come for a lease.
    pub fn ask_about_old_writes(&mut self, cx: &mut Context, disks: impl Iterator<Item = DiskId>) {
        self.heartbeats.tick(cx, |cx| {
            let disks = disks.filter_map(|id| cx.view.disk(id));
            disks.flat_map(|disk| self.floors.unheard_drives(&cx.view, &self.progress, disk)).collect()
        });
    }

    pub(crate) fn abandon(&mut self, stamp: Stamp) {
        self.abandoned.insert(stamp);
        if self.abandoned.len() > MAX_ABANDONED {
            self.abandoned.pop_first();
        }
    }

    /// Lets the reads of a disk that has just been found unclean wait for levellings. One usually takes a few
    /// milliseconds, but a fault can hold it up, so reads do not wait for long.
    pub fn begin_levelling_wait(&mut self, cx: &Context, disk: DiskId) {
        self.levelling_waits.retain(|_, &mut until| cx.now < until);
        self.levelling_waits.insert(disk, cx.now + cx.tuning.repropose);
    }

    pub(crate) fn expects_levelling(&self, cx: &Context, disk: DiskId, index: ObjectIndex) -> bool {
        let is_levelled = |slot| {
            let moving = cx.view.slot(slot).and_then(|slot| slot.moving);
            moving.is_some_and(|it| matches!(it.kind, MoveKind::Levelling { .. }))
                || cx.view.seat_to_level(slot).is_some()
        };
        self.levelling_waits.get(&disk).is_some_and(|&until| cx.now < until)
            && cx.view.disk(disk).is_some_and(|disk| is_levelled(disk.slot_of(index)))
    }
}
