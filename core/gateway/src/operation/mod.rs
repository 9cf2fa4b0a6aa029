//! One piece of I/O, from its lock to its result: read if need be, then write if need be.
//!
//! A write is never abandoned within a generation (quorum-write rule). It goes on, with the same stamp, through
//! any number of epochs. A full cluster fails it before it is sent, or else once the next generation has begun.

pub(crate) mod compose;
pub(crate) mod locks;
pub(crate) mod piece;
pub(crate) mod table;
pub(crate) mod target;

use paddock_membership::{Origin, Transfer};
use paddock_placement::slot_of;
use paddock_types::{Blocks, Content, Generation, LayerId, NodeId, Stamp, Time, Version};
use paddock_wire::{FencingToken, Reply, Target};

use crate::IoError;
use crate::context::{Context, OperationId};
use crate::jobs::transfer;
use crate::operation::compose::{cause, discard, lone_damage, overlay, patch, remedy, sure_zeroes};
use crate::operation::locks::{Access, Locks};
use crate::operation::piece::{Piece, Purpose, Yield};
use crate::operation::target::Subject;
use crate::quorum::call::Round;
use crate::quorum::comparison::Comparison;
use crate::quorum::listing::Listing;
use crate::quorum::read::{Caution, Question, Reading};
use crate::quorum::resolver::Finding;
use crate::quorum::tracker::Links;
use crate::quorum::write::{Cause, Write, Writing, Written};

#[derive(Debug)]
pub(crate) struct Operation {
    id: OperationId,
    pub subject: Subject,
    pub piece: Piece,
    /// Decided together with the kind of lock, and kept although the consistency check may end meanwhile.
    caution: Caution,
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
        writing: Writing,
        found: Option<Finding>,
    },
    Listing(Listing),
    Comparing(Comparison),
    /// A read has found no room for its remedy, and will try again.
    Resting {
        until: Time,
    },
    /// A write may be on a minority, and so the operation can end only with its generation.
    Stranded,
}

#[derive(Debug)]
pub(crate) enum Progress {
    Pending,
    /// The write cannot reach a quorum, and may be given up as soon as the disk has been attached anew.
    Stranded,
    /// Whoever waits for the lock goes first, for that may be a discard or an overwrite of these very blocks.
    StartAgain,
    Ended(Result<Yield, IoError>),
}

impl Operation {
    pub(crate) fn new(cx: &Context, id: OperationId, subject: Subject, piece: Piece) -> Self {
        Self { id, subject, caution: caution(cx, subject, &piece), piece, phase: Phase::Locking }
    }

    /// Says whether the operation may begin at once. If not, the release of another lock will name it.
    pub(crate) fn claim(&self, locks: &mut Locks) -> bool {
        let Piece { index, range, .. } = self.piece;
        self.access().is_none_or(|access| locks.claim((self.subject.disk(), index), self.id, range, access))
    }

    /// The lock that the operation needs, if any.
    fn access(&self) -> Option<Access> {
        match (self.subject, &self.piece.purpose, self.caution) {
            (Subject::Visit(_) | Subject::Snapshot { .. } | Subject::Transfer(_), ..) => None,
            (_, Purpose::Read | Purpose::Status { .. }, Caution::None) => Some(Access::Shared),
            _ => Some(Access::Exclusive),
        }
    }

    /// Whether the operation fails with its generation, instead of starting again in the next.
    pub(crate) fn is_out_of_space(&self) -> bool {
        matches!(self.phase, Phase::Stranded) && self.piece.purpose.writes()
    }

    pub(crate) fn wake_at(&self, now: Time, links: &Links) -> Option<Time> {
        match self.phase {
            Phase::Resting { until } => Some(until),
            Phase::Reading { ref reading, .. } => reading.wake_at(now, links),
            _ => self.round()?.wake_at(now, links),
        }
    }

    pub(crate) fn round(&self) -> Option<&Round> {
        match &self.phase {
            Phase::Reading { reading: Reading { round, .. }, .. }
            | Phase::Writing { writing: Writing { round, .. }, .. }
            | Phase::Listing(Listing { round, .. })
            | Phase::Comparing(Comparison { round, .. }) => Some(round),
            Phase::Locking | Phase::Resting { .. } | Phase::Stranded => None,
        }
    }

    pub(crate) fn awaits_lock(&self) -> bool {
        matches!(self.phase, Phase::Locking)
    }

