//! A read through a clone and its bases. It makes one [`QuorumRead`] of the clone, and then one of each base for as
//! long as blocks are left that the layers above have not written.
//!
//! It skips a base whose [object map](crate::object_map) shows those blocks as unwritten. On its way it adds to the map of
//! each base that is itself a clone, so later reads cost as much at any depth as in the first clone.
//!
//! If the clone's latest reads have gone on to a base, the next asks that base together with the clone, and so takes one
//! round trip. A base does not change, so it does not matter which is read first.

use std::ops::Range;

use paddock_gateway_types::{Context, IoError, Need, WaitReason};
use paddock_types::{BlockRange, Blocks, DiskId, DriveId, LayerId, ObjectIndex, Version};
use paddock_wire::{Reply, RequestId, Target};

use crate::floors::Place;
use crate::object_map::lineage::Presence;
use crate::object_map::{SharedMap, Stack};
use crate::quorum::call::QuorumCall;
use crate::quorum::listing::Listing;
use crate::quorum::overlay::overlay;
use crate::quorum::read::QuorumRead;
use crate::quorum::resolver::ReadResult;
use crate::quorum::spec::{ReadLevel, ReadSpec, Wanted, target_now};
use crate::quorum::state::QuorumIo;
use crate::quorum::tracker::OperationId;
use crate::quorum::tracker::Turn;

#[derive(Debug)]
pub struct ChainRead {
    step: Step,
    /// Set once the read has gone on to the bases.
    descent: Option<Descent>,
    head_start: Option<Box<HeadStart>>,
    /// The requests that the clone was sent after a head start. Once the base's call is the step, it would take their late
    /// replies for its own.
    clone_requests: Range<RequestId>,
    has_begun: bool,
    caller: (OperationId, Turn),
    spec: ReadSpec,
    /// The one that the spec's target means.
    layer: LayerId,
}

/// What is being asked of one lineage.
#[derive(Debug)]
enum Step {
    Reading(QuorumRead),
    Listing(Listing),
    /// A read of the whole object's versions, for the map.
    Mapping(QuorumRead),
}

#[derive(Debug)]
struct Descent {
    /// What the clone and the nearer bases have.
    above: ReadResult,
    bases: Stack,
    /// The base that the step is for.
    depth: usize,
}

/// A read of a base that was sent before the clone's. It only collects answers until the clone's has ended.
#[derive(Debug)]
struct HeadStart {
    read: QuorumRead,
    requests: Range<RequestId>,
    bases: Stack,
    depth: usize,
}

/// Why a read or a write cannot go on.
#[derive(Debug)]
pub enum Halt {
    /// It may begin again later.
    Wait(WaitReason),
    Fail(IoError),
}

impl From<IoError> for Halt {
    fn from(error: IoError) -> Self {
        Self::Fail(error)
    }
}

impl ChainRead {
    /// `layer` is the one that the spec's target means.
    #[inline]
    pub fn begin(
        cx: &Context,
        caller: (OperationId, Turn),
        spec: ReadSpec,
        layer: LayerId,
    ) -> Result<Self, Halt> {
        let step = Step::Reading(read_lineage(cx, caller, spec, layer)?);
        let clone_requests = Range::default();
        Ok(Self {
            step,
            descent: None,
            head_start: None,
            clone_requests,
            has_begun: false,
            caller,
            spec,
            layer,
        })
    }

    pub fn call(&self) -> &QuorumCall {
        match &self.step {
            Step::Reading(read) | Step::Mapping(read) => &read.call,
            Step::Listing(listing) => &listing.call,
        }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        if let Some(head_start) = self.head_start.as_mut().filter(|it| it.requests.contains(&reply.id)) {
            return head_start.read.accept(cx, drive, reply);
        }
        match &mut self.step {
            _ if self.clone_requests.contains(&reply.id) => {}
            Step::Reading(read) | Step::Mapping(read) => read.accept(cx, drive, reply),
            Step::Listing(listing) => listing.accept(cx, drive, reply),
        }
    }

