//! One step of a [transfer](super::transfer), from its first request to its result.
//!
//! ```text
//! Listing, or Surveying
//! Reading ─► Writing
//! Reading ─► AwaitingOffers ─► Reading ─► Writing
//! ```
//!
//! A block with no good copy is copied as a mark, and then the data beneath it follows. In the other order, a read of a
//! clone would find that data, and not look into the base.
//!
//! A step draws no stamps, and so needs no lock. It may be dropped at any point.

use std::iter;

use paddock_gateway_types::{Context, IoError, WaitReason};
use paddock_membership::{Transfer, TransferSource};
use paddock_quorum_io::quorum::call::QuorumCall;
use paddock_quorum_io::quorum::chain::{ChainRead, Halt};
use paddock_quorum_io::quorum::listing::Listing;
use paddock_quorum_io::quorum::spec::{ReadLevel, ReadSpec, Wanted};
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_quorum_io::quorum::survey::{Subject, Survey, Unsettled};
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_quorum_io::quorum::tracker::Turn;
use paddock_quorum_io::quorum::write::{QuorumWrite, Write, WriteCause, Written};
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, DiskId, DriveId, LayerId, ObjectIndex, Time, Version,
};
use paddock_wire::{Class, FencingToken, IndexPage, Reply, Target};

use super::old_copies::OldCopies;
use super::pacer::Pacer;
use super::transfer::{self, Step};

/// What a listing or a comparison counts as, and what a copy does beside its data.
const LOOK_BYTES: u64 = 128 << 10;
const COPY_OVERHEAD_BYTES: u64 = 8 << 10;
/// A replica has its digests in memory, and most slots have few objects in a night's layer. So a request for those
/// counts as little, and each digest is charged when it has come. A full page then counts as any other listing.
const DIGESTS_REQUEST_BYTES: u64 = 32 << 10;
const BYTES_PER_DIGEST: u64 = 384;

#[derive(Debug)]
pub(crate) struct RunningStep {
    pub(super) id: OperationId,
    /// Its place among the operations that wait for a replica's window.
    turn: Turn,
    disk: DiskId,
    transfer: Transfer,
    pub(super) step: Step,
    /// The versions that were read, if some are damaged, until the data beneath those has been read too.
    lost: Option<Blocks>,
    /// No drive had an old copy of the source left when the present read began.
    are_offers_made: bool,
    phase: Phase,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "few steps run at a time")]
enum Phase {
    /// The step asks the pacer for its turn at this time.
    Resting(Time),
    /// It begins at this time.
    Paced(Time),
    Listing(Listing),
    Reading(ChainRead),
    AwaitingOffers(OldCopies),
    Surveying(Survey),
    Writing(QuorumWrite),
}

#[derive(Debug)]
pub(crate) enum StepResult {
    Objects(IndexPage),
    Versions(Blocks),
    Copied,
}

impl RunningStep {
    pub(super) fn new(
        (id, class): (OperationId, Class),
        (disk, transfer): (DiskId, Transfer),
        step: Step,
    ) -> Self {
        let (turn, phase) = (Turn::first_of(id, class), Phase::Resting(Time::ZERO));
        Self { id, turn, disk, transfer, step, lost: None, are_offers_made: false, phase }
    }

