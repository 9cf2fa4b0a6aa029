//! Carries out a transfer: the copying by which a layer is coalesced into another, or a clone is flattened,
//! or the comparison by which a sealed layer is reconciled or inspected.
//!
//! Only the gateway inside a node does this, because a transfer writes into layers that snapshots show.
//!
//! Blocks keep their stamps, so a copy never changes what any read returns. It needs no lock and no
//! attachment, and may be given up at any point. A block with no good copy is copied as that: a stamp, marked
//! as damaged. But the transfer waits while a copy is only unreadable, because its end deletes the source.
//!
//! The work goes from coarse to fine, so that its cost follows the data that is stored: it lists the objects
//! in each slot, finds the written blocks of each object, and copies those.
//!
//! A coalesce frees its source as it goes, so it needs space only for the steps that are running. If even that is
//! lacking, it goes on with the other steps, which may free some, and then makes another pass over what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{iter, mem};

use paddock_membership::{Disk, Event, Outsider, State, Transfer, TransferSource};
use paddock_types::{
    BlockRange, DiskId, GatewayId, LayerId, Lineage, NodeId, ObjectIndex, SlotId, Time, Version,
};
use paddock_wire::Reply;

use crate::IoError;
use crate::context::{Context, OperationId};
use crate::jobs::step::{RunningStep, StepResult};
use crate::operation::table::{Job, Operations};
use crate::quorum::listing::Listed;
use crate::quorum::tracker::ReplicaTracker;

/// Steps are few and small, because they share the connections and the drives with guests' I/O.
const MAX_RUNNING_STEPS: usize = 4;
/// The most blocks that one step copies, in successive passes. A single block fits where a page does not, and needs no
/// space at all if it replaces another.
const PAGE_BLOCKS: [u16; 3] = [64, 8, 1];
/// A listing moves no data, and most slots of a thin disk are empty.
const MAX_RUNNING_LISTINGS: usize = 16;
/// A step that reads less than this still costs a reconciliation this much of its rate.
const MIN_STEP_BYTES: u32 = 32 << 10;
/// Reconciliations may run this far ahead of their rate, so that a small one never waits for a timer.
const BURST: Duration = Duration::from_millis(10);

/// The rate that all reconciliations of a gateway share. Every snapshot begins one, and a nightly job that
/// takes thousands must not slow the guests down.
#[derive(Debug, Default)]
pub(crate) struct ReconciliationPace {
    /// When the steps begun so far will have been paid for.
    paid_at: Time,
}

impl ReconciliationPace {
    /// Charges for a step, and says when its reconciliation may begin the next.
    fn charge(&mut self, cx: &Context, step: Step) -> Time {
        let bytes = match step {
            Step::List { .. } => return cx.now,
            Step::FindBlocks { .. } => MIN_STEP_BYTES,
            Step::Copy { range, .. } => range.bytes().try_into().unwrap_or(u32::MAX).max(MIN_STEP_BYTES),
        };
        self.paid_at = self.paid_at.max(cx.now)
            + Duration::from_secs(bytes.into()) / cx.tuning.reconcile_bytes_per_second;
        if self.paid_at > cx.now + BURST { self.paid_at } else { cx.now }
    }
}

/// What a node has to do with a disk's transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Owner,
    /// It begins the reconciliation late, and ends it if the replicas agree. It writes nothing: two nodes that repair
    /// a block at once could give different data one stamp.
    StandIn,
}

impl Role {
    pub(crate) fn of(cx: &Context, disk: &Disk) -> Option<Self> {
        let is_me = |node| cx.view.member(node).is_some_and(|it| GatewayId::of(&it.name) == cx.me.gateway);
        if cx.view.transfer_node(disk).is_some_and(is_me) {
            Some(Self::Owner)
        } else {
            cx.view.stand_ins(disk).any(is_me).then_some(Self::StandIn)
        }
    }
}

