//! An operation takes one piece of I/O from its block lock to its result.
//!
//! ```text
//! Locking ─► Scouting ─► Reading ─► Writing ─► the result
//! ```
//!
//! A write of whole blocks skips the read, and a read that needs no repair skips the write. A partial write and
//! a discard do both. Only a block status and a discard scout, and they may end there.
//!
//! A write is never given up within its generation (quorum-write rule): a copy that is still on its way could
//! land after a later read, and change the block with no write in between. So it goes on, with the same
//! stamp, through any number of epochs. A full cluster fails it before any data is sent, or else once a new
//! generation has fenced those copies.

pub(crate) mod compose;
pub mod locks;
mod losses;
mod merge;
pub mod piece;
mod reading;
pub mod table;
pub mod target;

use paddock_gateway_types::{Context, IoError, Need, WaitReason};
use paddock_types::{Blocks, DriveId, Stamp, Time};
use paddock_wire::{FencingToken, Reply};

use crate::object_map::coverage::Coverage;
use crate::object_map::scout::Scout;
use crate::operation::locks::{Access, Locks};
use crate::operation::merge::Merged;
use crate::operation::piece::{MapUse, Piece, PieceResult, Purpose};
use crate::operation::reading::read_level;
use crate::operation::target::IoTarget;
use crate::quorum::call::QuorumCall;
use crate::quorum::chain::{ChainRead, Halt};
use crate::quorum::resolver::ReadResult;
use crate::quorum::spec::ReadLevel;
use crate::quorum::state::QuorumIo;
use crate::quorum::tracker::OperationId;
use crate::quorum::tracker::Turn;
use crate::quorum::write::{QuorumWrite, Write, WriteCause, Written};

/// How often the pause of a read that waits for space doubles. Each try costs a dozen requests, and hundreds of reads
/// may wait for hours.
const MAX_DOUBLINGS: u32 = 5;

#[derive(Debug)]
pub struct Operation {
    id: OperationId,
    /// Its place among the operations that wait for a replica's window.
    turn: Turn,
    pub io_target: IoTarget,
    pub piece: Piece,
    /// Decided together with the kind of lock, and kept even if the disk becomes clean meanwhile.
    read_level: ReadLevel,
    /// The read would have restamped, while an absent replica was about to be levelled away.
    has_awaited_levelling: bool,
    /// How often the read has found no space for its repair.
    refusals: u32,
    /// What a recovery has found, while it reads what lies beneath that.
    lost: Option<Box<Blocks>>,
    merged: Option<Box<Merged>>,
    phase: Phase,
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "an operation is boxed whole, which saves a read a second allocation"
)]
enum Phase {
    Locking,
    Scouting(Scout),
    Reading(ChainRead),
    /// If the write is a read repair, `found` is what the read returns afterwards.
    Writing {
        write: QuorumWrite,
        found: Option<ReadResult>,
    },
    /// The operation cannot end yet, and will start again. No write of it is on its way.
    BackingOff {
        until: Time,
        reason: WaitReason,
    },
    /// A write has failed after its data was sent. It may be on one replica, so it can end only with its
    /// generation.
    NeedsNewGeneration(IoError),
}

#[derive(Debug)]
pub enum Progress {
    Pending,
    /// The write cannot reach a quorum, and can be failed as soon as the disk has been attached anew.
    NeedsNewGeneration,
    /// The write shows that the gateway was [reverted](Written::Outranked).
    Reverted,
    /// A read gives up its lock and queues for it again. Those that wait go first, because one of them
    /// may be a discard or an overwrite that makes the repair needless.
    StartAgain,
    Ended(Result<PieceResult, IoError>),
}

impl Operation {
    #[inline]
    pub fn new(cx: &Context, id: OperationId, io_target: IoTarget, piece: Piece) -> Self {
        Self {
            id,
            turn: Turn::first_of(id, piece.class),
            io_target,
            read_level: read_level(cx, io_target, &piece),
            piece,
            has_awaited_levelling: false,
            refusals: 0,
            lost: None,
            merged: None,
            phase: Phase::Locking,
        }
    }

    /// Frees what an operation that has ended still holds.
    fn drop_data(&mut self) {
        self.phase = Phase::Locking;
        (self.piece.purpose, self.lost, self.merged) = (Purpose::Read, None, None);
    }

    /// Asks for the operation's lock, and returns whether it may begin at once. If not, the release of
    /// another lock will name it.
    pub fn lock(&self, locks: &mut Locks) -> bool {
        let Piece { index, range, .. } = self.piece;
        self.access().is_none_or(|access| locks.lock((self.io_target.disk(), index), self.id, range, access))
    }

