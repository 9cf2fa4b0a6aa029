//! An operation's read: what it asks the replicas for, and what follows from their answers.

use paddock_gateway_types::{Context, IoError, WaitReason};
use paddock_types::{BLOCK_BYTES, Blocks, Generation, Stamp, Version};
use paddock_wire::FencingToken;

use super::compose::{cause, discard, patch, recover, repair, sure_zeroes};
use super::locks::Access;
use super::piece::{Piece, PieceResult, Purpose};
use super::target::IoTarget;
use super::{Operation, Phase};
use crate::quorum::call::QuorumCall;
use crate::quorum::chain::{ChainRead, Halt};
use crate::quorum::resolver::{ReadRepair, ReadResult};
use crate::quorum::spec::{ReadLevel, ReadSpec, Wanted};
use crate::quorum::state::QuorumIo;
use crate::quorum::write::WriteCause;

impl Operation {
    pub(super) fn read(&mut self, cx: &Context, io: &QuorumIo) -> Result<(), Halt> {
        // To read again and again would fill the replicas' queues, and hold up the very levelling that is awaited.
        if self.has_awaited_levelling && self.await_levelling(cx, io) {
            return Ok(());
        }
        let ((target, layer), Piece { index, range, purpose, .. }) =
            (self.io_target.resolve(&cx.view)?, &self.piece);
        let spec = ReadSpec {
            wanted: match purpose {
                Purpose::Status { .. }
                | Purpose::Zero(_)
                | Purpose::Versions
                | Purpose::CheckFloors { .. } => Wanted::Versions,
                _ if self.lost.is_some() => Wanted::Beneath,
                _ => Wanted::Data,
            },
            since: purpose.since(),
            read_level: self.read_level,
            may_undo_orphans: self.access() == Some(Access::Exclusive),
            ..ReadSpec::plain(cx, (self.io_target.disk(), target), *index, *range)?
        };
        self.phase = Phase::Reading(ChainRead::begin(cx, (self.id, self.turn), spec, layer)?);
        Ok(())
    }

    /// Goes on from a read, to a write or to the result. Returns `None` if the operation has entered another phase.
    pub(super) fn after_read(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        resolved: ReadResult,
    ) -> Result<Option<PieceResult>, IoError> {
        if self.must_leave_to_writer(cx, &resolved) {
            self.back_off(cx, WaitReason::Source);
            return Ok(None);
        }
        let would_restamp = matches!(self.piece.purpose, Purpose::Read | Purpose::Status { .. })
            && resolved.repairs.contains(&ReadRepair::Restamp);
        if would_restamp && self.await_levelling(cx, io) {
            return Ok(None);
        }
        if resolved.blocks.has_damage() {
            self.note_loss(cx, io, &resolved.blocks)?;
            if self.log_floors(cx, &resolved).is_pending() {
                self.back_off(cx, WaitReason::LoggedFloor);
                return Ok(None);
            }
            if self.needs_old_data(cx) {
                return Err(IoError::Damaged);
            }
        }
        // Only the gateway that has the disk attached makes read repairs. A snapshot needs none, since all
        // its writes were acknowledged. A migration's target has waited for those that matter.
        let repairs = if let IoTarget::Disk(_) = self.io_target { &resolved.repairs[..] } else { &[] };
        // To zero part of an empty block is to zero all of it, which needs no space for data.
        let discards = match self.piece.purpose {
            Purpose::Zero(_) => true,
            Purpose::Patch { .. } => {
                self.piece.purpose.zeroes() && sure_zeroes(&resolved.blocks, &[], None) == [true]
            }
            _ => false,
        };
        let (blocks, cause, found) = match self.piece.purpose {
            Purpose::Status { since, .. } => {
                // On a clean disk every earlier write was acknowledged, so a replica that lags cannot make a
                // later read differ.
                let repairs = if self.read_level == ReadLevel::Quorum { &[] } else { repairs };
                return Ok(Some(PieceResult::Zeroes(sure_zeroes(&resolved.blocks, repairs, since))));
            }
            _ if discards => match discard(&resolved, self.draw_stamp(io)) {
                Some(blocks) => (blocks, WriteCause::Guest, None),
                None => return Ok(Some(PieceResult::Done)),
            },
            Purpose::Patch { .. } => {
                let (at, data) = self.patch().expect("it is a partial write");
                (patch(&resolved.blocks, at, data, self.draw_stamp(io))?, WriteCause::Guest, None)
            }
            Purpose::Versions => return Ok(Some(PieceResult::Blocks(resolved.blocks))),
            Purpose::CheckFloors { .. } => return Ok(Some(PieceResult::Done)),
            Purpose::Recover => return self.recover(cx, io, resolved.blocks),
            _ if repairs.is_empty() => return Ok(Some(PieceResult::Blocks(resolved.blocks))),
            _ => {
                let stamp = self.draw_stamp(io);
                let doubted_before =
                    if self.read_level == ReadLevel::Quorum { Generation(0) } else { stamp.generation };
                let cause = cause(&resolved, doubted_before);
                // Otherwise all that a guest reads would be copied to the stand-in.
                let has_stand_in =
                    |call: &QuorumCall| call.slot.all_replicas().any(|it| call.slot.stands_in(it));
                if cause == WriteCause::OptionalRepair && self.call().is_some_and(has_stand_in) {
                    return Ok(Some(PieceResult::Blocks(resolved.blocks)));
                }
                (repair(&resolved, stamp), cause, Some(resolved))
            }
        };
        self.write(cx, io, blocks, cause, found).map(|()| None)
    }

