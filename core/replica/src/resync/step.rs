//! The steps of a resync. Each asks the sources, or the store, or first the one and then the other, and ends by naming
//! the finer steps that follow from the answers.
//!
//! A step passes over a part of the slot only if this drive's digest of it equals that of enough sources. So no step
//! relies on what an earlier one has heard, or from whom.

use std::collections::BTreeSet;
use std::ops::Range;

use paddock_membership::Slot;
use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, Digest, DriveId, Epoch, ObjectId, Version, whole_slot};
use paddock_wire::{Group, Part, Query, RUN_BLOCKS, RUNS, ReplyBody, Summary};

use super::compare::{self, Listed};
use super::goal::{Goal, Reason};
use super::hearing::{Audience, Hearing, Nodes};
use super::offer;
use super::old_copies::OldCopies;
use super::sources::Sources;
use super::versions::{Comparison, Rewrite, data_beneath};
use crate::context::{Context, StoreResult, after, read_one_layer};

/// What a task's steps work with.
pub(super) struct Scene<'a, S> {
    pub cx: &'a mut Context<S>,
    pub sources: &'a Sources,
    pub old_copies: &'a mut OldCopies,
    pub goal: Goal,
    pub slot: Slot,
}

#[derive(Debug)]
pub(super) enum Step {
    /// Finds the objects of a group that differ.
    Summary {
        group: Group,
    },
    /// Finds the runs of an object that differ.
    Runs {
        object: ObjectId,
        audience: Audience,
    },
    /// Decides what becomes of each block.
    Versions {
        object: ObjectId,
        range: BlockRange,
        audience: Audience,
    },
    /// Fetches the data of these versions.
    Fetch {
        object: ObjectId,
        wanted: Blocks,
        from: Nodes,
        rewrite: Option<Box<Rewrite>>,
    },
    /// Fetches the older data that is to lie beneath these marks, which were decided in this epoch.
    Beneath {
        object: ObjectId,
        marks: Blocks,
        epoch: Epoch,
    },
    /// Stores what the sources have shown in this epoch.
    Store {
        object: ObjectId,
        blocks: Blocks,
        epoch: Epoch,
        then: Option<Box<Step>>,
    },
    /// Empties these blocks in a part that the drive has failed to merge, once a fill has replaced them in its layer.
    Clear {
        object: ObjectId,
        part: ObjectId,
        range: BlockRange,
    },
    /// Looks for blocks that the drive cannot read, in this object of an old copy and then in the next.
    Inspect(ObjectId),
    /// Reads an old copy's data for a holder's damaged versions.
    Read {
        object: ObjectId,
        damaged: Blocks,
        to: DriveId,
    },
    Offer {
        object: ObjectId,
        blocks: Blocks,
        to: DriveId,
    },
}

/// How a step begins.
pub(super) enum Opening {
    Ask(Query, Audience),
    Submit(Op),
    Instead(Next),
}

/// What follows from a step.
#[derive(Debug, Default)]
pub(super) struct Next {
    /// The last of them begins first.
    pub steps: Vec<Step>,
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Some blocks must wait. The task goes on with the others, and later begins again.
    Unfinished,
    Store(OpError),
    /// See [`Verdict::Uncopyable`](super::verdict::Verdict::Uncopyable).
    Uncopyable,
}

impl From<Step> for Next {
    fn from(step: Step) -> Self {
        Self::from_iter([step])
    }
}

impl FromIterator<Step> for Next {
    fn from_iter<I: IntoIterator<Item = Step>>(steps: I) -> Self {
        Self { steps: steps.into_iter().collect(), failure: None }
    }
}

impl From<Failure> for Next {
    fn from(failure: Failure) -> Self {
        Self { steps: Vec::new(), failure: Some(failure) }
    }
}

