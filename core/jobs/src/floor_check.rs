//! Looks for this gateway's latest writes once two of their drives have stopped (floor rule).
//!
//! Both may have lost a write unnoticed. Its floor must then be logged, or another host would read the older data.
//!
//! One fault makes all disks of all gateways due at once, just when their guests want to go on. So the reads are background
//! work, and a gateway's disks take [turns](CheckWindow). That delays no floor of this gateway's own reads, and the
//! watermarks are deposited meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use paddock_gateway_types::Context;
use paddock_membership::Disk;
use paddock_quorum_io::operation::piece::{Piece, Purpose};
use paddock_quorum_io::operation::target::IoTarget;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_types::{BlockRange, DiskId, ObjectIndex, Stamp, Time};
use paddock_wire::{Class, FencingToken};

use crate::routing::JobStep;
use crate::routing::{Operations, Requester};

const MAX_RUNNING_READS: usize = 8;

/// What waits for the end of a disk's check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiter {
    Nobody,
    /// The disk's seal or detachment, so the check does not wait for its turn.
    Event,
    /// A guest's request waits for such an event, so the reads have a guest's class too.
    Guest,
}

/// Bounds the reads that the checks of all disks have under way.
#[derive(Debug, Default)]
pub struct CheckWindow {
    /// The oldest first, each with the time from which it no longer counts. A read may stall for hours, and must not keep
    /// other slots from being checked.
    reads: VecDeque<(Time, DiskId, ObjectIndex)>,
    waiting: BTreeSet<DiskId>,
}

impl CheckWindow {
    /// A disk whose check can now go on.
    pub fn pop_due(&mut self, cx: &Context) -> Option<DiskId> {
        if self.deadline(cx) <= cx.now { self.waiting.pop_first() } else { None }
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.has_room_at(cx) }
    }

    pub fn read_ended(&mut self, disk: DiskId, index: ObjectIndex) {
        self.reads.retain(|&(_, its_disk, its_index)| (its_disk, its_index) != (disk, index));
    }

    /// Returns whether the read may begin. If not, the disk waits.
    fn admit(&mut self, cx: &Context, disk: DiskId, index: ObjectIndex) -> bool {
        if cx.now < self.has_room_at(cx) {
            self.waiting.insert(disk);
            return false;
        }
        if self.reads.len() == cx.tuning.floor_check_reads {
            self.reads.pop_front();
        }
        self.reads.push_back((cx.now + cx.tuning.silence, disk, index));
        true
    }

    fn has_room_at(&self, cx: &Context) -> Time {
        let oldest = self.reads.front().filter(|_| self.reads.len() == cx.tuning.floor_check_reads);
        oldest.map_or(Time::ZERO, |&(until, ..)| until)
    }
}

#[derive(Debug, Default)]
pub struct FloorCheck {
    left: Vec<ObjectIndex>,
    running: Vec<ObjectIndex>,
    /// No write that it looks for has a later stamp.
    latest: Stamp,
    resume_at: Time,
    /// Its last read has ended, and the floors have yet to hear of that.
    has_ended: bool,
}

impl FloorCheck {
    /// Starts what can be started. Returns when to call this again if no read ends.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        operations: &mut Operations,
        window: &mut CheckWindow,
        (disk, waiter): (&Disk, Waiter),
    ) -> Option<Time> {
        if mem::take(&mut self.has_ended) {
            io.floors.note_checked(disk.id);
        }
        io.review_deposit(cx, disk.id);
        let (objects, latest) = io.floors.take_unchecked(&cx.view, disk.id);
        if !objects.is_empty() {
            self.left.retain(|index| !objects.contains(index));
            self.left.extend(objects);
            // A forced quorum may have undone a growth.
            self.left.retain(|index| index.offset() < disk.size);
            self.latest = latest.max(self.latest);
        }
        while self.running.len() < MAX_RUNNING_READS
            && self.resume_at <= cx.now
            && let Some(index) =
                self.left.pop_if(|&mut index| waiter != Waiter::Nobody || window.admit(cx, disk.id, index))
        {
            let io_target = IoTarget::Disk(FencingToken { disk: disk.id, generation: disk.generation });
            let piece = Piece::new(index, BlockRange::OBJECT, Purpose::CheckFloors { through: self.latest });
            let class = if waiter == Waiter::Guest { Class::Ordinary } else { Class::Background };
            operations.start(
                cx,
                io_target,
                Piece { class, ..piece },
                Requester::Job(JobStep::FloorCheck(index)),
            );
            self.running.push(index);
        }
        Some(self.resume_at).filter(|&at| cx.now < at && !self.is_done())
    }

    pub fn read_ended(&mut self, cx: &Context, index: ObjectIndex, has_failed: bool) {
        let Some(nth) = self.running.iter().position(|&it| it == index) else { return };
        self.running.swap_remove(nth);
        if has_failed {
            self.left.insert(0, index);
            self.resume_at = cx.after_back_off();
        }
        self.has_ended = self.is_done();
    }

    /// The disk's seal and its detachment wait for this.
    pub fn is_done(&self) -> bool {
        self.left.is_empty() && self.running.is_empty()
    }
}
