//! Carries out each operation in one step, or says why that cannot be done yet.

use std::iter;
use std::ops::RangeInclusive;

use paddock_store_api::{Done, Op, OpError, Requester};
use paddock_types::{
    BlockRange, Epoch, HistoryMark, LayerId, Losses, ObjectId, SlotId, Time, Version, whole_layer, whole_slot,
};

use super::plan::{Plan, Winner, merged};
use super::queue::{Attempt, Job};
use super::reads::{Finished, Reads, Request, Verdict, Wanted};
use super::replies::Replies;
use super::space::{Admission, Claim, Space};
use super::state::{Cause, Need, State};
use super::upkeep::{Upkeep, tidy};
use crate::index::Status;
use crate::index::cache::Obstacle;
use crate::index::change::Change;
use crate::index::group::Entry;
use crate::index::map::Lookup;

/// What operations work on.
pub(super) struct Operations<'a> {
    pub(super) state: &'a mut State,
    pub(super) space: &'a mut Space,
    pub(super) upkeep: &'a mut Upkeep,
    pub(super) reads: &'a mut Reads,
    pub(super) replies: &'a mut Replies,
    /// The latest entry that any job relies on.
    pub(super) relies_on: HistoryMark,
}

/// Why an operation has not taken effect.
enum Stop {
    Later,
    Failed(OpError),
}

impl From<Obstacle> for Stop {
    fn from(obstacle: Obstacle) -> Self {
        match obstacle {
            Obstacle::Loading => Self::Later,
            Obstacle::Unreadable => Self::Failed(OpError::Unreadable),
        }
    }
}

/// The commit after which an operation has succeeded, or zero.
type Step = Result<u64, Stop>;

