//! A session resyncs one slot, or one object, from one source.
//!
//! When it completes, this node durably has everything that the source had when the session began. It does
//! not wait for the two digests to become equal, because under live writes they never would.

use std::iter;
use std::ops::RangeInclusive;

use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Content, Digest, Epoch, NodeId, ObjectId, Time, Version,
};
use paddock_wire::{Part, Query, Refusal, Reply, ReplyBody, Summary};
use smallvec::smallvec;

use super::compare;
use super::later_writes::LaterWrites;
use super::reason::{Reason, Scope};
use super::task::CopiedDamage;
use super::witnesses::Witnesses;
use crate::context::{Context, StoreResult, after, read_one_layer};
use crate::job::{Job, SessionId, SessionJob, Step};

#[derive(Debug)]
pub(super) struct Session {
    id: SessionId,
    pub scope: Scope,
    pub reason: Reason,
    pub source: NodeId,
    pub began: Epoch,
    pub began_at: Time,
    /// The source's rejoin epoch when the session began. A source that has rejoined since may have lost what
    /// it showed, so the session is then obsolete.
    source_rejoin: Option<Epoch>,
    pub assignment: Epoch,
    /// Queries not yet sent. The newest is sent first, which makes the search depth-first and keeps this list
    /// short.
    queries: Vec<Query>,
    /// Queries whose answers have not been processed, and operations that the store has not finished.
    pub in_flight: usize,
    /// Where a backfill goes on with [`Self::find_local_damage`].
    unsearched: Option<ObjectId>,
    /// See [`Task::damaged`](super::task::Task::damaged).
    pub saw_damage: bool,
    pub saw_acknowledged_damage: bool,
    /// The source's drive may have failed to read such a block, or its copy may be unusable for now.
    pub saw_unreadable: bool,
    pub copies_damage: CopiedDamage,
    pub is_stamps_only: bool,
    /// The session stores nothing. It only reads the blocks whose stamps this node cannot read, to see whether the
    /// source could replace them. See [`Task::is_probing`](super::task::Task::is_probing).
    pub is_probe: bool,
}

/// Why a session was abandoned. What it has stored stays, so the next session has less to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// The source refused a query, sent an invalid answer, or was disconnected.
    Source,
    Store(OpError),
    /// The source has left or rejoined, or the slot's replicas have changed.
    Obsolete,
}

impl Session {
    pub(super) fn begin(
        cx: &mut Context<impl BlockStore>,
        id: SessionId,
        scope: Scope,
        reason: Reason,
        source: NodeId,
        assignment: Epoch,
    ) -> Self {
        let source_rejoin = cx.view.member(source).map(|member| member.rejoin_epoch);
        let queries = Vec::new();
        let mut session = Self {
            id,
            scope,
            reason,
            source,
            began: cx.view.epoch(),
            began_at: cx.now,
            source_rejoin,
            assignment,
            queries,
            in_flight: 0,
            unsearched: (reason == Reason::Backfill).then(|| *scope.objects().start()),
            saw_damage: false,
            saw_acknowledged_damage: false,
            saw_unreadable: false,
            copies_damage: CopiedDamage::None,
            is_stamps_only: false,
            is_probe: false,
        };
        // The local digests mean nothing until the data of an earlier assignment is gone.
        cx.ensure_assignment(scope.slot(), assignment);
        session.submit(cx, Step::Begin, Op::Barrier);
        session
    }

    pub(super) fn is_complete(&self) -> bool {
        self.in_flight == 0 && self.queries.is_empty()
    }

    /// Fails if the view has made this session obsolete.
    pub(super) fn check(&self, cx: &Context<impl BlockStore>) -> Result<(), Failure> {
        let source = cx.view.member(self.source).filter(|member| member.state.is_present());
        let same_source = source.is_some_and(|member| Some(member.rejoin_epoch) == self.source_rejoin);
        let slot = cx.view.slot(self.scope.slot());
        let same_slot = slot.is_some_and(|slot| {
            slot.assignment(cx.me) == Some(self.assignment) && slot.is_holder(self.source)
        });
        if same_source && same_slot { Ok(()) } else { Err(Failure::Obsolete) }
    }