    /// Goes on from a recovery's first read, which finds the lost blocks, or from its second, which looks beneath them.
    fn recover(
        &mut self,
        cx: &Context,
        io: &mut QuorumIo,
        found: Blocks,
    ) -> Result<Option<PieceResult>, IoError> {
        let disk = cx.view.disk(self.io_target.disk());
        match self.lost.take() {
            // The order has ended while this read waited, perhaps for the very drive that has a good copy.
            _ if disk.is_none_or(|it| it.history.pending_recovery().is_none()) => Ok(Some(PieceResult::Done)),
            None if !found.has_damage() => Ok(Some(PieceResult::Done)),
            None => {
                self.lost = Some(Box::new(found.without_data()));
                self.read(cx, io).or_else(|halt| self.halt(cx, halt)).map(|()| None)
            }
            Some(lost) => match recover(&lost, &found, self.draw_stamp(io)) {
                (write, outcome) if write.highest_stamp() == Stamp::default() => {
                    Ok(Some(PieceResult::Blocks(outcome)))
                }
                (write, outcome) => self
                    .write(cx, io, write, WriteCause::Guest, Some(ReadResult::plain(outcome)))
                    .map(|()| None),
            },
        }
    }

    /// Whether this is a read at a migration's target that a later one could contradict, unless something is
    /// written first. The target may not write, so it waits for the write in flight to end, or for the attached
    /// gateway to settle the block.
    fn must_leave_to_writer(&self, cx: &Context, resolved: &ReadResult) -> bool {
        let IoTarget::Unattached(token) = self.io_target else { return false };
        // The attached gateway may be writing an older version of the block again, under a new stamp, because it
        // has missed an orphan write. That even undoes an orphan which resyncs have since spread to all replicas.
        let may_be_restamped = self.read_level != ReadLevel::Quorum
            && cx.view.disk(token.disk).is_some_and(|disk| disk.attachment.is_some());
        if may_be_restamped && resolved.blocks.versions().any(|it| it.stamp.generation < token.generation) {
            return true;
        }
        // On a clean disk, every write was acknowledged except those of a gateway that is still attached.
        let is_acknowledged = |version: Version| {
            cx.view.disk(token.disk).is_some_and(|disk| {
                self.read_level == ReadLevel::Quorum
                    && (disk.attachment.is_none() || version.stamp.generation < token.generation)
            })
        };
        let mut blocks = resolved.blocks.versions().zip(&resolved.repairs);
        blocks.any(|(version, &repair)| repair != ReadRepair::None && !is_acknowledged(version))
    }

    /// Pauses the read if its slot is about to do without an absent replica. It can then hear every replica, and copies
    /// nothing. Returns whether it has.
    fn await_levelling(&mut self, cx: &Context, io: &QuorumIo) -> bool {
        let is_expected = io.expects_levelling(cx, self.io_target.disk(), self.piece.index);
        if is_expected {
            self.has_awaited_levelling = true;
            self.phase = Phase::BackingOff { until: cx.now + cx.tuning.retry, reason: WaitReason::Levelling };
        }
        is_expected
    }

    /// Whether the piece returns or keeps any of the bytes that its blocks have. A disk may end within a block,
    /// and a write from that block's start to the disk's end keeps none.
    fn needs_old_data(&self, cx: &Context) -> bool {
        match &self.piece.purpose {
            Purpose::Patch { at: 0, data } => {
                let start =
                    self.piece.index.offset() + u64::from(self.piece.range.start) * BLOCK_BYTES as u64;
                cx.view
                    .disk(self.io_target.disk())
                    .is_none_or(|disk| start + (data.bytes.len() as u64) < disk.size)
            }
            Purpose::Read | Purpose::Patch { .. } => true,
            _ => false,
        }
    }
}

pub(super) fn read_level(cx: &Context, io_target: IoTarget, piece: &Piece) -> ReadLevel {
    let unclean = |token: FencingToken| cx.view.disk(token.disk).is_none_or(|disk| disk.unclean);
    match (&piece.purpose, io_target) {
        (Purpose::Restamp, _) => ReadLevel::Restamp,
        (Purpose::Read, IoTarget::Disk(token) | IoTarget::Unattached(token)) if unclean(token) => {
            ReadLevel::All
        }
        (Purpose::Status { .. }, IoTarget::Disk(token) | IoTarget::Unattached(token)) if unclean(token) => {
            ReadLevel::AllPatiently
        }
        // A discard skips blocks that read as zeroes. Without this, an orphan write on a replica that was not
        // heard would survive the discard (unclean-disk rule).
        (purpose, IoTarget::Disk(token)) if purpose.zeroes() && unclean(token) => ReadLevel::All,
        _ => ReadLevel::Quorum,
    }
}
