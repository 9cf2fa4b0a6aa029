//! Answers requests: admits each through the fence, has the store do it, and replies.
//!
//! R7 rests on two things. The store makes a read, or a barrier, wait for every write before it. And
//! whatever says what the store holds passes the fence a second time, just before it is sent.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use paddock_membership::{Entry, Slot};
use paddock_placement::slot_of;
use paddock_store::{Done, Op, OpError};
use paddock_types::{BlockRange, Epoch, LayerId, ObjectId, ObjectIndex, Peer, Position, SlotId, Time};
use paddock_wire::{
    Answer, Ask, Fence, MAX_FRAME_BYTES, ObjectPage, Query, Refusal, Reply, Request, RequestId, Target,
    WriteKind,
};
use smallvec::SmallVec;

use crate::Output;
use crate::context::{Context, Job, StoreResult, read_one_layer, whole_layer};
use crate::fence::{Halt, check_epoch, check_generation, check_writer};
use crate::merge::{Merge, compare};
use crate::standing::Standing;

/// Who sent a request, and over which link its reply returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub link: u64,
    pub peer: Peer,
}

#[derive(Debug, Default)]
pub(crate) struct Service {
    /// Requests that wait for an event or a merge, oldest first.
    held: VecDeque<Held>,
    held_bytes: usize,
    /// The position up to which each link has been sent entries, so that many refusals bring them once.
    informed: BTreeMap<u64, Position>,
}

#[derive(Debug)]
struct Held {
    caller: Caller,
    request: Request,
    until: Time,
}

/// A request that the store is working on.
#[derive(Debug)]
pub(crate) struct Admitted {
    to: Address,
    epoch: Epoch,
    slot: SlotId,
    fence: Option<Fence>,
    shape: Shape,
}

#[derive(Clone, Copy, Debug)]
struct Address {
    link: u64,
    id: RequestId,
    position: Position,
}

/// How the store's result becomes an answer.
#[derive(Clone, Copy, Debug)]
enum Shape {
    Stored,
    Blocks,
    Survey { layer: LayerId, from: ObjectIndex },
    Query(Query),
}

/// The rest of the replica, as far as answering needs it.
pub(crate) struct Parts<'a> {
    pub cx: &'a mut Context,
    pub standing: &'a Standing,
    /// `None` unless the node has returned.
    pub merge: Option<&'a mut Merge>,
}

impl Service {
    pub(crate) fn request(&mut self, parts: &mut Parts, caller: Caller, request: Request) {
        let until = parts.cx.now + parts.cx.tuning.hold;
        self.try_request(parts, Held { caller, request, until });
    }

    /// Tries every held request again, after something that it may have waited for.
    pub(crate) fn release(&mut self, parts: &mut Parts) {
        self.held_bytes = 0;
        for held in mem::take(&mut self.held) {
            self.try_request(parts, held);
        }
    }

    pub(crate) fn forget_links(&mut self) {
        self.informed.clear();
    }

