//! The digests by which copies of a slot are compared, from coarse to fine as in a Merkle tree: groups of objects,
//! objects, and runs of blocks.
//!
//! Each level costs a few kilobytes at most, so the cost of a resync follows the size of the difference and not the amount
//! stored. A group has all the layers of its objects, so a block that moves between layers stays within it.

use paddock_store_api::BlockStore;
use paddock_types::{Blocks, Digest, DigestKey, ObjectId, SlotId, Span, Version, whole_slot};
use paddock_wire::{Group, Part, RUN_BLOCKS, RUNS, Summary, WholeObject};

use crate::context::Context;

/// One layer's part of an object, on one drive.
#[derive(Clone, Copy, Debug)]
pub(super) struct Listed {
    pub object: ObjectId,
    pub whole: WholeObject,
    pub digest: Digest,
}

/// What the store has of the group, in ascending order, without the layers that have been deleted.
pub(super) fn objects(cx: &Context<impl BlockStore>, slot: SlotId, group: Group) -> Vec<Listed> {
    let Group::Object(WholeObject { lineage, index }) = group else {
        let mut all = list(cx, cx.store.objects(whole_slot(slot)));
        all.retain(|it| group.contains(it.whole));
        return all;
    };
    let disk = cx.view.disk_of(lineage).into_iter();
    let layers = disk.flat_map(|it| it.history.sealed.iter().copied().chain([it.top]));
    let ids = layers.map(|layer| ObjectId { slot, layer, index });
    list(cx, ids.filter_map(|id| Some((id, cx.digest_of(id)?))))
}

/// Sorts what a drive has stored, and adds each part under an alias to its object (coalescing rule).
pub(super) fn list(
    cx: &Context<impl BlockStore>,
    parts: impl Iterator<Item = (ObjectId, Digest)>,
) -> Vec<Listed> {
    let mut list = Vec::new();
    for parts in Vec::from_iter(parts).chunk_by(|(one, _), (next, _)| one.layer == next.layer) {
        let Some(layer) = cx.view.resolve_layer(parts[0].0.layer) else { continue };
        let lineage = cx.view.layer(layer).expect("the layer was just found").lineage;
        list.extend(parts.iter().map(|&(ObjectId { slot, index, .. }, digest)| Listed {
            object: ObjectId { slot, layer, index },
            whole: WholeObject { lineage, index },
            digest,
        }));
    }
    list.sort_by_key(|it| it.object);
    let joined = |parts: &[Listed]| Listed { digest: parts.iter().map(|it| it.digest).sum(), ..parts[0] };
    list.chunk_by(|one, next| one.object == next.object).map(joined).collect()
}

/// Nearly every comparison ends with the digest of the whole slot, so that one visits no object.
pub(super) fn digest(cx: &Context<impl BlockStore>, slot: SlotId, group: Group) -> Digest {
    if group == Group::ALL {
        return cx.store.slot_digest(slot);
    }
    objects(cx, slot, group).iter().map(|it| it.digest).sum()
}

/// A source's answer to a [`Query::Summary`](paddock_wire::Query::Summary).
pub(crate) fn summarise(
    cx: &Context<impl BlockStore>,
    slot: SlotId,
    group: Group,
    theirs: Digest,
) -> Summary {
    if digest(cx, slot, group) == theirs {
        return Summary::Same;
    }
    let objects = objects(cx, slot, group);
    let most = if group == Group::ALL { cx.tuning.summary_parts } else { cx.tuning.subgroup_parts };
    let is_few = objects.len() <= most || objects.iter().all(|it| it.whole == objects[0].whole);
    if is_few || group.parts().is_none() {
        let part = |it: &Listed| Part { layer: it.object.layer, index: it.object.index, digest: it.digest };
        return Summary::Objects(objects.iter().map(part).collect());
    }
    Summary::Groups(Box::new(parts(group, &objects)))
}

/// The digest of each of the group's [parts](Group::parts).
pub(super) fn parts(group: Group, objects: &[Listed]) -> [Digest; Group::PARTS] {
    let digest = |part: Group| objects.iter().filter(|it| part.contains(it.whole)).map(|it| it.digest).sum();
    group.parts().map(|parts| parts.map(digest)).unwrap_or_default()
}

/// The digest of each run of blocks in the object.
pub(crate) fn runs(key: DigestKey, object: ObjectId, blocks: &Blocks) -> Box<[Digest; RUNS]> {
    let mut runs = Box::new([Digest::EMPTY; RUNS]);
    let mut start = blocks.start;
    for &Span { count, version } in &blocks.spans {
        if version != Version::UNWRITTEN {
            for block in start..start + count {
                runs[usize::from(block / RUN_BLOCKS)] += Digest::of_block(key, object, block, version);
            }
        }
        start += count;
    }
    runs
}