/// The progress of one transfer.
#[derive(Debug)]
pub(crate) struct Copier {
    disk: DiskId,
    pub transfer: Transfer,
    pub role: Role,
    /// The lineages whose slots are yet to be listed, the next one last.
    ///
    /// A base may itself be a clone, and be flattened meanwhile. That copies objects up into the base, and
    /// then cuts off the lineages below it. Going from the top down, the transfer could list the base before
    /// an object arrives there, and the lineage below after it was cut off. So it goes from the bottom up.
    lineages: Vec<Lineage>,
    /// What is left to do in the current lineage, the next step last.
    steps: Vec<Step>,
    /// The objects that earlier lineages have listed. An object is copied through all lineages at once.
    listed: BTreeSet<ObjectIndex>,
    /// The outsider with which the work on each slot was begun, where there was one.
    outsiders: BTreeMap<SlotId, Outsider>,
    running: Vec<RunningStep>,
    /// How many passes came before this one.
    passes: usize,
    /// A step of this pass was skipped for lack of space, or a listing was partial.
    has_skipped: bool,
    /// When to start the next step, or to propose the end again.
    resume_at: Time,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    List { lineage: Lineage, slot: SlotId, from: ObjectIndex },
    FindBlocks { index: ObjectIndex },
    Copy { index: ObjectIndex, range: BlockRange },
}

impl Copier {
    pub(crate) fn new(cx: &Context, disk: DiskId, transfer: Transfer, role: Role) -> Self {
        let lineages = sources(&cx.view, transfer).map(|(lineage, _)| lineage).collect();
        let (steps, listed, outsiders) = Default::default();
        Self {
            disk,
            transfer,
            role,
            lineages,
            steps,
            listed,
            outsiders,
            running: Vec::new(),
            passes: 0,
            has_skipped: false,
            resume_at: if role == Role::StandIn { cx.now + cx.tuning.stand_in_delay } else { Time::ZERO },
        }
    }

