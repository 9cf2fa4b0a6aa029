//! One step of a [transfer](super::transfer), from its first request to its result.
//!
//! ```text
//! Listing
//! Reading ─► Writing ─► Pruning, in a coalesce
//! ```
//!
//! A step draws no stamps, and so needs no lock. It may be dropped at any point.

use paddock_membership::{Outsider, Transfer, TransferSource};
use paddock_types::{BlockRange, Blocks, DiskId, LayerId, NodeId, ObjectIndex, Time};
use paddock_wire::{FencingToken, Reply, Target};

use super::comparing::Uncompared;
use super::transfer::{self, Step};
use crate::context::{Context, OperationId};
use crate::quorum::call::QuorumCall;
use crate::quorum::chain::{ChainRead, Found, Halt};
use crate::quorum::comparison::{Comparison, Suspects};
use crate::quorum::listing::{Listed, Listing};
use crate::quorum::participants::Participants;
use crate::quorum::prune::Prune;
use crate::quorum::read::ReadSpec;
use crate::quorum::tracker::{ReplicaTracker, Turn};
use crate::quorum::write::{QuorumWrite, Write, WriteCause, Written};
use crate::{IoError, WaitReason};

#[derive(Debug)]
pub(crate) struct RunningStep {
    pub(super) id: OperationId,
    /// Its place among the operations that wait for a replica's window.
    turn: Turn,
    pub(super) disk: DiskId,
    pub(super) transfer: Transfer,
    pub(super) step: Step,
    pub(super) outsider: Option<Outsider>,
    /// What an inspection has found on the replica that was left out, while it reads what to outrank that with.
    pub(super) suspects: Option<Box<Suspects>>,
    /// What a coalesce has read, while it looks for good copies on a replica that is left out of its source.
    pub(super) damaged: Option<Box<Blocks>>,
    /// What a reconciliation could not read, while it looks whether that is overwritten.
    pub(super) uncompared: Option<Box<Uncompared>>,
    pub(super) phase: Phase,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "few steps run at a time")]
pub(super) enum Phase {
    /// The step begins at this time.
    Resting(Time),
    Listing(Listing),
    Reading(ChainRead),
    Comparing(Comparison),
    Writing(QuorumWrite),
    /// A coalesce has copied the blocks, and frees them in its source.
    Pruning(Prune),
}

#[derive(Debug)]
pub(crate) enum StepResult {
    Objects(Listed),
    Versions(Blocks),
    Copied,
}

impl RunningStep {
    pub(super) fn new(
        id: OperationId,
        (disk, transfer): (DiskId, Transfer),
        step: Step,
        outsider: Option<Outsider>,
    ) -> Self {
        let (suspects, damaged, uncompared) = Default::default();
        let (turn, phase) = (Turn::first_of(id), Phase::Resting(Time::ZERO));
        Self { id, turn, disk, transfer, step, outsider, suspects, damaged, uncompared, phase }
    }

    pub(super) fn accept(&mut self, cx: &Context, node: NodeId, reply: Reply) {
        match &mut self.phase {
            Phase::Resting(_) => {}
            Phase::Listing(listing) => listing.accept(cx, node, reply),
            Phase::Reading(chain) => chain.read.accept(cx, node, reply),
            Phase::Comparing(comparison) => comparison.accept(cx, node, reply),
            Phase::Writing(write) => write.accept(cx, node, reply),
            Phase::Pruning(prune) => prune.accept(cx, node, reply),
        }
    }

    /// Answers of different epochs do not add up, so the step begins again. A copy only repeats its write. A
    /// comparison's write could spread the blocks of a replica that has left since.
    pub(super) fn enter_epoch(&mut self, cx: &Context, tracker: &mut ReplicaTracker) {
        let Some(call) = self.call() else { return };
        call.end(tracker);
        self.turn = call.turn_in_next_epoch();
        match (self.call_to(cx, self.transfer.into), &mut self.phase) {
            (Ok(new_call), Phase::Writing(QuorumWrite { call, .. }) | Phase::Pruning(Prune { call, .. }))
                if !self.transfer.from.is_comparison() =>
            {
                *call = new_call
            }
            _ => self.phase = Phase::Resting(cx.now),
        }
    }

