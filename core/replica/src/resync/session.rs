//! One full pass over a slot, or one object, from one source.
//!
//! When it ends, this node durably has all that the source had when it began. It does not wait for
//! the digests to rest: under live writes they never do.

use std::ops::RangeInclusive;

use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::{BlockRange, Blocks, Content, Digest, Epoch, NodeId, ObjectId, Time, Version};
use paddock_wire::{Part, Query, Refusal, Reply, ReplyBody, Summary};

use super::compare;
use super::reason::{Aim, Scope};
use super::task::CopiedDamage;
use crate::context::{Context, StoreResult, after, read_one_layer};
use crate::job::{Job, Local, PassId, Step};

#[derive(Debug)]
pub(super) struct Pass {
    id: PassId,
    pub scope: Scope,
    pub aim: Aim,
    pub source: NodeId,
    pub began: Epoch,
    pub began_at: Time,
    /// A source that has returned since may have lost what it showed us, so the pass is void.
    source_rejoin: Option<Epoch>,
    assignment: Epoch,
    /// Queries not yet sent. Taking the newest first goes deep before wide, which keeps this short.
    queries: Vec<Query>,
    /// Queries sent, and operations that the store has not finished.
    busy: usize,
    /// The source has a damaged block whose stamp is higher than ours.
    pub saw_damage: bool,
    pub saw_acknowledged_damage: bool,
    pub copies_damage: CopiedDamage,
    pub leaves_data: bool,
}

/// Why a pass was given up. What it has stored stays, so the next one is cheaper.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    Source,
    Store(OpError),
    /// The view has moved on.
    Void,
}

impl Pass {
    pub(super) fn begin(
        cx: &mut Context<impl BlockStore>,
        id: PassId,
        scope: Scope,
        aim: Aim,
        source: NodeId,
        assignment: Epoch,
    ) -> Self {
        let source_rejoin = cx.view.member(source).map(|member| member.rejoin_epoch);
        let queries = Vec::new();
        let mut pass = Self {
            id,
            scope,
            aim,
            source,
            began: cx.view.epoch(),
            began_at: cx.now,
            source_rejoin,
            assignment,
            queries,
            busy: 0,
            saw_damage: false,
            saw_acknowledged_damage: false,
            copies_damage: CopiedDamage::None,
            leaves_data: false,
        };
        // Our digests mean nothing until what an earlier assignment left is gone.
        cx.take_up(scope.slot(), assignment);
        pass.submit(cx, Step::Begin, Op::Barrier);
        pass
    }

    pub(super) fn is_complete(&self) -> bool {
        self.busy == 0 && self.queries.is_empty()
    }

    pub(super) fn check(&self, cx: &Context<impl BlockStore>) -> Result<(), Failure> {
        let source = cx.view.member(self.source).filter(|member| member.state.is_present());
        let same_source = source.is_some_and(|member| Some(member.rejoin_epoch) == self.source_rejoin);
        let slot = cx.view.slot(self.scope.slot());
        let same_slot = slot.is_some_and(|slot| {
            slot.assignment(cx.me) == Some(self.assignment) && slot.is_old_replica(self.source)
        });
        (same_source && same_slot).then_some(()).ok_or(Failure::Void)
    }

    pub(super) fn wants_to_ask(&self, cx: &Context<impl BlockStore>) -> bool {
        !self.queries.is_empty() && self.busy < cx.tuning.max_steps_per_session
    }

    pub(super) fn next_query(&mut self) -> Query {
        self.busy += 1;
        self.queries.pop().expect("the pass wanted to ask")
    }

    /// Takes back a query that got no usable answer.
    pub(super) fn ask_again(&mut self, query: Query) {
        self.busy -= 1;
        self.queries.push(query);
    }

    pub(super) fn answered(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        query: Query,
        reply: Reply,
    ) -> Result<(), Failure> {
        self.check(cx)?;
        // A page of an older epoch could carry a write that the replicas of this one have ruled out (fencing rule).
        if reply.epoch != cx.view.epoch() || matches!(reply.answer, ReplyBody::Refused(Refusal::Stale(_))) {
            self.ask_again(query);
            return Ok(());
        }
        self.busy -= 1;
        match (query, reply.answer) {
            (Query::Summary { first, last, .. }, ReplyBody::Summary(summary)) => {
                self.narrow(cx, first..=last, summary)?
            }
            (Query::Runs { object }, ReplyBody::Runs(theirs)) => {
                self.submit(
                    cx,
                    Step::CompareRuns { object, theirs },
                    read_one_layer(object, BlockRange::OBJECT, false),
                );
            }
            (Query::Blocks { object, range, with_data }, ReplyBody::Blocks(theirs))
                if theirs.range() == range
                    && theirs.highest_stamp().generation.position() <= cx.view.position() =>
            {
                if theirs.is_complete() && with_data {
                    self.store(cx, object, theirs);
                } else if with_data {
                    return Err(Failure::Source);
                } else {
                    // Ours are read after theirs, so that a guest's write on its way to both is not fetched.
                    let step = Step::CompareVersions { object, theirs, epoch: reply.epoch };
                    self.submit(cx, step, read_one_layer(object, range, false));
                }
            }
            _ => return Err(Failure::Source),
        }
        Ok(())
    }

