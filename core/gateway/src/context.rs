//! The state that all parts of the gateway share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use paddock_membership::{Event, GatewayProcess, MoveKind, View};
use paddock_types::{DiskId, Generation, ObjectIndex, Stamp, Time};

use crate::jobs::pacer::Pacer;
use crate::object_map::ObjectMaps;
use crate::quorum::floors::Floors;
use crate::quorum::rollbacks::Rollbacks;
use crate::{Output, Tuning};

const MAX_ABANDONED: usize = 1 << 16;
/// Work that cannot end yet starts again after this many retry intervals.
const BACK_OFF_RETRIES: u32 = 4;

/// The time, the cluster's state and the queue of outputs, with the little else that every part needs.
#[derive(Debug)]
pub(crate) struct Context {
    pub me: GatewayProcess,
    pub now: Time,
    pub view: Arc<View>,
    pub tuning: Tuning,
    /// The process is about to stop, so no background work is started.
    pub is_stopping: bool,
    pub out: VecDeque<Output>,
    /// The stamps of orphan writes that this gateway knows were never acknowledged, and for whose second copy
    /// there is no space. A read may undo those. Forgetting one is safe: a read then tries to repair it, and
    /// abandons it again.
    pub abandoned: BTreeSet<Stamp>,
    pub rollbacks: Rollbacks,
    pub floors: Floors,
    pub object_maps: ObjectMaps,
    pub transfer_pacer: Pacer,
    /// Until when each disk's reads wait for a levelling, instead of restamping.
    levelling_waits: BTreeMap<DiskId, Time>,
    /// The sequence number of the latest stamp. It is shared by all disks and never reset, so that no order
    /// of attaching and detaching can give two writes the same stamp.
    sequence: u64,
    /// Counts connections. See [`paddock_membership::KeyReport::serial`].
    serial: u64,
}

/// Names an operation or a background job, so that the locks and the replica tracker can say which one to
/// wake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OperationId(pub u64);

impl Context {
    pub(crate) fn new(me: GatewayProcess, view: Arc<View>, tuning: Tuning) -> Self {
        Self {
            me,
            now: Time::ZERO,
            view,
            transfer_pacer: Pacer::new(tuning.transfer_bytes_per_second),
            tuning,
            is_stopping: false,
            out: VecDeque::new(),
            abandoned: BTreeSet::new(),
            rollbacks: Rollbacks::default(),
            floors: Floors::default(),
            object_maps: ObjectMaps::default(),
            levelling_waits: BTreeMap::new(),
            sequence: 0,
            serial: 0,
        }
    }

    pub(crate) fn draw_stamp(&mut self, generation: Generation) -> Stamp {
        self.sequence += 1;
        Stamp { generation, sequence: self.sequence }
    }

    pub(crate) fn after_back_off(&self) -> Time {
        self.now + self.tuning.retry * BACK_OFF_RETRIES
    }

    pub(crate) fn draw_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn abandon(&mut self, stamp: Stamp) {
        self.abandoned.insert(stamp);
        if self.abandoned.len() > MAX_ABANDONED {
            self.abandoned.pop_first();
        }
    }

    /// Lets the reads of a disk that has just been found unclean wait for levellings. One usually takes a few
    /// milliseconds, but a fault can hold it up, so reads do not wait for long.
    pub(crate) fn begin_levelling_wait(&mut self, disk: DiskId) {
        self.levelling_waits.retain(|_, &mut until| self.now < until);
        self.levelling_waits.insert(disk, self.now + self.tuning.repropose);
    }

    pub(crate) fn expects_levelling(&self, disk: DiskId, index: ObjectIndex) -> bool {
        let is_levelled = |slot| {
            let moving = self.view.slot(slot).and_then(|slot| slot.moving);
            moving.is_some_and(|it| matches!(it.kind, MoveKind::Levelling { .. }))
                || self.view.seat_to_level(slot).is_some()
        };
        self.levelling_waits.get(&disk).is_some_and(|&until| self.now < until)
            && self.view.disk(disk).is_some_and(|disk| is_levelled(disk.slot_of(index)))
    }

    /// Whether another host may have left the replicas of the disk's sealed layers in disagreement. The disk then stays
    /// unclean until they are reconciled (unclean-disk rule).
    pub(crate) fn doubts_sealed_layers(&self, disk: DiskId) -> bool {
        let newest_sealed = self.view.disk(disk).and_then(|disk| self.view.chain(disk.top).nth(1));
        newest_sealed.is_some_and(|layer| self.view.awaits_reconciliation(layer, self.me.gateway))
    }

    pub(crate) fn propose(&mut self, event: Event) {
        self.out.push_back(Output::Propose(event));
    }
}
