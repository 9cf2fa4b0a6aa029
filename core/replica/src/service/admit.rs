//! The way in: whether a request may be served now, and what the store must do for it.

use paddock_membership::Slot;
use paddock_store_api::{BlockStore, Op, Requester};
use paddock_types::{
    Allowance, BlockRange, Blocks, ObjectId, ObjectIndex, Peer, Position, SlotId, Stamp, Version,
};
use paddock_wire::{FencingToken, Query, Refusal, ReplyBody, Request, RequestBody, Target, WriteKind};
use smallvec::SmallVec;

use super::{Caller, Parts, reply};
use crate::context::{Context, read_one_layer};
use crate::fencing::{
    Halt, check_epoch, check_generation, check_reader, check_sender, check_transfer, check_writer,
};
use crate::job::{Address, Admitted, Job, Shape};
use crate::rejoin::Standing;
use crate::resync::{Readiness, Resync};

const INVALID: Halt = Halt::Refuse(Refusal::Invalid);
const NOT_READY: Halt = Halt::Refuse(Refusal::NotReady);

/// Hands the request to the store, or answers it at once.
pub(super) fn admit(
    Parts { cx, standing, resync }: &mut Parts<impl BlockStore>,
    caller: Caller,
    request: &Request,
) -> Result<(), Halt> {
    check_sender(&cx.view, caller.peer)?;
    check_epoch(&cx.view, request.epoch)?;
    let resync = resync.as_deref_mut().ok_or(Halt::Wait)?;
    check_capacity(cx, standing, caller.peer, &request.ask)?;
    let to = Address::of(caller, request);
    let Plan { slot, fence, shape, op } = match &request.ask {
        RequestBody::Ping => {
            // The answer follows those to every earlier write, which tells the gateway which ones were lost.
            let (epoch, slot) = (request.epoch, SlotId::default());
            cx.submit(
                Job::Answer(Admitted { to, epoch, slot, fence: None, shape: Shape::Stored }),
                Op::Barrier,
            );
            return Ok(());
        }
        RequestBody::Missed { slots } => {
            slots.iter().for_each(|&slot| resync.repair(cx, slot));
            reply(cx, to, request.epoch, cx.done());
            return Ok(());
        }
        &RequestBody::ResyncedFrom { source, since, ref slots, held_at } => {
            let resynced = resync.resynced_from(cx, source, since, held_at, slots);
            reply(cx, to, request.epoch, ReplyBody::Resynced(resynced));
            return Ok(());
        }
        &RequestBody::Write { fence, index, ref blocks, kind } => {
            let object = destination(cx, caller, request.position, (fence, index, blocks), kind)?;
            let allowance = match kind {
                WriteKind::Ordinary => Allowance::Ordinary,
                WriteKind::Transfer(_) => Allowance::HalfReserve,
                WriteKind::Expected => Allowance::WholeReserve,
            };
            let op = Op::Write { object, blocks: blocks.clone(), allowance };
            Plan { slot: object.slot, fence: Some(fence), shape: Shape::Stored, op }
        }
        &RequestBody::Room { fence, index, ref versions, kind, allowance } => {
            let object = destination(cx, caller, request.position, (fence, index, versions), kind)?;
            let (versions, until) = (versions.clone(), cx.now + cx.tuning.reservation_timeout);
            let op = match allowance {
                None => Op::Release { object, versions },
                Some(allowance) => Op::Reserve { object, versions, allowance, until },
            };
            Plan { slot: object.slot, fence: Some(fence), shape: Shape::Room, op }
        }
        &RequestBody::Read { target, index, range, with_data } => {
            check_reader(&cx.view, target, caller.peer, request.position)?;
            plan_read(cx, resync, request.position, target, (index, range, with_data))?
        }
        &RequestBody::Survey { fence, slot, from } => {
            let layer = check_generation(&cx.view, fence)?.top;
            check_reader(&cx.view, Target::Disk(fence), caller.peer, request.position)?;
            if !may_vouch(cx, slot)? || resync.is_behind(slot) {
                return Err(NOT_READY);
            }
            Plan { slot, fence: Some(fence), shape: Shape::Survey { layer, from }, op: Op::Barrier }
        }
        RequestBody::Resync(_) | RequestBody::List { .. } if matches!(caller.peer, Peer::Gateway(_)) => {
            return Err(INVALID);
        }
        // Slots and layers come and go without an epoch, and both sides must mean the same ones.
        RequestBody::Resync(_) | RequestBody::List { .. } if request.position > cx.view.position() => {
            return Err(Halt::Behind);
        }
        &RequestBody::List { layer, with_chain, slot, from } => {
            if !may_vouch(cx, slot)? {
                return Err(NOT_READY);
            }
            Plan { slot, fence: None, shape: Shape::List { layer, with_chain, from }, op: Op::Barrier }
        }
        &RequestBody::Resync(query) => plan_query(cx, query)?,
    };
    cx.take_up(slot, cx.assignment(slot).ok_or(NOT_READY)?);
    if let Shape::Stored | Shape::Blocks | Shape::NotResynced | Shape::Uncompared = shape {
        cx.guest_seen = Some(cx.now);
        *(if let Shape::Stored = shape { &mut cx.counters.writes } else { &mut cx.counters.reads }) += 1;
    }
    cx.counters.snapshot_reads +=
        u64::from(matches!(request.ask, RequestBody::Read { target: Target::Sealed(_), .. }));
    let job = Job::Answer(Admitted { to, epoch: request.epoch, slot, fence, shape });
    cx.submit_for(Requester::Gateway(caller.peer), job, op);
    Ok(())
}