    /// Sends whatever requests are needed now, and returns the result once there is one.
    pub fn advance(&mut self, cx: &mut Context, io: &mut QuorumIo) -> Result<Option<ReadResult>, Halt> {
        if !self.has_begun {
            (self.has_begun, self.head_start) = (true, self.ask_base(cx, io));
        }
        loop {
            let found = match &mut self.step {
                Step::Reading(read) | Step::Mapping(read) => {
                    let covered = self.descent.as_ref().map(|descent| &descent.above.blocks);
                    let Some(found) = read.advance(cx, io, covered) else { return Ok(None) };
                    read.call.end(&mut io.tracker);
                    Some(found?)
                }
                Step::Listing(listing) => {
                    let Descent { bases, depth, .. } = self.descent.as_ref().expect("only bases are listed");
                    if bases[*depth]
                        .get()
                        .list(cx, &mut io.tracker, listing, &mut io.object_maps.bytes)
                        .is_pending()
                    {
                        return Ok(None);
                    }
                    None
                }
            };
            if let Some(found) = found
                && let Some(result) = self.take_in(cx, io, found)?
            {
                return Ok(Some(result));
            }
            let Descent { bases, depth, .. } = self.descent.as_mut().expect("the clone has been read");
            if let Some(head_start) = self.head_start.take() {
                self.clone_requests = head_start.requests.end..io.tracker.next_id();
                (self.step, *bases, *depth) =
                    (Step::Reading(head_start.read), head_start.bases, head_start.depth);
                continue;
            }
            match next_step(cx, io, self.caller, self.spec, bases, depth)? {
                Some(step) => self.step = step,
                None => return Ok(self.descent.take().map(|descent| descent.above)),
            }
        }
    }

    pub fn is_stalled(&self, cx: &Context, io: &QuorumIo) -> bool {
        matches!(&self.step, Step::Reading(read) | Step::Mapping(read) if read.is_stalled(cx, &io.tracker))
    }

    pub fn wait_reason(&self, cx: &Context, io: &QuorumIo) -> WaitReason {
        let need = match &self.step {
            Step::Reading(read) => {
                read.need(cx, io, self.descent.as_ref().map(|descent| &descent.above.blocks))
            }
            Step::Mapping(read) => read.need(cx, io, None),
            Step::Listing(_) => Need::ReadQuorum,
        };
        self.call().wait_reason(cx, need)
    }

    /// Takes in what one lineage has. Returns the result if no base can add to it.
    fn take_in(
        &mut self,
        cx: &Context,
        io: &mut QuorumIo,
        found: ReadResult,
    ) -> Result<Option<ReadResult>, IoError> {
        let Some(Descent { above, bases, depth }) = &mut self.descent else {
            // A reconciliation reads one layer alone, and a base is older than any snapshot of its clone.
            let goes_on = !matches!(self.spec.target, Target::OwnCopy(_))
                && self.spec.since.is_none()
                && has_gaps(&found.blocks);
            let base = goes_on.then(|| cx.view.base(self.layer)).flatten();
            io.object_maps.note_read(self.spec.disk, base.is_some());
            let Some(base) = base else { return Ok(Some(found)) };
            self.descent =
                Some(Descent { above: found, bases: io.object_maps.of_bases(&cx.view, base), depth: 0 });
            return Ok(None);
        };
        bases[*depth].get().learn(self.spec.index, &found.blocks, &mut io.object_maps.bytes);
        if let Step::Reading(_) = self.step {
            above.blocks = overlay(&above.blocks, &found.blocks)?;
            *depth += 1;
        }
        Ok(self.descent.take_if(|descent| !has_gaps(&descent.above.blocks)).map(|descent| descent.above))
    }

