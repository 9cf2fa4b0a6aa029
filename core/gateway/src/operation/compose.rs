//! What an operation makes of the blocks that it has read.

use std::iter;

use bytes::{Bytes, BytesMut};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, Content, Generation, ReserveAccess, Stamp, Version,
};

use crate::quorum::resolver::{ReadRepair, ReadResult};
use crate::quorum::write::WriteCause;

/// Whether a clone's base shows through: the block is unwritten, or is a flattening's copy that has been damaged.
fn shows_through(above: Version, below: Version) -> bool {
    above == Version::UNWRITTEN || (above.content == Content::Damaged && above.stamp == below.stamp)
}

/// What shows of `below` through `above`.
pub(crate) fn overlay(above: &Blocks, below: &Blocks) -> Blocks {
    let mut seen = BlocksBuilder::new(above.start);
    for (above, below) in iter::zip(above.iter(), below.iter()) {
        let (_, version, data) = if shows_through(above.1, below.1) { below } else { above };
        seen.push(version, data);
    }
    seen.finish()
}

/// Whether a damaged block of `below` is not hidden by one that was written `above`.
pub(crate) fn shows_damage(above: Option<&Blocks>, below: &Blocks) -> bool {
    match above {
        None => below.has_damage(),
        Some(above) => iter::zip(above.versions(), below.versions())
            .any(|(above, below)| shows_through(above, below) && below.content == Content::Damaged),
    }
}

/// Status never writes: a block that would need a remedy is reported as one that may hold data, or have changed.
pub(crate) fn sure_zeroes(blocks: &Blocks, repairs: &[ReadRepair], since: Option<Generation>) -> Vec<bool> {
    let zero = |version: Version| match since {
        Some(since) => version.stamp.generation < since,
        None => matches!(version.content, Content::Unwritten | Content::Zero),
    };
    let repairs = repairs.iter().copied().chain(iter::repeat(ReadRepair::None));
    blocks
        .versions()
        .zip(repairs)
        .map(|(version, repair)| zero(version) && repair == ReadRepair::None)
        .collect()
}

/// The write that makes a finding's blocks read as zeroes, or `None` if they are sure to already.
///
/// A stored zero takes a record and a page of stamps for good, so it is written only where it changes something.
/// A whole object is the exception: one stamp for all of it takes no table at all.
pub(crate) fn discard(resolved: &ReadResult, stamp: Stamp) -> Option<Blocks> {
    let (zero, range) = (Version { stamp, content: Content::Zero }, resolved.blocks.range());
    if resolved.may_be_stale {
        return Some(Blocks::uniform(range, zero, Bytes::new()));
    }
    let is_zero = sure_zeroes(&resolved.blocks, &resolved.repairs, None);
    if !is_zero.contains(&false) {
        return None;
    }
    let mut write = BlocksBuilder::new(range.start);
    for is_zero in is_zero {
        write.push(if is_zero && range != BlockRange::OBJECT { Version::UNWRITTEN } else { zero }, None);
    }
    Some(write.finish())
}

/// A fresh stamp buries whatever any replica has, so a patch needs no other remedy.
pub(crate) fn patch(block: &Blocks, at: usize, data: &[u8], stamp: Stamp) -> Blocks {
    let mut bytes = BytesMut::from(&block.data[..]);
    bytes.resize(BLOCK_BYTES, 0);
    bytes[at..at + data.len()].copy_from_slice(data);
    Blocks::uniform(block.range(), Version { stamp, content: Content::Data }, bytes.freeze())
}

/// Why a finding's remedies are written. Only a generation before `doubted_before` can have left a write unfinished.
pub(crate) fn cause(resolved: &ReadResult, doubted_before: Generation) -> WriteCause {
    let is_unfinished = |(version, &repair): (Version, &ReadRepair)| {
        repair == ReadRepair::UndoOrphan
            || (repair == ReadRepair::WriteBack && version.stamp.generation < doubted_before)
    };
    if resolved.repairs.contains(&ReadRepair::Restamp) {
        // While a replica is absent, every block that is read may need one.
        WriteCause::RequiredRepair(ReserveAccess::HalfReserve)
    } else if iter::zip(resolved.blocks.versions(), &resolved.repairs).any(is_unfinished) {
        WriteCause::RequiredRepair(ReserveAccess::WholeReserve)
    } else {
        WriteCause::OptionalRepair
    }
}

/// The write-back of the damaged stamps that only one replica has, or `None` if there are none.
pub(crate) fn damaged_orphans(resolved: &ReadResult) -> Option<Blocks> {
    if resolved.repairs.is_empty() {
        return None;
    }
    let mut write = BlocksBuilder::new(resolved.blocks.start);
    for (version, &repair) in iter::zip(resolved.blocks.versions(), &resolved.repairs) {
        let is_orphan = repair == ReadRepair::WriteBack && resolved.orphans.contains(&version.stamp);
        write.push(
            if is_orphan && version.content == Content::Damaged { version } else { Version::UNWRITTEN },
            None,
        );
    }
    Some(write.finish()).filter(Blocks::has_damage)
}

/// The write that applies a finding's remedies. Replicas skip its unwritten blocks.
pub(crate) fn repair(resolved: &ReadResult, fresh: Stamp) -> Blocks {
    let mut write = BlocksBuilder::new(resolved.blocks.start);
    for ((_, version, data), repair) in resolved.blocks.iter().zip(&resolved.repairs) {
        let content = if version == Version::UNWRITTEN { Content::Zero } else { version.content };
        match repair {
            ReadRepair::None => write.push(Version::UNWRITTEN, None),
            ReadRepair::WriteBack => write.push(version, data),
            ReadRepair::Restamp | ReadRepair::UndoOrphan => {
                write.push(Version { stamp: fresh, content }, data)
            }
        }
    }
    write.finish()
}