    /// The query to send next, unless the session has enough in flight.
    pub(super) fn ready_query(&self, cx: &Context<impl BlockStore>) -> Option<Query> {
        self.queries.last().copied().filter(|_| self.in_flight < cx.tuning.max_steps_per_session)
    }

    pub(super) fn next_query(&mut self) -> Query {
        self.in_flight += 1;
        self.queries.pop().expect("the session wanted to ask")
    }

    /// Takes back a query that got no usable answer, to send it again.
    pub(super) fn requeue(&mut self, query: Query) {
        self.in_flight -= 1;
        self.queries.push(query);
    }

    pub(super) fn answered(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        query: Query,
        reply: Reply,
        witnesses: &mut Witnesses,
    ) -> Result<(), Failure> {
        self.check(cx)?;
        // An answer from an older epoch could carry an orphan write that the replicas of this epoch have
        // already ruled out, and would bring that write back (fencing rule).
        if reply.epoch != cx.view.epoch() || matches!(reply.body, ReplyBody::Refused(Refusal::Stale(_))) {
            self.requeue(query);
            return Ok(());
        }
        self.in_flight -= 1;
        match (query, reply.body) {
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
                    && theirs.highest_stamp().generation <= cx.view.latest_generation() =>
            {
                if self.is_probe {
                    self.saw_damage |= theirs.has_damage();
                } else if theirs.is_complete() && with_data && self.is_left_out(cx, object) {
                    let (ObjectId { slot, layer, index }, blocks) = (object, theirs.clone());
                    // Such a copy lacks a checksum only where the reconciliation found no data, so no read has seen any.
                    let stamps_suffice = cx.view.has_reconciled_copy(cx.me, layer, slot);
                    let op = Op::Refute { slot, layers: smallvec![layer], index, blocks, stamps_suffice };
                    self.submit(cx, Step::Confirm { object, theirs }, op);
                } else if theirs.is_complete() && with_data {
                    self.store(cx, object, theirs, witnesses)?;
                } else if with_data {
                    return Err(Failure::Source);
                } else {
                    // The local versions are read after the source's. A guest's write that was on its way to
                    // both replicas has probably arrived here by now, and need not be fetched.
                    let step = Step::CompareVersions { object, theirs, epoch: reply.epoch };
                    self.submit(cx, step, read_one_layer(object, range, false));
                }
            }
            _ => return Err(Failure::Source),
        }
        self.find_local_damage(cx);
        Ok(())
    }

