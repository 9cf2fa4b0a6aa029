//! Background work. The [`consistency_check`] and a [`recovery`] fall to whichever gateway has the disk attached. The
//! [`transfers`] need no attachment, and fall to the gateway inside one of the disk's replicas.

pub mod consistency_check;
pub mod floor_check;
mod lane;
mod old_copies;
mod pacer;
pub mod recovery;
pub mod routing;
mod step;
mod transfer;
pub mod transfers;
pub mod vouching;

use std::collections::BTreeSet;

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Disk, Event};
use paddock_quorum_io::operation::piece::PieceResult;
use paddock_quorum_io::operation::target::IoTarget;
use paddock_quorum_io::quorum::spec::doubts_sealed_layers;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_types::Time;
use paddock_wire::FencingToken;

use crate::consistency_check::{CheckProgress, ConsistencyCheck};
use crate::floor_check::FloorCheck;
use crate::recovery::Recovery;
use crate::routing::JobStep;
use crate::routing::{Job, Operations, Requester};
use crate::vouching::Vouching;

/// The jobs of one attached disk.
#[derive(Debug, Default)]
pub struct BackgroundJobs {
    pub consistency_check: Option<ConsistencyCheck>,
    /// Once the check has found that the replicas agree: the operations from before then that may still restamp
    /// a block. One may have missed an orphan write that has since spread, and would still undo it.
    restamping: Option<BTreeSet<OperationId>>,
    pub recovery: Option<Recovery>,
    pub floor_check: FloorCheck,
    pub vouching: Vouching,
}

impl BackgroundJobs {
    /// Starts what can be started. Returns when to call this again if nothing else happens.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        operations: &mut Operations,
        disk: &Disk,
    ) -> Option<Time> {
        let asked_at = disk.history.pending_recovery();
        if self.recovery.as_ref().map(|it| it.asked_at) != asked_at {
            self.recovery = asked_at.map(Recovery::new);
        }
        let recovery = self.recovery.as_mut().and_then(|it| it.advance(cx, operations, disk));
        let vouching = self.vouching.advance(cx, io, disk);
        self.advance_check(cx, io, operations, disk).into_iter().chain(recovery).chain(vouching).min()
    }

    fn advance_check(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        operations: &mut Operations,
        disk: &Disk,
    ) -> Option<Time> {
        if !disk.unclean {
            self.end_consistency_check(io, operations);
            return None;
        }
        let consistency_check = self.consistency_check.get_or_insert_with(|| {
            io.begin_levelling_wait(cx, disk.id);
            ConsistencyCheck::new(operations.new_job(Job::ConsistencyCheck(disk.id)), disk)
        });
        match consistency_check.advance(cx, &mut io.tracker) {
            CheckProgress::Pending(_) if consistency_check.is_done() => {
                let running = operations.restamping(disk.id);
                let earlier = self.restamping.get_or_insert_with(|| running.clone());
                earlier.retain(|id| running.contains(id));
                (!earlier.is_empty()).then(|| cx.now + cx.tuning.retry)
            }
            CheckProgress::Pending(at) => at,
            CheckProgress::Restamp(piece) => {
                let io_target = IoTarget::Disk(FencingToken { disk: disk.id, generation: disk.generation });
                operations.start(cx, io_target, piece, Requester::Job(JobStep::ConsistencyCheck));
                None
            }
        }
    }

    pub fn restamp_ended(
        &mut self,
        cx: &Context,
        io_target: IoTarget,
        result: &Result<PieceResult, IoError>,
    ) {
        if let Some(consistency_check) = &mut self.consistency_check
            && io_target.fencing_token() == Some(consistency_check.token)
        {
            consistency_check.restamp_ended(cx, result);
        }
    }

    /// The result of a job that has finished and the view does not show it yet.
    pub fn notice(&self, cx: &Context, disk: &Disk) -> Option<Event> {
        let is_due = disk.unclean
            && !doubts_sealed_layers(cx, disk.id)
            && self.restamping.as_ref().is_some_and(BTreeSet::is_empty);
        let check = self.consistency_check.as_ref().filter(|_| is_due).and_then(ConsistencyCheck::result);
        check.or_else(|| self.recovery.as_ref()?.result(disk))
    }

    /// Drops the consistency check. Its findings hold only for one generation, since the next may begin with
    /// new orphan writes.
    pub fn end_consistency_check(&mut self, io: &mut QuorumIo, operations: &mut Operations) {
        self.restamping = None;
        if let Some(mut consistency_check) = self.consistency_check.take() {
            consistency_check.cancel_call(&mut io.tracker);
            operations.end_job(consistency_check.id);
        }
    }
}
