//! A read through a clone and its bases. It makes one [`QuorumRead`] of the clone, and then one of each base for as
//! long as blocks are left that the layers above have not written.

use paddock_membership::MemberState;
use paddock_types::{BlockRange, Blocks, Content, DiskId, LayerId, ObjectIndex, SlotId, Version};
use paddock_wire::Target;

use crate::context::{Context, OperationId};
use crate::operation::compose::overlay;
use crate::quorum::call::QuorumCall;
use crate::quorum::read::{QuorumRead, ReadLevel, ReadSpec};
use crate::quorum::resolver::ReadResult;
use crate::quorum::tracker::{ReplicaTracker, Turn};
use crate::{IoError, WaitReason};

#[derive(Debug)]
pub(crate) struct ChainRead {
    /// Of the lineage of `layer`.
    pub read: QuorumRead,
    pub layer: LayerId,
    /// What the clone and any nearer bases have, if `layer` is a base.
    above: Option<ReadResult>,
    caller: (OperationId, Turn),
    spec: ReadSpec,
}

/// Why a read or a write cannot go on.
#[derive(Debug)]
pub(crate) enum Halt {
    /// It may begin again later.
    Wait(WaitReason),
    Fail(IoError),
}

#[derive(Debug)]
pub(crate) enum Found {
    Blocks(ReadResult),
    /// These blocks of [`ChainRead::layer`] have damage that an inspection may still cure.
    Uninspected(Blocks),
}

impl From<IoError> for Halt {
    fn from(error: IoError) -> Self {
        Self::Fail(error)
    }
}

impl ReadSpec {
    /// A read of data, for which a quorum is enough.
    pub(crate) fn plain(
        cx: &Context,
        (disk, target): (DiskId, Target),
        index: ObjectIndex,
        range: BlockRange,
    ) -> Result<Self, IoError> {
        Ok(Self {
            disk,
            target,
            index,
            range,
            with_data: true,
            read_level: ReadLevel::Quorum,
            may_undo_orphans: false,
            sealed_before: cx.view.oldest_writable_generation(cx.view.disk(disk).ok_or(IoError::Fenced)?),
            copies_damage: false,
            has_backed_off: false,
            awaits_inspection: true,
            needs_every_replica: false,
        })
    }
}

impl ChainRead {
    /// `layer` is the one that the spec's target means.
    pub(crate) fn begin(
        cx: &Context,
        caller: (OperationId, Turn),
        spec: ReadSpec,
        layer: LayerId,
    ) -> Result<Self, Halt> {
        Ok(Self { read: read_lineage(cx, caller, spec, layer)?, layer, above: None, caller, spec })
    }

    /// Sends whatever requests are needed now, and returns the result once there is one.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
    ) -> Result<Option<Found>, Halt> {
        loop {
            let covered = self.above.as_ref().map(|above| &above.blocks);
            let Some(resolved) = self.read.advance(cx, tracker, covered) else { return Ok(None) };
            self.read.call.end(tracker);
            let resolved = resolved?;
            if self.read.awaits_inspection(covered, &resolved) {
                return Ok(Some(Found::Uninspected(resolved.blocks)));
            }
            let resolved = match self.above.take() {
                Some(above) => ReadResult {
                    blocks: overlay(&above.blocks, &resolved.blocks),
                    needs_lower_layers: false,
                    ..above
                },
                None => resolved,
            };
            let beneath = self.beneath_excluded_orphans(cx, &resolved);
            let Some(base) = beneath.or_else(|| self.base_showing_through(cx, &resolved.blocks)) else {
                return Ok(Some(Found::Blocks(resolved)));
            };
            let spec = ReadSpec {
                target: Target::Sealed(base),
                read_level: ReadLevel::Quorum,
                may_undo_orphans: false,
                needs_every_replica: resolved.needs_lower_layers,
                ..self.spec
            };
            self.read = read_lineage(cx, self.caller, spec, base)?;
            (self.layer, self.above) = (base, Some(resolved));
        }
    }

    pub(crate) fn wait_reason(&self, cx: &Context) -> WaitReason {
        self.read.call.wait_reason(cx, self.read.need(cx, self.above.as_ref().map(|above| &above.blocks)))
    }

    /// The layer under the top one, if an excluded replica's orphan write may hide the only good copy of a sealed block.
    fn beneath_excluded_orphans(&self, cx: &Context, resolved: &ReadResult) -> Option<LayerId> {
        let ReadResult { ref blocks, needs_lower_layers, .. } = *resolved;
        let may_be_hidden = needs_lower_layers || blocks.has_damage();
        let disk = cx.view.disk(self.spec.disk).filter(|disk| may_be_hidden && disk.top == self.layer)?;
        let excluded = cx.view.excluded_copy_of(disk, disk.slot_of(self.spec.index));
        let is_sealed =
            |it: Version| excluded.as_ref().is_some_and(|copy| it.stamp.generation < copy.generations.start);
        let is_lost = |it: Version| it.content == Content::Damaged && is_sealed(it);
        cx.view.chain(self.layer).nth(1).filter(|_| needs_lower_layers || blocks.versions().any(is_lost))
    }

    /// The base to read next, if the layer is a clone's and some of these blocks are unwritten or damaged in
    /// it. A coalesce reads one layer alone.
    fn base_showing_through(&self, cx: &Context, blocks: &Blocks) -> Option<LayerId> {
        let is_unwritten = blocks.spans.iter().any(|span| span.version == Version::UNWRITTEN);
        if matches!(self.spec.target, Target::Layer(_)) || !(is_unwritten || blocks.has_damage()) {
            return None;
        }
        // A clone that has grown has objects beyond the end of its base, for which the base has no slots.
        let reaches = |&base: &LayerId| {
            let disk = cx.view.layer(base).and_then(|base| cx.view.disk_of(base.lineage));
            disk.is_some_and(|disk| self.spec.index.offset() < disk.size)
        };
        cx.view.base(self.layer).filter(reaches)
    }
}

fn read_lineage(
    cx: &Context,
    caller: (OperationId, Turn),
    spec: ReadSpec,
    layer: LayerId,
) -> Result<QuorumRead, Halt> {
    let awaits_reconciliation = match spec.target {
        Target::Sealed(_) => cx.view.awaits_reconciliation(layer, cx.me.gateway),
        Target::Disk(token) => cx.view.awaits_reconciliation_of_rollback(token.disk, cx.me.gateway),
        Target::Layer(_) | Target::Base { .. } | Target::OwnCopy(_) => false,
    };
    if awaits_reconciliation {
        return Err(Halt::Wait(WaitReason::Reconciliation));
    }
    let call = QuorumCall::for_object(cx, caller, layer, spec.index)?;
    let awaits_inspection = spec.awaits_inspection && is_left_out(cx, spec.target, layer, call.slot_id());
    Ok(QuorumRead::new(cx, call, ReadSpec { awaits_inspection, ..spec }))
}

/// Whether a read that finds no good copy in the layer's chain must wait for a replica that is left out. A coalesce
/// minds only its source, since another layer's inspection may be waiting for the next coalesce.
fn is_left_out(cx: &Context, target: Target, layer: LayerId, slot: SlotId) -> bool {
    let may_return = |node| cx.view.member(node).is_some_and(|member| member.state != MemberState::Out);
    if let Target::Layer(_) = target {
        return cx.view.left_out(layer, slot).is_some_and(may_return);
    }
    let disk = cx.view.layer(layer).and_then(|layer| cx.view.disk_of(layer.lineage));
    disk.is_some_and(|disk| cx.view.left_out_of_disk(disk, slot).any(may_return))
}
