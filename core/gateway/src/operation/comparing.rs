//! The operations of a reconciliation and of an inspection (reconciliation rule).
//!
//! ```text
//! reconciliation:  Comparing ─► Writing the winners
//! inspection:      Comparing ─► Reading what the layer shows ─► Writing that under higher stamps
//! ```
//!
//! Nearly always either ends with the comparison. All phases belong to one epoch.
//!
//! A coalesce compares too, if it finds damage in a source whose inspection may be waiting for that very coalesce.

use paddock_membership::{MemberState, Outsider, Transfer, TransferSource};
use paddock_types::{Blocks, LayerId, SlotId, Stamp};
use paddock_wire::Target;

use super::piece::{Piece, PieceResult, Purpose};
use super::{Operation, Phase};
use crate::IoError;
use crate::context::Context;
use crate::jobs::transfer::Role;
use crate::quorum::comparison::{Comparison, Suspects, outrank};
use crate::quorum::participants::Participants;
use crate::quorum::tracker::ReplicaTracker;
use crate::quorum::write::WriteCause;

/// The blocks that a reconciliation could not compare, and the write that it has found the others to need.
#[derive(Debug)]
pub(super) struct Uncompared {
    blocks: Vec<(u16, Stamp)>,
    repair: Option<Blocks>,
}

impl Operation {
    pub(super) fn is_comparison(&self) -> bool {
        matches!(self.piece.purpose, Purpose::Transfer { transfer, .. } if transfer.from.is_comparison())
    }

    pub(super) fn begin_comparison(
        &mut self,
        cx: &Context,
        transfer: Transfer,
        with_data: bool,
        outsider: Option<Outsider>,
    ) -> Result<(), IoError> {
        let (call, Piece { index, range, .. }) = (self.new_call(cx, transfer.into)?, &self.piece);
        let participants = Participants::new(transfer, outsider.map(|it| it.node));
        self.phase =
            Phase::Comparing(Comparison::new(call, participants, transfer.into, *index, *range, with_data));
        (self.suspects, self.uncompared) = (None, None);
        Ok(())
    }

    /// Advances a comparison, if one is under way, and goes on from its end. Returns `None` unless the operation
    /// has its result.
    pub(super) fn advance_comparison(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
    ) -> Result<Option<PieceResult>, IoError> {
        let (Phase::Comparing(comparison), &Purpose::Transfer { transfer, copy, outsider }) =
            (&mut self.phase, &self.piece.purpose)
        else {
            return Ok(None);
        };
        if !comparison.advance(cx, tracker) {
            return Ok(None);
        }
        if let TransferSource::Layer(_) = transfer.from {
            let damaged = self.damaged.take().expect("a salvage begins with damage");
            let salvaged = comparison.salvage(cx, &damaged).ok_or(IoError::Damaged)?;
            return self.write_outcome(cx, Some(salvaged));
        }
        if !copy {
            return Ok(Some(PieceResult::Blocks(comparison.blocks_to_compare(cx))));
        }
        if let Some(Uncompared { blocks, repair }) = self.uncompared.take().map(|it| *it) {
            return if comparison.hides(&blocks) {
                self.write_outcome(cx, repair)
            } else {
                Err(IoError::Damaged)
            };
        }
        let blocks = comparison.unreadable_blocks(cx);
        if !blocks.is_empty() {
            self.uncompared = Some(Box::new(Uncompared { blocks, repair: comparison.repair() }));
            self.look_above(cx, transfer, outsider)?;
            return self.advance_comparison(cx, tracker);
        }
        let TransferSource::LeftOut(layer) = transfer.from else {
            let repair = comparison.repair();
            return self.write_outcome(cx, repair);
        };
        let Some(suspects) = comparison.suspects(cx) else { return Ok(Some(PieceResult::Done)) };
        // No read can tell what such a layer shows. It is about to be coalesced away, which ends the inspection.
        if cx.view.lies_under_reopened(layer) {
            return Err(IoError::Fenced);
        }
        self.suspects = Some(Box::new(suspects));
        self.read(cx, Target::Sealed(layer), layer, None).map(|()| None)
    }