/// Whether this node can take one more request from the peer now.
fn check_capacity(
    cx: &mut Context<impl BlockStore>,
    standing: &Standing,
    peer: Peer,
    ask: &RequestBody,
) -> Result<(), Halt> {
    if !standing.has_lease(cx) {
        return Err(Halt::Refuse(Refusal::NotServing));
    }
    if cx.is_overloaded_by(peer) {
        return Err(NOT_READY);
    }
    match ask {
        RequestBody::Missed { slots } | RequestBody::ResyncedFrom { slots, .. }
            if !cx.accept_hints(peer, slots.len()) =>
        {
            Err(NOT_READY)
        }
        _ => Ok(()),
    }
}

struct Plan {
    slot: SlotId,
    fence: Option<FencingToken>,
    shape: Shape,
    op: Op,
}

/// The object that a write goes to, if its sender may write there.
fn destination(
    cx: &Context<impl BlockStore>,
    caller: Caller,
    sender: Position,
    (fence, index, blocks): (FencingToken, ObjectIndex, &Blocks),
    kind: WriteKind,
) -> Result<ObjectId, Halt> {
    let (disk, layer) = match kind {
        WriteKind::Transfer(into) => (check_transfer(&cx.view, fence, into, caller.peer)?, into),
        WriteKind::Ordinary | WriteKind::Expected => {
            let disk = check_generation(&cx.view, fence)?;
            check_writer(&cx.view, disk, caller.peer)?;
            let oldest = cx.view.oldest_writable_generation(disk);
            let is_reserved = |version: Version| version.stamp.sequence > Stamp::LAST_GATEWAY_SEQUENCE;
            let is_too_old =
                |version: Version| version != Version::UNWRITTEN && version.stamp.generation < oldest;
            if blocks.spans.iter().any(|span| is_reserved(span.version) || is_too_old(span.version)) {
                return Err(INVALID);
            }
            (disk, disk.top)
        }
    };
    if index.offset() >= disk.size || blocks.highest_stamp().generation > fence.generation {
        // A disk can grow without an epoch.
        return Err(if sender > cx.view.position() { Halt::Behind } else { INVALID });
    }
    Ok(ObjectId { slot: disk.slot_of(index), layer, index })
}

fn plan_read(
    cx: &mut Context<impl BlockStore>,
    resync: &mut Resync,
    sender: Position,
    target: Target,
    (index, range, with_data): (ObjectIndex, BlockRange, bool),
) -> Result<Plan, Halt> {
    let (top, fence) = match target {
        Target::Disk(fence) => (check_generation(&cx.view, fence)?.top, Some(fence)),
        Target::Sealed(layer) | Target::Layer(layer) | Target::Base { layer, .. } => (layer, None),
    };
    let unknown = if sender > cx.view.position() { Halt::Behind } else { Halt::Stale };
    let lineage = cx.view.layer(top).map(|layer| layer.lineage);
    let disk = lineage.and_then(|lineage| cx.view.disk_of(lineage));
    // A seal makes no epoch. Until this node has installed it, the disk's gateway can still change the layer here.
    let disk = disk.filter(|disk| fence.is_some() || disk.top != top).ok_or(unknown)?;
    // A node that is catching up resyncs whatever object a read names, and remembers that it has.
    if index.offset() >= disk.size {
        return Err(if sender > cx.view.position() { Halt::Behind } else { INVALID });
    }
    let slot = disk.slot_of(index);
    if !may_vouch(cx, slot)? {
        resync.note_waiting_read(slot);
        return Err(NOT_READY);
    }
    let layers: SmallVec<_> =
        cx.view.chain(top).take(if let Target::Layer(_) = target { 1 } else { usize::MAX }).collect();
    let shape = match resync.catch_up(cx, slot, &layers, index) {
        Readiness::Resynced if resync.is_compared(cx, slot) => Shape::Blocks,
        Readiness::Resynced => Shape::Uncompared,
        Readiness::NoRoom => Shape::NotResynced,
        Readiness::Resyncing => return Err(Halt::Wait),
    };
    Ok(Plan { slot, fence, shape, op: Op::Read { slot, layers, index, range, with_data } })
}

/// A source is a trusted old replica. It need not have caught up, so two returning nodes can help each other.
fn plan_query(cx: &Context<impl BlockStore>, query: Query) -> Result<Plan, Halt> {
    let (id, slot) = (query.slot(), holding(cx, query.slot())?);
    if !slot.is_old_replica(cx.me) || !(cx.view.trusts(cx.me, id) || slot.loss_accepted) {
        return Err(NOT_READY);
    }
    let op = match query {
        Query::Summary { .. } => Op::Barrier,
        Query::Runs { object } => read_one_layer(object, BlockRange::OBJECT, false),
        Query::Blocks { object, range, with_data } => read_one_layer(object, range, with_data),
    };
    Ok(Plan { slot: id, fence: None, shape: Shape::Query(query), op })
}

/// An incoming replica may always say what it has: its answer never counts among the two old ones.
fn may_vouch(cx: &Context<impl BlockStore>, slot: SlotId) -> Result<bool, Halt> {
    Ok(!holding(cx, slot)?.is_old_replica(cx.me) || cx.view.trusts(cx.me, slot))
}

fn holding(cx: &Context<impl BlockStore>, slot: SlotId) -> Result<Slot, Halt> {
    cx.view.slot(slot).filter(|slot| slot.assignment(cx.me).is_some()).ok_or(NOT_READY)
}