impl Operations<'_> {
    pub(super) fn attempt(&mut self, job: &mut Job) -> Attempt {
        let (token, step) = match *job {
            Job::Op { token, requester, ref op } => {
                let step = match request(op) {
                    Some(request) => match self.read(token, requester, request) {
                        Ok(()) => return Attempt::Over,
                        Err(stop) => Err(stop),
                    },
                    None => self.change(requester, op),
                };
                if let Err(Stop::Failed(OpError::Unreadable)) = step {
                    needs(op).for_each(|(id, range)| self.state.map.retry(id, range));
                }
                (token, step)
            }
            Job::Judge(ref mut read) => return self.judge(read),
        };
        match step {
            Ok((commit, done)) => self.replies.push(commit, (token, Ok(done))),
            // A loss or an unreadable leaf is recorded before anybody hears of it.
            Err(Stop::Failed(error @ (OpError::LostStamps | OpError::Unreadable))) => {
                self.replies.push(self.state.awaited(), (token, Err(error)));
            }
            Err(Stop::Failed(error)) => self.replies.push(0, (token, Err(error))),
            Err(Stop::Later) => return Attempt::Later,
        }
        Attempt::Over
    }

    /// Begins to read the leaves that the job will need.
    pub(super) fn read_ahead(&mut self, job: &Job) {
        if let Job::Op { op, .. } = job {
            needs(op).for_each(|(id, range)| self.state.map.read_ahead(id, range));
        }
    }

    fn read(&mut self, token: u64, reader: Requester, request: Request) -> Result<(), Stop> {
        if self.state.status().losses.contains(request.slot) {
            return Err(Stop::Failed(OpError::LostStamps));
        }
        let resolved = request.resolve(self.state)?;
        if let Some(read) = self.reads.begin(self.state, token, reader, resolved) {
            self.replies.push(0, (token, Ok(Done::Blocks(read.answer))));
        }
        Ok(())
    }

    fn change(&mut self, requester: Requester, op: &Op) -> Result<(u64, Done), Stop> {
        let status = |this: &Self| Status { relies_on: this.relies_on, ..this.state.status().clone() };
        let step = match *op {
            Op::Write { object, ref blocks, reserve_access } => {
                return self.write(Claim { requester, reserve_access, object, blocks }, Winner::Higher);
            }
            Op::Replace { object, ref blocks, reserve_access } => {
                return self.write(Claim { requester, reserve_access, object, blocks }, Winner::Given);
            }
            Op::Reserve { object, ref versions, reserve_access, until } => {
                self.reserve(Claim { requester, reserve_access, object, blocks: versions }, until)
            }
            Op::Release { object, ref versions } => {
                self.space.release(requester, object, versions);
                Ok(0)
            }
            Op::Merge { object, into } => self.merge(object, into),
            Op::Barrier => Ok(self.state.awaited()),
            Op::Read { .. } | Op::ReadBeneath { .. } => {
                unreachable!("reads change nothing")
            }
            _ if !self.state.has_room() => Err(Stop::Later),
            Op::BeginAssignment { slot, assignment } => Ok(self.assign(slot, Some(assignment))),
            Op::DropSlot { slot, .. } => Ok(self.assign(slot, None)),
            Op::DropLayer { slot, layer } => {
                Ok(self.commit_relying(BlockRange::OBJECT, vec![drop_of(whole_layer(slot, layer))]))
            }
            Op::Boot { epoch } => {
                let losses = self.upkeep.lost_leaves.finish_boot();
                let status =
                    Status { boot: epoch, complete_before: epoch, is_closed: false, losses, ..status(self) };
                Ok(self.record(Cause::Operation, status))
            }
            Op::RecordEpoch { epoch } => {
                let status = Status { complete_before: epoch, is_closed: false, ..status(self) };
                Ok(self.record(Cause::UnawaitedOperation, status))
            }
            Op::LoseEverything => {
                Ok(self
                    .record(Cause::Operation, Status { losses: Losses::All, ..self.state.status().clone() }))
            }
            Op::Close => {
                Ok(self.record(Cause::Operation, Status { is_closed: true, ..self.state.status().clone() }))
            }
        };
        Ok((step?, Done::Ok))
    }

    fn write(&mut self, claim: Claim, winner: Winner) -> Result<(u64, Done), Stop> {
        self.clear_dropped(claim.object)?;
        let plan = Plan::new(self.state, claim.object, claim.blocks, winner)?;
        let done = if plan.is_outranked { Done::Outranked } else { Done::Ok };
        Ok((self.carry_out(claim, plan)?, done))
    }

    fn carry_out(&mut self, claim @ Claim { requester, object: id, blocks, .. }: Claim, plan: Plan) -> Step {
        if plan.is_empty() {
            self.space.release(requester, id, blocks);
            // The write changes nothing, but the versions that are stored may not be durable yet.
            return Ok(self.state.last_change(id, blocks.range()));
        }
        self.await_room()?;
        let has_pages = self.state.has_pages(Need::Data(plan.pages()));
        if !has_pages && self.upkeep.expects_pages(self.state) {
            return Err(Stop::Later);
        }
        match self.space.admit_write(self.state, claim, plan.added(self.space.is_overdrawn(self.state))) {
            Admission::Later => Err(Stop::Later),
            admission if admission == Admission::Refused || !has_pages => Err(Stop::Failed(OpError::Full)),
            _ => Ok(plan.carry_out(self.state, &blocks.data)),
        }
    }

    fn reserve(&mut self, claim: Claim, until: Time) -> Step {
        let plan = Plan::new(self.state, claim.object, claim.blocks, Winner::Higher)?;
        let added = plan.added(self.space.is_overdrawn(self.state));
        match self.space.reserve(self.state, claim, added, until) {
            Admission::Later => Err(Stop::Later),
            Admission::Refused => Err(Stop::Failed(OpError::Full)),
            _ => Ok(0),
        }
    }

    fn merge(&mut self, id: ObjectId, into: LayerId) -> Step {
        let (target_id, range) = (ObjectId { layer: into, ..id }, BlockRange::OBJECT);
        if id == target_id || self.state.map.index.live_object(id).parts == 0 {
            return Ok(self.state.awaited());
        }
        self.clear_dropped(target_id)?;
        let [source, target] = self.both([id, target_id], range)?;
        self.await_room()?;
        let (index, mut edit) = (&self.state.map.index, self.state.edit());
        let new = Vec::from_iter(
            iter::zip(target.iter(), source.iter()).map(|(first, second)| merged(first, second)),
        );
        edit.set((target_id, index.object(target_id)), range, &target.entries, &new);
        edit.set((id, index.object(id)), range, &source.entries, &vec![Entry::default(); new.len()]);
        Ok(self.commit_relying(range, edit.finish()))
    }

    /// Records what a read has found of some blocks' bytes, unless those blocks have changed since.
    fn judge(&mut self, read: &mut Finished) -> Attempt {
        // The first verdict stays until the end, since it names the job's slot.
        while let Some(&Verdict { object: id, block, entry, found }) = read.verdicts.last() {
            let range = BlockRange::new(block, block + 1);
            let old = self.state.map.live_entries(id, range);
            if old.obstacle == Some(Obstacle::Loading) || !self.state.has_room() {
                return Attempt::Later;
            }
            if old.entries[0] == Some(entry) {
                let (mut edit, stored) = (self.state.edit(), Version { content: found, ..entry.stored });
                edit.set(
                    (id, self.state.map.index.object(id)),
                    range,
                    &old.entries,
                    &[Entry { stored, ..entry }],
                );
                self.state.commit(Cause::Operation, range, edit.finish());
            }
            read.verdicts.pop();
        }
        self.replies.push(self.state.awaited(), (read.token, Ok(Done::Blocks(read.answer.clone()))));
        Attempt::Over
    }

    fn assign(&mut self, slot: SlotId, assignment: Option<Epoch>) -> u64 {
        let mut changes = vec![Change::Assignment(slot, assignment)];
        changes.extend(assignment.is_none().then(|| drop_of(whole_slot(slot))));
        if self.state.map.index.assignments().contains_key(&slot) {
            self.commit_relying(BlockRange::OBJECT, changes)
        } else {
            self.state.commit(Cause::Operation, BlockRange::OBJECT, changes)
        }
    }

    fn record(&mut self, cause: Cause, status: Status) -> u64 {
        self.state.commit(cause, BlockRange::OBJECT, vec![Change::Status(status)])
    }

    /// Commits changes that remove data, together with the entry that they rely on.
    fn commit_relying(&mut self, range: BlockRange, mut changes: Vec<Change>) -> u64 {
        if self.state.status().relies_on != self.relies_on {
            changes.push(Change::Status(Status { relies_on: self.relies_on, ..self.state.status().clone() }));
        }
        self.state.commit(Cause::Operation, range, changes)
    }

    /// Frees a dropped object's pages ahead of their turn, so that it can begin anew.
    fn clear_dropped(&mut self, id: ObjectId) -> Result<(), Stop> {
        if !self.state.map.index.object(id).is_live() {
            tidy(self.state, id)?;
        }
        Ok(())
    }

    fn both(&mut self, ids: [ObjectId; 2], range: BlockRange) -> Result<[Lookup; 2], Obstacle> {
        let lookups = ids.map(|id| self.state.map.live_entries(id, range));
        lookups[0].obstacle.max(lookups[1].obstacle).map_or(Ok(lookups), Err)
    }

    /// For an operation that adds deltas.
    fn await_room(&mut self) -> Result<(), Stop> {
        let has_room = self.state.has_room() && !self.upkeep.flusher.is_behind(&self.state.map.index);
        if has_room { Ok(()) } else { Err(Stop::Later) }
    }
}