impl<S: BlockStore> Scene<'_, S> {
    pub(super) fn may_lower(&self, object: ObjectId) -> bool {
        let is_uncompared = |whole| self.old_copies.is_uncompared(object.slot, whole);
        self.goal.reason.is_fill() && self.cx.whole_object(object).is_some_and(is_uncompared)
    }

    /// Whether two digests of a part of the slot differ in a way that matters to the task.
    fn differs(&self, ours: Digest, (source, theirs): (DriveId, Digest)) -> bool {
        ours != theirs
            && (theirs != Digest::EMPTY || self.slot.stand_in() != Some(source))
            && match self.goal.reason {
                Reason::Fill { .. } if self.goal.only_replaces() => ours != Digest::EMPTY,
                // What only this drive has may be an orphan write.
                Reason::Fill { .. } => true,
                Reason::Offer { .. } => ours != Digest::EMPTY && theirs != Digest::EMPTY,
                _ => theirs != Digest::EMPTY,
            }
    }

    /// What this drive has of a group. An object whose stamps a fill must rewrite gets a digest that no source has.
    fn own(&self, group: Group) -> Vec<Listed> {
        let mut own = compare::objects(self.cx, self.goal.scope.slot(), group);
        for object in self.unreadable() {
            for listed in own.iter_mut().filter(|it| it.object == object) {
                listed.digest += Digest::from_bits(1);
            }
        }
        own
    }

    fn own_digest(&self, group: Group) -> Digest {
        match self.unreadable().next() {
            Some(_) => self.own(group).iter().map(|it| it.digest).sum(),
            None => compare::digest(self.cx, self.goal.scope.slot(), group),
        }
    }

    fn unreadable(&self) -> impl Iterator<Item = ObjectId> {
        let objects = self
            .cx
            .store
            .unreadable(self.goal.scope.slot())
            .filter_map(|(part, _)| self.cx.view.resolve_object(part));
        objects.filter(|&object| self.may_lower(object))
    }
}

impl Step {
    /// Inspects the objects of an old copy from this one on, and then compares its digests. A block that can be read again
    /// changes those.
    pub(super) fn inspect_from(cx: &Context<impl BlockStore>, first: Option<ObjectId>) -> Self {
        let mut objects =
            first.into_iter().flat_map(|first| cx.store.objects(first..=*whole_slot(first.slot).end()));
        let next = objects.find(|&(it, _)| cx.view.resolve_layer(it.layer).is_some());
        next.map_or(Self::Summary { group: Group::ALL }, |(it, _)| Self::Inspect(it))
    }

    pub(super) fn compare_again(object: ObjectId, range: BlockRange) -> Self {
        Self::Versions { object, range, audience: Audience::Enough }
    }

    pub(super) fn store(object: ObjectId, blocks: Blocks, epoch: Epoch) -> Self {
        Self::Store { object, blocks, epoch, then: None }
    }

    /// The object that the step helps to compare.
    pub(super) fn object(&self) -> Option<ObjectId> {
        match *self {
            Self::Summary { .. } | Self::Inspect(_) => None,
            Self::Runs { object, .. }
            | Self::Versions { object, .. }
            | Self::Fetch { object, .. }
            | Self::Beneath { object, .. }
            | Self::Store { object, .. }
            | Self::Clear { object, .. }
            | Self::Read { object, .. }
            | Self::Offer { object, .. } => Some(object),
        }
    }

    /// How many blocks the step fetches or stores, if it does either.
    pub(super) fn blocks(&self) -> Option<usize> {
        match self {
            Self::Fetch { wanted, .. } => Some(wanted.range().count().into()),
            Self::Store { blocks, .. } => Some((blocks.data.len() / BLOCK_BYTES).max(1)),
            _ => None,
        }
    }

    /// Whether the step, or one that follows from it, may take data away from this drive.
    pub(super) fn may_free_space(&self, cx: &Context<impl BlockStore>) -> bool {
        match *self {
            Self::Summary { .. } | Self::Clear { .. } => true,
            Self::Runs { object, .. } | Self::Versions { object, .. } | Self::Store { object, .. } => {
                cx.digest_of(object).is_some()
            }
            _ => false,
        }
    }

