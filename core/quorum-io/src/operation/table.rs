//! The table of all running operations, with their locks and timers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use paddock_gateway_types::{Context, IoError, Output};
use paddock_membership::Excerpt;
use paddock_types::{BlockRange, DiskId, DriveId, ObjectIndex, Time};
use paddock_wire::{FencingToken, Reply};

use crate::numbered::Numbered;
use crate::operation::locks::Locks;
use crate::operation::piece::{Piece, PieceResult};
use crate::operation::target::IoTarget;
use crate::operation::{Operation, Progress};
use crate::quorum::state::QuorumIo;
use crate::quorum::tracker::OperationId;

const MAX_SPARE: usize = 256;

/// Background work is none of this table's business. It tags the operations that it starts with an `S`. It also makes quorum
/// calls of its own, and so has ids as operations do, each of which it tags with a `J`.
#[derive(Debug)]
pub struct Operations<S, J> {
    running: Numbered<Box<(Operation, Requester<S>)>>,
    /// The memory of operations that have ended. It is still in the caches, and too large for the allocator's quick way.
    spare: Vec<Box<(Operation, Requester<S>)>>,
    next_id: OperationId,
    locks: Locks,
    /// Operations that have their lock and have not begun.
    granted: VecDeque<OperationId>,
    timers: BTreeSet<(Time, OperationId)>,
    jobs: BTreeMap<OperationId, J>,
    pub events: VecDeque<OperationEvent<S>>,
}

/// Who gets an operation's result.
#[derive(Clone, Copy, Debug)]
pub enum Requester<S> {
    Guest { request: u64, part: usize },
    Job(S),
}

/// What the gateway must act on.
#[derive(Debug)]
pub enum OperationEvent<S> {
    Ended { requester: Requester<S>, io_target: IoTarget, result: Result<PieceResult, IoError> },
    NeedsNewGeneration(FencingToken),
}

impl<S> Requester<S> {
    /// The number of the guest's request, if it is one.
    pub fn guest_request(self) -> Option<u64> {
        if let Self::Guest { request, .. } = self { Some(request) } else { None }
    }
}

impl<S, J> Default for Operations<S, J> {
    fn default() -> Self {
        let (running, spare, next_id, locks, granted, timers, jobs, events) = Default::default();
        Self { running, spare, next_id, locks, granted, timers, jobs, events }
    }
}

impl<S: Copy, J: Copy> Operations<S, J> {
    pub fn start(&mut self, cx: &Context, io_target: IoTarget, piece: Piece, requester: Requester<S>) {
        let id = self.new_id();
        let entry = match self.spare.pop() {
            Some(mut entry) => {
                *entry = (Operation::new(cx, id, io_target, piece), requester);
                entry
            }
            None => Box::new((Operation::new(cx, id, io_target, piece), requester)),
        };
        if entry.0.lock(&mut self.locks) {
            self.granted.push_back(id);
        }
        self.running.insert(id.0, entry);
    }

    /// In the order in which they started.
    pub fn iter(&self) -> impl Iterator<Item = (&Operation, Requester<S>)> {
        self.running.iter().map(|(_, entry)| (&entry.0, entry.1))
    }

    pub fn new_job(&mut self, job: J) -> OperationId {
        let id = self.new_id();
        self.jobs.insert(id, job);
        id
    }

    pub fn end_job(&mut self, id: OperationId) {
        self.jobs.remove(&id);
    }

    pub fn job(&self, id: OperationId) -> Option<J> {
        self.jobs.get(&id).copied()
    }

    pub fn is_under_way(&self, id: OperationId) -> bool {
        self.running.get(id.0).is_some() || self.jobs.contains_key(&id)
    }

    /// Whether no operation holds or awaits a lock on the disk, so that every write and read repair has been
    /// acknowledged (unclean-disk rule).
    pub fn is_quiesced(&self, disk: DiskId) -> bool {
        self.locks.is_idle(disk)
    }

    pub fn is_locked(&self, object: (DiskId, ObjectIndex), range: BlockRange) -> bool {
        self.locks.is_wanted(object, range)
    }

    pub fn has_guest_write(&self, disk: DiskId) -> bool {
        self.iter().any(|(operation, requester)| {
            operation.io_target.disk() == disk
                && operation.piece.purpose.writes()
                && requester.guest_request().is_some()
        })
    }

    /// The disk's operations that [may restamp](Operation::may_restamp) what they have read.
    pub fn restamping(&self, disk: DiskId) -> BTreeSet<OperationId> {
        let of_disk = self.running.iter().filter(|(_, it)| it.0.io_target.disk() == disk);
        of_disk.filter(|(_, it)| it.0.may_restamp()).map(|(id, _)| OperationId(id)).collect()
    }

    /// Whether [`leave_generation`](Self::leave_generation) would end any operation of the disk.
    pub fn has_any_under_a_generation(&self, disk: DiskId) -> bool {
        self.running
            .iter()
            .any(|(_, it)| it.0.io_target.fencing_token().is_some_and(|token| token.disk == disk))
    }

