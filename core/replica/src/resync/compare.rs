//! Finds where two copies of a slot differ, from coarse to fine as in a Merkle tree: groups of objects,
//! objects, runs of blocks, blocks.
//!
//! Each level costs a few hundred bytes, so the cost of a resync follows the size of the difference and not
//! the amount stored.

use std::iter;
use std::ops::RangeInclusive;

use paddock_store_api::BlockStore;
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Content, Digest, DigestKey, OBJECT_BLOCKS, ObjectId, Version,
    whole_slot,
};
use paddock_wire::{Part, RUN_BLOCKS, RUNS, Summary};

pub(crate) fn digest(store: &impl BlockStore, objects: RangeInclusive<ObjectId>) -> Digest {
    let slot = objects.start().slot;
    if objects == whole_slot(slot) {
        return store.slot_digest(slot);
    }
    store.objects(objects).map(|(_, digest)| digest).sum()
}

/// A source's answer to a summary query: the digests of up to `max_parts` parts of the range, unless the
/// range's digest equals the receiver's.
pub(crate) fn summarise(
    store: &impl BlockStore,
    range: RangeInclusive<ObjectId>,
    theirs: Digest,
    max_parts: usize,
) -> Summary {
    if digest(store, range.clone()) == theirs {
        return Summary::Same;
    }
    let objects: Vec<_> = store.objects(range).collect();
    let part = |group: &[(ObjectId, Digest)]| {
        let (ObjectId { layer, index, .. }, _) = group[group.len() - 1];
        Part { layer, index, digest: group.iter().map(|&(_, digest)| digest).sum() }
    };
    match objects.len().div_ceil(max_parts) {
        0 | 1 => Summary::Objects(objects.chunks(1).map(part).collect()),
        group => Summary::Groups(objects.chunks(group).map(part).collect()),
    }
}

/// The digest of each run of blocks in the object.
pub(crate) fn runs(key: DigestKey, object: ObjectId, blocks: &Blocks) -> Box<[Digest; RUNS]> {
    let mut runs = Box::new([Digest::EMPTY; RUNS]);
    for (block, version) in iter::zip(blocks.start.., blocks.versions()) {
        runs[usize::from(block / RUN_BLOCKS)] += Digest::of_block(key, object, block, version);
    }
    runs
}

/// The runs in which the source has data that differs from the local copy.
pub(crate) fn differing_runs(ours: &[Digest; RUNS], theirs: &[Digest; RUNS]) -> Vec<BlockRange> {
    let differs = |block: &u16| {
        let run = usize::from(block / RUN_BLOCKS);
        theirs[run] != ours[run] && theirs[run] != Digest::EMPTY
    };
    BlockRange::covering(BlockRange::OBJECT.iter().filter(differs), OBJECT_BLOCKS).collect()
}

/// The blocks for which the source has a higher version than the local copy.
pub(crate) struct Missing {
    pub to_fetch: Vec<BlockRange>,
    /// Versions that have no data, such as zeroes. They can be stored without fetching anything.
    pub without_data: Option<Blocks>,
}

pub(crate) fn missing(ours: &Blocks, theirs: &Blocks, page_blocks: u16) -> Missing {
    let newer = || {
        let pairs = iter::zip(ours.versions(), theirs.versions());
        pairs.map(|(ours, theirs)| if theirs > ours { theirs } else { Version::UNWRITTEN })
    };
    let with_data = iter::zip(theirs.start.., newer()).filter(|(_, version)| version.has_data());
    let to_fetch = BlockRange::covering(with_data.map(|(block, _)| block), page_blocks).collect();
    let mut without_data = BlocksBuilder::new(theirs.start);
    for version in newer() {
        without_data.push(if version.has_data() { Version::UNWRITTEN } else { version }, None);
    }
    let without_data = Some(Blocks { has_unreadable: theirs.has_unreadable, ..without_data.finish() })
        .filter(|without_data| without_data.versions().any(|version| version != Version::UNWRITTEN));
    Missing { to_fetch, without_data }
}

/// For a rebuild that stores stamps alone: the blocks to fetch all the same, and the source's other versions.
///
/// A stamp must not replace good data, which may be a copy of an acknowledged write while the newer one is an orphan.
/// The newer data takes the place of the older, so it needs no space.
pub(crate) fn split_overwrites(
    ours: &Blocks,
    theirs: &Blocks,
    page_blocks: u16,
) -> (Vec<BlockRange>, Blocks) {
    let (mut overwrites, mut others) = (Vec::new(), BlocksBuilder::new(theirs.start));
    for (block, (ours, theirs)) in iter::zip(theirs.start.., iter::zip(ours.versions(), theirs.versions())) {
        if ours.has_data() && theirs.has_data() && theirs > ours {
            overwrites.push(block);
            others.push(Version::UNWRITTEN, None);
        } else {
            others.push(theirs, None);
        }
    }
    let to_fetch = BlockRange::covering(overwrites.into_iter(), page_blocks).collect();
    (to_fetch, Blocks { has_unreadable: theirs.has_unreadable, ..others.finish() })
}

/// Whether a block is damaged in both copies.
pub(crate) fn share_damage(ours: &Blocks, theirs: &Blocks) -> bool {
    iter::zip(ours.versions(), theirs.versions())
        .any(|(ours, theirs)| ours.content == Content::Damaged && theirs.content == Content::Damaged)
}

/// Those of the source's versions that have the data of a block which is damaged here, under the same stamp.
pub(crate) fn good_copies_of_damage(ours: &Blocks, theirs: &Blocks) -> Blocks {
    let mut good = BlocksBuilder::new(theirs.start);
    for (ours, theirs) in iter::zip(ours.versions(), theirs.versions()) {
        let is_good = theirs.has_data() && ours == Version { content: Content::Damaged, ..theirs };
        good.push(if is_good { theirs } else { Version::UNWRITTEN }, None);
    }
    good.finish()
}

/// Those of the source's blocks that the store has found to be what it once stored.
pub(crate) fn confirmed(theirs: &Blocks, verdicts: &Blocks) -> Blocks {
    let mut confirmed = BlocksBuilder::new(theirs.start);
    for ((_, version, data), verdict) in iter::zip(theirs.iter(), verdicts.versions()) {
        if verdict.has_data() {
            confirmed.push(version, data);
        } else {
            confirmed.push(Version::UNWRITTEN, None);
        }
    }
    confirmed.finish()
}