    /// The lock that the operation needs. It needs none if it draws no stamps and cannot meet this gateway's
    /// writes.
    fn access(&self) -> Option<Access> {
        match (self.io_target, &self.piece.purpose, self.read_level) {
            (IoTarget::Unattached(_) | IoTarget::Snapshot { .. }, ..) => None,
            (_, Purpose::CheckFloors { .. }, _) => None,
            (_, Purpose::Read | Purpose::Status { .. } | Purpose::Versions, ReadLevel::Quorum) => {
                Some(Access::Shared)
            }
            _ => Some(Access::Exclusive),
        }
    }

    /// The error with which the operation ends with its generation, instead of starting again in the next.
    pub(crate) fn failure(&self) -> Option<IoError> {
        match self.phase {
            Phase::NeedsNewGeneration(error) if self.piece.purpose.writes() => Some(error),
            _ => None,
        }
    }

    pub fn wake_at(&self, now: Time, io: &QuorumIo) -> Option<Time> {
        match self.phase {
            Phase::BackingOff { until, .. } => Some(until),
            _ => self.call()?.wake_at(now, &io.tracker),
        }
    }

    pub fn end_call(&self, io: &mut QuorumIo) {
        if let Some(call) = self.call() {
            call.end(&mut io.tracker);
        }
    }

    fn call(&self) -> Option<&QuorumCall> {
        match &self.phase {
            Phase::Scouting(scout) => scout.listing.as_ref().map(|listing| &listing.call),
            Phase::Reading(chain) => Some(chain.call()),
            Phase::Writing { write, .. } => Some(&write.call),
            Phase::Locking | Phase::BackingOff { .. } | Phase::NeedsNewGeneration(_) => None,
        }
    }

    pub fn wait_reason(&self, cx: &Context, io: &QuorumIo) -> WaitReason {
        match &self.phase {
            Phase::Locking => WaitReason::Lock,
            Phase::Scouting(_) => {
                self.call().expect("a scout waits only for a listing").wait_reason(cx, Need::ReadQuorum)
            }
            Phase::Reading(chain) => chain.wait_reason(cx, io),
            Phase::Writing { write, .. } => write.call.wait_reason(cx, write.need()),
            Phase::BackingOff { reason, .. } => reason.clone(),
            Phase::NeedsNewGeneration(_) => WaitReason::NewGeneration,
        }
    }

    /// Whether the operation may write data that it has already read under a new stamp: as a repair on an unclean
    /// disk, or as the rest of a block that is partly overwritten.
    pub(crate) fn may_restamp(&self) -> bool {
        let restamps = match self.piece.purpose {
            Purpose::Read => self.read_level != ReadLevel::Quorum,
            Purpose::Patch { .. } | Purpose::Recover => true,
            _ => false,
        };
        restamps && matches!(self.phase, Phase::Reading(_) | Phase::Writing { .. })
    }

    /// Whether the operation writes nothing but a repair, if that.
    pub fn is_read(&self) -> bool {
        matches!(
            self.piece.purpose,
            Purpose::Read | Purpose::Status { .. } | Purpose::Restamp | Purpose::Versions
        )
    }

    /// Whether the operation can be dropped, because it has sent nothing that could change a block.
    pub(crate) fn may_be_withdrawn(&self) -> bool {
        let has_written = match &self.phase {
            Phase::Writing { write, .. } => write.write.cause != WriteCause::OptionalRepair,
            Phase::NeedsNewGeneration(_) => true,
            _ => false,
        };
        !has_written && self.is_read()
    }

    pub(crate) fn is_reading(&self) -> bool {
        matches!(self.phase, Phase::Scouting(_) | Phase::Reading(_))
    }

    pub(crate) fn awaits_lock(&self) -> bool {
        matches!(self.phase, Phase::Locking)
    }

    /// Whether the operation waits for a fault in its slot to end, and not merely for its turn at a replica.
    pub fn is_stalled(&self, cx: &Context, io: &QuorumIo) -> bool {
        match &self.phase {
            Phase::Reading(chain) => chain.is_stalled(cx, io),
            Phase::Writing { write: QuorumWrite { call, .. }, .. } => {
                let may_store = |drive| !io.tracker.has_failed(cx, drive) && !call.is_full(drive);
                !call.replicas().is_write_quorum(|drive| call.has_answered(drive) || may_store(drive))
            }
            Phase::BackingOff { .. } => true,
            Phase::Locking | Phase::Scouting(_) | Phase::NeedsNewGeneration(_) => false,
        }
    }