    pub(super) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        local: Local,
        result: StoreResult,
    ) -> Result<(), Failure> {
        self.check(cx)?;
        self.busy -= 1;
        match (local.step, result.map_err(Failure::Store)?) {
            (Step::Begin, _) => self.compare_objects(cx, self.scope.objects(), None),
            (Step::CompareRuns { object, theirs }, Done::Blocks(ours)) => {
                let ranges = compare::differing_runs(&compare::runs(object, &ours), &theirs);
                self.queries.extend(ranges.into_iter().map(|range| Query::Blocks {
                    object,
                    range,
                    with_data: false,
                }));
            }
            (Step::CompareVersions { object, theirs, epoch }, _) if epoch != cx.view.epoch() => {
                self.queries.push(Query::Blocks { object, range: theirs.range(), with_data: false });
            }
            (Step::CompareVersions { object, theirs, .. }, _) if self.leaves_data => {
                self.store(cx, object, theirs)
            }
            (Step::CompareVersions { object, theirs, .. }, Done::Blocks(ours)) => {
                let lacking = compare::lacking(&ours, &theirs, cx.tuning.page_blocks);
                let fetches = lacking.to_fetch.into_iter().rev();
                self.queries.extend(fetches.map(|range| Query::Blocks { object, range, with_data: true }));
                lacking.bare.into_iter().for_each(|bare| self.store(cx, object, bare));
            }
            (Step::Store { .. }, _) => {}
            (step, done) => unreachable!("the store answered {step:?} with {done:?}"),
        }
        Ok(())
    }

    fn narrow(
        &mut self,
        cx: &Context<impl BlockStore>,
        asked: RangeInclusive<ObjectId>,
        summary: Summary,
    ) -> Result<(), Failure> {
        let (parts, grouped) = match summary {
            Summary::Same => return Ok(()),
            Summary::Objects(parts) => (parts, false),
            Summary::Groups(parts) => (parts, true),
        };
        let mut first = Some(*asked.start());
        for Part { layer, index, digest } in parts {
            let last = ObjectId { slot: self.scope.slot(), layer, index };
            let start = first.filter(|_| asked.contains(&last)).ok_or(Failure::Source)?;
            if grouped {
                self.compare_objects(cx, start..=last, Some(digest));
            } else if cx.view.layer(layer).is_some() {
                match compare::digest(&cx.store, last..=last) {
                    ours if ours == digest => {}
                    Digest::EMPTY => {
                        self.queries.push(Query::Blocks {
                            object: last,
                            range: BlockRange::OBJECT,
                            with_data: false,
                        });
                    }
                    _ => self.queries.push(Query::Runs { object: last }),
                }
            }
            first = after(last);
        }
        Ok(())
    }

    fn compare_objects(
        &mut self,
        cx: &Context<impl BlockStore>,
        objects: RangeInclusive<ObjectId>,
        theirs: Option<Digest>,
    ) {
        let digest = compare::digest(&cx.store, objects.clone());
        if theirs != Some(digest) {
            self.queries.push(Query::Summary { first: *objects.start(), last: *objects.end(), digest });
        }
    }

    fn store(&mut self, cx: &mut Context<impl BlockStore>, object: ObjectId, mut blocks: Blocks) {
        for span in blocks.spans.iter_mut().filter(|span| span.version.content == Content::Damaged) {
            self.saw_damage = true;
            let is_acknowledged = cx.view.is_acknowledged(object.layer, span.version.stamp);
            self.saw_acknowledged_damage |= is_acknowledged;
            let is_copied = match self.copies_damage {
                CopiedDamage::None => false,
                CopiedDamage::Acknowledged => is_acknowledged,
                CopiedDamage::All => true,
            };
            if !is_copied {
                span.version = Version::UNWRITTEN;
            }
        }
        if self.leaves_data {
            let with_data = blocks.spans.iter_mut().filter(|span| span.version.has_data());
            with_data.for_each(|span| span.version.content = Content::Damaged);
            blocks.data.clear();
        }
        if cx.view.layer(object.layer).is_some() {
            let write = Op::Write { object, blocks, allowance: self.aim.allowance() };
            self.submit(cx, Step::Store { since: cx.now }, write);
        }
    }

    fn submit(&mut self, cx: &mut Context<impl BlockStore>, step: Step, op: Op) {
        self.busy += 1;
        cx.submit(Job::Resync(Local { pass: self.id, step }), op);
    }
}
