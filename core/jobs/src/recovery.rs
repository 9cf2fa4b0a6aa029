//! Carries out `paddock disk recover`: overwrites each block that has no good copy with the older data that the replicas
//! have kept beneath it (damage rule).
//!
//! It reads the versions of every object, since the nodes' lists of damaged blocks are short. Its writes take locks
//! and stamps as a guest's do, so the guest may go on meanwhile.

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Disk, Event, Recovered};
use paddock_quorum_io::operation::piece::{Piece, PieceResult, Purpose};
use paddock_quorum_io::operation::target::IoTarget;
use paddock_types::{BlockRange, Content, Generation, ObjectIndex, Position, Time};
use paddock_wire::{FencingToken, MAX_DATA_BLOCKS};

use crate::routing::JobStep;
use crate::routing::RecoveryStep as Step;
use crate::routing::{Operations, Requester};

const MAX_RUNNING_STEPS: usize = 8;

#[derive(Debug)]
pub struct Recovery {
    pub asked_at: Position,
    /// The objects before this one have been searched, or have a step.
    next: ObjectIndex,
    steps: Vec<Step>,
    running: usize,
    outcome: Recovered,
    /// A failed step pauses the work until then, unless its generation has ended.
    pause: (Generation, Time),
}

impl Recovery {
    pub fn new(asked_at: Position) -> Self {
        let (next, steps, running, outcome, pause) = Default::default();
        Self { asked_at, next, steps, running, outcome, pause }
    }

    /// Starts what can be started. Returns when to call this again if no step ends.
    pub fn advance(&mut self, cx: &Context, operations: &mut Operations, disk: &Disk) -> Option<Time> {
        let (generation, resume_at) = self.pause;
        if generation == disk.generation && cx.now < resume_at {
            return Some(resume_at);
        }
        // The disk must become idle for a seal, whose new generation lets the work go on.
        while self.running < MAX_RUNNING_STEPS && (disk.unclean || !disk.history.needs_seal()) {
            let step = self.steps.pop().or_else(|| self.next_search(disk))?;
            // The fill may have marked a block that has rotted only since the order, which its handover will end.
            if step.damaged.is_some() && is_being_filled(cx, disk, step.index) {
                self.steps.push(step);
                return Some(cx.now + cx.tuning.repropose);
            }
            let (range, purpose) =
                step.damaged.map_or((BlockRange::OBJECT, Purpose::Versions), |it| (it, Purpose::Recover));
            let io_target = IoTarget::Disk(FencingToken { disk: disk.id, generation: disk.generation });
            operations.start(
                cx,
                io_target,
                Piece::new(step.index, range, purpose),
                Requester::Job(JobStep::Recovery(Step { generation: disk.generation, ..step })),
            );
            self.running += 1;
        }
        None
    }

    pub fn step_ended(&mut self, cx: &Context, step: Step, result: Result<PieceResult, IoError>) {
        if step.asked_at != self.asked_at {
            return;
        }
        self.running -= 1;
        match (result, step.damaged) {
            (Ok(PieceResult::Blocks(found)), None) => {
                let damaged =
                    found.iter().filter(|(_, version, _)| version.is_damaged()).map(|(block, ..)| block);
                let ranges = BlockRange::covering(damaged, MAX_DATA_BLOCKS);
                self.steps.extend(ranges.map(|range| Step { damaged: Some(range), ..step }));
            }
            (Ok(PieceResult::Blocks(outcome)), Some(_)) => {
                let count = |content| outcome.versions().filter(|it| it.content == content).count() as u64;
                self.outcome.restored += count(Content::Data);
                self.outcome.zeroed += count(Content::Zero);
                self.outcome.left += count(Content::Damaged);
            }
            (Ok(_), _) => {}
            (Err(_), _) => {
                self.steps.push(step);
                self.pause = (step.generation, cx.now + cx.tuning.repropose);
            }
        }
    }

    /// The event that reports the result, once there is one.
    pub fn result(&self, disk: &Disk) -> Option<Event> {
        let (asked_at, outcome, generation) = (self.asked_at, self.outcome, disk.generation);
        let is_done = self.running == 0 && self.steps.is_empty() && self.next.offset() >= disk.size;
        is_done.then_some(Event::Recovered { disk: disk.id, generation, asked_at, outcome })
    }

    fn next_search(&mut self, disk: &Disk) -> Option<Step> {
        let index = Some(self.next).filter(|index| index.offset() < disk.size)?;
        self.next.0 += 1;
        Some(Step { asked_at: self.asked_at, generation: disk.generation, index, damaged: None })
    }
}

/// Whether a drive is being filled with this object, in any layer that the disk reads.
fn is_being_filled(cx: &Context, disk: &Disk, index: ObjectIndex) -> bool {
    let owners = cx.view.chain(disk.top).filter_map(|layer| cx.view.disk_of_layer(layer));
    owners.filter_map(|it| cx.view.slot(it.slot_of(index))).any(|it| it.incoming().is_some())
}
