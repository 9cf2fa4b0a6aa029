//! Carries out a transfer: the copying by which a clone is flattened, or a sealed layer is reconciled.
//!
//! Only the gateway inside a node does this, because a transfer writes into layers that snapshots show.
//!
//! Blocks keep their stamps, so a copy never changes what any read returns. It needs no lock and no
//! attachment, and may be given up at any point. A block with no good copy is copied as a
//! mark. But the transfer waits while any drive may yet have a good one, because its end lets the source go.
//!
//! The work goes from coarse to fine, so that its cost follows the data that is stored: it lists the objects
//! in each slot, finds the written blocks of each object, and copies those. It also visits the objects that have floors,
//! since no drive may list those (floor rule). A reconciliation copies within its layer,
//! and only the blocks that a [survey](paddock_quorum_io::quorum::survey) finds unsettled. After an honest gateway there are none.

use std::collections::BTreeSet;
use std::{iter, mem};

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Disk, Event, Excerpt, Transfer, TransferSource};
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_types::{BlockRange, DriveId, GatewayId, LayerId, Lineage, ObjectIndex, SlotId, Time, Version};
use paddock_wire::{Class, Reply, Target};

use crate::pacer::Pacer;
use crate::routing::{Job, Operations, TransferKey};
use crate::step::{RunningStep, StepResult};
use crate::transfers::Parts;

/// Steps are few and small, because they share the connections and the drives with guests' I/O.
const MAX_RUNNING_STEPS: usize = 4;
/// The most blocks that one step copies.
const PAGE_BLOCKS: u16 = 64;
/// A listing moves no data, and most slots of a thin disk are empty.
const MAX_RUNNING_LISTINGS: usize = 16;

/// What a node has to do with a disk's transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Owner,
    /// It runs the reconciliation too, but begins late. Several may, since none draws a stamp.
    Helper,
}

impl Role {
    pub(crate) fn of(cx: &Context, disk: &Disk) -> Option<Self> {
        let is_me = |node| cx.view.member(node).is_some_and(|it| GatewayId::of(&it.name) == cx.me.gateway);
        if cx.view.transfer_node(disk).is_some_and(is_me) {
            Some(Self::Owner)
        } else {
            cx.view.other_reconcilers(disk).any(is_me).then_some(Self::Helper)
        }
    }
}

/// The progress of one transfer.
#[derive(Debug)]
pub(crate) struct Copier {
    key: TransferKey,
    transfer: Transfer,
    /// The lineages whose slots are yet to be listed, the next one last.
    ///
    /// A base may itself be a clone, and be flattened meanwhile. That copies objects up into the base, and
    /// then cuts off the lineages below it. Going from the top down, the transfer could list the base before
    /// an object arrives there, and the lineage below after it was cut off. So it goes from the bottom up.
    lineages: Vec<Lineage>,
    /// What is left to do in the current lineage, the next step last.
    steps: Vec<Step>,
    /// The objects that earlier lineages have listed, or that have floors. An object is copied through all lineages at once.
    listed: BTreeSet<ObjectIndex>,
    running: Vec<RunningStep>,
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
    pub(crate) fn new(cx: &Context, key: TransferKey, transfer: Transfer) -> Self {
        let lineages = sources(&cx.view, transfer).map(|(lineage, _)| lineage).collect();
        let (steps, listed) = Default::default();
        Self { key, transfer, lineages, steps, listed, running: Vec::new(), resume_at: Time::ZERO }
    }

    /// Lets the running steps go on, and starts further ones if it is given their class. Returns when to call this again
    /// if nothing else happens.
    pub(crate) fn advance(
        &mut self,
        Parts { cx, io, operations }: &mut Parts,
        pacer: &mut Pacer,
        new_steps: Option<Class>,
    ) -> Option<Time> {
        let mut advanced = 0;
        loop {
            while let Some(running) = self.running.get_mut(advanced) {
                let Some(result) = running.advance(cx, io, pacer) else {
                    advanced += 1;
                    continue;
                };
                let ended = self.running.remove(advanced);
                ended.end_call(io);
                operations.end_job(ended.id);
                self.ended(cx, ended.step, result);
            }
            // A stop waits until the replicas have answered everything, which more copying would put off.
            let Some(class) = new_steps.filter(|_| !cx.is_stopping) else { break };
            let Some(step) = self.next(cx, io) else { break };
            let id = operations.new_job(Job::Transfer(self.key));
            self.running.push(RunningStep::new((id, class), (self.key.disk, self.transfer), step));
        }
        if !cx.is_stopping {
            self.announce(cx);
        }
        let steps = self.running.iter().filter_map(|running| running.wake_at(cx.now, io));
        steps.chain((cx.now < self.resume_at).then_some(self.resume_at)).min()
    }

    pub(crate) fn has_running_steps(&self) -> bool {
        !self.running.is_empty()
    }