    /// The operations that wait for a fault in their slot to end, and those that wait for the locks of such.
    pub fn stalled(&self, cx: &Context, io: &QuorumIo) -> Vec<(OperationId, IoTarget, Requester<S>)> {
        let mut stalled = Vec::new();
        let mut ranges: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        // Operations are visited in the order of their arrival, so each comes after those whose locks it
        // waits for.
        for (id, entry) in self.running.iter() {
            let (operation, requester) = entry.as_ref();
            let (object, range) =
                ((operation.io_target.disk(), operation.piece.index), operation.piece.range);
            let overlaps = |&(start, end): &(u16, u16)| range.overlaps(BlockRange::new(start, end));
            let is_behind_one =
                operation.awaits_lock() && ranges.get(&object).is_some_and(|it| it.iter().any(overlaps));
            if is_behind_one || operation.is_stalled(cx, io) {
                ranges.entry(object).or_default().insert((range.start, range.end));
                stalled.push((OperationId(id), operation.io_target, *requester));
            }
        }
        stalled
    }

    /// See [`Operation::is_read`].
    pub fn is_read(&self, id: OperationId) -> bool {
        self.running.get(id.0).is_some_and(|it| it.0.is_read())
    }

    /// Drops an operation without a result, and returns its piece, unless it has begun to write.
    pub fn withdraw(&mut self, io: &mut QuorumIo, id: OperationId) -> Option<Piece> {
        self.running.get(id.0).filter(|it| it.0.may_be_withdrawn())?;
        self.remove(io, id)
    }

    /// Fails the chosen guests' operations that still wait for their locks, unless another is carrying them out too.
    /// Returns their requests.
    pub fn fail_unbegun(&mut self, io: &mut QuorumIo, requests: &BTreeSet<u64>) -> Vec<u64> {
        let merged = BTreeSet::from_iter(self.iter().flat_map(|(it, _)| it.merged_others()).copied());
        let mut chosen = Vec::new();
        for (id, entry) in self.running.iter() {
            let (id, (operation, requester)) = (OperationId(id), entry.as_ref());
            if let Some(request) = requester.guest_request().filter(|it| requests.contains(it))
                && self.locks.is_granted((operation.io_target.disk(), operation.piece.index), id)
                    == Some(false)
                && !merged.contains(&id)
            {
                chosen.push((id, operation.io_target, *requester, request));
            }
        }
        // The latest go first, so that none gets its lock from the end of another.
        for &(id, io_target, requester, _) in chosen.iter().rev() {
            self.remove(io, id);
            self.fail(requester, io_target, IoError::Fenced);
        }
        chosen.into_iter().map(|(.., request)| request).collect()
    }

    fn remove(&mut self, io: &mut QuorumIo, id: OperationId) -> Option<Piece> {
        let (operation, _) = *self.running.remove(id.0)?;
        operation.end_call(io);
        self.locks.release((operation.io_target.disk(), operation.piece.index), id, &mut self.granted);
        Some(operation.piece)
    }

    pub fn accept(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        id: OperationId,
        drive: DriveId,
        reply: Reply,
    ) {
        self.merge(id);
        self.step(cx, io, id, |operation, cx, _| {
            operation.accept(cx, drive, reply);
            Ok(())
        });
    }

    pub fn wake(&mut self, cx: &mut Context, io: &mut QuorumIo, id: OperationId) {
        self.step(cx, io, id, |_, _, _| Ok(()));
    }

    pub fn enter_epoch(&mut self, cx: &mut Context, io: &mut QuorumIo) {
        let mut turns =
            Vec::from_iter(self.running.iter().map(|(id, it)| (it.0.turn_in_next_epoch(), OperationId(id))));
        turns.sort_unstable();
        for (_, id) in turns {
            self.step(cx, io, id, |operation, cx, io| operation.enter_epoch(cx, io));
        }
    }

    /// Starts those reads again whose disk or base has been revised since the `earlier` state (fencing rule). A read
    /// goes on if that concerns only other layers, or a quick series of removals would starve it.
    pub fn enter_revisions(&mut self, cx: &mut Context, io: &mut QuorumIo, earlier: &Excerpt) {
        let mut revised = BTreeMap::new();
        let mut is_revised =
            |disk| *revised.entry(disk).or_insert_with(|| cx.view.is_revised_after(disk, earlier.position()));
        let reads =
            self.running.iter().filter(|(_, it)| it.0.is_reading() && is_revised(it.0.io_target.disk()));
        let reads = reads.filter(|(_, it)| !it.0.io_target.reads_alike([earlier, &cx.view]));
        for id in Vec::from_iter(reads.map(|(id, _)| OperationId(id))) {
            self.step(cx, io, id, |operation, cx, io| operation.enter_epoch(cx, io));
        }
    }

