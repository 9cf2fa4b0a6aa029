//! One piece of I/O, from its lock to its result: read if need be, then write if need be.
//!
//! A write is never abandoned within a generation (R5). It goes on, with the same stamp, through
//! any number of epochs. Even a full cluster fails it only once the next generation has begun.

use std::iter;

use bytes::{Bytes, BytesMut};
use paddock_placement::slot_of;
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, Content, LayerId, NodeId, ObjectIndex, Stamp, Version,
};
use paddock_wire::{Answer, Ask, Fence, Reply, Target};

use crate::IoError;
use crate::context::Context;
use crate::links::Links;
use crate::locks::Access;
use crate::reading::{Caution, Question, Reading};
use crate::round::Round;
use crate::tally::{Finding, Remedy};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OperationId(pub u64);

#[derive(Debug)]
pub(crate) struct Operation {
    id: OperationId,
    pub target: Target,
    pub piece: Piece,
    /// Decided together with the kind of lock, and kept although the sweep may end meanwhile.
    caution: Caution,
    phase: Phase,
}

#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub index: ObjectIndex,
    pub range: BlockRange,
    pub purpose: Purpose,
}

#[derive(Clone, Debug)]
pub(crate) enum Purpose {
    Read,
    Status,
    Write(Bytes),
    Zero,
    /// Changes part of one block: a read, then a write.
    Patch {
        at: usize,
        data: Bytes,
    },
    /// Gives a fresh stamp to each block that lacks one of this generation, for the sweep.
    Rewrite,
}

#[derive(Debug)]
pub(crate) enum Yield {
    Done,
    Blocks(Blocks),
    /// For each block, whether it is sure to read as zeroes.
    Zeroes(Vec<bool>),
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
    pub(crate) fn new(cx: &Context, id: OperationId, target: Target, piece: Piece) -> Self {
        let unswept = |fence: Fence| cx.view.disk(fence.disk).is_none_or(|disk| disk.unswept);
        let caution = match (&piece.purpose, target) {
            (Purpose::Rewrite, _) => Caution::Rewrite,
            (Purpose::Read | Purpose::Status, Target::Disk(fence)) if unswept(fence) => Caution::HearAll,
            _ => Caution::None,
        };
        Self { id, target, piece, caution, phase: Phase::Locking }
    }

    pub(crate) fn access(&self) -> Access {
        match (&self.piece.purpose, self.caution) {
            (Purpose::Read | Purpose::Status, Caution::None) => Access::Shared,
            _ => Access::Exclusive,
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
            _ => return self.read(cx, self.target, self.top(cx)?, None),
        };
        let version = Version { stamp: self.draw_stamp(cx), content };
        self.write(cx, Blocks::uniform(self.piece.range, version, data), None)
    }