    /// Starts the work. The operation must hold its lock.
    pub fn begin(&mut self, cx: &Context, io: &mut QuorumIo) -> Result<(), IoError> {
        if self.piece.purpose.map_use() != MapUse::default()
            && let Some(coverage) = Coverage::of(cx, io, self.io_target, self.piece.purpose.since())
        {
            self.phase = Phase::Scouting(Scout::new(coverage));
            return Ok(());
        }
        let data = match (&self.piece.purpose, self.patch()) {
            (Purpose::Write(data), _) => data.clone(),
            (_, Some((_, data))) if data.bytes.len() == self.piece.range.bytes() => data.clone(),
            _ => {
                self.lost = None;
                return self.read(cx, io).or_else(|halt| self.halt(cx, halt));
            }
        };
        let blocks = data.to_blocks(self.piece.range, self.draw_stamp(io));
        self.write(cx, io, blocks, WriteCause::Guest, None)
    }

    /// See [`QuorumCall::turn_in_next_epoch`].
    pub fn turn_in_next_epoch(&self) -> Turn {
        self.call().map_or(self.turn, QuorumCall::turn_in_next_epoch)
    }

    /// Starts a new quorum call, because answers of different epochs do not add up. A write keeps its stamp.
    /// A read starts again from the top layer, because the layers may have changed too.
    pub fn enter_epoch(&mut self, cx: &Context, io: &mut QuorumIo) -> Result<(), IoError> {
        self.turn = self.turn_in_next_epoch();
        self.end_call(io);
        match &mut self.phase {
            Phase::Scouting(_) | Phase::Reading(_) => self.begin(cx, io),
            Phase::Writing { .. } => {
                let new_call = self.write_call(cx)?;
                if let Phase::Writing { write: QuorumWrite { call, .. }, .. } = &mut self.phase {
                    *call = new_call;
                }
                Ok(())
            }
            Phase::Locking | Phase::BackingOff { .. } | Phase::NeedsNewGeneration(_) => Ok(()),
        }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        match &mut self.phase {
            Phase::Scouting(scout) => {
                if let Some(listing) = &mut scout.listing {
                    listing.accept(cx, drive, reply);
                }
            }
            Phase::Reading(chain) => chain.accept(cx, drive, reply),
            Phase::Writing { write, .. } => write.accept(cx, drive, reply),
            Phase::Locking | Phase::BackingOff { .. } | Phase::NeedsNewGeneration(_) => {}
        }
    }

    /// Sends whatever requests are needed now, and goes through as many phases as the answers allow.
    pub fn advance(&mut self, cx: &mut Context, io: &mut QuorumIo) -> Progress {
        if let Phase::Scouting(scout) = &mut self.phase {
            let (MapUse { scouts, may_skip }, index) = (self.piece.purpose.map_use(), self.piece.index);
            if scouts && scout.advance(cx, io, (self.id, self.turn), index).is_pending() {
                return Progress::Pending;
            }
            if may_skip && scout.coverage.lacks(cx, io, index) {
                return Progress::Ended(Ok(PieceResult::Skipped));
            }
            if let Err(error) = self.read(cx, io).or_else(|halt| self.halt(cx, halt)) {
                return Progress::Ended(Err(error));
            }
        }
        while let Phase::Reading(chain) = &mut self.phase {
            if self.io_target.is_withheld(cx) {
                return Progress::Ended(Err(IoError::Fenced));
            }
            let result = match chain.advance(cx, io) {
                Ok(None) => return Progress::Pending,
                Ok(Some(resolved)) => self.after_read(cx, io, resolved),
                Err(halt) => self.halt(cx, halt).map(|()| None),
            };
            if let Some(result) = result.transpose() {
                return Progress::Ended(result);
            }
        }
        match &mut self.phase {
            Phase::Writing { write, .. } => match write.advance(cx, &mut io.tracker) {
                Some(written) => self.after_write(cx, io, written),
                None => Progress::Pending,
            },
            // A write keeps its lock. If a later one overtook it, it would land on newer data, perhaps long
            // after its client has given it up.
            Phase::BackingOff { until, .. } if *until <= cx.now && self.piece.purpose.writes() => {
                self.read_level = read_level(cx, self.io_target, &self.piece);
                match self.begin(cx, io) {
                    Ok(()) => self.advance(cx, io),
                    Err(error) => Progress::Ended(Err(error)),
                }
            }
            Phase::BackingOff { until, .. } if *until <= cx.now => {
                (self.phase, self.read_level) = (Phase::Locking, read_level(cx, self.io_target, &self.piece));
                Progress::StartAgain
            }
            _ => Progress::Pending,
        }
    }

