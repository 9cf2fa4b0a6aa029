//! One piece of I/O, from its lock to its result: read if need be, then write if need be.
//!
//! A write is never abandoned within a generation (R5). It goes on, with the same stamp, through
//! any number of epochs. Even a full cluster fails it only once the next generation has begun.

use bytes::Bytes;
use paddock_membership::{Origin, Transfer};
use paddock_placement::slot_of;
use paddock_types::{Blocks, Content, LayerId, NodeId, Stamp, Version};
use paddock_wire::{Answer, Ask, Fence, Reply, Target, WriteKind};

use crate::IoError;
use crate::compose::{overlay, patch, remedy, sure_zeroes};
use crate::context::{Context, OperationId};
use crate::links::Links;
use crate::locks::Access;
use crate::piece::{Piece, Purpose, Yield};
use crate::reading::{Caution, Question, Reading};
use crate::round::Round;
use crate::subject::Subject;
use crate::tally::{Burial, Finding};

#[derive(Debug)]
pub(crate) struct Operation {
    id: OperationId,
    pub subject: Subject,
    pub piece: Piece,
    /// Decided together with the kind of lock, and kept although the sweep may end meanwhile.
    caution: Caution,
    /// A holder had no room for this read's remedy, so it has started again to look for a cheaper one.
    frugal: bool,
    phase: Phase,
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "an operation is boxed whole, which saves a read a second allocation"
)]
enum Phase {
    Locking,
    /// Reading `layer`'s lineage. `above` is what the lineages above it hold, if this is a clone's base.
    Reading {
        reading: Reading,
        layer: LayerId,
        above: Option<Finding>,
    },
    /// `found` is what a read returns once this write has made it safe to.
    Writing {
        round: Round,
        blocks: Blocks,
        found: Option<Blocks>,
    },
    OutOfSpace,
}

#[derive(Debug)]
pub(crate) enum Progress {
    Pending,
    /// The write cannot reach a quorum, and may fail as soon as the disk has been attached anew.
    OutOfSpace,
    Ended(Result<Yield, IoError>),
}

impl Operation {
    pub(crate) fn new(cx: &Context, id: OperationId, subject: Subject, piece: Piece) -> Self {
        let unswept = |fence: Fence| cx.view.disk(fence.disk).is_none_or(|disk| disk.unswept);
        let caution = match (&piece.purpose, subject) {
            (Purpose::Rewrite, _) => Caution::Rewrite,
            (Purpose::Read | Purpose::Status { .. }, Subject::Disk(fence)) if unswept(fence) => {
                Caution::HearAll
            }
            _ => Caution::None,
        };
        Self { id, subject, piece, caution, frugal: false, phase: Phase::Locking }
    }

    /// The lock that the operation needs, if any.
    pub(crate) fn access(&self) -> Option<Access> {
        match (self.subject, &self.piece.purpose, self.caution) {
            (Subject::Visit(_) | Subject::Snapshot { .. }, ..) | (_, Purpose::Transfer { .. }, _) => None,
            (_, Purpose::Read | Purpose::Status { .. }, Caution::None) => Some(Access::Shared),
            _ => Some(Access::Exclusive),
        }
    }

    pub(crate) fn is_out_of_space(&self) -> bool {
        matches!(self.phase, Phase::OutOfSpace)
    }

    pub(crate) fn round(&self) -> Option<&Round> {
        match &self.phase {
            Phase::Reading { reading: Reading { round, .. }, .. } | Phase::Writing { round, .. } => {
                Some(round)
            }
            Phase::Locking | Phase::OutOfSpace => None,
        }
    }

    /// Starts the work. The operation must hold its lock.
    pub(crate) fn begin(&mut self, cx: &mut Context) -> Result<(), IoError> {
        let (content, data) = match &self.piece.purpose {
            Purpose::Write(data) => (Content::Data, data.clone()),
            Purpose::Zero => (Content::Zero, Bytes::new()),
            _ => {
                let (target, layer) = self.origin(cx)?;
                return self.read(cx, target, layer, None);
            }
        };
        let version = Version { stamp: self.draw_stamp(cx), content };
        self.write(cx, Blocks::uniform(self.piece.range, version, data), None)
    }