    /// Whether the operation waits for a fault in its slot to end, and not merely for its turn at a replica.
    pub(crate) fn is_stalled(&self, cx: &Context, links: &Links) -> bool {
        match &self.phase {
            Phase::Reading { reading, .. } => reading.is_stalled(cx, links),
            Phase::Writing { writing: Writing { round, .. }, .. } => {
                let may_store = |node| !links.has_failed(cx, node) && !round.is_full(node);
                !round.replicas().is_write_quorum(|node| round.has_answered(node) || may_store(node))
            }
            Phase::Resting { .. } => true,
            Phase::Locking | Phase::Listing(_) | Phase::Comparing(_) | Phase::Stranded => false,
        }
    }

    /// Starts the work. The operation must hold its lock.
    pub(crate) fn begin(&mut self, cx: &mut Context) -> Result<(), IoError> {
        let data = match &self.piece.purpose {
            Purpose::Write(data) => data.clone(),
            &Purpose::List { transfer, lineage, slot } => {
                let layer = transfer::source(&cx.view, transfer, lineage).ok_or(IoError::Fenced)?;
                let round = Round::new(cx, self.id, slot).ok_or(IoError::Fenced)?;
                self.phase = Phase::Listing(Listing::new(round, layer, transfer.from, self.piece.index));
                return Ok(());
            }
            &Purpose::Transfer { transfer: Transfer { from: Origin::Replicas(layer), .. }, copy } => {
                let (round, Piece { index, range, .. }) = (self.new_round(cx, layer)?, &self.piece);
                self.phase = Phase::Comparing(Comparison::new(round, layer, *index, *range, copy));
                return Ok(());
            }
            _ => {
                let (target, layer) = self.subject.resolve(&cx.view)?;
                return self.read(cx, target, layer, None);
            }
        };
        let version = Version { stamp: self.draw_stamp(cx), content: Content::Data };
        self.write(cx, Blocks::uniform(self.piece.range, version, data), Cause::Guest, None)
    }

    /// Starts counting again, because answers of different epochs do not add up. A read starts from the
    /// top, because the layers may have changed as well.
    pub(crate) fn enter_epoch(&mut self, cx: &mut Context, links: &mut Links) -> Result<(), IoError> {
        self.round().inspect(|round| round.end(links));
        match &mut self.phase {
            Phase::Reading { .. } | Phase::Listing(_) | Phase::Comparing(_) => self.begin(cx),
            Phase::Writing { .. } => {
                let round = self.writing_round(cx)?;
                if let Phase::Writing { writing, .. } = &mut self.phase {
                    writing.round = round;
                }
                Ok(())
            }
            Phase::Locking | Phase::Resting { .. } | Phase::Stranded => Ok(()),
        }
    }

    pub(crate) fn accept(&mut self, cx: &Context, node: NodeId, reply: Reply) {
        match &mut self.phase {
            Phase::Reading { reading, .. } => reading.accept(cx, node, reply),
            Phase::Writing { writing, .. } => writing.accept(cx, node, reply),
            Phase::Listing(listing) => listing.accept(cx, node, reply),
            Phase::Comparing(comparison) => comparison.accept(cx, node, reply),
            Phase::Locking | Phase::Resting { .. } | Phase::Stranded => {}
        }
    }

    /// Asks whoever must be asked now, and moves on as far as the answers allow.
    pub(crate) fn advance(&mut self, cx: &mut Context, links: &mut Links) -> Progress {
        // One transfer can replace another without an epoch, and replicas would refuse its writes for ever.
        if let Err(error) = self.check_transfer(cx) {
            return Progress::Ended(Err(error));
        }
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
        if let Some(result) = self.compare(cx, links).transpose() {
            return Progress::Ended(result);
        }
        match &mut self.phase {
            Phase::Writing { writing, .. } => match writing.advance(cx, links) {
                Some(written) => self.written(cx, links, written),
                None => Progress::Pending,
            },
            Phase::Listing(listing) => match listing.advance(cx, links) {
                Some(page) => Progress::Ended(Ok(Yield::Objects(page))),
                None => Progress::Pending,
            },
            Phase::Resting { until } if *until <= cx.now => {
                (self.phase, self.caution) = (Phase::Locking, caution(cx, self.subject, &self.piece));
                Progress::StartAgain
            }
            _ => Progress::Pending,
        }
    }

    /// Advances a comparison, if one is under way, and goes on from its end: to a repair, or to the result.
    fn compare(&mut self, cx: &mut Context, links: &mut Links) -> Result<Option<Yield>, IoError> {
        let (Phase::Comparing(comparison), &Purpose::Transfer { transfer, copy }) =
            (&mut self.phase, &self.piece.purpose)
        else {
            return Ok(None);
        };
        if !comparison.advance(cx, links) {
            return Ok(None);
        }
        if !copy {
            return Ok(Some(Yield::Blocks(comparison.highest_versions())));
        }
        match comparison.repair() {
            Some(blocks) => self.write(cx, blocks, Cause::Transfer(transfer.into), None).map(|()| None),
            None => Ok(Some(Yield::Done)),
        }
    }