    /// Lets the running steps go on, and starts further ones. Returns when to call this again if nothing else happens.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        (tracker, operations): (&mut ReplicaTracker, &mut Operations),
        pace: &mut ReconciliationPace,
    ) -> Option<Time> {
        let mut advanced = 0;
        loop {
            while let Some(running) = self.running.get_mut(advanced) {
                let Some(result) = running.advance(cx, tracker) else {
                    advanced += 1;
                    continue;
                };
                let ended = self.running.remove(advanced);
                ended.end_call(tracker);
                operations.end_job(ended.id);
                self.ended(cx, ended.step, result);
            }
            // A stop waits until the replicas have answered everything, which more copying would put off.
            let Some(step) = (!cx.is_stopping).then(|| self.next(cx, pace)).flatten() else { break };
            let outsider =
                self.place(&cx.view, step).and_then(|(_, slot)| self.outsiders.get(&slot).copied());
            let id = operations.new_job(Job::Transfer(self.disk));
            self.running.push(RunningStep::new(id, (self.disk, self.transfer), step, outsider));
        }
        if !cx.is_stopping {
            self.announce(cx);
        }
        let steps = self.running.iter().filter_map(|running| running.wake_at(cx.now, tracker));
        steps.chain((cx.now < self.resume_at).then_some(self.resume_at)).min()
    }

    pub(crate) fn runs(&self, id: OperationId) -> bool {
        self.running.iter().any(|running| running.id == id)
    }

    pub(crate) fn accept(&mut self, cx: &Context, id: OperationId, node: NodeId, reply: Reply) {
        if let Some(running) = self.running.iter_mut().find(|running| running.id == id) {
            running.accept(cx, node, reply);
        }
    }

    pub(crate) fn enter_epoch(&mut self, cx: &Context, tracker: &mut ReplicaTracker) {
        for running in &mut self.running {
            running.enter_epoch(cx, tracker);
        }
    }

    /// Drops the running steps.
    pub(crate) fn end(self, tracker: &mut ReplicaTracker, operations: &mut Operations) {
        for running in self.running {
            running.end_call(tracker);
            operations.end_job(running.id);
        }
    }

    pub(crate) fn check_invariants(&self, cx: &Context, operations: &Operations) {
        for running in &self.running {
            assert_eq!(operations.job(running.id), Some(Job::Transfer(self.disk)), "a step gets no replies");
            running.call().inspect(|call| call.check_invariants(cx));
        }
    }

    /// The next step to run, if one may start now. Its result goes to [`Copier::ended`].
    fn next(&mut self, cx: &Context, pace: &mut ReconciliationPace) -> Option<Step> {
        if self.has_skipped && self.is_pass_over() {
            let (passes, resume_at) = (self.passes + 1, cx.now + cx.tuning.repropose);
            *self = Self { passes, resume_at, ..Self::new(cx, self.disk, self.transfer, self.role) };
        }
        while self.running.is_empty() && self.steps.is_empty() {
            if let Some(lineage) = self.lineages.pop() {
                for slot in cx.view.disk_of(lineage).map(Disk::slots).unwrap_or_default() {
                    self.begin_slot(&cx.view, lineage, slot);
                }
            } else if let TransferSource::Replicas(_) = self.transfer.from {
                // What was found without a replica holds only while that stays out, and the others stay.
                let is_back = |it: &&Outsider| !cx.view.is_still_outsider(self.transfer, it.slot, Some(**it));
                let slot = self.outsiders.values().find(is_back)?.slot;
                self.begin_slot(&cx.view, cx.view.layer(self.transfer.into)?.lineage, slot);
            } else {
                return None;
            }
        }
        let most =
            if let Step::List { .. } = self.steps.last()? { MAX_RUNNING_LISTINGS } else { MAX_RUNNING_STEPS };
        if self.running.len() >= most || cx.now < self.resume_at {
            return None;
        }
        // The owner is most likely only busy, so a stand-in gets just the rate that this node's own work leaves.
        if self.role == Role::StandIn && pace.paid_at > cx.now + BURST {
            self.resume_at = cx.now + cx.tuning.repropose;
            return None;
        }
        let step = self.steps.pop()?;
        if self.transfer.from.is_comparison() {
            self.resume_at = pace.charge(cx, step);
        }
        Some(step)
    }

    fn ended(&mut self, cx: &Context, step: Step, result: Result<StepResult, IoError>) {
        if self.is_needless(&cx.view, step) {
            return;
        }
        if let Some((lineage, slot)) = self.place(&cx.view, step)
            && !cx.view.is_still_outsider(self.transfer, slot, self.outsiders.get(&slot).copied())
        {
            let mut steps = mem::take(&mut self.steps);
            steps.retain(|&step| self.place(&cx.view, step) != Some((lineage, slot)));
            self.steps = steps;
            return self.begin_slot(&cx.view, lineage, slot);
        }
        match (step, result) {
            (Step::List { lineage, slot, .. }, Ok(StepResult::Objects(Listed { page, is_partial }))) => {
                self.has_skipped |= is_partial;
                if let Some(from) = page.next {
                    self.steps.push(Step::List { lineage, slot, from });
                }
                let new = page.objects.iter().rev().filter(|index| !self.listed.contains(index));
                self.steps.extend(new.map(|&index| Step::FindBlocks { index }));
                if !self.lineages.is_empty() {
                    self.listed.extend(page.objects);
                }
            }
            (Step::FindBlocks { index }, Ok(StepResult::Versions(versions))) => {
                let written = versions.iter().filter(|&(_, version, _)| version != Version::UNWRITTEN);
                let page_blocks = PAGE_BLOCKS[self.passes % PAGE_BLOCKS.len()];
                let ranges = BlockRange::covering(written.map(|(block, ..)| block), page_blocks);
                self.steps.extend(ranges.map(|range| Step::Copy { index, range }));
            }
            (Step::Copy { .. }, Ok(_)) => {}
            (_, Ok(other)) => unreachable!("{step:?} ended with {other:?}"),
            // The lineage was cut off by a flattening, and the one above it now has its objects.
            (Step::List { lineage, .. }, Err(_)) if source(&cx.view, self.transfer, lineage).is_none() => {}
            (_, Err(IoError::NoSpace)) if matches!(self.transfer.from, TransferSource::Layer(_)) => {
                self.has_skipped = true
            }
            (_, Err(_)) => {
                self.steps.push(step);
                self.resume_at = cx.now + cx.tuning.repropose;
            }
        }
    }

    /// Begins the work on a slot, or begins it anew because its outsider has changed. An inspection has work only
    /// where there is one.
    fn begin_slot(&mut self, state: &State, lineage: Lineage, slot: SlotId) {
        match state.outsiders(self.transfer, slot).next() {
            Some(outsider) => self.outsiders.insert(slot, outsider),
            None => self.outsiders.remove(&slot),
        };
        let step = Step::List { lineage, slot, from: ObjectIndex(0) };
        if !self.is_needless(state, step) {
            self.steps.push(step);
        }
    }

    /// Whether this is an inspection's step in a slot where no replica is left out.
    fn is_needless(&self, state: &State, step: Step) -> bool {
        matches!(self.transfer.from, TransferSource::LeftOut(_))
            && self.place(state, step).is_none_or(|(_, slot)| !self.outsiders.contains_key(&slot))
    }

    /// Where a step of a reconciliation or an inspection works. `None` for other transfers.
    fn place(&self, state: &State, step: Step) -> Option<(Lineage, SlotId)> {
        let disk = state.disk_of_layer(self.transfer.into).filter(|_| self.transfer.from.is_comparison())?;
        match step {
            Step::List { slot, .. } => Some((disk.lineage, slot)),
            Step::FindBlocks { index } | Step::Copy { index, .. } => {
                Some((disk.lineage, disk.slot_of(index)))
            }
        }
    }

    /// Proposes the end of the transfer once everything is copied, and again until the view shows it.
    fn announce(&mut self, cx: &mut Context) {
        if self.is_pass_over() && !self.has_skipped && cx.now >= self.resume_at {
            let is_reconciliation = matches!(self.transfer.from, TransferSource::Replicas(_));
            let left_out = Vec::from_iter(self.outsiders.values().copied().filter(|_| is_reconciliation));
            let others = |outsider: &Outsider| {
                let replicas = cx.view.slot(outsider.slot).into_iter().flat_map(|slot| slot.all_replicas());
                Vec::from_iter(replicas.filter(|&node| node != outsider.node))
            };
            let others = BTreeSet::from_iter(left_out.iter().flat_map(others));
            let watermarks =
                others.into_iter().filter_map(|it| Some((it, cx.rollbacks.watermark(it)?))).collect();
            cx.propose(Event::Transferred { disk: self.disk, transfer: self.transfer, left_out, watermarks });
            self.resume_at = cx.now + cx.tuning.repropose;
        }
    }

    fn is_pass_over(&self) -> bool {
        self.running.is_empty() && self.steps.is_empty() && self.lineages.is_empty()
    }
}

/// The layer of this lineage that the transfer copies from. A coalesce in that lineage can change it.
pub(crate) fn source(state: &State, transfer: Transfer, lineage: Lineage) -> Option<LayerId> {
    sources(state, transfer).find(|&(of, _)| of == lineage).map(|(_, layer)| layer)
}

/// The layers that the transfer copies from, one for each lineage, from the top down.
fn sources(state: &State, transfer: Transfer) -> impl Iterator<Item = (Lineage, LayerId)> {
    let (first, most) = match transfer.from {
        TransferSource::Layer(layer) | TransferSource::Replicas(layer) | TransferSource::LeftOut(layer) => {
            (layer, 1)
        }
        TransferSource::Base(base) => (base, usize::MAX),
    };
    let layers = iter::successors(Some(first), |&layer| state.base(layer)).take(most);
    layers.filter_map(|layer| Some((state.layer(layer)?.lineage, layer)))
}