    /// Starts counting again, because answers of different epochs do not add up. A read starts from the
    /// top, because the layers may have changed as well.
    pub(crate) fn enter_epoch(&mut self, cx: &mut Context, links: &mut Links) -> Result<(), IoError> {
        self.round().inspect(|round| round.end(links));
        match &mut self.phase {
            Phase::Reading { .. } => self.begin(cx),
            Phase::Writing { blocks, found, .. } => {
                let (blocks, found) = (blocks.clone(), found.take());
                self.write(cx, blocks, found)
            }
            Phase::Locking | Phase::OutOfSpace => Ok(()),
        }
    }

    pub(crate) fn accept(&mut self, cx: &Context, node: NodeId, reply: Reply) {
        match &mut self.phase {
            Phase::Reading { reading, .. } => reading.accept(cx, node, reply),
            Phase::Writing { round, .. } => {
                round.accept(cx, node, reply, |answer| (answer == Answer::Done).then_some(()));
            }
            Phase::Locking | Phase::OutOfSpace => {}
        }
    }

    /// Asks whoever must be asked now, and moves on as far as the answers allow.
    pub(crate) fn advance(&mut self, cx: &mut Context, links: &mut Links) -> Progress {
        while let Phase::Reading { reading, layer, above } = &mut self.phase {
            let covered = above.as_ref().map(|above| &above.blocks);
            let withheld = self.subject.is_withheld(cx).then_some(Err(IoError::Fenced));
            let Some(finding) = withheld.or_else(|| reading.advance(cx, links, covered)) else {
                return Progress::Pending;
            };
            reading.round.end(links);
            let (layer, above) = (*layer, above.take());
            if let Some(result) =
                finding.and_then(|finding| self.found(cx, layer, above, finding)).transpose()
            {
                return Progress::Ended(result);
            }
        }
        let (Phase::Writing { round, blocks, found }, Subject::Disk(fence)) = (&mut self.phase, self.subject)
        else {
            return Progress::Pending;
        };
        if round.slot.is_write_quorum(|node| round.has_answered(node)) {
            round.leave_stragglers(cx, links);
            return Progress::Ended(Ok(found.take().map_or(Yield::Done, Yield::Blocks)));
        }
        let kind = match self.piece.purpose {
            Purpose::Transfer { transfer, .. } => WriteKind::Transfer(transfer.into),
            _ if self.frugal => WriteKind::Remedy,
            _ => WriteKind::Guest,
        };
        if found.is_some() && !self.frugal && round.slot.all_holders().any(|node| round.is_full(node)) {
            // The lock is still held, and any stamp drawn so far is below the next, so nothing is abandoned.
            round.end(links);
            self.frugal = true;
            return self
                .begin(cx)
                .map_or_else(|error| Progress::Ended(Err(error)), |()| self.advance(cx, links));
        }
        if !round.slot.is_write_quorum(|node| !round.is_full(node)) {
            round.end(links);
            self.phase = Phase::OutOfSpace;
            let may_abandon = matches!(kind, WriteKind::Transfer(_));
            return if may_abandon { Progress::Ended(Err(IoError::NoSpace)) } else { Progress::OutOfSpace };
        }
        let index = self.piece.index;
        round.ask_all(cx, links, || Ask::Write { fence, index, blocks: blocks.clone(), kind });
        Progress::Pending
    }

    /// Goes on from what one lineage holds: to the lineage below, to a write, or to the end.
    fn found(
        &mut self,
        cx: &mut Context,
        layer: LayerId,
        above: Option<Finding>,
        finding: Finding,
    ) -> Result<Option<Yield>, IoError> {
        let finding = match above {
            Some(above) => Finding { blocks: overlay(&above.blocks, &finding.blocks), ..above },
            None => finding,
        };
        if let Some(base) = self.base_showing_through(cx, layer, &finding.blocks) {
            return self.read(cx, Target::Sealed(base), base, Some(finding)).map(|()| None);
        }
        // All that a sealed layer holds was acknowledged, so any two holders give the same winner.
        // A visitor may not write, and leaves it to the holder to make its reads stable.
        let remedies = if let Subject::Disk(_) = self.subject { &finding.remedies[..] } else { &[] };
        let (blocks, found) = match self.piece.purpose {
            Purpose::Status { since } => {
                // On a swept disk every write before ours was acknowledged, so a lagging holder changes nothing.
                let remedies = if self.caution == Caution::None { &[] } else { remedies };
                return Ok(Some(Yield::Zeroes(sure_zeroes(&finding.blocks, remedies, since))));
            }
            Purpose::Patch { at, ref data } => (patch(&finding.blocks, at, data, self.draw_stamp(cx)), None),
            Purpose::Transfer { copy: true, .. } => (finding.blocks, None),
            Purpose::Transfer { .. } => return Ok(Some(Yield::Blocks(finding.blocks))),
            _ if remedies.is_empty() => return Ok(Some(Yield::Blocks(finding.blocks))),
            _ => (remedy(&finding, self.draw_stamp(cx)), Some(finding.blocks)),
        };
        self.write(cx, blocks, found).map(|()| None)
    }