    /// Goes on from the end of a write. Lack of space fails a write, but never a read.
    fn written(&mut self, cx: &mut Context, links: &mut Links, written: Written) -> Progress {
        let Phase::Writing { writing: Writing { round, write, .. }, found } = &mut self.phase else {
            unreachable!("nothing was being written")
        };
        round.end(links);
        match (written, write.cause) {
            (_, Cause::Repair)
                if matches!(self.piece.purpose, Purpose::Read) && write.blocks.has_damage() =>
            {
                Progress::Ended(Err(IoError::Damaged))
            }
            (Written::OnQuorum, _) | (_, Cause::Repair) => {
                Progress::Ended(Ok(found.take().map_or(Yield::Done, |found| Yield::Blocks(found.blocks))))
            }
            (Written::Nowhere, _) if !self.piece.purpose.writes() => {
                found.iter().flat_map(|found| &found.lone).for_each(|&stamp| cx.give_up(stamp));
                self.phase = Phase::Resting { until: cx.now + cx.tuning.retry * 4 };
                Progress::Pending
            }
            (Written::Nowhere, _) | (_, Cause::Transfer(_)) => Progress::Ended(Err(IoError::NoSpace)),
            (Written::PerhapsOnMinority, cause) => {
                if cause == Cause::Guest {
                    cx.give_up(write.blocks.highest_stamp());
                }
                self.phase = Phase::Stranded;
                Progress::Stranded
            }
        }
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
            Some(above) => Finding {
                blocks: overlay(&above.blocks, &finding.blocks),
                may_be_stale: above.may_be_stale || finding.may_be_stale,
                ..above
            },
            None => finding,
        };
        if let Some(base) = self.base_showing_through(cx, layer, &finding.blocks) {
            return self.read(cx, Target::Sealed(base), base, Some(finding)).map(|()| None);
        }
        if matches!(self.piece.purpose, Purpose::Read | Purpose::Patch { .. }) && finding.blocks.has_damage()
        {
            // On a clean disk a lone stamp was acknowledged, and a rollback took its second copy. Unless it is
            // written back, the next read may miss it and return the data before it (quorum-read rule).
            let is_clean = cx.view.disk(self.subject.disk()).is_some_and(|disk| !disk.unclean);
            let may_write_back =
                matches!((self.subject, &self.piece.purpose), (Subject::Disk(_), Purpose::Read))
                    && self.caution == Caution::None;
            if is_clean
                && may_write_back
                && let Some(blocks) = lone_damage(&finding)
            {
                return self.write(cx, blocks, Cause::Repair, Some(finding)).map(|()| None);
            }
            return Err(IoError::Damaged);
        }
        // All that a sealed layer holds was acknowledged, so any two replicas give the same winner.
        // A visitor may not write, and leaves it to the owner to make its reads stable.
        let remedies = if let Subject::Disk(_) = self.subject { &finding.remedies[..] } else { &[] };
        let (blocks, cause, found) = match self.piece.purpose {
            Purpose::Status { since } => {
                // On a clean disk every write before ours was acknowledged, so a lagging replica changes nothing.
                let remedies = if self.caution == Caution::None { &[] } else { remedies };
                return Ok(Some(Yield::Zeroes(sure_zeroes(&finding.blocks, remedies, since))));
            }
            Purpose::Zero => match discard(&finding, self.draw_stamp(cx)) {
                Some(blocks) => (blocks, Cause::Guest, None),
                None => return Ok(Some(Yield::Done)),
            },
            Purpose::Patch { .. }
                if self.piece.purpose.zeroes()
                    && !finding.may_be_stale
                    && sure_zeroes(&finding.blocks, remedies, None) == [true] =>
            {
                return Ok(Some(Yield::Done));
            }
            Purpose::Patch { at, ref data } => {
                (patch(&finding.blocks, at, data, self.draw_stamp(cx)), Cause::Guest, None)
            }
            Purpose::Transfer { copy: true, transfer } => {
                (finding.blocks, Cause::Transfer(transfer.into), None)
            }
            Purpose::Transfer { .. } => return Ok(Some(Yield::Blocks(finding.blocks))),
            _ if remedies.is_empty() => return Ok(Some(Yield::Blocks(finding.blocks))),
            _ => {
                let stamp = self.draw_stamp(cx);
                let doubted_before =
                    if self.caution == Caution::None { Generation(0) } else { stamp.generation };
                (remedy(&finding, stamp), cause(&finding, doubted_before), Some(finding))
            }
        };
        self.write(cx, blocks, cause, found).map(|()| None)
    }

    fn base_showing_through(&self, cx: &Context, layer: LayerId, blocks: &Blocks) -> Option<LayerId> {
        let alone = matches!(
            self.piece.purpose,
            Purpose::Transfer { transfer: Transfer { from: Origin::Layer(_), .. }, .. }
        );
        let is_unwritten = blocks.spans.iter().any(|span| span.version == Version::UNWRITTEN);
        if alone || !(is_unwritten || blocks.has_damage()) {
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
        let with_data = !matches!(
            purpose,
            Purpose::Status { .. } | Purpose::Zero | Purpose::Transfer { copy: false, .. }
        );
        // A visitor can meet a write that is on its way. It writes nothing, and so needs no lock to look beneath one.
        let is_visit = matches!(self.subject, Subject::Visit(_));
        let may_bury = (is_visit || self.access() == Some(Access::Exclusive)) && above.is_none();
        let carries_damage = matches!(purpose, Purpose::Rewrite | Purpose::Transfer { .. });
        let disk = self.subject.disk();
        let sealed_before = cx.view.oldest_writable_generation(cx.view.disk(disk).ok_or(IoError::Fenced)?);
        let question = Question {
            disk,
            target,
            index,
            range,
            with_data,
            caution,
            may_bury,
            is_for_discard: purpose.zeroes(),
            sealed_before,
            carries_damage,
        };
        let mut reading = Reading::new(self.new_round(cx, layer)?, question);
        if !matches!(target, Target::Disk(_)) && cx.view.has_unreconciled_chain(layer) {
            reading.compare_all_until(cx.now + cx.tuning.compare);
        }
        self.phase = Phase::Reading { reading, layer, above };
        Ok(())
    }

    fn write(
        &mut self,
        cx: &Context,
        blocks: Blocks,
        cause: Cause,
        found: Option<Finding>,
    ) -> Result<(), IoError> {
        let write = Write { fence: self.fence(), index: self.piece.index, blocks, cause };
        self.phase = Phase::Writing { writing: Writing::new(cx, self.writing_round(cx)?, write), found };
        Ok(())
    }

    fn writing_round(&self, cx: &Context) -> Result<Round, IoError> {
        self.new_round(cx, cx.view.disk(self.subject.disk()).ok_or(IoError::Fenced)?.top)
    }

    /// An error if the operation is part of a transfer that is no longer wanted.
    fn check_transfer(&self, cx: &Context) -> Result<(), IoError> {
        let (Purpose::Transfer { transfer, .. } | Purpose::List { transfer, .. }) = self.piece.purpose else {
            return Ok(());
        };
        let wanted = cx.view.disk(self.subject.disk()).and_then(|disk| disk.history.transfer);
        if wanted == Some(transfer) { Ok(()) } else { Err(IoError::Fenced) }
    }

    fn new_round(&self, cx: &Context, layer: LayerId) -> Result<Round, IoError> {
        let slot = cx.view.layer(layer).map(|layer| slot_of(layer.lineage, self.piece.index));
        slot.and_then(|slot| Round::new(cx, self.id, slot)).ok_or(IoError::Fenced)
    }

    fn draw_stamp(&self, cx: &mut Context) -> Stamp {
        cx.draw_stamp(self.fence().generation)
    }

    fn fence(&self) -> FencingToken {
        match (self.subject, &self.piece.purpose) {
            (Subject::Disk(fence), _) => fence,
            (Subject::Transfer(disk), Purpose::Transfer { transfer, .. }) => {
                FencingToken { disk, generation: transfer.generation() }
            }
            (subject, _) => unreachable!("wrote to {subject:?}"),
        }
    }
}

fn caution(cx: &Context, subject: Subject, piece: &Piece) -> Caution {
    let unclean = |fence: FencingToken| cx.view.disk(fence.disk).is_none_or(|disk| disk.unclean);
    match (&piece.purpose, subject) {
        (Purpose::Rewrite, _) => Caution::Rewrite,
        (Purpose::Read | Purpose::Status { .. }, Subject::Disk(fence)) if unclean(fence) => Caution::HearAll,
        // Zeroes are not written over zeroes, so a dead writer's write on a replica that was not heard would stay (unclean-disk rule).
        (purpose, Subject::Disk(fence)) if purpose.zeroes() && unclean(fence) => Caution::HearAll,
        _ => Caution::None,
    }
}