    pub(super) fn open(&self, scene: &mut Scene<impl BlockStore>) -> Opening {
        let slot = scene.goal.scope.slot();
        match *self {
            Self::Summary { group } => {
                let digest = scene.own_digest(group);
                Opening::Ask(Query::Summary { slot, group, digest }, Audience::Enough)
            }
            Self::Runs { object, ref audience } => Opening::Ask(Query::Runs { object }, audience.clone()),
            Self::Versions { object, range, ref audience } => {
                Opening::Ask(Query::Blocks { object, range, with_data: false }, audience.clone())
            }
            Self::Fetch { object, ref wanted, ref from, .. } => {
                let query = Query::Blocks { object, range: wanted.range(), with_data: true };
                Opening::Ask(query, Audience::Anyone(from.clone()))
            }
            Self::Beneath { object, ref marks, .. } => {
                Opening::Ask(Query::Beneath { object, range: marks.range() }, Audience::Everyone)
            }
            Self::Store { object, ref blocks, epoch, ref then } => {
                // What is to lie beneath a mark is no pick, so it must not replace the mark of another task.
                let may_lower = then.is_none() && scene.may_lower(object);
                store(scene, (object, blocks), epoch, may_lower)
            }
            Self::Clear { object, .. } if !scene.may_lower(object) => Opening::Instead(Next::default()),
            Self::Clear { part, range, .. } => {
                let blocks = Blocks::uniform(range, Version::UNWRITTEN, Default::default());
                Opening::Submit(Op::Replace {
                    object: part,
                    blocks,
                    reserve_access: scene.goal.reserve_access(),
                })
            }
            Self::Inspect(object) => Opening::Submit(read_one_layer(object, BlockRange::OBJECT, false)),
            Self::Read { object, ref damaged, .. } => {
                Opening::Submit(read_one_layer(object, damaged.range(), true))
            }
            Self::Offer { object, ref blocks, to } => {
                let assignment = scene.slot.assignment(to).expect("an offer ends when a holder changes");
                Opening::Ask(Query::Offer { object, assignment, blocks: blocks.clone() }, Audience::Only(to))
            }
        }
    }

    /// The read that follows the sources' answers. A guest's write that was on its way to all replicas has probably
    /// arrived here by then, and need not be fetched.
    pub(super) fn own_read(&self) -> Option<Op> {
        match *self {
            Self::Runs { object, .. } => Some(read_one_layer(object, BlockRange::OBJECT, false)),
            Self::Versions { object, range, .. } => Some(read_one_layer(object, range, false)),
            _ => None,
        }
    }

    /// Ends a step that has only asked the sources.
    pub(super) fn heard(self, scene: &Scene<impl BlockStore>, mut hearing: Hearing) -> Next {
        match self {
            Self::Summary { group } => narrow(scene, group, &hearing),
            Self::Fetch { object, wanted, rewrite, .. } => {
                let Some((_, ReplyBody::Blocks(blocks))) = hearing.answers.pop() else {
                    unreachable!("answers are checked against their queries");
                };
                // A later write may have taken a block's place. Anything else shows that the decision is out of date.
                let are_usable = !blocks.has_damage()
                    && blocks.versions().zip(wanted.versions()).all(|(got, it)| got >= it);
                match (rewrite, are_usable) {
                    (None, true) => Self::store(object, blocks, hearing.epoch).into(),
                    (None, false) => Self::compare_again(object, wanted.range()).into(),
                    (Some(rewrite), true) => rewrite.fetched(scene, &blocks).into(),
                    (Some(_), false) => Failure::Unfinished.into(),
                }
            }
            Self::Beneath { object, marks, epoch } => {
                let blocks = data_beneath(&marks, &hearing);
                Self::Store { object, blocks, epoch, then: Some(Box::new(Self::store(object, marks, epoch))) }
                    .into()
            }
            _ => Next::default(),
        }
    }