    /// Starts counting again, because answers of different epochs do not add up.
    pub(crate) fn enter_epoch(&mut self, cx: &Context, links: &mut Links) -> Result<(), IoError> {
        self.round().inspect(|round| round.end(links));
        match &mut self.phase {
            Phase::Reading { layer, above, .. } => {
                let (layer, above) = (*layer, above.take());
                self.read(cx, if above.is_some() { Target::Sealed(layer) } else { self.target }, layer, above)
            }
            Phase::Writing { round, .. } => {
                *round = Round::new(cx, self.id, round.slot_id()).ok_or(IoError::Fenced)?;
                Ok(())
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
            let Some(finding) = reading.advance(cx, links) else { return Progress::Pending };
            reading.round.end(links);
            let (layer, above) = (*layer, above.take());
            if let Some(result) =
                finding.and_then(|finding| self.found(cx, layer, above, finding)).transpose()
            {
                return Progress::Ended(result);
            }
        }
        let (Phase::Writing { round, blocks, found }, Target::Disk(fence)) = (&mut self.phase, self.target)
        else {
            return Progress::Pending;
        };
        if round.slot.is_write_quorum(|node| round.has_answered(node)) {
            round.leave_stragglers(cx, links);
            return Progress::Ended(Ok(found.take().map_or(Yield::Done, Yield::Blocks)));
        }
        if !round.slot.is_write_quorum(|node| !round.is_full(node)) {
            round.end(links);
            self.phase = Phase::OutOfSpace;
            return Progress::OutOfSpace;
        }
        let (index, for_read) = (self.piece.index, found.is_some());
        round.ask_all(cx, links, || Ask::Write { fence, index, blocks: blocks.clone(), for_read });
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
        let has_holes = finding.blocks.spans.iter().any(|span| span.version == Version::UNWRITTEN);
        if let Some(base) = has_holes.then(|| cx.view.base(layer)).flatten() {
            return self.read(cx, Target::Sealed(base), base, Some(finding)).map(|()| None);
        }
        let (blocks, found) = match &self.piece.purpose {
            Purpose::Status => return Ok(Some(Yield::Zeroes(sure_zeroes(&finding, self.is_sealed())))),
            Purpose::Patch { at, data } => (patch(&finding.blocks, *at, data, self.draw_stamp(cx)), None),
            // All that a sealed layer holds was acknowledged, so any two holders give the same winner.
            _ if finding.remedies.is_empty() || self.is_sealed() => {
                return Ok(Some(Yield::Blocks(finding.blocks)));
            }
            _ => (remedy(&finding, self.draw_stamp(cx)), Some(finding.blocks)),
        };
        self.write(cx, blocks, found).map(|()| None)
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
        let (with_data, exclusive) =
            (!matches!(purpose, Purpose::Status), above.is_none() && self.access() == Access::Exclusive);
        let question = Question { target, index, range, with_data, caution, exclusive };
        self.phase =
            Phase::Reading { reading: Reading::new(self.new_round(cx, layer)?, question), layer, above };
        Ok(())
    }

    fn write(&mut self, cx: &Context, blocks: Blocks, found: Option<Blocks>) -> Result<(), IoError> {
        self.phase = Phase::Writing { round: self.new_round(cx, self.top(cx)?)?, blocks, found };
        Ok(())
    }

    fn new_round(&self, cx: &Context, layer: LayerId) -> Result<Round, IoError> {
        let slot = cx.view.layer(layer).map(|layer| slot_of(layer.lineage, self.piece.index));
        slot.and_then(|slot| Round::new(cx, self.id, slot)).ok_or(IoError::Fenced)
    }

    fn top(&self, cx: &Context) -> Result<LayerId, IoError> {
        match self.target {
            Target::Disk(fence) => cx.view.disk(fence.disk).map(|disk| disk.top).ok_or(IoError::Fenced),
            Target::Sealed(layer) => Ok(layer),
        }
    }

    fn is_sealed(&self) -> bool {
        matches!(self.target, Target::Sealed(_))
    }

    fn draw_stamp(&self, cx: &mut Context) -> Stamp {
        match self.target {
            Target::Disk(fence) => cx.draw_stamp(fence.generation),
            Target::Sealed(layer) => unreachable!("wrote to sealed layer {layer}"),
        }
    }
}

/// What shows of `below` through the unwritten blocks of `above`.
fn overlay(above: &Blocks, below: &Blocks) -> Blocks {
    let mut seen = BlocksBuilder::new(above.start);
    for (above, below) in iter::zip(above.iter(), below.iter()) {
        let (_, version, data) = if above.1 == Version::UNWRITTEN { below } else { above };
        seen.push(version, data);
    }
    seen.finish()
}

/// Status never writes: a block that would need a remedy is reported as one that may hold data.
fn sure_zeroes(finding: &Finding, sealed: bool) -> Vec<bool> {
    let remedies = finding.remedies.iter().copied().chain(iter::repeat(Remedy::None));
    let zero = |version: Version| matches!(version.content, Content::Unwritten | Content::Zero);
    let sure = |(version, remedy)| zero(version) && (sealed || remedy == Remedy::None);
    finding.blocks.versions().zip(remedies).map(sure).collect()
}

/// A fresh stamp buries whatever any holder has, so a patch needs no other remedy.
fn patch(block: &Blocks, at: usize, data: &[u8], stamp: Stamp) -> Blocks {
    let mut bytes = BytesMut::from(&block.data[..]);
    bytes.resize(BLOCK_BYTES, 0);
    bytes[at..at + data.len()].copy_from_slice(data);
    Blocks::uniform(block.range(), Version { stamp, content: Content::Data }, bytes.freeze())
}

/// The write that applies a finding's remedies. Replicas skip its unwritten blocks.
fn remedy(finding: &Finding, fresh: Stamp) -> Blocks {
    let mut write = BlocksBuilder::new(finding.blocks.start);
    for ((_, version, data), remedy) in finding.blocks.iter().zip(&finding.remedies) {
        let content = if version.has_data() { Content::Data } else { Content::Zero };
        match remedy {
            Remedy::None => write.push(Version::UNWRITTEN, None),
            Remedy::WriteBack => write.push(version, data),
            Remedy::Rewrite => write.push(Version { stamp: fresh, content }, data),
        }
    }
    write.finish()
}