    /// Ends the operations that run under the disk's old generation, and returns the guests' pieces in their
    /// order, to be started again. A write may already be on a replica under its old stamp. That is safe,
    /// because a disk whose generation ends while it is being written is unclean.
    pub fn leave_generation(&mut self, io: &mut QuorumIo, disk: DiskId) -> Vec<(Piece, Requester<S>)> {
        let of_disk = |operation: &Operation| {
            operation.io_target.fencing_token().is_some_and(|token| token.disk == disk)
        };
        let ids = Vec::from_iter(self.running.iter().filter(|(_, it)| of_disk(&it.0)).map(|(id, _)| id));
        let ended = Vec::from_iter(ids.into_iter().filter_map(|id| self.running.remove(id)).map(|it| *it));
        self.locks.clear(disk);
        let mut unfinished = Vec::new();
        for (operation, requester) in ended {
            operation.end_call(io);
            if let Some(error) = operation.failure() {
                self.fail(requester, operation.io_target, error);
                continue;
            }
            match requester {
                Requester::Guest { .. } => unfinished.push((operation.piece, requester)),
                Requester::Job(_) => self.fail(requester, operation.io_target, IoError::Fenced),
            }
        }
        unfinished
    }

    pub fn fail(&mut self, requester: Requester<S>, io_target: IoTarget, error: IoError) {
        self.events.push_back(OperationEvent::Ended { requester, io_target, result: Err(error) });
    }

    /// Begins one operation that has its lock, or wakes one whose timer is due. Returns whether there was
    /// one.
    pub fn run_one(&mut self, cx: &mut Context, io: &mut QuorumIo) -> bool {
        if let Some(id) = self.granted.pop_front() {
            self.merge(id);
            self.step(cx, io, id, |operation, cx, io| operation.begin(cx, io));
        } else if self.deadline() <= cx.now
            && let Some((_, id)) = self.timers.pop_first()
        {
            self.wake(cx, io, id);
        } else {
            return false;
        }
        true
    }

    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    fn new_id(&mut self) -> OperationId {
        self.next_id.0 += 1;
        self.next_id
    }

    /// Has a partial write [take on](super::merge) those that wait for its lock.
    fn merge(&mut self, id: OperationId) {
        while let Some((first, _)) = self.running.get(id.0).map(AsRef::as_ref).filter(|it| it.0.may_merge())
            && let (object, last) =
                ((first.io_target.disk(), first.piece.index), first.merged_others().last())
            && self.locks.is_granted(object, id) == Some(true)
            && let Some(next) = self.locks.next_in_line(object, first.piece.range, *last.unwrap_or(&id))
            && let Some(merged) = self.running.get(next.0).and_then(|next| first.merged_with(&next.0))
        {
            self.running.get_mut(id.0).expect("it was just found").0.merged = Some(Box::new(merged));
        }
    }

    fn end(&mut self, id: OperationId, result: Result<PieceResult, IoError>) {
        let mut entry = self.running.remove(id.0).expect("an operation ends once");
        let (operation @ Operation { io_target, .. }, requester) = entry.as_ref();
        let others = if result.is_ok() { operation.merged_others() } else { &[] };
        self.locks.release((io_target.disk(), operation.piece.index), id, &mut self.granted);
        self.events.push_back(OperationEvent::Ended { requester: *requester, io_target: *io_target, result });
        for &other in others {
            self.end(other, Ok(PieceResult::Done));
        }
        if self.spare.len() < MAX_SPARE {
            entry.0.drop_data();
            self.spare.push(entry);
        }
    }

    /// Applies `input` to an operation, if it still runs, and lets it go on from there.
    fn step(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        id: OperationId,
        input: impl FnOnce(&mut Operation, &mut Context, &mut QuorumIo) -> Result<(), IoError>,
    ) {
        let Some((operation, _)) = self.running.get_mut(id.0).map(AsMut::as_mut) else { return };
        let progress = match input(operation, cx, io) {
            Ok(()) => operation.advance(cx, io),
            Err(error) => Progress::Ended(Err(error)),
        };
        match (progress, operation.io_target) {
            (Progress::NeedsNewGeneration, IoTarget::Disk(token)) => {
                self.events.push_back(OperationEvent::NeedsNewGeneration(token))
            }
            (Progress::Reverted, _) => cx.out.push_back(Output::Reverted),
            (Progress::StartAgain, io_target) => {
                self.locks.release((io_target.disk(), operation.piece.index), id, &mut self.granted);
                if operation.lock(&mut self.locks) {
                    self.granted.push_back(id);
                }
            }
            (Progress::Ended(result), _) => {
                operation.end_call(io);
                self.end(id, result);
            }
            _ => {
                if let Some(at) = operation.wake_at(cx.now, io) {
                    self.timers.insert((at, id));
                }
            }
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.granted.is_empty() && self.events.is_empty(), "the gateway has work left to do");
        self.locks.check_invariants(self.iter().filter(|(operation, _)| operation.needs_lock()).count());
        for (operation, _) in self.iter() {
            operation.check_invariants(cx, &self.locks);
        }
    }
}
