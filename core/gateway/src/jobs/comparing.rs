//! The steps of a reconciliation and of an inspection (reconciliation rule).
//!
//! ```text
//! reconciliation:  Comparing ─► Writing the winners
//! inspection:      Comparing ─► Reading what the layer shows ─► Writing that under higher stamps
//! ```
//!
//! Nearly always either ends with the comparison. All phases belong to one epoch.
//!
//! A coalesce compares too, if it finds damage in a source whose inspection may be waiting for that very coalesce.

use paddock_membership::TransferSource;
use paddock_types::{Blocks, LayerId, Stamp};
use paddock_wire::Target;

use super::step::{Phase, RunningStep, StepResult};
use crate::IoError;
use crate::context::Context;
use crate::jobs::transfer::Role;
use crate::quorum::chain::Halt;
use crate::quorum::comparison::{Comparison, Suspects, outrank};
use crate::quorum::participants::Participants;

/// The blocks that a reconciliation could not compare, and the write that it has found the others to need.
#[derive(Debug)]
pub(super) struct Uncompared {
    blocks: Vec<(u16, Stamp)>,
    repair: Option<Blocks>,
}

impl RunningStep {
    pub(super) fn compare(
        &mut self,
        cx: &Context,
        layer: LayerId,
        participants: Participants,
        with_data: bool,
    ) -> Result<(), IoError> {
        let (call, (index, range)) = (self.call_to(cx, layer)?, self.blocks());
        self.phase = Phase::Comparing(Comparison::new(call, participants, layer, index, range, with_data));
        Ok(())
    }

    /// Goes on from the end of a comparison. Returns `None` if the step has entered another phase.
    pub(super) fn after_comparison(&mut self, cx: &Context) -> Result<Option<StepResult>, Halt> {
        let Phase::Comparing(comparison) = &self.phase else { unreachable!("nothing was being compared") };
        if let TransferSource::Layer(_) = self.transfer.from {
            let damaged = self.damaged.take().expect("a salvage begins with damage");
            let salvaged = comparison.salvage(cx, &damaged).ok_or(IoError::Damaged)?;
            return Ok(self.write_outcome(cx, Some(salvaged))?);
        }
        if !self.copies() {
            return Ok(Some(StepResult::Versions(comparison.blocks_to_compare(cx))));
        }
        if let Some(Uncompared { blocks, repair }) = self.uncompared.take().map(|it| *it) {
            return if comparison.hides(&blocks) {
                Ok(self.write_outcome(cx, repair)?)
            } else {
                Err(IoError::Damaged.into())
            };
        }
        let blocks = comparison.unreadable_blocks(cx);
        if !blocks.is_empty() {
            self.uncompared = Some(Box::new(Uncompared { blocks, repair: comparison.repair() }));
            return Ok(self.look_above(cx).map(|()| None)?);
        }
        let TransferSource::LeftOut(layer) = self.transfer.from else {
            let repair = comparison.repair();
            return Ok(self.write_outcome(cx, repair)?);
        };
        let Some(suspects) = comparison.suspects(cx) else { return Ok(Some(StepResult::Copied)) };
        // No read can tell what such a layer shows. It is about to be coalesced away, which ends the inspection.
        if cx.view.lies_under_reopened(layer) {
            return Err(IoError::Fenced.into());
        }
        self.suspects = Some(Box::new(suspects));
        self.read(cx, Target::Sealed(layer), layer).map(|()| None)
    }

    /// A reconciliation need not wait for an unreadable block that has been overwritten in a reopened layer, since no
    /// snapshot can show it. This compares that layer's stamps. An error if there is none, or it is not sealed yet.
    fn look_above(&mut self, cx: &Context) -> Result<(), IoError> {
        let is_sealed = |&above: &LayerId| cx.view.disk(self.disk).is_some_and(|disk| disk.top != above);
        let (TransferSource::Replicas(_), Some(above)) =
            (self.transfer.from, cx.view.reopened_above(self.transfer.into).filter(is_sealed))
        else {
            return Err(IoError::Damaged);
        };
        self.compare(cx, above, self.participants(), false)
    }

    /// Asks the replica that is left out of a coalesce's source for good copies of the `damaged` blocks, if the
    /// coalesce cannot wait for the source's inspection. Returns whether it has.
    pub(super) fn begin_salvage(&mut self, cx: &Context, source: LayerId, damaged: &Blocks) -> bool {
        let Ok(call) = self.call_to(cx, source) else { return false };
        let outsider = cx.view.left_out(source, call.slot_id());
        let coalesces = matches!(self.transfer.from, TransferSource::Layer(_));
        if !coalesces || outsider.is_none() || !cx.view.lies_under_reopened(source) {
            return false;
        }
        self.damaged = Some(Box::new(damaged.clone()));
        self.compare(cx, source, Participants { is_inspection: true, outsider }, true).is_ok()
    }

    /// Goes on from an inspection's read of what the layer shows.
    pub(super) fn outrank(
        &mut self,
        cx: &Context,
        suspects: &Suspects,
        shown: &Blocks,
    ) -> Result<Option<StepResult>, IoError> {
        if suspects.await_operator(shown) {
            return Err(IoError::Damaged);
        }
        self.write_outcome(cx, outrank(suspects, shown))
    }

    fn write_outcome(&mut self, cx: &Context, blocks: Option<Blocks>) -> Result<Option<StepResult>, IoError> {
        let role = || Role::of(cx, cx.view.disk(self.disk)?);
        match blocks {
            Some(_) if role() != Some(Role::Owner) => Err(IoError::Fenced),
            Some(blocks) => self.write(cx, blocks).map(|()| None),
            None => Ok(Some(StepResult::Copied)),
        }
    }
}