    pub(super) fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        match &mut self.phase {
            Phase::Resting(_) | Phase::Paced(_) => {}
            Phase::Listing(listing) => listing.accept(cx, drive, reply),
            Phase::Reading(chain) => chain.accept(cx, drive, reply),
            Phase::AwaitingOffers(old_copies) => old_copies.accept(cx, drive, reply),
            Phase::Surveying(survey) => survey.accept(cx, drive, reply),
            Phase::Writing(write) => write.accept(cx, drive, reply),
        }
    }

    /// Answers of different epochs or revisions do not add up, so the step begins again. A copy only repeats its write. A
    /// reconciliation's write ends with its epoch: it may be of a version that only a levelled drive had, and another
    /// node may have found the layer settled since.
    pub(super) fn enter_epoch(&mut self, cx: &Context, io: &mut QuorumIo) {
        let Some(call) = self.call() else { return };
        call.end(&mut io.tracker);
        self.turn = call.turn_in_next_epoch();
        match (self.call_to(cx, self.transfer.into), &mut self.phase) {
            (Ok(new_call), Phase::Writing(QuorumWrite { call, .. }))
                if !self.transfer.from.is_reconciliation() =>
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
        io: &mut QuorumIo,
        pacer: &mut Pacer,
    ) -> Option<Result<StepResult, IoError>> {
        match self.go_on(cx, io, pacer) {
            Ok(result) => result.map(Ok),
            Err(Halt::Fail(error)) => Some(Err(error)),
            Err(Halt::Wait(_)) => {
                self.end_call(io);
                self.phase = Phase::Resting(cx.after_back_off());
                None
            }
        }
    }

    pub(super) fn wake_at(&self, now: Time, io: &QuorumIo) -> Option<Time> {
        if let Phase::Resting(until) | Phase::Paced(until) = self.phase {
            Some(until)
        } else {
            self.call()?.wake_at(now, &io.tracker)
        }
    }

    pub(super) fn end_call(&self, io: &mut QuorumIo) {
        if let Some(call) = self.call() {
            call.end(&mut io.tracker);
        }
    }

    pub(super) fn call(&self) -> Option<&QuorumCall> {
        match &self.phase {
            Phase::Resting(_) | Phase::Paced(_) => None,
            Phase::Reading(chain) => Some(chain.call()),
            Phase::Listing(Listing { call, .. })
            | Phase::AwaitingOffers(OldCopies { call, .. })
            | Phase::Surveying(Survey { call, .. })
            | Phase::Writing(QuorumWrite { call, .. }) => Some(call),
        }
    }

    /// Goes through as many phases as the answers allow.
    fn go_on(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        pacer: &mut Pacer,
    ) -> Result<Option<StepResult>, Halt> {
        loop {
            let result = match &mut self.phase {
                Phase::Resting(until) | Phase::Paced(until) if cx.now < *until => return Ok(None),
                Phase::Resting(_) => {
                    self.phase = Phase::Paced(self.book(cx, pacer, self.cost()));
                    None
                }
                Phase::Paced(_) => self.begin(cx).map(|()| None)?,
                Phase::Listing(listing) => {
                    return Ok(listing.advance(cx, &mut io.tracker).map(StepResult::Objects));
                }
                Phase::Reading(chain) => {
                    let Some(found) = chain.advance(cx, io)? else { return Ok(None) };
                    self.after_read(cx, found.blocks)?
                }
                Phase::AwaitingOffers(old_copies) => {
                    if !old_copies.advance(cx, &mut io.tracker) {
                        return Ok(None);
                    }
                    old_copies.call.end(&mut io.tracker);
                    (self.phase, self.are_offers_made) = (self.read(cx, Wanted::Copy)?, true);
                    None
                }
                Phase::Surveying(survey) => {
                    let Some(unsettled) = survey.advance(cx, &mut io.tracker) else { return Ok(None) };
                    if let digests @ 1.. = survey.listed_objects() as u64 {
                        self.book(cx, pacer, digests * BYTES_PER_DIGEST);
                    }
                    Some(match unsettled {
                        Unsettled::Objects(page) => StepResult::Objects(page),
                        Unsettled::Blocks(versions) => StepResult::Versions(versions),
                    })
                }
                Phase::Writing(write) => {
                    let Some(written) = write.advance(cx, &mut io.tracker) else { return Ok(None) };
                    write.call.end(&mut io.tracker);
                    match written {
                        Written::OnQuorum if self.lost.is_some() => {
                            self.phase = self.read(cx, Wanted::Beneath)?;
                            None
                        }
                        Written::OnQuorum => Some(StepResult::Copied),
                        Written::Corrupt => return Err(Halt::Wait(WaitReason::SoundCopy)),
                        Written::Nowhere | Written::PerhapsOnMinority => return Err(IoError::NoSpace.into()),
                        Written::Outranked => unreachable!("a transfer draws no stamp"),
                    }
                }
            };
            if result.is_some() {
                return Ok(result);
            }
        }
    }

    /// What the step counts as before it begins, in bytes.
    fn cost(&self) -> u64 {
        match self.step {
            Step::List { .. } if self.transfer.from.is_reconciliation() => DIGESTS_REQUEST_BYTES,
            Step::List { .. } | Step::FindBlocks { .. } => LOOK_BYTES,
            Step::Copy { range, .. } => COPY_OVERHEAD_BYTES + range.bytes() as u64,
        }
    }

    /// A step is charged to the drives that it lists, or else to those that it may write.
    fn book(&self, cx: &Context, pacer: &mut Pacer, bytes: u64) -> Time {
        let slot = match self.step {
            Step::List { slot, .. } => Some(slot),
            Step::FindBlocks { index } | Step::Copy { index, .. } => {
                cx.view.disk(self.disk).map(|disk| disk.slot_of(index))
            }
        };
        let drives =
            slot.and_then(|slot| cx.view.slot(slot)).into_iter().flat_map(|slot| slot.all_replicas());
        pacer.book(cx.now, &Vec::from_iter(drives), bytes)
    }

    fn begin(&mut self, cx: &Context) -> Result<(), Halt> {
        (self.lost, self.are_offers_made) = (None, false);
        let call = |slot| QuorumCall::new(cx, (self.id, self.turn), slot).ok_or(IoError::Fenced);
        self.phase =
            match (self.transfer.from, self.step) {
                (TransferSource::Replicas(layer), Step::List { slot, from, .. }) => {
                    Phase::Surveying(Survey::new(call(slot)?, Target::OwnCopy(layer), Subject::Objects(from)))
                }
                (TransferSource::Replicas(layer), Step::FindBlocks { index }) => Phase::Surveying(
                    Survey::new(self.call_to(cx, layer)?, Target::OwnCopy(layer), Subject::Blocks(index)),
                ),
                (_, Step::List { lineage, slot, from }) => {
                    let layer = transfer::source(&cx.view, self.transfer, lineage).ok_or(IoError::Fenced)?;
                    Phase::Listing(Listing::new(call(slot)?, Target::Sealed(layer), from))
                }
                (TransferSource::Replicas(_), Step::Copy { .. }) => self.read(cx, Wanted::Data)?,
                (_, Step::FindBlocks { .. }) => self.read(cx, Wanted::Versions)?,
                (_, Step::Copy { .. }) => self.read(cx, Wanted::Copy)?,
            };
        Ok(())
    }

    /// Returns `None` if the step has entered another phase.
    fn after_read(&mut self, cx: &Context, blocks: Blocks) -> Result<Option<StepResult>, Halt> {
        match (self.step, self.lost.take()) {
            (Step::FindBlocks { .. }, _) => return Ok(Some(StepResult::Versions(blocks))),
            (_, Some(lost)) => self.write(cx, older_data(&lost, &blocks))?,
            _ if !blocks.has_damage() || self.transfer.from.is_reconciliation() => self.write(cx, blocks)?,
            _ if self.are_offers_made => {
                self.lost = Some(blocks.without_data());
                self.write(cx, blocks)?;
            }
            _ => {
                let (call, (index, _)) = (self.call_to(cx, self.transfer.into)?, self.blocks());
                self.phase = Phase::AwaitingOffers(OldCopies::of_sources(cx, call, self.transfer, index)?);
            }
        }
        Ok(None)
    }

    fn read(&self, cx: &Context, wanted: Wanted) -> Result<Phase, Halt> {
        let (target, layer, read_level) = match self.transfer.from {
            TransferSource::Base(base) => (Target::Sealed(base), base, ReadLevel::Quorum),
            TransferSource::Replicas(layer) => (Target::OwnCopy(layer), layer, ReadLevel::Every),
        };
        let (index, range) = self.blocks();
        let spec = ReadSpec { wanted, read_level, ..ReadSpec::plain(cx, (self.disk, target), index, range)? };
        Ok(Phase::Reading(ChainRead::begin(cx, (self.id, self.turn), spec, layer)?))
    }

    fn write(&mut self, cx: &Context, blocks: Blocks) -> Result<(), IoError> {
        let token = FencingToken { disk: self.disk, generation: self.transfer.generation() };
        let (into, (index, _)) = (self.transfer.into, self.blocks());
        let write = Write { token, index, blocks, cause: WriteCause::Transfer(into) };
        self.phase = Phase::Writing(QuorumWrite::new(self.call_to(cx, into)?, write));
        Ok(())
    }

    fn call_to(&self, cx: &Context, layer: LayerId) -> Result<QuorumCall, IoError> {
        QuorumCall::for_object(cx, (self.id, self.turn), layer, self.blocks().0)
    }

    fn blocks(&self) -> (ObjectIndex, BlockRange) {
        match self.step {
            Step::List { from: index, .. } | Step::FindBlocks { index } => (index, BlockRange::OBJECT),
            Step::Copy { index, range } => (index, range),
        }
    }
}

/// The good data that lies `beneath` the damaged blocks among the `lost` ones.
fn older_data(lost: &Blocks, beneath: &Blocks) -> Blocks {
    let mut older = BlocksBuilder::new(lost.start);
    for (lost, (_, version, data)) in iter::zip(lost.versions(), beneath.iter()) {
        if lost.is_damaged() && !version.is_damaged() && version < lost {
            older.push(version, data);
        } else {
            older.push(Version::UNWRITTEN, None);
        }
    }
    older.finish()
}