    /// A reconciliation need not wait for an unreadable block that has been overwritten in a reopened layer, since no
    /// snapshot can show it. This compares that layer's stamps. An error if there is none, or it is not sealed yet.
    fn look_above(
        &mut self,
        cx: &Context,
        transfer: Transfer,
        outsider: Option<Outsider>,
    ) -> Result<(), IoError> {
        let is_sealed =
            |&above: &LayerId| cx.view.disk(self.io_target.disk()).is_some_and(|disk| disk.top != above);
        let (TransferSource::Replicas(_), Some(above)) =
            (transfer.from, cx.view.reopened_above(transfer.into).filter(is_sealed))
        else {
            return Err(IoError::Damaged);
        };
        let (call, Piece { index, range, .. }) = (self.new_call(cx, above)?, &self.piece);
        let participants = Participants::new(transfer, outsider.map(|it| it.node));
        self.phase = Phase::Comparing(Comparison::new(call, participants, above, *index, *range, false));
        Ok(())
    }

    /// Asks the replica that is left out of a coalesce's source for good copies of the `damaged` blocks, if the
    /// coalesce cannot wait for the source's inspection. Returns whether it has.
    pub(super) fn begin_salvage(&mut self, cx: &Context, source: LayerId, damaged: &Blocks) -> bool {
        let Ok(call) = self.new_call(cx, source) else { return false };
        let outsider = cx.view.left_out(source, call.slot_id());
        if !self.piece.purpose.coalesces() || outsider.is_none() || !cx.view.lies_under_reopened(source) {
            return false;
        }
        let (participants, Piece { index, range, .. }) =
            (Participants { is_inspection: true, outsider }, &self.piece);
        self.phase = Phase::Comparing(Comparison::new(call, participants, source, *index, *range, true));
        self.damaged = Some(Box::new(damaged.clone()));
        true
    }

    /// Goes on from an inspection's read of what the layer shows.
    pub(super) fn outrank(
        &mut self,
        cx: &Context,
        suspects: &Suspects,
        shown: &Blocks,
    ) -> Result<Option<PieceResult>, IoError> {
        if suspects.await_operator(shown) {
            return Err(IoError::Damaged);
        }
        self.write_outcome(cx, outrank(suspects, shown))
    }

    /// Whether a read that finds no good copy in the layer's chain must wait for a replica that is left out. The
    /// inspection's own read cannot. A coalesce minds only its source, since another layer's inspection may be waiting
    /// for the next coalesce.
    pub(super) fn awaits_inspection(&self, cx: &Context, layer: LayerId, slot: SlotId) -> bool {
        let may_return = |node| cx.view.member(node).is_some_and(|member| member.state != MemberState::Out);
        if self.piece.purpose.coalesces() {
            return cx.view.left_out(layer, slot).is_some_and(may_return);
        }
        let disk = cx.view.layer(layer).and_then(|layer| cx.view.disk_of(layer.lineage));
        self.suspects.is_none()
            && disk.is_some_and(|disk| cx.view.left_out_of_disk(disk, slot).any(may_return))
    }

    fn write_outcome(
        &mut self,
        cx: &Context,
        blocks: Option<Blocks>,
    ) -> Result<Option<PieceResult>, IoError> {
        let role = || Role::of(cx, cx.view.disk(self.io_target.disk())?);
        match (blocks, &self.piece.purpose) {
            (Some(_), _) if role() != Some(Role::Owner) => Err(IoError::Fenced),
            (Some(blocks), &Purpose::Transfer { transfer, .. }) => {
                self.write(cx, blocks, WriteCause::Transfer(transfer.into), None).map(|()| None)
            }
            _ => Ok(Some(PieceResult::Done)),
        }
    }
}