    /// Ends a step that has asked the sources, and then read this drive's versions.
    pub(super) fn compared(
        self,
        scene: &Scene<impl BlockStore>,
        hearing: &Hearing,
        own: StoreResult,
    ) -> Next {
        let own = match own {
            Ok(Done::Blocks(blocks)) => Some(blocks),
            Ok(Done::Ok | Done::Outranked) => unreachable!("a read gave no blocks"),
            Err(OpError::Unreadable) => None,
            Err(error) => return Failure::Store(error).into(),
        };
        match (self, own) {
            (Self::Runs { object, .. }, Some(own)) => differing_runs(scene, object, &own, hearing),
            (Self::Runs { object, audience }, None) => {
                Self::Versions { object, range: BlockRange::OBJECT, audience }.into()
            }
            // An epoch has begun during the read.
            (Self::Versions { object, range, .. }, _) if hearing.epoch != scene.cx.view.epoch() => {
                Self::compare_again(object, range).into()
            }
            (Self::Versions { object, range, .. }, own) => {
                let comparison = Comparison::new(scene, object, range, hearing);
                match own {
                    own if scene.goal.reason.is_offer() => offer::plan(&comparison, own.as_ref()),
                    Some(own) => comparison.plan(scene, &own),
                    None => comparison.plan_rewrite(scene),
                }
            }
            (step, _) => unreachable!("{step:?} reads nothing"),
        }
    }

    /// Ends a step that has only asked the store.
    pub(super) fn stored(self, scene: &Scene<impl BlockStore>, result: StoreResult) -> Next {
        match (self, result) {
            (Self::Inspect(object), result) => {
                let is_readable = matches!(result, Ok(Done::Blocks(own)) if !own.has_unreadable);
                let unreadable = scene.cx.view.resolve_object(object).filter(|_| !is_readable);
                std::iter::once(Self::inspect_from(scene.cx, after(object)))
                    .chain(unreadable.map(|object| Self::compare_again(object, BlockRange::OBJECT)))
                    .collect()
            }
            (Self::Read { object, damaged, to }, Ok(Done::Blocks(own))) => {
                offer::send(object, &damaged, own, to)
            }
            (Self::Store { then: Some(step), .. }, Ok(_)) => (*step).into(),
            (Self::Store { object, blocks, .. }, Ok(_)) => {
                let parts = scene.cx.unmerged_parts(object);
                // What is to lie beneath a mark may be in one of them.
                if !parts.is_empty() && blocks.has_damage() && scene.may_lower(object) {
                    return Failure::Unfinished.into();
                }
                parts.into_iter().map(|part| Self::Clear { object, part, range: blocks.range() }).collect()
            }
            (_, Ok(_)) => Next::default(),
            (_, Err(OpError::Unreadable)) => Failure::Unfinished.into(),
            (_, Err(error)) => Failure::Store(error).into(),
        }
    }
}

/// Whether a source's answer is one that the query can have.
pub(super) fn fits(cx: &Context<impl BlockStore>, query: &Query, answer: &ReplyBody) -> bool {
    match (query, answer) {
        (Query::Summary { group, .. }, ReplyBody::Summary(Summary::Groups(_))) => group.parts().is_some(),
        (Query::Summary { .. }, ReplyBody::Summary(_)) | (Query::Runs { .. }, ReplyBody::Runs(_)) => true,
        (&(Query::Blocks { range, .. } | Query::Beneath { range, .. }), ReplyBody::Blocks(blocks)) => {
            blocks.range() == range
                && (blocks.is_complete() || query.wanted_data().is_none())
                && blocks.highest_stamp().generation <= cx.view.latest_generation()
        }
        (Query::Offer { .. }, answer) => answer.is_done(),
        _ => false,
    }
}