    pub(crate) fn accept(&mut self, cx: &Context, id: OperationId, drive: DriveId, reply: Reply) {
        if let Some(running) = self.running.iter_mut().find(|running| running.id == id) {
            running.accept(cx, drive, reply);
        }
    }

    /// Whether the transfer copies from the same layers in both states, under the same revisions.
    pub(crate) fn reads_alike(&self, states: [&Excerpt; 2]) -> bool {
        let [earlier, later] = states.map(|state| {
            sources(state, self.transfer).map(|(_, layer)| (layer, Target::Sealed(layer).revision_in(state)))
        });
        earlier.eq(later)
    }

    pub(crate) fn enter_epoch(&mut self, cx: &Context, io: &mut QuorumIo) {
        for running in &mut self.running {
            running.enter_epoch(cx, io);
        }
    }

    /// Drops the running steps, which will begin again, and gives their memory back.
    pub(crate) fn suspend(&mut self, io: &mut QuorumIo, operations: &mut Operations) {
        for running in mem::take(&mut self.running) {
            running.end_call(io);
            operations.end_job(running.id);
            self.steps.push(running.step);
        }
        self.steps.shrink_to_fit();
    }

    pub(crate) fn check_invariants(&self, cx: &Context, operations: &Operations) {
        for running in &self.running {
            assert_eq!(operations.job(running.id), Some(Job::Transfer(self.key)), "a step gets no replies");
            running.call().inspect(|call| call.check_invariants(cx));
        }
    }

    /// The next step to run, if one may start now. Its result goes to [`Copier::ended`].
    fn next(&mut self, cx: &Context, io: &QuorumIo) -> Option<Step> {
        while self.running.is_empty() && self.steps.is_empty() {
            let lineage = self.lineages.pop()?;
            if let Some(base) =
                source(&cx.view, self.transfer, lineage).filter(|_| !self.transfer.from.is_reconciliation())
            {
                let unlisted =
                    io.floors.objects(&cx.view, base).into_iter().filter(|&it| self.listed.insert(it));
                self.steps.extend(unlisted.map(|index| Step::FindBlocks { index }));
            }
            let slots = cx.view.disk_of(lineage).map(Disk::slots).unwrap_or_default();
            self.steps.extend(slots.into_iter().map(|slot| Step::List {
                lineage,
                slot,
                from: ObjectIndex(0),
            }));
        }
        let most =
            if let Step::List { .. } = self.steps.last()? { MAX_RUNNING_LISTINGS } else { MAX_RUNNING_STEPS };
        if self.running.len() >= most || cx.now < self.resume_at {
            return None;
        }
        self.steps.pop()
    }

    fn ended(&mut self, cx: &Context, step: Step, result: Result<StepResult, IoError>) {
        match (step, result) {
            (Step::List { lineage, slot, .. }, Ok(StepResult::Objects(page))) => {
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
                let ranges = BlockRange::covering(written.map(|(block, ..)| block), PAGE_BLOCKS);
                self.steps.extend(ranges.map(|range| Step::Copy { index, range }));
            }
            (Step::Copy { .. }, Ok(_)) => {}
            (_, Ok(other)) => unreachable!("{step:?} ended with {other:?}"),
            // The lineage was cut off by a flattening, and the one above it now has its objects.
            (Step::List { lineage, .. }, Err(_)) if source(&cx.view, self.transfer, lineage).is_none() => {}
            (_, Err(_)) => {
                self.steps.push(step);
                self.resume_at = cx.now + cx.tuning.repropose;
            }
        }
    }

    /// Proposes the end of the transfer once everything is copied, and again until the view shows it.
    fn announce(&mut self, cx: &mut Context) {
        if self.is_complete() && cx.now >= self.resume_at {
            cx.propose(Event::Transferred { disk: self.key.disk, transfer: self.transfer });
            self.resume_at = cx.now + cx.tuning.repropose;
        }
    }

    fn is_complete(&self) -> bool {
        self.running.is_empty() && self.steps.is_empty() && self.lineages.is_empty()
    }
}

/// The layer of this lineage that the transfer copies from. A coalesce in that lineage can change it.
pub(crate) fn source(state: &Excerpt, transfer: Transfer, lineage: Lineage) -> Option<LayerId> {
    sources(state, transfer).find(|&(of, _)| of == lineage).map(|(_, layer)| layer)
}

/// The layers that the transfer copies from, one for each lineage, from the top down.
pub(super) fn sources(state: &Excerpt, transfer: Transfer) -> impl Iterator<Item = (Lineage, LayerId)> {
    let (first, most) = match transfer.from {
        TransferSource::Replicas(layer) => (layer, 1),
        TransferSource::Base(base) => (base, usize::MAX),
    };
    let layers = iter::successors(Some(first), |&layer| state.base(layer)).take(most);
    layers.filter_map(|layer| Some((state.layer(layer)?.lineage, layer)))
}