fn drop_of(objects: RangeInclusive<ObjectId>) -> Change {
    Change::Drop(*objects.start(), *objects.end())
}

fn request(op: &Op) -> Option<Request<'_>> {
    let (slot, layers, index, range, wanted) = match *op {
        Op::Read { slot, ref layers, index, range, with_data } => {
            (slot, &layers[..], index, range, if with_data { Wanted::Data } else { Wanted::Versions })
        }
        Op::ReadBeneath { slot, ref layers, index, range } => {
            (slot, &layers[..], index, range, Wanted::Beneath)
        }
        _ => return None,
    };
    Some(Request { slot, layers, index, range, wanted })
}

/// The blocks whose entries the operation needs.
fn needs(op: &Op) -> impl Iterator<Item = (ObjectId, BlockRange)> {
    let (own, range, other) = match *op {
        Op::Write { object, ref blocks, .. }
        | Op::Replace { object, ref blocks, .. }
        | Op::Reserve { object, versions: ref blocks, .. } => (Some(object), blocks.range(), None),
        Op::Merge { object, into } => {
            (Some(object), BlockRange::OBJECT, Some(ObjectId { layer: into, ..object }))
        }
        _ => (None, BlockRange::OBJECT, None),
    };
    let read = request(op).into_iter().flat_map(|read| read.objects().map(move |id| (id, read.range)));
    own.into_iter().chain(other).map(move |id| (id, range)).chain(read)
}