    fn base_showing_through(&self, cx: &Context, layer: LayerId, blocks: &Blocks) -> Option<LayerId> {
        let alone = matches!(
            self.piece.purpose,
            Purpose::Transfer { transfer: Transfer { from: Origin::Layer(_), .. }, .. }
        );
        if alone || blocks.spans.iter().all(|span| span.version != Version::UNWRITTEN) {
            return None;
        }
        // A clone that has grown reaches beyond every slot of its base.
        let reaches = |&base: &LayerId| {
            let disk = cx.view.layer(base).and_then(|base| cx.view.disk_of(base.lineage));
            disk.is_some_and(|disk| self.piece.index.offset() < disk.size)
        };
        cx.view.base(layer).filter(reaches)
    }

    fn read(
        &mut self,
        cx: &Context,
        target: Target,
        layer: LayerId,
        above: Option<Finding>,
    ) -> Result<(), IoError> {
        let Piece { index, range, ref purpose } = self.piece;
        let caution = if above.is_some() { Caution::None } else { self.caution };
        let with_data = !matches!(purpose, Purpose::Status { .. } | Purpose::Transfer { copy: false, .. });
        let burial = match self.access().filter(|_| above.is_none()) {
            Some(Access::Exclusive) if self.frugal => Burial::Always,
            Some(Access::Exclusive) => Burial::IfDamaged,
            Some(Access::Shared) | None => Burial::Never,
        };
        let carries_damage = matches!(purpose, Purpose::Rewrite | Purpose::Transfer { .. });
        let disk = self.subject.disk();
        let question = Question { disk, target, index, range, with_data, caution, burial, carries_damage };
        let reading = Reading::new(self.new_round(cx, layer)?, question);
        self.phase = Phase::Reading { reading, layer, above };
        Ok(())
    }

    fn write(&mut self, cx: &Context, blocks: Blocks, found: Option<Blocks>) -> Result<(), IoError> {
        if let Purpose::Transfer { .. } = self.piece.purpose {
            self.origin(cx)?;
        }
        let (_, top) = self.subject.resolve(&cx.view)?;
        self.phase = Phase::Writing { round: self.new_round(cx, top)?, blocks, found };
        Ok(())
    }

    /// Where a read begins. An error if that is gone, or the transfer is no longer wanted.
    fn origin(&self, cx: &Context) -> Result<(Target, LayerId), IoError> {
        let Purpose::Transfer { transfer, .. } = self.piece.purpose else {
            return self.subject.resolve(&cx.view);
        };
        let disk = cx.view.disk(self.subject.disk());
        match disk
            .and_then(|disk| disk.history.transfer)
            .filter(|&wanted| wanted == transfer)
            .ok_or(IoError::Fenced)?
            .from
        {
            Origin::Layer(layer) => Ok((Target::Layer(layer), layer)),
            Origin::Base(base) => Ok((Target::Sealed(base), base)),
        }
    }

    fn new_round(&self, cx: &Context, layer: LayerId) -> Result<Round, IoError> {
        let slot = cx.view.layer(layer).map(|layer| slot_of(layer.lineage, self.piece.index));
        slot.and_then(|slot| Round::new(cx, self.id, slot)).ok_or(IoError::Fenced)
    }

    fn draw_stamp(&self, cx: &mut Context) -> Stamp {
        match self.subject {
            Subject::Disk(fence) => cx.draw_stamp(fence.generation),
            subject => unreachable!("wrote to {subject:?}"),
        }
    }
}