    pub(super) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        job: SessionJob,
        result: StoreResult,
        later_writes: Option<&LaterWrites>,
        witnesses: &mut Witnesses,
    ) -> Result<(), Failure> {
        self.check(cx)?;
        self.in_flight -= 1;
        match (job.step, result.map_err(Failure::Store)?) {
            (Step::Begin, _) if self.is_probe => self.probe(cx),
            (Step::Begin, _) => self.compare_objects(cx, self.scope.objects(), None),
            (Step::CompareRuns { object, theirs }, Done::Blocks(ours)) => {
                let ours = compare::runs(cx.store.digest_key(), object, &ours);
                let ranges = compare::differing_runs(&ours, &theirs);
                self.queries.extend(ranges.into_iter().map(|range| Query::Blocks {
                    object,
                    range,
                    with_data: false,
                }));
            }
            (Step::CompareVersions { object, theirs, epoch }, _) if epoch != cx.view.epoch() => {
                self.queries.push(Query::Blocks { object, range: theirs.range(), with_data: false });
            }
            (Step::CompareVersions { object, theirs, .. }, Done::Blocks(ours)) => {
                let mut theirs = self.without_excluded(cx, object, &ours, theirs);
                if self.is_left_out(cx, object) {
                    theirs = compare::good_copies_of_damage(&ours, &theirs);
                }
                if let Some(later_writes) = later_writes {
                    theirs = later_writes.without_later_damage(object, &ours, &theirs);
                }
                if self.is_stamps_only {
                    let (to_fetch, stamps) = compare::split_overwrites(&ours, &theirs, cx.tuning.page_blocks);
                    self.fetch(object, to_fetch);
                    return self.store(cx, object, stamps, witnesses);
                }
                if self.reason == Reason::Backfill && compare::share_damage(&ours, &theirs) {
                    self.saw_damage = true;
                    self.saw_unreadable |= theirs.has_unreadable;
                }
                let missing = compare::missing(&ours, &theirs, cx.tuning.page_blocks);
                self.fetch(object, missing.to_fetch);
                if let Some(without_data) = missing.without_data {
                    self.store(cx, object, without_data, witnesses)?;
                }
            }
            (Step::Confirm { object, theirs }, Done::Blocks(verdicts)) => {
                self.write(cx, object, compare::confirmed(&theirs, &verdicts))?
            }
            (Step::FindDamage { object }, Done::Blocks(ours)) => {
                if ours.has_damage() {
                    self.queries.push(Query::Blocks { object, range: ours.range(), with_data: false });
                }
            }
            (Step::Store { .. }, _) => {}
            (step, done) => unreachable!("the store answered {step:?} with {done:?}"),
        }
        self.find_local_damage(cx);
        Ok(())
    }

    fn fetch(&mut self, object: ObjectId, ranges: Vec<BlockRange>) {
        let fetches = ranges.into_iter().rev();
        self.queries.extend(fetches.map(|range| Query::Blocks { object, range, with_data: true }));
    }

    /// A gateway can write a damaged stamp to an incoming replica, as a reconciliation does. Equal digests then hide the
    /// source's damage, and the handover could delete the last good copy. So a backfill ends by reading its own versions,
    /// one object at a time, and compares those objects that have damage.
    fn find_local_damage(&mut self, cx: &mut Context<impl BlockStore>) {
        let last = *self.scope.objects().end();
        let Some(first) = self.unsearched.filter(|&first| self.is_complete() && first <= last) else {
            return;
        };
        let next = cx.store.objects(first..=last).find(|(object, _)| cx.view.layer(object.layer).is_some());
        if let Some((object, _)) = next {
            self.unsearched = after(object);
            self.submit(cx, Step::FindDamage { object }, read_one_layer(object, BlockRange::OBJECT, false));
        }
    }

    /// After an accepted loss nothing is asked, because the source may be unable to read the same blocks.
    fn probe(&mut self, cx: &Context<impl BlockStore>) {
        let id = self.scope.slot();
        if cx.view.slot(id).is_some_and(|slot| !slot.loss_accepted) {
            for (object, range) in cx.store.unreadable(id) {
                let pages = BlockRange::covering(range.iter(), cx.tuning.page_blocks);
                self.queries.extend(pages.map(|range| Query::Blocks { object, range, with_data: true }));
            }
        }
    }

    /// Leaves out the source's versions that may be orphan writes which reads have already ruled out (unclean-disk
    /// rule). Another replica has each of them that is not.
    fn without_excluded(
        &mut self,
        cx: &Context<impl BlockStore>,
        object: ObjectId,
        ours: &Blocks,
        theirs: Blocks,
    ) -> Blocks {
        let excluded = cx.view.excluded_copy(object.layer, object.slot).filter(|it| it.node == self.source);
        let Some(excluded) = excluded else { return theirs };
        let mut kept = BlocksBuilder::new(theirs.start);
        for (ours, theirs) in iter::zip(ours.versions(), theirs.versions()) {
            let is_ruled_out = excluded.rules_out(theirs.stamp, ours.stamp);
            // If the other replicas' copies are damaged, this one must not be deleted before it can be used.
            self.saw_unreadable |= is_ruled_out;
            kept.push(if is_ruled_out { Version::UNWRITTEN } else { theirs }, None);
        }
        Blocks { has_unreadable: theirs.has_unreadable, ..kept.finish() }
    }

    /// Takes the source's summary of a range, and queues finer queries for the parts that differ.
    fn narrow(
        &mut self,
        cx: &Context<impl BlockStore>,
        range: RangeInclusive<ObjectId>,
        summary: Summary,
    ) -> Result<(), Failure> {
        let (parts, grouped) = match summary {
            Summary::Same => return Ok(()),
            Summary::Objects(parts) => (parts, false),
            Summary::Groups(parts) => (parts, true),
        };
        let mut first = Some(*range.start());
        for Part { layer, index, digest } in parts {
            let last = ObjectId { slot: self.scope.slot(), layer, index };
            let start = first.filter(|_| range.contains(&last)).ok_or(Failure::Source)?;
            if grouped {
                self.compare_objects(cx, start..=last, Some(digest));
            } else if cx.view.layer(layer).is_some() {
                match compare::digest(&cx.store, last..=last) {
                    ours if ours == digest => {}
                    Digest::EMPTY if self.is_left_out(cx, last) => {}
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

    /// Queues a summary query for the range, unless its local digest equals the source's.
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

    /// Writes fetched blocks to the store, leaving out the damaged stamps that the task has not chosen to
    /// copy.
    fn store(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        object: ObjectId,
        blocks: Blocks,
        witnesses: &mut Witnesses,
    ) -> Result<(), Failure> {
        if cx.view.layer(object.layer).is_none() || self.is_left_out(cx, object) {
            return Ok(());
        }
        let mut blocks = self.without_uncopied_damage(cx, object, blocks, witnesses);
        if self.is_stamps_only && blocks.data.is_empty() {
            for span in blocks.spans.iter_mut().filter(|span| span.version.has_data()) {
                span.version.content = Content::Damaged;
            }
        }
        self.write(cx, object, blocks)
    }

    /// Notes the source's damaged stamps, and leaves out those that are not to be copied. See
    /// [`Task::damage_to_copy`](super::task::Task::damage_to_copy).
    fn without_uncopied_damage(
        &mut self,
        cx: &Context<impl BlockStore>,
        object: ObjectId,
        blocks: Blocks,
        witnesses: &mut Witnesses,
    ) -> Blocks {
        if !blocks.has_damage() {
            return blocks;
        }
        self.saw_damage = true;
        self.saw_unreadable |= blocks.has_unreadable;
        let replicas = cx.view.slot(object.slot).map(|slot| slot.replica_set());
        let is_verifying = matches!(self.reason, Reason::Read | Reason::CatchUp)
            && cx.view.verifiers(cx.me, object.slot).any(|node| node == self.source);
        let mut kept = BlocksBuilder::new(blocks.start);
        for (block, version) in iter::zip(blocks.start.., blocks.versions()) {
            if version.content != Content::Damaged {
                kept.push(version, None);
                continue;
            }
            if is_verifying {
                witnesses.note(object, block, cx.me);
            }
            let copies = witnesses.note(object, block, self.source);
            let is_orphan = replicas.is_some_and(|it| it.was_never_acknowledged(copies));
            let is_acknowledged = cx.view.is_acknowledged(object.layer, version.stamp);
            self.saw_acknowledged_damage |= is_acknowledged;
            let is_copied = match self.copies_damage {
                CopiedDamage::None => false,
                CopiedDamage::Acknowledged => is_acknowledged,
                CopiedDamage::Witnessed => is_acknowledged || !is_orphan,
                CopiedDamage::All => true,
            };
            kept.push(if is_copied { version } else { Version::UNWRITTEN }, None);
        }
        // A damaged block has no data, so the data stays as it is.
        Blocks { spans: kept.finish().spans, ..blocks }
    }

    /// If the store must first record an entry, the blocks are compared again instead. See [`crate::reliance`].
    fn write(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        object: ObjectId,
        blocks: Blocks,
    ) -> Result<(), Failure> {
        let Some(disk) = cx.view.disk_of_layer(object.layer) else { return Ok(()) };
        if cx.reliance.check_overwrite(&cx.view, disk, object.layer).is_ok() {
            let write = Op::Write { object, blocks, reserve_access: self.reason.reserve_access() };
            self.submit(cx, Step::Store { since: cx.now }, write);
        } else if cx.store.waits_for_space() {
            return Err(Failure::Store(OpError::AwaitsSpace));
        } else {
            self.queries.push(Query::Blocks { object, range: blocks.range(), with_data: false });
        }
        Ok(())
    }

    /// Whether the source is left out of the object's layer. It then supplies only the very data that is damaged here,
    /// as the local checksums confirm (reconciliation rule).
    fn is_left_out(&self, cx: &Context<impl BlockStore>, ObjectId { layer, slot, .. }: ObjectId) -> bool {
        cx.view.left_out(layer, slot) == Some(self.source)
    }

    fn submit(&mut self, cx: &mut Context<impl BlockStore>, step: Step, op: Op) {
        self.in_flight += 1;
        cx.submit(Job::Resync(SessionJob { session: self.id, step }), op);
    }
}
