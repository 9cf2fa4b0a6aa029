//! A read through a clone and its bases. It makes one [`QuorumRead`] of the clone, and then one of each base for as
//! long as blocks are left that the layers above have not written.

use paddock_types::{BlockRange, Blocks, DiskId, LayerId, ObjectIndex, Version};
use paddock_wire::Target;

use crate::context::{Context, OperationId};
use crate::operation::compose::overlay;
use crate::quorum::call::QuorumCall;
use crate::quorum::read::{QuorumRead, ReadLevel, ReadSpec, Wanted};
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
            wanted: Wanted::Data,
            read_level: ReadLevel::Quorum,
            may_undo_orphans: false,
            sealed_before: cx.view.oldest_writable_generation(cx.view.disk(disk).ok_or(IoError::Fenced)?),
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
    ) -> Result<Option<ReadResult>, Halt> {
        loop {
            let covered = self.above.as_ref().map(|above| &above.blocks);
            let Some(resolved) = self.read.advance(cx, tracker, covered) else { return Ok(None) };
            self.read.call.end(tracker);
            let resolved = resolved?;
            let resolved = match self.above.take() {
                Some(above) => ReadResult { blocks: overlay(&above.blocks, &resolved.blocks), ..above },
                None => resolved,
            };
            let Some(base) = self.base_showing_through(cx, &resolved.blocks) else {
                return Ok(Some(resolved));
            };
            let spec = ReadSpec {
                target: Target::Sealed(base),
                read_level: ReadLevel::Quorum,
                may_undo_orphans: false,
                ..self.spec
            };
            self.read = read_lineage(cx, self.caller, spec, base)?;
            (self.layer, self.above) = (base, Some(resolved));
        }
    }

    pub(crate) fn wait_reason(&self, cx: &Context) -> WaitReason {
        self.read.call.wait_reason(cx, self.read.need(cx, self.above.as_ref().map(|above| &above.blocks)))
    }

    /// The base to read next, if the layer is a clone's and some of these blocks are unwritten or damaged in
    /// it. A reconciliation reads one layer alone.
    fn base_showing_through(&self, cx: &Context, blocks: &Blocks) -> Option<LayerId> {
        let is_unwritten = blocks.spans.iter().any(|span| span.version == Version::UNWRITTEN);
        if matches!(self.spec.target, Target::OwnCopy(_)) || !(is_unwritten || blocks.has_damage()) {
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
        Target::Base { .. } | Target::OwnCopy(_) => false,
    };
    if awaits_reconciliation {
        return Err(Halt::Wait(WaitReason::Reconciliation));
    }
    Ok(QuorumRead::new(QuorumCall::for_object(cx, caller, layer, spec.index)?, spec))
}
