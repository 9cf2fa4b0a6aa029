//! The consistency check: makes sure that no replica hides a write of a dead gateway (unclean-disk rule).
//!
//! It goes from coarse to fine, and hears every replica at each step: the digests of a slot's objects,
//! then the versions of each object that differs, then a rewrite of each block that does.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use paddock_membership::Disk;
use paddock_placement::{slot_of, slots_of};
use paddock_types::{BlockRange, Blocks, Lineage, NodeId, ObjectIndex, SlotId, Stamp, Time};
use paddock_wire::{FencingToken, MAX_DATA_BLOCKS, ObjectPage, Reply, ReplyBody, RequestBody, Target};

use crate::context::{Context, OperationId};
use crate::operation::piece::{Piece, Purpose};
use crate::quorum::call::Round;
use crate::quorum::tracker::Links;

#[derive(Debug)]
pub(crate) struct ConsistencyCheck {
    pub id: OperationId,
    pub fence: FencingToken,
    lineage: Lineage,
    /// What is left to do, the current step last.
    steps: Vec<Step>,
    round: Option<Round>,
    answers: Vec<ReplyBody>,
    rewriting: bool,
    resume_at: Time,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Survey { slot: SlotId, from: ObjectIndex },
    Audit { index: ObjectIndex },
    Rewrite { index: ObjectIndex, range: BlockRange },
}

#[derive(Debug)]
pub(crate) enum ConsistencyCheckProgress {
    /// Nothing to do until a reply comes, the links wake it, or this time.
    Pending(Option<Time>),
    /// Run this, and say how it went with [`ConsistencyCheck::rewritten`].
    Rewrite(Piece),
}

impl ConsistencyCheck {
    pub(crate) fn new(id: OperationId, disk: &Disk) -> Self {
        let survey = |slot| Step::Survey { slot, from: ObjectIndex(0) };
        Self {
            id,
            fence: FencingToken { disk: disk.id, generation: disk.generation },
            lineage: disk.lineage,
            steps: slots_of(disk.lineage, disk.size).into_iter().map(survey).collect(),
            round: None,
            answers: Vec::new(),
            rewriting: false,
            resume_at: Time::ZERO,
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.steps.is_empty()
    }

    /// Forgets the answers so far. Steps that are done stay done: only one block's answers need share an epoch.
    pub(crate) fn end_round(&mut self, links: &mut Links) {
        self.round.take().inspect(|round| round.end(links));
        self.answers.clear();
    }

    pub(crate) fn accept(&mut self, cx: &Context, node: NodeId, reply: Reply) {
        let (Some(round), Some(step)) = (&mut self.round, self.steps.last()) else { return };
        let fits = |answer: ReplyBody| match (step, &answer) {
            (Step::Survey { from, .. }, ReplyBody::Objects(page))
                if page.next.is_none_or(|next| next > *from) =>
            {
                Some(answer)
            }
            (Step::Audit { .. }, ReplyBody::Blocks(blocks) | ReplyBody::Uncompared(blocks))
                if blocks.range() == BlockRange::OBJECT =>
            {
                Some(answer)
            }
            _ => None,
        };
        self.answers.extend(round.accept(cx, node, reply, fits));
    }

    pub(crate) fn rewritten(&mut self, cx: &Context, succeeded: bool) {
        self.rewriting = false;
        if let (Some(Step::Rewrite { index, .. }), false) = (self.steps.pop(), succeeded) {
            // There may be no room, or no good copy for now. Nothing need be rewritten once the replicas agree.
            self.steps.push(Step::Audit { index });
            self.resume_at = cx.now + cx.tuning.repropose;
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, links: &mut Links) -> ConsistencyCheckProgress {
        while let Some(&step) = self.steps.last() {
            let (slot, ask) = match step {
                Step::Rewrite { .. } if self.rewriting => return ConsistencyCheckProgress::Pending(None),
                Step::Rewrite { .. } if cx.now < self.resume_at => {
                    return ConsistencyCheckProgress::Pending(Some(self.resume_at));
                }
                Step::Rewrite { index, range } => {
                    self.rewriting = true;
                    return ConsistencyCheckProgress::Rewrite(Piece {
                        index,
                        range,
                        purpose: Purpose::Rewrite,
                    });
                }
                Step::Survey { slot, from } => (slot, RequestBody::Survey { fence: self.fence, slot, from }),
                Step::Audit { index } => {
                    let (target, range) = (Target::Disk(self.fence), BlockRange::OBJECT);
                    (
                        slot_of(self.lineage, index),
                        RequestBody::Read { target, index, range, with_data: false },
                    )
                }
            };
            self.round = self.round.take().or_else(|| Round::new(cx, self.id, slot));
            let Some(round) = &mut self.round else { return ConsistencyCheckProgress::Pending(None) };
            if !round.all_have_answered() {
                round.ask_all(cx, links, |_| ask.clone());
                return ConsistencyCheckProgress::Pending(round.wake_at(cx.now, links));
            }
            self.steps.pop();
            self.narrow(step);
            self.end_round(links);
        }
        ConsistencyCheckProgress::Pending(None)
    }

    /// Turns every replica's answer to `step` into the finer steps that are still needed.
    fn narrow(&mut self, step: Step) {
        let (mut pages, mut copies) = (Vec::new(), Vec::new());
        for answer in &self.answers {
            match answer {
                ReplyBody::Objects(page) => pages.push(page),
                ReplyBody::Blocks(blocks) | ReplyBody::Uncompared(blocks) => copies.push(blocks),
                _ => unreachable!("accepted an answer that fits no step"),
            }
        }
        match step {
            Step::Survey { slot, .. } => {
                let next = pages.iter().filter_map(|page| page.next).min();
                self.steps.extend(next.map(|from| Step::Survey { slot, from }));
                let differing = differing_objects(&pages)
                    .into_iter()
                    .filter(|&index| next.is_none_or(|next| index < next));
                self.steps.extend(differing.map(|index| Step::Audit { index }));
            }
            Step::Audit { index } => {
                let doubtful = doubtful_blocks(&copies, self.fence);
                self.steps.extend(
                    BlockRange::covering(doubtful, MAX_DATA_BLOCKS)
                        .map(|range| Step::Rewrite { index, range }),
                );
            }
            Step::Rewrite { .. } => {}
        }
    }
}

fn differing_objects(pages: &[&ObjectPage]) -> BTreeSet<ObjectIndex> {
    let mut replicas_with = BTreeMap::new();
    for &(index, digest) in pages.iter().flat_map(|page| &page.objects) {
        *replicas_with.entry((index, digest.bits())).or_insert(0) += 1;
    }
    replicas_with
        .into_iter()
        .filter(|&(_, replicas)| replicas < pages.len())
        .map(|((index, _), _)| index)
        .collect()
}

/// A stamp of this generation passes even if only one replica has it yet: its write is never abandoned,
/// and until it is acknowledged its lock keeps reads away.
fn doubtful_blocks<'a>(copies: &[&'a Blocks], fence: FencingToken) -> impl Iterator<Item = u16> + use<'a> {
    let mut copies: Vec<_> = copies.iter().map(|blocks| blocks.versions()).collect();
    let next_block = move || {
        let stamps =
            copies.iter_mut().filter_map(Iterator::next).map(|version| (version.stamp, version.stamp));
        stamps.reduce(|(low, high), (stamp, _)| (low.min(stamp), high.max(stamp)))
    };
    let doubtful = move |(block, (low, high)): (u16, (_, Stamp))| {
        (low != high && high.generation < fence.generation).then_some(block)
    };
    (0..).zip(iter::from_fn(next_block)).filter_map(doubtful)
}