    /// Begins the read of the first base, if it is likely to be needed.
    fn ask_base(&self, cx: &mut Context, io: &mut QuorumIo) -> Option<Box<HeadStart>> {
        if self.spec.wanted != Wanted::Data
            || io.object_maps.base_reads(self.spec.disk) < cx.tuning.base_reads_for_head_start
        {
            return None;
        }
        let (bases, mut depth) = (io.object_maps.of_bases(&cx.view, cx.view.base(self.layer)?), 0);
        let Ok(Some(Step::Reading(mut read))) = next_step(cx, io, self.caller, self.spec, &bases, &mut depth)
        else {
            return None;
        };
        let first = io.tracker.next_id();
        assert!(read.advance(cx, io, None).is_none(), "a read has ended without an answer");
        read.call.end(&mut io.tracker);
        Some(Box::new(HeadStart { read, requests: first..io.tracker.next_id(), bases, depth }))
    }
}

/// Passes the bases that have none of the blocks, and begins to ask the next.
#[inline(never)]
fn next_step(
    cx: &Context,
    io: &QuorumIo,
    caller: (OperationId, Turn),
    spec: ReadSpec,
    bases: &Stack,
    depth: &mut usize,
) -> Result<Option<Step>, Halt> {
    let ReadSpec { disk, index, range, .. } = spec;
    while let Some(map) = bases.get(*depth).map(SharedMap::get) {
        let (layer, target) = (map.layer, Target::Sealed(map.layer));
        let spec = ReadSpec { target, read_level: ReadLevel::Quorum, may_undo_orphans: false, ..spec };
        // The last base has most of the data, and a map of it would seldom save a read.
        let is_clone = *depth + 1 < bases.len();
        return Ok(Some(match map.presence(cx.now, index, range) {
            Presence::Unwritten
                if !io.floors.has_any(&cx.view, Place { layer, index, range, since: None }) =>
            {
                *depth += 1;
                continue;
            }
            Presence::Unlisted(from) if is_clone => {
                Step::Listing(list_lineage(cx, caller, (disk, target), (layer, index), from)?)
            }
            Presence::Unmapped if is_clone && range != BlockRange::OBJECT => {
                let whole = ReadSpec { range: BlockRange::OBJECT, wanted: Wanted::Versions, ..spec };
                Step::Mapping(read_lineage(cx, caller, whole, layer)?)
            }
            _ => Step::Reading(read_lineage(cx, caller, spec, layer)?),
        }));
    }
    Ok(None)
}

/// Whether a base may show through some of these blocks.
fn has_gaps(blocks: &Blocks) -> bool {
    blocks.has_damage() || blocks.spans.iter().any(|span| span.version == Version::UNWRITTEN)
}

#[inline]
fn read_lineage(
    cx: &Context,
    caller: (OperationId, Turn),
    spec: ReadSpec,
    layer: LayerId,
) -> Result<QuorumRead, Halt> {
    check_reconciled(cx, spec.target, layer)?;
    Ok(QuorumRead::new(QuorumCall::for_object(cx, caller, layer, spec.index)?, spec, layer))
}

/// Begins to list the slot that has this object of the layer, for a reader of `disk`.
pub(crate) fn list_lineage(
    cx: &Context,
    caller: (OperationId, Turn),
    (disk, target): (DiskId, Target),
    (layer, index): (LayerId, ObjectIndex),
    from: ObjectIndex,
) -> Result<Listing, Halt> {
    check_reconciled(cx, target, layer)?;
    Ok(Listing::new(QuorumCall::for_object(cx, caller, layer, index)?, target_now(cx, disk, target), from))
}

fn check_reconciled(cx: &Context, target: Target, layer: LayerId) -> Result<(), Halt> {
    let awaits_reconciliation = match target {
        Target::Sealed(_) => cx.view.awaits_reconciliation(layer, cx.me.gateway),
        Target::Disk(token) => cx.view.awaits_reconciliation_of_rollback(token.disk, cx.me.gateway),
        Target::Base { .. } | Target::OwnCopy(_) => false,
    };
    if awaits_reconciliation { Err(Halt::Wait(WaitReason::Reconciliation)) } else { Ok(()) }
}
