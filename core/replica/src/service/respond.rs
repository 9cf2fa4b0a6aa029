//! The way out: makes an answer of the store's result, if the fence still lets it be given (write-barrier rule).

use std::collections::BTreeSet;

use paddock_store_api::{BlockStore, Done, OpError};
use paddock_types::{LayerId, ObjectId, ObjectIndex, SlotId, whole_layer};
use paddock_wire::{IndexPage, ObjectPage, Query, Refusal, ReplyBody};

use super::Parts;
use crate::context::{Context, StoreResult};
use crate::fencing::{Halt, check_epoch, check_generation};
use crate::job::{Admitted, Shape};
use crate::resync::compare;

pub(super) fn conclude(
    Parts { cx, resync, .. }: &mut Parts<impl BlockStore>,
    admitted: &Admitted,
    result: StoreResult,
) -> Result<ReplyBody, Halt> {
    let done = result.map_err(|error| match error {
        OpError::Full => Halt::Refuse(Refusal::Full),
        OpError::AwaitsSpace => Halt::Refuse(Refusal::AwaitsSpace),
        OpError::LostStamps => Halt::Refuse(Refusal::NotServing),
    })?;
    // A write stands under the epoch that admitted it, because nothing was answered under a later one until now.
    if let Shape::Stored | Shape::Room = admitted.shape {
        return Ok(cx.done());
    }
    check_epoch(&cx.view, admitted.epoch)?;
    admitted.fence.map(|fence| check_generation(&cx.view, fence)).transpose()?;
    let resync = resync.as_deref_mut().ok_or(Halt::Refuse(Refusal::NotServing))?;
    // A peer's look at the versions finds nothing new. If it began a repair, two damaged replicas would never stop.
    let is_look =
        matches!(admitted.shape, Shape::Query(Query::Runs { .. } | Query::Blocks { with_data: false, .. }));
    if let (Done::Blocks(blocks), false) = (&done, is_look) {
        resync.mend(cx, admitted.slot, blocks);
    }
    Ok(match (admitted.shape, done) {
        (Shape::Blocks | Shape::Query(Query::Blocks { .. }), Done::Blocks(blocks)) => {
            ReplyBody::Blocks(blocks)
        }
        (Shape::NotResynced, Done::Blocks(blocks)) => ReplyBody::NotResynced(blocks),
        (Shape::Uncompared, Done::Blocks(blocks)) => ReplyBody::Uncompared(blocks),
        (Shape::Query(Query::Runs { object }), Done::Blocks(blocks)) => {
            ReplyBody::Runs(compare::runs(object, &blocks))
        }
        (Shape::Query(Query::Summary { first, last, digest }), Done::Ok) => {
            ReplyBody::Summary(compare::summarise(&cx.store, first..=last, digest, cx.tuning.summary_parts))
        }
        (Shape::Survey { layer, from }, Done::Ok) => {
            ReplyBody::Objects(survey(cx, admitted.slot, layer, from))
        }
        (Shape::List { layer, with_chain, from }, Done::Ok) => {
            // A layer that is gone has no objects, which must not pass for an empty one.
            cx.view.layer(layer).ok_or(Halt::Stale)?;
            let layers = cx.view.chain(layer).take(if with_chain { usize::MAX } else { 1 });
            let page = list(cx, admitted.slot, layers, from);
            ReplyBody::Listed { page, caught_up: !resync.is_behind(admitted.slot) }
        }
        (shape, done) => unreachable!("the store answered {shape:?} with {done:?}"),
    })
}

fn survey(cx: &Context<impl BlockStore>, slot: SlotId, layer: LayerId, from: ObjectIndex) -> ObjectPage {
    let range = ObjectId { slot, layer, index: from }..=*whole_layer(slot, layer).end();
    let mut objects = cx.store.objects(range).map(|(object, digest)| (object.index, digest));
    let page = objects.by_ref().take(cx.tuning.survey_objects).collect();
    ObjectPage { objects: page, next: objects.next().map(|(index, _)| index) }
}

fn list(
    cx: &Context<impl BlockStore>,
    slot: SlotId,
    layers: impl Iterator<Item = LayerId>,
    from: ObjectIndex,
) -> IndexPage {
    let mut found = BTreeSet::new();
    for layer in layers {
        let range = ObjectId { slot, layer, index: from }..=*whole_layer(slot, layer).end();
        found.extend(
            cx.store.objects(range).map(|(object, _)| object.index).take(cx.tuning.survey_objects + 1),
        );
    }
    let mut found = found.into_iter();
    IndexPage { objects: found.by_ref().take(cx.tuning.survey_objects).collect(), next: found.next() }
}
