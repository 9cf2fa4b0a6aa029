//! All the operations under way, with their locks and timers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_types::{DiskId, NodeId, Time};
use paddock_wire::{Fence, Reply, Target};

use crate::IoError;
use crate::context::Context;
use crate::links::Links;
use crate::locks::Locks;
use crate::operation::{Operation, OperationId, Piece, Progress, Yield};

#[derive(Debug, Default)]
pub(crate) struct Operations {
    running: BTreeMap<OperationId, Box<(Operation, Owner)>>,
    next_id: OperationId,
    locks: Locks,
    /// Operations that have their lock and have not begun.
    granted: VecDeque<OperationId>,
    timers: BTreeSet<(Time, OperationId)>,
    pub news: VecDeque<News>,
}

/// Who waits for an operation.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Owner {
    Guest { request: u64, part: usize },
    Sweep,
}

#[derive(Debug)]
pub(crate) enum News {
    Ended { owner: Owner, target: Target, result: Result<Yield, IoError> },
    OutOfSpace(Fence),
}

impl Operations {
    pub(crate) fn new_id(&mut self) -> OperationId {
        self.next_id.0 += 1;
        self.next_id
    }

    pub(crate) fn start(&mut self, cx: &Context, target: Target, piece: Piece, owner: Owner) {
        let id = self.new_id();
        let operation = Operation::new(cx, id, target, piece);
        let Piece { index, range, .. } = operation.piece;
        let granted = match target {
            Target::Disk(fence) => self.locks.claim((fence.disk, index), id, range, operation.access()),
            Target::Sealed(_) => true,
        };
        self.granted.extend(granted.then_some(id));
        self.running.insert(id, Box::new((operation, owner)));
    }

    pub(crate) fn accept(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        id: OperationId,
        node: NodeId,
        reply: Reply,
    ) {
        self.step(cx, links, id, |operation, cx, _| {
            operation.accept(cx, node, reply);
            Ok(())
        });
    }

    pub(crate) fn wake(&mut self, cx: &mut Context, links: &mut Links, id: OperationId) {
        self.step(cx, links, id, |_, _, _| Ok(()));
    }

    pub(crate) fn enter_epoch(&mut self, cx: &mut Context, links: &mut Links) {
        for id in Vec::from_iter(self.running.keys().copied()) {
            self.step(cx, links, id, |operation, cx, links| operation.enter_epoch(cx, links));
        }
    }

    /// Ends the generation of `disk`'s operations. They start again, in their order, under `next`; or fail, if
    /// there is none. Starting again is safe because a generation that replaces a busy one is unswept.
    pub(crate) fn leave_generation(
        &mut self,
        cx: &Context,
        links: &mut Links,
        disk: DiskId,
        next: Option<Fence>,
    ) {
        let of_disk =
            |operation: &Operation| matches!(operation.target, Target::Disk(fence) if fence.disk == disk);
        let ended: Vec<_> =
            self.running.extract_if(.., |_, running| of_disk(&running.0)).map(|(_, ended)| *ended).collect();
        self.locks.clear(disk);
        for (operation, owner) in ended {
            operation.round().inspect(|round| round.end(links));
            let error = match (next, owner) {
                (Some(_), _) if operation.is_out_of_space() => IoError::NoSpace,
                (Some(fence), Owner::Guest { .. }) => {
                    self.start(cx, Target::Disk(fence), operation.piece, owner);
                    continue;
                }
                _ => IoError::Fenced,
            };
            self.news.push_back(News::Ended { owner, target: operation.target, result: Err(error) });
        }
    }

    /// Begins one operation that has its lock, or wakes one whose time has come. Says whether there was one.
    pub(crate) fn run_one(&mut self, cx: &mut Context, links: &mut Links) -> bool {
        if let Some(id) = self.granted.pop_front() {
            self.step(cx, links, id, |operation, cx, _| operation.begin(cx));
        } else if self.deadline() <= cx.now
            && let Some((_, id)) = self.timers.pop_first()
        {
            self.wake(cx, links, id);
        } else {
            return false;
        }
        true
    }

    pub(crate) fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Applies `input` to an operation, if it still runs, and lets it go on from there.
    fn step(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        id: OperationId,
        input: impl FnOnce(&mut Operation, &mut Context, &mut Links) -> Result<(), IoError>,
    ) {
        let Some((operation, owner)) = self.running.get_mut(&id).map(AsMut::as_mut) else { return };
        let progress = match input(operation, cx, links) {
            Ok(()) => operation.advance(cx, links),
            Err(error) => Progress::Ended(Err(error)),
        };
        match (progress, operation.target) {
            (Progress::OutOfSpace, Target::Disk(fence)) => self.news.push_back(News::OutOfSpace(fence)),
            (Progress::Ended(result), target) => {
                operation.round().inspect(|round| round.end(links));
                if let Target::Disk(fence) = target {
                    self.locks.release((fence.disk, operation.piece.index), id, &mut self.granted);
                }
                self.news.push_back(News::Ended { owner: *owner, target, result });
                self.running.remove(&id);
            }
            _ => self
                .timers
                .extend(operation.round().and_then(|round| round.wake_at(cx.now, links)).map(|at| (at, id))),
        }
    }
}