    /// Sends whatever requests are needed now, and returns the result once there is one.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
    ) -> Option<Result<StepResult, IoError>> {
        match self.go_on(cx, tracker) {
            Ok(result) => result.map(Ok),
            Err(Halt::Fail(error)) => Some(Err(error)),
            Err(Halt::Wait(_)) => {
                self.end_call(tracker);
                self.phase = Phase::Resting(cx.after_back_off());
                None
            }
        }
    }

    pub(super) fn wake_at(&self, now: Time, tracker: &ReplicaTracker) -> Option<Time> {
        if let Phase::Resting(until) = self.phase { Some(until) } else { self.call()?.wake_at(now, tracker) }
    }

    pub(super) fn end_call(&self, tracker: &mut ReplicaTracker) {
        if let Some(call) = self.call() {
            call.end(tracker);
        }
    }

    pub(super) fn call(&self) -> Option<&QuorumCall> {
        match &self.phase {
            Phase::Resting(_) => None,
            Phase::Reading(chain) => Some(&chain.read.call),
            Phase::Listing(Listing { call, .. })
            | Phase::Comparing(Comparison { call, .. })
            | Phase::Writing(QuorumWrite { call, .. })
            | Phase::Pruning(Prune { call, .. }) => Some(call),
        }
    }

    /// Goes through as many phases as the answers allow.
    fn go_on(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> Result<Option<StepResult>, Halt> {
        self.check_wanted(cx)?;
        let (index, range) = self.blocks();
        loop {
            let result = match &mut self.phase {
                Phase::Resting(until) if cx.now < *until => return Ok(None),
                Phase::Resting(_) => self.begin(cx).map(|()| None)?,
                Phase::Listing(listing) => return Ok(listing.advance(cx, tracker).map(StepResult::Objects)),
                Phase::Reading(chain) => {
                    let Some(found) = chain.advance(cx, tracker)? else { return Ok(None) };
                    let layer = chain.layer;
                    self.after_read(cx, layer, found)?
                }
                Phase::Comparing(comparison) => {
                    if !comparison.advance(cx, tracker) {
                        return Ok(None);
                    }
                    comparison.call.end(tracker);
                    self.after_comparison(cx)?
                }
                Phase::Writing(write) => {
                    let Some(written) = write.advance(cx, tracker) else { return Ok(None) };
                    write.call.end(tracker);
                    match written {
                        Written::OnQuorum if matches!(self.transfer.from, TransferSource::Layer(_)) => {
                            let (token, into, epoch) =
                                (write.write.token, self.transfer.into, cx.view.epoch());
                            let call = self.call_to(cx, into)?;
                            self.phase = Phase::Pruning(Prune { call, epoch, token, index, range, into });
                            None
                        }
                        Written::OnQuorum => Some(StepResult::Copied),
                        Written::Corrupt => return Err(Halt::Wait(WaitReason::SoundCopy)),
                        Written::Nowhere | Written::PerhapsOnMinority => return Err(IoError::NoSpace.into()),
                    }
                }
                Phase::Pruning(prune) => return Ok(prune.advance(cx, tracker).then_some(StepResult::Copied)),
            };
            if result.is_some() {
                return Ok(result);
            }
        }
    }

    fn begin(&mut self, cx: &Context) -> Result<(), Halt> {
        (self.suspects, self.damaged, self.uncompared) = Default::default();
        if let Step::List { lineage, slot, from } = self.step {
            let layer = transfer::source(&cx.view, self.transfer, lineage).ok_or(IoError::Fenced)?;
            let call = QuorumCall::new(cx, (self.id, self.turn), slot).ok_or(IoError::Fenced)?;
            let (target, participants) = match self.transfer.from {
                TransferSource::Layer(_) => (Target::Layer(layer), None),
                TransferSource::Base(_) => (Target::Sealed(layer), None),
                TransferSource::Replicas(_) | TransferSource::LeftOut(_) => {
                    (Target::OwnCopy(layer), Some(self.participants()))
                }
            };
            self.phase = Phase::Listing(Listing::new(call, target, participants, from));
            return Ok(());
        }
        match self.transfer.from {
            TransferSource::Layer(layer) => self.read(cx, Target::Layer(layer), layer),
            TransferSource::Base(base) => self.read(cx, Target::Sealed(base), base),
            TransferSource::Replicas(_) | TransferSource::LeftOut(_) => {
                Ok(self.compare(cx, self.transfer.into, self.participants(), self.copies())?)
            }
        }
    }

    /// Returns `None` if the step has entered another phase.
    fn after_read(&mut self, cx: &Context, layer: LayerId, found: Found) -> Result<Option<StepResult>, Halt> {
        let blocks = match found {
            Found::Blocks(found) => found.blocks,
            Found::Uninspected(damaged) if self.begin_salvage(cx, layer, &damaged) => return Ok(None),
            Found::Uninspected(_) => return Err(Halt::Wait(WaitReason::Inspection)),
        };
        match self.suspects.take() {
            Some(suspects) => Ok(self.outrank(cx, &suspects, &blocks)?),
            None if self.copies() => Ok(self.write(cx, blocks).map(|()| None)?),
            None => Ok(Some(StepResult::Versions(blocks))),
        }
    }

    pub(super) fn read(&mut self, cx: &Context, target: Target, layer: LayerId) -> Result<(), Halt> {
        let (index, range) = self.blocks();
        let spec = ReadSpec {
            with_data: self.copies(),
            copies_damage: true,
            awaits_inspection: self.suspects.is_none(),
            ..ReadSpec::plain(cx, (self.disk, target), index, range)?
        };
        self.phase = Phase::Reading(ChainRead::begin(cx, (self.id, self.turn), spec, layer)?);
        Ok(())
    }

    pub(super) fn write(&mut self, cx: &Context, blocks: Blocks) -> Result<(), IoError> {
        let token = FencingToken { disk: self.disk, generation: self.transfer.generation() };
        let (into, (index, _)) = (self.transfer.into, self.blocks());
        let write = Write { token, index, blocks, cause: WriteCause::Transfer(into) };
        self.phase = Phase::Writing(QuorumWrite::new(self.call_to(cx, into)?, write));
        Ok(())
    }

    pub(super) fn call_to(&self, cx: &Context, layer: LayerId) -> Result<QuorumCall, IoError> {
        QuorumCall::for_object(cx, (self.id, self.turn), layer, self.blocks().0)
    }

    pub(super) fn participants(&self) -> Participants {
        Participants::new(self.transfer, self.outsider.map(|it| it.node))
    }

    pub(super) fn copies(&self) -> bool {
        matches!(self.step, Step::Copy { .. })
    }

    pub(super) fn blocks(&self) -> (ObjectIndex, BlockRange) {
        match self.step {
            Step::List { from: index, .. } | Step::FindBlocks { index } => (index, BlockRange::OBJECT),
            Step::Copy { index, range } => (index, range),
        }
    }

    /// An error if the transfer must begin the step's slot anew.
    fn check_wanted(&self, cx: &Context) -> Result<(), IoError> {
        let disk = cx.view.disk(self.disk).ok_or(IoError::Fenced)?;
        let slot = if let Step::List { slot, .. } = self.step { slot } else { disk.slot_of(self.blocks().0) };
        cx.view.is_still_outsider(self.transfer, slot, self.outsider).then_some(()).ok_or(IoError::Fenced)
    }
}
