//! Keeps a read from showing a write that followed an entry which a forced quorum has given up (bound rule).
//!
//! In a snapshot's layer, such a write has replaced the right data, so its block counts as damaged. Beyond a disk's end it
//! has replaced nothing, and its block counts as unwritten.

use paddock_membership::Bound;
use paddock_types::{BLOCK_BYTES, BlocksBuilder, ObjectIndex, Version};

use crate::quorum::resolver::{ReadRepair, ReadResult};

/// Takes such writes out of what was `found` in this object of a layer with these bounds.
pub(super) fn hide(bounds: &[Bound], index: ObjectIndex, found: &mut ReadResult) {
    let shown = |(block, version, data): (u16, Version, Option<&[u8]>)| {
        let offset = index.offset() + u64::from(block) * BLOCK_BYTES as u64;
        bounds.iter().fold(version, |version, bound| within(bound, offset, version, data))
    };
    if bounds.is_empty() || found.blocks.iter().all(|block| shown(block) == block.1) {
        return;
    }
    let (mut blocks, mut repairs) = (BlocksBuilder::new(found.blocks.start), found.repairs.iter_mut());
    for block @ (_, stored, data) in found.blocks.iter() {
        let version = shown(block);
        blocks.push(version, data.filter(|_| version == stored));
        if let Some(repair) = repairs.next().filter(|it| version != stored && **it == ReadRepair::WriteBack) {
            *repair = ReadRepair::None;
        }
    }
    if found.repairs.iter().all(|&it| it == ReadRepair::None) {
        found.repairs.clear();
    }
    found.blocks = blocks.finish().with_checksum();
}

/// What the bound leaves of the block at this offset of its disk.
fn within(bound: &Bound, offset: u64, version: Version, data: Option<&[u8]>) -> Version {
    let generation = version.stamp.generation;
    let has_data_from =
        |end| data.is_some_and(|data| (offset..).zip(data).any(|(at, &byte)| at >= end && byte != 0));
    match *bound {
        _ if version == Version::UNWRITTEN => version,
        Bound::Seal(_, sealed) if generation >= sealed => version.damaged(),
        Bound::RollBack(_, ref left) if left.contains(&generation) => version.damaged(),
        Bound::Size(end, before) if generation >= before || offset + BLOCK_BYTES as u64 <= end => version,
        Bound::Size(end, _) if offset >= end => Version::UNWRITTEN,
        Bound::Size(end, _) if has_data_from(end) => version.damaged(),
        _ => version,
    }
}