    /// Goes on from the end of a write. Lack of space fails a write, but never a read.
    fn after_write(&mut self, cx: &Context, io: &mut QuorumIo, written: Written) -> Progress {
        let Phase::Writing { write: QuorumWrite { call, write, .. }, found } = &mut self.phase else {
            unreachable!("nothing was being written")
        };
        call.end(&mut io.tracker);
        if (written, write.cause) == (Written::OnQuorum, WriteCause::Guest)
            && let Ok((_, top)) = self.io_target.resolve(&cx.view)
        {
            io.note_write(cx, (top, write.index), &write.blocks);
        }
        match (written, write.cause) {
            // The write must not be acknowledged. Nor may it start again, since its client may have gone on long ago.
            (Written::Outranked, _) => {
                self.phase = Phase::NeedsNewGeneration(IoError::Fenced);
                Progress::Reverted
            }
            // This copies a version that exists, so it does no harm if it lands late.
            (Written::Corrupt, WriteCause::OptionalRepair) => {
                self.back_off(cx, WaitReason::SoundCopy);
                Progress::Pending
            }
            (Written::Corrupt, _) => {
                self.phase = Phase::NeedsNewGeneration(IoError::Damaged);
                Progress::NeedsNewGeneration
            }
            (Written::OnQuorum, _) | (_, WriteCause::OptionalRepair) => Progress::Ended(Ok(found
                .take()
                .map_or(PieceResult::Done, |found| PieceResult::Blocks(found.blocks)))),
            (Written::Nowhere, _) if !self.piece.purpose.writes() => {
                for &stamp in found.iter().flat_map(|found| &found.orphans) {
                    io.abandon(stamp);
                }
                let pause = (cx.after_back_off() - cx.now) * (1 << self.refusals);
                self.refusals = MAX_DOUBLINGS.min(self.refusals + 1);
                self.phase = Phase::BackingOff { until: cx.now + pause, reason: WaitReason::Space };
                Progress::Pending
            }
            (Written::Nowhere, _) => Progress::Ended(Err(IoError::NoSpace)),
            (Written::PerhapsOnMinority, cause) => {
                if cause == WriteCause::Guest {
                    io.abandon(write.blocks.highest_stamp());
                }
                self.phase = Phase::NeedsNewGeneration(IoError::NoSpace);
                Progress::NeedsNewGeneration
            }
        }
    }

    fn back_off(&mut self, cx: &Context, reason: WaitReason) {
        self.phase = Phase::BackingOff { until: cx.after_back_off(), reason };
    }

    fn halt(&mut self, cx: &Context, halt: Halt) -> Result<(), IoError> {
        match halt {
            Halt::Wait(reason) => self.back_off(cx, reason),
            Halt::Fail(error) => return Err(error),
        }
        Ok(())
    }

    fn write(
        &mut self,
        cx: &Context,
        io: &mut QuorumIo,
        blocks: Blocks,
        cause: WriteCause,
        found: Option<ReadResult>,
    ) -> Result<(), IoError> {
        // Only a write of data is known beforehand to write anything.
        if !matches!(self.piece.purpose, Purpose::Write(_)) {
            io.object_maps.touch(self.io_target.disk(), self.piece.index);
        }
        let write = Write { token: self.fencing_token(), index: self.piece.index, blocks, cause };
        self.phase = Phase::Writing { write: QuorumWrite::new(self.write_call(cx)?, write), found };
        Ok(())
    }

    fn write_call(&self, cx: &Context) -> Result<QuorumCall, IoError> {
        let top = cx.view.disk(self.io_target.disk()).ok_or(IoError::Fenced)?.top;
        QuorumCall::for_object(cx, (self.id, self.turn), top, self.piece.index)
    }

    fn draw_stamp(&self, io: &mut QuorumIo) -> Stamp {
        io.draw_stamp(self.fencing_token().generation)
    }

    fn fencing_token(&self) -> FencingToken {
        let IoTarget::Disk(token) = self.io_target else { unreachable!("wrote to {:?}", self.io_target) };
        token
    }

    pub(crate) fn needs_lock(&self) -> bool {
        self.access().is_some()
    }

    pub fn check_invariants(&self, cx: &Context, locks: &Locks) {
        let is_granted = locks.is_granted((self.io_target.disk(), self.piece.index), self.id);
        assert_eq!(
            is_granted,
            self.access().map(|_| !self.awaits_lock()),
            "an operation runs exactly if it has its lock"
        );
        if let Some(call) = self.call() {
            call.check_invariants(cx);
        }
        if let (Phase::Writing { write, .. }, IoTarget::Disk(token)) = (&self.phase, self.io_target)
            && write.write.cause == WriteCause::Guest
        {
            assert_eq!(self.access(), Some(Access::Exclusive), "a stamp was drawn without an exclusive lock");
            assert_eq!(write.write.blocks.highest_stamp().generation, token.generation);
        }
    }
}