fn store(
    scene: &mut Scene<impl BlockStore>,
    (object, blocks): (ObjectId, &Blocks),
    epoch: Epoch,
    may_lower: bool,
) -> Opening {
    let again = Opening::Instead(Step::compare_again(object, blocks.range()).into());
    let cx = &mut *scene.cx;

    if epoch != cx.view.epoch() {
        return again;
    }
    // The store must first record an entry. See `crate::reliance`.
    if cx.reliance.check_overwrite(&cx.view, object.layer).is_err() {
        return again;
    }
    let (blocks, reserve_access) = (blocks.clone(), scene.goal.reserve_access());
    Opening::Submit(if may_lower {
        Op::Replace { object, blocks, reserve_access }
    } else {
        Op::Write { object, blocks, reserve_access }
    })
}

/// The steps for those parts of a group that differ from any source's summary.
fn narrow(scene: &Scene<impl BlockStore>, group: Group, hearing: &Hearing) -> Next {
    let (cx, slot) = (&*scene.cx, scene.goal.scope.slot());
    let stored = |&Part { layer, index, digest }: &Part| (ObjectId { slot, layer, index }, digest);
    let (mut lists, mut groups) = (Vec::new(), Vec::new());
    for &(source, ref answer) in &hearing.answers {
        match answer {
            ReplyBody::Summary(Summary::Objects(parts)) => {
                lists.push((source, compare::list(cx, parts.iter().map(stored))))
            }
            ReplyBody::Summary(Summary::Groups(digests)) => groups.push((source, **digests)),
            _ => {}
        }
    }
    if lists.is_empty() && groups.is_empty() {
        return Next::default();
    }
    let own = scene.own(group);
    if let Some(parts) = group.parts().filter(|_| !groups.is_empty()) {
        groups.extend(lists.iter().map(|(source, list)| (*source, compare::parts(group, list))));
        let own = compare::parts(group, &own);
        let differs = |&nth: &usize| {
            groups.iter().any(|&(source, theirs)| scene.differs(own[nth], (source, theirs[nth])))
        };
        return (0..Group::PARTS).filter(differs).map(|nth| Step::Summary { group: parts[nth] }).collect();
    }
    let digest_in = |list: &[Listed], object| {
        list.binary_search_by_key(&object, |it| it.object).map_or(Digest::EMPTY, |at| list[at].digest)
    };
    let objects =
        BTreeSet::from_iter(lists.iter().map(|(_, list)| list).chain([&own]).flatten().map(|it| it.object));
    let step = |object: ObjectId| {
        let (ours, theirs) =
            (digest_in(&own, object), Vec::from_iter(lists.iter().map(|(_, it)| digest_in(it, object))));
        let audience = hearing.audience_for(scene.goal, &theirs);
        lists.iter().map(|&(source, _)| source).zip(theirs).any(|it| scene.differs(ours, it)).then_some(
            match ours {
                Digest::EMPTY => Step::Versions { object, range: BlockRange::OBJECT, audience },
                _ => Step::Runs { object, audience },
            },
        )
    };
    objects.into_iter().rev().filter_map(step).collect()
}

/// The steps for those runs of an object that differ from any source's.
fn differing_runs(scene: &Scene<impl BlockStore>, object: ObjectId, own: &Blocks, hearing: &Hearing) -> Next {
    let ours = compare::runs(scene.cx.store.digest_key(), object, own);
    let theirs = Vec::from_iter(hearing.answers.iter().filter_map(|(source, answer)| match answer {
        ReplyBody::Runs(runs) => Some((*source, &**runs)),
        _ => None,
    }));
    let run_of = |block: u16| usize::from(block / RUN_BLOCKS);
    let differs: [bool; RUNS] = std::array::from_fn(|run| {
        theirs.iter().any(|&(source, it)| scene.differs(ours[run], (source, it[run])))
    });
    let blocks = BlockRange::OBJECT.iter().filter(|&block| differs[run_of(block)]);
    let step = |range: BlockRange| {
        let runs: Range<usize> = run_of(range.start)..run_of(range.end);
        let digests = Vec::from_iter(theirs.iter().map(|(_, it)| &it[runs.clone()]));
        Step::Versions { object, range, audience: hearing.audience_for(scene.goal, &digests) }
    };
    BlockRange::covering(blocks, BlockRange::OBJECT.count()).map(step).collect()
}
