//! Looks for this gateway's latest writes once two of their drives have stopped (floor rule).
//!
//! Both may have lost a write unnoticed. Its floor must then be logged, or another host would read the older data.

use std::mem;

use paddock_gateway_types::Context;
use paddock_membership::Disk;
use paddock_quorum_io::operation::piece::{Piece, Purpose};
use paddock_quorum_io::operation::target::IoTarget;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_types::{BlockRange, ObjectIndex, Stamp, Time};
use paddock_wire::FencingToken;

use crate::routing::JobStep;
use crate::routing::{Operations, Requester};

const MAX_RUNNING_READS: usize = 8;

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
        disk: &Disk,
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
            && let Some(index) = self.left.pop()
        {
            let io_target = IoTarget::Disk(FencingToken { disk: disk.id, generation: disk.generation });
            let piece = Piece::new(index, BlockRange::OBJECT, Purpose::CheckFloors { through: self.latest });
            operations.start(cx, io_target, piece, Requester::Job(JobStep::FloorCheck(index)));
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