    pub(crate) fn expire(&mut self, cx: &mut Context) {
        while let Some(Held { caller, request, .. }) = self.held.pop_front_if(|held| held.until <= cx.now) {
            self.held_bytes -= weight(&request);
            self.refuse(cx, Address::of(caller, &request), Halt::Wait);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.held.front().map_or(Time::NEVER, |held| held.until)
    }

    pub(crate) fn store_done(&mut self, parts: &mut Parts, admitted: &Admitted, result: StoreResult) {
        match conclude(parts, admitted, result) {
            Ok(answer) => reply(parts.cx, admitted.to, admitted.epoch, answer),
            Err(halt) => self.refuse(parts.cx, admitted.to, halt),
        }
    }

    fn try_request(&mut self, parts: &mut Parts, held: Held) {
        let Err(halt) = admit(parts, held.caller, &held.request) else { return };
        if let Halt::Behind = halt {
            parts.cx.fall_behind(held.request.position);
        }
        if matches!(halt, Halt::Behind | Halt::Wait) && self.held_bytes < parts.cx.tuning.hold_bytes {
            self.held_bytes += weight(&held.request);
            self.held.push_back(held);
        } else {
            parts.cx.counters.stale_epoch_refusals += u64::from(held.request.epoch < parts.cx.view.epoch());
            self.refuse(parts.cx, Address::of(held.caller, &held.request), halt);
        }
    }

    fn refuse(&mut self, cx: &mut Context, to: Address, halt: Halt) {
        let refusal = match halt {
            Halt::Stale => Refusal::Stale(self.news_for(cx, to)),
            Halt::Behind | Halt::Wait => Refusal::NotReady,
            Halt::Refuse(refusal) => refusal,
        };
        reply(cx, to, cx.view.epoch(), Answer::Refused(refusal));
    }

    fn news_for(&mut self, cx: &Context, to: Address) -> Vec<Arc<Entry>> {
        if self.informed.insert(to.link, cx.view.position()) == Some(cx.view.position()) {
            return Vec::new();
        }
        let mut bytes = 0;
        let fits = |entry: &Arc<Entry>| {
            bytes += entry.bytes();
            bytes < MAX_FRAME_BYTES / 2
        };
        cx.view.entries_after(to.position).into_iter().take_while(fits).collect()
    }
}

impl Address {
    fn of(caller: Caller, request: &Request) -> Self {
        Self { link: caller.link, id: request.id, position: request.position }
    }
}

const INVALID: Halt = Halt::Refuse(Refusal::Invalid);
const NOT_READY: Halt = Halt::Refuse(Refusal::NotReady);

/// Hands the request to the store, or answers it at once.
fn admit(Parts { cx, standing, merge }: &mut Parts, caller: Caller, request: &Request) -> Result<(), Halt> {
    check_epoch(&cx.view, request.epoch)?;
    let merge = merge.as_deref_mut().ok_or(Halt::Wait)?;
    if !standing.has_lease(cx) {
        return Err(Halt::Refuse(Refusal::NotServing));
    }
    if cx.is_overloaded() {
        return Err(NOT_READY);
    }
    let to = Address::of(caller, request);
    let Plan { slot, fence, shape, op } = match &request.ask {
        Ask::Ping => {
            // The answer follows those to every earlier write, which tells the gateway which ones were lost.
            let (epoch, slot) = (request.epoch, SlotId::default());
            cx.submit(
                Job::Answer(Admitted { to, epoch, slot, fence: None, shape: Shape::Stored }),
                Op::Barrier,
            );
            return Ok(());
        }
        Ask::Missed { slots } => {
            slots.iter().for_each(|&slot| merge.repair(cx, slot));
            reply(cx, to, request.epoch, Answer::Done);
            return Ok(());
        }
        &Ask::Write { fence, index, ref blocks, kind } => {
            let disk = check_generation(&cx.view, fence)?;
            check_writer(&cx.view, disk, caller.peer)?;
            let layer = match kind {
                WriteKind::Guest | WriteKind::Remedy => Some(disk.top),
                WriteKind::Transfer(into) => {
                    disk.history.transfer.map(|transfer| transfer.into).filter(|&wanted| wanted == into)
                }
            };
            let sound = index.offset() < disk.size && blocks.highest_stamp().generation <= fence.generation;
            // A disk can grow, and a transfer begin, without an epoch.
            let unknown = if request.position > cx.view.position() { Halt::Behind } else { INVALID };
            let object =
                ObjectId { slot: disk.slot_of(index), layer: layer.filter(|_| sound).ok_or(unknown)?, index };
            let op = Op::Write { object, blocks: blocks.clone(), may_use_reserve: kind != WriteKind::Guest };
            Plan { slot: object.slot, fence: Some(fence), shape: Shape::Stored, op }
        }
        &Ask::Read { target, index, range, with_data } => {
            plan_read(cx, merge, request.position, target, (index, range, with_data))?
        }
        &Ask::Survey { fence, slot, from } => {
            let layer = check_generation(&cx.view, fence)?.top;
            if !may_vouch(cx, slot)? || merge.is_behind(slot) {
                return Err(NOT_READY);
            }
            Plan { slot, fence: Some(fence), shape: Shape::Survey { layer, from }, op: Op::Barrier }
        }
        Ask::Merge(_) if matches!(caller.peer, Peer::Gateway(_)) => return Err(INVALID),
        // Slots and layers come and go without an epoch, and both sides must mean the same ones.
        Ask::Merge(_) if request.position > cx.view.position() => return Err(Halt::Behind),
        &Ask::Merge(query) => plan_query(cx, query)?,
    };
    cx.take_up(slot, cx.tenure(slot).ok_or(NOT_READY)?);
    if let Shape::Stored | Shape::Blocks = shape {
        cx.guest_seen = Some(cx.now);
        *(if let Shape::Stored = shape { &mut cx.counters.writes } else { &mut cx.counters.reads }) += 1;
    }
    cx.submit(Job::Answer(Admitted { to, epoch: request.epoch, slot, fence, shape }), op);
    Ok(())
}

struct Plan {
    slot: SlotId,
    fence: Option<Fence>,
    shape: Shape,
    op: Op,
}

fn plan_read(
    cx: &mut Context,
    merge: &mut Merge,
    sender: Position,
    target: Target,
    (index, range, with_data): (ObjectIndex, BlockRange, bool),
) -> Result<Plan, Halt> {
    let (top, fence) = match target {
        Target::Disk(fence) => (check_generation(&cx.view, fence)?.top, Some(fence)),
        Target::Sealed(layer) | Target::Layer(layer) => (layer, None),
    };
    let unknown = if sender > cx.view.position() { Halt::Behind } else { Halt::Stale };
    let slot = slot_of(cx.view.layer(top).ok_or(unknown)?.lineage, index);
    if !may_vouch(cx, slot)? {
        return Err(NOT_READY);
    }
    let layers: SmallVec<_> =
        cx.view.chain(top).take(if let Target::Layer(_) = target { 1 } else { usize::MAX }).collect();
    if !merge.has_caught_up(cx, slot, &layers, index) {
        return Err(Halt::Wait);
    }
    Ok(Plan { slot, fence, shape: Shape::Blocks, op: Op::Read { slot, layers, index, range, with_data } })
}

/// A source is a trusted old holder. It need not have caught up, so two returning nodes can help each other.
fn plan_query(cx: &Context, query: Query) -> Result<Plan, Halt> {
    let (id, slot) = (query.slot(), holding(cx, query.slot())?);
    if !slot.is_old_holder(cx.me) || !(cx.view.trusts(cx.me, id) || slot.loss_accepted) {
        return Err(NOT_READY);
    }
    let op = match query {
        Query::Summary { .. } => Op::Barrier,
        Query::Runs { object } => read_one_layer(object, BlockRange::OBJECT, false),
        Query::Blocks { object, range, with_data } => read_one_layer(object, range, with_data),
    };
    Ok(Plan { slot: id, fence: None, shape: Shape::Query(query), op })
}

/// A newcomer may always say what it has: its answer never counts among the two old ones.
fn may_vouch(cx: &Context, slot: SlotId) -> Result<bool, Halt> {
    Ok(!holding(cx, slot)?.is_old_holder(cx.me) || cx.view.trusts(cx.me, slot))
}

fn holding(cx: &Context, slot: SlotId) -> Result<Slot, Halt> {
    cx.view.slot(slot).filter(|slot| slot.tenure(cx.me).is_some()).ok_or(NOT_READY)
}

fn conclude(
    Parts { cx, merge, .. }: &mut Parts,
    admitted: &Admitted,
    result: StoreResult,
) -> Result<Answer, Halt> {
    let done = result.map_err(|error| match error {
        OpError::Full => Halt::Refuse(Refusal::Full),
        OpError::LostStamps => Halt::Refuse(Refusal::NotServing),
    })?;
    // A write stands under the epoch that admitted it, because nothing was answered under a later one until now.
    if let Shape::Stored = admitted.shape {
        return Ok(Answer::Done);
    }
    check_epoch(&cx.view, admitted.epoch)?;
    admitted.fence.map(|fence| check_generation(&cx.view, fence)).transpose()?;
    let merge = merge.as_deref_mut().ok_or(Halt::Refuse(Refusal::NotServing))?;
    if let Done::Blocks(blocks) = &done {
        merge.mend(cx, admitted.slot, blocks);
    }
    Ok(match (admitted.shape, done) {
        (Shape::Blocks | Shape::Query(Query::Blocks { .. }), Done::Blocks(blocks)) => Answer::Blocks(blocks),
        (Shape::Query(Query::Runs { object }), Done::Blocks(blocks)) => {
            Answer::Runs(compare::runs(object, &blocks))
        }
        (Shape::Query(Query::Summary { first, last, digest }), Done::Ok) => {
            Answer::Summary(compare::summarise(&cx.store, first..=last, digest, cx.tuning.summary_parts))
        }
        (Shape::Survey { layer, from }, Done::Ok) => Answer::Objects(survey(cx, admitted.slot, layer, from)),
        (shape, done) => unreachable!("the store answered {shape:?} with {done:?}"),
    })
}

fn survey(cx: &Context, slot: SlotId, layer: LayerId, from: ObjectIndex) -> ObjectPage {
    let range = ObjectId { slot, layer, index: from }..=*whole_layer(slot, layer).end();
    let mut objects = cx.store.objects(range).map(|(object, digest)| (object.index, digest));
    let page = objects.by_ref().take(cx.tuning.survey_objects).collect();
    ObjectPage { objects: page, next: objects.next().map(|(index, _)| index) }
}

fn reply(cx: &mut Context, to: Address, epoch: Epoch, answer: Answer) {
    let reply = Reply { id: to.id, epoch, position: cx.view.position(), answer };
    cx.out.push_back(Output::Reply { link: to.link, reply });
}

fn weight(request: &Request) -> usize {
    // A held request keeps the buffer that it arrived in, so even a small one weighs something.
    4096 + match &request.ask {
        Ask::Write { blocks, .. } => blocks.data.len() + size_of_val(blocks.spans.as_slice()),
        Ask::Missed { slots } => size_of_val(slots.as_slice()),
        _ => 0,
    }
}
